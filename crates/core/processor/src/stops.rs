//! Stops a task on request. The task has until its stop timeout to end, and is then killed.
//!
//! A service that only makes way for its next start is never killed, since it may still be saving what its memory holds.

use crate::Processor;
use crate::host::{Host, Signal};
use crate::task::{Stage, Task};
use fatewire_wire::class::FailsOn;
use fatewire_wire::command::{Refusal, TaskKind};
use fatewire_wire::domain::Cause;
use fatewire_wire::processor::Answer;
use fatewire_wire::stop::{KILLED_STATUS, LEAVE_WAIT, TIMEOUT_MAX};
use fatewire_wire::{TaskId, Time};
use std::time::Duration;

impl<H: Host> Processor<H> {
    /// Asks a program, an export or a mount to close. A library task is ended at once, because its process may have
    /// other work and need not be listening for events. Its work may be half done, which is a failure if its class
    /// counts errors.
    ///
    /// A `timeout` counts from `now`, and replaces the class's timeout and any earlier one.
    pub(crate) fn stop(&mut self, now: Time, id: TaskId, timeout: Option<Duration>) {
        let task = self.task(id);
        if task.kind == TaskKind::Library {
            return match task.fails_on {
                FailsOn::Error => self.crash(now, id, Cause::Error("was stopped before it had closed".into())),
                FailsOn::Crash => self.close(now, id, 0),
            };
        }
        if task.stage == Stage::Running && (task.kill_at().is_none() || timeout.is_some()) {
            self.begin_stop_timeout(now, id, timeout);
            self.ask_to_stop(id);
        }
    }

    pub(crate) fn begin_stop_timeout(&mut self, now: Time, id: TaskId, timeout: Option<Duration>) {
        let task = self.task(id);
        task.stop_timeout = timeout.unwrap_or(task.stop_timeout).min(TIMEOUT_MAX);
        let (at, answer) = (now + task.stop_timeout, Answer::Stopping(task.stop_timeout));
        (task.stop_at, task.is_leaving) = (Some(at), false);
        self.tasks_due = self.tasks_due.min(at);
        self.tell_stop_waiters(id, &answer);
    }

    pub(crate) fn ask_to_stop(&mut self, id: TaskId) {
        let task = &self.tasks[&id];
        task.control_page.ask_stop();
        // A ring does not wake the pager of a suspended job.
        if let Some(client) = task.client.filter(|_| task.runs_program()) {
            self.host.signal(client, Signal::Continue);
        }
        self.to_ring.push(id);
    }

    /// Asks a service's program to end so that it can start again, unless it is stopping already.
    pub(crate) fn ask_to_leave(&mut self, now: Time, id: TaskId) {
        if self.tasks[&id].stop_at.is_none() {
            self.stop(now, id, None);
            self.tasks.entry(id).and_modify(|task| task.is_leaving = task.stop_at.is_some());
        }
    }

    /// Kills the tasks whose stop timeout has passed, except those that are leaving, and returns when the next timeout will.
    pub(crate) fn force_stops(&mut self, now: Time) -> Time {
        let stopping = self.tasks.iter().filter(|(_, task)| task.stage == Stage::Running);
        let (late, waiting): (Vec<_>, _) =
            stopping.filter_map(|(id, task)| Some((*id, task.stop_at?))).partition(|(_, at)| *at <= now);
        for (id, _) in late {
            let Task { stop_timeout, is_leaving, .. } = self.tasks[&id];
            if is_leaving {
                self.tell_stop_waiters(id, &Answer::Overdue(stop_timeout));
                continue;
            }
            let cause = format!("did not stop within {stop_timeout:?}, and was killed");
            self.end_as_killed(now, id, cause);
            self.schedule_signal(id, now + LEAVE_WAIT, Signal::Kill);
        }
        waiting.into_iter().map(|(_, at)| at).min().unwrap_or(Time::NEVER)
    }

    /// Ends a running task that was asked to stop, but missed its timeout or died while stopping.
    pub(crate) fn end_as_killed(&mut self, now: Time, id: TaskId, cause: String) {
        self.note_unclean_stop(id, cause);
        self.close(now, id, KILLED_STATUS);
    }

    /// A program may stop with any status, but that of an export or a mount says whether its last flush succeeded.
    pub(crate) fn note_failed_flush(&mut self, id: TaskId, status: i32) {
        let task = &self.tasks[&id];
        let flushes = matches!(task.kind, TaskKind::Export | TaskKind::Mount);
        if flushes && status != 0 && task.stage == Stage::Running && task.obeyed_stop() {
            self.note_unclean_stop(id, "could not flush, so its last writes may be lost".into());
        }
    }

    fn note_unclean_stop(&mut self, id: TaskId, cause: String) {
        if let Some(shutdown) = &mut self.shutdown {
            shutdown.note_kill(&self.tasks[&id].name, &format!("it {cause}"));
        }
        self.task(id).killed = Some(cause);
    }

    /// Tells the links that wait for a task's stop whether its end was committed. For a killed task, they are told only
    /// once its process has exited.
    pub(crate) fn answer_stop_waiters(&mut self, id: TaskId, refusal: Option<&Refusal>) {
        let task = &self.tasks[&id];
        let answer = match (&task.killed, refusal) {
            (Some(_), _) if task.client.is_some() => return,
            (Some(cause), _) => Answer::Killed(format!("it {cause}")),
            (None, None) => Answer::Stopped,
            (None, Some(Refusal::Fenced(cause))) => {
                Answer::Refused(format!("the task failed before it could stop: {cause}"))
            }
            (None, Some(refusal)) => {
                Answer::Refused(format!("the task has stopped, but its end is not recorded yet: {refusal}"))
            }
        };
        self.tell_stop_waiters(id, &answer);
    }

    fn tell_stop_waiters(&mut self, id: TaskId, answer: &Answer) {
        let stop_waiters = std::mem::take(&mut self.task(id).stop_waiters);
        self.replies.extend(stop_waiters.into_iter().map(|link| (link, answer.clone())));
    }
}
