//! Restricting another process's io_uring.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use crate::raw::check;

/// The `io_uring_register` operation that enables a ring.
pub const ENABLE: u32 = 12;
const REGISTER_PROBE: u32 = 8;
const REGISTER_RESTRICTIONS: u32 = 11;
/// The request `IORING_OP_MADVISE`.
pub const ADVICE: &[u8] = &[25];
/// The requests that can bring a file's descriptor or give one away: `IORING_OP_SENDMSG`, `IORING_OP_RECVMSG`, `IORING_OP_OPENAT`
/// and `IORING_OP_OPENAT2`. A Unix socket has no zero-copy send.
pub const PASSING: &[u8] = &[9, 10, 18, 28];

const ALLOW_REGISTRATION: u16 = 0;
const ALLOW_REQUEST: u16 = 1;
const ALLOW_FLAGS: u16 = 2;
/// More `io_uring_register` operations than any kernel has.
const REGISTRATIONS_MAX: u8 = 64;

/// Restricts a ring that is still disabled, so that it allows every request except those in `forbidden`.
pub fn forbid(ring: &OwnedFd, forbidden: &[u8]) -> io::Result<()> {
    let mut probe = [0_u8; 16];
    // SAFETY: `probe` is an `io_uring_probe` with room for no operations, as the count says.
    check(unsafe { libc::syscall(libc::SYS_io_uring_register, ring.as_raw_fd(), REGISTER_PROBE, &raw mut probe, 0) })?;
    let rule = |kind: u16, value: u8| [u64::from(kind) | u64::from(value) << 16, 0];
    let requests = (0..=probe[0]).filter(|request| !forbidden.contains(request));
    let mut rules: Vec<_> = requests.map(|request| rule(ALLOW_REQUEST, request)).collect();
    rules.push(rule(ALLOW_FLAGS, u8::MAX));
    let fixed = rules.len();
    rules.extend((0..REGISTRATIONS_MAX).map(|operation| rule(ALLOW_REGISTRATION, operation)));
    // The kernel refuses a list that names a register operation which it lacks, and has no way to ask which it has. So
    // drop the highest until it accepts.
    loop {
        // SAFETY: each rule is laid out as `io_uring_restriction`, and the count is theirs.
        let result = check(unsafe {
            libc::syscall(
                libc::SYS_io_uring_register,
                ring.as_raw_fd(),
                REGISTER_RESTRICTIONS,
                rules.as_ptr(),
                rules.len(),
            )
        });
        match result {
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) && rules.len() > fixed => drop(rules.pop()),
            result => return result.map(drop),
        }
    }
}
