//! Which replicas may share slots, because they were cloned from one another.
//!
//! There are no reference counts. A clone keeps each page at its number, so a slot is still in use exactly if a relative has it
//! for the same page, or for the same leaf. Cloning therefore touches no leaf.

use fatewire_wire::GroupId;
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Debug, Default)]
pub struct Families {
    /// Each replica that has a relative, with its whole family, newest first.
    of: BTreeMap<GroupId, Arc<[GroupId]>>,
    /// Slots that have been written since the last cloning, for which no relative need be asked.
    unshared: RoaringBitmap,
}

impl Families {
    /// Restores what [`Self::list`] returned.
    pub fn new(list: Vec<Vec<GroupId>>) -> Self {
        let mut families = Self::default();
        list.into_iter().for_each(|family| families.put(family));
        families
    }

    /// Every family once.
    pub fn list(&self) -> Vec<Vec<GroupId>> {
        self.of.iter().filter(|(group, family)| family[0] == **group).map(|(_, family)| family.to_vec()).collect()
    }

    /// The replicas that have a relative, in order.
    pub fn members(&self) -> impl ExactSizeIterator<Item = GroupId> {
        self.of.keys().copied()
    }

    /// The rest of a replica's family. The newest come first, since they share the most with it.
    pub fn relatives(&self, group: GroupId) -> impl Iterator<Item = GroupId> + use<> {
        let family = self.of.get(&group).cloned().into_iter();
        family.flat_map(|family| (0..family.len()).map(move |nth| family[nth])).filter(move |it| *it != group)
    }

    pub fn note_write(&mut self, group: GroupId, slot: u32) {
        if self.of.contains_key(&group) {
            self.unshared.insert(slot);
        }
    }

    pub fn may_share(&self, slot: u32) -> bool {
        !self.unshared.contains(slot)
    }

    pub fn add(&mut self, source: GroupId, clone: GroupId) {
        let mut family = self.of.get(&source).map_or(vec![source], |family| family.to_vec());
        family.retain(|it| *it != clone);
        self.put([vec![clone], family].concat());
        self.unshared.clear();
    }

    /// Puts `heir`, which takes some leaves of `source` over, last in that one's family, if it has one.
    pub fn adopt(&mut self, source: GroupId, heir: GroupId) {
        if let Some(family) = self.of.get(&source).filter(|_| !self.of.contains_key(&heir)) {
            self.put([&family[..], &[heir]].concat());
        }
    }

    /// Forgets a replica that has no pages left.
    pub fn remove(&mut self, group: GroupId) {
        self.put(self.relatives(group).collect());
        self.of.remove(&group);
    }

    fn put(&mut self, family: Vec<GroupId>) {
        if let [only] = family[..] {
            self.of.remove(&only);
        } else {
            let family: Arc<[_]> = family.into();
            self.of.extend(family.iter().map(|group| (*group, family.clone())));
        }
    }
}
