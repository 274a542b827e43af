//! The requests that a port takes, and the completions and errors that it returns.

use fatewire_wire::page::{self, PROBE_PAGES_MAX};
use fatewire_wire::{PAGE_SIZE, Page, Time};

/// One request. Pages count from the start of the region. Requests in flight together may apply in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Op<'a> {
    /// Reads a page.
    Read { page: u64 },
    /// Puts `data` at byte `offset` of a page, in one step.
    Write { page: u64, offset: usize, data: &'a [u8] },
    /// Turns pages into holes, one extent at a time.
    Discard { page: u64, pages: u32 },
    /// Makes every acknowledged write to the extent that holds `page` durable.
    Flush { page: u64 },
    /// Asks which pages hold data. The answer is a bitmap, lowest bit first.
    Probe { page: u64, pages: u32 },
}

impl<'a> Op<'a> {
    /// The request's op, page, argument and body on the wire, or `None` if the switch would reject it as malformed.
    #[inline]
    pub(crate) fn fields(self) -> Option<(page::Op, u64, u32, &'a [u8])> {
        match self {
            Self::Read { page } => Some((page::Op::Read, page, 0, &[])),
            Self::Flush { page } => Some((page::Op::Flush, page, 0, &[])),
            Self::Write { page, offset, data } if (1..=PAGE_SIZE.checked_sub(offset)?).contains(&data.len()) => {
                Some((page::Op::Write, page, offset.try_into().ok()?, data))
            }
            Self::Discard { page, pages: pages @ 1.. } => Some((page::Op::Discard, page, pages, &[])),
            Self::Probe { page, pages: pages @ 1..=PROBE_PAGES_MAX } => Some((page::Op::Probe, page, pages, &[])),
            _ => None,
        }
    }
}

/// The result of one request. Act on it at once, because the control page was checked just before it was returned and
/// the task may be held at any moment.
#[derive(Debug)]
pub struct Completion<'a> {
    /// The token that was submitted with the request.
    pub token: u64,
    /// A time after the answer arrived and before the control page was checked.
    pub at: Time,
    /// A read's page (empty for a hole), a probe's bitmap, or nothing.
    pub result: Result<&'a [u8], Error>,
}

impl<'a> Completion<'a> {
    /// The page that a read returned, with a hole as zeros.
    pub fn page(self) -> Result<&'a Page, Error> {
        self.result.map(|data| data.try_into().unwrap_or(&[0; PAGE_SIZE]))
    }
}

/// Why a request was refused or did not succeed. A write that the port accepted takes effect once or not at all.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The task has failed, for this reason.
    #[error("the task has failed: {0}")]
    Failed(String),
    /// The task has ended.
    #[error("the task has ended")]
    Ended,
    /// The region is tainted or lost. This error also ends an unanswered write when no record remains of whether it
    /// took effect.
    #[error("{0}")]
    Broken(String),
    /// There is no such mapping, or the request does not fit it.
    #[error("{0}")]
    Invalid(String),
    /// No copy of the page passes its checksum.
    #[error("{0}")]
    Corrupt(String),
    /// The write is to a hole, and a disk that holds a copy is full. It had no effect.
    #[error("{0}")]
    NoSpace(String),
    /// The deadline passed. The text says what the request was waiting for. A write cannot land on any that begins
    /// after this.
    #[error("no answer in time: {0}")]
    TimedOut(String),
    /// The port already has as many requests in flight as it can hold.
    #[error("the port is full; wait for a completion first")]
    Full,
}
