//! Clean ends that come from outside a task: `fatewire stop`, and the processor's own shutdown.

use crate::Processor;
use crate::host::{Host, Signal};
use crate::task::{Stage, Task};
use fatewire_wire::command::{Refusal, TaskKind};
use fatewire_wire::local::STOP_GRACE;
use fatewire_wire::processor::Answer;
use fatewire_wire::{TaskId, Time};
use std::time::Duration;

/// The time that a process has to leave once its task has been ended for it.
const STOP_KILL_AFTER: Duration = Duration::from_secs(1);

/// How long a shutdown waits for tasks to go, and for their ends to be committed.
const SHUTDOWN_MAX: Duration = Duration::from_secs(12);

impl<H: Host> Processor<H> {
    /// Asks a program or an export to close. A library task ends at once: its process may be doing much else, and
    /// need not be listening.
    pub(crate) fn stop(&mut self, now: Time, id: TaskId) {
        let task = self.task(id);
        if task.kind == TaskKind::Library {
            return self.close(now, id, 0);
        }
        task.gate.ask_stop();
        let at = *task.stop_at.get_or_insert(now + STOP_GRACE);
        self.tasks_due = self.tasks_due.min(at);
        self.to_ring.push(id);
    }

    pub(crate) fn shut_down(&mut self, now: Time) {
        self.leave_by.get_or_insert(now + SHUTDOWN_MAX);
        let ids: Vec<_> = self.tasks.keys().copied().collect();
        ids.into_iter().for_each(|id| self.stop(now, id));
    }

    /// Whether a shutdown has nothing left to wait for.
    pub(crate) fn has_shut_down(&self, now: Time) -> bool {
        let gone =
            |task: &Task| task.stage != Stage::Closing && (task.client.is_none() || task.kind == TaskKind::Library);
        self.leave_by.is_some_and(|at| at <= now || self.tasks.values().all(gone))
    }

    /// Ends the tasks that have let their time to stop pass, and returns when the next will have.
    pub(crate) fn force_stops(&mut self, now: Time) -> Time {
        let stopping = self.tasks.iter().filter(|(_, task)| task.stage == Stage::Running);
        let (late, waiting): (Vec<_>, _) =
            stopping.filter_map(|(id, task)| Some((*id, task.stop_at?))).partition(|(_, at)| *at <= now);
        for (id, _) in late {
            self.close(now, id, 0);
            self.chase(id, now + STOP_KILL_AFTER, Signal::Kill);
        }
        waiting.into_iter().map(|(_, at)| at).min().unwrap_or(Time::NEVER)
    }

    pub(crate) fn answer_stoppers(&mut self, id: TaskId, refusal: Option<&Refusal>) {
        let answer = match refusal {
            None => Answer::Stopped,
            Some(Refusal::Fenced(cause)) => Answer::Refused(format!("the task failed before it could stop: {cause}")),
            Some(refusal) => {
                Answer::Refused(format!("the task has stopped, but its end is not recorded yet: {refusal}"))
            }
        };
        let stoppers = std::mem::take(&mut self.task(id).stoppers);
        self.replies.extend(stoppers.into_iter().map(|link| (link, answer.clone())));
    }
}
