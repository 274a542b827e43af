//! The stub: code that the pager injects into each paged address space, to do what the kernel allows only from inside,
//! chiefly creating the userfaultfd and removing pages.
//!
//! It has no C library, no writable data and no relocations. The tracer points a stopped thread of the program at
//! `_start`, and restores its registers when the stub traps with `DONE`.
#![no_std]
#![no_main]

#[allow(dead_code, reason = "some of it is for the pager")]
mod abi;
mod evictor;
mod filter;
mod kernel;
mod numbers;

use abi::{PAGE, area, job, trap};
use kernel::{Fd, READABLE, Result, WRITABLE, call};

/// The entry point. The area is first mapped readable and executable, because a process may forbid executable memory
/// that is or was writable. So the first job, `ATTACH`, has to make its own stack writable here.
#[unsafe(naked)]
#[unsafe(no_mangle)]
#[unsafe(link_section = ".text.entry")]
extern "C" fn _start() -> ! {
    core::arch::naked_asm!(
        "cmp rdi, {attach}", "jne {run}",
        "lea rdi, [rsi + {code}]", "mov esi, {data}", "mov edx, {writable}", "mov eax, {mprotect}", "syscall",
        "lea rsi, [rdi - {code}]", "mov edi, {attach}", "test rax, rax", "jz {run}",
        "neg rax", "mov rsi, rax", "mov edi, {done}", "mov r10, -1", "xor r9d, r9d", "mov eax, {trap}", "syscall", "ud2",
        attach = const job::ATTACH, code = const area::CODE_END, data = const area::BYTES - area::CODE_END,
        writable = const READABLE | WRITABLE, mprotect = const kernel::MPROTECT, done = const trap::DONE,
        trap = const abi::TRAP_CALL, run = sym run,
    )
}

extern "C" fn run(job: u64, base: u64, argument: u64, end: u64, advice: u64) -> ! {
    let result = match job {
        job::ATTACH => attach().map(|()| 0),
        job::START_EVICTOR => evictor::start(base).map(|()| 0),
        job::ENABLE_RING => enable_ring(argument),
        job::MAP_SHARED => map_shared(argument != 0),
        job::FIND_REFUSAL => Ok(find_refusal(argument, end, advice)),
        job::INSTALL_FILTER => install_filter(argument),
        // SAFETY: the program has yet to learn of the mapping that this replaces.
        job::MAP_ANONYMOUS => unsafe { kernel::map_anonymous(argument, end, advice & 0xFFFF_FFFF, advice >> 32) },
        // SAFETY: as above.
        job::UNMAP => unsafe { call(kernel::MUNMAP, [argument, end, 0, 0, 0]) },
        job::COPY => copy_mapping(argument, end),
        _ => Ok(0),
    };
    loop {
        kernel::trap(trap::DONE, result.err().unwrap_or(0), result.unwrap_or(0));
    }
}

/// Creates the keep-alive ring and the userfaultfd. It runs while the process has one thread, needs three free
/// descriptors, and leaves none open.
///
/// The ring is mapped, so it lives as long as this address space or any that is forked from it. It is never enabled.
fn attach() -> Result<()> {
    const SHARED: u64 = 1;
    const DISABLED: u64 = 1 << 6;
    let mut parameters = [0_u64; 15];
    parameters[1] = DISABLED;
    // SAFETY: `parameters` has the size of `io_uring_params`.
    let keep_alive = unsafe { call(kernel::IO_URING_SETUP, [1, &raw mut parameters as u64, 0, 0, 0]) };
    let keep_alive = Fd(keep_alive.map_err(|error| error + trap::FROM_IO_URING)?);
    let channel = kernel::channel_to_pager(keep_alive.0)?;
    // SAFETY: the kernel chooses the address.
    unsafe { call(kernel::MMAP, [0, PAGE, 0, SHARED, keep_alive.0]) }?;
    drop(keep_alive);
    make_userfaultfd(channel.0)
}

/// Receives `/dev/userfaultfd` from the pager, and sends back a userfaultfd of this address space.
fn make_userfaultfd(channel: u64) -> Result<()> {
    const NONBLOCK_AND_CLOEXEC: u64 = 0o2_004_000;
    let device = Fd(kernel::pass_descriptor(kernel::RECVMSG, channel, 0)?);
    // SAFETY: the request takes only flags.
    let uffd = Fd(unsafe { call(kernel::IOCTL, [device.0, kernel::NEW_USERFAULTFD, NONBLOCK_AND_CLOEXEC, 0, 0]) }?);
    kernel::pass_descriptor(kernel::SENDMSG, channel, uffd.0).map(drop)
}

/// Receives a file from the pager, maps it, and returns the mapping's address. It needs up to three free descriptors,
/// and leaves none open.
fn map_shared(needs_userfaultfd: bool) -> Result {
    let channel = kernel::channel_to_pager(0)?;
    if needs_userfaultfd {
        make_userfaultfd(channel.0)?;
    }
    let file = Fd(kernel::pass_descriptor(kernel::RECVMSG, channel.0, 0)?);
    kernel::trap_to_map(file.0)
}

/// It runs while no other thread could change the mapping, and no eviction is under way.
fn copy_mapping(address: u64, bytes: u64) -> Result {
    const PRIVATE_ANONYMOUS_POPULATED: u64 = 0x8022;
    const POPULATE_READ: u64 = 22;
    const TO_ADDRESS: u64 = 3;
    // SAFETY: the new mapping is the stub's own until it replaces one with the same contents.
    unsafe {
        // The advice fails where a read would raise SIGBUS.
        let request = [0, bytes, READABLE | WRITABLE, PRIVATE_ANONYMOUS_POPULATED, abi::UNTRACED.into()];
        let copy =
            call(kernel::MADVISE, [address, bytes, POPULATE_READ, 0, 0]).and_then(|_| call(kernel::MMAP, request));
        let Ok(copy) = copy else { return Ok(0) };
        core::arch::asm!("rep movsb", inout("rdi") copy => _, inout("rsi") address => _, inout("rcx") bytes => _);
        if call(kernel::MPROTECT, [copy, bytes, READABLE, 0, 0])
            .and_then(|_| call(kernel::MREMAP, [copy, bytes, bytes, TO_ADDRESS, address]))
            .is_ok()
        {
            return Ok(address);
        }
        let _ = call(kernel::MUNMAP, [copy, bytes, 0, 0, 0]);
        call(kernel::MADVISE, [address, bytes, POPULATE_READ, 0, 0])
    }
}

fn enable_ring(ring: u64) -> Result {
    const IO_URING_REGISTER: u64 = 427;
    const ENABLE_RINGS: u64 = 12;
    // SAFETY: the call takes no pointers.
    unsafe { call(IO_URING_REGISTER, [ring, ENABLE_RINGS, 0, 0, 0]) }
}

fn install_filter(program: u64) -> Result {
    const SET_FILTER: u64 = 1;
    const FOR_ALL_THREADS_OR_FAIL: u64 = 1 | 1 << 4;
    const ALLOW_SPECULATION: u64 = 1 << 2;
    const NO_NEW_PRIVILEGES: u64 = 38;
    // SAFETY: the pager has put a filter there, and the other call takes no pointers.
    unsafe {
        let install =
            || call(kernel::SECCOMP, [SET_FILTER, FOR_ALL_THREADS_OR_FAIL | ALLOW_SPECULATION, program, 0, 0]);
        // A process that has given up root must give up gaining privileges too.
        install().or_else(|_| call(kernel::PRCTL, [NO_NEW_PRIVILEGES, 1, 0, 0, 0]).and_then(|_| install()))
    }
}

/// Bisects a range of pages whose discard has failed. Every page before the one that it returns has been discarded.
fn find_refusal(mut first: u64, mut end: u64, advice: u64) -> u64 {
    const ENOMEM: u64 = 12;
    const ADVISE_COLD: u64 = 20;
    const INVALIDATE: u64 = 2;
    while end - first > 1 {
        let half = (end - first) / 2;
        // SAFETY: the advice destroys nothing, or repeats the discard of a process that has no other thread.
        match unsafe { call(kernel::MADVISE, [first * PAGE, half * PAGE, advice, 0, 0]) } {
            // A hole does not stop a discard.
            Ok(_) | Err(ENOMEM) => first += half,
            Err(_) => end = first + half,
        }
    }
    // `MADV_COLD` also stops at a hugetlb mapping, which a discard passes. Only a locked one makes this call busy.
    // SAFETY: the call changes nothing in anonymous memory.
    let is_locked = || unsafe { call(kernel::MSYNC, [first * PAGE, PAGE, INVALIDATE, 0, 0]) } == Err(kernel::EBUSY);
    if advice == ADVISE_COLD && !is_locked() { first | trap::UNSURE } else { first }
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    kernel::exit(1)
}
