//! Watches the first process, whose stops, signals and end the pager mirrors.

use std::time::{Duration, Instant};

use fatewire_gate::SentSignal;
use fatewire_paging::{Failure, Pager};
use fatewire_sys::child::{Child, StartFailure};
use fatewire_sys::ptrace::{Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::container::FollowedContainer;
use super::exit::Exit;
use super::forwarded::Forwarded;
use super::job_control::{JobControl, is_from_task};
use crate::trace::Observer;

/// If the pager and the program get the same signal from one sender within this time, it is taken to be one signal to
/// their process group.
const SAME_SIGNAL: Duration = Duration::from_millis(50);

pub struct First {
    child: Child,
    pub job: JobControl,
    pub forwarded: Forwarded,
    /// The last signal delivered to it, with its sender and the time.
    delivered: Option<(i32, u32, Instant)>,
    /// See [`super::ProcessTree::before_failure`].
    pub before_failure: Box<dyn Fn()>,
    end: Option<Stop>,
    /// The container that it makes, if it is runc.
    pub container: Option<FollowedContainer>,
}

impl Observer for First {
    fn observe(&mut self, thread: Tid, stop: Stop) {
        if thread == self.id() && !self.has_ended() {
            match stop {
                Stop::Exited(_) | Stop::Killed(_) => self.end = Some(stop),
                Stop::Signal(_) => {}
                Stop::GroupStop(signal) => self.job.set_stopped(Some(signal)),
                _ => self.job.set_stopped(None),
            }
        }
        if let Stop::Signal(signal) = stop
            && let Some(sender) = thread.signal_sender().ok().filter(|_| thread.belongs_to(self.id()))
        {
            self.note_delivery(thread, signal, sender, Instant::now());
        }
        if let Some(container) = &mut self.container {
            container.observe(thread, stop);
            if let Some(Stop::Exited(status)) = self.end {
                container.detach(status);
            }
        }
        if stop == Stop::Exiting && self.deciding_end().is_none() && thread.is_failing_with(self.decider()) {
            (self.before_failure)();
        }
    }

    fn note_sending(&mut self, sent: SentSignal) {
        if let Some(when) = Instant::now().checked_sub(sent.age()) {
            self.note_delivery(self.id(), sent.number(), sent.sender(), when);
        }
    }
}

impl First {
    pub fn new(child: Child) -> Self {
        let (job, forwarded) = (JobControl::new(child.thread), Forwarded::default());
        Self { child, job, forwarded, delivered: None, before_failure: Box::new(|| {}), end: None, container: None }
    }

    pub fn id(&self) -> Tid {
        self.child.thread
    }

    /// The process whose end is the task's.
    pub fn decider(&self) -> Tid {
        self.container.as_ref().and_then(FollowedContainer::init).unwrap_or(self.id())
    }

    /// How [`First::decider`] has ended.
    pub fn deciding_end(&self) -> Option<Stop> {
        self.container.as_ref().filter(|it| it.init().is_some()).map_or(self.end, FollowedContainer::end_of_init)
    }

    pub fn has_ended(&self) -> bool {
        self.end.is_some()
    }

    /// Records that one of its threads is about to take a signal.
    fn note_delivery(&mut self, thread: Tid, signal: i32, sender: u32, when: Instant) {
        self.delivered = Some((signal, sender, when));
        if self.forwarded.contains(signal) {
            self.forwarded.delivered(signal, sender != std::process::id() && !is_from_task(sender));
        }
        self.job.note_delivery(thread, signal, sender);
    }

    /// Whether it has just taken its own copy of a signal that the pager has received. It says so only once.
    pub fn has_had_copy(&mut self, signal: i32, sender: Option<u32>) -> bool {
        let is_same = |(other, by, when): (i32, u32, Instant)| {
            other == signal && Some(by) == sender && when.elapsed() < SAME_SIGNAL
        };
        self.delivered.take().is_some_and(is_same)
    }

    /// How it ended, as judged by the signals that the pager has received so far.
    pub fn judge(&mut self, pager: &Pager) -> Exit {
        match (self.child.start_failure(), self.deciding_end()) {
            (Some(StartFailure::Exec(error)), _) => Exit::NotExecuted(error),
            (Some(StartFailure::Filter(error)), _) => {
                pager.fail(Failure::step("install a seccomp filter")(error));
                Exit::Code(1)
            }
            (None, Some(Stop::Killed(number))) => {
                let is_excused = self.container.as_ref().is_some_and(|it| it.excuses.cover(number));
                Exit::Signal { number, forwarded: is_excused || self.forwarded.contains(number) }
            }
            (None, Some(Stop::Exited(code))) => Exit::Code(code),
            (None, _) => unreachable!("the first process is this one's child"),
        }
    }
}
