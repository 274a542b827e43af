//! System calls without a C library, for x86-64.
//!
//! A program's seccomp filter may kill for any of them, so the tracer's `stub_calls.rs` must list each that the stub makes.

use core::arch::asm;

use crate::abi::{TRAP_CALL, UNTRACED};
pub use crate::filter::NEW_USERFAULTFD;
pub use crate::numbers::*;

pub const ENOENT: u64 = 2;
pub const EINTR: u64 = 4;
pub const EBADF: u64 = 9;
pub const EAGAIN: u64 = 11;
pub const EFAULT: u64 = 14;
pub const EBUSY: u64 = 16;
pub const EEXIST: u64 = 17;
pub const EMFILE: u64 = 24;

pub const READABLE: u64 = 1;
pub const WRITABLE: u64 = 2;
pub const EXECUTABLE: u64 = 4;

/// A call's result, or its error number.
pub type Result<T = u64> = core::result::Result<T, u64>;

/// Makes a call that the tracer does not see.
///
/// # Safety
/// The arguments must be valid for the call.
pub unsafe fn call(number: u64, [a, b, c, d, e]: [u64; 5]) -> Result {
    // The sixth argument of `mmap` is its offset, so it cannot carry `UNTRACED`.
    let sixth = if number == MMAP { 0 } else { u64::from(UNTRACED) };
    let result: u64;
    // SAFETY: the caller vouches for the arguments, and the instruction changes only the registers named.
    unsafe {
        asm!("syscall", inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d,
            in("r8") e, in("r9") sixth, lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    decode(result)
}

/// Maps private anonymous memory at `address`, without a ptrace stop.
///
/// # Safety
/// The addresses must be the stub's own.
pub unsafe fn map_anonymous(address: u64, bytes: u64, protection: u64, flags: u64) -> Result {
    const PRIVATE_ANONYMOUS_FIXED: u64 = 0x32;
    // SAFETY: the caller vouches for the addresses.
    unsafe { call(MMAP, [address, bytes, protection, flags | PRIVATE_ANONYMOUS_FIXED, UNTRACED.into()]) }
}

/// Stops for the tracer.
pub fn trap(reason: u64, value: u64, more: u64) {
    // SAFETY: with these flags the call does nothing.
    unsafe {
        asm!("syscall", inlateout("rax") u64::from(TRAP_CALL) => _, in("rdi") reason, in("rsi") value,
            in("rdx") more, in("r10") u64::MAX, in("r9") 0, lateout("rcx") _, lateout("r11") _, options(nostack));
    }
}

/// Has the tracer make the program's `mmap` with this descriptor, and returns the result.
pub fn trap_to_map(fd: u64) -> Result {
    let result: u64;
    // SAFETY: the program asked for the mapping, and every register that the tracer replaces is given up.
    unsafe {
        asm!("syscall", inlateout("rax") u64::from(TRAP_CALL) => result, inlateout("rdi") crate::abi::trap::MAP => _,
            inlateout("rsi") fd => _, lateout("rdx") _, inlateout("r10") u64::MAX => _, lateout("r8") _,
            inlateout("r9") 0_u64 => _, lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    decode(result)
}

/// Starts a process or a thread in this address space, which runs `entry(argument)`.
///
/// # Safety
/// `stack` must be the top of a stack that nothing else uses.
pub unsafe fn spawn(flags: u64, stack: u64, entry: extern "C" fn(u64) -> !, argument: u64) -> Result {
    const SHARE_MEMORY: u64 = 0x100;
    let result: u64;
    // SAFETY: the child leaves for `entry` on its own stack, and never returns here.
    unsafe {
        asm!("syscall", "test rax, rax", "jnz 2f", "mov rdi, r13", "call r12", "2:",
            inlateout("rax") CLONE => result, in("rdi") flags | SHARE_MEMORY, in("rsi") stack,
            in("r9") u64::from(UNTRACED), in("r12") entry, in("r13") argument,
            lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    decode(result)
}

/// A descriptor, which is closed when it is dropped.
pub struct Fd(pub u64);

impl Drop for Fd {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointers.
        let _ = unsafe { call(CLOSE, [self.0, 0, 0, 0, 0]) };
    }
}

pub fn exit(code: u64) -> ! {
    loop {
        // SAFETY: the call takes no pointers.
        let _ = unsafe { call(EXIT_GROUP, [code, 0, 0, 0, 0]) };
    }
}

/// Makes a stream whose other end the pager takes, along with the descriptor `also` if it expects one.
pub fn channel_to_pager(also: u64) -> Result<Fd> {
    let [own, pagers] = socket_pair()?;
    trap(crate::abi::trap::CHANNEL, pagers.0, also);
    Ok(own)
}

pub fn socket_pair() -> Result<[Fd; 2]> {
    const UNIX: u64 = 1;
    const STREAM: u64 = 1;
    let mut ends = [0_u32; 2];
    // SAFETY: the call stores two descriptors.
    unsafe { call(SOCKETPAIR, [UNIX, STREAM, 0, &raw mut ends as u64, 0]) }?;
    Ok([Fd(ends[0].into()), Fd(ends[1].into())])
}

/// Sends or receives one byte with one descriptor attached, and returns that descriptor.
pub fn pass_descriptor(direction: u64, channel: u64, fd: u64) -> Result {
    const CONTROL_BYTES: u64 = 20;
    const SOCKET_RIGHTS: u64 = 1 << 32 | 1;
    let mut byte = 0_u8;
    let mut data = [&raw mut byte as u64, 1];
    let mut control = [CONTROL_BYTES, SOCKET_RIGHTS, fd];
    let mut header = [0, 0, &raw mut data as u64, 1, &raw mut control as u64, size_of_val(&control) as u64, 0];
    // SAFETY: `header` is laid out as `msghdr`, and points to buffers of the lengths given.
    unsafe { call(direction, [channel, &raw mut header as u64, 0, 0, 0]) }?;
    if header[5] == 0 { Err(EMFILE) } else { Ok(control[2] & u64::from(u32::MAX)) }
}

fn decode(result: u64) -> Result {
    if result.wrapping_neg().wrapping_sub(1) < 4095 { Err(result.wrapping_neg()) } else { Ok(result) }
}
