//! The calls that make, move or copy memory. In each address space they run one at a time.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::filter::MADV_GUARD_INSTALL;
use super::signals::again;
use super::{Handled, Hitch, Phase, Tracer, to};
use crate::abi::PAGE;
use crate::crew::lock;
use crate::proc;
use crate::space::{Space, addresses, pages};
use crate::table::State;

/// A call between its entry and its exit.
#[derive(Clone)]
pub enum Call {
    /// An `mmap`, with the flags that the tenant gave.
    Map {
        flags: u64,
    },
    Break,
    Remap {
        source: Range<u64>,
        unregistered: bool,
    },
    /// A `madvise`, with the advice that the tenant gave.
    Advise {
        advice: u64,
    },
    Fork,
    /// A call that reads or sets the cores on which a thread may run, or takes them to another program.
    Affinity,
    /// A clone that shares the address space, with the new thread's exit word.
    Clone {
        exit_word: u64,
    },
}

pub(super) fn has(bits: u64, flag: i32) -> bool {
    bits & u64::from(flag.cast_unsigned()) != 0
}

pub(super) fn span(address: u64, bytes: u64) -> Range<u64> {
    pages(address..address.saturating_add(bytes))
}

impl Tracer {
    pub(super) fn enter_call(&mut self, id: Tracee) -> Handled {
        let Some(image) = self.image(id) else { return self.resume(id, Resume::Run(0)) };
        if image.owner.is_some_and(|owner| owner != id) {
            return Err(Hitch::Wait);
        }
        let space = Arc::clone(&image.space);
        let mut registers = id.registers()?;
        let given = (registers.rdi, registers.rdx, registers.r10);
        let call = match registers.orig_rax.cast_signed() {
            libc::SYS_mmap => enter_mmap(id, &mut registers),
            libc::SYS_brk => Some(Call::Break),
            libc::SYS_mremap => self.enter_mremap(id, &space, &registers)?,
            // An eviction that was ordered for an earlier mapping at these addresses would take an unwritable one.
            libc::SYS_mprotect | libc::SYS_pkey_mprotect => {
                self.pause_eviction(id, &space)?;
                space.caught_up().map(|_| None).ok_or(Hitch::Wait)?
            }
            libc::SYS_madvise => self.enter_madvise(id, &space, &mut registers),
            libc::SYS_fork => Some(self.enter_fork(id, &space)?),
            libc::SYS_clone => {
                // A thread that escaped the tracer would have its memory calls refused.
                registers.rdi &= !u64::from(libc::CLONE_UNTRACED.cast_unsigned());
                let exit_word = if has(registers.rdi, libc::CLONE_CHILD_CLEARTID) { registers.r10 } else { 0 };
                Some(if has(registers.rdi, libc::CLONE_VM) {
                    Call::Clone { exit_word }
                } else {
                    self.enter_fork(id, &space)?
                })
            }
            libc::SYS_vfork => Some(Call::Clone { exit_word: 0 }),
            libc::SYS_sched_getaffinity | libc::SYS_sched_setaffinity | libc::SYS_execve | libc::SYS_execveat => {
                Some(Call::Affinity)
            }
            libc::SYS_clone3 => self.enter_clone3(id, &space, &registers)?,
            libc::SYS_mlockall => {
                image.locks_new_mappings |= has(registers.rdi, libc::MCL_FUTURE);
                None
            }
            libc::SYS_io_uring_register => {
                image.has_registered.store(true, SeqCst);
                None
            }
            // The tenant's own filter may forbid all that starting an evictor takes.
            libc::SYS_seccomp | libc::SYS_prctl if !image.has_had_evictor => {
                return self.start_evictor(id, again(registers), false);
            }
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
        if matches!(call, Call::Fork | Call::Clone { .. } | Call::Affinity) {
            lock(&space.company).look(id);
        }
        if !matches!(call, Call::Clone { .. } | Call::Affinity) {
            self.own(id);
        }
        self.thread(id).phase = Phase::Calling(call);
        self.resume(id, Resume::UntilCallExit)
    }

    fn enter_mremap(&mut self, id: Tracee, space: &Space, registers: &Registers) -> Result<Option<Call>, Hitch> {
        let source = span(registers.rdi, registers.rsi);
        self.pause_eviction(id, space)?;
        let _events = space.caught_up().ok_or(Hitch::Wait)?;
        let mut table = space.table();
        if !table.mapped.contains(&source.start) || source.is_empty() {
            return Ok(None);
        }
        // The kernel refuses a source that leaves its mapping, unless the call shrinks it.
        let end = table.mapped.get(&source.start).map_or(source.end, |mapping| mapping.end.min(source.end));
        table.begin_remap(source.start..end);
        // The kernel fills the growth of a locked mapping before it reports the move, and until then no fault can be
        // answered. Such a mapping is wholly local, so it can do without the pager for the length of the call.
        let unregistered = registers.rdx > registers.rsi
            && !table.is_remapping_remote_pages()
            && space.uffd.unregister(addresses(source.start..end)).is_ok();
        Ok(Some(Call::Remap { source: source.start..end, unregistered }))
    }

    fn enter_madvise(&mut self, id: Tracee, space: &Space, registers: &mut Registers) -> Option<Call> {
        let advice = registers.rdx;
        match i32::try_from(advice & u64::from(u32::MAX)).ok()? {
            // Its event is that of a discard, yet the pages may stay and be written again. Discarding them at once
            // is one thing that it allows, and doing nothing is the other.
            libc::MADV_FREE => {
                let (range, table) = (span(registers.rdi, registers.rsi), space.table());
                if range.is_empty() || !table.mapped.overlaps(&range) {
                    return None;
                }
                let is_all_ours = table.mapped.gaps(&range).next().is_none();
                registers.rdx = if is_all_ours { libc::MADV_DONTNEED } else { libc::MADV_COLD }.cast_unsigned().into();
                Some(Call::Advise { advice })
            }
            MADV_GUARD_INSTALL => Some(Call::Advise { advice }),
            _ => {
                self.image(id)?.hides_from_forks = true;
                None
            }
        }
    }

    pub(super) fn enter_fork(&mut self, id: Tracee, space: &Space) -> Result<Call, Hitch> {
        self.pause_eviction(id, space)?;
        if self.image(id).is_some_and(|image| image.users > 1) {
            space.exclusive().forker = Some(id);
        }
        Ok(Call::Fork)
    }

    pub(super) fn exit_call(&mut self, id: Tracee) -> Handled {
        let Phase::Calling(call) = &self.thread(id).phase else { return self.resume(id, Resume::Run(0)) };
        let call = call.clone();
        let Some(image) = self.image(id) else { return self.resume(id, Resume::Run(0)) };
        let space = Arc::clone(&image.space);
        let mut registers = id.registers()?;
        let given = (registers.rdx, registers.r10);
        let result = (registers.rax.wrapping_neg().wrapping_sub(1) >= 4095).then_some(registers.rax);

        // A fork that failed will report nothing, so other threads' events must no longer be held back for it.
        if let Call::Fork = call {
            space.exclusive().forker = None;
        }
        // An unmapping by another thread may have made room for this call, and its event must not be applied later.
        let events = space.caught_up().ok_or(Hitch::Wait)?;
        let mut new = 0..0;
        match (call, result) {
            (Call::Map { flags }, _) => {
                registers.r10 = flags;
                image.locks_new_mappings |= has(flags, libc::MAP_LOCKED);
                new = result.map_or(0..0, |address| span(address, registers.rsi));
            }
            (Call::Break, Some(end)) => {
                new = std::mem::replace(&mut image.heap_end, end).div_ceil(PAGE)..end.div_ceil(PAGE);
            }
            (Call::Remap { source, unregistered }, _) => {
                let target = result.map_or(source.clone(), |address| span(address, registers.rdx));
                let mut table = space.table();
                table.finish_remap(target.clone());
                if result.is_some() && has(registers.r10, libc::MREMAP_DONTUNMAP) {
                    table.map(source.clone());
                }
                drop(table);
                if unregistered && space.uffd.register(addresses(target.clone())).is_err() {
                    space.table().unmap(target);
                } else if unregistered {
                    pin_filled(&space, target.start + (source.end - source.start)..target.end);
                }
            }
            (Call::Advise { advice }, _) => {
                if result.is_some() && registers.rdx == advice {
                    space.table().discard(span(registers.rdi, registers.rsi));
                }
                registers.rdx = advice;
            }
            (Call::Break | Call::Affinity | Call::Fork | Call::Clone { .. }, _) => {}
        }
        // Registration fails if another thread has replaced the mapping already, or for a kind that cannot be paged.
        if !new.is_empty() && space.uffd.register(addresses(new.clone())).is_ok() {
            space.table().map(new.clone());
            if image.locks_new_mappings {
                pin_filled(&space, new);
            }
        }
        drop(events);
        if (registers.rdx, registers.r10) != given {
            id.set_registers(&registers)?;
        }
        self.release(id);
        self.go_on(id, false)
    }

    /// Makes an image of the address space that this thread's fork has copied.
    pub(super) fn adopt_newborn(&mut self, id: Tracee) -> Option<u32> {
        let parent = self.image(id)?;
        let (heap_end, hides_from_forks) = (parent.heap_end, parent.hides_from_forks);
        let space = parent.space.exclusive().newborn.take()?;
        let image = self.add_image(space, heap_end);
        image.hides_from_forks = hides_from_forks;
        Some(image.space.place)
    }

    /// Deals with a new thread's first stop.
    pub(super) fn admit(&mut self, id: Tracee, stop: Stop, forked: bool) -> Handled {
        let group_stopped = matches!(stop, Stop::GroupStop(_));
        self.thread(id).phase = Phase::Running;
        let Some(image) = self.image(id).filter(|_| forked) else {
            return self.resume(id, if group_stopped { Resume::Listen } else { Resume::Run(0) });
        };
        if image.hides_from_forks {
            let mappings = proc::inherited_mappings(id).map_err(to("read a child's mappings"))?;
            let (_events, mut table) = (image.space.exclusive(), image.space.table());
            let mut covered = 0;
            for (range, wiped) in mappings.into_iter().map(|(range, wiped)| (pages(range), wiped)) {
                table.unmap(covered..range.start);
                covered = range.end;
                if wiped {
                    table.discard(range);
                }
            }
        }
        open_page_map(id, &image.space);
        self.go_on(id, group_stopped)
    }

    /// Waits until no page of the space is being evicted, and lets none be until [`Tracer::release`].
    pub(super) fn pause_eviction(&mut self, id: Tracee, space: &Space) -> Handled {
        self.own(id);
        let mut table = space.table();
        table.eviction_paused = true;
        if table.census().moving == 0 { Ok(()) } else { Err(Hitch::Wait) }
    }

    pub(super) fn own(&mut self, id: Tracee) {
        if let Some(image) = self.image(id) {
            image.owner = Some(id);
        }
    }

    /// Ends the thread's call, and lets the space's other threads make theirs.
    pub(super) fn release(&mut self, id: Tracee) {
        let was = std::mem::replace(&mut self.thread(id).phase, Phase::Running);
        let Some(image) = self.image(id) else { return };
        lock(&image.space.company).look_away(id);
        if image.owner.take_if(|owner| *owner == id).is_none() {
            return;
        }
        image.space.table().eviction_paused = false;
        if let Phase::Calling(Call::Fork) = was {
            let mut events = image.space.exclusive();
            events.forker = None;
            // A fork can still fail after its copy has been reported.
            let stillborn = events.newborn.take();
            drop(events);
            stillborn.inspect(|space| self.pager.remove_space(space));
        }
    }

    /// The thread has been killed, perhaps in the middle of a call.
    pub(super) fn abandon_call(&mut self, id: Tracee) {
        let Some(thread) = self.threads.get(&id) else { return };
        // Where its pages went is not known, so nothing that shares them may run on.
        if let (Phase::Calling(Call::Remap { .. }), Some(place)) = (&thread.phase, thread.image) {
            let users = self.threads.iter().filter(|(other, thread)| **other != id && thread.image == Some(place));
            return users
                .filter(|(other, _)| !proc::is_dying(**other))
                .for_each(|(other, _)| drop(other.signal_process(libc::SIGKILL)));
        }
        self.release(id);
    }
}

fn enter_mmap(id: Tracee, registers: &mut Registers) -> Option<Call> {
    let flags = registers.r10;
    if !has(flags, libc::MAP_ANONYMOUS) && !proc::is_zero_device(id, registers.r8) {
        return None;
    }
    // It would be filled before it could be registered, however large it is.
    registers.r10 &= !u64::from(libc::MAP_POPULATE.cast_unsigned());
    // The kernel would register a mapping of the device, and then refuse to fill it.
    registers.r10 |= u64::from(libc::MAP_ANONYMOUS.cast_unsigned());
    Some(Call::Map { flags })
}

pub(super) fn open_page_map(id: Tracee, space: &Space) {
    if let Ok(file) = File::open(format!("/proc/{}/pagemap", id.0)) {
        let _ = space.page_map.set(file);
    }
}

/// Records the pages that the kernel filled before they were registered, because their mapping is locked.
fn pin_filled(space: &Space, pages: Range<u64>) {
    pages.take_while(|page| is_present(space, *page)).for_each(|page| _ = space.table().set(page, State::Pinned));
}

pub(super) fn is_present(space: &Space, page: u64) -> bool {
    space.observe(page..page + 1)[0].is_present()
}
