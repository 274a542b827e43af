//! Frames between a task's port and a pipeline.
//!
//! The pipeline first sends a [`Greeting`]. A standby switch sends nothing, and closes the link. The port need not wait
//! for the greeting. It sends [`Request`]s, each in a free slot, and gets one final [`Reply`] to each, in any order.
//!
//! A request is identified by its port, slot and serial. A write that is resent with the same three takes effect at
//! most once, on any link and through any switch. Reusing a slot with a greater serial tells the switch that the slot's
//! previous reply has arrived. Resetting a region clears its retry tables, so a request also says which generation of
//! the region its port knew: see [`Request::predates`].

use crate::{Generation, Malformed, PAGE_SIZE, SwitchEpoch, Time, packing};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned};

/// How many requests a port may have unanswered on one link. The switch closes a link that exceeds this.
pub const SLOTS_PER_PORT: usize = 256;

/// The most ports that one task may open.
pub const PORTS_PER_TASK_MAX: u16 = 64;

/// The most pages that one probe covers, so that its bitmap fits in a page.
pub const PROBE_PAGES_MAX: u32 = 8 * 4096;

/// The pages whose bits are set in the answer to a probe from `first` on.
pub fn filled(first: u64, bitmap: &[u8]) -> impl Iterator<Item = u64> {
    let bytes = (first..).step_by(8).zip(bitmap).filter(|(_, bits)| **bits != 0);
    bytes.flat_map(|(page, bits)| (0..8).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| page + bit))
}

/// The `arg` of a write whose body is [a packed one](packing), and of a read that may be answered with one.
pub const PACKED: u32 = u32::MAX;

/// The largest frame on a port's link.
pub const PORT_FRAME_BYTES_MAX: usize = size_of::<Request>() + PAGE_SIZE;

/// The first frame from a pipeline, as a control message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The switch epoch that every reply on this link belongs to.
    pub switch: SwitchEpoch,
    /// The switch's clock, for [`Request::expiry`].
    pub clock: Time,
}

/// What a request asks for. A range that leaves its extent gets [`Status::TooLong`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(u8)]
pub enum Op {
    /// Reads the page. A reply with an empty body means a hole, which reads as zeros. See also [`PACKED`].
    Read = 1,
    /// Puts the body at byte `arg` of the page, in one step. The rest of the page stays. See also [`PACKED`].
    Write,
    /// Turns `arg` pages into holes.
    Discard,
    /// Makes every acknowledged write to the page's extent durable. It counts as neither a read nor a write for fate
    /// sharing. If `arg` is not zero, the range goes on to the end of the volume, which may have grown.
    Flush,
    /// A bitmap of which of `arg` pages hold data, lowest bit first. Counts as a read.
    Probe,
}

/// The most requests in flight on a link that still count as [`Pace::Demand`].
pub const DEMAND_DEPTH: usize = 4;
const LIGHT_DEPTH: usize = 32;

/// What a request's link had in flight when it arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// A read for which a thread probably waits alone.
    Demand,
    /// Such as read-ahead, or a lone write.
    Light,
    /// Part of a deep queue.
    Bulk,
}

impl Pace {
    /// `depth` counts the request itself.
    #[inline]
    pub fn of(op: Op, depth: usize) -> Self {
        match (op, depth) {
            (Op::Read, ..=DEMAND_DEPTH) => Self::Demand,
            (Op::Read, ..=LIGHT_DEPTH) | (_, ..=DEMAND_DEPTH) => Self::Light,
            _ => Self::Bulk,
        }
    }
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
    /// The [`Time`] on the switch's clock from which it must not start this sending of the request.
    pub expiry: U64,
}

impl Request {
    /// Splits a frame into head and body, and makes every check that does not need the switch's tables.
    pub fn parse(frame: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let (request, body) = Self::try_read_from_prefix(frame).map_err(|_| Malformed)?;
        let arg = request.arg.get();
        let fits = match request.op {
            Op::Read | Op::Flush => body.is_empty(),
            Op::Write if arg == PACKED => packing::is_body(body.len()),
            Op::Write => !body.is_empty() && arg as usize + body.len() <= PAGE_SIZE,
            Op::Discard => body.is_empty() && arg > 0,
            Op::Probe => body.is_empty() && (1..=PROBE_PAGES_MAX).contains(&arg),
        };
        if fits && usize::from(request.slot.get()) < SLOTS_PER_PORT { Ok((request, body)) } else { Err(Malformed) }
    }

    /// Whether this is a write or a discard.
    pub fn writes(&self) -> bool {
        matches!(self.op, Op::Write | Op::Discard)
    }

    /// Whether this is a write or discard that its port began in a generation other than `generation`.
    pub fn predates(&self, generation: Generation) -> bool {
        self.writes() && self.generation.get() != generation.0
    }

    /// How many pages the request covers.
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
    /// The mirror group stopped while the request was in flight. The port must resend the request at once, with the
    /// same slot and serial.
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
    /// The write [predates](Request::predates) the reply's generation, because the region has been reset. This sending
    /// had no effect. If the port has sent the write only once, it starts it again under a new serial.
    Outdated,
    /// Not final: the switch is forwarding the request to the pipeline that owns its extent, and tells the port in case
    /// the extent has moved. The body is that pipeline's number, as two little-endian bytes.
    Moved,
    /// This sending has reached its [expiry](Request::expiry), and had no effect. The body is the switch's clock, as
    /// eight little-endian bytes.
    ///
    /// A write also expires when its region is untainted. The reply then has the generation for the next sending. The
    /// serial stays, since the region has kept its retry records.
    Expired,
    /// The range leaves its extent, and this sending had no effect. The body is the number of its pages that lie in the
    /// extent, as four little-endian bytes.
    TooLong,
    /// The write is to a hole, and a disk that holds a copy is full. It had no effect. The body names the blade.
    NoSpace,
}

impl Status {
    /// Whether the switch has finished with this sending of the request, so that the port may use its slot again.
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
    /// The extent's [`Watermark`], in a successful reply from a volume to anything but a flush. Otherwise zero.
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

/// The sequence number of the last confirmed write of a volume's extent at the time of a reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watermark(pub u64);

const _: () = assert!(size_of::<Request>() == 43 && size_of::<Reply>() == 23);
