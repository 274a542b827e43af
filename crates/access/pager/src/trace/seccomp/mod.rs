//! Follows the seccomp filters that the program installs, and polices the stub under them.

pub mod confinement;
pub mod escort;
mod kills;
mod permits;

use fatewire_paging::abi::trap;
use fatewire_sys::ptrace::Registers;
use foldhash::HashSet;

use crate::calls::registers::int;

pub struct Escort {
    /// The descriptors that the process had before the job.
    pub(super) former: HashSet<String>,
}

impl Escort {
    pub(super) fn allows(&self, call: &Registers) -> bool {
        const NEW_USERFAULTFD: i32 = 0xAA00;
        let is_new = |fd: u64| !self.former.contains(&int(fd).to_string());
        match call.orig_rax.cast_signed() {
            libc::SYS_mmap | libc::SYS_mprotect | libc::SYS_io_uring_setup => true,
            libc::SYS_mremap => call.rdi != trap::CHANNEL || is_new(call.rsi),
            libc::SYS_socketpair => [int(call.rdi), int(call.rsi)] == [libc::AF_UNIX, libc::SOCK_STREAM],
            libc::SYS_ioctl => is_new(call.rdi) && int(call.rsi) == NEW_USERFAULTFD,
            libc::SYS_close | libc::SYS_recvmsg | libc::SYS_sendmsg => is_new(call.rdi),
            _ => false,
        }
    }
}
