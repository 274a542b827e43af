//! Mirrors job control: the pager stops when its program does, so that the shell sees the job stop, and passes the
//! terminal on.

use std::fs::File;

use fatewire_sys::child::suspend_unless;
use fatewire_sys::proc;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpid, getppid, waitid};
use rustix::termios::tcsetpgrp;

pub struct JobControl {
    first: Tid,
    /// The signal by which job control has stopped the first process.
    stopped: Option<i32>,
    /// The sender of a stop signal for the whole job, which is zero for a terminal, until the job has stopped.
    stop_asked: Option<u32>,
    /// Whether a stop signal has been forwarded since the job was last suspended or continued.
    has_forwarded_stop: bool,
    suspension: Suspension,
    /// Whether the first process has stopped itself while its own group had the terminal, and has yet to get it back.
    had_terminal: bool,
    /// Whether the pager was woken from a SIGSTOP to the whole job, and has yet to stop again.
    was_woken: bool,
    /// Whether the first process has taken SIGSTOP, and has yet to stop. Meanwhile `/proc` shows neither.
    is_stopping: bool,
}

/// Whether the pager has stopped itself with its job, and nobody has continued the job since.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Suspension {
    None,
    Asleep,
    /// The pager stops again when the hold ends.
    WokenForHold,
}

/// Whether a signal's sender is one of the program's processes.
pub fn is_from_task(sender: u32) -> bool {
    Tid(sender.cast_signed()).exists()
}

pub fn is_stop(signal: i32) -> bool {
    matches!(signal, libc::SIGTSTP | libc::SIGTTIN | libc::SIGTTOU)
}

/// Whether a stop signal has stopped this thread.
pub fn is_stopped(id: Tid) -> bool {
    proc::state(id).is_some_and(|state| state == 'T' || (state == 't' && id.is_stopped_by_job_control()))
}

/// Whether the job has a shell to continue it. Natively a terminal's signals stop no other.
fn has_shell() -> bool {
    getppid().is_some_and(|parent| Tid(parent.as_raw_pid()).session() == Tid::own_process().session())
}

/// Whether a child has been continued since its last change was collected.
fn has_been_continued(child: Tid) -> bool {
    let peek = WaitIdOptions::CONTINUED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    Pid::from_raw(child.0).is_some_and(|child| matches!(waitid(WaitId::Pid(child), peek), Ok(Some(_))))
}

impl JobControl {
    pub fn new(first: Tid) -> Self {
        let (stopped, stop_asked, suspension) = (None, None, Suspension::None);
        Self {
            first,
            stopped,
            stop_asked,
            has_forwarded_stop: false,
            suspension,
            had_terminal: false,
            was_woken: false,
            is_stopping: false,
        }
    }

    /// The signal by which the first process is stopped.
    pub fn stopped(&self) -> Option<i32> {
        self.stopped
    }

    /// Records that the first process has stopped with a signal, or with `None` that it runs.
    pub fn set_stopped(&mut self, signal: Option<i32>) {
        self.stopped = signal;
        self.is_stopping &= signal.is_none();
        if signal.is_none() {
            self.suspension = Suspension::None;
        }
    }

    /// Records that the job is about to be continued or killed, and returns whether the pager was suspended with it.
    pub fn end_suspension(&mut self) -> bool {
        std::mem::replace(&mut self.suspension, Suspension::None) != Suspension::None
    }

    /// Forgets any stop, before the job is continued.
    pub fn forget_stop(&mut self) {
        (self.stopped, self.stop_asked, self.was_woken) = (None, None, false);
    }

    /// Records that a thread of the first process is about to take a signal.
    pub fn note_delivery(&mut self, thread: Tid, signal: i32, sender: u32) {
        self.is_stopping = signal == libc::SIGSTOP || (self.is_stopping && signal != libc::SIGCONT);
        match signal {
            // After `bg`, a suspended shell stops again when it wants the terminal, and only its own group gets that signal.
            libc::SIGTTIN | libc::SIGTTOU
                if self.had_terminal
                    && (sender == 0 || sender.cast_signed() == self.first.0)
                    && proc::leaves_to_default(thread, signal) =>
            {
                self.stop_asked = Some(sender);
            }
            libc::SIGSTOP | libc::SIGTSTP | libc::SIGTTIN | libc::SIGTTOU if !is_from_task(sender) => {
                // Whoever stops the program alone will continue it alone, which would not wake the pager.
                let is_asked = |asker: &u32| signal != libc::SIGSTOP && [*asker, std::process::id()].contains(&sender);
                self.stop_asked = self.stop_asked.filter(is_asked).filter(|_| !proc::ignores(thread, signal));
            }
            // A program in raw mode suspends itself at Ctrl-Z, and the shell then needs to see its job stop.
            libc::SIGTSTP if proc::leaves_to_default(thread, signal) && proc::has_terminal(getpid().as_raw_pid()) => {
                self.stop_asked = Some(sender);
            }
            // So does a shell at `suspend`, which has taken the terminal for a group of its own.
            libc::SIGSTOP | libc::SIGTSTP
                if sender.cast_signed() == self.first.0
                    && Tid::own_process().leads_group()
                    && proc::has_terminal(self.first.0)
                    && proc::leaves_to_default(thread, signal) =>
            {
                (self.stop_asked, self.had_terminal) = (Some(sender), true);
            }
            libc::SIGCONT => self.was_woken = false,
            _ => {}
        }
    }

    /// Records that the pager has received a signal for the program. Returns whether it is a SIGCONT that must be
    /// forwarded in any case.
    pub fn note_receipt(&mut self, signal: i32, sender: Option<u32>) -> bool {
        if is_stop(signal) {
            // A stopped program would never show that it ignores the signal.
            if self.stopped.is_none() || !proc::ignores(self.first, signal) {
                self.stop_asked = Some(sender.unwrap_or(0));
            }
        } else if signal == libc::SIGCONT {
            self.end_suspension();
            self.forget_stop();
        }
        // SIGCONT to the job discards the guard's copy of a stop signal, which then seems to be for the pager alone. It is
        // forwarded after that SIGCONT, and discards the program's copy in turn.
        signal == libc::SIGCONT && std::mem::take(&mut self.has_forwarded_stop)
    }

    /// Records that a signal for the pager alone is about to be forwarded.
    pub fn note_forwarding(&mut self, signal: i32) {
        self.has_forwarded_stop |= is_stop(signal);
    }

    /// Whether the first process has made a group of its own. Natively it would lead the job's group, and could not have
    /// left it that way.
    pub fn has_left_group(&self) -> bool {
        let pager = Tid::own_process();
        pager.leads_group() && self.first.leads_group() && self.first.session() == pager.session()
    }

    /// Has the job stop at a terminal's SIGTSTP if the first process has made a session of its own, and so gets none.
    /// Natively it would lead the job's group, and could not have made one.
    pub fn stop_for_own_session(&mut self) {
        if Tid::own_process().leads_group() && self.first.leads_session() && has_shell() {
            self.stopped = Some(libc::SIGTSTP);
        }
    }

    /// Passes a signal for the job's group on to the group that the first process has made.
    pub fn signal_own_group(&mut self, signal: i32) {
        if is_stop(signal) && !has_shell() {
            self.stop_asked = None;
            return;
        }
        if signal == libc::SIGCONT && self.had_terminal {
            self.return_terminal();
        }
        let _ = self.first.signal_group(signal);
    }

    /// Passes the terminal on to the first process's group, if `fg` has given it to the pager's.
    fn return_terminal(&mut self) {
        if proc::has_terminal(getpid().as_raw_pid())
            && let (Ok(terminal), Some(group)) = (File::open("/dev/tty"), Pid::from_raw(self.first.0))
        {
            // It fails only if the group or the terminal has gone.
            let _ = tcsetpgrp(terminal, group);
            self.had_terminal = false;
        }
    }

    /// Whether the first process has stopped because the whole job was asked to.
    pub fn is_stop_due(&self) -> bool {
        self.stopped.is_some() && self.stop_asked.is_some()
    }

    /// Stops the pager as the first process has stopped, if that is still due. The program must be frozen.
    pub fn suspend_as_asked(&mut self) {
        if let Some(signal) = self.stopped.take_if(|_| self.stop_asked.take().is_some()) {
            self.has_forwarded_stop = false;
            self.suspend(signal);
        }
    }

    /// Records that SIGSTOP went to the whole job, and that only the pager has been continued.
    pub fn note_waking(&mut self) {
        // The program may have been continued alone.
        self.was_woken = self.is_stopping
            || proc::is_pending_for_process(self.first, libc::SIGSTOP)
            || proc::threads(self.first).into_iter().any(is_stopped);
    }

    /// Whether the first process has stopped by SIGSTOP to the whole job. That stops the pager before it can freeze the
    /// program, so a timer wakes it.
    pub fn is_job_stopped(&self) -> bool {
        self.stopped == Some(libc::SIGSTOP) && self.was_woken
    }

    /// Stops the pager again after SIGSTOP to the whole job, if the first process is still stopped. The program must be
    /// frozen.
    pub fn suspend_with_job(&mut self) {
        self.was_woken = false;
        if self.stopped.take().is_some() {
            // A stop signal discards the pager's copy of a SIGCONT to the job, but the stopped program keeps its own.
            self.suspend(libc::SIGTSTP);
        }
    }

    /// Records that the processor blade has continued the pager, only to have it obey a hold.
    pub fn wake_for_hold(&mut self) {
        if self.suspension == Suspension::Asleep {
            self.suspension = Suspension::WokenForHold;
        }
    }

    pub fn is_woken_for_hold(&self) -> bool {
        self.suspension == Suspension::WokenForHold
    }

    /// Stops the pager with this signal, unless the first process has been sent SIGCONT.
    pub fn suspend(&mut self, signal: i32) {
        self.suspension = Suspension::Asleep;
        suspend_unless(signal, || {
            let status = proc::read(self.first, "status").unwrap_or_default();
            let pending = proc::word_after(&status, "ShdPnd:").and_then(|bits| u64::from_str_radix(bits, 16).ok());
            // The kernel keeps an ignored signal pending only for a traced process.
            pending.is_none_or(|pending| pending >> (libc::SIGCONT - 1) & 1 == 1)
                || (proc::word_after(&status, "TracerPid:") == Some("0") && has_been_continued(self.first))
        });
    }
}
