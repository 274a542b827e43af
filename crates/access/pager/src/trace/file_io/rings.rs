//! Restricts the program's io_urings, whose requests no seccomp filter can see.
//!
//! `madvise` through a ring could change memory without the pager knowing. So each ring is created disabled, and is
//! enabled only after `IORING_OP_MADVISE` has been forbidden on it. That request then fails with `EACCES`.
//!
//! Unrestricted rings are kept away from paged memory: a program that inherits one is not paged, `pidfd_getfd` is
//! refused for rings, and the kernel does not pass rings over sockets.

use std::sync::Arc;

use fatewire_paging::Space;
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use fatewire_sys::{proc, ring};

use crate::calls::inspect::{is_ring, may_inspect};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::passing::take_descriptor;
use crate::calls::registers::{int, refuse, span};
use crate::trace::Tracer;
use crate::trace::memory::call::Call;

/// Where `io_uring_params` has its flags.
const FLAGS_OFFSET: u64 = 8;
const SETUP_POLLED: u64 = 1 << 1;
const SETUP_DISABLED: u64 = 1 << 6;
const SETUP_IN_OWN_MEMORY: u64 = 1 << 14;
const SETUP_WITHOUT_DESCRIPTOR: u64 = 1 << 15;

impl Tracer {
    pub(in crate::trace) fn enter_ring_setup(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        registers: &Registers,
    ) -> Result<Option<Call>, Unhandled> {
        self.scans.check_new_ring(&self.pager)?;
        self.scans.check_writers(&self.census, id)?;
        let address = registers.rsi.saturating_add(FLAGS_OFFSET);
        self.bring_in(id, Arc::clone(space), span(address, 8))?;
        let flags = id.read_word(address);
        if flags.as_ref().is_ok_and(|flags| flags & SETUP_IN_OWN_MEMORY != 0) {
            self.note_pins(id)?;
        }
        let error = match flags {
            Ok(flags) if flags & SETUP_WITHOUT_DESCRIPTOR != 0 => libc::EINVAL,
            // Node opens its files through such a ring, which would be forbidden here. Without one it uses threads.
            Ok(flags) if flags & SETUP_POLLED != 0 && self.scans.watches_arrivals => libc::EPERM,
            // The program will enable this ring itself. That call is traced, and the ring is restricted then.
            Ok(flags) if flags & SETUP_DISABLED != 0 => return Ok(None),
            Ok(flags) if id.swap_word(address, flags | SETUP_DISABLED).is_ok() => {
                return Ok(Some(Call::SetUpRing { flags }));
            }
            _ if may_inspect(id) => libc::EFAULT,
            _ => libc::EPERM,
        };
        refuse(id, registers, error).map(|()| None)
    }

    /// Restores the program's flags, restricts the new ring, and makes the thread enable it. The tracer cannot enable
    /// it, because a single-issuer ring belongs to the thread that does.
    pub(in crate::trace) fn exit_ring_setup(&mut self, id: Tid, registers: Registers, flags: u64) -> Handled {
        id.swap_word(registers.rsi + FLAGS_OFFSET, flags)?;
        if registers.rax.cast_signed() >= 0 && self.restrict(id, registers.rax) {
            return self.enable_ring(id, registers);
        }
        self.release(id);
        self.go_on(id, false)
    }

    pub(in crate::trace) fn enter_ring_register(&mut self, id: Tid, registers: &Registers) -> Handled {
        if registers.rsi & u64::from(i32::MAX.cast_unsigned()) != u64::from(ring::ENABLE) {
            self.note_pins(id)?;
        } else if registers.rsi != u64::from(ring::ENABLE) || !self.restrict(id, registers.rdi) {
            refuse(id, registers, libc::EBADFD)?;
        }
        Ok(())
    }

    /// Forbids the unsafe requests on a ring. Returns false if the ring is already enabled, or already has
    /// restrictions.
    fn restrict(&self, id: Tid, fd: u64) -> bool {
        let arrivals = if self.scans.watches_arrivals { ring::PASSING } else { &[] };
        take_descriptor(id, fd).and_then(|ring| ring::forbid(&ring, &[ring::ADVICE, arrivals].concat())).is_ok()
    }

    /// Records that a ring is about to pin pages, which rules out the eviction of read-only pages. It waits for any such
    /// eviction that has begun.
    fn note_pins(&mut self, id: Tid) -> Handled {
        self.census.own(id);
        Ok(self.census.image(id).map_or(Ok(()), |image| image.space.begin_pinning())?)
    }
}

/// Deals with the entry to `pidfd_getfd`. The descriptor that it gives may be open for direct I/O.
pub(in crate::trace) fn enter_taking_descriptor(id: Tid, call: &Registers) -> Result<Option<Call>, Unhandled> {
    let owner = proc::descriptor_field(id, &int(call.rdi).to_string(), "Pid:", 10);
    if owner.is_some_and(|owner| is_ring(format!("/proc/{owner}/fd/{}", int(call.rsi)))) {
        return refuse(id, call, libc::EPERM).map(|()| None);
    }
    Ok(Some(Call::Receive))
}
