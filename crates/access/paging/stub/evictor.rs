//! The evictor: a process that shares the program's memory and nothing else, and hands pages to the pager.

use core::mem::MaybeUninit;
use core::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use crate::abi::area::BUFFER_BYTES;
use crate::abi::{
    BATCH_PAGES, Command, LAUNCHER_FLAGS, OWNER, PAGE, STRANDED, THREAD_FLAGS, TOOK_ERROR, action, area, outcome,
};
use crate::filter::{self, UFFDIO_API, UFFDIO_MOVE, UFFDIO_REGISTER, UFFDIO_WRITEPROTECT};
use crate::kernel::{self, EXECUTABLE, Fd, READABLE, Result, WRITABLE, call};

const STAGING_BYTES: u64 = area::SCRATCH - area::STAGING;
/// The evictor's descriptor numbers. They are fixed because the launcher closes all other descriptors first.
const FIRST_CHANNEL: u64 = 0;
const UFFD: u64 = 1;
/// How many descriptors the smallest table has.
const COPIED: u64 = 64;
/// The exit code of a first launcher that has met an error in closing one.
const LOOK_AGAIN: u64 = TOOK_ERROR - 1;

const GROWS_DOWN: u64 = 0x100;
const DONT_WAKE: u64 = 1;
const ADVISE_DONTNEED: u64 = 4;
const ADVISE_WIPEONFORK: u64 = 18;
const ADVISE_COLD: u64 = 20;
const ADVISE_POPULATE_WRITE: u64 = 23;

// Resources that have limits.
const CPU: u64 = 0;
const DATA: u64 = 2;
const PROCESSES: u64 = 6;
const FILES: u64 = 7;
const ADDRESS_SPACE: u64 = 9;

/// Starts the evictor through a launcher that exits at once, so that the evictor is not the program's child. Neither is
/// created with an exit signal.
///
/// A copy of the descriptors would keep their files open after another thread has closed them. So the launcher shares
/// them until it drops them all in one call.
///
/// The kernel copies the first [`COPIED`] even so, and closing a copy flushes its file. If that fails, a second launcher finds
/// out whether the error lasts, or was told only once and has so been taken from the program.
pub fn start(base: u64) -> Result<()> {
    failed_closes(base).store(0, SeqCst);
    run_launcher(base).or_else(|error| if error == LOOK_AGAIN { run_launcher(base) } else { Err(error) })
}

/// A bit for each descriptor whose copy the last launcher closed with an error. It lies above the launcher's stack.
fn failed_closes(base: u64) -> &'static AtomicU64 {
    // SAFETY: the word is aligned, and the stub's own.
    unsafe { AtomicU64::from_ptr((base + area::LAUNCHER_STACK - 8) as *mut u64) }
}

fn drop_descriptors(base: u64) -> Result<()> {
    const UNSHARE: u64 = 2;
    // SAFETY: the calls take no pointers.
    let close = |number, first| unsafe { call(number, [first, u32::MAX.into(), UNSHARE, 0, 0]) };
    close(kernel::CLOSE_RANGE, COPIED)?;
    let fails = |fd: &u64| !matches!(close(kernel::CLOSE, *fd), Ok(_) | Err(kernel::EBADF | kernel::EINTR));
    let failed = (0..COPIED).filter(fails).fold(0, |bits, fd| bits | 1 << fd);
    match failed_closes(base).swap(failed, SeqCst) {
        0 if failed != 0 => Err(LOOK_AGAIN),
        former if former & !failed != 0 => Err(TOOK_ERROR),
        // A seccomp filter may have refused some, which `confine` closes.
        _ => Ok(()),
    }
}

fn run_launcher(base: u64) -> Result<()> {
    const ANY_CHILD: u64 = 0x4000_0000;
    let mut status = 0_u32;
    // SAFETY: the stack is the launcher's alone, and the wait stores one integer.
    unsafe {
        let launcher = kernel::spawn(LAUNCHER_FLAGS, base + area::LAUNCHER_STACK - 16, launch, base)?;
        call(kernel::WAIT4, [launcher, &raw mut status as u64, ANY_CHILD, 0, 0])?;
    }
    match status {
        0 => Ok(()),
        1..256 => Err(kernel::EINTR),
        _ => Err((status >> 8).into()),
    }
}

extern "C" fn launch(base: u64) -> ! {
    kernel::exit(prepare(base).err().unwrap_or(0))
}

fn prepare(base: u64) -> Result<()> {
    const SET_NAME: u64 = 15;
    const USER_MODE_ONLY: u64 = 1;
    const FEATURE_MOVE: u64 = 1 << 16;
    drop_descriptors(base)?;
    // SAFETY: each pointer is to a value of the size that its call expects, and the stack is the evictor's alone.
    unsafe {
        for resource in [CPU, DATA, PROCESSES, FILES, ADDRESS_SPACE] {
            raise_limit(resource)?;
        }
        call(kernel::SETSID, [0; 5])?;
        // Leave the program's working directory, so that it can be unmounted later. A failure only prevents that.
        let _ = call(kernel::CHDIR, [c"/".as_ptr() as u64, 0, 0, 0, 0]);
        call(kernel::PRCTL, [SET_NAME, c"fatewire-evict".as_ptr() as u64, 0, 0, 0])?;
        confine()?;
        core::mem::forget(kernel::channel_to_pager(0)?);
        // The staging area has a userfaultfd of its own, so emptying it is not reported to the pager.
        call(kernel::USERFAULTFD, [USER_MODE_ONLY, 0, 0, 0, 0])?;
        let mut api = [0xAA, FEATURE_MOVE, 0_u64];
        call(kernel::IOCTL, [UFFD, UFFDIO_API, &raw mut api as u64, 0, 0])?;
        kernel::map_anonymous(base + area::SCRATCH, area::BYTES - area::SCRATCH, 0, GROWS_DOWN)?;
        map_staging(base + area::STAGING)?;
        kernel::spawn(0, base + area::EVICTOR_STACK, serve, base + area::SCRATCH).map(drop)
    }
}

/// Raises a soft limit to the hard one, and returns that.
fn raise_limit(resource: u64) -> Result {
    let mut limits = [0_u64; 2];
    // SAFETY: the limits are laid out as `rlimit`.
    unsafe {
        call(kernel::GETRLIMIT, [resource, &raw mut limits as u64, 0, 0, 0])?;
        limits[0] = limits[1];
        call(kernel::SETRLIMIT, [resource, &raw const limits as u64, 0, 0, 0]).map(|_| limits[1])
    }
}

/// Installs the evictor's [filter](crate::filter), and has the tracer check that. The launcher gets nothing before.
fn confine() -> Result<()> {
    const NO_NEW_PRIVILEGES: u64 = 38;
    const SET_FILTER: u64 = 1;
    const ALLOW_SPECULATION: u64 = 4;
    let program = [filter::PROGRAM.len() as u64, &raw const filter::PROGRAM as u64];
    let [first, last, flags] = filter::DROP_ALL;
    // SAFETY: `program` is laid out as `sock_fprog`, and each word of the filter as `sock_filter`.
    unsafe {
        call(kernel::PRCTL, [NO_NEW_PRIVILEGES, 1, 0, 0, 0])?;
        call(kernel::SECCOMP, [SET_FILTER, ALLOW_SPECULATION, &raw const program as u64, 0, 0])?;
        call(kernel::CLOSE_RANGE, [first, last, flags, 0, 0]).map(drop)
    }
}

/// Obeys commands until the pager closes the channel.
extern "C" fn serve(scratch: u64) -> ! {
    // The tracer assumes that an evictor leads its own process group, so leave the launcher's.
    // SAFETY: the call takes no arguments.
    if unsafe { call(kernel::SETSID, [0; 5]) }.is_ok() {
        serve_channel(scratch | FIRST_CHANNEL);
    }
    kernel::exit(0)
}

/// The main function of an evictor thread. `argument` is the scratch area's address, with the channel's descriptor in
/// its low bits.
extern "C" fn serve_channel(argument: u64) -> ! {
    while obey(argument % PAGE, argument / PAGE * PAGE).is_ok() {}
    kernel::exit(0)
}

/// Starts a thread, and sends one byte with the pager's end of its channel if it can.
fn add_thread(channel: u64, scratch: u64, stack: u64, outcomes: &mut [u8; BATCH_PAGES]) -> Result<()> {
    let hand_over = |[own, pagers]: [Fd; 2]| kernel::pass_descriptor(kernel::SENDMSG, channel, pagers.0).map(|_| own);
    let Ok(own) = kernel::socket_pair().and_then(hand_over) else {
        return transfer(kernel::WRITE, channel, outcomes.as_ptr() as u64, 1);
    };
    // SAFETY: the pager gives each stack to one thread.
    if unsafe { kernel::spawn(THREAD_FLAGS, stack, serve_channel, scratch | own.0) }.is_ok() {
        core::mem::forget(own);
        set(&mut outcomes[0], outcome::TAKEN);
    }
    Ok(())
}

fn obey(channel: u64, scratch: u64) -> Result<()> {
    let mut command = MaybeUninit::<Command>::uninit();
    transfer(kernel::READ, channel, command.as_mut_ptr() as u64, size_of::<Command>() as u64)?;
    // SAFETY: the transfer filled it.
    let &[header, buffer, ref pages @ ..] = unsafe { command.assume_init_ref() };
    let (action, pages) = (header as u32, pages.get(..(header >> 32) as usize).unwrap_or(&[]));
    let mut outcomes = MaybeUninit::<[u8; BATCH_PAGES]>::uninit();
    // SAFETY: every byte is written before the reference is made. The stores are volatile for the reason in `set`.
    let outcomes = unsafe {
        (0..BATCH_PAGES)
            .for_each(|index| outcomes.as_mut_ptr().cast::<u8>().add(index).write_volatile(outcome::REFUSED));
        outcomes.assume_init_mut()
    };

    // Empty the buffer even if the pager already has, because the program's `mlockall` may have locked and filled it
    // since.
    if matches!(
        action,
        action::MOVE | action::MOVE_EXECUTABLE | action::MOVE_WRITE_ONLY | action::REMAP | action::EMPTY
    ) {
        empty_buffer(buffer)?;
    }
    match action {
        action::ADD_THREAD => add_thread(channel, scratch, buffer, outcomes)?,
        action::CLEAR_SCRATCH => clear_scratch(scratch),
        action::MAKE_USERFAULTFD => crate::make_userfaultfd(channel)
            .or_else(|_| transfer(kernel::WRITE, channel, outcomes.as_ptr() as u64, 1))?,
        action::MAP => {
            let result = map_file(channel, pages).unwrap_or_else(u64::wrapping_neg);
            outcomes.iter_mut().zip(0..8).for_each(|(place, index)| set(place, (result >> (8 * index)) as u8));
        }
        action::RELEASE_MUTEX => drop(release_mutex(pages)),
        action::MOVE => take(pages, buffer, outcomes),
        action::MOVE_EXECUTABLE | action::MOVE_WRITE_ONLY => {
            let more = if action == action::MOVE_EXECUTABLE { READABLE | EXECUTABLE } else { 0 };
            if protect_buffer(buffer, WRITABLE | more).is_ok() {
                take(pages, buffer, outcomes);
                protect_buffer(buffer, READABLE | WRITABLE)?;
            }
        }
        action::REMAP => {
            take_unwritable(pages, scratch, buffer, outcomes).unwrap_or_else(|_| kernel::exit(STRANDED.into()))
        }
        action::UNSHARE => for_each_run(pages, |first, count| {
            let _ = advise(first, count as u64 * PAGE, ADVISE_POPULATE_WRITE);
        }),
        _ => return Ok(()),
    }

    transfer(kernel::WRITE, channel, outcomes.as_ptr() as u64, BATCH_PAGES as u64)
}

fn map_file(channel: u64, arguments: &[u64]) -> Result {
    let file = Fd(kernel::pass_descriptor(kernel::RECVMSG, channel, 0)?);
    let &[address, bytes, protection, flags] = arguments else { return Err(kernel::ENOENT) };
    // SAFETY: the program has asked for this mapping.
    unsafe { call(kernel::MMAP, [address, bytes, protection, flags, file.0]) }
}

/// Does what the kernel does for each entry of a dead thread's list. A waiter that is woken in vain waits again.
fn release_mutex(arguments: &[u64]) -> Result {
    const WAITERS: u32 = 1 << 31;
    const OWNER_DIED: u32 = 1 << 30;
    const WAKE: u64 = 1;
    let &[address, dead] = arguments else { return Err(kernel::ENOENT) };
    advise(address / PAGE * PAGE, PAGE, ADVISE_POPULATE_WRITE)?;
    let released = |word: u32| (u64::from(word & OWNER) == dead).then_some(word & WAITERS | OWNER_DIED);
    // SAFETY: the word is aligned, and its page has just been found writable.
    unsafe {
        let _ = AtomicU32::from_ptr((address & !3) as *mut u32).fetch_update(SeqCst, SeqCst, released);
        call(kernel::FUTEX, [address, WAKE, 1, 0, 0])
    }
}

fn for_each_run(pages: &[u64], mut visit: impl FnMut(u64, usize)) {
    for run in pages.chunk_by(|a, b| a + PAGE == *b) {
        if let Some(first) = run.first() {
            visit(*first, run.len());
        }
    }
}

/// Moves each page to its index in the staging buffer. The kernel refuses to move a page that a device may be writing
/// to.
fn take(pages: &[u64], buffer: u64, outcomes: &mut [u8; BATCH_PAGES]) {
    const ATTEMPTS: u32 = 8;
    let mut index = 0;
    for_each_run(pages, |mut source, mut left| {
        let (mut span, mut attempts) = (left, 0);
        while left > 0 {
            let mut request = [buffer + index as u64 * PAGE, source, span as u64 * PAGE, DONT_WAKE, 0];
            // SAFETY: `request` is laid out as `uffdio_move`, and the pager holds back any thread that wants these pages.
            let result = unsafe { call(kernel::IOCTL, [UFFD, UFFDIO_MOVE, &raw mut request as u64, 0, 0]) };
            let (count, outcome) = match result {
                _ if request[4].cast_signed() > 0 => {
                    mark_as_swapped(source, request[4]);
                    ((request[4] / PAGE) as usize, outcome::TAKEN)
                }
                Err(kernel::EAGAIN) if attempts < ATTEMPTS => {
                    attempts += 1;
                    continue;
                }
                Err(kernel::EBUSY | kernel::EAGAIN) => (1, outcome::BUSY),
                // The run may cross from one mapping into another.
                _ if span > 1 => {
                    span /= 2;
                    continue;
                }
                Err(kernel::ENOENT | kernel::EFAULT) => (1, outcome::ABSENT),
                _ => (1, outcome::REFUSED),
            };
            for place in outcomes.iter_mut().skip(index).take(count) {
                set(place, outcome);
            }
            index += count;
            source += count as u64 * PAGE;
            left -= count;
            span = if outcome == outcome::REFUSED { 1 } else { left };
            attempts = 0;
        }
    });
}

/// Leaves *markers* in the place of pages that have just been taken, so that `pagemap` shows them as swapped out, and not as
/// untouched. The kernel puts one wherever an empty entry is write-protected. Forks and moves carry them, and a fill or a
/// discard removes them. Moving one gives `EFAULT`.
fn mark_as_swapped(address: u64, bytes: u64) {
    const PROTECT: u64 = 1;
    let mut request = [address, bytes, PROTECT];
    // It fails only if the mapping has gone. Unlike the pager's userfaultfd, this one never has to wait for an event to be read.
    // SAFETY: `request` is laid out as `uffdio_writeprotect`, and changes no contents.
    let _ = unsafe { call(kernel::IOCTL, [UFFD, UFFDIO_WRITEPROTECT, &raw mut request as u64, 0, 0]) };
}

/// Takes one run from a read-only mapping, which `UFFDIO_MOVE` refuses. The run is first remapped to the scratch area,
/// where it can be made writable.
fn take_unwritable(pages: &[u64], scratch: u64, buffer: u64, outcomes: &mut [u8; BATCH_PAGES]) -> Result<()> {
    let (source, bytes) = (pages.first().copied().unwrap_or(0), pages.len() as u64 * PAGE);
    let mut set_all = |outcome| outcomes.iter_mut().take(pages.len()).for_each(|place| set(place, outcome));
    // `MADV_COLD` fails on a locked mapping, whose pages must stay. Also give up under a limit on data size: the kernel
    // might then refuse to make the scratch area writable, and the pages could not be put back.
    if advise(source, bytes, ADVISE_COLD).is_err() || raise_limit(DATA) != Ok(u64::MAX) {
        set_all(outcome::BUSY);
        return Ok(());
    }
    if remap_if_unwritable(source, bytes, scratch)? {
        // This advice fails on a file mapping, which must have just replaced the victim's mapping.
        if advise(scratch, bytes, ADVISE_WIPEONFORK).is_err() {
            set_all(outcome::FOREIGN);
            return Ok(());
        }
        mark_as_swapped(source, bytes);
        // The remapped pages keep their protection key, but a move needs the staging buffer's key, which is zero. A
        // machine without protection keys refuses the first call.
        // SAFETY: the addresses are the stub's own.
        let protect = |number| unsafe { call(number, [scratch, bytes, READABLE | WRITABLE, 0, 0]) };
        protect(kernel::PKEY_MPROTECT).or_else(|_| protect(kernel::MPROTECT))?;
        for (offset, place) in (0..bytes).step_by(PAGE as usize).zip(outcomes) {
            set(place, take_once_unpinned(scratch + offset, buffer + offset)?);
        }
    }
    // Even an `mremap` that fails may have unmapped its target.
    clear_scratch(scratch);
    Ok(())
}

/// Maps the scratch area afresh. That fails if the program has all the mappings that it may, and nothing is lost then:
/// the area holds no page that is needed, and the next `mremap` replaces whatever is there.
fn clear_scratch(scratch: u64) {
    // SAFETY: the addresses are the stub's own.
    let _ = unsafe { kernel::map_anonymous(scratch, BUFFER_BYTES, 0, GROWS_DOWN) };
}

/// Moves the page tables of a read-only range to `target`, leaving the source mapped and empty. Returns whether it did.
///
/// The program may have put another mapping there since the pager looked. The tracer keeps the program from using a
/// private one until this command has been answered, so anything that is taken by mistake has never been written. With
/// this process's data limit set to one byte, the kernel also refuses to remap a private writable mapping.
fn remap_if_unwritable(source: u64, bytes: u64, target: u64) -> Result<bool> {
    const TO_ADDRESS_LEAVING_SOURCE: u64 = 7;
    let tiny = [1, u64::MAX];
    // SAFETY: the limits are laid out as `rlimit`, the target is the stub's own, and the pager holds back any thread
    // that wants these pages.
    unsafe {
        call(kernel::SETRLIMIT, [DATA, &raw const tiny as u64, 0, 0, 0])?;
        let moved = call(kernel::MREMAP, [source, bytes, bytes, TO_ADDRESS_LEAVING_SOURCE, target]).is_ok();
        raise_limit(DATA).map(|_| moved)
    }
}

/// Moves a page out of the scratch area, waiting for the end of any direct I/O on it. The tracer ends a wait for a pin
/// that no I/O explains.
fn take_once_unpinned(source: u64, target: u64) -> Result<u8> {
    let mut is_first = true;
    loop {
        let mut request = [target, source, PAGE, DONT_WAKE, 0];
        let pause = [0_u64, 1_000_000];
        // SAFETY: the arguments are laid out as `uffdio_move` and `timespec`, and both pages are the stub's own.
        unsafe {
            match call(kernel::IOCTL, [UFFD, UFFDIO_MOVE, &raw mut request as u64, 0, 0]) {
                Ok(_) => return Ok(outcome::TAKEN),
                Err(kernel::ENOENT | kernel::EFAULT) => return Ok(outcome::ABSENT),
                // The page may just be shared copy-on-write, so unshare it. The kernel judges a large folio by its first page,
                // which may be out of reach, so also split that. `MADV_COLD` of one page does.
                Err(kernel::EBUSY) => {
                    let _ = advise(source, PAGE, ADVISE_POPULATE_WRITE);
                    let _ = advise(source, PAGE, ADVISE_COLD);
                }
                // The program has read the staging buffer.
                Err(kernel::EEXIST) => drop(advise(target, PAGE, ADVISE_DONTNEED)),
                // The program's `mlockall` may have locked the source or the target.
                Err(_) => drop(call(kernel::MUNLOCK, [target, source + PAGE - target, 0, 0, 0])),
            }
            if !core::mem::replace(&mut is_first, false) {
                let _ = call(kernel::NANOSLEEP, [&raw const pause as u64, 0, 0, 0, 0]);
            }
        }
    }
}

/// Stores an outcome. The store is volatile because the compiler would turn a loop of plain stores into a call to
/// `memset`, which the stub does not have.
fn set(place: &mut u8, outcome: u8) {
    // SAFETY: a reference is valid for a write.
    unsafe { core::ptr::write_volatile(place, outcome) }
}

/// Maps the staging area, and registers it as the target of a move must be. Nobody answers its faults, so it is
/// registered only for write protection, which is never set. A program that reads it gets zeros and does not wait.
fn map_staging(staging: u64) -> Result<()> {
    const WRITE_PROTECTION: u64 = 2;
    let mut register = [staging, STAGING_BYTES, WRITE_PROTECTION, 0];
    // SAFETY: the addresses are the stub's own, and `register` is laid out as `uffdio_register`.
    unsafe {
        kernel::map_anonymous(staging, STAGING_BYTES, READABLE | WRITABLE, 0)?;
        call(kernel::IOCTL, [UFFD, UFFDIO_REGISTER, &raw mut register as u64, 0, 0])?;
    }
    advise(staging, STAGING_BYTES, ADVISE_WIPEONFORK)
}

fn empty_buffer(buffer: u64) -> Result<()> {
    advise(buffer, BUFFER_BYTES, ADVISE_DONTNEED).or_else(|_| {
        // SAFETY: the addresses are the stub's own.
        unsafe { call(kernel::MUNLOCK, [buffer, BUFFER_BYTES, 0, 0, 0]) }?;
        advise(buffer, BUFFER_BYTES, ADVISE_DONTNEED)
    })
}

fn protect_buffer(buffer: u64, protection: u64) -> Result<()> {
    // SAFETY: the addresses are the stub's own.
    unsafe { call(kernel::MPROTECT, [buffer, BUFFER_BYTES, protection, 0, 0]) }.map(drop)
}

fn advise(address: u64, bytes: u64, advice: u64) -> Result<()> {
    // SAFETY: advice that changes contents is given only for the staging area.
    unsafe { call(kernel::MADVISE, [address, bytes, advice, 0, 0]) }.map(drop)
}

/// Reads or writes all of a buffer on a channel.
fn transfer(direction: u64, channel: u64, mut address: u64, mut bytes: u64) -> Result<()> {
    while bytes > 0 {
        // SAFETY: every caller passes a buffer of its own.
        match unsafe { call(direction, [channel, address, bytes, 0, 0]) }? {
            0 => return Err(kernel::ENOENT),
            done => (address, bytes) = (address + done, bytes - done),
        }
    }
    Ok(())
}
