//! Estimates when each thread's blocking call started, so that an interrupted call can be resumed with the right
//! timeout. The kernel does not report that.
//!
//! Stopping every timed call to record its start would slow down event loops. So threads are sampled periodically. If a
//! thread has had no context switch between a sample and its stop, it was already in the same sleep at that sample.
//! A sample also names the call and its file, for [`super::closed`].

use std::time::{Duration, Instant};

use fatewire_sys::proc::{self, word_after};
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;

use super::closed::CallsFile;
use crate::calls::inspect::parse_call;
use crate::trace::Tracer;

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

/// A sample of a sleeping thread: when it was taken, and the thread's counts of context switches and of reads and
/// writes.
#[derive(Clone, Copy)]
pub struct Sleep {
    seen: Instant,
    switches: u64,
    transfers: Option<u64>,
    /// The call in which it slept, if that can be read.
    call: Option<Call>,
    file: Option<CallsFile>,
    /// Whether the descriptor was seen to have lost `file` during this very sleep.
    saw_close: bool,
    /// Whether this is known to be the last sleep before the thread's ptrace stop, though a wait in the gate comes between.
    pub is_sealed: bool,
}

/// A call's number, its six arguments, and the thread's stack pointer and instruction pointer.
type Call = [u64; 9];

impl Sleep {
    /// Samples a thread that has had this many context switches, unless it has just woken.
    fn of(id: Tid, switches: u64, former: Option<Self>) -> Option<Self> {
        // Count first, so that a call that ends in between cannot be taken for the next.
        let transfers = transfers(id);
        let call = match proc::read(id, "syscall") {
            Ok(text) => Some(parse_call(&text)?),
            Err(_) => None,
        };
        // A read or write may have slept many times, and its descriptor may have been closed since the first.
        let is_same = |former: &Self| (former.call, former.transfers) == (call, transfers) && former.is_counted();
        let current = || call.and_then(|call| CallsFile::of(id, call[0].cast_signed(), call[1]));
        let file = former.filter(is_same).and_then(|former| former.file).or_else(current);
        Some(Self { seen: Instant::now(), switches, transfers, call, file, saw_close: false, is_sealed: false })
    }

    /// Looks at the descriptor of a thread that is still in this sleep, if the end of its call would not show.
    fn watch_file(&mut self, id: Tid) {
        let Some((call, file)) = self.call.zip(self.file).filter(|_| !self.is_counted()) else { return };
        // Check the sleep last, because the thread may wake and close the descriptor itself.
        self.saw_close = self.saw_close || (file.is_lost(id, call[1]) && switches(id) == Some((self.switches, true)));
    }

    /// Allows for a ptrace stop that has come before the one at which the sample is needed.
    pub fn overlook_stop(&mut self) {
        self.switches += 1;
    }

    /// Whether the end of its call shows in `transfers`.
    fn is_counted(&self) -> bool {
        self.transfers.is_some() && self.call.is_some_and(|call| own_transfers(call[0]) > 0)
    }

    /// Whether nothing shows that the thread has begun another call before the one that has these registers.
    fn fits(&self, id: Tid, now: &Registers) -> bool {
        let call = [now.orig_rax, now.rdi, now.rsi, now.rdx, now.r10, now.r8, now.r9, now.rsp, now.rip];
        self.call.is_none_or(|sampled| sampled == call)
            && transfers(id) <= self.transfers.map(|transfers| transfers + own_transfers(now.orig_rax))
    }

    /// Whether the thread has not slept again. The ptrace stop itself adds one context switch.
    fn is_last(&self, id: Tid) -> bool {
        self.is_sealed || switches(id).is_some_and(|(switches, _)| switches == self.switches + 1)
    }
}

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
}

impl Tracer {
    /// Samples a batch of threads if that is due, and returns when the next batch is.
    pub(in crate::trace) fn sample_sleepers(&mut self) -> Instant {
        let began = Instant::now();
        if let Some(due) = self.sampler.due.filter(|due| *due > began) {
            return due;
        }
        let least = if self.pager.is_resting() && self.control.are_all_untraced(&self.census) {
            UNTRACED_INTERVAL
        } else {
            INTERVAL
        };
        if self.sampler.left.is_empty() {
            let spent = self.census.processes().filter_map(|id| id.process_time().ok()).sum();
            // If the task has used no CPU time, no thread has woken, so skip the round.
            if std::mem::replace(&mut self.sampler.spent, spent) != spent {
                self.sampler.left = self.census.program_threads().map(|(id, _)| *id).collect();
                self.sampler.idle_since = None;
            } else {
                let idle = self.sampler.idle_since.get_or_insert(began).elapsed();
                return *self.sampler.due.insert(began + (idle / IDLE_SHARE).clamp(least, IDLE_INTERVAL));
            }
        }
        for id in self.sampler.left.split_off(self.sampler.left.len().saturating_sub(BATCH)) {
            let is_execing = self.census.is_execing(id);
            let Some(thread) = self.census.threads.get_mut(&id).filter(|_| !is_execing) else { continue };
            // Keep the old sample of a thread that is awake. It may have been woken by the very interruption that needs
            // the sample.
            let Some((switches, true)) = switches(id) else { continue };
            match &mut thread.sleep {
                Some(sleep) if sleep.is_sealed => {}
                Some(sleep) if sleep.switches == switches => sleep.watch_file(id),
                sleep => *sleep = Sleep::of(id, switches, *sleep).or(*sleep),
            }
        }
        if !self.sampler.left.is_empty() {
            return began;
        }
        let threads = u32::try_from(self.census.threads.len()).unwrap_or(u32::MAX);
        *self.sampler.due.insert(Instant::now() + least.max(INTERVAL_PER_THREAD * threads))
    }

    /// Whether the thread is still in the sleep that was sampled.
    pub(in crate::trace) fn is_sample_current(&self, id: Tid) -> bool {
        self.census
            .threads
            .get(&id)
            .and_then(|it| it.sleep)
            .is_some_and(|sleep| switches(id) == Some((sleep.switches, true)))
    }

    /// Records that this stopped thread's call had started by `seen`. Running the stub has changed the thread's counts,
    /// which would otherwise invalidate its sample.
    pub(in crate::trace) fn backdate_sleep(&mut self, id: Tid, seen: Instant) {
        let before_this_stop = |(switches, _): (u64, bool)| switches.saturating_sub(1);
        self.census.thread(id).sleep = switches(id).map(before_this_stop).map(|switches| Sleep {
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
    pub(in crate::trace) fn asleep_since(&self, id: Tid, call: &Registers) -> Instant {
        let sleep = self.census.threads[&id].sleep.filter(|sleep| sleep.is_last(id) && sleep.fits(id, call));
        sleep.map_or_else(Instant::now, |sleep| sleep.seen)
    }

    /// The file that this stopped thread's call had when it was sampled.
    ///
    /// An uncounted call that has not slept yet looks just like the one before it, whose descriptor the thread itself may
    /// have closed. So its sample counts only if the close was seen during the sleep.
    pub(super) fn sampled_file(&self, id: Tid, call: &Registers) -> Option<CallsFile> {
        let sleep = self.census.threads[&id].sleep?;
        let mut file = sleep.file.filter(|_| sleep.fits(id, call))?;
        file.is_sure = sleep.is_counted();
        (file.is_sure || (sleep.saw_close && sleep.is_last(id))).then_some(file)
    }
}

/// How much a call with this number adds to a thread's [`transfers`].
fn own_transfers(number: u64) -> u64 {
    use libc::{SYS_preadv2, SYS_pwritev2, SYS_read, SYS_readv, SYS_write, SYS_writev};
    match number.cast_signed() {
        libc::SYS_sendfile => 2,
        call => [SYS_read, SYS_readv, SYS_preadv2, SYS_write, SYS_writev, SYS_pwritev2].contains(&call).into(),
    }
}

/// How often a thread has given up its core, and whether it is in an interruptible sleep.
fn switches(id: Tid) -> Option<(u64, bool)> {
    let status = proc::read(id, "status").ok()?;
    Some((word_after(&status, "voluntary_ctxt_switches:")?.parse().ok()?, word_after(&status, "State:")? == "S"))
}

/// How many reads and writes a thread has finished.
fn transfers(id: Tid) -> Option<u64> {
    let counts = proc::read(id, "io").ok()?;
    ["syscr:", "syscw:"].iter().map(|name| word_after(&counts, name)?.parse::<u64>().ok()).sum()
}
