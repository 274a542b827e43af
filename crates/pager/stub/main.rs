//! The code that the pager places in each of a tenant's address spaces, for the two things that the kernel allows
//! only from inside: making the userfaultfd, and taking pages away.
//!
//! It has no C library, no data and no relocations. A stopped thread of the tenant is pointed at `_start`, and gets
//! its registers back once the stub traps with `DONE`.
#![no_std]
#![no_main]

#[allow(dead_code, reason = "some of it is for the pager")]
mod abi;
mod evictor;
mod kernel;

use abi::{PAGE, area, job, trap};
use kernel::{EXECUTABLE, READABLE, Result, WRITABLE, call, close};

#[unsafe(no_mangle)]
#[unsafe(link_section = ".text.entry")]
extern "C" fn _start(job: u64, base: u64, argument: u64) -> ! {
    let result = match job {
        job::ATTACH => attach(base),
        job::START_EVICTOR => evictor::start(base),
        job::ENABLE_RING => enable_ring(argument),
        _ => Ok(()),
    };
    loop {
        kernel::trap(trap::DONE, result.err().unwrap_or(0), 0);
    }
}

/// Runs just after an exec, while the process has one thread. It leaves no descriptor behind.
fn attach(base: u64) -> Result<()> {
    const NEW_USERFAULTFD: u64 = 0xAA00;
    const NONBLOCK_AND_CLOEXEC: u64 = 0o2_004_000;
    // SAFETY: the area is the stub's own.
    unsafe {
        call(kernel::MPROTECT, [base, area::CODE_END, READABLE | EXECUTABLE, 0, 0])?;
        call(kernel::MPROTECT, [base + area::CODE_END, area::BYTES - area::CODE_END, READABLE | WRITABLE, 0, 0])?;
    }
    let anchor = map_anchor()?;
    let channel = kernel::channel_to_pager(anchor)?;
    close(anchor);
    let device = pass_descriptor(kernel::RECVMSG, channel, 0)?;
    // SAFETY: the request takes only flags.
    let uffd = unsafe { call(kernel::IOCTL, [device, NEW_USERFAULTFD, NONBLOCK_AND_CLOEXEC, 0, 0]) }?;
    close(device);
    pass_descriptor(kernel::SENDMSG, channel, uffd)?;
    close(uffd);
    close(channel);
    Ok(())
}

fn enable_ring(ring: u64) -> Result<()> {
    const IO_URING_REGISTER: u64 = 427;
    const ENABLE_RINGS: u64 = 12;
    // SAFETY: the call takes no pointers.
    unsafe { call(IO_URING_REGISTER, [ring, ENABLE_RINGS, 0, 0, 0]) }.map(drop)
}

/// Makes an io_uring that lives as long as this address space, or any that is forked from it.
fn map_anchor() -> Result {
    const SHARED: u64 = 1;
    let mut parameters = [0_u64; 15];
    // SAFETY: `parameters` has the size of `io_uring_params`, and the kernel chooses the mapping's address.
    unsafe {
        let ring = call(kernel::IO_URING_SETUP, [1, &raw mut parameters as u64, 0, 0, 0])?;
        kernel::map(0, PAGE, 0, SHARED, ring).map(|_| ring)
    }
}

/// Sends or receives one byte with one descriptor attached, and returns that descriptor.
fn pass_descriptor(direction: u64, channel: u64, fd: u64) -> Result {
    const CONTROL_BYTES: u64 = 20;
    const SOCKET_RIGHTS: u64 = 1 << 32 | 1;
    let mut byte = 0_u8;
    let mut data = [&raw mut byte as u64, 1];
    let mut control = [CONTROL_BYTES, SOCKET_RIGHTS, fd];
    let mut header = [0, 0, &raw mut data as u64, 1, &raw mut control as u64, size_of_val(&control) as u64, 0];
    // SAFETY: `header` is laid out as `msghdr`, and points to buffers of the lengths given.
    unsafe { call(direction, [channel, &raw mut header as u64, 0, 0, 0]) }?;
    if header[5] == 0 { Err(kernel::EMFILE) } else { Ok(control[2] & u64::from(u32::MAX)) }
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    kernel::exit(1)
}
