//! Follows the creation of threads and processes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;

use fatewire_paging::Space;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::Tracer;
use super::memory::calls::Call;
use super::thread::{Phase, Thread};
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{has, refuse};

impl Tracer {
    /// One thread of each address space, with the space's count of charged pages, keyed by place. It prefers any thread
    /// to the main one, which may have exited long before its process.
    pub fn spaces(&self) -> BTreeMap<u32, (Tid, &AtomicI64)> {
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
        !self.census.threads.contains_key(&id) || !matches!(self.check_foreign_descriptors(id), Err(Unhandled::Wait))
    }

    /// The traced thread that made this process, if it shares its address space with others.
    pub(super) fn threaded_creator(&self, id: Tid) -> Option<Tid> {
        let creator = self.census.threads.get(&id)?.creator.filter(|creator| !self.control.is_untraced(*creator))?;
        (self.census.images.get(&self.census.threads.get(&creator)?.image?)?.users > 1).then_some(creator)
    }

    pub(super) fn enter_clone3(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        registers: &Registers,
    ) -> Result<Option<Call>, Unhandled> {
        let flags = self.read_kept(id, space, registers.rdi)?;
        let exit_word = self.read_kept(id, space, registers.rdi.saturating_add(16))?;
        // An untraced thread's call cannot be refused. If these cannot be read at all, it makes no child.
        let is_untraced = self.control.is_untraced(id);
        let read = |offset: u64| id.read_word(registers.rdi.saturating_add(offset)).ok().filter(|_| is_untraced);
        let call = match (flags.or_else(|| read(0)), exit_word.or_else(|| read(16))) {
            // Either the arguments cannot be read, or the child would be untraced. `ENOSYS` makes the C library fall
            // back to `clone`, whose arguments are in registers.
            (flags, _) if !is_untraced && flags.is_none_or(|flags| has(flags, libc::CLONE_UNTRACED)) => {
                refuse(id, registers, libc::ENOSYS).map(|()| None)?
            }
            (None, _) if !may_inspect(id) => return Err(to("read a clone's flags")(rustix::io::Errno::PERM)),
            (Some(flags), _) if self.hand_over_before_clone(id, flags) => None,
            (Some(flags), _) if !has(flags, libc::CLONE_VM) => self.enter_fork(id, space)?,
            (Some(flags), Some(word)) if has(flags, libc::CLONE_CHILD_CLEARTID) => {
                Some(Call::Clone { exit_word: word })
            }
            _ => Some(Call::Clone { exit_word: 0 }),
        };
        self.keep_only_exit_word(id);
        Ok(call)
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

    /// Records a thread's `clear_child_tid` address, and keeps its page local. With glibc that page also holds the list
    /// of robust mutexes, which the kernel must be able to read even when the task has failed and no page can be
    /// fetched.
    pub(super) fn set_exit_word(&mut self, id: Tid, address: u64) {
        self.census.thread(id).exit_word = address;
        self.keep_only_exit_word(id);
    }

    /// Registers the thread or process that `id` has just created.
    pub(super) fn claim_child(&mut self, id: Tid) -> Handled {
        let child = id.other()?;
        let (mut place, mut forked) = (self.census.thread(id).image, false);
        let (small, small_exit_word) = self.small_child(id).unzip();
        let exit_word = match self.census.thread(id).phase {
            Phase::Calling(Call::Clone { exit_word }) => exit_word,
            Phase::Calling(Call::Fork) => {
                place = self.adopt_forked_space(id);
                forked = true;
                self.census.thread(id).exit_word
            }
            _ => small_exit_word.unwrap_or(0),
        };
        let phase = Phase::Starting { forked };
        // The child may have been killed and reaped already.
        let exists = child.exists();
        let confinement = self.census.thread(id).confinement.clone();
        let mut new = Thread::new(child, phase);
        if !new.leads_process {
            new.process = self.census.thread(id).process;
            self.note_runtimes_thread(id);
        }
        let &mut Thread { clone_flags, runtime, .. } = self.census.thread(id);
        let signalled = std::mem::take(&mut self.census.thread(id).signalled);
        self.census.threads.insert(child, Thread { confinement, small, runtime, clone_flags, ..new });
        if self.census.thread(child).leads_process {
            self.census.thread(child).creator = Some(id);
            self.census.thread(child).is_guest = place.is_some() && !forked && self.control.is_untraced(id);
            self.helpers.add_process(child);
            // Its parent's process is exiting, and the evictor may have gone. So it is as if that had exited a moment sooner.
            if exists && self.census.thread(child).is_guest && self.census.thread(id).has_finished {
                let _ = child.signal_process(libc::SIGKILL);
            }
            for signal in signalled.iter().filter(|_| exists) {
                let _ = child.signal_process(*signal);
            }
        }
        if let Some(place) = place.filter(|_| forked && exists) {
            self.inherit_shared(id, child, place)?;
        }
        if let Some(place) = place {
            self.join_image(child, place);
        }
        self.set_exit_word(child, exit_word);
        if !exists {
            self.dispatch(child, Stop::Killed(libc::SIGKILL))?;
        }
        self.release(id);
        self.restore_clone_flags(id)?;
        self.resume(id, Resume::Run(0))
    }
}
