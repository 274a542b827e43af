//! Applies the holds, failure notices and leases that the switch and the controller send for this processor's tasks.
//!
//! Each operation writes all the affected control pages before it wakes any task, because a woken task may take over
//! this thread's core.

use crate::Processor;
use crate::host::{Host, Signal};
use crate::task::{Stage, Task};
use fatewire_wire::control_page::State;
use fatewire_wire::local::FromProcessor;
use fatewire_wire::stop::{PAGER_KILL_WAIT, TEARDOWN_STEPS_PER_PROGRAM, TEARDOWN_WAIT_MAX};
use fatewire_wire::{TaskId, Time};
use std::time::Duration;

/// A pager that has not obeyed a hold or a notice in this time is sent SIGCONT. Somebody may have stopped the pager while
/// its program keeps running.
const WAKE_AFTER: Duration = Duration::from_millis(100);

/// A process's exit costs tens of times more CPU than its notice. Failed tasks therefore delay their exits, by this much
/// for each other task on this processor that is owed a notice. This value and `TEARDOWN_STEP` suit a processor that has
/// a core to itself, and are multiplied by `processors_per_core`.
const TEARDOWN_DELAY_EACH: Duration = Duration::from_millis(1);

/// A delay that is longer than this takes time from the exits, so it grows only by `NOTICE_TIME` for each task.
const TEARDOWN_DELAY_AMPLE: Duration = Duration::from_millis(100);

/// The processor time that is allowed for a notice, which is about three times what one takes.
const NOTICE_TIME: Duration = Duration::from_micros(250);

/// After that delay the tasks exit one by one, at this interval, which keeps cores free for the surviving tasks.
const TEARDOWN_STEP: Duration = Duration::from_millis(5);

impl<H: Host> Processor<H> {
    /// Holds `tasks`, and releases every other held task. The hold is confirmed to the switch once all their programs
    /// are frozen.
    pub(crate) fn on_hold(&mut self, now: Time, serial: u64, tasks: Vec<TaskId>) {
        let [held, released] = self.holds.replace(tasks);
        held.into_iter().for_each(|id| self.hold(now, id));
        released.into_iter().for_each(|id| self.release(id));
        self.link.owe_confirmation(serial);
    }

    /// Holds one task. Only a `run` task is woken, to freeze its program. The ports of other tasks see the hold when
    /// they next check an answer.
    pub(crate) fn hold(&mut self, now: Time, id: TaskId) {
        let Some(task) = self.tasks.get_mut(&id).filter(|task| matches!(task.stage, Stage::Running | Stage::Crashed))
        else {
            return;
        };
        task.holds = task.holds.wrapping_add(1);
        task.control_page.set_state(State::Held(task.holds));
        if task.runs_program() && task.client.is_some() && !task.is_dozing() {
            self.holds.await_freeze(id);
            self.to_ring.push(id);
            self.schedule_signal(id, now + WAKE_AFTER, Signal::Continue);
        }
    }

    fn release(&mut self, id: TaskId) {
        self.holds.excuse(id);
        if let Some(task) = self.tasks.get_mut(&id).filter(|task| matches!(task.stage, Stage::Running | Stage::Crashed))
        {
            task.control_page.set_lease(self.holds.lease());
            task.control_page.set_state(State::Open);
            task.pending_signal = None;
            self.to_ring.extend((!task.is_dozing()).then_some(id));
        }
    }

    pub(crate) fn on_frozen(&mut self, id: TaskId, hold: u32) {
        if self.tasks[&id].holds == hold && self.holds.excuse(id) {
            self.task(id).pending_signal = None;
        }
    }

    /// Delivers failure notices. The switch and each controller replica all send a task's notice, and only the first
    /// copy counts.
    pub(crate) fn notify_all(&mut self, now: Time, notices: Vec<(TaskId, String)>) {
        let others = u32::try_from(notices.len().saturating_sub(1)).unwrap_or(u32::MAX);
        let for_all = |each: Duration| (each * self.processors_per_core).saturating_mul(others);
        let delay =
            for_all(TEARDOWN_DELAY_EACH).min(for_all(NOTICE_TIME).clamp(TEARDOWN_DELAY_AMPLE, TEARDOWN_WAIT_MAX / 2));
        let step = (TEARDOWN_STEP * self.processors_per_core).min((TEARDOWN_WAIT_MAX - delay) / others.max(1));
        for (turn, (id, cause)) in (0..).zip(notices) {
            let steps =
                if self.tasks.get(&id).is_some_and(Task::runs_program) { TEARDOWN_STEPS_PER_PROGRAM } else { 1 };
            self.notify(now, id, cause, now + delay + step * turn * steps);
        }
    }

    fn notify(&mut self, now: Time, id: TaskId, cause: String, teardown: Time) {
        let Some(task) = self.tasks.get_mut(&id) else { return self.unclaimed_rows.saw(id, Some(cause)) };
        let signals = match task.stage {
            Stage::Failed(_) => return,
            Stage::Running | Stage::Crashed => task.runs_program() && task.client.is_some(),
            Stage::Closing | Stage::Ended => false,
        };
        if let Some(shutdown) = self.shutdown.as_mut().filter(|_| task.obeyed_stop()) {
            shutdown.note_kill(&task.name, &format!("it failed while it was stopping: {cause}"));
        }
        task.control_page.set_notice(now, teardown);
        task.control_page.fail(&cause);
        self.notified.extend([&task.name, " "]);
        task.stage = Stage::Failed(cause);
        task.forgotten = false;
        self.holds.excuse(id);
        self.services.task_ended(id, true);
        self.to_ring.push(id);
        if signals {
            self.holds.await_signal(id);
            self.schedule_signal(id, now + WAKE_AFTER, Signal::Continue);
        } else {
            self.confirm_notice(teardown, id);
        }
    }

    pub(crate) fn on_signalled(&mut self, now: Time, id: TaskId) {
        if self.holds.note_signal(now, id) {
            self.schedule_signal(id, now + self.tasks[&id].grace + PAGER_KILL_WAIT, Signal::Kill);
            self.confirm_notice(now, id);
        }
    }

    pub(crate) fn on_advice(&mut self, tasks: &[TaskId], text: &str) {
        for client in tasks.iter().filter_map(|id| self.tasks.get(id)?.client) {
            self.host.send(client, FromProcessor::Advice(text.into()));
        }
    }

    pub(crate) fn on_lease(&mut self, now: Time, asked: Time, length: Duration) {
        // A pager wakes by itself when its lease runs out, so it needs a ring only if it may already have frozen its
        // program.
        let lapsed = self.holds.renew(now, asked, length);
        for (id, task) in self.tasks.iter().filter(|(id, task)| task.needs_lease() && !self.holds.is_held(**id)) {
            task.control_page.set_lease(self.holds.lease());
            if lapsed && task.runs_program() && !task.is_dozing() {
                self.to_ring.push(*id);
            }
        }
    }

    /// Fails every task, because this incarnation of the processor has been declared dead.
    pub(crate) fn fail_all(&mut self, now: Time) {
        let cause = format!("its processor blade {} was declared dead", self.name);
        self.notify_all(now, self.tasks.keys().map(|id| (*id, cause.clone())).collect());
        self.ring();
        for client in self.holds.unsignalled().filter_map(|id| self.tasks[id].client) {
            self.host.signal(client, Signal::Continue);
        }
    }

    /// Wakes the tasks whose control pages have changed.
    pub(crate) fn ring(&mut self) {
        for client in self.to_ring.drain(..).filter_map(|id| self.tasks.get(&id)?.client) {
            self.host.send(client, FromProcessor::Ring);
        }
        // The time of this log line shows whether a late notice was delivered late, or only read late by its task.
        if !self.notified.is_empty() {
            tracing::info!(tasks = std::mem::take(&mut self.notified).trim_end(), "delivered notices");
        }
    }

    pub(crate) fn schedule_signal(&mut self, id: TaskId, at: Time, signal: Signal) {
        self.task(id).pending_signal = Some((at, signal));
        self.tasks_due = self.tasks_due.min(at);
    }

    /// Sends each pending signal that is due, and returns when the next one will be.
    pub(crate) fn signal_late_tasks(&mut self, now: Time) -> Time {
        let mut due = Time::NEVER;
        for task in self.tasks.values_mut() {
            let Some(client) = task.client else { continue };
            if let Some((_, signal)) = task.pending_signal.take_if(|(at, _)| *at <= now) {
                self.host.signal(client, signal);
                task.pending_signal =
                    (signal == Signal::Continue).then_some((now + task.grace + PAGER_KILL_WAIT, Signal::Kill));
            }
            due = due.min(task.pending_signal.map_or(Time::NEVER, |(at, _)| at));
        }
        due
    }
}
