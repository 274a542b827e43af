//! What a replica remembers of a rebuild, so that the next switch can resume it.

use fatewire_wire::blade::{Attempt, Bookmark};
use std::ops::Range;

/// A replica forgets an attempt that has not been resumed within this many changes.
const CHANGES_MAX: usize = 8192;

pub enum Enlistment {
    None,
    Current { attempt: Attempt, built: u32 },
    Ended(Bookmark),
}

impl Enlistment {
    pub fn is_in(&self, wanted: Attempt) -> bool {
        matches!(self, Self::Current { attempt, .. } if *attempt == wanted)
    }

    pub fn imported(&mut self, up_to: u32) {
        if let Self::Current { built, .. } = self {
            *built = up_to.max(*built);
        }
    }

    /// Leaves the attempt after write `seq`. `tail` has the pages of the writes after `since`.
    pub fn end(&mut self, seq: u64, since: u64, tail: impl Iterator<Item = Range<u32>>) {
        if let Self::Current { attempt, built } = *self {
            *self = Self::Ended(Bookmark { attempt, built, seq, since, changed: tail.collect() });
        }
    }

    #[inline]
    pub fn changed(&mut self, pages: Range<u32>) {
        match self {
            Self::Ended(bookmark) if bookmark.changed.len() < CHANGES_MAX => bookmark.changed.push(pages),
            Self::Ended(_) => *self = Self::None,
            _ => {}
        }
    }

    /// Returns the bookmark of the last attempt, if that has ended.
    pub fn begin(&mut self, attempt: Attempt) -> Option<Bookmark> {
        let last = std::mem::replace(self, Self::Current { attempt, built: 0 });
        if let Self::Ended(bookmark) = last { Some(bookmark) } else { None }
    }
}
