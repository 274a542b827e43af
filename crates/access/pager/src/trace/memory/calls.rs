//! Handles the entry to and exit from system calls that create, move or copy memory. Only one such call runs at a time
//! in each address space.

use std::sync::Arc;

use fatewire_gate::calls::FUTEX_OPERATION;
use fatewire_paging::abi::PAGE;
use fatewire_paging::{Backing, Space};
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::call::Call;
use crate::calls::filter::FUTEX_WRITES;
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{has, int, refuse, result_of, span};
use crate::trace::Tracer;
use crate::trace::attach::evictor::keep_exec_from_launch;
use crate::trace::census::is_full;
use crate::trace::file_io::rings::enter_taking_descriptor;
use crate::trace::thread::Phase;

impl Tracer {
    pub(in crate::trace) fn enter_call(&mut self, id: Tid) -> Handled {
        let Some(image) = self.census.image(id) else { return self.resume(id, Resume::Run(0)) };
        if image.owner.is_some_and(|owner| owner != id) {
            return self.wait_for_turn(id);
        }
        let space = Arc::clone(&image.space);
        let mut registers = id.registers()?;
        let given = (registers.rdi, registers.rdx, registers.r10);
        let call = match registers.orig_rax.cast_signed() {
            libc::SYS_mmap => Some(self.enter_mmap(id, &space, &mut registers)?),
            libc::SYS_brk => Some(Call::Break),
            libc::SYS_mremap => Some(self.enter_mremap(id, &space, &registers)?),
            // Wait for evictions in progress. One that was ordered for an earlier mapping at these addresses could take
            // pages from this one once it is read-only.
            libc::SYS_mprotect | libc::SYS_pkey_mprotect => {
                self.census.pause_eviction(id, &space)?;
                space.update().map(|_| Some(Call::Protect))?
            }
            libc::SYS_madvise => self.enter_madvise(id, &space, &mut registers)?,
            libc::SYS_process_madvise => self.enter_process_madvise(id, &space, &mut registers)?,
            libc::SYS_open | libc::SYS_openat | libc::SYS_openat2 | libc::SYS_open_by_handle_at => Some(Call::Open),
            libc::SYS_pidfd_getfd => enter_taking_descriptor(id, &registers)?,
            libc::SYS_fcntl => self.scans.check_direct_descriptor(&self.pager, id, registers.rdi).map(|()| None)?,
            libc::SYS_lseek | libc::SYS_pread64 | libc::SYS_pwrite64 => self.enter_memory_file(id, &registers)?,
            libc::SYS_preadv | libc::SYS_pwritev | libc::SYS_preadv2 | libc::SYS_pwritev2 => {
                self.enter_memory_file(id, &registers)?
            }
            libc::SYS_io_uring_setup => self.enter_ring_setup(id, &space, &registers)?,
            libc::SYS_fork => self.enter_fork(id, &space)?,
            libc::SYS_clone => {
                let exit_word = if has(registers.rdi, libc::CLONE_CHILD_CLEARTID) { registers.r10 } else { 0 };
                if has(registers.rdi, libc::CLONE_VM) {
                    Some(Call::Clone { exit_word })
                } else {
                    self.enter_fork(id, &space)?
                }
            }
            libc::SYS_vfork => Some(Call::Clone { exit_word: 0 }),
            libc::SYS_execve | libc::SYS_execveat => {
                keep_exec_from_launch(&self.census, &self.control, id)?;
                self.prepare_exit(id, &space).map(|()| Some(Call::Exec))?
            }
            libc::SYS_clone3 => self.enter_clone3(id, &space, &registers)?,
            libc::SYS_prctl if int(registers.rdi) == libc::PR_SET_MM => Some(Call::Title),
            libc::SYS_mlockall => {
                if let Some(image) = self.census.image(id) {
                    image.locks_new_mappings |= has(registers.rdi, libc::MCL_FUTURE);
                }
                None
            }
            libc::SYS_io_uring_register => self.enter_ring_register(id, &registers).map(|()| None)?,
            libc::SYS_set_tid_address => {
                self.set_exit_word(id, registers.rdi);
                None
            }
            libc::SYS_exit => self.prepare_exit(id, &space).map(|()| None)?,
            _ => None,
        };
        if (registers.rdi, registers.rdx, registers.r10) != given {
            id.set_registers(&registers)?;
        }
        let Some(call) = call else {
            self.release(id);
            return self.resume(id, Resume::Run(0));
        };
        if call.is_exclusive() {
            self.census.own(id);
        }
        if let Call::Fork | Call::Remap(_) = call {
            self.require_sole_reshaper(id);
        }
        self.census.thread(id).phase = Phase::Calling(call);
        self.resume(id, Resume::UntilCallExit)
    }

    pub(in crate::trace) fn enter_fork(&mut self, id: Tid, space: &Arc<Space>) -> Result<Option<Call>, Unhandled> {
        self.census.pause_eviction(id, space)?;
        self.shared.pause_shared_eviction(&self.census, &self.pager, id)?;
        let is_full = is_full(&self.census, &self.pager);
        if is_full && !self.prepare_unpaged_fork(id, space)? {
            return Ok(None);
        }
        // Only the child's `smaps` shows which pages the fork wiped or left out. If that cannot be read, make every
        // page local first.
        if self.census.image(id).is_some_and(|image| image.hides_from_forks) && !may_inspect(id) {
            space.gather(&mut self.census.thread(id).gathering)?;
        }
        space.begin_fork(is_full);
        Ok(Some(Call::Fork))
    }

    pub(in crate::trace) fn exit_call(&mut self, id: Tid) -> Handled {
        let Phase::Calling(call) = &self.census.thread(id).phase else { return self.exit_arrival(id) };
        let call = call.clone();
        if let Call::Submit { count } = call {
            return self.exit_submit(id, count);
        } else if let Call::Title = call {
            return self.exit_title(id);
        } else if let Call::Inquiry = call {
            self.release(id);
            return self.resume(id, Resume::Run(0));
        }
        let Some(image) = self.census.image(id) else { return self.resume(id, Resume::Run(0)) };
        let space = Arc::clone(&image.space);
        let mut registers = id.registers()?;
        let given = (registers.rdx, registers.r10);
        let result = result_of(&registers);

        match (&call, result) {
            (&Call::SetUpRing { flags }, _) => return self.exit_ring_setup(id, registers, flags),
            (Call::Remove, _) => return self.end_removal(id).and_then(|()| self.resume(id, Resume::Run(0))),
            (Call::Receive, Some(_)) => self.scans.check_foreign_descriptors(&mut self.census, &self.pager, id)?,
            (Call::Protect, _) => {
                self.find_tables(id, &registers);
                if self.copy_tables(id, false)? {
                    return Ok(());
                }
                self.release(id);
                return self.resume(id, Resume::Run(0));
            }
            (Call::Discard(discard), None)
                if let Some(handled) = self.exit_hidden_discard(id, &space, discard, registers) =>
            {
                return handled;
            }
            (Call::Open, Some(fd)) => self.scans.check_opened_descriptor(&mut self.census, &self.pager, id, fd)?,
            _ => {}
        }
        let Some(image) = self.census.image(id) else { return Ok(()) };
        let update = space.update()?;
        match (&call, result) {
            (&Call::Map { flags }, _) => {
                let is_populated = has(std::mem::replace(&mut registers.r10, flags), libc::MAP_POPULATE);
                image.locks_new_mappings |= has(flags, libc::MAP_LOCKED);
                let backing = if is_populated { Backing::MaybeLocked } else { image.backing() };
                update.mapped(result.map_or(0..0, |address| span(address, registers.rsi)), backing)?;
            }
            (Call::MapUnpaged, Some(address)) => update.mapped(span(address, registers.rsi), Backing::Unpaged)?,
            // Any other result only says where the break was, and another thread may have moved it since.
            (Call::Break, Some(end)) if end == registers.rdi => {
                update.mapped(image.heap_end.div_ceil(PAGE)..end.div_ceil(PAGE), image.backing())?;
                image.heap_end = end;
            }
            (&Call::Advise { advice }, _) => registers.rdx = advice,
            (&Call::AdviseProcess { advice }, _) => registers.r10 = advice,
            _ => call.record(id, &update, &mut registers),
        }
        drop(update);
        if (registers.rdx, registers.r10) != given {
            id.set_registers(&registers)?;
        }
        self.release(id);
        if let Call::Remap(_) = call { self.finish_move(id, registers, false) } else { self.go_on(id, false) }
    }

    /// Handles the entry to a `futex` call that writes to its word, and returns `None` for any other call. The page
    /// stays local until the thread needs another one, which saves a second stop when the call returns.
    pub(in crate::trace) fn enter_futex(&mut self, id: Tid) -> Option<Handled> {
        let call = id.registers().ok().filter(|call| call.orig_rax.cast_signed() == libc::SYS_futex)?;
        let is_asked = |operation: i32| int(call.rsi) & FUTEX_OPERATION == operation;
        let page = FUTEX_WRITES.iter().find(|(operation, _)| is_asked(*operation))?.1(&call) / PAGE;
        let space = Arc::clone(&self.census.image(id)?.space);
        self.keep_only(id, Some(page));
        match self.keep(id, &space, page) {
            Err(unhandled) => return Some(Err(unhandled)),
            Ok(false) if self.is_patient(id) => {
                space.request(page);
                return Some(Err(Unhandled::Wait));
            }
            Ok(_) => self.census.thread(id).waits_since = None,
        }
        Some(self.resume(id, Resume::Run(0)))
    }

    pub(in crate::trace) fn enter_clone3(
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
}
