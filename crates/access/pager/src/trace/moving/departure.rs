//! Parks a held program, and takes it back if it stays after all.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_checkpoint::Descriptors;
use fatewire_checkpoint::survey::has_lost_first_thread;
use fatewire_paging::abi::PAGE;
use fatewire_paging::{NotYet, Snapshot, Space};
use fatewire_sys::ptrace::{Registers, Stop, Tracee};
use fatewire_sys::thread::Tid;
use fatewire_sys::{carry, proc};

use super::attributes::Attributes;
use super::descriptors::{put_in, take_out};
use super::injection::{Caller, aim_at_parking_place};
use super::state::{SavedProcess, SavedThread, take_back};
use super::timers::Timer;
use crate::calls::inspect::descriptors;
use crate::calls::registers::CALL_BYTES;
use crate::calls::remainder::{INTERRUPTED, RESTART_UNLESS_HANDLED};
use crate::trace::Tracer;
use crate::trace::attach::lower_cap::outside_sequence;
use crate::trace::thread::Thread;

/// The result with which the kernel continues a timed call from a record of its own, which no image holds.
const RESTART_FROM_RECORD: i64 = -516;

/// The table of each paged process.
pub type Snapshots = Vec<(Tid, Snapshot)>;

/// Whether a process differs from this one in any namespace but that of its clocks.
fn has_own_namespace(process: Tid) -> bool {
    ["cgroup", "ipc", "mnt", "net", "pid", "user", "uts"].into_iter().any(|kind| {
        let link = |who: &str| std::fs::read_link(format!("/proc/{who}/ns/{kind}")).ok();
        link(&process.0.to_string()).is_some_and(|it| Some(it) != link("thread-self"))
    })
}

/// The signals that wait for stopped processes and their threads.
fn pending_signals(processes: &[SavedProcess]) -> io::Result<Vec<[u32; 32]>> {
    let queues = processes.iter().flat_map(|it| it.thread_ids().map(|id| (id, false)).chain([(Tid(it.id), true)]));
    Ok(queues.map(|(id, is_shared)| carry::pending_signals(id, is_shared)).collect::<io::Result<Vec<_>>>()?.concat())
}

impl Tracer {
    /// Why the program whose first process is `first` cannot move.
    pub fn obstacle_to_moving(&self, first: Tid) -> Option<&'static str> {
        let any = |test: &dyn Fn(&Thread) -> bool| self.census.program_threads().any(|(_, it)| test(it));
        let is_apart = |id| !std::iter::successors(Some(id), |it| proc::parent(*it)).any(|it| it == first);
        let locks = |it: &Thread| it.small.as_ref().is_some_and(|it| it.locks_new_mappings());
        // One that is ending has left much of itself already.
        let living = || self.census.processes().filter(|it| !proc::is_dying(*it));
        let clocks = |id: Tid, kind| std::fs::read_link(format!("/proc/{}/ns/{kind}", id.0)).ok();
        let has_own_clocks =
            |id| ["time", "time_for_children"].into_iter().any(|it| clocks(id, it) != clocks(first, "time"));
        let obstacles = [
            (self.pager.objects.is_any(), "it has paged shared memory"),
            (any(&|it| it.confinement.is_any()), "it has a seccomp filter of its own"),
            (any(&Thread::is_unpaged), "one of its processes cannot be paged"),
            (any(&locks) || self.census.images.values().any(|it| it.locks_new_mappings), "it has called `mlockall`"),
            (living().any(proc::has_pins), "some of its pages are pinned"),
            (living().any(is_apart), "one of its processes has outlived its parent"),
            (self.census.processes().any(has_lost_first_thread), "the first thread of one of its processes has ended"),
            (
                living().any(|it| has_own_namespace(it) || has_own_clocks(it)),
                "one of its processes has a namespace of its own",
            ),
            // The source's end would undo its operations, and so release its locks.
            (fatewire_sys::semaphores::may_be_held().unwrap_or(true), "it may hold a System V semaphore"),
            (self.debugging.session.is_some(), "a debugger has it"),
        ];
        obstacles.into_iter().find_map(|(is_so, why)| is_so.then_some(why))
    }

    /// Whether a SIGCONT has yet to be delivered. CRIU would save it, and then fail to restore it.
    pub fn awaits_continue(&self) -> bool {
        self.census.processes().any(|it| proc::is_pending_for_process(it, libc::SIGCONT))
    }

    /// Each paged process, with its space.
    pub fn paged_processes(&self) -> impl Iterator<Item = (Tid, Arc<Space>)> {
        self.census.processes().filter_map(|id| Some((id, self.census.space(id)?)))
    }

    /// The paged memory that is local.
    pub fn local_bytes(&self) -> u64 {
        let pages = self.census.images.values().map(|it| it.space.local_pages().load(Relaxed));
        pages.sum::<i64>().max(0).cast_unsigned() * PAGE
    }

    /// The most memory that CRIU would have to save of what is paged. It saves a page once for each process that has it.
    pub fn unsaved_bytes(&self) -> u64 {
        let resident =
            self.paged_processes().map(|(id, _)| proc::anonymous_pages(id)).sum::<i64>().cast_unsigned() * PAGE;
        resident.min(self.local_bytes() * self.paged_processes().count() as u64)
    }

    /// Ends eviction in a held program, and returns its tables.
    pub fn final_snapshots(&mut self) -> Result<Snapshots, NotYet> {
        self.moving.has_lists = true;
        let spaces = Vec::from_iter(self.census.images.values().map(|it| it.space.pause_eviction()));
        spaces.into_iter().collect::<Result<(), _>>()?;
        // The kernel writes there even for a parked thread.
        let areas =
            self.census.program_threads().filter_map(|(id, _)| Some((self.census.space(*id)?, id.rseq_area().ok()?)));
        let areas = Vec::from_iter(areas.map(|(space, area)| space.fetch(area / PAGE)));
        areas.into_iter().try_for_each(|it| it.map(drop))?;
        self.paged_processes().map(|(id, space)| Ok((id, space.final_snapshot()?))).collect()
    }

    /// Parks every thread of a held program. After an error it must be killed.
    pub fn park(&mut self) -> io::Result<Vec<SavedProcess>> {
        let mut processes = Vec::new();
        for process in self.census.processes() {
            let threads = proc::threads(process).into_iter().map(|id| self.save(id)).collect::<io::Result<_>>()?;
            let stub = self.census.space(process).map(|it| it.origin.stub);
            let (descriptors, timers) = (descriptors(process).collect(), Vec::new());
            processes.push(SavedProcess { id: process.0, stub, threads, timers, descriptors, remote: <_>::default() });
            Caller::new(process)?.map_parking_place()?;
        }
        Ok(processes)
    }

    /// Whether a thread of a parked program has confined itself. After an error the program must be killed.
    pub fn is_confined(&self, processes: &[SavedProcess]) -> io::Result<bool> {
        let mut is_confined = false;
        for process in processes {
            let first = Caller::new(Tid(process.id))?;
            for caller in process.thread_ids().map(|id| first.for_thread(id)) {
                is_confined |= !caller.is_free()?;
                caller.finish()?;
            }
        }
        Ok(is_confined)
    }

    /// Takes from a parked program what CRIU is not to see, and stops tracing it. After an error it must be killed.
    pub fn let_go(&mut self, processes: &mut [SavedProcess], files: &Descriptors) -> io::Result<()> {
        for process in &mut *processes {
            let caller = Caller::new(Tid(process.id))?;
            if process.stub.is_some() {
                // CRIU refuses the keep-alive ring. No thread can need it until it is back.
                let [ring] = proc::starts_of(caller.id, ["anon_inode:[io_uring]"])?;
                caller.unmap(ring, PAGE)?;
            }
            process.timers = Timer::stop_all(&caller)?;
            take_out(&caller, files)?;
            aim_at_parking_place(caller.id)?;
        }
        (self.moving.signals, self.moving.is_detached) = (Some(pending_signals(processes)?), true);
        processes.iter().flat_map(SavedProcess::thread_ids).try_for_each(|id| id.detach(0))
    }

    /// Traces a parked program again. After an error it must be killed.
    fn seize_parked(&mut self, processes: &[SavedProcess]) -> io::Result<()> {
        let is_detached = std::mem::take(&mut self.moving.is_detached);
        processes.iter().filter(|_| is_detached).try_for_each(|it| take_back(&it.threads))
    }

    /// Whether a signal has come since the program was let go, which CRIU may have missed. After an error it must be killed.
    pub fn has_late_signal(&mut self, processes: &[SavedProcess]) -> io::Result<bool> {
        self.seize_parked(processes)?;
        Ok(self.moving.signals != Some(pending_signals(processes)?))
    }

    /// Remembers the number of a timed call that a stop has interrupted, since the thread's registers are about to lose it.
    pub(in crate::trace) fn note_continued_call(&mut self, id: Tid, stop: Stop) {
        if self.moving.is_possible
            && matches!(stop, Stop::Paused | Stop::Signal(_) | Stop::GroupStop(_))
            && let (Some(thread), Ok(registers)) = (self.census.threads.get_mut(&id), id.registers())
            && registers.rax.cast_signed() == RESTART_FROM_RECORD
            && !matches!(registers.orig_rax.cast_signed(), ..0 | libc::SYS_restart_syscall)
        {
            thread.continued = Some(Box::new(registers));
        }
    }

    fn save(&self, id: Tid) -> io::Result<SavedThread> {
        let &Thread { exit_word, ref continued, .. } = self.census.threads.get(&id).ok_or(io::ErrorKind::NotFound)?;
        let mut registers = outside_sequence(id, id.registers()?).ok_or(io::ErrorKind::InvalidData)?;
        let call = |it: &Registers| [it.rip, it.rsp, it.rdi, it.rsi, it.rdx, it.r10];
        // It may have been stopped just before it made that call again.
        let is_at = |it: &Registers| call(it) == call(&Registers { rip: registers.rip + CALL_BYTES, ..registers });
        let (number, result) = (registers.orig_rax.cast_signed(), registers.rax.cast_signed());
        if result == libc::SYS_restart_syscall && continued.as_deref().is_some_and(is_at) {
            registers.rax = continued.as_ref().map_or(registers.rax, |it| it.orig_rax);
        } else if number >= 0 && result == RESTART_FROM_RECORD {
            // The call starts over with its whole timeout. Its number is lost only if the kernel has continued it with no stop.
            registers = match continued.as_deref().filter(|it| call(it) == call(&registers)) {
                Some(&Registers { orig_rax, .. }) => {
                    Registers { rax: RESTART_UNLESS_HANDLED.cast_unsigned(), orig_rax, ..registers }
                }
                None => Registers { rax: INTERRUPTED.cast_unsigned(), orig_rax: u64::MAX, ..registers },
            };
        }
        id.set_registers(&registers)?;
        Ok(SavedThread {
            id: id.0,
            state: id.state()?,
            signal_mask: id.swap_signal_mask(u64::MAX)?,
            exit_word,
            attributes: Attributes::of(id)?,
        })
    }

    /// Undoes [`Tracer::park`], and leaves the program held. After an error it must be killed.
    pub fn unpark(&mut self, processes: &[SavedProcess], files: &Descriptors) -> io::Result<()> {
        self.seize_parked(processes)?;
        let was_let_go = self.moving.signals.take().is_some();
        for process @ SavedProcess { id, descriptors: own, timers, .. } in processes {
            let caller = Caller::new(Tid(*id))?;
            if was_let_go {
                // CRIU leaves some behind if a signal interrupts it.
                let taken = Vec::from_iter(files.places(caller.id).iter().map(|(it, _)| it.descriptor.to_string()));
                let strays =
                    Vec::from_iter(descriptors(caller.id).filter(|it| !own.contains(it) || taken.contains(it)));
                strays.iter().filter_map(|it| it.parse().ok()).try_for_each(|it| caller.close(it))?;
                put_in(&caller, files)?;
                let pending = pending_signals(std::slice::from_ref(process))?;
                timers.iter().try_for_each(|it| it.resume(&caller, &pending))?;
            }
            if let Some(space) = self.census.space(caller.id).filter(|_| was_let_go) {
                // A ring cannot pass through a socket.
                let pager = caller.open_pager()?;
                let ring = caller.take(pager, space.origin.keep_alive.as_fd())?;
                caller.call(libc::SYS_mmap, [0, PAGE, 0, libc::MAP_SHARED.cast_unsigned().into(), ring])?;
                caller.close(pager).and_then(|()| caller.close(ring))?;
            }
            caller.unmap_parking_place()?;
            caller.finish()?;
        }
        processes.iter().flat_map(|it| &it.threads).try_for_each(SavedThread::give_back)
    }

    /// Sees to it that the death of a parked program marks no mutex as abandoned, since its heir holds them on.
    pub fn keep_mutexes(&self, processes: &[SavedProcess]) -> io::Result<()> {
        const HEAD_BYTES: u64 = 24;
        for process in processes {
            let first = Caller::new(Tid(process.id))?;
            for caller in process.thread_ids().map(|id| first.for_thread(id)) {
                caller.call(libc::SYS_set_robust_list, [0, HEAD_BYTES, 0, 0, 0])?;
            }
        }
        Ok(())
    }

    /// Kills a program that may be parked in whole or in part. It is traced again first, so that its end is seen as usual.
    pub fn kill_parked(&mut self) {
        let is_lost = |id: &Tid| id.seize().is_err() && proc::tracer(*id) != Some(Tid::own_process().0);
        let lost = Vec::from_iter(self.census.program_threads().map(|(id, _)| *id).filter(is_lost));
        self.signal_all(libc::SIGKILL);
        // These were killed while they were parked, and nobody will report that.
        lost.into_iter().for_each(|id| self.handle(id, Stop::Killed(libc::SIGKILL)));
    }
}
