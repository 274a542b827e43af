//! Frames between a task's port and a pipeline.
//!
//! The pipeline speaks first, with a [`Greeting`]; a standby switch says nothing and closes the link. The port
//! need not wait for it. It sends [`Request`]s, each in a free slot, and gets a final [`Reply`] to each, in any order.
//!
//! A request is named by its port, slot and serial. Sent again under that name, on any link and to any switch,
//! a write takes effect at most once. Using a slot again, with a greater serial, confirms its last answer.
//! Resetting a region clears its retry tables, so a request also says which generation of the region its port knew: see
//! [`Request::predates`].

use crate::{Generation, Incarnation, Malformed, PAGE_SIZE, SwitchEpoch};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned};

/// A port's credits: requests unanswered on one link. One more closes the link.
pub const SLOTS_PER_PORT: usize = 256;

/// Ports of one task.
pub const PORTS_PER_TASK_MAX: u16 = 64;

/// The most pages that one probe covers, so that its bitmap fits in a page.
pub const PROBE_PAGES_MAX: u32 = 8 * 4096;

/// The largest frame on a port's link.
pub const PORT_FRAME_BYTES_MAX: usize = size_of::<Request>() + PAGE_SIZE;

/// The first frame from a pipeline, as a control message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The switch epoch that every reply on this link belongs to.
    pub switch: SwitchEpoch,
}

/// What a request asks for. A range must lie within one extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(u8)]
pub enum Op {
    /// The page. An empty body means a hole, which reads as zeros.
    Read = 1,
    /// Puts the body at byte `arg` of the page, in one step. The rest of the page stays.
    Write,
    /// Turns `arg` pages into holes.
    Discard,
    /// Makes every acknowledged write to the page's extent durable. Not a touch.
    Flush,
    /// A bitmap of which of `arg` pages hold data, lowest bit first. Counts as a read.
    Probe,
}

/// The head of a request. Only a write has a body.
#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Request {
    /// What to do.
    pub op: Op,
    /// Below [`SLOTS_PER_PORT`].
    pub slot: U16,
    /// Greater than every serial that this port has used in this slot.
    pub serial: U64,
    /// The [`Generation`] of the region that the port knew when it began the request.
    pub generation: U32,
    /// The [`crate::MapId`] to go through.
    pub mapping: U64,
    /// The first page, counted from the start of the region.
    pub page: U64,
    /// See [`Op`].
    pub arg: U32,
}

impl Request {
    /// Splits a frame into head and body, and checks all that needs no table.
    pub fn parse(frame: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let (request, body) = Self::try_read_from_prefix(frame).map_err(|_| Malformed)?;
        let arg = request.arg.get();
        let fits = match request.op {
            Op::Read | Op::Flush => body.is_empty(),
            Op::Write => !body.is_empty() && arg as usize + body.len() <= PAGE_SIZE,
            Op::Discard => body.is_empty() && arg > 0,
            Op::Probe => body.is_empty() && (1..=PROBE_PAGES_MAX).contains(&arg),
        };
        if fits && usize::from(request.slot.get()) < SLOTS_PER_PORT { Ok((request, body)) } else { Err(Malformed) }
    }

    /// Whether it is a change that was begun by a port that did not know of `generation`.
    pub fn predates(&self, generation: Generation) -> bool {
        matches!(self.op, Op::Write | Op::Discard) && self.generation.get() != generation.0
    }

    /// How many pages it covers.
    pub fn pages(&self) -> u32 {
        match self.op {
            Op::Discard | Op::Probe => self.arg.get(),
            Op::Read | Op::Write | Op::Flush => 1,
        }
    }
}

/// How a request ended. From `Waiting` to `Corrupt`, the body is a line of text that names the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(u8)]
pub enum Status {
    /// Done.
    Ok = 1,
    /// The group changed under the request. Send it again at once, under the same name.
    Retry,
    /// Not final: the request has waited for a while, and the slot stays taken.
    Waiting,
    /// The task has failed or ended, for good.
    Fenced,
    /// The region is tainted or lost.
    Broken,
    /// The task has no such mapping, or the pages lie outside the region.
    Invalid,
    /// No copy of the page passes its checksum.
    Corrupt,
    /// The change [predates](Request::predates) the reply's generation, and the region has been reset since it was
    /// mapped. This sending did nothing. If there was no earlier one, begin it again under a new serial.
    Outdated,
    /// Not final: the request is crossing to the pipeline that owns its extent, in case the port has not heard of a
    /// move. The body is that pipeline's number, in two bytes with the lower first.
    Moved,
}

impl Status {
    /// Whether the switch has finished with this sending of the request, which returns its credit.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Waiting | Self::Moved)
    }
}

/// The head of a reply.
#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Reply {
    /// How it ended.
    pub status: Status,
    /// The request's slot.
    pub slot: U16,
    /// The request's serial.
    pub serial: U64,
    /// The region's [`crate::Generation`] in which the switch counted the touch.
    pub generation: U32,
    /// A volume's [`Watermark`], if it has done anything but a flush . Otherwise zero.
    pub watermark: U64,
}

impl Reply {
    /// A reply to `request`.
    pub fn to(request: &Request, status: Status, generation: Generation) -> Self {
        Self {
            status,
            slot: request.slot,
            serial: request.serial,
            generation: generation.0.into(),
            watermark: 0.into(),
        }
    }

    /// Splits a frame into head and body.
    pub fn parse(frame: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        Self::try_read_from_prefix(frame).map_err(|_| Malformed)
    }
}

/// How far an extent of a volume had come when it answered, and whether one of its members was away.
///
/// The low bits are zero if none was. Otherwise they are a digest of the members, who change once it has been dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watermark(pub u64);

impl Watermark {
    /// The greatest sequence number that a watermark can hold.
    pub const SEQ_MAX: u64 = u64::MAX >> Self::MEMBER_BITS;

    const MEMBER_BITS: u32 = 16;
    const ANY_MEMBERS: u64 = (1 << Self::MEMBER_BITS) - 1;

    /// The watermark of a group that has confirmed `seq` on all its members.
    pub fn at(seq: u64) -> Self {
        Self(seq << Self::MEMBER_BITS)
    }

    /// The same while one of `members` is away. That one may have further writes, which the answer does not show.
    pub fn short_handed(seq: u64, members: &[Incarnation]) -> Self {
        let numbers =
            members.iter().flat_map(|incarnation| [u64::from(incarnation.part.0), u64::from(incarnation.epoch.0)]);
        Self(Self::at(seq).0 + 1 + numbers.fold(0, |digest, it| (digest * 257 + it) % (Self::ANY_MEMBERS - 2)))
    }

    /// The answer rests on no later write.
    pub fn seq(self) -> u64 {
        self.0 >> Self::MEMBER_BITS
    }

    /// Whether the group may have had these `members`, with one of them away.
    pub fn is_short_handed(self, members: &[Incarnation]) -> bool {
        self.0 & Self::ANY_MEMBERS == Self::ANY_MEMBERS || self == Self::short_handed(self.seq(), members)
    }

    /// What stands for both this watermark and that of an `answer`, whose request began when the watermark was `before`.
    #[inline]
    pub fn merge(self, answer: Self, before: Self) -> Self {
        let (least, most) = (self.min(answer), self.max(answer));
        if self == before || self == answer {
            answer
        } else if least > Self::at(most.seq()) {
            // Two absences with no write between them, in an order that is not known.
            Self(most.0 | Self::ANY_MEMBERS)
        } else {
            most
        }
    }
}

const _: () = assert!(size_of::<Request>() == 35 && size_of::<Reply>() == 23);
