//! Decides when an address space needs an evictor, and has one of its threads start that.

use std::time::Duration;

use fatewire_paging::abi::{LAUNCHER_FLAGS, THREADS, UNTRACED, job};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::injection::Step;
use super::jobs::entering;
use super::share::share_before_evictor;
use crate::calls::obstacle::Obstacle;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::passing::take_descriptor;
use crate::calls::registers::{again, is_restarting};
use crate::trace::Tracer;
use crate::trace::census::Census;
use crate::trace::control::Control;
use crate::trace::gate::Errand;
use crate::trace::thread::{Phase, Thread};

/// The longest that an exec and the start of an evictor wait for each other. Either may be waiting for a FUSE server that
/// needs the other's thread.
const LAUNCH_WAIT_MAX: Duration = Duration::from_secs(5);

impl Tracer {
    /// Resumes a thread that is not inside a system call. If its space has grown enough to need an evictor, the thread
    /// starts one first.
    pub(in crate::trace) fn go_on(&mut self, id: Tid, group_stopped: bool) -> Handled {
        if self.copy_tables(id, group_stopped)? {
            return Ok(());
        }
        let how = if group_stopped { Resume::Listen } else { Resume::Run(0) };
        let lacks_evictor = self.census.image(id).is_some_and(|image| !image.has_had_evictor);
        let share = if lacks_evictor { share_before_evictor(&self.census, &self.pager) } else { 0 };
        let place = self.census.threads[&id].image.filter(|_| lacks_evictor);
        let Some(image) = place.and_then(|place| self.census.images.get_mut(&place)) else {
            return self.resume(id, how);
        };
        // Do not inject into a thread whose call is to be restarted. The restart happens only if the thread returns
        // through the kernel's signal handling.
        let registers = id.registers()?;
        if image.owner.is_some() || is_restarting(&registers) {
            return self.resume(id, how);
        }
        let mapped = image.space.mapped_pages();
        self.census.unevictable -= std::mem::take(&mut image.unevictable);
        if self.census.unevictable + self.pager.small_pages() + mapped <= share {
            image.unevictable = mapped;
            self.census.unevictable += mapped;
            return self.resume(id, how);
        }
        if !self.control.is_untraced(id) {
            return self.start_evictor(id, registers, group_stopped);
        } else if self.borrow(id, Errand::GoOn) {
            return Ok(());
        }
        // Its next memory call tries again.
        self.census.image(id).into_iter().for_each(|image| image.space.begin_evicting(&self.pager));
        self.notices.explain(id, &obstacle_to_borrowing(id));
        self.resume(id, how)
    }

    /// Has a thread start its space's evictor, and then go on with `registers`.
    pub(in crate::trace) fn start_evictor(&mut self, id: Tid, registers: Registers, group_stopped: bool) -> Handled {
        let Some(image) = self.census.threads[&id].image.and_then(|place| self.census.images.get_mut(&place)) else {
            return Ok(());
        };
        self.census.unevictable -= std::mem::take(&mut image.unevictable);
        image.has_had_evictor = true;
        let stub = image.space.origin.stub;
        self.begin_injection(id, registers, group_stopped, Step::StartEvictor(self.control.clock.now()))?;
        if let Some(obstacle) = obstacle_to_evicting(&self.census, id) {
            return self.end_job(id, Some(obstacle));
        }
        let forbids_threads = self.census.threads[&id].confinement.forbids_threads;
        if let Some(image) = self.census.image(id) {
            image.space.forbid_evictor_threads(forbids_threads);
            // Let other threads make traced calls meanwhile. The launcher closes its copies of the descriptors, which
            // can block on a FUSE file system that one of those threads serves.
            image.owner = None;
        }
        // The launcher has its copies before it is reported.
        hold_closes(&mut self.census, &self.control, id);
        if self.census.has_exec_in_space(id) {
            // It waits at that stop.
            id.interrupt()?;
        }
        self.redirect(id, entering(stub, job::START_EVICTOR, registers))
    }

    /// Starts the evictor before a call after which that would go wrong: the evictor would become the process's own
    /// child, or pid 1 of a new namespace.
    pub(in crate::trace) fn start_evictor_first(&mut self, id: Tid) -> Handled {
        if may_start_evictor(&mut self.census, id)? {
            return self.start_evictor(id, again(id.registers()?), false);
        }
        self.resume(id, Resume::Run(0))
    }

    /// Records the thread that an evictor has made. No cgroup limits those while its program is frozen.
    pub(in crate::trace) fn add_evictor_thread(&mut self, id: Tid, place: u32) -> Handled {
        let thread = id.other()?;
        if thread.exists() {
            self.census.threads.insert(thread, Thread::new(thread, Phase::Evictor(place)));
        }
        if proc::threads(id).len() > THREADS { self.punish(id) } else { Ok(id.resume(Resume::Run(0))?) }
    }

    /// Handles a stop of an evictor's launcher. The launcher confines itself, hands over the evictor's channel, and then spawns
    /// the evictor.
    pub(in crate::trace) fn follow_launcher(&mut self, id: Tid, stop: Stop) -> Handled {
        match stop {
            Stop::Signal(signal) if signal == libc::SIGSYS || id.has_faulted() => id.signal_process(libc::SIGKILL)?,
            Stop::CallExit => self.census.thread(id).confinement.is_evictors = id.registers()?.rax == 0,
            Stop::CallEntry | Stop::Spawned if !self.census.thread(id).confinement.is_evictors => {
                if stop == Stop::Spawned {
                    let _ = id.other()?.signal_process(libc::SIGKILL);
                }
                return self.punish(id);
            }
            // If this fails, as for a process that forbids inspection, the evictor finds its channel closed and exits.
            Stop::CallEntry => {
                self.census.image(id).into_iter().for_each(|image| image.launched = None);
                if let (Ok(channel), Some(image)) = (take_descriptor(id, id.registers()?.rsi), self.census.image(id)) {
                    image.space.connect_evictor(channel);
                }
            }
            Stop::Spawned => {
                let evictor = id.other()?;
                if let Some(place) = self.census.thread(id).image.filter(|_| evictor.exists()) {
                    self.census.threads.insert(evictor, Thread::new(evictor, Phase::Evictor(place)));
                    self.helpers.add_evictor(evictor, id);
                    self.census.images[&place].space.evictor_started(evictor);
                }
            }
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }
}

/// The longest that a close waits for an evictor's launcher, which holds some of the files for a moment as it drops them.
/// The launcher may in turn be waiting for a FUSE server that has to close a file.
const LAUNCHER_WAIT: Duration = Duration::from_millis(500);

pub fn obstacle_to_borrowing(id: Tid) -> Obstacle {
    if proc::tracer(id).is_some_and(|tracer| tracer != 0) { Obstacle::Debugged } else { Obstacle::Uninspectable }
}

/// Any reason, known in advance, why this thread cannot start an evictor.
pub fn obstacle_to_evicting(census: &Census, id: Tid) -> Option<Obstacle> {
    let elsewhere = || proc::sends_children_elsewhere(id).then_some(Obstacle::OtherNamespace);
    census.threads[&id].confinement.against_evicting().or_else(elsewhere)
}

/// Whether the thread's space lacks an evictor, and the thread could start one now.
pub fn may_start_evictor(census: &mut Census, id: Tid) -> Result<bool, Unhandled> {
    let is_launching = census.is_launching(id);
    match census.image(id) {
        None => Ok(false),
        Some(image) if is_launching || image.owner.is_some_and(|owner| owner != id) => Err(Unhandled::Wait),
        Some(image) => Ok(!image.has_had_evictor && obstacle_to_evicting(census, id).is_none()),
    }
}

/// Whether this is a launcher whose maker was killed before it could report it. It keeps that process's descriptors open.
pub fn is_lost_launcher(census: &Census, id: Tid) -> bool {
    census.threads.get(&id).is_some_and(|it| matches!(it.phase, Phase::Unclaimed(_)))
        && id.registers().is_ok_and(|now| (now.rdi, now.r9) == (LAUNCHER_FLAGS, UNTRACED.into()))
        && !census.threads.iter().any(|(other, thread)| thread.phase.is_starting_evictor() && !proc::is_dying(*other))
}

/// Whether an exiting thread has made a launcher that still has its descriptors. Its parent must find those closed.
pub fn leaves_launcher(census: &mut Census, control: &Control, id: Tid) -> bool {
    let lives = |child: Tid| proc::is_clone_child(child) && !matches!(proc::state(child), None | Some('Z' | 'X'));
    census.threads.get(&id).is_some_and(|it| it.phase.is_starting_evictor())
        && !control.dying
        && has_launcher_copies(census, control, id)
        && proc::children(id, false).into_iter().any(lives)
}

/// Makes an exec wait for the start of an evictor, or that for an exec. The exec would kill the thread that has to reap
/// the launcher, and the new program would have it for a child.
pub fn keep_exec_from_launch(census: &Census, control: &Control, id: Tid) -> Handled {
    let is_early = census.launching_since(id).is_some_and(|since| control.clock.since(since) < LAUNCH_WAIT_MAX);
    if is_early { Err(Unhandled::Wait) } else { Ok(()) }
}

/// Keeps the other threads from closing a descriptor, or from going on after that, while a launcher may have copies.
pub fn hold_closes(census: &mut Census, control: &Control, starter: Tid) {
    let now = control.clock.now();
    census.image(starter).into_iter().for_each(|image| image.launched = Some(now));
    control.summon_beside_launcher(starter);
}

/// Whether an evictor's launcher may have copies of the thread's descriptors, which would keep a closed file open.
pub fn has_launcher_copies(census: &mut Census, control: &Control, id: Tid) -> bool {
    let launched = census.image(id).and_then(|image| image.launched);
    launched.is_some_and(|when| control.clock.since(when) < LAUNCHER_WAIT)
}
