//! Estimates when each thread's blocking call started, so that an interrupted call can be resumed with the right
//! timeout. The kernel does not report that.
//!
//! Stopping every timed call to record its start would slow down event loops. So threads are sampled periodically. If a
//! thread has had no context switch between a sample and its stop, it was already in the same sleep at that sample.
//! A sample also names the call and its file, for [`super::closed`].
//!
//! Most threads sleep in calls that the kernel restarts by itself. The lookout says which do not, for a twentieth of the cost of a
//! sample.

use std::time::{Duration, Instant};

use fatewire_paging::Pager;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;

use super::sleep::{Sleep, switches, transfers};
use super::state::CallsFile;
use crate::trace::census::Census;
use crate::trace::control::Control;

/// The shortest time between sampling rounds. An interrupted timeout expires late by at most about this much.
const INTERVAL: Duration = Duration::from_millis(50);
/// While the task is idle, the time between rounds is `1 / IDLE_SHARE` of the idle time so far, up to this.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_SHARE: u32 = 100;
/// The time between rounds while the pager of an untraced program rests. Only a handover would interrupt its calls.
const UNTRACED_INTERVAL: Duration = IDLE_INTERVAL;
/// In a task with many threads, the time between rounds is this much for each thread, which is about 50 times the cost
/// of a sample.
const INTERVAL_PER_THREAD: Duration = Duration::from_millis(1);
/// The most threads that are sampled at a time, since the tracer must stay ready to freeze.
const BATCH: usize = 32;

#[derive(Default)]
pub struct Sampler {
    /// The threads that this round has yet to sample.
    left: Vec<Tid>,
    /// The processor time of all the processes when the round began.
    spent: Duration,
    idle_since: Option<Instant>,
    due: Option<Instant>,
}

impl Sampler {
    /// Makes the next round due now.
    pub fn hasten(&mut self) {
        self.due = None;
    }

    /// For how long the program has been seen to use no processor time.
    pub fn idle_time(&self) -> Duration {
        self.idle_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Samples a batch of threads if that is due, and returns when the next batch is.
    pub fn sample_sleepers(&mut self, census: &mut Census, control: &Control, pager: &Pager) -> Instant {
        let began = Instant::now();
        if let Some(due) = self.due.filter(|due| *due > began) {
            return due;
        }
        let least = if pager.is_resting() && control.are_all_untraced(census) { UNTRACED_INTERVAL } else { INTERVAL };
        if self.left.is_empty() {
            let spent = census.processes().filter_map(|id| id.process_time().ok()).sum();
            // If the task has used no CPU time, no thread has woken, so skip the round.
            if std::mem::replace(&mut self.spent, spent) != spent {
                self.left = census.program_threads().map(|(id, _)| *id).collect();
                self.idle_since = None;
            } else {
                let idle = self.idle_since.get_or_insert(began).elapsed();
                return *self.due.insert(began + (idle / IDLE_SHARE).clamp(least, IDLE_INTERVAL));
            }
        }
        for id in self.left.split_off(self.left.len().saturating_sub(BATCH)) {
            let is_due = !census.is_execing(id) && control.may_need_resuming(id);
            let Some(thread) = census.threads.get_mut(&id).filter(|_| is_due) else { continue };
            // Keep the old sample of a thread that is awake. It may have been woken by the very interruption that needs
            // the sample.
            let Some((switches, true)) = switches(id) else { continue };
            match &mut thread.sleep {
                Some(sleep) if sleep.is_sealed => {}
                Some(sleep) if sleep.switches == switches => sleep.watch_file(id),
                sleep => *sleep = Sleep::of(id, switches, *sleep).or(*sleep),
            }
        }
        if !self.left.is_empty() {
            return began;
        }
        let threads = u32::try_from(census.threads.len()).unwrap_or(u32::MAX);
        *self.due.insert(Instant::now() + least.max(INTERVAL_PER_THREAD * threads))
    }
}

/// Whether the thread is still in the sleep that was sampled.
pub fn is_sample_current(census: &Census, id: Tid) -> bool {
    census.threads.get(&id).and_then(|it| it.sleep).is_some_and(|sleep| switches(id) == Some((sleep.switches, true)))
}

/// Records that this stopped thread's call had started by `seen`. Running the stub has changed the thread's counts,
/// which would otherwise invalidate its sample.
pub fn backdate_sleep(census: &mut Census, id: Tid, seen: Instant) {
    let before_this_stop = |(switches, _): (u64, bool)| switches.saturating_sub(1);
    census.thread(id).sleep = switches(id).map(before_this_stop).map(|switches| Sleep {
        seen,
        switches,
        transfers: transfers(id),
        call: None,
        file: None,
        saw_close: false,
        is_sealed: false,
    });
}

/// The earliest time at which this stopped thread is known to have been in its current call.
pub fn asleep_since(census: &Census, id: Tid, call: &Registers) -> Instant {
    let sleep = census.threads[&id].sleep.filter(|sleep| sleep.is_last(id) && sleep.fits(id, call));
    sleep.map_or_else(Instant::now, |sleep| sleep.seen)
}

/// The file that this stopped thread's call had when it was sampled.
///
/// An uncounted call that has not slept yet looks just like the one before it, whose descriptor the thread itself may
/// have closed. So its sample counts only if the close was seen during the sleep.
pub(super) fn sampled_file(census: &Census, id: Tid, call: &Registers) -> Option<CallsFile> {
    let sleep = census.threads[&id].sleep?;
    let mut file = sleep.file.filter(|_| sleep.fits(id, call))?;
    file.is_sure = sleep.is_counted();
    (file.is_sure || (sleep.saw_close && sleep.is_last(id))).then_some(file)
}
