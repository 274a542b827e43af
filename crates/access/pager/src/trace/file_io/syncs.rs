//! Makes `sync` and `syncfs` flush the task's mapped files (`run --map`). FUSE tells their server only of `fsync`.

use std::thread;

use fatewire_sys::ptrace::{Resume, Tracee};
use fatewire_sys::thread::Tid;

use crate::calls::filter::{ARCHITECTURE_X86_64, X32_CALLS};
use crate::calls::outcome::{Handled, Unhandled};
use crate::trace::Tracer;

/// What a call flushes.
#[derive(PartialEq, Eq)]
pub(in crate::trace) enum Scope {
    Everything,
    FileSystem,
}

/// Recognises `sync` and `syncfs`, in the numbers of x86-64, x32 and i386.
pub(in crate::trace) fn sync_kind(architecture: u32, number: i64) -> Option<Scope> {
    match (architecture == ARCHITECTURE_X86_64, number & !i64::from(X32_CALLS)) {
        (true, libc::SYS_sync) | (false, 36) => Some(Scope::Everything),
        (true, libc::SYS_syncfs) | (false, 344) => Some(Scope::FileSystem),
        _ => None,
    }
}

impl Tracer {
    /// Handles the entry to `sync`, or to `syncfs`. The call waits while another thread flushes.
    pub(in crate::trace) fn enter_sync(&mut self, id: Tid, architecture: u32) -> Handled {
        let call = id.registers()?;
        let is_syncfs = sync_kind(architecture, call.orig_rax.cast_signed()) == Some(Scope::FileSystem);
        let descriptor = if architecture == ARCHITECTURE_X86_64 { call.rdi } else { call.rbx };
        let Some(flushing) = self.census.thread(id).checking.flushing.take_if(|it| it.is_finished()) else {
            if self.census.thread(id).checking.flushing.is_none() {
                let is_elsewhere = is_syncfs && self.is_other_file(id, descriptor);
                let Some(flush) = self.mapped.flush.clone().filter(|_| !is_elsewhere) else {
                    return self.resume(id, Resume::Run(0));
                };
                // If there is no thread to be had, the next try asks again.
                self.census.thread(id).checking.flushing =
                    thread::Builder::new().name("sync".into()).spawn(move || flush()).ok();
            }
            return Err(Unhandled::Wait);
        };
        match flushing.join() {
            Ok(Err(_)) if is_syncfs => self.answer(id, call, -libc::EIO),
            _ => self.resume(id, Resume::Run(0)),
        }
    }
}
