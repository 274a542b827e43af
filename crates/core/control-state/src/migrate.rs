//! Opens the snapshots and replays the Raft logs of earlier releases.
//!
//! A snapshot states its format, and this module reads formats 1 to 6. A log must replay exactly as it first ran,
//! because its later entries refer to ids and placements that its earlier entries produced. So the behaviour of
//! commands is versioned by a number, called the *rules*. Code that changes what a command does must check
//! [`Rack::follows`], and keep the old behaviour for the entries before the one that raised that number.

mod command_line;

use crate::balance::Pins;
use crate::departures::Departures;
use crate::state::State;
use crate::{CommandResult, Rack, Settings, invalid};
use fatewire_wire::service::{Launch, Workload};
use fatewire_wire::view::{LEAP, PartKind};
use fatewire_wire::{Boot, PartId, RegionId, TenantId, stored};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The rules that introduced pins and tenants' shares of the tables, and that make a restarted blade ask twice to join.
const RULES_OF_SHARES: u64 = 1;
/// The rules that introduced the record of a volume's ended mappings.
pub(crate) const RULES_OF_DEPARTURES: u64 = 3;
/// The rules that came with protocol 2. They are the first that are put in force by a dedicated log entry.
pub(crate) const RULES_OF_PROTOCOL_2: u64 = 4;
/// The rules that came with protocol 3.
pub(crate) const RULES_OF_PROTOCOL_3: u64 = 5;

/// The rules of this release. A leader commits an entry that puts them in force before it commits its first command.
pub const RULES: u64 = RULES_OF_PROTOCOL_3;

impl Rack {
    /// The state to which a log's first entry is applied. It has the oldest rules, because an earlier release may have
    /// written the log.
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
        // Under protocol 1, each replica reported its rules in the `capacity` field of its `Join`, and the lowest
        // applied.
        let replicas = self.view().parts.iter().filter(|(_, row)| row.kind == PartKind::Controller);
        replicas.map(|(id, _)| self.state.parts[id].capacity_pages).min().unwrap_or(0)
    }

    /// Whether `rules` or later ones apply to the present command.
    pub(crate) fn follows(&self, rules: u64) -> bool {
        self.rules_in_force() >= rules
    }

    pub(crate) fn follows_rules_of_shares(&self) -> bool {
        self.follows(RULES_OF_SHARES)
    }

    /// Applies the log entry that puts `rules` in force. If the log has handed out no id yet, `random` picks its
    /// origin.
    pub fn raise_rules(&mut self, rules: u64, random: u64) {
        self.state.rules = self.state.rules.max(rules);
        self.draw_origin(random);
        self.begin_pins();
        self.follow_hosts();
    }

    /// Converts the `launch` of a new service if it comes from an old log, and returns the size that counts against the
    /// limits on services. An old entry keeps the size that it had, so that the log replays with the same refusals.
    pub(crate) fn migrate_launch(&self, launch: &mut Launch) -> CommandResult<usize> {
        let bytes = fatewire_wire::encode(launch).len();
        if !matches!(launch.workload, Workload::OldCommandLine(_)) {
            return Ok(bytes);
        }
        if self.follows(RULES_OF_PROTOCOL_2) {
            return invalid("a new service must be a program or a mount, and not a command line");
        }
        convert_command_line(launch);
        // The old encoding lacked the byte that says which kind of workload follows.
        Ok(bytes - 1)
    }

    /// Applies the entry with which a protocol 1 log picked the origin of its ids, from its replicas' random boot ids.
    pub fn replay_origin(&mut self) {
        let replicas = self.view().parts.values().filter(|row| row.kind == PartKind::Controller);
        self.draw_origin(replicas.fold(0, |random, row| random ^ row.boot.0));
    }
}

/// Replaces an old command line with its fields. One that is not a `fatewire run` stays, and its attempts fail to start
/// as they always did.
fn convert_command_line(launch: &mut Launch) {
    if let Workload::OldCommandLine(arguments) = &launch.workload
        && let Some(workload) = command_line::parse(arguments)
    {
        launch.workload = workload;
    }
}

/// Deserializes a value that was stored in `FORMAT`.
struct Old<const FORMAT: u8, T>(T);

impl<'de, const FORMAT: u8, T: Deserialize<'de>> Deserialize<'de> for Old<FORMAT, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        stored::read_format(FORMAT, || T::deserialize(deserializer)).map(Old)
    }
}

type JoinAttempts = BTreeMap<PartId, Boot>;
type AllDepartures = BTreeMap<RegionId, Departures>;

/// A snapshot in any format. Formats 2 to 4 stored their new fields after the [`State`] of format 1.
#[derive(Deserialize)]
enum Stored {
    V1(Old<1, State>),
    V2(Old<2, (State, Pins, JoinAttempts)>),
    V3(Old<3, (State, Pins, JoinAttempts)>),
    V4(Old<4, (State, Pins, JoinAttempts, AllDepartures)>),
    V5(Old<5, State>),
    V6(State),
}

impl Serialize for Rack {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_variant("Stored", 5, "V6", &self.state)
    }
}

impl<'de> Deserialize<'de> for Rack {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut state = match Stored::deserialize(deserializer)? {
            Stored::V1(Old(state)) | Stored::V5(Old(state)) | Stored::V6(state) => state,
            Stored::V2(Old((state, pins, join_attempts))) | Stored::V3(Old((state, pins, join_attempts))) => {
                State { pins, join_attempts, ..state }
            }
            Stored::V4(Old((state, pins, join_attempts, departures))) => {
                State { pins, join_attempts, departures, ..state }
            }
        };
        // Before format 6 the ids jumped only at a leap, so their distance shows which came before it.
        if state.leaps > 0 && state.view.leapt_to == 0 {
            state.view.leapt_to = state.view.last_id - LEAP / 2;
        }
        // A group's row had no tenant before format 5.
        for row in state.view.groups.values_mut() {
            row.tenant = TenantId::of(&state.regions[&row.region].tenant);
        }
        for launch in state.services.launches_mut().chain(state.view.services.values_mut().map(|row| &mut row.launch)) {
            convert_command_line(Arc::make_mut(launch));
        }
        Ok(Self::restore(state))
    }
}
