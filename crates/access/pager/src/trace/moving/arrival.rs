//! Takes over the parked processes that CRIU has restored, pages each, and only then lets them run.

use std::io;
use std::sync::Arc;

use fatewire_paging::abi::{PAGE, area};
use fatewire_paging::{Failure, pages};
use fatewire_sys::page_map;
use fatewire_sys::ptrace::Stop;
use fatewire_sys::thread::Tid;

use super::descriptors;
use super::injection::Caller;
use super::state::{Belongings, SavedProcess, SavedThread, take_back};
use crate::trace::Tracer;
use crate::trace::attach::share::add_small;
use crate::trace::attach::state::ForcedAttach;
use crate::trace::thread::{Phase, Thread};

/// The end of the addresses that a program may use.
const ADDRESSES_END: u64 = (1 << 47) - PAGE;

impl Tracer {
    /// Begins an arrival, which [`Tracer::follow_arrival`] ends. After an error the program must be killed.
    pub fn arrive(&mut self, processes: Vec<SavedProcess>, Belongings { files, skew }: Belongings) -> io::Result<()> {
        processes.iter().try_for_each(|it| take_back(&it.threads))?;
        processes.iter().try_for_each(|it| descriptors::put_in(&Caller::new(Tid(it.id))?, &files))?;
        descriptors::watch_again(&files)?;
        drop(files);
        for SavedProcess { id, stub, threads, remote, timers, .. } in &processes {
            let (process, caller) = (Tid(*id), Caller::new(Tid(*id))?);
            stub.iter().try_for_each(|stub| caller.unmap(*stub, area::BYTES))?;
            timers.iter().try_for_each(|it| it.start(&caller, skew[0]))?;
            threads.iter().try_for_each(|it| it.attributes.apply(Tid(it.id)))?;
            caller.unmap_parking_place()?;
            // The list is right about a page that is present. CRIU may have fetched it, or the kernel has filled a huge page with zeros.
            let present = page_map::populated(&page_map::open(process)?, 0..ADDRESSES_END)?;
            let strays = Vec::from_iter(present.into_iter().flat_map(|it| remote.among(pages(it))));
            for run in strays.chunk_by(|page, next| page + 1 == *next) {
                let advice = libc::MADV_DONTNEED_LOCKED.cast_unsigned().into();
                caller.call(libc::SYS_madvise, [run[0] * PAGE, run.len() as u64 * PAGE, advice, 0, 0])?;
            }
            caller.finish()?;
            let small = add_small(&self.pager, 0, 0);
            small.assume_advice();
            for &SavedThread { id, exit_word, .. } in threads {
                let (id, small) = (Tid(id), Some(Arc::clone(&small)));
                let forced_attach = (id == process).then_some(ForcedAttach::Asked);
                let thread = Thread { process, small, exit_word, forced_attach, ..Thread::new(id, Phase::Running) };
                self.census.threads.insert(id, thread);
                self.waiting.push_back((id, Stop::Paused));
            }
            self.helpers.add_process(process);
        }
        (self.control.started, self.moving.has_lists, self.moving.arriving) = (true, true, processes);
        self.hold();
        Ok(())
    }

    /// Gives an arriving process's new space its remote pages.
    pub(in crate::trace) fn inherit_table(&mut self, process: Tid) -> io::Result<()> {
        let saved = self.moving.arriving.iter_mut().find(|it| it.id == process.0);
        let table = saved.map(|it| std::mem::take(&mut it.remote));
        table.zip(self.census.space(process)).map_or(Ok(()), |(table, space)| space.inherit(table))
    }

    /// Ends an arrival once every process is paged.
    pub(in crate::trace) fn follow_arrival(&mut self) {
        if !self.moving.is_arriving() || self.control.dying || self.pager.failure().is_some() || !self.hold() {
            return;
        }
        let is_paged = |id| self.census.space(id).is_some();
        let outcome = match self.moving.arriving.iter().flat_map(SavedProcess::thread_ids).all(is_paged) {
            true => self.moving.arriving.iter().flat_map(|it| &it.threads).try_for_each(SavedThread::give_back),
            false => Err(io::Error::other("one of its processes could not be paged")),
        };
        match outcome {
            Ok(()) => {
                self.moving.arriving = Vec::new();
                self.end_hold();
            }
            Err(error) => self.pager.fail(Failure::step("take over its program")(error)),
        }
    }
}
