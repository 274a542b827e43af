//! Makes a faulting thread spin in the kernel while another core fills its page, which saves a sleep and a wake-up.
//!
//! A BPF program runs on the thread's page-fault perf event, before the kernel looks at the page. It posts the address
//! in its core's slot of a shared table, and spins until a server clears the slot or a time limit passes. The kernel
//! then handles the fault as usual: it finds the page present, or else blocks on the userfaultfd. So spinning only
//! saves time, and correctness never depends on it. It needs Linux 6.9, `CAP_BPF` and `CAP_PERFMON`.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::time::Duration;

use rustix::mm::{self, MapFlags, ProtFlags};
use rustix::time::{ClockId, clock_gettime};

use crate::raw::{check, new_fd};

/// How long a thread spins until a server claims its fault, and how long it spins in all. Interrupts are off meanwhile.
const UNCLAIMED_NANOS: i32 = 25_000;
const CLAIMED_NANOS: i32 = 250_000;

/// Each slot has two cache lines to itself, because processors prefetch lines in pairs. Slot zero holds the time until
/// which some server will be polling, and each further slot belongs to one core.
const SLOT_WORDS: usize = 16;
const SLOT_SHIFT: i32 = 7;
const CORES_MAX: usize = 255;
const TABLE_BYTES: usize = (1 + CORES_MAX) << SLOT_SHIFT;

// A core's slot is zero, or holds an address in its low bits, then the space's number, and then `POSTED` or `CLAIMED`.
const ADDRESS_BITS: u32 = 47;
const POSTED: u64 = 1 << 62;
const CLAIMED: u64 = 1 << 63;

/// A fault whose thread is spinning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpinningFault {
    /// The number that was given to [`SpinTable::program`].
    pub space: u32,
    /// The address that the thread wants.
    pub address: u64,
}

/// The table that the BPF programs and the pager's servers share. It stays mapped until the process exits.
#[derive(Debug)]
pub struct SpinTable {
    map: OwnedFd,
    words: &'static [AtomicU64],
    cores: usize,
}

/// A loaded program, which can be attached to the threads of one address space.
#[derive(Debug)]
pub struct Program(OwnedFd);

impl SpinTable {
    /// Makes a table for the cores whose numbers are below `cores`.
    pub fn new(cores: usize) -> io::Result<Self> {
        const CREATE_MAP: i32 = 0;
        const ARRAY: u64 = 2;
        const MAPPABLE: u64 = 1 << 10;
        // SAFETY: these are the type, key size, value size, entries and flags of a map, with no pointers.
        let map = unsafe { bpf(CREATE_MAP, &[ARRAY | 4 << 32, TABLE_BYTES as u64 | 1 << 32, MAPPABLE]) }?;
        let (protection, words) = (ProtFlags::READ | ProtFlags::WRITE, TABLE_BYTES / size_of::<AtomicU64>());
        // SAFETY: the kernel picks the address, the mapping is never removed, and any bits are a valid word.
        let words = unsafe {
            let start = mm::mmap(std::ptr::null_mut(), TABLE_BYTES, protection, MapFlags::SHARED, &map, 0)?;
            std::slice::from_raw_parts(start.cast(), words)
        };
        Ok(Self { map, words, cores: cores.min(CORES_MAX) })
    }

    /// Allows threads to spin for `time` from now. The caller must keep calling [`SpinTable::posted`] until then.
    pub fn open_for(&self, time: Duration) {
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        self.words[0].store(u64::try_from((now + time).as_nanos()).unwrap_or(0), Relaxed);
    }

    fn slots(&self) -> impl Iterator<Item = &AtomicU64> {
        self.words.iter().step_by(SLOT_WORDS).skip(1).take(self.cores)
    }

    /// The cores that have a fault which no server has claimed.
    pub fn posted(&self) -> impl Iterator<Item = usize> {
        self.slots().enumerate().filter(|(_, slot)| slot.load(Relaxed) & POSTED != 0).map(|(core, _)| core)
    }

    /// Claims a core's fault. Returns `None` if another server has claimed it, or if the thread has stopped spinning.
    pub fn claim(&self, core: usize) -> Option<SpinningFault> {
        let claim = |word: u64| (word & POSTED != 0).then_some(word & !POSTED | CLAIMED);
        self.words[(1 + core) * SLOT_WORDS].try_update(AcqRel, Relaxed, claim).ok().map(decode)
    }

    /// Ends the spinning of the threads that faulted on these addresses.
    pub fn release(&self, space: u32, addresses: Range<u64>) {
        for slot in self.slots() {
            let word = slot.load(Relaxed);
            let fault = decode(word);
            if word != 0 && fault.space == space && addresses.contains(&fault.address) {
                // If the word has changed, the thread has gone on already.
                let _ = slot.compare_exchange(word, 0, AcqRel, Relaxed);
            }
        }
    }

    /// Loads the program for an address space, whose number must be below 2^15.
    pub fn program(&self, space: u32) -> io::Result<Program> {
        const LOAD_PROGRAM: i32 = 5;
        const ON_PERF_EVENT: u64 = 7;
        let code = assemble(self.map.as_raw_fd(), self.cores, POSTED | u64::from(space) << ADDRESS_BITS);
        let request = [ON_PERF_EVENT | (code.len() as u64) << 32, code.as_ptr() as u64, c"Apache-2.0".as_ptr() as u64];
        // SAFETY: the request points to as many instructions as it says, and to a terminated licence.
        unsafe { bpf(LOAD_PROGRAM, &request) }.map(Program)
    }
}

impl Program {
    /// Makes this thread, and the threads that it starts, spin on their faults until an exec or until the returned
    /// descriptor is closed.
    pub fn attach(&self, thread: i32) -> io::Result<OwnedFd> {
        const SOFTWARE: u64 = 1;
        const PAGE_FAULTS: u64 = 2;
        const SAMPLE_ADDRESS: u64 = 1 << 3;
        const INHERIT_IN_THREADS_UNTIL_EXEC: u64 = 1 << 1 | 1 << 35 | 1 << 36;
        const CLOSE_ON_EXEC: u64 = 1 << 3;
        const SET_PROGRAM: u64 = 0x4004_2408;
        let attributes = [SOFTWARE | 64 << 32, PAGE_FAULTS, 1, SAMPLE_ADDRESS, 0, INHERIT_IN_THREADS_UNTIL_EXEC, 0, 0];
        // SAFETY: `attributes` is the first version of `perf_event_attr`, and the first call returns a new descriptor.
        unsafe {
            let event = new_fd(libc::syscall(libc::SYS_perf_event_open, &attributes, thread, -1, -1, CLOSE_ON_EXEC))?;
            check(libc::syscall(libc::SYS_ioctl, event.as_raw_fd(), SET_PROGRAM, self.0.as_raw_fd()))?;
            Ok(event)
        }
    }
}

fn decode(word: u64) -> SpinningFault {
    let space = u32::try_from((word & !(POSTED | CLAIMED)) >> ADDRESS_BITS).unwrap_or(0);
    SpinningFault { space, address: word & ((1 << ADDRESS_BITS) - 1) }
}

/// # Safety
/// `request` must be the start of the `bpf_attr` for a `command` that returns a descriptor, with valid pointers.
unsafe fn bpf(command: i32, request: &[u64; 3]) -> io::Result<OwnedFd> {
    // SAFETY: the caller vouches for the request, and the kernel takes the rest of it as zeros.
    unsafe { new_fd(libc::syscall(libc::SYS_bpf, command, request, size_of_val(request))) }
}

/// The program, which does this:
///
/// ```text
/// if address >= 2^47 or now >= table.open_until or core >= cores: return
/// slot = tag | address
/// while slot != 0 and the time since then is within the limit for the slot's state: spin
/// slot = 0
/// ```
fn assemble(map: i32, cores: usize, tag: u64) -> Vec<u64> {
    // Operation codes. `_R` takes a register where the plain one takes a constant.
    const LOAD: u8 = 0x79;
    const STORE_R: u8 = 0x7B;
    const STORE: u8 = 0x7A;
    const WIDE: u8 = 0x18;
    const SET: u8 = 0xB7;
    const SET_R: u8 = 0xBF;
    const ADD_R: u8 = 0x0F;
    const SUBTRACT_R: u8 = 0x1F;
    const OR_R: u8 = 0x4F;
    const SHIFT_LEFT: u8 = 0x67;
    const SHIFT_RIGHT: u8 = 0x77;
    const IF_EQUAL: u8 = 0x15;
    const IF_UNEQUAL: u8 = 0x55;
    const IF_AT_LEAST: u8 = 0x35;
    const IF_AT_LEAST_R: u8 = 0x3D;
    const IF_BELOW: u8 = 0xA5;
    const IF_NEGATIVE: u8 = 0xC5;
    /// A jump that the kernel takes when a loop has run for too long. The verifier accepts no loop without one.
    const MAY_GOTO: u8 = 0xE5;
    const CALL: u8 = 0x85;
    const EXIT: u8 = 0x95;
    const NOW: i32 = 5;
    const CORE: i32 = 8;
    const MAP_VALUE: u8 = 2;
    /// Where `bpf_perf_event_data` has the faulting address.
    const ADDRESS: i16 = 176;
    // The places that the jumps go to, and the registers that survive calls.
    let (spin, clear, done) = (18, 26, 27);
    let (word, slot, began, seen) = (6, 7, 8, 9);

    let [tag_low, tag_high] =
        [tag, tag >> 32].map(|half| u32::try_from(half & 0xFFFF_FFFF).map_or(0, u32::cast_signed));
    let cores = i32::try_from(cores).unwrap_or(0);
    // Each row is an operation, a target, a source, an offset or the place to jump to, and a constant.
    let rows: [(u8, u8, u8, i16, i32); _] = [
        (LOAD, word, 1, ADDRESS, 0),
        (SET_R, 1, word, 0, 0),
        (SHIFT_RIGHT, 1, 0, 0, ADDRESS_BITS.cast_signed()),
        (IF_UNEQUAL, 1, 0, done, 0),
        (CALL, 0, 0, 0, NOW),
        (SET_R, began, 0, 0, 0),
        (WIDE, slot, MAP_VALUE, 0, map),
        (0, 0, 0, 0, 0),
        (LOAD, 1, slot, 0, 0),
        (IF_AT_LEAST_R, began, 1, done, 0),
        (CALL, 0, 0, 0, CORE),
        (IF_AT_LEAST, 0, 0, done, cores),
        (SHIFT_LEFT, 0, 0, 0, SLOT_SHIFT),
        (ADD_R, slot, 0, 0, 0),
        (WIDE, 1, 0, 0, tag_low),
        (0, 0, 0, 0, tag_high),
        (OR_R, word, 1, 0, 0),
        (STORE_R, slot, word, 1 << SLOT_SHIFT, 0),
        // spin:
        (MAY_GOTO, 0, 0, clear, 0),
        (LOAD, seen, slot, 1 << SLOT_SHIFT, 0),
        (IF_EQUAL, seen, 0, done, 0),
        (CALL, 0, 0, 0, NOW),
        (SUBTRACT_R, 0, began, 0, 0),
        (IF_BELOW, 0, 0, spin, UNCLAIMED_NANOS),
        (IF_AT_LEAST, 0, 0, clear, CLAIMED_NANOS),
        (IF_NEGATIVE, seen, 0, spin, 0),
        // clear:
        (STORE, slot, 0, 1 << SLOT_SHIFT, 0),
        // done:
        (SET, 0, 0, 0, 0),
        (EXIT, 0, 0, 0, 0),
    ];
    let encode = |(next, (code, target, source, offset, constant)): (i16, (u8, u8, u8, i16, i32))| {
        let is_jump = code & 7 == 5 && code != CALL && code != EXIT;
        let offset = if is_jump { offset - next } else { offset };
        u64::from(code)
            | u64::from(target | source << 4) << 8
            | u64::from(offset.cast_unsigned()) << 16
            | u64::from(constant.cast_unsigned()) << 32
    };
    (1..).zip(rows).map(encode).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::time::Instant;

    use super::*;

    /// Touches fresh pages on another thread until told to stop, and returns how many.
    fn touch_pages(program: &Program, memory: &mut [u8], stop: &AtomicBool) -> usize {
        let _event = program.attach(rustix::thread::gettid().as_raw_nonzero().get()).unwrap();
        let pages = memory.chunks_mut(4096).take_while(|_| !stop.load(Relaxed));
        pages.map(|page| *std::hint::black_box(&mut page[0]) = 1).count()
    }

    #[test]
    fn a_fault_is_posted_with_its_space_and_address_and_goes_on_without_an_answer() {
        let table = SpinTable::new(CORES_MAX).unwrap();
        let (program, deadline) = (table.program(8191).unwrap(), Instant::now() + Duration::from_secs(60));
        table.open_for(Duration::from_secs(120));
        let mut found = None;
        while found.is_none() {
            assert!(Instant::now() < deadline, "no fault was posted");
            let (mut memory, stop) = (vec![0_u8; 64 << 20], AtomicBool::new(false));
            let addresses = memory.as_ptr() as u64..memory.as_ptr_range().end as u64;
            std::thread::scope(|scope| {
                let toucher = scope.spawn(|| touch_pages(&program, &mut memory, &stop));
                while found.is_none() && !toucher.is_finished() {
                    found = table
                        .posted()
                        .find_map(|core| table.claim(core))
                        .filter(|fault| addresses.contains(&fault.address));
                }
                stop.store(true, Relaxed);
                assert!(toucher.join().unwrap() > 0);
            });
        }
        assert_eq!(found.map(|fault| fault.space), Some(8191));
        assert!(table.slots().all(|slot| slot.load(Relaxed) == 0), "a thread left its slot taken");
    }
}
