//! Eras, which separate the stretches of a controller's log in which it cannot have gone back.
//!
//! A log can lose entries only at a cold start, when no running replica hands it on. Nothing shows whether it has, so
//! every cold start begins an era. Versions and epochs compare only within one, since a log that went back repeats them.
//!
//! The parts may know better. Each has a [`Stamp`] of how far the log had come, so an era begins with a *roll call*, in which
//! they show theirs. One that the log lacks *seals* the rack, until the operator accepts the loss.

use crate::domain::Cause;
use crate::pass::Generation;
use crate::view::View;
use crate::{EraId, PartId, SwitchEpoch, Version};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The cause of all that a seal ends.
pub const WENT_BACK: &str = "the controller's log went back";

/// Stands for the place of a mapped database's journal after a seal.
pub const JOURNAL_UNKNOWN: &str = "the rack may have forgotten where its journal is";

/// The present era of a rack's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Era {
    /// Zero in a log that has had no era yet.
    #[n(0)]
    pub id: EraId,
    /// The same in every era of one log and of its backups. A log that was begun afresh has another.
    #[n(1)]
    pub origin: u64,
    /// The last few eras, and how much the log has of each.
    #[n(2)]
    pub past: Vec<(EraId, Progress)>,
    /// Whether no switch has been promoted in this era, and none has vouched that the log has all it knew.
    #[n(3)]
    pub is_in_doubt: bool,
    /// Whether a memory blade has found that the log lacks entries. Any blade may then have a copy of an inherited group.
    #[cbor(n(300), default)]
    pub has_gone_back: bool,
    /// The parts that have not answered the roll call.
    #[cbor(n(1100), default)]
    pub absent: BTreeSet<PartId>,
    /// The name of the part that has shown that the log went back, until the operator accepts the loss.
    #[n(1101)]
    pub seal: Option<String>,
}

/// How far a part knows the log to have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Stamp {
    /// See [`Era::origin`].
    #[n(0)]
    pub origin: u64,
    /// The era that the log was in.
    #[n(1)]
    pub era: EraId,
    /// How far it had come in that era.
    #[n(2)]
    pub progress: Progress,
    /// See [`View::latest_generation`].
    #[n(3)]
    pub generation: Generation,
    /// Stands for the cluster and the rack whose log that was. A part leaves it out of a stamp from another rack's disk.
    #[n(200)]
    pub home: Option<u64>,
}

impl Stamp {
    /// Stands in for the stamp of a store that has been in use, and cannot read its own. It may have known anything.
    pub const LOST: Self = Self {
        origin: u64::MAX,
        era: EraId(u64::MAX),
        progress: Progress { version: Version(0), last_id: 0 },
        generation: 0,
        home: None,
    };
}

impl Cause {
    /// Why a task fails that a log may have forgotten something about.
    pub fn gone_back() -> Self {
        Self::Error(format!("was running when {WENT_BACK}"))
    }
}

impl View {
    /// The stamp of a part that has these rows.
    pub fn stamp(&self) -> Stamp {
        let progress = Progress { version: self.version, last_id: self.last_id };
        Stamp { origin: self.era.origin, era: self.era.id, progress, generation: self.latest_generation(), home: None }
    }

    /// The latest generation of any tenant's credentials.
    pub fn latest_generation(&self) -> Generation {
        self.generations.values().copied().max().unwrap_or(0)
    }
}

/// How far a log has come within an era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Progress {
    /// See [`View::version`].
    #[n(0)]
    pub version: Version,
    /// See [`View::last_id`]. Each leader skips many ids, so this tells a later leader's entries from those that an
    /// earlier one appended in vain, and that a backup may still hold.
    #[n(1)]
    pub last_id: u64,
}

impl Progress {
    /// Whether a log that has come this far has all that one had at `earlier`.
    pub fn covers(self, earlier: Self) -> bool {
        earlier.version <= self.version && earlier.last_id <= self.last_id
    }
}

impl Era {
    /// Whether the rack waits for a part's answer or for the operator, and so takes no new work and opens no volume.
    pub fn is_held(&self) -> bool {
        self.seal.is_some() || !self.absent.is_empty()
    }

    /// Whether the log has all that was committed in era `id` until it had made this much `progress`.
    pub fn follows_on(&self, id: EraId, progress: Progress) -> bool {
        self.past.iter().any(|(past, end)| *past == id && end.covers(progress))
    }
}

/// The number of low bits of a [`SwitchEpoch`] that are those of its era's id.
const ERA_BITS: u32 = 32;

fn low_bits(word: u64) -> u64 {
    word % (1 << ERA_BITS)
}

impl SwitchEpoch {
    /// The epoch that a promotion in `era` begins. It is greater than this one, and differs from that of any other era.
    pub fn next(self, era: EraId) -> Self {
        Self(((self.0 >> ERA_BITS) + 1) << ERA_BITS | low_bits(era.0))
    }

    /// Whether this epoch began in `era`.
    pub fn is_of(self, era: EraId) -> bool {
        low_bits(self.0) == low_bits(era.0)
    }

    /// The number of promotions, for people.
    pub fn number(self) -> u64 {
        if self.0 >> ERA_BITS == 0 { self.0 } else { self.0 >> ERA_BITS }
    }
}

/// What some rows say about which switches may serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Succession {
    era: EraId,
    last_promoted: SwitchEpoch,
}

impl Succession {
    /// What `view` says. Without rows, any switch may serve.
    pub fn of(view: &View) -> Self {
        Self { era: view.era.id, last_promoted: view.active.map(|active| active.epoch).unwrap_or_default() }
    }

    /// Whether the rows name `switch` as the last that was promoted, or their era has promoted it or may yet.
    pub fn admits(self, switch: SwitchEpoch) -> bool {
        self.era == EraId(0) || switch == self.last_promoted || switch.is_of(self.era)
    }

    /// Whether a part that has followed the switch `known` must now follow `switch`.
    pub fn prefers(self, switch: SwitchEpoch, known: SwitchEpoch) -> bool {
        self.admits(switch) && (known < switch || !self.admits(known))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn switches_compare_only_within_an_era() {
        let (lost, present) = (EraId(u64::MAX), EraId(7));
        let backed_up = SwitchEpoch(3).next(lost);
        let (forgotten, promoted) = (backed_up.next(lost).next(lost), backed_up.next(present));
        let rows = Succession { era: present, last_promoted: backed_up };
        assert!(backed_up < promoted && promoted < forgotten && promoted.number() == 2);
        assert!(rows.prefers(promoted, forgotten) && rows.prefers(promoted, backed_up));
        assert!(!rows.prefers(forgotten, promoted) && !rows.prefers(backed_up, promoted));
    }
}
