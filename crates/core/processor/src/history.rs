//! Remembers what each program has lately borrowed and stalled, so that a viewer sees that at once. A handover forgets it.

use crate::task::Task;
use fatewire_wire::pool::{HISTORY_PERIOD, HISTORY_SAMPLES, Sample};
use fatewire_wire::{TaskId, Time};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(crate) struct Histories {
    due: Time,
    samples: BTreeMap<TaskId, VecDeque<Sample>>,
}

impl Histories {
    /// Takes the samples that are due. Heartbeats make the blade tick much more often than that.
    pub fn tick(&mut self, now: Time, tasks: &BTreeMap<TaskId, Task>) {
        if now < self.due {
            return;
        }
        self.due = now + HISTORY_PERIOD;
        self.samples.retain(|id, _| tasks.contains_key(id));
        for (id, Task { control_page: page, cap_state, .. }) in tasks.iter().filter(|(_, it)| it.runs_program()) {
            let samples = self.samples.entry(*id).or_default();
            if samples.len() == HISTORY_SAMPLES {
                samples.pop_front();
            }
            samples.push_back(Sample {
                loan_bytes: cap_state.standing(page.seat()).loan(),
                stall_share: page.paging().stall_share,
            });
        }
    }

    /// A task's samples, oldest first.
    pub fn of(&self, task: TaskId) -> Vec<Sample> {
        self.samples.get(&task).into_iter().flatten().copied().collect()
    }
}
