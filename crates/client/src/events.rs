//! The events that a task receives without asking, such as its failure notice.

use crate::session::Waiter;
use crate::{Error, Task};
use fatewire_wire::control_page::State;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

/// Something that has happened to a task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The failure notice, with its cause. Nothing follows it.
    Failed(String),
    /// The task has been closed or stopped. Nothing follows it. [`Task::close`] says when the rack has recorded that.
    Ended,
    /// A region that the task maps is tainted or lost, as the text explains, and the task's class lets it keep running.
    Advice(String),
    /// `fatewire stop` asks a `run` task or an export to close within its stop timeout. A library task just ends or fails.
    Stop,
    /// The task may be about to fail, and its answers wait. Only a `run` task is woken for this.
    Held(u32),
    /// The hold has ended, and the task has not failed.
    Released,
}

/// A task's events. Its descriptor is readable when there may be one: then call [`Events::try_next`] until it has none.
///
/// Each `Events` reports every change of state, but a piece of advice goes to only one of them.
pub struct Events {
    task: Task,
    waiter: Waiter,
    state: State,
    stop_reported: bool,
}

impl Events {
    pub(crate) fn new(task: Task) -> Result<Self, Error> {
        Ok(Self { waiter: Waiter::new(task.session())?, task, state: State::Open, stop_reported: false })
    }

    /// The next event, if there is one now.
    pub fn try_next(&mut self) -> Option<Event> {
        self.look().or_else(|| {
            self.waiter.wait(Some(Duration::ZERO));
            self.task.session().drain_doorbell();
            self.look()
        })
    }

    /// Waits for the next event, for at most `timeout` if there is one. After the last event it returns at once.
    pub fn next(&mut self, timeout: Option<Duration>) -> Option<Event> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if let Some(event) = self.look() {
                return Some(event);
            } else if self.is_over() || left == Some(Duration::ZERO) {
                return self.try_next();
            }
            self.waiter.wait(left);
            // A failure is visible in the control page, so it is reported without first reading the socket.
            if self.task.control_page().state() != State::Failed {
                self.task.session().drain_doorbell();
            }
        }
    }

    fn is_over(&self) -> bool {
        matches!(self.state, State::Failed | State::Ended)
    }

    fn look(&mut self) -> Option<Event> {
        let control_page = self.task.control_page();
        let state = control_page.state();
        if self.is_over() {
            None
        } else if state != self.state {
            self.state = state;
            Some(match state {
                State::Open => Event::Released,
                State::Held(hold) => Event::Held(hold),
                State::Failed => Event::Failed(control_page.cause()),
                State::Ended => Event::Ended,
            })
        } else if control_page.stop_asked() && !std::mem::replace(&mut self.stop_reported, true) {
            Some(Event::Stop)
        } else {
            self.task.session().next_advice().map(Event::Advice)
        }
    }
}

impl Drop for Events {
    fn drop(&mut self) {
        self.task.make_way();
    }
}

impl AsFd for Events {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.waiter.as_fd()
    }
}
