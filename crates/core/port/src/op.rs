//! What goes into a port, and what comes out.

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
    /// Turns pages of one extent into holes.
    Discard { page: u64, pages: u32 },
    /// Makes every acknowledged write to the extent that holds `page` durable.
    Flush { page: u64 },
    /// Asks which pages of one extent hold data. The answer is a bitmap, lowest bit first.
    Probe { page: u64, pages: u32 },
}

impl<'a> Op<'a> {
    /// The wire's op, page, argument and body. `None` where the switch would call it malformed.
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

/// How one request ended. Act on it at once: the control page was checked just before it was handed over.
#[derive(Debug)]
pub struct Completion<'a> {
    /// As given with the request.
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

/// Why a request was not taken, or has no answer. A write that was taken takes effect once or not at all.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The task has failed, for this reason.
    #[error("the task has failed: {0}")]
    Failed(String),
    /// The task has ended.
    #[error("the task has ended")]
    Ended,
    /// The region is tainted or lost. Or a write had no answer, and nothing is left that knows if it took effect.
    #[error("{0}")]
    Broken(String),
    /// There is no such mapping, or the request does not fit it.
    #[error("{0}")]
    Invalid(String),
    /// No copy of the page passes its checksum.
    #[error("{0}")]
    Corrupt(String),
    /// The deadline passed while the request waited for this reason.
    #[error("no answer in time: {0}")]
    TimedOut(String),
    /// Every slot is taken.
    #[error("the port is full; wait for a completion first")]
    Full,
}
