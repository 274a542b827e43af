//! A *cut* makes a new volume from one moment of another. It is how a snapshot or a clone is taken.
//!
//! The controller reserves the new volume's ids, and records the cut. The switch then holds the writes of every extent at once,
//! and has each member give its pages to a new group, which shares their room. Only then does the new volume get its rows.
//! A cut that fails is begun again with other ids, so no blade is ever asked to replace a copy.
//!
//! A backup's cut has several volumes. Their extents are all held at once, and the new volumes appear together.

use crate::command::RegionName;
use crate::{GroupId, Incarnation, Position, RegionId, TaskId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A request for a snapshot or a clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct NewCut {
    /// The volume or snapshot to copy.
    #[n(0)]
    pub source: RegionName,
    /// The new volume's name.
    #[n(1)]
    pub name: String,
    /// Whether the new volume is a snapshot, which cannot be written.
    #[n(2)]
    pub is_read_only: bool,
    /// A random number, by which a repeated request is recognised.
    #[n(3)]
    pub nonce: u64,
    /// Another tenant to own the new volume, for a backup. Only the operator may name one. No quota or capacity then applies,
    /// since the new volume is about to be deleted. A volume that has the name is renamed, as restores in old logs need.
    #[n(4)]
    pub recipient: Option<String>,
    /// Whether to take a mapped database even if part of it is in a journal outside the volume.
    #[cbor(n(200), default)]
    pub ignores_journal: bool,
}

impl NewCut {
    /// The new volume's full name.
    pub fn target(&self) -> RegionName {
        RegionName { tenant: self.recipient.as_ref().unwrap_or(&self.source.tenant).clone(), name: self.name.clone() }
    }
}

/// A cut that is under way. Its key is the new volume's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct CutRow {
    /// What was asked for.
    #[n(0)]
    pub request: NewCut,
    /// The volume that is copied.
    #[n(1)]
    pub source: RegionId,
    /// Each of its groups, with the new one.
    #[n(2)]
    pub groups: Vec<(GroupId, GroupId)>,
    /// The task that has it mounted, and must first write its cache.
    #[n(3)]
    pub mount: Option<TaskId>,
    /// Why the switch has given up.
    #[n(4)]
    pub refusal: Option<String>,
    /// The backup's task, with which the cut and its new volumes end.
    #[n(1300)]
    pub holder: Option<TaskId>,
    /// The other volumes of the same moment, by their new volumes' ids. These have no others themselves.
    #[cbor(n(1301), default)]
    pub others: Vec<(RegionId, CutRow)>,
    /// Whether the source is a mapped database in the middle of a transaction, whose journal is outside the volume.
    #[cbor(n(200), default)]
    pub awaits_journal: bool,
}

impl CutRow {
    /// The row of each volume.
    pub fn volumes(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.others.iter().map(|(_, row)| row))
    }

    /// Each group of all its volumes, with the new one.
    pub fn all_groups(&self) -> impl Iterator<Item = (GroupId, GroupId)> {
        self.volumes().flat_map(|row| row.groups.iter().copied())
    }

    /// Whether any of its volumes awaits a journal. Once none does, the controller keeps it so.
    pub fn awaits_journals(&self) -> bool {
        self.volumes().any(|row| row.awaits_journal)
    }

    /// Whether the switch has given up, because of any of its volumes.
    pub fn is_refused(&self) -> bool {
        self.volumes().any(|row| row.refusal.is_some())
    }
}

/// One new group, which is durable on these blades.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Offshoot {
    /// Its members.
    #[n(0)]
    pub members: Vec<Incarnation>,
    /// Their position.
    #[n(1)]
    pub floor: Position,
}

/// How the switch's attempt at a cut has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum CutEnd {
    /// The new groups exist, in the order of [`CutRow::all_groups`].
    #[n(0)]
    Taken(#[n(0)] Vec<Offshoot>),
    /// A fault has interrupted it, and some blades may have some of the new groups.
    #[n(1)]
    Interrupted,
    /// It cannot be done, for this reason. Only old logs hold this.
    #[n(2)]
    Refused(#[n(0)] String),
    /// It cannot be done, because of these sources and for these reasons.
    #[n(1300)]
    Hindered(#[n(0)] BTreeMap<RegionId, String>),
}

/// What the switch tells a task about a volume that it maps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VolumeNews {
    /// The mount must write its cache for this cut, and say so. The switch repeats this until then.
    WriteCache(RegionId),
    /// The volume now has this many bytes. A new mapping reaches them all.
    Grown(RegionId, u64),
}
