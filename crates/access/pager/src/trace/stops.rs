//! Collects the program's stops, and hands them to the [`Tracer`].

use std::time::{Duration, Instant};

use fatewire_gate::SentSignal;
use fatewire_sys::ptrace::{self, Stop, Tracee, Wait};
use fatewire_sys::thread::Tid;

use super::Tracer;

/// The most threads of a round that are asked for a stop at a time, so that idle ones do not hold up the rest.
const ROUND_STEP: usize = 4;

/// The most parents that are asked for a stop before the other threads, and the most such stops in a row.
const FAVOURS_MAX: usize = 4;

/// What follows the first process on the pager's behalf.
pub trait Observer {
    /// Takes note of a stop of any thread, while that is still stopped.
    fn observe(&mut self, thread: Tid, stop: Stop);
    /// Takes note of a signal to a first process that makes no stop for it.
    fn note_sending(&mut self, sent: SentSignal);
}

pub struct Stops {
    first: Tid,
    has_first_ended: bool,
    /// When the tracer last had something to do.
    pub active: Instant,
    /// Whether stops may be pending whose SIGCHLD has been read already.
    pub has_more: bool,
    /// The threads that have yet to be asked for a stop by name. A round begins when the tracer cannot keep up, since the
    /// kernel would then report only the newest threads.
    round: Vec<Tid>,
    /// The processes that are exiting, each with the thread that made it, if that has others beside it.
    exiting: Vec<(Tid, Tid)>,
    /// How many stops in a row [`Stops::stop_of_parent`] has found.
    favours: usize,
}

impl Stops {
    /// The longest that the tracer runs before it returns, so that its caller can check the task's fate.
    pub const TURN: Duration = Duration::from_micros(200);

    pub fn new(first: Tid) -> Self {
        Self {
            first,
            has_first_ended: false,
            active: Instant::now(),
            has_more: false,
            round: Vec::new(),
            exiting: Vec::new(),
            favours: 0,
        }
    }

    /// Handles the pending stops, for up to [`Stops::TURN`]. `observer` sees each one while its thread is still stopped.
    /// Returns false once no thread of the program is left.
    pub fn take(&mut self, tracer: &mut Tracer, observer: &mut impl Observer) -> bool {
        let began = Instant::now();
        self.has_more = false;
        loop {
            let named = self
                .stop_of_parent()
                .or_else(|| std::iter::from_fn(|| self.round.pop()).take(ROUND_STEP).find_map(Tracee::next_stop));
            let has_noticed = tracer.take_notice(observer);
            match named.unwrap_or_else(ptrace::next_stop) {
                Wait::Stopped(thread, stop) => self.take_one(tracer, observer, thread, stop),
                _ if has_noticed => self.active = Instant::now(),
                _ if !self.has_first_ended
                    && !tracer.control.is_seized(&tracer.census, self.first)
                    && let Some(change) = ptrace::next_change(self.first) =>
                {
                    self.note(tracer, observer, self.first, change);
                }
                Wait::NoneLeft if tracer.control.gate.is_none() => return false,
                _ => return !self.has_first_ended || ptrace::has_tracees() || tracer.has_untraced(),
            }
            if self.active.saturating_duration_since(began) > Self::TURN {
                self.has_more = true;
                if named.is_none() && self.round.is_empty() {
                    self.round.extend(tracer.census.all_threads().filter(|id| !tracer.control.is_untraced(*id)));
                }
                return true;
            }
        }
    }

    /// Works like [`Stops::take`], and leaves no stop of the first process waiting for its place in a round.
    pub fn catch_up_with_first(&mut self, tracer: &mut Tracer, observer: &mut impl Observer) {
        self.round.push(self.first);
        self.take(tracer, observer);
        tracer
            .control
            .take_sent_signal(&tracer.census, self.first)
            .into_iter()
            .for_each(|sent| observer.note_sending(sent));
        // It may have stopped while the others were served.
        if let Some(Wait::Stopped(thread, stop)) = self.first.next_stop() {
            self.take_one(tracer, observer, thread, stop);
        }
    }

    /// A stop of a thread whose child is exiting, which comes before any other. The child's SIGCHLD is sent when the tracer
    /// reaps it. If its parent is stopped then, the kernel wakes another thread, and cuts that one's call short.
    fn stop_of_parent(&mut self) -> Option<Wait> {
        let parents = self.exiting.iter().rev().take(if self.favours < FAVOURS_MAX { FAVOURS_MAX } else { 0 });
        let found = parents.map(|(_, parent)| *parent).find_map(Tracee::next_stop);
        self.favours = if found.is_some() { self.favours + 1 } else { 0 };
        found
    }

    fn take_one(&mut self, tracer: &mut Tracer, observer: &mut impl Observer, thread: Tid, stop: Stop) {
        self.note(tracer, observer, thread, stop);
        if stop == Stop::Exiting && thread.is_failing_with(self.first) {
            tracer.census.image(thread).into_iter().for_each(|image| image.has_crashed = true);
        }
        match stop {
            Stop::Exiting => self.exiting.extend(tracer.threaded_creator(thread).map(|parent| (thread, parent))),
            Stop::Exited(_) | Stop::Killed(_) | Stop::Exec => self.exiting.retain(|(child, _)| *child != thread),
            _ => {}
        }
        if tracer.accept_report(thread, stop) {
            tracer.handle(thread, stop);
        }
        self.active = Instant::now();
    }

    fn note(&mut self, tracer: &mut Tracer, observer: &mut impl Observer, thread: Tid, stop: Stop) {
        tracer.end_rest();
        if stop == Stop::Killed(libc::SIGKILL) {
            tracer.control.check_gate(&tracer.pager);
        }
        self.has_first_ended |= thread == self.first && matches!(stop, Stop::Exited(_) | Stop::Killed(_));
        if thread == self.first {
            tracer
                .control
                .take_sent_signal(&tracer.census, thread)
                .into_iter()
                .for_each(|sent| observer.note_sending(sent));
        }
        observer.observe(thread, stop);
    }
}
