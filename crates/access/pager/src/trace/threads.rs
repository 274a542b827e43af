//! Follows the creation of threads and processes.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicI64;

use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;

use super::Tracer;
use super::thread::{Phase, Thread};
use crate::calls::outcome::{Handled, Unhandled};

impl Tracer {
    /// One thread of each address space, with the space's count of charged pages, keyed by place. It prefers any thread
    /// to the main one, which may have exited long before its process.
    pub fn spaces(&mut self) -> BTreeMap<u32, (Tid, &AtomicI64)> {
        // Pages that are only in the tally would count again, as overhead.
        self.collect_all();
        let mut spaces = BTreeMap::new();
        for (id, thread) in &self.census.threads {
            if let Some(image) = thread.image.and_then(|place| self.census.images.get(&place))
                && !(thread.leads_process && spaces.contains_key(&image.space.place))
            {
                spaces.insert(image.space.place, (*id, image.space.local_pages()));
            } else if let Some(small) = thread.small.as_ref().filter(|_| thread.leads_process) {
                spaces.insert(self.pager.places + id.0.cast_unsigned(), (*id, &small.pages));
            }
        }
        spaces
    }

    /// Starts to trace a process from outside, which will install the task's filter and become runc, as the first one does.
    pub fn take_in(&mut self, id: Tid) -> std::io::Result<()> {
        id.seize()?;
        self.census.threads.insert(id, Thread::new(id, Phase::Running));
        self.census.expect_runtime(id);
        // At that stop it is frozen or killed with the others, or listed with the guard.
        id.interrupt()
    }

    /// Checks the descriptors that such a process has brought, and returns whether it may go on.
    pub fn has_checked_newcomer(&mut self, id: Tid) -> bool {
        !self.census.threads.contains_key(&id)
            || !matches!(self.scans.check_foreign_descriptors(&mut self.census, &self.pager, id), Err(Unhandled::Wait))
    }

    /// The traced thread that made this process, if it shares its address space with others.
    pub(super) fn threaded_creator(&self, id: Tid) -> Option<Tid> {
        let creator = self.census.threads.get(&id)?.creator.filter(|creator| !self.control.is_untraced(*creator))?;
        (self.census.images.get(&self.census.threads.get(&creator)?.image?)?.users > 1).then_some(creator)
    }

    /// Handles the entry to a `clone` with `CLONE_UNTRACED`, by calling `enter` with that flag cleared. With no tracer,
    /// the seccomp filter would fail every memory call of the new thread.
    pub(super) fn enter_untraced_clone(
        &mut self,
        id: Tid,
        call: Registers,
        enter: impl FnOnce(&mut Self) -> Handled,
    ) -> Handled {
        if self.control.is_untraced(id) {
            return enter(self);
        }
        id.set_registers(&Registers { rdi: call.rdi & !u64::from(libc::CLONE_UNTRACED.cast_unsigned()), ..call })?;
        if let Err(unhandled) = enter(self) {
            id.set_registers(&call)?;
            return Err(unhandled);
        }
        // A call that has been refused makes no further stop.
        let thread = self.census.thread(id);
        thread.clone_flags = (thread.is_unpaged() || matches!(thread.phase, Phase::Calling(_))).then_some(call.rdi);
        Ok(())
    }

    /// Gives a thread back the flags of its `clone`, since a system call keeps the registers of its arguments.
    pub(super) fn restore_clone_flags(&mut self, id: Tid) -> Handled {
        let Some(rdi) = self.census.thread(id).clone_flags.take() else { return Ok(()) };
        Ok(id.set_registers(&Registers { rdi, ..id.registers()? })?)
    }
}
