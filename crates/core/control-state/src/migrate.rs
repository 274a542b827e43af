//! Replays the Raft logs of earlier releases, which must run exactly as they first did.
//!
//! Up to protocol 3, one number versioned the behaviour of commands. It is called the *rules*, and rises no further:
//! each later change has a [`crate::Feature`].

mod command_line;
mod leaps;
mod numbered_terms;

use crate::state::State;
use crate::{CommandResult, Rack, Settings, invalid};
use fatewire_wire::command::{Reply, Retired};
use fatewire_wire::service::{Launch, Workload};
use fatewire_wire::view::PartKind;
use std::sync::Arc;

/// The rules that introduced pins and tenants' shares of the tables, and that make a restarted blade ask twice to join.
const RULES_OF_SHARES: u64 = 1;
/// The rules that introduced the record of a volume's ended mappings.
pub(crate) const RULES_OF_DEPARTURES: u64 = 3;
/// The rules that came with protocol 2. They are the first that are put in force by a dedicated log entry.
pub(crate) const RULES_OF_PROTOCOL_2: u64 = 4;
/// The rules that came with protocol 3.
pub(crate) const RULES_OF_PROTOCOL_3: u64 = 5;

/// The last rules. A leader commits an entry that puts them in force before it commits its first command.
pub const RULES: u64 = RULES_OF_PROTOCOL_3;

impl Rack {
    /// The state to which a log's first entry is applied. It has the oldest rules, because an earlier release may have
    /// written the log.
    pub fn before_log(settings: Settings) -> Self {
        let mut rack = Self::new(settings);
        rack.state.rules = 0;
        rack.state.features.clear();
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
        let bytes = launch.bytes();
        if !matches!(launch.workload, Workload::OldCommandLine(_)) {
            return Ok(bytes);
        }
        if self.follows(RULES_OF_PROTOCOL_2) {
            return invalid("a new service must be a program or a mount, and not a command line");
        }
        convert_command_line(launch);
        Ok(bytes)
    }

    /// Applies a command that only old logs hold.
    pub(crate) fn replay_retired(&mut self, command: Retired) -> CommandResult<Option<Reply>> {
        let outcome = match command {
            Retired::ReserveLocal { task, bytes } => return self.replay_reserve_local(task, bytes).map(Some),
            Retired::SetQuota { tenant, quota } => self.set_quota(tenant, quota),
            Retired::Settle { group, epoch, members, floor, lost_writes, .. } => {
                self.replay_settle(group, epoch, members, floor, lost_writes)
            }
            Retired::Resume { group, epoch, members, floor, last_mapping, unaffected, .. } => {
                self.replay_resume(group, epoch, members, floor, self.exposed(group, last_mapping, unaffected))
            }
            Retired::FailForgotten { task, name, wrote } => {
                self.fail_forgotten(task, &name, wrote);
                Ok(())
            }
            Retired::ExpectDisks(disks) => self.replay_expect_disks(disks),
            Retired::Doubt { group, epoch, members, .. } => self.replay_doubt(group, epoch, members),
        };
        outcome.map(|()| None)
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

/// Converts the services of a snapshot that was first stored before format 5.
pub(crate) fn convert_command_lines(state: &mut State) {
    for launch in state.services.launches_mut().chain(state.view.services.values_mut().map(|row| &mut row.launch)) {
        convert_command_line(Arc::make_mut(launch));
    }
}
