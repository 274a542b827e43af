//! Counts a program's *whole* memory: its local and remote pages, each once. The pager's own memory and the kernel's are no part
//! of it, nor are small processes, which are charged for pages that they have not touched.
//!
//! The tables overcount, since they have the pager's guesses and each process's copy of a page that natively they would share.
//! So a program has passed a limit only if its [contents](super::contents) have too.

use std::sync::atomic::Ordering::Relaxed;

use crate::abi::PAGE;
use crate::memory::table::{State, Table};
use crate::pager::Pager;
use crate::remote::slots::Slot;
use crate::threads::lock;

/// A set of slots.
#[derive(Default)]
struct Marks(Vec<u64>);

impl Marks {
    fn insert(&mut self, slot: Slot) {
        let word = (slot.page() / u64::BITS) as usize;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (slot.page() % u64::BITS);
    }

    fn count_without(&self, other: &Self) -> u64 {
        let others = other.0.iter().chain(std::iter::repeat(&0));
        self.0.iter().zip(others).map(|(own, other)| u64::from((own & !other).count_ones())).sum()
    }
}

/// The slots of absent pages, and those of the others.
#[derive(Default)]
struct Census {
    remote: Marks,
    copies: Marks,
}

impl Census {
    /// Adds the first chunk from this number on, and returns the number after it.
    fn add_chunk(&mut self, table: &Table, from: u64) -> Option<u64> {
        let number = table.next_chunk(from)?;
        for entry in &table.chunk(number)?.entries {
            let marks = if entry.state() == State::Absent { &mut self.remote } else { &mut self.copies };
            entry.slot.into_iter().for_each(|slot| marks.insert(slot));
        }
        Some(number + 1)
    }
}

impl Pager {
    fn program_pages(&self) -> u64 {
        let budget = &self.ledger.budget;
        let pages = budget.charged() - budget.cached() - self.gauges.small_pages.load(Relaxed) + budget.pinned();
        pages.try_into().unwrap_or(0)
    }

    /// A bound on the program's memory that takes no time. It counts a local page twice if that has a remote copy.
    pub fn whole_bytes_at_most(&self) -> u64 {
        (self.program_pages() + u64::from(lock(&self.ledger.slots).used())) * PAGE
    }

    /// Whether the program has more than `bytes`. One count can be too high, if a part of it shrank while another grew.
    pub fn has_more_than(&self, bytes: u64) -> bool {
        let pinned = [&self.gauges.unpaged_pages, &self.gauges.shared_pages].map(|it| it.load(Relaxed).cast_unsigned());
        let in_tables = (bytes / PAGE).checked_sub(pinned.iter().sum());
        self.count_whole_bytes() > bytes
            && in_tables.is_none_or(|pages| super::contents::are_more_than(self, pages))
            && self.count_whole_bytes() > bytes
    }

    /// Walks all the tables, which takes about a millisecond for each GiB. Pages that move meanwhile make it inexact.
    fn count_whole_bytes(&self) -> u64 {
        let (local, mut census) = (self.program_pages(), Census::default());
        for space in self.all_spaces() {
            std::iter::successors(Some(0), |from| census.add_chunk(&space.table(), *from)).for_each(drop);
        }
        for object in self.objects.all() {
            std::iter::successors(Some(0), |from| object.with_table(|it| census.add_chunk(it, *from))).for_each(drop);
        }
        (local.min(self.program_pages()) + census.remote.count_without(&census.copies)) * PAGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_remote_memory_once_and_only_if_no_process_has_its_page() {
        let mut census = Census::default();
        for local_slot in [1, 700] {
            let mut table = Table::default();
            for (page, slot) in [(0, 1), (1, 2), (5000, 700), (5001, 701)] {
                let state = if slot == local_slot { State::Resident } else { State::Absent };
                table.set(page, state).slot = Some(Slot::at(slot));
            }
            std::iter::successors(Some(0), |from| census.add_chunk(&table, *from)).for_each(drop);
        }
        assert_eq!(census.remote.count_without(&census.copies), 2);
    }
}
