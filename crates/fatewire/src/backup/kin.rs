//! Finds the volume that a restore clones to begin another, so that snapshots and clones share their pages again.

use super::archive::{Chunks, Hash};
use fatewire_wire::command::NewRegion;
use std::collections::BTreeMap;

/// A volume that has been filled under a working name.
pub struct Filled<'a> {
    pub working_name: String,
    pub volume: &'a NewRegion,
    pub chunks: &'a Chunks,
}

/// The volumes of one rack that have been filled so far.
#[derive(Default)]
pub struct Kin<'a> {
    filled: Vec<Filled<'a>>,
    /// For each of a tenant's chunks and its place, the last volume that has it.
    holders: BTreeMap<(&'a str, u64, Hash), usize>,
    /// The same for each name, up to its `@`.
    namesakes: BTreeMap<(&'a str, &'a str), usize>,
}

fn stem(NewRegion { name, .. }: &NewRegion) -> (&str, &str) {
    (&name.tenant, name.name.split_once('@').map_or(&name.name, |(stem, _)| stem))
}

impl<'a> Kin<'a> {
    pub fn add(&mut self, filled: Filled<'a>) {
        let (place, tenant) = (self.filled.len(), &*filled.volume.name.tenant);
        self.holders.extend(filled.chunks.iter().map(|(first, hash)| ((tenant, *first, *hash), place)));
        self.namesakes.insert(stem(filled.volume), place);
        self.filled.push(filled);
    }

    /// The volume of the same shape that has most of these `chunks`. A snapshot may have none unchanged, and yet most pages.
    /// Any other must have half of them, since a clone stays on its source's blades.
    pub fn nearest(&self, volume: &NewRegion, chunks: &Chunks) -> Option<&Filled<'a>> {
        let holders =
            chunks.iter().filter_map(|(first, hash)| self.holders.get(&(&*volume.name.tenant, *first, *hash)));
        let mut votes = BTreeMap::<_, usize>::new();
        let namesake = self.namesakes.get(&stem(volume)).filter(|_| !chunks.is_empty());
        for place in holders.chain(namesake) {
            *votes.entry(*place).or_default() += 1;
        }
        votes.retain(|place, votes| Some(place) == namesake || 2 * *votes >= chunks.len());
        let is_alike =
            |it: &NewRegion| (it.bytes, &it.class, it.spread) == (volume.bytes, &volume.class, volume.spread);
        let alike = votes.into_iter().filter(|(place, _)| is_alike(self.filled[*place].volume));
        alike.max_by_key(|(_, votes)| *votes).map(|(place, _)| &self.filled[place])
    }
}
