//! Keeps the copies of each mirror group on separate hosts.
//!
//! A group is *colocated* if its copies are on fewer hosts than they could be: fewer than it has copies, and fewer than
//! there are hosts with blades of that kind. Hosts whose blades are dead or drained still count, so a group does not
//! look healthy merely because the other host is down. A colocated group is degraded. It gets a rebuild target on
//! another host as if it lacked a copy, and drops one of its old copies only when the new one is complete.

use crate::Rack;
use crate::migrate::RULES_OF_PROTOCOL_2;
use crate::query::EventKind;
use crate::rebuild::present;
use crate::state::State;
use crate::tier::Tier;
use fatewire_wire::PartId;
use fatewire_wire::view::{Change, GroupRow, PartState};
use std::collections::{BTreeMap, BTreeSet};

/// An index of the hosts that have memory or storage blades.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Hosts {
    /// For each tier and each host that has such blades, whether one of them can take a new copy.
    usable: BTreeMap<Tier, BTreeMap<String, bool>>,
    /// A copy of [`State::separates_copies`].
    separates: bool,
}

impl State {
    pub fn host(&self, part: PartId) -> &str {
        &self.parts[&part].host
    }

    /// Whether the rules in force move colocated copies apart. Logs from before that rule must replay without such
    /// moves.
    pub fn separates_copies(&self) -> bool {
        self.rules >= RULES_OF_PROTOCOL_2
    }

    /// The number of different hosts that these blades are on.
    fn host_count(&self, blades: &[PartId]) -> usize {
        (0..blades.len()).filter(|nth| !self.shares_host(blades[*nth], &blades[..*nth])).count()
    }

    /// Whether one of `others`, apart from `blade` itself, is on the host of `blade`.
    pub fn shares_host(&self, blade: PartId, others: &[PartId]) -> bool {
        others.iter().any(|other| *other != blade && self.host(*other) == self.host(blade))
    }

    /// Whether moving the group's copy from one blade to another would leave the group on fewer hosts.
    pub fn move_loses_a_host(&self, row: &GroupRow, from: PartId, to: PartId) -> bool {
        let before: Vec<_> = present(self, row).collect();
        let after: Vec<_> = before.iter().map(|blade| if *blade == from { to } else { *blade }).collect();
        self.separates_copies() && self.host_count(&after) < self.host_count(&before)
    }
}

impl Hosts {
    pub fn of(state: &State) -> Self {
        let mut usable = BTreeMap::<_, BTreeMap<_, bool>>::new();
        for (id, row) in &state.view.parts {
            if let Some(tier) = Tier::of(row) {
                let host = usable.entry(tier).or_default().entry(state.host(*id).to_owned()).or_default();
                *host |= row.state == PartState::Live && !row.drained;
            }
        }
        Self { usable, separates: state.separates_copies() }
    }

    /// The hosts of each tier that this group uses.
    fn choices(&self, state: &State, row: &GroupRow) -> impl Iterator<Item = (&String, &bool)> + use<'_> {
        state.regions[&row.region].tiers(row.replicas).filter_map(|(tier, _)| self.usable.get(&tier)).flatten()
    }

    /// The host that has several of the group's copies, if they are colocated.
    pub fn colocated_on<'s>(&self, state: &'s State, row: &GroupRow) -> Option<&'s str> {
        let first = self.choices(state, row).next()?.0;
        self.choices(state, row).find(|(host, _)| *host != first)?;
        let copies: Vec<_> = present(state, row).collect();
        let doubled = copies.iter().find(|blade| state.shares_host(**blade, &copies))?;
        let hosts: BTreeSet<_> = self.choices(state, row).map(|(host, _)| host).collect();
        (state.host_count(&copies) < hosts.len()).then(|| state.host(*doubled))
    }

    /// Whether the group is colocated, and some host without one of its copies has a blade that can take one.
    pub fn can_separate(&self, state: &State, row: &GroupRow) -> bool {
        let is_new = |host: &String| present(state, row).all(|blade| state.host(blade) != host);
        self.separates
            && self.colocated_on(state, row).is_some()
            && self.choices(state, row).any(|(host, usable)| *usable && is_new(host))
    }
}

impl Rack {
    /// Updates the index of hosts, and logs an event if groups have newly become colocated. This runs after every
    /// command and change of rules, but scans all groups only when a host has become usable or unusable.
    pub(crate) fn follow_hosts(&mut self) {
        let parts_changed = self.changes.iter().any(|change| matches!(change, Change::Part(..)));
        if parts_changed || self.index.hosts.separates != self.state.separates_copies() {
            let hosts = Hosts::of(&self.state);
            if hosts != self.index.hosts {
                let groups: Vec<_> = self.view().groups.keys().copied().collect();
                self.with_needs_reindexed(&groups, |rack| rack.index.hosts = hosts);
            }
        }
        let first = self.index.colocated.first().filter(|_| self.state.separates_copies());
        let host = first.and_then(|id| self.index.hosts.colocated_on(&self.state, &self.state.view.groups[id]));
        let announced = std::mem::replace(&mut self.index.colocation_announced, host.is_some());
        if let Some(host) = host.filter(|_| !announced) {
            let text =
                format!("copies of the same pages share host {host}; they move apart once another host has room");
            self.log(EventKind::Degraded, text);
        }
    }
}
