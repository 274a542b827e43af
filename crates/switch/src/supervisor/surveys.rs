//! Telling the controller the edges that it needs for the steps that could make or end derived output.

use super::Base;
use super::case::Case;
use fatewire_wire::command::{Command, Outcome, Reply};
use fatewire_wire::controller::RequestId;
use fatewire_wire::derived::{Pending, Survey};
use fatewire_wire::domain::Edge;
use fatewire_wire::{SwitchEpoch, Time, Version};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// One survey is under way at a time, and the steps that arrive meanwhile share the next.
#[derive(Default)]
pub struct Surveys {
    in_flight: Option<RequestId>,
    /// The next survey waits for these rows, and this time.
    not_before: (Version, Time),
}

impl Surveys {
    /// Proposes a survey of the pending steps. Every edge must be known. Returns when to try again.
    pub fn propose(&mut self, now: Time, base: &mut Base, case: &Case, switch: SwitchEpoch) -> Time {
        let view = base.uplink.view();
        if self.in_flight.is_some() || view.version < self.not_before.0 {
            return Time::NEVER;
        }
        if now < self.not_before.1 {
            return self.not_before.1;
        }
        let mut survey = Survey::of(view, |id| base.loader.touch(id).filter(|touch| touch.edge != Edge::NONE));
        // A held user of a mount may have exited only because that mount is dead, so its end waits for the verdict.
        survey.steps.retain(|step| match step {
            Pending::End(task) => !case.holds(*task) || view.tasks.get(task).is_none_or(|row| row.mounts.is_empty()),
            Pending::Unmap(_) | Pending::Recheck(_) => true,
        });
        if survey.steps.is_empty() {
            return now + RETRY_DELAY;
        }
        self.in_flight = Some(base.uplink.propose(now, Command::Survey { switch, survey }));
        Time::NEVER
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
