//! A map from the leaves of all replicas, in which a replica is cloned in constant time.

use crate::index::LeafId;
use fatewire_wire::GroupId;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::sync::Arc;

/// It is stored as one map by [`LeafId`]. A clone shares its source's entries until either changes one.
#[derive(Debug)]
pub struct LeafMap<T> {
    replicas: BTreeMap<GroupId, Arc<BTreeMap<u32, T>>>,
    len: usize,
}

impl<T> Default for LeafMap<T> {
    fn default() -> Self {
        Self { replicas: BTreeMap::new(), len: 0 }
    }
}

impl<T: Clone> LeafMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn len_of(&self, group: GroupId) -> usize {
        self.replicas.get(&group).map_or(0, |leaves| leaves.len())
    }

    /// The highest replica that has a leaf.
    pub fn last_replica(&self) -> Option<GroupId> {
        self.replicas.keys().next_back().copied()
    }

    pub fn get(&self, (group, number): &LeafId) -> Option<&T> {
        self.replicas.get(group)?.get(number)
    }

    pub fn get_mut(&mut self, (group, number): &LeafId) -> Option<&mut T> {
        Arc::make_mut(self.replicas.get_mut(group)?).get_mut(number)
    }

    pub fn insert(&mut self, (group, number): LeafId, leaf: T) -> Option<T> {
        let old = Arc::make_mut(self.replicas.entry(group).or_default()).insert(number, leaf);
        self.len += usize::from(old.is_none());
        old
    }

    pub fn remove(&mut self, (group, number): &LeafId) {
        let Some(leaves) = self.replicas.get_mut(group).map(Arc::make_mut) else { return };
        self.len -= usize::from(leaves.remove(number).is_some());
        if leaves.is_empty() {
            self.replicas.remove(group);
        }
    }

    /// Gives `clone`, which has no entries, those of `source`.
    pub fn clone_replica(&mut self, source: GroupId, clone: GroupId) {
        self.len += self.len_of(source);
        self.replicas.extend(self.replicas.get(&source).map(|leaves| (clone, leaves.clone())));
    }

    /// One replica's leaves from this one on, by their numbers.
    pub fn from(&self, (group, number): LeafId) -> impl Iterator<Item = (&u32, &T)> {
        self.replicas.get(&group).into_iter().flat_map(move |leaves| leaves.range(number..))
    }

    pub fn of_mut(&mut self, group: GroupId) -> impl Iterator<Item = &mut T> {
        self.replicas.get_mut(&group).into_iter().flat_map(|leaves| Arc::make_mut(leaves).values_mut())
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.replicas.values().flat_map(|leaves| leaves.values())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&GroupId, &mut T)> {
        self.replicas
            .iter_mut()
            .flat_map(|(group, leaves)| Arc::make_mut(leaves).values_mut().map(move |leaf| (group, leaf)))
    }
}

impl<T: Serialize> Serialize for LeafMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        for (group, leaves) in &self.replicas {
            leaves.iter().try_for_each(|(number, leaf)| map.serialize_entry(&(group, number), leaf))?;
        }
        map.end()
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for LeafMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        BTreeMap::deserialize(deserializer)?.into_iter().for_each(|(id, leaf)| _ = map.insert(id, leaf));
        Ok(map)
    }
}
