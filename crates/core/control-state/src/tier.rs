//! *Tiers*: the sets of blades that can stand in for each other.
//!
//! A region has a fixed number of copies in each tier, and a copy is rebuilt or moved only within its own. So DRAM is never
//! spent on a copy that was meant for a disk, and a region is never left on disks alone for longer than a rebuild takes.

use crate::state::{RegionInfo, RegionKind, State, kind_noun};
use crate::{Feature, Rack};
use fatewire_wire::view::{GroupRow, PartKind, PartRow};
use fatewire_wire::{Incarnation, PartId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Memory,
    /// The memory blades that keep their pages on disks.
    DiskMemory,
    Storage,
}

impl Tier {
    pub fn of(row: &PartRow) -> Option<Self> {
        match row.kind {
            PartKind::Memory if row.is_on_disk => Some(Self::DiskMemory),
            PartKind::Memory => Some(Self::Memory),
            PartKind::Storage => Some(Self::Storage),
            _ => None,
        }
    }

    pub fn noun(self) -> &'static str {
        match self {
            Self::Memory => kind_noun(PartKind::Memory),
            Self::DiskMemory => "disk-memory blade",
            Self::Storage => kind_noun(PartKind::Storage),
        }
    }

    /// How many of `replicas` copies each tier holds, for a region in memory. The tier that answers reads comes first.
    pub fn shares(replicas: u8, is_on_disk: bool) -> impl Iterator<Item = (Self, u8)> + Clone {
        let on_disk = if is_on_disk { replicas - 1 } else { 0 };
        [(Self::Memory, replicas - on_disk), (Self::DiskMemory, on_disk)].into_iter().filter(|(_, copies)| *copies > 0)
    }
}

impl RegionInfo {
    /// Like [`Tier::shares`], for a region or a volume.
    pub fn tiers(&self, replicas: u8) -> impl Iterator<Item = (Tier, u8)> + Clone + use<> {
        let is_volume = self.kind == RegionKind::Volume;
        let shares = Tier::shares(replicas, self.is_on_disk);
        shares.map(move |(tier, copies)| (if is_volume { Tier::Storage } else { tier }, copies))
    }
}

impl State {
    pub fn tier(&self, blade: PartId) -> Option<Tier> {
        self.view.parts.get(&blade).and_then(Tier::of)
    }
}

impl Rack {
    pub(crate) fn tiers(&self, region: &RegionInfo) -> impl Iterator<Item = (Tier, u8)> + Clone + use<> {
        region.tiers(self.state.class(&region.class).replicas)
    }

    /// The first of `members` in each tier, up to its share. After a cold start the switch may find both ends of a move whole.
    pub(crate) fn within_tiers(&self, row: &GroupRow, mut members: Vec<Incarnation>) -> Vec<Incarnation> {
        let region = &self.state.regions[&row.region];
        for (tier, share) in
            region.tiers(row.replicas).filter(|_| region.is_on_disk && self.has(Feature::TermsWithinTiers))
        {
            let mut places = 0..share;
            members.retain(|it| self.state.tier(it.part) != Some(tier) || places.next().is_some());
        }
        members
    }

    /// The blades of a tier that are live and not drained.
    pub(crate) fn available_in(&self, tier: Tier) -> impl Iterator<Item = PartId> {
        let kind = if tier == Tier::Storage { PartKind::Storage } else { PartKind::Memory };
        self.available(kind).filter(move |blade| self.state.tier(*blade) == Some(tier))
    }
}
