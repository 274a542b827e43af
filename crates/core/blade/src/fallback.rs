//! Keeps a whole copy while a rebuild overwrites it, since the rebuild's source may be lost before it ends.
//!
//! The *fallback* is a clone of the replica, under an id that no group has. It is put back only if the operator chooses, because
//! the partial replica's pedigree may be the only proof that the group went on. And only the operator gives it up for its room.

use crate::blade::lock;
use crate::replica::{Replica, pedigree_of};
use crate::store::{Edit, Pages, Store, StoreError, make_room_to_clone};
use fatewire_wire::lineage::Pedigree;
use fatewire_wire::{EXTENT_PAGES_MAX, GroupId};
use std::collections::BTreeSet;
use std::sync::Mutex;

/// The id of a fallback is its group's, with this bit.
const HIDDEN: u64 = 1 << 63;

fn hidden(group: GroupId) -> GroupId {
    GroupId(group.0 | HIDDEN)
}

/// Whether a replica in a store is a fallback.
pub(crate) fn is_fallback(id: GroupId) -> bool {
    id.0 & HIDDEN != 0
}

/// The groups that have a fallback. The caller of each change holds the lock of that group's slot.
pub(crate) struct Fallbacks(Mutex<BTreeSet<GroupId>>);

impl Fallbacks {
    /// Finds the fallbacks in a store, and frees those that a crash has left beside a whole copy.
    pub fn load(store: &impl Store) -> Self {
        let groups = store.groups().into_iter().filter(|id| is_fallback(*id)).map(|id| GroupId(id.0 & !HIDDEN));
        let is_whole =
            |group| store.open(group, EXTENT_PAGES_MAX).and_then(|it| pedigree_of(&it)).is_ok_and(|it| it.is_copy());
        // A store that has failed says so when a replica is opened.
        Self(Mutex::new(groups.filter(|group| !is_whole(*group) || store.remove(hidden(*group)).is_err()).collect()))
    }

    pub fn contains(&self, group: GroupId) -> bool {
        lock(&self.0).contains(&group)
    }

    /// Makes a durable fallback of `copy`, if that is whole. Returns false if the store has no room for one.
    pub fn keep<S: Store>(&self, store: &S, group: GroupId, copy: &Replica<S::Pages>) -> Result<bool, StoreError> {
        let pedigree = copy.pedigree();
        if !pedigree.is_copy() {
            return Ok(true);
        } else if !make_room_to_clone(store)? {
            return Ok(false);
        }
        self.free(store, group)?;
        let edits = [Edit::Clone(group), Edit::Pedigree(&pedigree), Edit::RetryTable(&copy.retry_table()?)];
        let mut kept = store.open(hidden(group), copy.length())?;
        kept.commit(&edits, pedigree.position).and_then(|()| kept.sync())?;
        lock(&self.0).insert(group);
        Ok(true)
    }

    /// Durably makes `copy` what its fallback is, if it has one.
    pub fn put_back<S: Store>(
        &self,
        store: &S,
        group: GroupId,
        copy: &mut Replica<S::Pages>,
    ) -> Result<(), StoreError> {
        if self.contains(group) {
            let kept = store.open(hidden(group), copy.length())?;
            let (pedigree, retry_table) = (kept.pedigree()?.filter(Pedigree::is_copy), kept.retry_table()?);
            drop(kept);
            pedigree.map_or(Ok(()), |pedigree| copy.go_back(hidden(group), pedigree, &retry_table))?;
        }
        self.free(store, group)
    }

    pub fn free(&self, store: &impl Store, group: GroupId) -> Result<(), StoreError> {
        let had_one = lock(&self.0).remove(&group);
        if had_one { store.remove(hidden(group)) } else { Ok(()) }
    }
}
