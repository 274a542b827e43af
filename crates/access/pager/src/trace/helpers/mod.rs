//! Hides the pager's *helpers*, which are evictors and the processes that launch them, from the program's `wait` calls
//! and SIGCHLD.
//!
//! An evictor is an orphan. If one of the program's processes is a subreaper or pid 1 of a namespace, the kernel makes
//! the evictor its child. The tracer then enforces three rules:
//!
//! - A wait that only helpers could satisfy fails with `ECHILD`.
//! - An exiting helper is kept in its exit stop until none of its parent's threads is in a wait.
//! - The parent's next wait first reaps that helper, and is then restarted. A parent that sleeps in another call does not put that off.

pub mod broadcast;
mod dismissal;
pub mod kill;
pub mod reapers;
pub mod waits;
mod zombies;

use std::collections::VecDeque;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Stop, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::{HashMap, HashSet};

use self::reapers::ReaperPause;
use super::census::Census;
use super::clock::Moment;
use super::control::Control;
use super::thread::Phase;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::has;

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
    reaper_pause: Option<ReaperPause>,
    /// The evictors that have ended, each after its reaper, which has not been made to collect it yet.
    unreaped: Vec<(Tid, Tid)>,
    /// The spaces whose evictors have been killed, and when.
    lost_evictors: Vec<(u32, Moment)>,
    /// The evictors that [`Helpers::begin_teardown`] has killed, until they have gone.
    first_to_go: HashSet<Tid>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HelperState {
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

    pub fn is_helper(&self, census: &Census, id: Tid) -> bool {
        match census.threads.get(&id) {
            Some(thread) => matches!(thread.phase, Phase::Evictor(_) | Phase::Launcher),
            None => self.children.contains_key(&id),
        }
    }

    /// Updates the record of helpers at any thread's stop, before the stop is handled.
    pub(super) fn watch_helpers(&mut self, census: &Census, control: &Control, id: Tid, stop: Stop) -> Handled {
        let has_waited = self.waiters.remove(&id).flatten().is_some();
        let has_ended = matches!(stop, Stop::Exited(_) | Stop::Killed(_));
        if stop == Stop::Exec {
            self.clone_children.remove(&id);
        }
        match self.children.get(&id) {
            // A new thread has been given the id of a helper that was reaped.
            Some(HelperState::Zombie) => drop(self.children.remove(&id)),
            Some(_) if stop == Stop::Exiting => {
                self.children.insert(id, HelperState::Exiting);
                if self.interrupt_waits_of_parent(census, id) {
                    return Err(Unhandled::Wait);
                }
                if let Some(reaper) = adopter(census, id).filter(|_| self.is_evictor(id)) {
                    self.pause_reaper(census, control, reaper, id)?;
                }
            }
            Some(_) if has_ended => self.note_end_of_helper(census, id),
            _ => {}
        }
        if has_waited || has_ended {
            // Interrupt each wait that now has only helpers left to wait for. The kernel would leave it blocked for as
            // long as they live, where it should fail with `ECHILD`.
            for (waiter, options) in &self.waiters {
                if options.is_some_and(|options| !self.has_own_child(census, &children(*waiter, options), options)) {
                    let _ = waiter.interrupt();
                }
            }
        }
        Ok(())
    }

    /// Interrupts the waits of a helper's parent, so that they restart. Returns whether any may still be in progress.
    fn interrupt_waits_of_parent(&self, census: &Census, helper: Tid) -> bool {
        let Some(parent) = adopter(census, helper) else { return false };
        let is_its_thread = |id: &&Tid| {
            **id == parent
                || (census.threads.get(id).is_some_and(|thread| !thread.leads_process)
                    && proc::is_thread_of(**id, parent))
        };
        // Skip threads that are exiting. Pid 1 of a namespace does not report its exit until every helper in it has
        // gone, so waiting for it would deadlock.
        let waiters = self.waiters.keys().filter(is_its_thread).filter(|id| !census.is_leaving(**id));
        waiters.filter(|id| id.interrupt().is_ok()).count() > 0
    }

    fn note_end_of_helper(&mut self, census: &Census, id: Tid) {
        if let Some(evictor) = self.launched.remove(&id) {
            if adopter(census, evictor).is_some() {
                self.interrupt_waits_of_parent(census, evictor);
            } else {
                self.children.remove(&evictor);
            }
        } else if let (Some(parent), Some(known_as)) = (adopter(census, id), proc::namespace_ids(id).pop()) {
            self.signals.truncate(SIGNALS_MAX - 1);
            self.signals.push_front((parent, known_as));
            self.unreaped.extend(self.evictors.contains(&id).then_some((parent, id)));
        }
        self.children.insert(id, HelperState::Zombie);
        self.forget_reaped_helpers();
    }

    pub(super) fn forget_reaped_helpers(&mut self) {
        self.children.retain(|id, state| *state != HelperState::Zombie || proc::state(*id) == Some('Z'));
    }

    /// Whether a wait with these options could return one of these children that is not a helper.
    fn has_own_child(&self, census: &Census, children: &[Tid], options: u64) -> bool {
        // A clone child that has been reparented signals SIGCHLD like any other, so check again.
        let is_clone = |child: &Tid| {
            self.clone_children.contains(child) && (census.is_execing(*child) || proc::is_clone_child(*child))
        };
        let is_eligible = |child: &Tid| has(options, libc::__WALL) || is_clone(child) == has(options, libc::__WCLONE);
        children.iter().any(|child| !self.is_helper(census, *child) && is_eligible(child))
    }

    /// Whether the SIGCHLD that a thread is about to receive is only about a helper.
    pub(super) fn is_signal_from_helper(&mut self, census: &Census, id: Tid) -> bool {
        // A SIGCHLD from a real child that has exited or stopped may have merged with the helper's.
        self.was_sent_by_helper(id) && !self.has_own_child_in(census, id, &['Z', 'T', 't'])
    }

    /// Whether the pending SIGCHLD names a helper as its sender. It returns true only once for each helper.
    pub(super) fn was_sent_by_helper(&mut self, id: Tid) -> bool {
        let is_this =
            |(parent, sender): &(Tid, u32)| id.signal_sender().ok() == Some(*sender) && proc::is_thread_of(id, *parent);
        let Some(index) = self.signals.iter().position(is_this) else { return false };
        self.signals.remove(index).is_some()
    }

    /// Whether the thread's process has a child, other than a helper, in one of these `/proc` states. A ptrace stop
    /// counts only if job control caused it.
    pub(super) fn has_own_child_in(&self, census: &Census, id: Tid, states: &[char]) -> bool {
        let is_so = |child: &Tid| {
            proc::state(*child)
                .is_some_and(|state| states.contains(&state) && (state != 't' || child.is_stopped_by_job_control()))
        };
        children(id, 0).iter().any(|child| !self.is_helper(census, *child) && is_so(child))
    }
}

/// The children among which a thread's wait looks.
pub fn children(id: Tid, options: u64) -> Vec<Tid> {
    proc::children(id, !has(options, libc::__WNOTHREAD))
}

/// The helper's parent, if that is a process of the program.
fn adopter(census: &Census, helper: Tid) -> Option<Tid> {
    proc::parent(helper).filter(|parent| census.threads.contains_key(parent))
}
