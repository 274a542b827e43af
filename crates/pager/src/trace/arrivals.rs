//! Descriptors that reach a task without an `open`, on a host where one could be for direct I/O without pins.
//!
//! Watching for them costs a stop for each `recvmsg`, so it is done only where such a file system is mounted.

use std::fs;

use fatewire_sys::ptrace::{Registers, Tracee};
use rustix::net::{AddressFamily, sockopt};

use super::calls::Call;
use super::inject::take_descriptor;

/// The file systems that are known to write to a direct read's buffer without pinning it, or without marking it dirty.
const UNPINNED: &[&str] = &["9p", "ceph", "cifs", "lustre", "nfs", "nfs4", "smb3"];

/// Whether this host has one of them mounted.
pub fn must_watch() -> bool {
    let mounts = fs::read("/proc/self/mounts").unwrap_or_default();
    String::from_utf8_lossy(&mounts).lines().filter_map(|line| line.split(' ').nth(2)).any(|it| UNPINNED.contains(&it))
}

/// Deals with the entry to `recvmsg` or `recvmmsg`. Only a Unix socket passes descriptors.
pub(super) fn enter_receive(id: Tracee, call: &Registers) -> Option<Call> {
    let family = take_descriptor(id, call.rdi).and_then(|socket| Ok(sockopt::socket_domain(socket)?));
    family.map_or(true, |family| family == AddressFamily::UNIX).then_some(Call::Receive)
}
