//! The share of the cap that [small](super::small) processes may have, and their records.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_gate::Allowance;
use fatewire_paging::Pager;
use fatewire_paging::abi::PAGE;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

use super::state::{Small, UNEVICTABLE_SHARE};
use crate::trace::census::Census;

/// A process larger than `1 / TINY_SHARE` of the small processes' share may not use the last quarter of that share.
/// Otherwise a build's compilers would fill it, and the tracer would have to attach to its shells, which slows each of
/// their forks.
const TINY_SHARE: i64 = 32;
/// A parent may be this many times larger. If it were paged, all its later children would have a wider filter.
const PARENT_FACTOR: i64 = 8;

/// A task that has begun this many programs will probably begin more, and see most end soon. While it has room to spare, its
/// share is `1 / CALM_SHARE`, since paging a process costs more than a short one takes to run.
const PROGRAMS_MIN: u64 = 8;
const CALM_SHARE: i64 = 2;

/// Lets a new program run as a small process if it fits in the share, and returns whether it does.
pub fn begin_small(census: &mut Census, pager: &Arc<Pager>, id: Tid) -> bool {
    let pages = proc::data_pages(id).filter(|pages| has_room(census, pager, None, *pages));
    census.thread(id).small = pages.map(|pages| add_small(pager, pages, 0));
    pages.is_some()
}

pub fn add_small(pager: &Arc<Pager>, pages: i64, heap_end: u64) -> Arc<Small> {
    let (locks_new_mappings, hides_from_forks) = (false.into(), false.into());
    let small = Small {
        pager: Arc::clone(pager),
        pages: 0.into(),
        heap_end: heap_end.into(),
        is_parent: false.into(),
        locks_new_mappings,
        hides_from_forks,
        attacher: 0.into(),
    };
    small.charge(pages);
    pager.make_room();
    small.into()
}

/// Whether a small process, or else a new one, may have `more` pages.
pub fn has_room(census: &Census, pager: &Pager, small: Option<&Small>, more: i64) -> bool {
    let Allowance { limit, limit_if_tiny, tiny } = allowance(census, pager, 0);
    let own = small.map_or(0, |it| it.pages.load(Relaxed));
    let tiny = if small.is_some_and(|it| it.is_parent.load(Relaxed)) { tiny * PARENT_FACTOR } else { tiny };
    more == 0 || more <= if own + more <= tiny { limit_if_tiny } else { limit }
}

/// How many pages small processes may add, counting `drawn` that have been charged already.
pub fn allowance(census: &Census, pager: &Pager, drawn: i64) -> Allowance {
    let (share, for_large) = shares(census, pager);
    let limit =
        |most: i64| drawn + (most - unevictable_pages(census, pager).cast_signed()).min(pager.ledger.budget.free());
    Allowance { limit: limit(for_large), limit_if_tiny: limit(share), tiny: share / TINY_SHARE }
}

/// The pages that processes without an evictor may map, and the part of them that is open to those that are not tiny.
fn shares(census: &Census, pager: &Pager) -> (i64, i64) {
    let budget = &pager.ledger.budget;
    let is_calm = census.programs >= PROGRAMS_MIN && budget.spare() > 0;
    let share = budget.unevictable_max(if is_calm { CALM_SHARE } else { UNEVICTABLE_SHARE.cast_signed() });
    (share, share - share / 4)
}

/// The pages that processes without an evictor may map before a paged one gets its evictor.
pub fn share_before_evictor(census: &Census, pager: &Pager) -> u64 {
    let (share, for_large) = shares(census, pager);
    if census.programs >= PROGRAMS_MIN { for_large } else { share }.cast_unsigned()
}

/// The pages that processes without an evictor have from a calm time, and that others now lack.
pub fn overstaying_pages(census: &Census, pager: &Pager) -> i64 {
    let budget = &pager.ledger.budget;
    let is_short = census.programs >= PROGRAMS_MIN && budget.has_evicted() && budget.spare() == 0;
    let excess = unevictable_pages(census, pager).cast_signed() - budget.reach() / UNEVICTABLE_SHARE.cast_signed();
    if is_short { excess.max(0) } else { 0 }
}

/// The mapped pages of the small processes, and of the spaces that have no evictor.
pub fn unevictable_pages(census: &Census, pager: &Pager) -> u64 {
    census.unevictable + pager.small_pages()
}

pub fn claim(census: &Census, pager: &Arc<Pager>, small: &Small, bytes: u64) -> bool {
    let pages = bytes.div_ceil(PAGE).cast_signed();
    let fits = has_room(census, pager, Some(small), pages);
    if fits {
        small.charge(pages);
        pager.make_room();
    }
    fits
}

/// The address space and the exit word of the child that a thread has just made, if that thread is small.
pub fn small_child(census: &Census, pager: &Arc<Pager>, id: Tid) -> Option<(Arc<Small>, u64)> {
    let (small, cloning) = (census.threads[&id].small.as_ref()?, census.threads[&id].cloning);
    let copy = || add_small(pager, small.pages.load(Relaxed), small.heap_end.load(Relaxed));
    Some((if cloning.shares_memory() { Arc::clone(small) } else { copy() }, cloning.exit_word))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::pager;
    use fatewire_paging::abi::PAGE;

    #[test]
    fn only_tiny_processes_and_parents_get_the_last_quarter_of_the_share_and_an_ended_one_gives_its_part_back() {
        let (census, pager) = (Census::default(), pager());
        let share = (pager.ledger.budget.cap().cast_unsigned() / UNEVICTABLE_SHARE) * PAGE;
        let [large, tiny] = [0, 0].map(|pages| add_small(&pager, pages, 0));
        assert!(claim(&census, &pager, &large, share / 4 * 3));
        assert!(!claim(&census, &pager, &large, PAGE));
        assert!(claim(&census, &pager, &tiny, PAGE));
        assert!(!claim(&census, &pager, &tiny, share / 8));
        tiny.is_parent.store(true, Relaxed);
        assert!(claim(&census, &pager, &tiny, share / 8));
        drop(large);
        assert_eq!(unevictable_pages(&census, &pager), 1 + share / 8 / PAGE);
    }
}
