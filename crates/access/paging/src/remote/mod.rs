//! The remote memory that the pager evicts to: the [`Remote`] trait, its implementations, and the allocation of its
//! pages.

pub(crate) mod growth;
pub mod heap;
pub(crate) mod lapse;
pub(crate) mod rack;
pub(crate) mod release;
pub(crate) mod slots;

use crate::Failure;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use fatewire_wire::usage::Paging;

/// The most pipelines of the switch over which the pager asks to have its region striped.
pub const LANES_MAX: u16 = 8;

/// A private, growable array of pages.
pub trait Remote: Send + Sync {
    /// Opens a link for the calling thread. Its writes wait up to `room_wait` for room on a short blade.
    fn link(&self, room_wait: Duration) -> Result<Box<dyn Link>, String>;

    /// The end of each stripe, as a page number. A stripe is the range of pages that one extent of the region holds.
    fn stripes(&self) -> Vec<u32>;

    /// Asks for at least `pages` pages in all, striped over `lanes` pipelines of the switch. It may block.
    fn grow(&self, pages: u32, lanes: u16) -> Result<(), NoRoom>;

    /// Drops the stripes beyond `pages`, which must have no request in flight. It may block.
    ///
    /// If it returns false, the stripes can no longer be used but their quota has not been returned, and the caller
    /// must call it again.
    fn shrink(&self, pages: u32) -> bool;

    /// The core on which the requests are best made, because it serves them too.
    fn home(&self) -> Option<usize> {
        None
    }

    /// Whether the task has failed or ended.
    fn has_ended(&self) -> bool {
        false
    }

    /// Publishes the task's paging statistics.
    fn report(&self, paging: &Paging);

    /// Publishes why the task is waiting. An empty `reason` means that it no longer is.
    fn set_waiting(&self, reason: &str);
}

/// Why a [`Remote`] did not grow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoRoom {
    /// A quota or the rack's capacity forbids it, as this text says.
    Refused(String),
    /// The request could not be decided now, for this reason, and may be retried.
    Later(String),
}

/// An operation on one remote page.
#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    /// Reads the page. The answer carries its contents.
    Read,
    /// Replaces the page.
    Write(&'a [u8]),
    /// May free the memory behind this many pages, whose contents no longer matter.
    Discard(u32),
}

/// One thread's connection to a [`Remote`]. Requests that are in flight together may take effect in any order.
pub trait Link: Send {
    /// How many more requests may be in flight.
    fn room(&mut self) -> usize;

    /// Queues a request, for which there must be room.
    fn submit(&mut self, token: u64, page: u32, request: Request<'_>) -> Result<(), String>;

    /// Sends the queued requests, and calls `answer` with the token and data of each completed one. If none has
    /// completed, it may wait up to `limit`. [`Failure::Quota`] means that some writes were refused for good,
    /// and get no answer. After any other error the link is unusable.
    fn poll(&mut self, limit: Duration, answer: &mut dyn FnMut(u64, &[u8])) -> Result<(), Failure>;

    /// Calls `visit` with the token and contents of each unanswered write.
    fn visit_writes(&mut self, visit: &mut dyn FnMut(u64, &[u8]));

    /// How many writes have been refused for lack of room, and will be sent again.
    fn refused_writes(&mut self) -> usize {
        0
    }

    /// Changes for how long a refused write is sent again, also for those that are under way.
    fn set_room_wait(&mut self, _: Duration) {}

    /// Sleeps until [`Link::poll`] may have work, `also` is readable, or `limit` has passed.
    fn wait(&mut self, also: BorrowedFd<'_>, limit: Duration);
}
