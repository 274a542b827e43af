//! Frames between the switch and a memory or storage blade.
//!
//! The switch dials, and starts each link with [`ToBlade::Claim`]. Pages are counted from the start of their extent.

use crate::machine::CONTROL_TAG;
use crate::retry_table::{RetryRecord, RetryTable};
use crate::*;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned};

/// Writes that a group may have sequenced and not yet confirmed. It bounds a blade's tail and a catch-up.
pub const GROUP_WINDOW: usize = 1024;

/// The most pages in one [`Patch`] of a rebuild.
pub const CHUNK_PAGES: usize = 64;

/// The most pages in one list of digests.
pub const DIGEST_PAGES: usize = 256;

/// The first byte of a fixed-layout frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(u8)]
pub enum Tag {
    /// An [`Apply`] whose body goes at byte `arg` of the page. With no body it only adds to the retry table.
    Write = 1,
    /// An [`Apply`] that turns `arg` pages into holes.
    Discard,
    /// A [`Fetch`] of one page.
    Read,
    /// A [`Fetch`] of the bitmap of `arg` pages.
    Probe,
    /// A [`SeqPoint`] that asks for everything up to it to be made durable.
    Sync,
    /// A [`SeqPoint`] up to which every write has been applied.
    Applied,
    /// A [`SeqPoint`] up to which every write has been applied and is durable.
    Synced,
    /// A [`Fetched`] with the answer as its body.
    Data,
    /// A [`Fetched`] whose page failed its checksum.
    Corrupt,
}

/// The next write of a group's sequence, with what a new switch would need to know about it.
#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
#[allow(missing_docs, reason = "fields mirror page::Request")]
pub struct Apply {
    pub tag: Tag,
    pub group: U64,
    pub seq: U64,
    /// Every replica has applied this much, so the tail before it can go.
    pub confirmed: U64,
    pub page: U32,
    pub arg: U32,
    pub task: U64,
    pub port: U16,
    pub slot: U16,
    pub serial: U64,
    pub mapping: U64,
    pub generation: U32,
}

impl Apply {
    /// What this write adds to its group's retry table.
    #[inline]
    pub fn retry_record(&self) -> RetryRecord {
        RetryRecord {
            port: PortId { task: TaskId(self.task.get()), index: self.port.get() },
            slot: self.slot.get(),
            serial: self.serial.get(),
            mapping: MapId(self.mapping.get()),
            generation: Generation(self.generation.get()),
        }
    }
}

/// A read or a probe.
#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
#[allow(missing_docs, reason = "see Tag")]
pub struct Fetch {
    pub tag: Tag,
    pub group: U64,
    /// Comes back in the answer.
    pub ticket: U64,
    pub page: U32,
    pub arg: U32,
}

/// The answer to a [`Fetch`].
#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
#[allow(missing_docs, reason = "see Tag")]
pub struct Fetched {
    pub tag: Tag,
    pub group: U64,
    pub ticket: U64,
}

/// A point in a group's sequence.
#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
#[allow(missing_docs, reason = "see Tag")]
pub struct SeqPoint {
    pub tag: Tag,
    pub group: U64,
    pub seq: U64,
}

const _: () = assert!(size_of::<Apply>() == 65 && size_of::<Fetch>() == 25);
const _: () = assert!(size_of::<Fetched>() == 17 && size_of::<SeqPoint>() == 17);

/// Changes that make part of one copy equal to another. They apply in the order of the fields, in one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch<'a> {
    /// Pages that become holes.
    pub holes: Vec<Range<u32>>,
    /// Pages that the source could not read, and that must never read as anything.
    pub corrupt: Vec<u32>,
    /// Pages that get the images in `data`.
    pub pages: Vec<u32>,
    /// The images, one after another.
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

impl Patch<'_> {
    /// Whether it lies within an extent of `length` pages, and has one image for each page that needs one.
    pub fn fits(&self, length: u32) -> bool {
        self.holes.iter().all(|hole| hole.start <= hole.end && hole.end <= length)
            && self.pages.iter().chain(&self.corrupt).all(|page| *page < length)
            && self.data.len() == self.pages.len() * PAGE_SIZE
    }
}

/// A page that holds data, and the hash of its image, or `None` if it fails its checksum.
pub type Digest = (u32, Option<u64>);

/// Names one attempt at a job on a group. Answers carry it back, so that those to an abandoned attempt are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The group.
    pub group: GroupId,
    /// The attempt.
    pub serial: u64,
}

/// An earlier incarnation of a storage blade, which left a copy with nothing lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanShutdown {
    /// Which incarnation.
    pub epoch: Epoch,
    /// The rows of the last `Open` that it got for the copy.
    pub opened: Version,
}

/// Control messages to a blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ToBlade<'a> {
    /// Names the process that the switch expects, and its own switch epoch, after which the blade refuses all earlier switch epochs.
    /// A standby claims switch epoch zero, and may only ping.
    Claim { boot: Boot, switch: SwitchEpoch },
    /// Answered by [`FromBlade::Pong`].
    Ping,
    /// On the control lane. Answered by [`FromBlade::Pong`], after which the link only shows when the blade dies.
    LivenessLink,
    /// On the control lane. Answered by [`FromBlade::Groups`].
    List,
    /// On the control lane. Frees copies, except any that was opened with rows newer than `version`.
    Drop { groups: Vec<GroupId>, version: Version },
    /// These tasks and mappings have ended, so their entries in the retry table can go.
    Forget { group: GroupId, tasks: Vec<TaskId>, mappings: Vec<MapId> },
    /// Makes this link the only one that the copy listens to, creating it if need be. Answered by `Opened`.
    Open { call: Call, pages: u32, version: Version },
    /// Asks for what a copy at `seq` lacks. Answered by `Patch`.
    Tail { call: Call, seq: u64 },
    /// Takes a patch, a position and a retry table in one durable step. Answered by `Done`.
    Adopt {
        call: Call,
        position: Position,
        retry_table: RetryTable,
        #[serde(borrow)]
        patch: Patch<'a>,
    },
    /// Asks for digests from the start of `range`. Answered by `Digests`.
    Digest { call: Call, range: Range<u32> },
    /// Asks for what a copy that has `have` lacks, from the start of `range`. Answered by `Patch`.
    Export { call: Call, range: Range<u32>, have: Vec<Digest> },
    /// Applies a patch from another copy. Answered by `Done`.
    Import {
        call: Call,
        #[serde(borrow)]
        patch: Patch<'a>,
    },
}

/// Control messages from a blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum FromBlade<'a> {
    /// The blade is there.
    Pong,
    /// Every group of which it has a copy.
    Groups(Vec<GroupId>),
    /// Its store has failed, and it is about to exit.
    Failed(String),
    /// Where the copy stands. All of that is durable. It has the writes and the retry table that its `clean_shutdowns` left.
    Opened { call: Call, position: Position, retry_table: RetryTable, clean_shutdowns: Vec<CleanShutdown> },
    /// The patch covers pages up to `end`; a next chunk from there to `next_end` would be about full.
    Patch {
        call: Call,
        end: u32,
        next_end: u32,
        #[serde(borrow)]
        patch: Patch<'a>,
    },
    /// The digests of every page that holds data, up to `end`.
    Digests { call: Call, end: u32, digests: Vec<Digest> },
    /// An `Adopt` or `Import` has been applied.
    Done { call: Call },
}

impl FromBlade<'_> {
    /// The call that this answers, if any.
    pub fn call(&self) -> Option<Call> {
        match self {
            Self::Opened { call, .. } | Self::Patch { call, .. } | Self::Digests { call, .. } | Self::Done { call } => {
                Some(*call)
            }
            Self::Pong | Self::Groups(_) | Self::Failed(_) => None,
        }
    }
}

/// A frame to a blade.
#[derive(Debug)]
#[allow(missing_docs, reason = "see the types")]
pub enum Inbound<'a> {
    Apply(Apply, &'a [u8]),
    Fetch(Fetch),
    Sync(SeqPoint),
    Control(ToBlade<'a>),
}

/// A frame from a blade.
#[derive(Debug)]
#[allow(missing_docs, reason = "see the types")]
pub enum Outbound<'a> {
    Fetched(Fetched, &'a [u8]),
    SeqPoint(SeqPoint),
    Control(FromBlade<'a>),
}

fn head<T: TryFromBytes>(frame: &[u8]) -> Result<(T, &[u8]), Malformed> {
    T::try_read_from_prefix(frame).map_err(|_| Malformed)
}

impl<'a> Inbound<'a> {
    /// Parses one frame.
    pub fn parse(frame: &'a [u8]) -> Result<Self, Malformed> {
        if frame.first() == Some(&CONTROL_TAG) {
            return decode(frame).map(Self::Control);
        }
        match head(frame)?.0 {
            Tag::Write | Tag::Discard => head(frame).map(|(apply, body)| Self::Apply(apply, body)),
            Tag::Read | Tag::Probe => head(frame).map(|(fetch, _)| Self::Fetch(fetch)),
            Tag::Sync => head(frame).map(|(point, _)| Self::Sync(point)),
            _ => Err(Malformed),
        }
    }
}

impl<'a> Outbound<'a> {
    /// Parses one frame.
    pub fn parse(frame: &'a [u8]) -> Result<Self, Malformed> {
        if frame.first() == Some(&CONTROL_TAG) {
            return decode(frame).map(Self::Control);
        }
        match head(frame)?.0 {
            Tag::Data | Tag::Corrupt => head(frame).map(|(fetched, body)| Self::Fetched(fetched, body)),
            Tag::Applied | Tag::Synced => head(frame).map(|(point, _)| Self::SeqPoint(point)),
            _ => Err(Malformed),
        }
    }
}
