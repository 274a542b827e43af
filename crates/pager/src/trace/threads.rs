//! The start and end of threads, and the pages that the kernel touches then without waiting for the pager.

use std::sync::Arc;

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::calls::{Call, has, is_present, refuse, span};
use super::{Handled, Hitch, Phase, Thread, Tracer};
use crate::abi::PAGE;
use crate::space::Space;
use crate::table::State;

/// The most robust mutexes that are brought in for an exiting thread, which is the kernel's own limit.
const ROBUST_LIST_MAX: usize = 2048;

impl Tracer {
    pub(super) fn enter_clone3(
        &mut self,
        id: Tracee,
        space: &Arc<Space>,
        registers: &Registers,
    ) -> Result<Option<Call>, Hitch> {
        let flags = self.read_kept(id, space, registers.rdi)?;
        let exit_word = self.read_kept(id, space, registers.rdi.saturating_add(16))?;
        let call = match (flags, exit_word) {
            // The process forbids inspection, or its child would escape the tracer. Its library falls back to
            // `clone`, whose arguments are in registers.
            _ if flags.is_none_or(|flags| has(flags, libc::CLONE_UNTRACED)) => {
                refuse(id, registers, libc::ENOSYS).map(|()| None)?
            }
            (Some(flags), _) if !has(flags, libc::CLONE_VM) => Some(self.enter_fork(id, space)?),
            (Some(flags), Some(word)) if has(flags, libc::CLONE_CHILD_CLEARTID) => {
                Some(Call::Clone { exit_word: word })
            }
            _ => Some(Call::Clone { exit_word: 0 }),
        };
        self.keep_only_exit_word(id);
        Ok(call)
    }

    /// An exiting thread cannot wait for a page, and the kernel would skip waking its joiner and its mutexes' waiters.
    pub(super) fn prepare_exit(&mut self, id: Tracee, space: &Arc<Space>) -> Handled {
        let exit_word = self.thread(id).exit_word;
        self.read_kept(id, space, exit_word)?;
        let head = id.robust_list().unwrap_or(0);
        let Some(lock_offset) = self.read_kept(id, space, head.saturating_add(8))? else { return Ok(()) };
        let mut link = head;
        for _ in 0..ROBUST_LIST_MAX {
            match self.read_kept(id, space, link)?.map(|next| next & !1) {
                Some(next) if next != head => link = next,
                _ => break,
            }
            self.read_kept(id, space, link.wrapping_add(lock_offset) & !7)?;
        }
        Ok(())
    }

    /// Reads a word of the tenant's without blocking, and keeps its page local. `None` if it cannot be read.
    fn read_kept(&mut self, id: Tracee, space: &Arc<Space>, address: u64) -> Result<Option<u64>, Hitch> {
        for page in span(address, 8) {
            let mut table = space.table();
            let kept = &mut self.thread(id).kept;
            if !kept.contains(&page) {
                kept.push(page);
                table.keep(page);
            }
            let entry = table.get(page);
            match entry.state() {
                State::Resident | State::Pinned => {}
                State::Absent if entry.slot.is_some() => {
                    self.pager.request(space, page);
                    return Err(Hitch::Wait);
                }
                State::Absent if table.mapped.contains(&page) && !is_present(space, page) => return Ok(Some(0)),
                State::Absent => {}
                _ => return Err(Hitch::Wait),
            }
        }
        Ok(id.read_word(address).ok())
    }

    /// With glibc, the page of the exit word also has the list of robust mutexes, which a SIGKILL must find there.
    pub(super) fn set_exit_word(&mut self, id: Tracee, address: u64) {
        self.thread(id).exit_word = address;
        self.keep_only_exit_word(id);
    }

    fn keep_only_exit_word(&mut self, id: Tracee) {
        let Some(space) = self.image(id).map(|image| Arc::clone(&image.space)) else { return };
        let (mut table, thread) = (space.table(), self.thread(id));
        table.keep(thread.exit_word / PAGE);
        std::mem::replace(&mut thread.kept, vec![thread.exit_word / PAGE])
            .into_iter()
            .for_each(|page| table.let_go(page));
    }

    /// The thread has made another.
    pub(super) fn claim_child(&mut self, id: Tracee) -> Handled {
        let child = id.other()?;
        let (mut place, mut forked) = (self.thread(id).image, false);
        let exit_word = match self.thread(id).phase {
            Phase::Calling(Call::Clone { exit_word }) => exit_word,
            Phase::Calling(Call::Fork) => {
                (place, forked) = (self.adopt_newborn(id), true);
                self.thread(id).exit_word
            }
            _ => 0,
        };
        let phase = Phase::Newborn { forked };
        // It may have been killed and collected already.
        let exists = child.exists();
        self.threads.insert(child, Thread::new(child, phase));
        place.inspect(|place| self.join_image(child, *place));
        self.set_exit_word(child, exit_word);
        if !exists {
            self.dispatch(child, Stop::Killed(libc::SIGKILL))?;
        }
        self.release(id);
        self.resume(id, Resume::Run(0))
    }
}
