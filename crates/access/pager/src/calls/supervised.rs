//! Keeps a program from hiding its memory calls behind a seccomp supervisor.
//!
//! `SECCOMP_RET_USER_NOTIF` outranks `SECCOMP_RET_TRACE`, so a call that the supervisor lets through never stops for the
//! tracer.

use fatewire_sys::ptrace::Registers;

use super::bpf;
use super::filter::ARCHITECTURE_X86_64;

macro_rules! named {
    ($($call:ident)*) => { [$((stringify!($call), libc::$call)),*] };
}

/// The calls without which the page tables would be wrong.
const VITAL: [(&str, i64); 18] = named!(
    SYS_mmap SYS_brk SYS_mremap SYS_mprotect SYS_pkey_mprotect SYS_madvise SYS_process_madvise SYS_remap_file_pages
    SYS_fork SYS_clone SYS_clone3 SYS_futex SYS_shmat SYS_shmdt SYS_mlockall SYS_io_uring_setup SYS_io_uring_register
    SYS_seccomp
);

/// The name of a call that the tracer must see, and that this filter may pass to a supervisor.
pub fn hidden_call(filter: &[bpf::Instruction]) -> Option<&'static str> {
    let is_hidden = |number: i64| {
        let known = [u32::try_from(number).expect("call numbers are small"), ARCHITECTURE_X86_64];
        bpf::may_return(filter, &known, libc::SECCOMP_RET_USER_NOTIF)
    };
    VITAL.iter().find(|(_, number)| is_hidden(*number)).map(|(name, _)| name.trim_start_matches("SYS_"))
}

/// Whether a call that installs a filter gives it a supervisor. Without one, `SECCOMP_RET_USER_NOTIF` only fails a call.
pub fn has_supervisor(call: &Registers) -> bool {
    call.orig_rax.cast_signed() == libc::SYS_seccomp && call.rsi & libc::SECCOMP_FILTER_FLAG_NEW_LISTENER != 0
}
