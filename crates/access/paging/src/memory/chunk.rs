//! The entries of 512 adjacent pages, and the forms in which a [table](super::table) holds them.
//!
//! A chunk holds one reference to each of its slots, however many tables share it. So a fork and a discard deal in whole
//! chunks, and the work for each page is done later, or never. See `journal/decisions/large-heaps.md`.

use std::ops::Deref;
use std::sync::Arc;

use super::table::{CHUNK_PAGES, Entry, PageCounts, State};
use crate::remote::slots::Slot;

pub const ENTRIES: usize = 1 << CHUNK_PAGES.ilog2();
/// With more runs than this, packing would save less than half.
const RUNS_MAX: usize = ENTRIES * size_of::<Entry>() / size_of::<Run>() / 2;

#[derive(Clone)]
pub struct Chunk {
    pub entries: [Entry; ENTRIES],
}

impl Chunk {
    fn blank() -> Box<Self> {
        Box::new(Self { entries: [Entry::default(); _] })
    }
}

/// Entries that are alike, except that each has the slot after the last one's. They last until the next run starts.
pub struct Run {
    start: u16,
    first: Entry,
}

impl Run {
    fn get(&self, index: usize) -> Entry {
        let (mut entry, distance) = (self.first, u32::try_from(index - usize::from(self.start)).unwrap_or(0));
        entry.slot = entry.slot.map(|slot| Slot::at(slot.page() + distance));
        entry
    }
}

/// A chunk that does not change.
pub enum Frozen {
    Whole(Box<Chunk>),
    /// One without local pages. Those that left together have adjacent slots, so it takes about a byte a page.
    Packed(Box<[Run]>),
}

impl Frozen {
    fn pack(chunk: &Chunk) -> Option<Self> {
        let mut runs: Vec<Run> = Vec::with_capacity(RUNS_MAX);
        for (start, entry) in (0..).zip(&chunk.entries) {
            if runs.last().is_none_or(|run| run.get(start.into()) != *entry) {
                if runs.len() == RUNS_MAX {
                    return None;
                }
                runs.push(Run { start, first: *entry });
            }
        }
        // Shrinking the vector in place would leave a hole after each list.
        Some(Self::Packed(runs.drain(..).collect()))
    }

    fn get(&self, index: usize) -> Entry {
        match self {
            Self::Whole(chunk) => chunk.entries[index],
            Self::Packed(runs) => runs[runs.partition_point(|run| usize::from(run.start) <= index) - 1].get(index),
        }
    }

    pub fn view(&self) -> View<'_> {
        let runs = match self {
            Self::Whole(chunk) => return View::Borrowed(chunk),
            Self::Packed(runs) => runs,
        };
        let (mut chunk, mut end) = (Chunk::blank(), ENTRIES);
        for run in runs.iter().rev() {
            let start = usize::from(run.start);
            (start..end).for_each(|index| chunk.entries[index] = run.get(index));
            end = start;
        }
        View::Unpacked(chunk)
    }

    pub fn slots(&self) -> Vec<Slot> {
        self.view().entries.iter().filter_map(|entry| entry.slot).collect()
    }
}

/// A chunk to read.
pub enum View<'a> {
    Borrowed(&'a Chunk),
    Unpacked(Box<Chunk>),
}

impl Deref for View<'_> {
    type Target = Chunk;

    fn deref(&self) -> &Chunk {
        match self {
            Self::Borrowed(chunk) => chunk,
            Self::Unpacked(chunk) => chunk,
        }
    }
}

impl View<'_> {
    fn into_owned(self) -> Box<Chunk> {
        match self {
            Self::Borrowed(chunk) => Box::new(chunk.clone()),
            Self::Unpacked(chunk) => chunk,
        }
    }
}

/// How many of a chunk's pages are in each state other than `Absent`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally([u16; State::PRESENT.len()]);

impl Tally {
    pub fn change(&mut self, from: State, to: State) {
        if from != State::Absent {
            self.0[from as usize - 1] -= 1;
        }
        if to != State::Absent {
            self.0[to as usize - 1] += 1;
        }
    }

    /// Whether any page is in one of these states, which must not include `Absent`.
    pub fn has_any(self, states: &[State]) -> bool {
        states.iter().any(|state| self.0[*state as usize - 1] > 0)
    }

    pub fn is_all_absent(self) -> bool {
        self == Self::default()
    }

    pub fn add_to(self, counts: &mut PageCounts, sign: i64) {
        for (state, count) in State::PRESENT.into_iter().zip(self.0) {
            counts.count(state, sign * i64::from(count));
        }
    }
}

/// How a table holds a chunk.
pub enum Held {
    Own(Box<Chunk>),
    /// Other tables may have it too. It is copied before its first change.
    Frozen(Arc<Frozen>),
}

impl Default for Held {
    fn default() -> Self {
        Self::Own(Chunk::blank())
    }
}

impl Held {
    pub fn get(&self, index: usize) -> Entry {
        match self {
            Self::Own(chunk) => chunk.entries[index],
            Self::Frozen(frozen) => frozen.get(index),
        }
    }

    pub fn view(&self) -> View<'_> {
        match self {
            Self::Own(chunk) => View::Borrowed(chunk),
            Self::Frozen(frozen) => frozen.view(),
        }
    }

    /// Makes the chunk this table's own. If that takes a copy, the original goes to `copied`, and the copy's slots are each owed
    /// a reference. Until then the original keeps them, and looks shared to the other tables.
    #[inline]
    pub fn thaw(&mut self, copied: &mut Vec<Arc<Frozen>>) -> &mut Chunk {
        if let Self::Frozen(frozen) = self {
            let chunk = frozen.view().into_owned();
            if Arc::get_mut(frozen).is_none() {
                copied.push(Arc::clone(frozen));
            }
            *self = Self::Own(chunk);
        }
        let Self::Own(chunk) = self else { unreachable!("it has just been thawed") };
        chunk
    }

    pub fn freeze(self) -> Arc<Frozen> {
        match self {
            Self::Own(chunk) => Arc::new(Frozen::Whole(chunk)),
            Self::Frozen(frozen) => frozen,
        }
    }

    /// Packs a chunk that is this table's own, if that saves enough.
    pub fn pack(&mut self) {
        if let Self::Own(chunk) = self
            && let Some(packed) = Frozen::pack(chunk)
        {
            *self = Self::Frozen(packed.into());
        }
    }
}
