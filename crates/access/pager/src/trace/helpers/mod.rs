//! Hides the pager's *helpers*, which are evictors and the processes that launch them, from the program's `wait` calls
//! and SIGCHLD.
//!
//! An evictor is an orphan. If one of the program's processes is a subreaper or pid 1 of a namespace, the kernel makes
//! the evictor its child. The tracer then enforces three rules:
//!
//! - A wait that only helpers could satisfy fails with `ECHILD`.
//! - An exiting helper is kept in its exit stop until none of its parent's threads is in a wait.
//! - The parent's next wait first reaps that helper, and is then restarted.

mod dismissal;
pub mod kill;
pub mod reapers;

use std::collections::VecDeque;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::{HashMap, HashSet};

use super::Tracer;
use super::thread::Phase;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{again, has, int};

/// How many SIGCHLDs from helpers are remembered. The bound is needed because a signal that merged with another is
/// never delivered.
const SIGNALS_MAX: usize = 256;

#[derive(Default)]
pub struct Helpers {
    /// The helpers that are, or may become, children of the program's processes.
    children: HashMap<Tid, HelperState>,
    /// The entries of `children` that are evictors.
    evictors: HashSet<Tid>,
    /// The evictor of each launcher that has yet to exit.
    launched: HashMap<Tid, Tid>,
    /// The threads whose last stop was the entry to a wait. The value is the wait's options if the thread had a helper
    /// child at the time, and the thread then stops again when the wait returns.
    waiters: HashMap<Tid, Option<u64>>,
    /// The program's processes that were created with an exit signal other than SIGCHLD, and have not called exec.
    clone_children: HashSet<Tid>,
    /// For each helper that has ended, its parent and the id by which the parent knows it.
    signals: VecDeque<(Tid, u32)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HelperState {
    Running,
    Exiting,
    Zombie,
}

impl Helpers {
    /// Records a new process of the program, before it has run.
    pub fn add_process(&mut self, id: Tid) {
        if proc::is_clone_child(id) {
            self.clone_children.insert(id);
        } else {
            self.clone_children.remove(&id);
        }
    }

    pub fn is_evictor(&self, id: Tid) -> bool {
        self.evictors.contains(&id) && self.children.contains_key(&id)
    }

    pub fn add_launcher(&mut self, launcher: Tid) {
        self.children.insert(launcher, HelperState::Running);
    }

    pub fn add_evictor(&mut self, evictor: Tid, launcher: Tid) {
        self.children.insert(evictor, HelperState::Running);
        self.evictors.retain(|id| self.children.contains_key(id));
        self.evictors.insert(evictor);
        self.launched.insert(launcher, evictor);
    }
}

impl Tracer {
    pub(in crate::trace) fn is_helper(&self, id: Tid) -> bool {
        match self.census.threads.get(&id) {
            Some(thread) => matches!(thread.phase, Phase::Evictor(_) | Phase::Launcher),
            None => self.helpers.children.contains_key(&id),
        }
    }

    /// Updates the record of helpers at any thread's stop, before the stop is handled.
    pub(super) fn watch_helpers(&mut self, id: Tid, stop: Stop) -> Handled {
        let has_waited = self.helpers.waiters.remove(&id).flatten().is_some();
        let has_ended = matches!(stop, Stop::Exited(_) | Stop::Killed(_));
        if stop == Stop::Exec {
            self.helpers.clone_children.remove(&id);
        }
        match self.helpers.children.get(&id) {
            // A new thread has been given the id of a helper that was reaped.
            Some(HelperState::Zombie) => drop(self.helpers.children.remove(&id)),
            Some(_) if stop == Stop::Exiting => {
                self.helpers.children.insert(id, HelperState::Exiting);
                if self.interrupt_waits_of_parent(id) {
                    return Err(Unhandled::Wait);
                }
                if let Some(reaper) = self.adopter(id).filter(|_| self.helpers.is_evictor(id)) {
                    self.pause_reaper(reaper, id)?;
                }
            }
            Some(_) if has_ended => self.note_end_of_helper(id),
            _ => {}
        }
        if has_waited || has_ended {
            // Interrupt each wait that now has only helpers left to wait for. The kernel would leave it blocked for as
            // long as they live, where it should fail with `ECHILD`.
            for (waiter, options) in &self.helpers.waiters {
                if options.is_some_and(|options| !self.has_own_child(&children(*waiter, options), options)) {
                    let _ = waiter.interrupt();
                }
            }
        }
        Ok(())
    }

    /// Interrupts the waits of a helper's parent, so that they restart. Returns whether any may still be in progress.
    fn interrupt_waits_of_parent(&self, helper: Tid) -> bool {
        let Some(parent) = self.adopter(helper) else { return false };
        let is_its_thread = |id: &&Tid| {
            **id == parent
                || (self.census.threads.get(id).is_some_and(|thread| !thread.leads_process)
                    && proc::is_thread_of(**id, parent))
        };
        // Skip threads that are exiting. Pid 1 of a namespace does not report its exit until every helper in it has
        // gone, so waiting for it would deadlock.
        let waiters = self.helpers.waiters.keys().filter(is_its_thread).filter(|id| !self.census.is_leaving(**id));
        waiters.filter(|id| id.interrupt().is_ok()).count() > 0
    }

    /// The helper's parent, if that is a process of the program.
    fn adopter(&self, helper: Tid) -> Option<Tid> {
        proc::parent(helper).filter(|parent| self.census.threads.contains_key(parent))
    }

    fn note_end_of_helper(&mut self, id: Tid) {
        if let Some(evictor) = self.helpers.launched.remove(&id) {
            if self.adopter(evictor).is_some() {
                self.interrupt_waits_of_parent(evictor);
            } else {
                self.helpers.children.remove(&evictor);
            }
        } else if let (Some(parent), Some(known_as)) = (self.adopter(id), proc::namespace_ids(id).pop()) {
            self.helpers.signals.truncate(SIGNALS_MAX - 1);
            self.helpers.signals.push_front((parent, known_as));
        }
        self.helpers.children.insert(id, HelperState::Zombie);
        self.forget_reaped_helpers();
    }

    pub(super) fn forget_reaped_helpers(&mut self) {
        self.helpers.children.retain(|id, state| *state != HelperState::Zombie || proc::state(*id) == Some('Z'));
    }

    /// Whether a wait with these options could return one of these children that is not a helper.
    fn has_own_child(&self, children: &[Tid], options: u64) -> bool {
        // A clone child that has been reparented signals SIGCHLD like any other, so check again.
        let is_clone = |child: &Tid| {
            self.helpers.clone_children.contains(child)
                && (self.census.is_execing(*child) || proc::is_clone_child(*child))
        };
        let is_eligible = |child: &Tid| has(options, libc::__WALL) || is_clone(child) == has(options, libc::__WCLONE);
        children.iter().any(|child| !self.is_helper(*child) && is_eligible(child))
    }

    /// Deals with the entry to `wait4` or `waitid`.
    pub(super) fn enter_wait(&mut self, id: Tid) -> Handled {
        // A parent cannot reap a child until the tracer has, though the child's pidfd is already readable. A wait that
        // can block is not held up, since the child's SIGCHLD would then wake another thread.
        let may_not_block = |(options, target)| has(options, libc::WNOHANG) || target == Target::Other;
        if self.census.threads.iter().any(|(id, thread)| thread.has_finished && thread.leads_process && id.has_ended())
            && may_not_block(read_wait(&id.registers()?))
        {
            return Err(Unhandled::Wait);
        }
        let usual = if self.control.untraced_children(&self.census, id).next().is_some() {
            Resume::UntilCallExit
        } else {
            Resume::Run(0)
        };
        if self.helpers.children.is_empty() {
            self.helpers.waiters.insert(id, None);
            return self.resume(id, usual);
        }
        let registers = id.registers()?;
        let (options, target) = read_wait(&registers);
        let children = children(id, options);
        let helpers: Vec<_> = children.iter().copied().filter(|child| self.is_helper(*child)).collect();
        let first_that_is = |state| helpers.iter().find(|helper| self.helpers.children.get(helper) == Some(&state));
        if first_that_is(HelperState::Exiting).is_some() {
            return Err(Unhandled::Wait);
        }
        if let Some(zombie) = first_that_is(HelperState::Zombie) {
            // Wait while the stub is starting an evictor. It must reap the launcher itself, because it needs the exit
            // status.
            if self.census.is_launching(id) {
                return Err(Unhandled::Wait);
            }
            if let Some(known_as) = proc::namespace_ids(*zombie).pop() {
                return self.substitute(id, reaping(registers, known_as), again(registers));
            }
        }
        let is_hopeless = match target {
            Target::Any => !helpers.is_empty() && !self.has_own_child(&children, options),
            Target::Process(pid) => helpers.iter().any(|helper| proc::namespace_ids(*helper).pop() == Some(pid)),
            Target::Other => false,
        };
        if is_hopeless {
            return self.answer(id, registers, -libc::ECHILD);
        }
        let is_followed = target == Target::Any && !helpers.is_empty();
        self.helpers.waiters.insert(id, is_followed.then_some(options));
        self.resume(id, if is_followed { Resume::UntilCallExit } else { usual })
    }

    /// Whether the SIGCHLD that a thread is about to receive is only about a helper.
    pub(super) fn is_signal_from_helper(&mut self, id: Tid) -> bool {
        // A SIGCHLD from a real child that has exited or stopped may have merged with the helper's.
        self.was_sent_by_helper(id) && !self.has_own_child_in(id, &['Z', 'T', 't'])
    }

    /// Whether the pending SIGCHLD names a helper as its sender. It returns true only once for each helper.
    pub(super) fn was_sent_by_helper(&mut self, id: Tid) -> bool {
        let is_this =
            |(parent, sender): &(Tid, u32)| id.signal_sender().ok() == Some(*sender) && proc::is_thread_of(id, *parent);
        let Some(index) = self.helpers.signals.iter().position(is_this) else { return false };
        self.helpers.signals.remove(index).is_some()
    }

    /// Whether the thread's process has a child, other than a helper, in one of these `/proc` states. A ptrace stop
    /// counts only if job control caused it.
    pub(super) fn has_own_child_in(&self, id: Tid, states: &[char]) -> bool {
        let is_so = |child: &Tid| {
            proc::state(*child)
                .is_some_and(|state| states.contains(&state) && (state != 't' || child.is_stopped_by_job_control()))
        };
        children(id, 0).iter().any(|child| !self.is_helper(*child) && is_so(child))
    }
}

/// Which children a wait is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Any,
    Process(u32),
    /// A process group or a pidfd. Neither can match a helper, which has its own session.
    Other,
}

fn is_wait4(registers: &Registers) -> bool {
    registers.orig_rax.cast_signed() == libc::SYS_wait4
}

/// A wait's options and target.
fn read_wait(registers: &Registers) -> (u64, Target) {
    let [first, second] = [registers.rdi, registers.rsi].map(int);
    match (is_wait4(registers), first) {
        (true, -1) => (registers.rdx, Target::Any),
        (true, 1..) => (registers.rdx, Target::Process(first.cast_unsigned())),
        (true, _) => (registers.rdx, Target::Other),
        (false, _) if first.cast_unsigned() == libc::P_ALL => (registers.r10, Target::Any),
        (false, _) if first.cast_unsigned() == libc::P_PID => (registers.r10, Target::Process(second.cast_unsigned())),
        (false, _) => (registers.r10, Target::Other),
    }
}

/// Rewrites a wait so that it reaps `child`. It keeps the same system call, which the program's own seccomp filter
/// evidently allows.
fn reaping(wait: Registers, child: u32) -> Registers {
    let options = |more: i32| u64::from((libc::__WALL | libc::WNOHANG | more).cast_unsigned());
    if is_wait4(&wait) {
        Registers { rdi: child.into(), rsi: 0, rdx: options(0), r10: 0, ..wait }
    } else {
        Registers { rdi: libc::P_PID.into(), rsi: child.into(), rdx: 0, r10: options(libc::WEXITED), r8: 0, ..wait }
    }
}

/// The children among which a thread's wait looks.
fn children(id: Tid, options: u64) -> Vec<Tid> {
    proc::children(id, !has(options, libc::__WNOTHREAD))
}
