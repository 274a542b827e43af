//! What the pager needs of the memory that it evicts to.

pub(crate) mod growth;
pub mod heap;
pub(crate) mod rack;
pub(crate) mod slots;

use std::os::fd::BorrowedFd;
use std::time::Duration;

use fatewire_wire::usage::Paging;

/// The most lanes that the pager asks for.
pub const LANES_MAX: u16 = 8;

/// A private, growable array of pages.
pub trait Remote: Send + Sync {
    /// Opens a link for the calling thread.
    fn link(&self) -> Result<Box<dyn Link>, String>;

    /// Where each of its stripes ends.
    fn stripes(&self) -> Vec<u32>;

    /// Asks for at least `pages` pages in all, in stripes that `lanes` threads can serve in parallel. It may block.
    fn grow(&self, pages: u32, lanes: u16) -> Result<(), NoRoom>;

    /// Gives up the stripes beyond `pages`, to which no request is in flight. They are gone even if this returns false,
    /// which means that it must be called again before their room is given back. It may block.
    fn shrink(&self, pages: u32) -> bool;

    /// Publishes where the tenant's memory is.
    fn report(&self, paging: &Paging);

    /// Publishes why the tenant waits, or with an empty text that it no longer does.
    fn set_waiting(&self, reason: &str);
}

/// Why a [`Remote`] did not grow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoRoom {
    /// A quota or the rack's capacity forbids it, as this text says.
    Refused(String),
    /// Nobody can decide at present, for this reason.
    Later(String),
}

/// An operation on one remote page.
#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    /// Its answer carries the page.
    Read,
    /// Replaces the page.
    Write(&'a [u8]),
    /// May free the memory behind this many pages, whose contents no longer matter.
    Discard(u32),
}

/// One thread's way to a [`Remote`]. Requests in flight together may take effect in any order.
pub trait Link: Send {
    /// How many more requests may be in flight.
    fn room(&mut self) -> usize;

    /// Queues a request, for which there must be room.
    fn submit(&mut self, token: u64, page: u32, request: Request<'_>) -> Result<(), String>;

    /// Sends what is queued and hands over the answers that have come. With none, it may wait up to `limit` for the
    /// first. An error is final.
    fn poll(&mut self, limit: Duration, answer: &mut dyn FnMut(u64, &[u8])) -> Result<(), String>;

    /// Shows the token and the contents of each write that has no answer.
    fn visit_writes(&mut self, visit: &mut dyn FnMut(u64, &[u8]));

    /// Sleeps until [`Link::poll`] may have work, `also` is readable, or `limit` has passed.
    fn wait(&mut self, also: BorrowedFd<'_>, limit: Duration);
}
