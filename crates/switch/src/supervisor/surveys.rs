//! Telling the controller the edges that it needs for the steps that could make or end derived output.

use super::Base;
use fatewire_wire::command::{Command, Outcome, Reply};
use fatewire_wire::controller::RequestId;
use fatewire_wire::derived::Survey;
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
    pub fn propose(&mut self, now: Time, base: &mut Base, switch: SwitchEpoch) -> Time {
        let view = base.uplink.view();
        if self.in_flight.is_some() || view.version < self.not_before.0 {
            return Time::NEVER;
        }
        if now < self.not_before.1 {
            return self.not_before.1;
        }
        let survey = Survey::of(view, |id| base.loader.touch(id).filter(|touch| touch.edge != Edge::NONE));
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
