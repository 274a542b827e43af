//! Sends the controller surveys: snapshots of which tasks have read and written which regions.
//!
//! The controller needs one to complete a pending step, such as a task's clean end, that could make one region derived
//! from another or end that relation. See [`fatewire_wire::derived`].

use super::Base;
use super::declaration::Declaration;
use fatewire_wire::command::{Command, Outcome, Reply};
use fatewire_wire::controller::RequestId;
use fatewire_wire::derived::{Pending, Survey};
use fatewire_wire::domain::Edge;
use fatewire_wire::{SwitchEpoch, TaskId, Time, Version};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// At most one survey is in flight. Steps that become pending in the meantime are all covered by the next one.
#[derive(Default)]
pub struct Surveys {
    in_flight: Option<RequestId>,
    /// The next survey must wait until the rows have reached this version, and until this time.
    not_before: (Version, Time),
    /// For each ending task that uses a mount, the time at which the switch first saw its pending end.
    first_seen: BTreeMap<TaskId, Time>,
}

impl Surveys {
    /// Proposes a survey for the pending steps. The caller must have restored every edge since the last failover.
    /// Returns the time at which to call again.
    pub fn propose(&mut self, now: Time, base: &mut Base, declaration: &Declaration, switch: SwitchEpoch) -> Time {
        let view = base.uplink.view();
        if self.in_flight.is_some() || view.version < self.not_before.0 {
            return Time::NEVER;
        }
        if now < self.not_before.1 {
            return self.not_before.1;
        }
        let mut survey = Survey::of(view, |id| base.loader.touch(id).filter(|touch| touch.edge != Edge::NONE));
        self.first_seen.retain(|task, _| view.pending.contains(&Pending::End(*task)));
        survey.steps.retain(|step| match step {
            Pending::End(task) => self.mounts_have_outlived(now, base, declaration, *task),
            Pending::Unmap(_) | Pending::Recheck(_) => true,
        });
        if survey.steps.is_empty() {
            return now + RETRY_DELAY;
        }
        self.in_flight = Some(base.uplink.propose(now, Command::Survey { switch, survey }));
        Time::NEVER
    }

    /// Whether every mount that `task` uses is known to have outlived the task. A program may exit only because its
    /// mount has died, which is not a clean end. So the end waits until each mount's processor has been heard from
    /// again, and for as long as a mount is held.
    fn mounts_have_outlived(&mut self, now: Time, base: &Base, declaration: &Declaration, task: TaskId) -> bool {
        let tasks = &base.uplink.view().tasks;
        tasks.get(&task).into_iter().flat_map(|row| &row.mounts).all(|mount| {
            let waited = now.since(*self.first_seen.entry(task).or_insert(now));
            tasks.get(mount).is_none_or(|row| base.watch.quiet(row.processor) < waited && !declaration.holds(*mount))
        })
    }

    pub fn answered(&mut self, now: Time, id: RequestId, outcome: &Outcome) {
        if self.in_flight.take_if(|in_flight| *in_flight == id).is_some() {
            match outcome {
                Ok(Reply::Done(version)) => self.not_before = (*version, now),
                _ => self.not_before.1 = now + RETRY_DELAY,
            }
        }
    }
}
