//! Steers stopped threads whose own registers have been saved. Each step waits for the thread, which needs no page for it.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use fatewire_checkpoint::PARKING_PLACE;
use fatewire_paging::abi::PAGE;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee, Wait};
use fatewire_sys::thread::Tid;

/// `mov eax, 34; syscall; jmp` back.
const LOOP: [u8; 9] = [0xB8, 34, 0, 0, 0, 0x0F, 0x05, 0xEB, 0xF7];
const SYSCALL: [u8; 2] = [0x0F, 0x05];

/// The page behind that loop's, to which calls write their results.
const RESULTS: u64 = PARKING_PLACE + PAGE;

const STOP_WAIT: Duration = Duration::from_secs(10);
const SPIN: Duration = Duration::from_micros(200);

/// A SIGSTOP, which cannot be blocked, takes effect but shows as [`Stop::Paused`]. See `SavedThread::give_back`.
fn await_stop(id: Tid) -> io::Result<Stop> {
    let began = Instant::now();
    loop {
        match id.next_stop() {
            Some(Wait::Stopped(_, Stop::Signal(libc::SIGSTOP))) => {
                id.interrupt().and_then(|()| id.resume(Resume::Run(libc::SIGSTOP)))?;
            }
            Some(Wait::Stopped(_, Stop::GroupStop(_))) => return Ok(Stop::Paused),
            Some(Wait::Stopped(_, stop)) => return Ok(stop),
            _ if began.elapsed() > STOP_WAIT || !id.exists() => return Err(io::Error::other("a thread did not stop")),
            // The end of a first thread is not reported while others are unreaped.
            _ if began.elapsed() > SPIN && fatewire_sys::proc::is_dying(id) => {
                return Err(io::Error::other("it was killed"));
            }
            _ if began.elapsed() > SPIN => std::thread::sleep(SPIN / 4),
            _ => std::thread::yield_now(),
        }
    }
}

/// A thread that makes system calls for the tracer.
pub struct Caller {
    pub id: Tid,
    /// The address of a `syscall` instruction.
    instruction: u64,
}

impl Caller {
    pub fn new(id: Tid) -> io::Result<Self> {
        let ([vdso], mut code) = (fatewire_sys::proc::starts_of(id, ["[vdso]"])?, [0; 8192]);
        let length = id.read(vdso, &mut code)?;
        let offset = code[..length].array_windows().position(|it| *it == SYSCALL).ok_or(io::ErrorKind::NotFound)?;
        Ok(Self { id, instruction: vdso + offset as u64 })
    }

    /// Another thread of the same process.
    pub fn for_thread(&self, id: Tid) -> Self {
        Self { id, ..*self }
    }

    pub fn call(&self, number: i64, [rdi, rsi, rdx, r10, r8]: [u64; 5]) -> io::Result<u64> {
        let (id, rip, rax) = (self.id, self.instruction, number.cast_unsigned());
        id.set_registers(&Registers {
            rip,
            rax,
            orig_rax: u64::MAX,
            rdi,
            rsi,
            rdx,
            r10,
            r8,
            r9: 0,
            ..id.registers()?
        })?;
        loop {
            id.resume(Resume::UntilCallExit)?;
            match await_stop(id)? {
                Stop::CallExit if !id.is_entering_call() => break,
                Stop::CallExit | Stop::CallEntry | Stop::Paused => {}
                other => return Err(io::Error::other(format!("a thread met {other:?} in a call of the pager's"))),
            }
        }
        let result = id.registers()?.rax;
        match i32::try_from(result.wrapping_neg()) {
            Ok(error @ 1..4096) => Err(io::Error::from_raw_os_error(error)),
            _ => Ok(result),
        }
    }

    pub fn unmap(&self, address: u64, bytes: u64) -> io::Result<()> {
        self.call(libc::SYS_munmap, [address, bytes, 0, 0, 0]).map(drop)
    }

    /// Maps the loop in which parked threads wait.
    pub fn map_parking_place(&self) -> io::Result<()> {
        let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE).cast_unsigned().into();
        let access = (libc::PROT_READ | libc::PROT_EXEC).cast_unsigned().into();
        self.call(libc::SYS_mmap, [PARKING_PLACE, PAGE, access, flags, u64::MAX])?;
        let access = (libc::PROT_READ | libc::PROT_WRITE).cast_unsigned().into();
        self.call(libc::SYS_mmap, [RESULTS, PAGE, access, flags, u64::MAX])?;
        self.write(&LOOP, PARKING_PLACE)
    }

    pub fn unmap_parking_place(&self) -> io::Result<()> {
        self.unmap(PARKING_PLACE, 2 * PAGE)
    }

    /// Returns what a call writes at the address that it is given.
    pub fn fetch(&self, call: impl FnOnce(u64) -> io::Result<u64>) -> io::Result<[u8; 32]> {
        let mut result = [0; 32];
        call(RESULTS).and_then(|_| self.id.read(RESULTS, &mut result)).map(|_| result)
    }

    /// Whether the thread may inspect the pager, as it must in order to [take](Caller::take) its descriptors. Landlock forbids
    /// that too, and shows in no other way.
    pub fn is_free(&self) -> io::Result<bool> {
        const MEMORY: u64 = 1;
        match self.call(libc::SYS_kcmp, [self.id.0.cast_unsigned().into(), std::process::id().into(), MEMORY, 0, 0]) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            compared => compared.map(|_| true),
        }
    }

    fn write(&self, bytes: &[u8], address: u64) -> io::Result<()> {
        File::options().write(true).open(format!("/proc/{}/mem", self.id.0))?.write_all_at(bytes, address)
    }

    /// Puts an argument for the next call behind that loop, and returns its address.
    pub fn place(&self, bytes: &[u8]) -> io::Result<u64> {
        const ADDRESS: u64 = PARKING_PLACE + PAGE / 2;
        self.write(bytes, ADDRESS).map(|()| ADDRESS)
    }

    /// Gives the process a descriptor for [`Caller::take`].
    pub fn open_pager(&self) -> io::Result<u64> {
        self.call(libc::SYS_pidfd_open, [std::process::id().into(), 0, 0, 0, 0])
    }

    /// Has the process copy one of the pager's descriptors, which needs root.
    pub fn take(&self, pager: u64, descriptor: BorrowedFd<'_>) -> io::Result<u64> {
        self.call(libc::SYS_pidfd_getfd, [pager, descriptor.as_raw_fd().cast_unsigned().into(), 0, 0, 0])
    }

    pub fn close(&self, descriptor: u64) -> io::Result<()> {
        self.call(libc::SYS_close, [descriptor, 0, 0, 0, 0]).map(drop)
    }

    /// Brings the thread back to a [`Stop::Paused`], at which the kernel would restart a call that its registers show as interrupted.
    pub fn finish(self) -> io::Result<()> {
        aim_at_parking_place(self.id)?;
        self.id.interrupt()?;
        self.id.resume(Resume::Run(0))?;
        await_parked(self.id)
    }
}

pub fn aim_at_parking_place(id: Tid) -> io::Result<()> {
    id.set_registers(&Registers { rip: PARKING_PLACE, orig_rax: u64::MAX, ..id.registers()? })
}

pub fn await_parked(id: Tid) -> io::Result<()> {
    let is_parked =
        await_stop(id)? == Stop::Paused && (PARKING_PLACE..PARKING_PLACE + PAGE).contains(&id.registers()?.rip);
    if is_parked { Ok(()) } else { Err(io::Error::other("a parked thread has been killed")) }
}
