//! Parks a held program, and takes it back if it stays after all.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use fatewire_checkpoint::PARKING_PLACE;
use fatewire_paging::abi::PAGE;
use fatewire_paging::{NotYet, Pinned, RemotePages};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::injection::{Caller, aim_at_parking_place, take_back};
use super::state::{SavedProcess, SavedThread};
use crate::calls::remainder::{INTERRUPTED, RESTART_UNLESS_HANDLED};
use crate::trace::Tracer;
use crate::trace::attach::lower_cap::outside_sequence;
use crate::trace::thread::Thread;

/// The result with which the kernel continues a timed call from a record of its own, which no image holds.
const RESTART_FROM_RECORD: i64 = -516;

/// The remote pages of each process of a held program.
pub type Lists = Vec<(Tid, Option<(RemotePages, Pinned)>)>;

impl Tracer {
    /// Why the program whose first process is `first` cannot move.
    pub fn obstacle_to_moving(&self, first: Tid) -> Option<&'static str> {
        let any = |test: &dyn Fn(&Thread) -> bool| self.census.program_threads().any(|(_, it)| test(it));
        let is_apart = |id| !std::iter::successors(Some(id), |it| proc::parent(*it)).any(|it| it == first);
        let locks = |it: &Thread| it.small.as_ref().is_some_and(|it| it.locks_new_mappings());
        let obstacles = [
            (self.pager.objects.is_any(), "it has paged shared memory"),
            (any(&|it| it.confinement.is_any()), "it has a seccomp filter of its own"),
            (any(&Thread::is_unpaged), "one of its processes cannot be paged"),
            (any(&locks) || self.census.images.values().any(|it| it.locks_new_mappings), "it has called `mlockall`"),
            (self.census.processes().any(proc::has_pins), "some of its pages are pinned"),
            (self.census.processes().any(is_apart), "one of its processes has outlived its parent"),
            (self.debugging.session.is_some(), "a debugger has it"),
        ];
        obstacles.into_iter().find_map(|(is_so, why)| is_so.then_some(why))
    }

    /// Ends eviction in a held program, and lists its remote pages.
    pub fn list_remote(&mut self) -> Result<Lists, NotYet> {
        self.moving.has_lists = true;
        let spaces = Vec::from_iter(self.census.images.values().map(|it| it.space.pause_eviction()));
        spaces.into_iter().collect::<Result<(), _>>()?;
        // The kernel writes there even for a parked thread.
        let areas =
            self.census.program_threads().filter_map(|(id, _)| Some((self.census.space(*id)?, id.rseq_area().ok()?)));
        let areas = Vec::from_iter(areas.map(|(space, area)| space.fetch(area / PAGE)));
        areas.into_iter().try_for_each(|it| it.map(drop))?;
        let list = |id| Ok((id, self.census.space(id).map(|it| it.list_remote()).transpose()?));
        self.census.processes().map(list).collect()
    }

    /// Parks every thread of a held program, and stops tracing it. After an error the program must be killed.
    pub fn park(&mut self, lists: Lists) -> io::Result<(Vec<SavedProcess>, Vec<Pinned>)> {
        let (mut processes, mut pins) = (Vec::new(), Vec::new());
        for (process, list) in lists {
            let (remote, pinned) = list.unzip();
            pins.extend(pinned);
            let threads = proc::threads(process).into_iter().map(|id| self.save(id)).collect::<io::Result<_>>()?;
            let stub = self.census.space(process).map(|it| it.origin.stub);
            processes.push(SavedProcess { id: process.0, stub, threads, remote: remote.unwrap_or_default() });
        }
        for process in &processes {
            let caller = Caller::new(Tid(process.id))?;
            caller.map_parking_place()?;
            if process.stub.is_some() {
                // CRIU refuses the keep-alive ring. No thread can need it until it is back.
                let [ring] = proc::starts_of(Tid(process.id), ["anon_inode:[io_uring]"])?;
                caller.unmap(ring, PAGE)?;
            }
            process.thread_ids().try_for_each(aim_at_parking_place)?;
        }
        processes.iter().flat_map(SavedProcess::thread_ids).try_for_each(|id| id.detach(0))?;
        Ok((processes, pins))
    }

    fn save(&self, id: Tid) -> io::Result<SavedThread> {
        let exit_word = self.census.threads.get(&id).ok_or(io::ErrorKind::NotFound)?.exit_word;
        let mut registers = outside_sequence(id, id.registers()?).ok_or(io::ErrorKind::InvalidData)?;
        if registers.orig_rax.cast_signed() >= 0 && registers.rax.cast_signed() == RESTART_FROM_RECORD {
            // The call starts over with its whole timeout, unless the kernel has continued it before and its number is lost.
            let is_lost = registers.orig_rax.cast_signed() == libc::SYS_restart_syscall;
            registers = match is_lost {
                true => Registers { rax: INTERRUPTED.cast_unsigned(), orig_rax: u64::MAX, ..registers },
                false => Registers { rax: RESTART_UNLESS_HANDLED.cast_unsigned(), ..registers },
            };
        }
        id.set_registers(&registers)?;
        Ok(SavedThread { id: id.0, state: id.state()?, signal_mask: id.swap_signal_mask(u64::MAX)?, exit_word })
    }

    /// Undoes [`Tracer::park`], and leaves the program held. After an error it must be killed.
    pub fn unpark(&mut self, processes: &[SavedProcess]) -> io::Result<()> {
        for SavedProcess { id, threads, .. } in processes {
            take_back(threads)?;
            let caller = Caller::new(Tid(*id))?;
            if let Some(space) = self.census.space(Tid(*id)) {
                // A ring cannot pass through a socket, so the process takes it. That needs root.
                let pager = caller.call(libc::SYS_pidfd_open, [std::process::id().into(), 0, 0, 0, 0])?;
                let number = space.origin.keep_alive.as_fd().as_raw_fd().cast_unsigned().into();
                let ring = caller.call(libc::SYS_pidfd_getfd, [pager, number, 0, 0, 0])?;
                caller.call(libc::SYS_mmap, [0, PAGE, 0, libc::MAP_SHARED.cast_unsigned().into(), ring])?;
                [pager, ring]
                    .into_iter()
                    .try_for_each(|fd| caller.call(libc::SYS_close, [fd, 0, 0, 0, 0]).map(drop))?;
            }
            caller.unmap(PARKING_PLACE, PAGE)?;
            caller.finish()?;
        }
        processes.iter().flat_map(|it| &it.threads).try_for_each(SavedThread::give_back)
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
