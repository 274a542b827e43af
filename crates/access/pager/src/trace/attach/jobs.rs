//! Sends a stopped thread into the stub. Each job's traps are handled in [`super::traps`].

use std::ops::Range;

use fatewire_paging::abi::{area, job};
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::injection::{Injection, Step};
use crate::calls::confinement::place_filter;
use crate::calls::outcome::{Handled, to};
use crate::trace::Tracer;
use crate::trace::thread::Phase;

/// The registers with which the stub begins a job.
pub fn entering(stub: u64, job: u64, registers: Registers) -> Registers {
    const TRAP_AND_DIRECTION_FLAGS: u64 = 0x500;
    // The stack is aligned as if a `call` had just pushed a return address.
    let rsp = stub + if job == job::START_EVICTOR { area::STARTER_STACK } else { area::INJECTED_STACK } - 8;
    Registers { rip: stub, rsp, rdi: job, rsi: stub, eflags: registers.eflags & !TRAP_AND_DIRECTION_FLAGS, ..registers }
}

impl Tracer {
    pub(in crate::trace) fn begin_injection(
        &mut self,
        id: Tid,
        registers: Registers,
        group_stopped: bool,
        step: Step,
    ) -> Handled {
        let (state, signal_mask) = (id.state()?, id.swap_signal_mask(u64::MAX)?);
        let gets_device = match step {
            Step::MapShared => self.census.image(id).is_some_and(|image| !image.space.has_shared_uffd()),
            _ => matches!(step, Step::Bootstrap { .. }),
        };
        self.census.own(id);
        let dispatch = id.suspend_dispatch();
        let injection =
            Injection { registers, state, signal_mask, dispatch, group_stopped, step, gets_device, files: None };
        self.census.thread(id).phase = Phase::InStub(injection.into());
        Ok(())
    }

    /// Runs the thread with these registers, skipping the call at which it is stopped.
    pub(in crate::trace) fn redirect(&mut self, id: Tid, registers: Registers) -> Handled {
        id.set_registers(&Registers { orig_rax: u64::MAX, ..registers })?;
        self.resume(id, Resume::Run(0))
    }

    /// Has a thread install `filter` for its whole process, and then go on with `registers`.
    pub(in crate::trace) fn install_filter(&mut self, id: Tid, registers: Registers, filter: &[u64]) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        let rdx = place_filter(id, space.origin.stub + area::FILTER, filter).map_err(to("place a seccomp filter"))?;
        self.begin_injection(id, registers, false, Step::InstallFilter)?;
        self.redirect(id, Registers { rdx, ..entering(space.origin.stub, job::INSTALL_FILTER, registers) })
    }

    /// Has a thread enable the io_uring that its call is returning, and then go on with `registers`.
    pub(in crate::trace) fn enable_ring(&mut self, id: Tid, registers: Registers) -> Handled {
        let Some(stub) = self.census.image(id).map(|image| image.space.origin.stub) else { return Ok(()) };
        self.begin_injection(id, registers, false, Step::EnableRing)?;
        self.redirect(id, Registers { rdx: registers.rax, ..entering(stub, job::ENABLE_RING, registers) })
    }

    /// Has a thread put anonymous memory in the place of the mapping that it has just made with `call`.
    pub(in crate::trace) fn replace_mapping(&mut self, id: Tid, call: Registers) -> Handled {
        let Some(stub) = self.census.image(id).map(|image| image.space.origin.stub) else { return Ok(()) };
        let flags = call.r10 & u64::from((libc::MAP_NORESERVE | libc::MAP_LOCKED | libc::MAP_STACK).cast_unsigned());
        self.begin_injection(id, call, false, Step::MapAnonymous)?;
        let start = entering(stub, job::MAP_ANONYMOUS, call);
        self.redirect(id, Registers { rdx: call.rax, rcx: call.rsi, r8: call.rdx & 0xFFFF_FFFF | flags << 32, ..start })
    }

    /// Has a thread remove the mapping that it has just made with `call`, and then go on with `registers`.
    pub(in crate::trace) fn remove_mapping(&mut self, id: Tid, call: Registers, registers: Registers) -> Handled {
        let Some(stub) = self.census.image(id).map(|image| image.space.origin.stub) else { return Ok(()) };
        self.begin_injection(id, registers, false, Step::Unmap)?;
        self.redirect(id, Registers { rdx: call.rax, rcx: call.rsi, ..entering(stub, job::UNMAP, call) })
    }

    /// Has a thread find with `advice` where its discard of `pages` stopped, and then go on with `registers`.
    pub(in crate::trace) fn find_refusal(
        &mut self,
        id: Tid,
        registers: Registers,
        pages: Range<u64>,
        advice: u64,
    ) -> Handled {
        let Some(stub) = self.census.image(id).map(|image| image.space.origin.stub) else { return Ok(()) };
        self.begin_injection(id, registers, false, Step::FindRefusal(pages.clone()))?;
        let start = entering(stub, job::FIND_REFUSAL, registers);
        self.redirect(id, Registers { rdx: pages.start, rcx: pages.end, r8: advice, ..start })
    }

    /// Makes a thread run the stub to create a shared mapping of a descriptor that the pager sends. If that fails, the
    /// thread continues with `registers`.
    pub(in crate::trace) fn begin_mapping(&mut self, id: Tid, registers: Registers) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        self.begin_injection(id, registers, false, Step::MapShared)?;
        let needs_uffd = !space.has_shared_uffd();
        self.redirect(
            id,
            Registers { rdx: needs_uffd.into(), ..entering(space.origin.stub, job::MAP_SHARED, registers) },
        )
    }
}
