//! Avoids deadlock with a FUSE server that runs inside the task, and so may be stopped waiting for the tracer.
//!
//! The kernel waits for a FUSE server while holding two locks that the tracer needs: an address space's `mmap` lock
//! while it writes back a shared mapping, and a process's exec lock while an exec closes files.

use std::fs;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume};
use fatewire_sys::thread::Tid;

use crate::calls::inspect::file_system_of;
use crate::calls::outcome::Handled;
use crate::calls::registers::{has, int};
use crate::trace::Tracer;
use crate::trace::gate::Errand;

impl Tracer {
    /// Handles a writable shared mapping of a file. If the file is on FUSE and the task contains a FUSE server, the
    /// call fails with `ENODEV`, as it does when a server forbids caching.
    pub(in crate::trace) fn enter_shared_mmap(&mut self, id: Tid, call: Registers) -> Handled {
        self.meet_newcomers();
        let is_on_fuse = || file_system_of(id, &int(call.r8).to_string()).is_some_and(|kind| kind.starts_with("fuse"));
        let mut processes = self.census.program_threads().filter(|(_, thread)| thread.leads_process);
        let must_fail =
            !has(call.r10, libc::MAP_ANONYMOUS) && is_on_fuse() && processes.any(|(id, _)| serves_fuse(*id));
        drop(processes);
        if must_fail { self.refuse_mapping(id, call) } else { self.resume(id, Resume::Run(0)) }
    }

    /// Makes the `mmap` that a thread is entering fail with `ENODEV`. An untraced thread's is undone afterwards.
    pub(in crate::trace) fn refuse_mapping(&mut self, id: Tid, call: Registers) -> Handled {
        // If a debugger has the thread, a private mapping ends the task. The kernel itself refuses to share a mapped file.
        let is_let_run = self.control.is_untraced(id)
            && (self.reserve(id, Errand::FailMapping(libc::ENODEV)) || has(call.r10, libc::MAP_SHARED));
        if is_let_run { self.resume(id, Resume::Run(0)) } else { self.answer(id, call, -libc::ENODEV) }
    }
}

fn serves_fuse(id: Tid) -> bool {
    let entries = fs::read_dir(format!("/proc/{}/fd", id.0)).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).any(|fd| proc::is_fuse_device(id, fd))
}
