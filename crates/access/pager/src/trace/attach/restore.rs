//! Ends a job of the stub, and gives the thread its own state back.

use std::io;

use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::injection::Step;
use super::state::ForcedAttach;
use crate::calls::obstacle::Obstacle;
use crate::calls::outcome::Handled;
use crate::trace::Tracer;
use crate::trace::thread::Phase;

/// Replaces a process's limit on open files, and returns the former one.
pub fn set_files(id: Tid, limit: Rlimit) -> io::Result<Rlimit> {
    Ok(prlimit(Some(Pid::from_raw(id.0).ok_or(io::ErrorKind::NotFound)?), Resource::Nofile, limit)?)
}

impl Tracer {
    /// Ends a stub job that failed with `obstacle`, or ends the job of starting an evictor, whatever its result.
    pub(in crate::trace) fn end_job(&mut self, id: Tid, obstacle: Option<Obstacle>) -> Handled {
        let Phase::InStub(injection) = &self.census.thread(id).phase else { return Ok(()) };
        match &injection.step {
            Step::Bootstrap { code, layout } => id.swap_word(layout.vdso, *code).map(drop)?,
            Step::Widen { widening, .. } => widening.restore_memory(id)?,
            _ => {}
        }
        if let Some(image) = self.census.image(id) {
            image.launched = None;
            image.space.begin_evicting(&self.pager);
            if let Some(obstacle) = obstacle {
                self.notices.explain(id, &obstacle);
            }
        } else if let Some(obstacle) = obstacle {
            self.leave_unpaged(id, &obstacle);
        }
        self.helpers.forget_reaped_helpers();
        self.restore_thread(id, false)
    }

    pub(in crate::trace) fn restore_thread(&mut self, id: Tid, may_need_evictor: bool) -> Handled {
        if !matches!(self.census.thread(id).phase, Phase::InStub(_)) {
            return Ok(());
        }
        self.end_injection(id)?;
        if may_need_evictor { self.go_on(id, false) } else { self.resume(id, Resume::Run(0)) }
    }

    /// Gives a thread its own state back, and leaves it stopped.
    pub(in crate::trace) fn end_injection(&mut self, id: Tid) -> Handled {
        let Phase::InStub(injection) = &self.census.thread(id).phase else { return Ok(()) };
        id.set_state(&injection.state)?;
        id.set_registers(&Registers { orig_rax: u64::MAX, ..injection.registers })?;
        id.swap_signal_mask(injection.signal_mask)?;
        injection.dispatch.map(|dispatch| id.set_dispatch(dispatch)).transpose()?;
        if let Some([former, lifted]) = injection.files {
            // Restore the limit, unless another process has changed it meanwhile. In that case keep that process's
            // value.
            if let Ok(found) = set_files(id, former)
                && found != lifted
            {
                let _ = set_files(id, found);
            }
        }
        if injection.group_stopped || matches!(self.census.thread(id).forced_attach, Some(ForcedAttach::Taken(..))) {
            id.interrupt()?;
        }
        self.release(id);
        Ok(())
    }

    pub(in crate::trace) fn end_mapping(&mut self, id: Tid, registers: Registers) -> Handled {
        if let Phase::InStub(injection) = &mut self.census.thread(id).phase {
            injection.registers = registers;
        }
        self.restore_thread(id, false)
    }
}
