//! The *guard*: a process that stops the program if the tracer has not frozen it in time. A debugger may be holding
//! `run`, or the tracer may be waiting for a lock on the program's memory.
//!
//! The guard sends SIGSTOP to each thread. A traced thread stops before it takes a signal, and stays so until the tracer
//! is back. The tracer then discards the signal, and freezes the program itself. An untraced thread is summoned to the gate
//! instead.
//!
//! The guard is also in the pager's process group, so its pending signals show which of the pager's went to that group.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use fatewire_client::Task;
use fatewire_client::pipelined::now;
use fatewire_gate::{Holder, Steering};
use fatewire_sys::companion::{self, Companion};
use fatewire_sys::control_page;
use fatewire_sys::priority::{self, Priority};
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::shared::SharedWords;
use fatewire_sys::thread::Tid;
use fatewire_wire::control_page::{ControlPage, Gauge, State};

use fatewire_sys::proc;

/// How long after the lease's end the guard acts, so that the tracer usually comes first. A declaration waits longer
/// than this for the lease.
const HEAD_START: Duration = Duration::from_millis(2);
/// The same for the end of a grace, at which the tracer kills the program.
const GRACE_HEAD_START: Duration = Duration::from_millis(100);
/// How often the guard looks while the program may not run, and has yet to be frozen.
const PERIOD: Duration = Duration::from_millis(50);
/// A signal that the pager has not asked about within this time went to the guard alone, and is discarded.
const SIGNAL_AGE_MAX: Duration = Duration::from_millis(400);
/// The longest that the pager waits for the guard to discard the previous signal.
const DISCARD_WAIT: Duration = Duration::from_millis(10);
const SLICE: Duration = Duration::from_micros(100);

/// The signal with which a thaw wakes the guard. The pager never asks whether the guard has got this one.
const THAWED: i32 = libc::SIGCHLD;

/// Thread ids are below this.
const IDS: usize = 1 << 22;
const IDS_PER_PAGE: usize = 8 * 4096;

// The layout, in words.
/// Not zero while the tracer has frozen the program.
const IS_FROZEN: usize = 0;
/// Not zero once the program has had its last signal from the rack, after which it needs no lease.
const IS_DISMISSED: usize = 1;
/// Not zero if the guard has stopped the program, and the tracer has yet to freeze it.
const HAS_ACTED: usize = 2;
/// A bit for each signal of which the guard is to discard one instance.
const CLAIMED: usize = 3;
/// When the grace of a program that has had that signal is over, or zero once it has been killed.
const GRACE_END: usize = 4;
/// A word for each page of [`RUNNING`], which is not zero if that was ever used. Reading a page would allocate it.
const USED: usize = 8;
/// A bit for each thread that the tracer has let run.
const RUNNING: usize = 512;
/// A bit for each thread to which the guard has sent SIGSTOP.
const STOPPED: usize = RUNNING + IDS / 64;
/// A bit for each process that had SIGCONT pending then, which a stop signal discards.
const CONTINUED: usize = STOPPED + IDS / 64;
/// Like [`RUNNING`], for untraced threads.
const UNTRACED: usize = CONTINUED + IDS / 64;
const WORDS: usize = UNTRACED + IDS / 64;

/// What the tracer and the guard share.
struct Board {
    words: SharedWords,
    steering: Option<Arc<Steering>>,
}

impl Board {
    fn word(&self, index: usize) -> &AtomicU64 {
        &self.words.as_ref()[index]
    }

    fn is_set(&self, index: usize) -> bool {
        self.word(index).load(SeqCst) != 0
    }

    fn set(&self, index: usize, is_so: bool) {
        self.word(index).store(is_so.into(), SeqCst);
    }

    /// Sets a thread's bit in the bitmap at `first`, and returns what that was.
    fn swap_bit(&self, first: usize, id: Tid, is_so: bool) -> bool {
        let id = id.0.cast_unsigned() as usize;
        let (word, bit) = (self.word(first + id / 64), 1 << (id % 64));
        (if is_so { word.fetch_or(bit, SeqCst) } else { word.fetch_and(!bit, SeqCst) }) & bit != 0
    }

    /// The threads whose bits are set in the bitmap at `first`.
    fn listed(&self, first: usize) -> impl Iterator<Item = Tid> {
        let pages = (0..IDS / IDS_PER_PAGE).filter(|page| self.is_set(USED + page));
        let words = pages.flat_map(|page| page * IDS_PER_PAGE / 64..(page + 1) * IDS_PER_PAGE / 64);
        let ids = words.filter(move |word| self.is_set(first + word)).flat_map(|word| 64 * word..64 * (word + 1));
        ids.filter(move |id| self.word(first + id / 64).load(SeqCst) >> (id % 64) & 1 == 1)
            .filter_map(|id| id.try_into().ok().map(Tid))
    }

    fn fork_guard(&self, task: &Task) -> io::Result<Companion> {
        let kept: Vec<_> = self.steering.iter().map(|it| it.as_fd()).chain([task.connection()]).collect();
        // Its name lacks the word "fatewire", so that a `pkill` of that does not look like a signal to the group.
        #[allow(unsafe_code, reason = "only this module knows what the guard uses")]
        // SAFETY: `watch` takes no lock, and uses only those descriptors.
        unsafe {
            Companion::fork(c"fw-guard", &kept, false, || self.watch(task))
        }
    }

    fn watch(&self, task: &Task) {
        let _ = priority::set(Priority::Prompt(SLICE));
        let page = task.control_page();
        let (mut old_signals, mut swept) = (Vec::new(), Instant::now());
        loop {
            let nudges = page.gauge(Gauge::Nudges).load(SeqCst);
            // The clock comes first, so that a pause in between cannot make a renewed lease look expired.
            let time = now();
            let (left, state) = ((page.lease() + HEAD_START).since(time), page.state());
            let may_run = state == State::Open && !left.is_zero();
            let is_overdue = || (1..time.0).contains(&self.word(GRACE_END).load(SeqCst));
            if !may_run && !self.is_set(IS_FROZEN) && (!self.is_set(IS_DISMISSED) || is_overdue()) {
                // The tracer lists a thread and then reads this, so a thread that is missed below is never resumed.
                self.set(HAS_ACTED, true);
                for id in self.listed(RUNNING).filter(|id| id.leads_process()) {
                    if proc::is_pending_for_process(id, libc::SIGCONT) {
                        self.swap_bit(CONTINUED, id, true);
                    }
                }
                if let Some(steering) = &self.steering {
                    steering.tally().hold(Holder::Guard, true);
                    steering.tally().newcomers().for_each(|it| drop(steering.summon(it.id())));
                    self.listed(UNTRACED).for_each(|id| drop(steering.summon(id.0)));
                }
                for id in self.listed(RUNNING) {
                    self.swap_bit(STOPPED, id, true);
                    // It fails only for a thread that has gone.
                    let _ = id.send_stop();
                    // The tracer may have cleared the bit for an earlier signal meanwhile.
                    self.swap_bit(STOPPED, id, true);
                }
                if let State::Held(hold) = state {
                    task.frozen(hold);
                }
            }
            let claimed = self.word(CLAIMED).load(SeqCst);
            for signal in (1..=64).filter(|signal| claimed >> (signal - 1) & 1 == 1) {
                companion::discard(signal);
                old_signals.retain(|old| *old != signal);
            }
            self.word(CLAIMED).fetch_and(!claimed, SeqCst);
            if swept.elapsed() > SIGNAL_AGE_MAX {
                old_signals.into_iter().for_each(|signal| while companion::discard(signal) {});
                (old_signals, swept) = (companion::pending(), Instant::now());
            }
            companion::discard(THAWED);
            if self.is_set(IS_FROZEN) && companion::pending().is_empty() && companion::await_signal().is_ok() {
                old_signals.clear();
                continue;
            }
            control_page::await_nudge(page, nudges, if may_run { left } else { PERIOD });
        }
    }
}

/// The tracer's side of the guard.
pub struct Guard {
    board: Board,
    process: Companion,
    /// The process id of the guard that this one replaced, whose SIGSTOP a thread may still have to take.
    former: u32,
    page: ControlPage,
    /// The process id of the processor blade.
    processor: u32,
}

impl Guard {
    /// Starts the guard of a program that is frozen.
    pub(crate) fn start(task: &Task, steering: Option<Arc<Steering>>) -> io::Result<Self> {
        let board = Board { words: SharedWords::for_forks(WORDS)?, steering };
        board.set(IS_FROZEN, true);
        let process = board.fork_guard(task)?;
        let processor =
            fatewire_sys::peer::of(task.connection()).map_or(u32::MAX, |it| it.pid.as_raw_pid().cast_unsigned());
        Ok(Self { board, former: process.pid, process, processor, page: task.control_page().clone() })
    }

    /// Replaces a guard that has been killed. If no process can be made now, the next call tries again.
    pub(crate) fn renew(&mut self, task: &Task) {
        if self.process.has_ended()
            && let Ok(process) = self.board.fork_guard(task)
        {
            self.former = std::mem::replace(&mut self.process, process).pid;
        }
    }

    pub(crate) fn set_frozen(&self, is_frozen: bool) {
        self.board.set(IS_FROZEN, is_frozen);
        if is_frozen {
            self.board.set(HAS_ACTED, false);
        } else if !self.process.has_ended() {
            // It fails only for a guard that has just gone.
            let _ = self.id().signal_process(THAWED);
        }
    }

    /// Sets [`Gauge::Dozing`], and returns whether the task is still open.
    pub(crate) fn set_dozing(&self, is_dozing: bool) -> bool {
        self.page.gauge(Gauge::Dozing).store(is_dozing.into(), SeqCst);
        self.is_task_open()
    }

    pub(crate) fn is_task_open(&self) -> bool {
        self.page.state() == State::Open
    }

    pub(crate) fn dismiss(&self, grace: Option<Duration>) {
        self.board.word(GRACE_END).store(grace.map_or(0, |grace| (now() + grace + GRACE_HEAD_START).0), SeqCst);
        self.board.set(IS_DISMISSED, true);
    }

    pub(crate) fn end_grace(&self) {
        self.board.set(GRACE_END, false);
    }

    pub(crate) fn has_acted(&self) -> bool {
        self.board.is_set(HAS_ACTED)
    }

    /// Says whether the guard would have to stop this thread.
    pub(crate) fn set_running(&self, id: Tid, is_running: bool) {
        self.board.set(USED + id.0.cast_unsigned() as usize / IDS_PER_PAGE, true);
        self.board.swap_bit(RUNNING, id, is_running);
        if self.board.steering.is_some() {
            self.board.swap_bit(UNTRACED, id, false);
        }
    }

    /// Says that the guard would have to summon this thread to the gate.
    pub(crate) fn set_running_untraced(&self, id: Tid) {
        self.board.set(USED + id.0.cast_unsigned() as usize / IDS_PER_PAGE, true);
        self.board.swap_bit(UNTRACED, id, true);
    }

    /// Whether the guard has got a signal that the pager has just taken. The kernel signals a group's newer members first.
    pub(crate) fn has_got(&self, signal: i32) -> bool {
        let (claimed, bit, began) = (self.board.word(CLAIMED), 1 << (signal - 1), Instant::now());
        while claimed.load(SeqCst) & bit != 0 {
            if began.elapsed() > DISCARD_WAIT {
                return false;
            }
            std::thread::sleep(SLICE);
        }
        let has_it = proc::is_pending_for_process(self.id(), signal);
        if has_it {
            claimed.fetch_or(bit, SeqCst);
            control_page::nudge(&self.page);
        }
        has_it
    }

    /// Continues the guard if SIGSTOP to the group has stopped it, and returns whether it had.
    pub(crate) fn wake(&self) -> bool {
        let is_stopped = proc::is_pending_for_process(self.id(), libc::SIGSTOP) || proc::state(self.id()) == Some('T');
        if is_stopped && self.id().signal_process(libc::SIGCONT).is_ok() {
            // That signal must not pass for one to the group.
            self.has_got(libc::SIGCONT);
        }
        is_stopped
    }

    /// Whether a SIGCONT from `sender` only asks the pager to obey a hold.
    pub(crate) fn is_for_hold(&self, sender: u32) -> bool {
        sender == self.processor && !self.board.is_set(IS_DISMISSED)
    }

    fn id(&self) -> Tid {
        Tid(self.process.pid.cast_signed())
    }

    /// Whether the SIGSTOP that a thread is about to take is the guard's.
    pub(crate) fn has_stopped(&self, id: Tid) -> bool {
        // The sender is zero in a pid namespace of the program's, and if the program may queue no more signals.
        let (sender, was_sent) = (id.signal_sender().ok(), self.board.swap_bit(STOPPED, id, false));
        if was_sent && proc::is_about_to_get(id, libc::SIGSTOP) {
            self.board.swap_bit(STOPPED, id, true);
        }
        [Some(self.process.pid), Some(self.former)].contains(&sender)
            || (sender == Some(0) && (was_sent || id.is_signal_for_thread()))
    }

    /// Whether the guard's SIGSTOP has discarded a SIGCONT of this thread's process. It says so only once.
    pub(crate) fn has_discarded_continue(&self, id: Tid) -> bool {
        self.board.swap_bit(CONTINUED, id, false)
    }
}
