//! Checks the descriptors that a thread opens, or receives over a Unix socket, before it can use them. A read on one could
//! write to an evicted page. See [`super::references`] and [`super::direct`].
//!
//! The gate looks at the result of each such call, and seldom has to stop. A traced thread stops at each `recvmsg`, and at
//! each `open` for both directions.
//!
//! If the kernel has a file system with unpinned direct I/O when the task starts, each `sendmsg` stops too, because whoever gets
//! a descriptor can set its flags. If it loads one later, eviction stops while the task has a Unix socket or an io_uring.

use std::mem::offset_of;

use fatewire_gate::calls::{OPENS, RECEIVES};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::references::has_writer;
use crate::calls::inspect::{may_inspect, read_if_present};
use crate::calls::outcome::Handled;
use crate::calls::passing::may_pass_descriptors;
use crate::calls::registers::{has, int};
use crate::calls::remainder::is_interruption;
use crate::trace::Tracer;

impl Tracer {
    /// Deals with the entry to `sendmsg` or `sendmmsg`.
    pub(in crate::trace) fn enter_send(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        if may_pass_descriptors(id, call.rdi) && may_have_control_data(id, &call) {
            self.scans.check_foreign_descriptors(&mut self.census, &self.pager, id)?;
        }
        self.resume(id, Resume::Run(0))
    }

    /// Handles the entry to a receive, or to an `open` that cannot be for direct I/O. Returns `None` for any other call.
    ///
    /// The thread stays `Phase::Running`, since the call may block for good, and must be interrupted like any other.
    pub(in crate::trace) fn enter_arrival(&mut self, id: Tid, number: i64) -> Option<Handled> {
        let call = (RECEIVES.contains(&number) || OPENS.contains(&number)).then(|| id.registers().ok())??;
        // A small process is checked when it is paged.
        let is_paged = self.census.image(id).is_some();
        let follows = if RECEIVES.contains(&number) {
            let is_small = self.census.thread(id).small.is_some();
            (is_paged || (is_small && self.scans.watches_arrivals)) && may_pass_descriptors(id, call.rdi)
        } else {
            let flags = if number == libc::SYS_open { call.rsi } else { call.rdx };
            if number == libc::SYS_openat2 || has(flags, libc::O_DIRECT) {
                return None;
            }
            is_paged && has(flags, libc::O_RDWR) && !self.control.is_untraced(id)
        };
        Some(self.resume(id, if follows { Resume::UntilCallExit } else { Resume::Run(0) }))
    }

    /// If such a call has been interrupted, lets its thread pass the exit stop as if there were none, and returns true.
    /// That stop may have used up an interrupt, so it sends another.
    pub(in crate::trace) fn pass_interrupted_arrival(&mut self, id: Tid) -> bool {
        let is_it = |call: Registers| {
            let number = call.orig_rax.cast_signed();
            (RECEIVES.contains(&number) || OPENS.contains(&number)) && is_interruption(call.rax.cast_signed())
        };
        let is_running = self.census.is_running(id);
        let passes = is_running && !self.control.is_untraced(id) && id.registers().is_ok_and(is_it);
        if passes {
            self.census.thread(id).sleep.iter_mut().for_each(|sleep| sleep.overlook_stop());
            // These fail only for a thread that has been killed.
            let _ = id.interrupt().and_then(|()| id.resume_unless_killed(Resume::Run(0)));
        }
        passes
    }

    /// Handles the exit from a call of which nothing is remembered.
    pub(in crate::trace) fn exit_arrival(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        self.check_arrivals(id, &call)?;
        let may_be_short = match call.orig_rax.cast_signed() {
            libc::SYS_recvmsg => has(call.rdx, libc::MSG_WAITALL),
            number => number == libc::SYS_recvmmsg,
        };
        if may_be_short && call.rax.cast_signed() > 0 && !self.control.is_untraced(id) {
            // If tracing has cut it short, it is resumed from the stop that this brings.
            self.census.thread(id).sleep.iter_mut().for_each(|sleep| sleep.overlook_stop());
            id.interrupt()?;
        }
        self.resume(id, Resume::Run(0))
    }

    /// Checks the descriptors that a call has brought, which returns with these registers.
    pub(in crate::trace) fn check_arrivals(&mut self, id: Tid, call: &Registers) -> Handled {
        let number = call.orig_rax.cast_signed();
        if call.rax.cast_signed() < 0 {
            Ok(())
        } else if OPENS.contains(&number) {
            self.scans.check_new_writers(&self.census, id, &[call.rax])
        } else if RECEIVES.contains(&number) && may_have_control_data(id, call) && may_pass_descriptors(id, call.rdi) {
            match received(id, call) {
                Some(new) if new.is_empty() || !self.scans.watches_arrivals => {
                    self.scans.check_new_writers(&self.census, id, &new)
                }
                _ => self.scans.check_foreign_descriptors(&mut self.census, &self.pager, id),
            }
        } else {
            Ok(())
        }
    }

    /// Handles the entry to a `setsockopt` that would have the kernel decrypt.
    pub(in crate::trace) fn enter_decryption(&mut self, id: Tid) -> Handled {
        self.answer(id, id.registers()?, -libc::ENOPROTOOPT)
    }

    /// Handles the entry to a call that may mount FUSE, before which its device gives no request. The caller may be
    /// `fusermount`, which then sends the device to its parent.
    pub(in crate::trace) fn enter_mount(&mut self, id: Tid) -> Handled {
        if has_writer(id) {
            for thread in [Some(id), proc::parent(id)].into_iter().flatten() {
                self.scans.keep_thread_local(&self.census, thread)?;
            }
        } else if !may_inspect(id) {
            self.scans.keep_thread_local(&self.census, id)?;
        }
        self.resume(id, Resume::Run(0))
    }
}

/// The descriptors that a `recvmsg` has brought, if its control data can be read without a fault.
fn received(id: Tid, call: &Registers) -> Option<Vec<u64>> {
    const HEADER: u64 = size_of::<libc::cmsghdr>() as u64;
    let word = |base: u64, offset: u64| read_if_present(id, base.checked_add(offset)?);
    let message = (call.orig_rax.cast_signed() == libc::SYS_recvmsg).then_some(call.rsi)?;
    let control = word(message, offset_of!(libc::msghdr, msg_control) as u64)?;
    let bytes = word(message, offset_of!(libc::msghdr, msg_controllen) as u64).filter(|bytes| *bytes <= 4096)?;
    let mut start = 0;
    while start + HEADER <= bytes {
        let (length, kind) = (word(control, start)?.clamp(HEADER, bytes - start), word(control, start + 8)?);
        if (int(kind), int(kind >> 32)) == (libc::SOL_SOCKET, libc::SCM_RIGHTS) {
            // Each is the upper half of the word that ends with it.
            return (HEADER..length).step_by(4).map(|at| Some(word(control, start + at - 4)? >> 32)).collect();
        }
        start += length.next_multiple_of(8);
    }
    Some(Vec::new())
}

/// Whether a send, or a receive that has succeeded, may carry a descriptor.
fn may_have_control_data(id: Tid, call: &Registers) -> bool {
    let control_bytes = call.rsi.saturating_add(offset_of!(libc::msghdr, msg_controllen) as u64);
    !matches!(call.orig_rax.cast_signed(), libc::SYS_recvmsg | libc::SYS_sendmsg)
        || read_if_present(id, control_bytes) != Some(0)
}
