//! What a task's pager publishes: where the task's memory is, and what paging costs it.

use crate::cap::Share;
use serde::{Deserialize, Serialize};

/// A task's local memory, by the reason for which it is local. The first four and the last take room within the cap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalMemory {
    /// Pages that the pager may evict.
    pub paged_bytes: u64,
    /// The mappings of processes that are too small to be worth paging.
    pub small_process_bytes: u64,
    /// Compressed copies of evicted pages.
    pub compressed_bytes: u64,
    /// The pager's own memory, page tables, stacks that grow down, and written pages of private file mappings.
    pub overhead_bytes: u64,
    /// Pages that are locked, or pinned for I/O.
    pub locked_bytes: u64,
    /// The memory of processes that cannot be paged.
    pub unpaged_process_bytes: u64,
    /// Shared memory that cannot be paged.
    pub shared_bytes: u64,
}

impl LocalMemory {
    /// Each reason's name, with its bytes.
    pub fn by_reason(&self) -> [(&'static str, u64); 7] {
        [
            ("paged", self.paged_bytes),
            ("small_process", self.small_process_bytes),
            ("compressed", self.compressed_bytes),
            ("overhead", self.overhead_bytes),
            ("locked", self.locked_bytes),
            ("unpaged_process", self.unpaged_process_bytes),
            ("shared", self.shared_bytes),
        ]
    }

    /// All of it. The figures come from the task itself, so they may be of any size.
    pub fn total_bytes(&self) -> u64 {
        self.by_reason().iter().fold(0, |sum, (_, bytes)| sum.saturating_add(*bytes))
    }

    /// The part that is the program's own and cannot be evicted.
    pub fn pinned_bytes(&self) -> u64 {
        self.locked_bytes.saturating_add(self.unpaged_process_bytes).saturating_add(self.shared_bytes)
    }
}

/// A task's paging. All of it is zero for a task without a pager.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paging {
    /// Its memory on its processor blade.
    pub local: LocalMemory,
    /// Its memory on memory blades.
    pub remote_bytes: u64,
    /// The cap that is in force.
    pub cap_bytes: u64,
    /// The share of stalled time that an automatic cap keeps to. It is zero for a fixed cap.
    pub stall_budget: Share,
    /// The faults that its pager has answered.
    pub faults: u64,
    /// Those of them that were on evicted pages.
    pub remote_faults: u64,
    /// The time for which its threads have waited for them, summed over the threads.
    pub stall_nanos: u64,
    /// The share of the last few seconds in which at least one of its threads waited.
    pub stall_share: Share,
}

impl Paging {
    /// The length of [`Paging::to_words`].
    pub const WORDS: usize = 14;

    /// The form in which it lies in shared memory.
    pub fn to_words(&self) -> [u64; Self::WORDS] {
        let [a, b, c, d, e, f, g] = self.local.by_reason().map(|(_, bytes)| bytes);
        let Self { remote_bytes, cap_bytes, faults, remote_faults, stall_nanos, .. } = *self;
        let (budget, share) = (self.stall_budget.ppm(), self.stall_share.ppm());
        [a, b, c, d, e, f, g, remote_bytes, cap_bytes, budget, faults, remote_faults, stall_nanos, share]
    }

    /// The reverse of [`Paging::to_words`].
    pub fn from_words(words: [u64; Self::WORDS]) -> Self {
        let mut words = words.into_iter();
        let mut next = || words.next().unwrap_or(0);
        Self {
            local: LocalMemory {
                paged_bytes: next(),
                small_process_bytes: next(),
                compressed_bytes: next(),
                overhead_bytes: next(),
                locked_bytes: next(),
                unpaged_process_bytes: next(),
                shared_bytes: next(),
            },
            remote_bytes: next(),
            cap_bytes: next(),
            stall_budget: Share::from_ppm(next()),
            faults: next(),
            remote_faults: next(),
            stall_nanos: next(),
            stall_share: Share::from_ppm(next()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_figure_keeps_its_word() {
        let words = std::array::from_fn(|index| index as u64 + 1);
        assert_eq!(Paging::from_words(words).to_words(), words);
    }
}
