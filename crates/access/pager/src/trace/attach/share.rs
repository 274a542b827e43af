//! The share of the cap that [small](super::small) processes may have, and their records.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_gate::Allowance;
use fatewire_paging::abi::PAGE;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

use super::state::{Cloning, Small, UNEVICTABLE_SHARE};
use crate::trace::Tracer;

/// A process larger than `1 / TINY_SHARE` of the small processes' share may not use the last quarter of that share.
/// Otherwise a build's compilers would fill it, and the tracer would have to attach to its shells, which slows each of
/// their forks.
const TINY_SHARE: i64 = 32;

impl Tracer {
    /// Lets a new program run as a small process if it fits in the share, and returns whether it does.
    pub(in crate::trace) fn begin_small(&mut self, id: Tid) -> bool {
        let pages = proc::data_pages(id).filter(|pages| self.has_room(0, *pages));
        self.census.thread(id).small = pages.map(|pages| self.add_small(pages, 0));
        pages.is_some()
    }

    pub(in crate::trace) fn add_small(&self, pages: i64, heap_end: u64) -> Arc<Small> {
        let (pager, locks_new_mappings, hides_from_forks) = (Arc::clone(&self.pager), false.into(), false.into());
        let small = Small {
            pager,
            pages: 0.into(),
            heap_end: heap_end.into(),
            locks_new_mappings,
            hides_from_forks,
            attacher: 0.into(),
        };
        small.charge(pages);
        self.pager.make_room();
        small.into()
    }

    /// Whether a small process that has `own` pages may have `more`.
    pub(in crate::trace) fn has_room(&self, own: i64, more: i64) -> bool {
        let Allowance { limit, limit_if_tiny, tiny } = self.allowance(0);
        more == 0 || more <= if own + more <= tiny { limit_if_tiny } else { limit }
    }

    /// How many pages small processes may add, counting `drawn` that have been charged already.
    pub(in crate::trace) fn allowance(&self, drawn: i64) -> Allowance {
        let share = self.pager.ledger.budget.cap() / UNEVICTABLE_SHARE.cast_signed();
        let limit =
            |most: i64| drawn + (most - self.unevictable_pages().cast_signed()).min(self.pager.ledger.budget.free());
        Allowance { limit: limit(share - share / 4), limit_if_tiny: limit(share), tiny: share / TINY_SHARE }
    }

    /// The mapped pages of the small processes, and of the spaces that have no evictor.
    pub(in crate::trace) fn unevictable_pages(&self) -> u64 {
        self.census.unevictable + self.pager.small_pages()
    }

    pub(in crate::trace) fn claim(&self, small: &Small, bytes: u64) -> bool {
        let pages = bytes.div_ceil(PAGE).cast_signed();
        let fits = self.has_room(small.pages.load(Relaxed), pages);
        if fits {
            small.charge(pages);
            self.pager.make_room();
        }
        fits
    }

    /// The address space and the exit word of the child that a thread has just made, if that thread is small.
    pub(in crate::trace) fn small_child(&self, id: Tid) -> Option<(Arc<Small>, u64)> {
        let (small, Cloning { shares_memory, exit_word, .. }) =
            (self.census.threads[&id].small.as_ref()?, self.census.threads[&id].cloning);
        let copy = || self.add_small(small.pages.load(Relaxed), small.heap_end.load(Relaxed));
        Some((if shares_memory { Arc::clone(small) } else { copy() }, exit_word))
    }
}
