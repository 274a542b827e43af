//! Holds the exit of a container's first process, its *init*. The manager reaps that, so an exit with the status 0 waits at the entry
//! to its call until the rack has recorded it. See `journal/decisions/holding-a-containers-end.md`.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use super::census::Census;
use crate::calls::filter::{ARCHITECTURE_X86_64, X32_CALLS};
use crate::calls::outcome::{Handled, Unhandled};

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

impl Init {
    /// Call it for each child of runc that makes a thread. The first is init, which may end before runc has named it.
    pub fn propose(&mut self, id: Tid) {
        self.id.get_or_insert(id);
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
        let is_held = |id: &Tid| self.success.is_some_and(|(held, _)| held == *id);
        census.program_threads().all(|(id, thread)| thread.parked.is_some() || thread.has_finished || is_held(id))
    }

    /// Takes note of each new stop of any thread.
    pub(super) fn watch(&mut self, id: Tid, stop: Stop) {
        let Some(init) = self.id else { return };
        match self.success {
            Some((held, Success::Held)) if held == id => self.success = None,
            Some((held, Success::Allowed)) if held == id => self.success = Some((id, Success::Final)),
            _ => {}
        }
        match stop {
            Stop::Exec if id == init => self.leaving.clear(),
            Stop::Exited(_) | Stop::Killed(_) => drop(self.leaving.remove(&id)),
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
}
