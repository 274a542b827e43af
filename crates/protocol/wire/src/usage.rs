//! The statistics that a task's pager publishes: where the task's memory is, and how long the task waits for paging.

use crate::cap::Share;
use serde::{Deserialize, Serialize};

/// A task's local memory, broken down by the reason why it is local. All fields but `locked_bytes` and
/// `unpaged_process_bytes` count against the cap.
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
    /// Returns the name of each reason, with its bytes.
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

    /// Returns the total. The sum saturates, because the figures come from the task and cannot be trusted.
    pub fn total_bytes(&self) -> u64 {
        self.by_reason().iter().fold(0, |sum, (_, bytes)| sum.saturating_add(*bytes))
    }

    /// Returns the bytes that belong to the program and cannot be evicted.
    pub fn pinned_bytes(&self) -> u64 {
        self.locked_bytes.saturating_add(self.unpaged_process_bytes).saturating_add(self.shared_bytes)
    }
}

/// How a pager follows its program, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Watch {
    /// With ptrace, because the gate is off.
    #[default]
    Tracer,
    /// Through the gate.
    Gate,
    /// With ptrace and no BPF program, which the user has accepted.
    TracerWithoutLookout,
    /// With ptrace, because the gate cannot be used. `fatewire doctor` says why.
    TracerForWantOfGate,
    /// With ptrace, because the program inherits a POSIX lock.
    TracerForLocks,
    /// With ptrace, because the task is a container.
    TracerForContainer,
    /// With ptrace, because the task is movable.
    TracerForMoves,
}

impl Watch {
    const ALL: [Self; 7] = [
        Self::Tracer,
        Self::Gate,
        Self::TracerWithoutLookout,
        Self::TracerForWantOfGate,
        Self::TracerForLocks,
        Self::TracerForContainer,
        Self::TracerForMoves,
    ];

    /// A few words for the user.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Tracer => "tracer (gate off)",
            Self::Gate => "gate",
            Self::TracerForMoves => "tracer (movable)",
            Self::TracerForWantOfGate => "tracer (no gate; see doctor)",
            Self::TracerForLocks => "tracer (inherited lock)",
            Self::TracerForContainer => "tracer (container)",
            Self::TracerWithoutLookout => "tracer (no BPF)",
        }
    }
}

/// A task's paging statistics. They are all zero for a task without a pager.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paging {
    /// The task's memory on its processor blade.
    pub local: LocalMemory,
    /// The task's memory on memory blades.
    pub remote_bytes: u64,
    /// The cap that is in force.
    pub cap_bytes: u64,
    /// The largest share of time for which an automatic cap lets the task stall. It is zero for a fixed cap.
    pub stall_budget: Share,
    /// The number of page faults that the pager has handled.
    pub faults: u64,
    /// The number of those faults that were on evicted pages.
    pub remote_faults: u64,
    /// The time that the task's threads have waited for page faults, summed over the threads.
    pub stall_nanos: u64,
    /// The share of the last few seconds in which at least one of the task's threads waited for a page fault.
    pub stall_share: Share,
    /// How the pager follows the program.
    pub watch: Watch,
    /// The part of `remote_bytes` whose pages were local too, when that was last counted.
    pub copied_bytes: u64,
}

impl Paging {
    /// The length of [`Paging::to_words`].
    pub const WORDS: usize = 16;

    /// Encodes the statistics as the words that the pager writes to shared memory.
    pub fn to_words(&self) -> [u64; Self::WORDS] {
        let [a, b, c, d, e, f, g] = self.local.by_reason().map(|(_, bytes)| bytes);
        let Self { remote_bytes, cap_bytes, faults, remote_faults, stall_nanos, .. } = *self;
        let (budget, share) = (self.stall_budget.ppm(), self.stall_share.ppm());
        [
            a,
            b,
            c,
            d,
            e,
            f,
            g,
            remote_bytes,
            cap_bytes,
            budget,
            faults,
            remote_faults,
            stall_nanos,
            share,
            self.watch as u64,
            self.copied_bytes,
        ]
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
            watch: usize::try_from(next()).ok().and_then(|index| Watch::ALL.get(index).copied()).unwrap_or_default(),
            copied_bytes: next(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_figure_keeps_its_word() {
        // They count down, because a late word has only a few values.
        let words = std::array::from_fn(|index| (Paging::WORDS - index) as u64);
        assert_eq!(Paging::from_words(words).to_words(), words);
    }
}
