//! Shuts the processor down in two steps. It stops its programs first, and then the exports and mounts to which those
//! programs may be saving their data.
//!
//! A program may use a mount on another processor of the host, so the operator can hold back the second step until
//! every processor has finished the first. If the operator goes away meanwhile, the second step never begins, and the
//! processor returns to service.

use crate::Processor;
use crate::host::{ClientId, Host};
use crate::task::{Stage, Task};
use fatewire_wire::command::TaskKind;
use fatewire_wire::local::FromProcessor;
use fatewire_wire::stop::END_WAIT;
use fatewire_wire::{TaskId, Time};
use std::time::Duration;

/// The most kills that one step reports, so that they fit in a packet. `fatewire status` has them all.
const KILLS_LISTED_MAX: usize = 64;

/// A shutdown that is under way.
pub(crate) struct Shutdown {
    /// The operator's connection, which is told when each step begins and ends. It is `None` once that has ended.
    caller: Option<ClientId>,
    timeout: Option<Duration>,
    /// Whether the operator has asked for mounts to be unmounted.
    unmount: bool,
    /// Whether the second step may begin.
    released: bool,
    step: Step,
    /// When the current step gives up waiting for its tasks.
    due: Time,
    killed: Vec<(String, String)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Programs,
    HeldBack,
    Others,
}

impl Step {
    fn covers(self, task: &Task) -> bool {
        self == Self::Others || task.runs_program()
    }
}

impl Shutdown {
    pub fn note_kill(&mut self, name: &str, cause: &str) {
        if self.killed.len() < KILLS_LISTED_MAX {
            self.killed.push((name.into(), cause.into()));
        }
    }

    pub fn on_client_gone(&mut self, client: ClientId) {
        self.caller.take_if(|caller| *caller == client);
    }

    pub fn due(&self) -> Time {
        self.due
    }
}

impl<H: Host> Processor<H> {
    /// Allows the second step to begin. A shutdown is begun if none is under way.
    pub(crate) fn on_sigterm(&mut self, now: Time) {
        match &mut self.shutdown {
            Some(shutdown) => shutdown.released = true,
            None => self.shut_down(now, None, None, false),
        }
    }

    /// Begins a shutdown for the operator's connection `caller`, or for SIGTERM.
    pub(crate) fn shut_down(&mut self, now: Time, caller: Option<ClientId>, timeout: Option<Duration>, unmount: bool) {
        let earlier = self.shutdown.take();
        let released = caller.is_none() || earlier.as_ref().is_some_and(|it| it.released);
        let killed = earlier.map_or_else(Vec::new, |it| it.killed);
        self.begin_step(now, Shutdown { caller, timeout, unmount, released, step: Step::Programs, due: now, killed });
    }

    fn begin_step(&mut self, now: Time, mut shutdown: Shutdown) {
        let (step, timeout) = (shutdown.step, shutdown.timeout);
        let ids: Vec<_> = self.tasks.iter().filter(|(_, task)| step.covers(task)).map(|(id, _)| *id).collect();
        let running = ids.iter().map(|id| &self.tasks[id]).filter(|task| task.stage == Stage::Running);
        let left = |task: &Task| timeout.or(task.kill_at().map(|at| at.since(now))).unwrap_or(task.stop_timeout);
        let longest = running.filter(|task| task.kind != TaskKind::Library).map(left).max().unwrap_or_default();
        shutdown.due = now + longest + END_WAIT;
        if let Some(caller) = shutdown.caller {
            self.host.send(caller, FromProcessor::Stopping(longest));
        }
        self.shutdown = Some(shutdown);
        for id in ids {
            self.stop_for_shutdown(now, id);
        }
    }

    /// Stops a task on the terms of the shutdown that is under way.
    pub(crate) fn stop_for_shutdown(&mut self, now: Time, id: TaskId) {
        let Some(Shutdown { timeout, unmount, .. }) = self.shutdown else { return };
        let task = self.task(id);
        if !unmount && task.stop_at.is_none() {
            task.control_page.keep_folder_covered();
        }
        if !self.stop_after_farewell(now, id, timeout) {
            self.stop(now, id, timeout);
        }
    }

    /// Advances the shutdown as far as possible, and returns whether it has finished.
    pub(crate) fn advance_shutdown(&mut self, now: Time) -> bool {
        let Some(shutdown) = &mut self.shutdown else { return false };
        let step = shutdown.step;
        if step != Step::HeldBack {
            let mut tasks = self.tasks.values().filter(|task| step.covers(task));
            if !tasks.clone().any(|task| task.stage == Stage::Running) {
                shutdown.due = shutdown.due.min(now + END_WAIT);
            }
            // Until its end or its crash is committed, the rest of the rack takes a task to be running.
            let gone = |task: &Task| {
                !matches!(task.stage, Stage::Closing | Stage::Crashed)
                    && (task.client.is_none() || task.kind == TaskKind::Library)
            };
            if now < shutdown.due && !tasks.all(gone) {
                return false;
            }
            let killed = std::mem::take(&mut shutdown.killed);
            if let Some(caller) = shutdown.caller {
                self.host.send(caller, FromProcessor::Stopped(killed));
            }
            if step == Step::Others {
                return true;
            }
            shutdown.step = Step::HeldBack;
            shutdown.due = Time::NEVER;
        }
        let shutdown = self.shutdown.take_if(|it| it.released || it.caller.is_none());
        let Some(shutdown) = shutdown.filter(|it| it.released) else { return false };
        self.begin_step(now, Shutdown { step: Step::Others, ..shutdown });
        self.advance_shutdown(now)
    }
}
