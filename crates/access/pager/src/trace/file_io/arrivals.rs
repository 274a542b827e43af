//! Watches for descriptors that a task receives over a Unix socket, because one could be open for unpinned direct I/O.
//! See [`super::direct`].
//!
//! Watching costs a ptrace stop for each `recvmsg`, so it is done only if a file system with such I/O is mounted when
//! the task starts. If one is mounted later, eviction stops for as long as the task has a Unix socket or an io_uring.

use fatewire_sys::ptrace::{Registers, Tracee};
use rustix::net::{AddressFamily, sockopt};

use crate::trace::attach::inject::take_descriptor;
use crate::trace::attach::small::read_if_present;
use crate::trace::memory::calls::Call;

/// Whether this host has a file system mounted whose direct I/O does not pin its buffers.
pub fn must_watch() -> bool {
    !crate::evict::inhibit::unpinned_devices().is_empty()
}

/// Deals with the entry to `recvmsg` or `recvmmsg`.
pub(in crate::trace) fn enter_receive(id: Tracee, call: &Registers) -> Option<Call> {
    may_pass_descriptors(id, call.rdi).then_some(Call::Receive)
}

/// Whether `socket` could deliver descriptors: it is a Unix socket, or it cannot be inspected.
pub(in crate::trace) fn may_pass_descriptors(id: Tracee, socket: u64) -> bool {
    let family = take_descriptor(id, socket).and_then(|socket| Ok(sockopt::socket_domain(socket)?));
    family.map_or(true, |family| family == AddressFamily::UNIX)
}

/// Whether a [`Call::Receive`] that has succeeded may have brought a descriptor.
pub(in crate::trace) fn may_have_received(id: Tracee, call: &Registers) -> bool {
    let control_bytes = call.rsi.saturating_add(std::mem::offset_of!(libc::msghdr, msg_controllen) as u64);
    call.orig_rax.cast_signed() != libc::SYS_recvmsg || read_if_present(id, control_bytes) != Some(0)
}
