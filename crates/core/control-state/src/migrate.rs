//! What snapshots and Raft logs of earlier releases need.
//!
//! A snapshot names its format, and the readers of formats 1 to 4 are here. A log must replay as it first ran, because
//! its later entries name the ids and places that its earlier ones produced. So code that changes what a command does
//! asks [`Rack::follows`], and keeps the earlier behaviour for the entries before the one that raised the rules.

use crate::balance::Pins;
use crate::departures::Departures;
use crate::state::State;
use crate::{Rack, Settings};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Boot, PartId, RegionId, TenantId, stored};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;

/// The first rules with pins, with tenants' shares of the tables, and under which a restarted blade asks twice to join.
const RULES_OF_SHARES: u64 = 1;
/// The first rules under which the rack remembers who has left a volume.
pub(crate) const RULES_OF_DEPARTURES: u64 = 3;
/// The rules that came with protocol 2. They are the first that a log entry of their own puts in force.
pub(crate) const RULES_OF_PROTOCOL_2: u64 = 4;

/// The rules of this release. A leader commits them before its first command.
pub const RULES: u64 = RULES_OF_PROTOCOL_2;

impl Rack {
    /// The rack before the first entry of a log, which an earlier release may have written.
    pub fn before_log(settings: Settings) -> Self {
        let mut rack = Self::new(settings);
        rack.state.rules = 0;
        rack
    }

    /// The number of the rules in force.
    pub fn rules_in_force(&self) -> u64 {
        if self.state.rules >= RULES_OF_PROTOCOL_2 {
            return self.state.rules;
        }
        // Under protocol 1, each replica joined with the number of its rules as its capacity, and the least applied.
        let replicas = self.view().parts.iter().filter(|(_, row)| row.kind == PartKind::Controller);
        replicas.map(|(id, _)| self.state.parts[id].capacity_pages).min().unwrap_or(0)
    }

    /// Whether these rules, or later ones, apply to the present command.
    pub(crate) fn follows(&self, rules: u64) -> bool {
        self.rules_in_force() >= rules
    }

    pub(crate) fn follows_rules_of_shares(&self) -> bool {
        self.follows(RULES_OF_SHARES)
    }

    /// Applies the log entry that puts `rules` in force. A log that has no ids yet takes their origin from `random`.
    pub fn raise_rules(&mut self, rules: u64, random: u64) {
        self.state.rules = self.state.rules.max(rules);
        self.draw_origin(random);
        self.begin_pins();
        self.follow_hosts();
    }

    /// Applies the entry with which a log of protocol 1 drew the origin of its ids from the boots of its replicas.
    pub fn replay_origin(&mut self) {
        let replicas = self.view().parts.values().filter(|row| row.kind == PartKind::Controller);
        self.draw_origin(replicas.fold(0, |random, row| random ^ row.boot.0));
    }
}

/// A value in the form that it had before format 5.
struct Old<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Old<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        stored::read_old(|| T::deserialize(deserializer)).map(Old)
    }
}

type JoinAttempts = BTreeMap<PartId, Boot>;
type AllDepartures = BTreeMap<RegionId, Departures>;

/// Every format of a snapshot. Formats 2 to 4 kept their newer fields after the state.
#[derive(Deserialize)]
enum Stored {
    V1(Old<State>),
    V2(Old<(State, Pins, JoinAttempts)>),
    V3(Old<(State, Pins, JoinAttempts)>),
    V4(Old<(State, Pins, JoinAttempts, AllDepartures)>),
    V5(State),
}

impl Serialize for Rack {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_variant("Stored", 4, "V5", &self.state)
    }
}

impl<'de> Deserialize<'de> for Rack {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut state = match Stored::deserialize(deserializer)? {
            Stored::V1(Old(state)) | Stored::V5(state) => state,
            Stored::V2(Old((state, pins, join_attempts))) | Stored::V3(Old((state, pins, join_attempts))) => {
                State { pins, join_attempts, ..state }
            }
            Stored::V4(Old((state, pins, join_attempts, departures))) => {
                State { pins, join_attempts, departures, ..state }
            }
        };
        // A group's row had no tenant before format 5.
        for row in state.view.groups.values_mut() {
            row.tenant = TenantId::of(&state.regions[&row.region].tenant);
        }
        Ok(Self::restore(state))
    }
}
