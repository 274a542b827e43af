//! Starts the threads of the pipelines that own groups, and notices when one cannot start.
//!
//! The standby starts them too, because starting them during a takeover would delay the wait for the old lease.

use crate::mail::{Mail, Message};
use fatewire_wire::view::{Change, Update};
use fatewire_wire::{Io, Lane, PipelineId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A switch asks to be replaced when a pipeline has not run this long after it was needed.
const START_MAX: Duration = Duration::from_secs(4);

/// Its times are on the detector's clock.
#[derive(Default)]
pub struct Lanes {
    /// The pipelines that have been needed, each with the time since which its first report is awaited.
    awaited_since: BTreeMap<PipelineId, Option<Time>>,
}

impl Lanes {
    pub fn start(&mut self, clock: Time, update: &Update, io: &mut impl Io<Mail>) {
        for change in &update.changes {
            if let Change::Group(_, Some(row)) = change {
                self.awaited_since.entry(row.pipeline).or_insert_with(|| {
                    io.post(Lane::Data(row.pipeline), Mail(Message::Assign(Vec::new())));
                    Some(clock)
                });
            }
        }
    }

    pub fn reported(&mut self, pipeline: PipelineId) {
        self.awaited_since.insert(pipeline, None);
    }

    /// Whether every pipeline that is needed has run.
    pub fn have_started(&self) -> bool {
        self.awaited_since.values().all(Option::is_none)
    }

    /// Whether some pipeline is long overdue, as when the process may start no more threads.
    pub fn are_starved(&self, clock: Time) -> bool {
        self.awaited_since.values().flatten().any(|since| clock.since(*since) >= START_MAX)
    }
}
