//! The room that a rack has left, and whether it could rebuild the copies of a blade or a host.

use crate::Rack;
use crate::place::Ring;
use crate::state::bytes;
use crate::tier::Tier;
use bytesize::ByteSize;
use fatewire_wire::RackId;
use fatewire_wire::blade::MemoryUse;
use fatewire_wire::view::{PartKind, PartState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// A forecast moves copies in pieces of a blade's size divided by this, which is that of the largest extent.
const PIECES_PER_BLADE: u64 = 32;

/// One rack's room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The rack.
    pub rack: RackId,
    /// The size of the largest region with two copies that could be made now.
    pub region_room_bytes: u64,
    /// The same for a volume.
    pub volume_room_bytes: u64,
    /// The memory and storage blades.
    pub blades: Vec<Blade>,
    /// For each set of blades that mirror each other, their places in `blades` and the bytes of one copy.
    mirrors: Vec<(Vec<usize>, u64)>,
}

/// A memory or storage blade's room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are those of a part's status")]
pub struct Blade {
    pub name: String,
    pub kind: PartKind,
    /// Whether it is a memory blade that keeps its pages on a disk.
    pub is_on_disk: bool,
    pub host: String,
    /// It is `None` if the blade is dead.
    pub address: Option<SocketAddr>,
    /// Whether the blade is live and not drained.
    pub takes_copies: bool,
    pub capacity_bytes: u64,
    pub placed_bytes: u64,
    /// What a memory blade has answered.
    pub memory: Option<MemoryUse>,
}

/// The copies that would fit nowhere after a loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shortfall {
    /// What is lost.
    pub loss: String,
    /// The kind of blade that lacks room.
    pub kind: PartKind,
    /// How much does not fit.
    pub bytes: u64,
    /// The finding as a sentence.
    pub warning: String,
}

impl Rack {
    pub(super) fn capacity(&self) -> Capacity {
        let view = self.view();
        let rows = view.parts.iter().filter(|(_, row)| matches!(row.kind, PartKind::Memory | PartKind::Storage));
        let mut rows: Vec<_> = rows.collect();
        rows.sort_by_key(|(_, row)| (Tier::of(row), row.name.len(), &row.name));
        let places: BTreeMap<_, _> = rows.iter().enumerate().map(|(place, (id, _))| (**id, place)).collect();
        let mut mirrors = BTreeMap::<_, u64>::new();
        for row in view.groups.values() {
            let set = BTreeSet::from_iter(row.copies().filter_map(|copy| places.get(&copy.part).copied()));
            *mirrors.entry(Vec::from_iter(set)).or_default() += bytes(row.pages.into());
        }
        let blades = rows.into_iter().map(|(id, row)| {
            let status = self.part_status(*id, row, true);
            Blade {
                name: status.name,
                kind: row.kind,
                is_on_disk: row.is_on_disk,
                host: status.host,
                address: (row.state != PartState::Dead).then_some(status.address),
                takes_copies: row.state == PartState::Live && !row.drained,
                capacity_bytes: status.capacity_bytes,
                placed_bytes: status.placed_bytes,
                memory: None,
            }
        });
        let room = |tier| bytes(Ring::of(self, tier).room_for_mirrors());
        Capacity {
            rack: self.state.settings.rack,
            region_room_bytes: room(Tier::Memory),
            volume_room_bytes: room(Tier::Storage),
            blades: blades.collect(),
            mirrors: mirrors.into_iter().collect(),
        }
    }
}

impl Capacity {
    /// The shortfalls after the loss of any one blade, and of any one host.
    pub fn shortfalls(&self) -> Vec<Shortfall> {
        let live = || self.blades.iter().filter(|blade| blade.address.is_some());
        let hosts = BTreeSet::from_iter(live().map(|blade| &blade.host));
        let of_blades = live().flat_map(|lost| self.without(&lost.name, |it| it.name == lost.name));
        let of_hosts = hosts.into_iter().flat_map(|host| self.without(&format!("host {host}"), |it| it.host == *host));
        of_blades.chain(of_hosts).collect()
    }

    /// The shortfalls after the loss of some blades together, which is called `loss`.
    ///
    /// A copy does not count if no other is left to rebuild it from, or if the rack has no further blade at all.
    pub fn without(&self, loss: &str, is_lost: impl Fn(&Blade) -> bool) -> Vec<Shortfall> {
        let of_tier = |(kind, is_on_disk, noun): (PartKind, bool, &str)| {
            let (unplaced, unbacked) = self.rebuild(|it| (it.kind, it.is_on_disk) == (kind, is_on_disk), &is_lost);
            let place = if is_on_disk { "on the hosts' disks" } else { "in the hosts' memory" };
            let (bytes, lack) = [
                (unplaced, format!("would fit on no {noun} blade; add or undrain one")),
                (unbacked, format!("would not fit {place}; free some, or add a host")),
            ]
            .into_iter()
            .find(|(bytes, _)| *bytes > 0)?;
            let warning = format!("without {loss}, {} of copies {lack}", ByteSize(bytes));
            Some(Shortfall { loss: loss.into(), kind, bytes, warning })
        };
        let (memory, storage) = (PartKind::Memory, PartKind::Storage);
        let tiers = [(memory, false, "memory"), (memory, true, "disk-memory"), (storage, false, "storage")];
        tiers.into_iter().filter_map(of_tier).collect()
    }

    /// Gives each lost copy to the emptiest blade that may have it. Returns the bytes that no blade's size admits, and
    /// those for which the hosts that could take them have no memory.
    fn rebuild(&self, is_in_tier: impl Fn(&Blade) -> bool, is_lost: impl Fn(&Blade) -> bool) -> (u64, u64) {
        let tier = (0..self.blades.len()).filter(|place| is_in_tier(&self.blades[*place]));
        let (lost, left): (Vec<_>, Vec<_>) = tier.partition(|place| is_lost(&self.blades[*place]));
        let free = |it: &Blade| if it.takes_copies { it.capacity_bytes.saturating_sub(it.placed_bytes) } else { 0 };
        let mut free: Vec<_> = self.blades.iter().map(free).collect();
        let (mut unplaced, mut unbacked) = (0, 0);
        let hosts = left.iter().map(|place| &self.blades[*place]).filter(|it| it.takes_copies);
        let mut spare: BTreeMap<_, _> = hosts.filter_map(|it| Some((&it.host, it.memory?.spare_bytes))).collect();
        for (set, size) in &self.mirrors {
            let targets: Vec<_> = left.iter().copied().filter(|place| !set.contains(place)).collect();
            let has_source = set.iter().any(|place| !is_lost(&self.blades[*place]));
            let counts = |place: &&usize| set.contains(place) && has_source && !targets.is_empty();
            for blade in lost.iter().filter(counts).map(|place| &self.blades[*place]) {
                let mut rest = *size;
                while rest > 0
                    && let Some(&target) = targets.iter().max_by_key(|it| free[**it]).filter(|it| free[**it] > 0)
                {
                    let piece =
                        rest.min(free[target]).min(self.blades[target].capacity_bytes.div_ceil(PIECES_PER_BLADE));
                    free[target] -= piece;
                    rest -= piece;
                }
                unplaced += rest;
                // A blade that dies on a host with others leaves its memory to them.
                if let Some(memory) = blade.memory.filter(|_| !spare.contains_key(&blade.host)) {
                    let share =
                        u128::from(memory.used_bytes) * u128::from(*size) / u128::from(blade.placed_bytes.max(*size));
                    let mut needed = u64::try_from(share).unwrap_or(u64::MAX);
                    let mut is_known = false;
                    for target in targets.iter().map(|place| &self.blades[*place]).filter(|it| it.takes_copies) {
                        if let Some(spare) = spare.get_mut(&target.host) {
                            let taken = needed.min(*spare);
                            (*spare, needed, is_known) = (*spare - taken, needed - taken, true);
                        }
                    }
                    unbacked += if is_known { needed } else { 0 };
                }
            }
        }
        (unplaced, unbacked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three hosts with a blade of 100 bytes each. The first two mirror 60 bytes, of which half are written.
    fn rack(placed_on_third: u64, spare_bytes: u64) -> Capacity {
        let blade = |(name, placed_bytes): (&str, u64)| Blade {
            name: name.into(),
            kind: PartKind::Memory,
            is_on_disk: false,
            host: name.into(),
            address: Some(([127, 0, 0, 1], 1).into()),
            takes_copies: true,
            capacity_bytes: 100,
            placed_bytes,
            memory: Some(MemoryUse { used_bytes: placed_bytes / 2, spare_bytes, wear: None }),
        };
        let blades = [("a", 60), ("b", 60), ("c", placed_on_third)].map(blade).into();
        let mirrors = vec![(vec![0, 1], 60), (vec![2], placed_on_third)];
        Capacity { rack: RackId(0), region_room_bytes: 0, volume_room_bytes: 0, blades, mirrors }
    }

    fn lacks(rack: &Capacity) -> Vec<String> {
        rack.shortfalls().iter().map(|it| format!("{} {}", it.loss, it.bytes)).collect()
    }

    #[test]
    fn copies_must_fit_both_a_blades_size_and_its_hosts_memory() {
        assert_eq!(lacks(&rack(40, 30)), [""; 0]);
        assert_eq!(lacks(&rack(45, 30)), ["a 5", "b 5", "host a 5", "host b 5"]);
        assert_eq!(lacks(&rack(40, 28)), ["a 2", "b 2", "host a 2", "host b 2"]);
    }
}
