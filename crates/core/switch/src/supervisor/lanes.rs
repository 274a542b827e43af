//! Starts the threads of the pipelines that own groups, and notices when one cannot start or has stopped.
//!
//! The standby starts them too, because starting them during a takeover would delay the wait for the old lease.

use crate::mail::{Mail, Message};
use fatewire_wire::view::{Change, Update};
use fatewire_wire::{Io, Lane, PipelineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A switch asks to be replaced when a pipeline has not run this long after it was needed.
const START_MAX: Duration = Duration::from_secs(4);

/// Likewise for one that has run before. On a host with sixty busy threads for each core, pipelines were 4.6 s late.
const SILENCE_MAX: Duration = Duration::from_secs(7);

/// An idle pipeline sends no reports, so it is woken after this long.
const CALL_INTERVAL: Duration = Duration::from_secs(2);

/// A standby whose own pipelines are later than this would serve no better.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);

const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
enum State {
    Awaited { since: Time, limit: Duration },
    Reported(Time),
}

/// Its times are on the detector's clock.
#[derive(Default)]
pub struct Lanes {
    /// The pipelines that have been needed.
    states: BTreeMap<PipelineId, State>,
    /// When the pipelines were last asked to look at their links, and those that have yet to.
    look: (Time, BTreeSet<PipelineId>),
    /// All that reached this host before then has been counted.
    pub looked_at: Time,
}

/// A pipeline reports within a round of any mail.
fn call(pipeline: PipelineId, since: Time, limit: Duration, io: &mut impl Io<Mail>) -> State {
    io.post(Lane::Data(pipeline), Mail(Message::Assign(Vec::new())));
    State::Awaited { since, limit }
}

impl Lanes {
    pub fn start(&mut self, clock: Time, update: &Update, io: &mut impl Io<Mail>) {
        for change in &update.changes {
            if let Change::Group(_, Some(row)) = change {
                self.states.entry(row.pipeline).or_insert_with(|| call(row.pipeline, clock, START_MAX, io));
            }
        }
    }

    pub fn reported(&mut self, clock: Time, pipeline: PipelineId) {
        self.states.insert(pipeline, State::Reported(clock));
    }

    /// Has every pipeline look at its links, unless the last look is recent or unfinished.
    pub fn look(&mut self, clock: Time, io: &mut impl Io<Mail>) {
        let (began, awaited) = &mut self.look;
        if awaited.is_empty() {
            self.looked_at = *began;
            if clock.since(*began) >= LOOK_INTERVAL {
                self.look = (clock, self.states.keys().copied().collect());
                self.states.keys().for_each(|pipeline| io.post(Lane::Data(*pipeline), Mail(Message::Look)));
            }
        }
    }

    pub fn looked(&mut self, pipeline: PipelineId) {
        self.look.1.remove(&pipeline);
    }

    /// Wakes the pipelines that have long been silent.
    pub fn tick(&mut self, clock: Time, io: &mut impl Io<Mail>) {
        for (pipeline, state) in &mut self.states {
            if matches!(*state, State::Reported(at) if clock.since(at) >= CALL_INTERVAL) {
                *state = call(*pipeline, clock, SILENCE_MAX, io);
            }
        }
    }

    /// For each report that is awaited, for how long it has been, and may be.
    fn waits(&self, clock: Time) -> impl Iterator<Item = (Duration, Duration)> {
        self.states.values().filter_map(move |state| match *state {
            State::Awaited { since, limit } => Some((clock.since(since), limit)),
            State::Reported(_) => None,
        })
    }

    /// Whether every pipeline that is needed has run, and none is late now.
    pub fn are_prompt(&self, clock: Time) -> bool {
        self.waits(clock).all(|(wait, limit)| limit != START_MAX && wait < PROMPT_WITHIN)
    }

    /// Whether some pipeline is long overdue, as when the process may start no more threads, or one is stuck in the kernel.
    pub fn are_starved(&self, clock: Time) -> bool {
        self.waits(clock).any(|(wait, limit)| wait >= limit)
    }
}
