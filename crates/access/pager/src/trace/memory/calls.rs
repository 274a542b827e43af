//! Handles the entry to and exit from system calls that create, move or copy memory. Only one such call runs at a time
//! in each address space.

use std::sync::Arc;

use fatewire_paging::abi::PAGE;
use fatewire_paging::{Backing, Gathering, Moving, Space, Update};
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashMap;

use super::discard::Discard;
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{ALL, has, result_of, span};
use crate::trace::Tracer;
use crate::trace::file_io::rings::enter_taking_descriptor;
use crate::trace::thread::Phase;

/// What the tracer remembers about a system call between its entry and its exit.
#[derive(Clone)]
pub enum Call {
    /// An `mmap` of memory to be paged, with the flags that the program gave.
    Map {
        flags: u64,
    },
    /// An `mmap` of private memory that is not paged. It may wait for a file system that another thread serves.
    MapUnpaged,
    /// A `shmat` that may replace other mappings.
    Replace,
    /// An `mprotect` that may make pages unwritable.
    Protect,
    /// A `madvise` that makes holes in shared memory.
    Remove,
    Break,
    Remap(Moving),
    /// A `madvise` whose advice has been replaced, with the advice that the program gave.
    Advise {
        advice: u64,
    },
    /// A `process_madvise` whose advice has been replaced, with the advice that the program gave.
    AdviseProcess {
        advice: u64,
    },
    Discard(Discard),
    /// A `madvise` that installs guard pages.
    Guard,
    /// An `io_uring_setup`, with the word of flags that the program gave.
    SetUpRing {
        flags: u64,
    },
    /// A call that may open a file for direct I/O.
    Open,
    /// A `pidfd_getfd`.
    Receive,
    /// A call that reads or writes through `/proc/PID/mem`.
    MemoryFile,
    /// An `io_submit` whose batch has been shortened, with the count that the program gave.
    Submit {
        count: u64,
    },
    Fork,
    /// An `execve`, which comes back only if it fails.
    Exec,
    /// A clone that shares the address space. `exit_word` is the new thread's `clear_child_tid` address.
    Clone {
        exit_word: u64,
    },
}

impl Call {
    /// Whether the space's other threads must wait with their traced calls until this one ends.
    fn is_exclusive(&self) -> bool {
        !matches!(
            self,
            Self::Clone { .. } | Self::Exec | Self::MapUnpaged | Self::Open | Self::Receive | Self::MemoryFile
        )
    }

    /// Whether the call drops or moves pages that the table lists. Its effect must be recorded however it ends.
    pub(super) fn changes_pages(&self) -> bool {
        matches!(self, Self::Discard(_) | Self::Remap(_) | Self::Guard | Self::Replace)
    }

    /// Records the effect of a call that [`Call::changes_pages`], given the registers with which it returns.
    pub(in crate::trace) fn record(&self, id: Tid, update: &Update<'_>, registers: &mut Registers) {
        match self {
            Self::Discard(discard) => discard.finish(id, update, registers),
            Self::Remap(moving) => update.moved(moving, result_of(registers).map(|to| span(to, registers.rdx))),
            // `ENOMEM` means that the range has holes, and that the advice was applied to the rest.
            Self::Guard => {
                let is_complete = [0, -i64::from(libc::ENOMEM)].contains(&registers.rax.cast_signed());
                update.guarded(span(registers.rdi, registers.rsi), is_complete);
            }
            Self::Replace => update.replaced(),
            _ => {}
        }
    }
}

impl Tracer {
    pub(in crate::trace) fn enter_call(&mut self, id: Tid) -> Handled {
        let Some(image) = self.census.image(id) else { return self.resume(id, Resume::Run(0)) };
        if image.owner.is_some_and(|owner| owner != id) {
            return Err(Unhandled::Wait);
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
            libc::SYS_fcntl => self.check_direct_descriptor(id, registers.rdi).map(|()| None)?,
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
                self.keep_exec_from_launch(id)?;
                self.prepare_exit(id, &space).map(|()| Some(Call::Exec))?
            }
            libc::SYS_clone3 => self.enter_clone3(id, &space, &registers)?,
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
        self.pause_shared_eviction(id)?;
        let is_full = self.is_full();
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
        }
        let Some(image) = self.census.image(id) else { return self.resume(id, Resume::Run(0)) };
        let space = Arc::clone(&image.space);
        let mut registers = id.registers()?;
        let given = (registers.rdx, registers.r10);
        let result = result_of(&registers);

        match (&call, result) {
            (&Call::SetUpRing { flags }, _) => return self.exit_ring_setup(id, registers, flags),
            (Call::Remove, _) => return self.end_removal(id).and_then(|()| self.resume(id, Resume::Run(0))),
            (Call::Receive, Some(_)) => self.check_foreign_descriptors(id)?,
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
            (Call::Open, Some(fd)) => self.check_opened_descriptor(id, fd)?,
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

    /// Creates an [`Image`] for the address space that this thread's fork has made, and returns its place.
    pub(in crate::trace) fn adopt_forked_space(&mut self, id: Tid) -> Option<u32> {
        let parent = self.census.image(id)?;
        let (heap_end, hides_from_forks) = (parent.heap_end, parent.hides_from_forks);
        let (parent, space) = (Arc::clone(&parent.space), parent.space.take_child()?);
        let place = space.place;
        self.census.add_image(space, heap_end).hides_from_forks = hides_from_forks;
        self.inherit_writers(&parent, place);
        Some(place)
    }

    /// Deals with a new thread's first stop.
    pub(in crate::trace) fn admit(&mut self, id: Tid, stop: Stop, forked: bool) -> Handled {
        let group_stopped = matches!(stop, Stop::GroupStop(_));
        self.census.thread(id).phase = Phase::Running;
        let Some(image) = self.census.image(id).filter(|_| forked) else {
            return self.resume(id, if group_stopped { Resume::Listen } else { Resume::Run(0) });
        };
        // The fork of a process that forbids inspection has made every page local.
        let may_lack_memory = image.hides_from_forks && (may_inspect(id) || image.space.remote_pages(ALL, 1) > 0);
        image.space.born(id, may_lack_memory).map_err(to("read a child's mappings"))?;
        self.go_on(id, group_stopped)
    }

    /// Ends the thread's traced call, so that eviction and the traced calls of the space's other threads can continue.
    pub(in crate::trace) fn release(&mut self, id: Tid) {
        let was = std::mem::replace(&mut self.census.thread(id).phase, Phase::Running);
        self.accesses.remove(&id);
        self.release_shared(id);
        self.census.thread(id).peeked = HashMap::default();
        self.census.thread(id).gathering = Gathering::default();
        let Some(image) = self.census.image(id) else { return };
        if image.owner.take_if(|owner| *owner == id).is_none() {
            return;
        }
        image.space.settle();
        if let Phase::Calling(Call::Fork) = was {
            image.space.end_fork();
        }
    }
}
