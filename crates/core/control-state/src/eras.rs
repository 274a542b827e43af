//! Begins an [`Era`] at each cold start of the log, and decides whether its rows can still be trusted.
//!
//! They can if the active switch has held its lease throughout, and finds in the log all that it knew. Nothing that the
//! log may have lost has then touched a copy. Otherwise the next switch *inherits* every mirror group, and asks the copies.

use crate::{Feature, Rack};
use fatewire_wire::derived::Pending;
use fatewire_wire::era::{Era, Progress};
use fatewire_wire::view::{Change, Update};
use fatewire_wire::{EraId, Incarnation, RegionId, SwitchEpoch, TaskId};
use std::collections::BTreeSet;

/// How many earlier eras the rows list. A part that has missed more assumes that the log has gone back.
const PAST_MAX: usize = 8;

/// How many eras before those the state keeps, for stamps and backups. A log that has had more since one counts as gone back.
const DISTANT_PAST_MAX: usize = 4096;

impl Rack {
    /// The number of the last cold start that has begun an era.
    pub fn cold_start(&self) -> Option<u64> {
        self.state.cold_start
    }

    /// Begins the era with this `id`, unless the cold start with this number has had one.
    pub fn begin_era(&mut self, cold_start: u64, id: EraId) -> Update {
        if self.state.cold_start.replace(cold_start) != Some(cold_start) {
            let view = self.view();
            let mut past = view.era.past.clone();
            past.push((view.era.id, Progress { version: view.version, last_id: view.last_id }));
            let dropped: Vec<_> = past.drain(..past.len().saturating_sub(PAST_MAX)).collect();
            let (origin, is_in_doubt) =
                (self.origin().unwrap_or_default(), view.active.is_some() || !view.groups.is_empty());
            let has_gone_back =
                view.era.has_gone_back && (view.era.is_in_doubt || view.groups.values().any(|row| row.inherited));
            let era = Era { id, origin, past, is_in_doubt, has_gone_back, ..view.era.clone() };
            let absent = if is_in_doubt { self.begin_roll_call() } else { BTreeSet::new() };
            self.record(Change::Era(Era { absent, ..era }));
            self.forget_cuts();
            self.call_off_service_moves();
            if self.has(Feature::UnhinderedBackups) {
                let distant = &mut self.state.distant_past;
                distant.extend(dropped);
                distant.drain(..distant.len().saturating_sub(DISTANT_PAST_MAX));
            }
            if self.has(Feature::WitnessedTasks) {
                self.state.uncompared = self.state.tasks.keys().copied().collect();
            }
            self.state.view.version.0 += 1;
        }
        self.take_update()
    }

    /// The present era, with all the earlier ones that the state keeps.
    pub(crate) fn whole_past(&self) -> Era {
        let era = &self.view().era;
        Era { past: [&self.state.distant_past[..], &era.past].concat(), ..era.clone() }
    }

    pub(crate) fn report_compared(&mut self, processor: Incarnation, era: EraId, ending: &[TaskId]) {
        let view = &self.state.view;
        if era == view.era.id && view.alive(processor).is_some() {
            let is_open = |id: &TaskId| {
                view.tasks.get(id).is_some_and(|row| row.processor != processor.part || ending.contains(id))
            };
            self.state.uncompared.retain(is_open);
        }
    }

    /// Whether a task other than `asker` may still use `region` under a lock that the log has forgotten. While the era is in
    /// doubt, the last switch may even serve mappings that have no row.
    pub(crate) fn may_lack_locks(&self, region: RegionId, asker: TaskId) -> bool {
        let mut users = self.index.maps_of_region.of(region).map(|mapping| self.view().mappings[&mapping].task);
        let is_open =
            |task| task != asker && self.state.uncompared.contains(&task) && self.state.tasks.contains_key(&task);
        self.has(Feature::WitnessedTasks)
            && (self.view().era.is_in_doubt || (!self.state.uncompared.is_empty() && users.any(is_open)))
    }

    /// Ends the era's doubt, and returns whether it had any.
    pub(crate) fn end_doubt(&mut self) -> bool {
        let was_in_doubt = self.view().era.is_in_doubt;
        self.edit_era(|era| era.is_in_doubt = false);
        was_in_doubt
    }

    /// The epoch of the switch that replaces the one of epoch `last`.
    pub(crate) fn switch_epoch_after(&self, last: SwitchEpoch) -> SwitchEpoch {
        match (self.view().era.id, u32::try_from(last.0)) {
            // A log from before there were eras must replay as it first ran.
            (EraId(0), Ok(last)) => SwitchEpoch(self.state.after(last).into()),
            (era, _) => last.next(era),
        }
    }

    /// Prepares the rows for a new active switch.
    pub(crate) fn hand_down_groups(&mut self) {
        if self.end_doubt() {
            for group in self.view().groups.keys().copied().collect::<Vec<_>>() {
                self.edit_group(group, |row| row.inherited = true);
            }
            if self.has(Feature::JudgedSources) {
                for source in self.view().sources().collect::<BTreeSet<_>>() {
                    self.record(Change::Pending(Pending::Judge(source), true));
                }
            }
        }
    }
}
