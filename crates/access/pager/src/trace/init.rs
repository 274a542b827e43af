//! Holds the ends in a container, so that nobody learns of one too early.
//!
//! - The manager reaps the container's first process, its *init*. So an exit with the status 0 waits at the entry to its call
//!   until the rack has recorded it.
//! - The kernel *spares* pid 1 from a signal that it does not handle, so a script would go on from the steps that the rack's
//!   signal has killed. Its death would leave the others no time to save their work, and it may be relaying their output. So it
//!   runs on, and its children stay in their exit stops, with their descriptors open.
//!
//! See `journal/decisions/holding-a-containers-end.md`.

use std::time::Duration;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use super::census::Census;
use super::clock::Moment;
use super::control::Control;
use super::thread::{Phase, Thread};
use crate::calls::filter::{ARCHITECTURE_X86_64, X32_CALLS};
use crate::calls::outcome::{Handled, Unhandled};

/// How long an init that blocks the rack's signal is kept from its children's ends. A shell blocks all while it starts one.
const BLOCKING_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Init {
    id: Option<Tid>,
    /// Whether an exit with 0 must wait for [`Init::allow_success`].
    pub holds_success: bool,
    success: Option<(Tid, Success)>,
    /// Its threads that have been let into the call that ends only a thread.
    leaving: HashSet<Tid>,
    /// The status with which it exits, whichever it asks for.
    pub forced_status: Option<u8>,
    /// The signals that the rack has sent to it and that it has yet to take, and when.
    asked: Vec<(i32, Moment)>,
    /// The one of those that would have killed it, if it were not pid 1.
    spared_from: Option<i32>,
    /// The threads that are kept in their exit stops.
    kept: HashSet<Tid>,
}

/// How far an exit with 0 has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Success {
    Held,
    Allowed,
    /// The status can no longer change.
    Final,
}

/// The numbers of the calls that end a thread and a process, and the register with their status.
fn exits(architecture: u32, number: i64) -> ([i64; 2], fn(&mut Registers) -> &mut u64) {
    let x32 = number & i64::from(X32_CALLS);
    match architecture {
        ARCHITECTURE_X86_64 => ([libc::SYS_exit | x32, libc::SYS_exit_group | x32], |call| &mut call.rdi),
        _ => ([1, 252], |call| &mut call.rbx),
    }
}

/// Whether an exiting thread is the last of its process that has anything left to do.
fn ends_process(census: &Census, id: Tid) -> bool {
    let threads = proc::threads(id);
    // An exec waits for the threads that it has killed.
    threads.iter().all(|other| !census.is_execing(*other) && proc::is_dying(*other))
}

impl Init {
    /// Call it for each child of runc that makes a thread. The first is init, which may end before runc has named it.
    pub fn propose(&mut self, id: Tid) {
        self.id.get_or_insert(id);
    }

    /// Call it just before init gets a signal of the rack's.
    pub fn ask(&mut self, control: &Control, signal: i32) {
        self.asked.extend(self.id.filter(|id| proc::leads_namespace(*id)).map(|_| (signal, control.clock.now())));
    }

    pub fn success(&self) -> Option<Success> {
        self.success.map(|(_, success)| success)
    }

    /// Lets a held exit go on, even in a frozen program.
    pub fn allow_success(&mut self) {
        self.success.iter_mut().filter(|(_, it)| *it == Success::Held).for_each(|(_, it)| *it = Success::Allowed);
    }

    /// Whether every other thread of a frozen program has come to its stop, and so has the pages that its end needs.
    pub fn is_rest_parked(&self, census: &Census) -> bool {
        let is_still = |id: &Tid| self.kept.contains(id) || self.success.is_some_and(|(held, _)| held == *id);
        census.program_threads().all(|(id, thread)| thread.parked.is_some() || thread.has_finished || is_still(id))
    }

    /// The signal that init was spared from, once it has nobody left to wait for.
    pub fn due_death(&self, census: &Census) -> Option<i32> {
        let is_over = |(id, thread): (&Tid, &Thread)| {
            Some(thread.process) == self.id
                || thread.runtime.is_some()
                || (thread.has_finished && proc::is_dying(*id))
                || matches!(thread.phase, Phase::Launcher)
                || self.kept.contains(id)
        };
        self.spared_from.filter(|_| census.program_threads().all(is_over))
    }

    /// Takes note of each new stop of any thread.
    pub(super) fn watch(&mut self, id: Tid, stop: Stop) {
        let Some(init) = self.id else { return };
        self.kept.remove(&id);
        match self.success {
            Some((held, Success::Held)) if held == id => self.success = None,
            Some((held, Success::Allowed)) if held == id => self.success = Some((id, Success::Final)),
            _ => {}
        }
        match stop {
            Stop::Exec if id == init => self.leaving.clear(),
            Stop::Exited(_) | Stop::Killed(_) => drop(self.leaving.remove(&id)),
            // Only the rack's own copy counts, and not one that a handler raises later.
            Stop::Signal(signal) if self.asked.iter().any(|it| it.0 == signal) && id.belongs_to(init) => {
                self.asked.retain(|it| it.0 != signal);
                self.spared_from = self.spared_from.or(proc::leaves_to_default(id, signal).then_some(signal));
            }
            _ => {}
        }
    }

    /// Handles the entry to any call. Returns `None` if the usual handler must.
    pub(super) fn enter_exit(&mut self, census: &Census, id: Tid, architecture: u32, number: i64) -> Option<Handled> {
        let ([of_thread, of_process], status) = exits(architecture, number);
        let init =
            self.id.filter(|init| [of_thread, of_process].contains(&number) && census.threads[&id].process == *init)?;
        let mut call = id.registers().ok()?;
        if let Some(forced) = self.forced_status {
            *status(&mut call) = forced.into();
            self.success = None;
            return id.set_registers(&call).err().map(|error| Err(error.into()));
        }
        let stays = |other: &Tid| *other != id && !self.leaving.contains(other);
        if number == of_thread && proc::threads(init).iter().any(stays) {
            self.leaving.insert(id);
            return None;
        } else if !self.holds_success || status(&mut call).to_le_bytes()[0] != 0 {
            return None;
        } else if *self.success.get_or_insert((id, Success::Held)) != (id, Success::Allowed) {
            return Some(Err(Unhandled::Wait));
        }
        // A thread that was leaving may have been frozen first.
        call.orig_rax = of_process.cast_unsigned();
        Some(id.set_registers(&call).and_then(|()| id.resume_unless_killed(Resume::Run(0))).map_err(Into::into))
    }

    /// Whether a thread must stay in its exit stop, since init may have been spared.
    pub(super) fn hides_end(&mut self, census: &Census, control: &Control, id: Tid) -> bool {
        let Some(init) = self.id.filter(|_| self.spared_from.is_some() || !self.asked.is_empty()) else { return false };
        let threads = proc::threads(init);
        // A signal leaves the queue before its thread stops for it.
        let is_on_its_way = |&(signal, since): &(i32, Moment)| {
            let is_pending = proc::is_pending_for_process(init, signal);
            let is_taken = || threads.iter().any(|thread| thread.is_stopped_for(signal));
            proc::leaves_to_default(init, signal)
                && (if is_pending { control.clock.since(since) < BLOCKING_MAX } else { is_taken() })
        };
        let hides = !control.dying
            && census.threads.get(&id).is_some_and(|it| !matches!(it.phase, Phase::Evictor(_) | Phase::Launcher))
            && proc::parent(id) == Some(init)
            && (self.spared_from.is_some() || self.asked.iter().any(is_on_its_way))
            && !threads.iter().all(|thread| proc::is_dying(*thread))
            && ends_process(census, id);
        self.kept.retain(|kept| *kept != id);
        self.kept.extend(hides.then_some(id));
        hides
    }
}
