//! Makes a process's pages local before it dumps core.

use std::sync::Arc;

use fatewire_paging::abi::PAGE;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Resume, Tracee};
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::ALL;
use crate::trace::Tracer;
use crate::trace::shmem::remote_shared_pages;
use crate::trace::thread::Phase;

pub fn forbid_dump(id: Tid) -> rustix::io::Result<Rlimit> {
    // This limit, unlike zero, also stops a dump into a pipe.
    prlimit(Pid::from_raw(id.0), Resource::Core, Rlimit { current: Some(1), maximum: Some(1) })
}

impl Tracer {
    /// Prepares a core dump. The kernel does not wait for remote pages while it dumps, so the other threads are stopped
    /// and every page is fetched first, beyond the cap. If the pages exceed half of the host's
    /// available memory, there is no dump, since it would have zeros in their place.
    pub(in crate::trace) fn dump_core(&mut self, id: Tid, signal: i32) -> Handled {
        let Some(image) = self.census.image(id) else { return self.resume(id, Resume::Run(signal)) };
        if image.owner.is_some_and(|owner| owner != id) {
            return Err(Unhandled::Wait);
        }
        let space = Arc::clone(&image.space);
        if !matches!(self.census.thread(id).phase, Phase::Dumping) {
            let private = space.remote_pages(ALL, usize::MAX);
            let bytes = (private + remote_shared_pages(&self.census, &self.pager, id)) as u64 * PAGE;
            if bytes > proc::available_bytes() / 2 {
                let outcome = match forbid_dump(id) {
                    Ok(_) => "no core is dumped: ",
                    Err(_) => "a core dump has zeros: ",
                };
                self.notices.say_once("its remote pages exceed half of the available memory".into(), outcome);
                return self.resume(id, Resume::Run(signal));
            }
            let sharers =
                self.census.threads.iter().filter(|(other, thread)| **other != id && thread.image == Some(space.place));
            for (other, _) in sharers {
                let _ = other.interrupt();
            }
            self.census.thread(id).phase = Phase::Dumping;
        }
        self.census.pause_eviction(id, &space)?;
        self.shared.guard_all_shared(&self.census, &self.pager, id)?;
        let gathered = space.gather(&mut self.census.thread(id).gathering);
        self.progressed |= self.census.thread(id).gathering.has_advanced;
        gathered?;
        self.resume(id, Resume::Run(signal))
    }

    /// Tells the user if an exiting thread has dumped core with no stop at which to fetch its pages.
    pub(in crate::trace) fn check_dump(&mut self, id: Tid) {
        let Some(space) = self.census.space(id) else { return };
        if self.census.thread(id).confinement.is_any()
            && proc::has_dumped_core(id)
            && space.remote_pages(ALL, 1) + remote_shared_pages(&self.census, &self.pager, id) > 0
        {
            let reason = "a seccomp filter killed its process before its remote pages could be fetched";
            self.notices.say_once(reason.into(), "a core dump has zeros: ");
        }
    }
}
