//! Tracing another process's threads on x86-64. Every call must come from the thread that began the tracing.

pub mod stand_in;

use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;

use crate::raw::check;
use crate::thread::{Tid, peek};

/// A stopped thread's registers.
pub type Registers = libc::user_regs_struct;

/// The registers that begin with these words. `orig_rax` is extended as in [`Tracee::registers`].
pub fn registers_from(words: &[u64]) -> Registers {
    let mut all = [0; size_of::<Registers>() / 8];
    all[..words.len()].copy_from_slice(words);
    // SAFETY: the registers are that many words, and any bits are a valid word.
    let registers = unsafe { std::mem::transmute::<[u64; _], Registers>(all) };
    Registers { cs: registers.cs & 0xFFFF, ..with_signed_call(registers) }
}

fn with_signed_call(registers: Registers) -> Registers {
    Registers { orig_rax: (registers.orig_rax.cast_signed() << 32 >> 32).cast_unsigned(), ..registers }
}

/// The length of a [`Tracee::state`].
pub const STATE_BYTES: usize = size_of::<Registers>() + FLOAT_BYTES;
const FLOAT_BYTES: usize = size_of::<libc::user_fpregs_struct>();

const OPTIONS: libc::c_int = libc::PTRACE_O_EXITKILL
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEEXEC
    | libc::PTRACE_O_TRACEEXIT
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACESECCOMP
    | libc::PTRACE_O_TRACESYSGOOD
    | libc::PTRACE_O_TRACEVFORK;

/// The signal that a BPF program sends a traced thread only to make it stop. It is reported as [`Stop::Paused`]. C libraries keep
/// this number for themselves, and let no program block it.
pub const NUDGE: i32 = 33;

/// Why a traced thread needs attention. It is stopped, unless it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It has exited with this code.
    Exited(u8),
    /// It was killed by this signal.
    Killed(i32),
    /// The thread is exiting, even if by SIGKILL, and still has its memory. A thread that is killed while it exits may
    /// skip this stop.
    Exiting,
    /// It is about to make a call that the seccomp filter selects.
    CallEntry,
    /// It is about to return from a call, as [`Resume::UntilCallExit`] asked.
    CallExit,
    /// It has started a new program.
    Exec,
    /// It has made a thread or a process.
    Spawned,
    /// The thread is new, was interrupted or [nudged](NUDGE), or has left a group stop.
    Paused,
    /// Its process is stopped by job control, with this signal.
    GroupStop(i32),
    /// It is about to receive this signal.
    Signal(i32),
}

/// How a stopped thread goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resume {
    /// It runs, after receiving this signal unless that is zero.
    Run(i32),
    /// Like `Run`, but the thread stops after one instruction.
    Step(i32),
    /// It runs, and stops again when its current call returns.
    UntilCallExit,
    /// It stays in its group stop until that ends.
    Listen,
}

/// What [`next_stop`] found.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// This thread needs attention.
    Stopped(Tid, Stop),
    /// No thread has a stop to report now.
    Running,
    /// No traced thread and no child is left.
    NoneLeft,
}

/// Whether any traced thread is left. Other children, such as those from before this process's exec, do not count.
pub fn has_tracees() -> bool {
    // This flag leaves out ordinary children, but never a traced thread.
    peek(libc::P_ALL, 0, libc::__WCLONE | libc::__WNOTHREAD).is_some()
}

/// Collects one stop without blocking. The kernel prefers this process's own children, and then the newest thread.
pub fn next_stop() -> Wait {
    collect(-1)
}

/// Collects a change of a child that is not traced: its end, a [`Stop::GroupStop`], or [`Stop::Paused`] when it goes on.
pub fn next_change(child: Tid) -> Option<Stop> {
    let mut status = 0;
    // SAFETY: `status` is a valid place for the result.
    let found = unsafe { libc::waitpid(child.0, &raw mut status, libc::WNOHANG | libc::WUNTRACED | libc::WCONTINUED) };
    (found > 0).then(|| match end_in(status) {
        Some(end) => end,
        None if libc::WIFSTOPPED(status) => Stop::GroupStop(libc::WSTOPSIG(status)),
        None => Stop::Paused,
    })
}

fn end_in(status: i32) -> Option<Stop> {
    let exited = libc::WIFEXITED(status).then(|| Stop::Exited(libc::WEXITSTATUS(status).to_le_bytes()[0]));
    exited.or(libc::WIFSIGNALED(status).then(|| Stop::Killed(libc::WTERMSIG(status))))
}

fn collect(id: i32) -> Wait {
    let mut status = 0;
    // SAFETY: `status` is a valid place for the result.
    let thread = match unsafe { libc::waitpid(id, &raw mut status, libc::__WALL | libc::__WNOTHREAD | libc::WNOHANG) } {
        -1 => return Wait::NoneLeft,
        0 => return Wait::Running,
        id => Tid(id),
    };
    let stop = match (status >> 16, libc::WSTOPSIG(status)) {
        _ if let Some(end) = end_in(status) => end,
        (libc::PTRACE_EVENT_SECCOMP, _) => Stop::CallEntry,
        (libc::PTRACE_EVENT_EXIT, _) => Stop::Exiting,
        (libc::PTRACE_EVENT_EXEC, _) => Stop::Exec,
        (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) => Stop::Paused,
        (libc::PTRACE_EVENT_STOP, signal) => Stop::GroupStop(signal),
        (0, signal) if signal == libc::SIGTRAP | 0x80 => Stop::CallExit,
        (0, NUDGE) if is_from_kernel(thread) => Stop::Paused,
        (0, signal) => Stop::Signal(signal),
        _ => Stop::Spawned,
    };
    Wait::Stopped(thread, stop)
}

/// Whether no process has sent the signal for which a thread is stopped. If its queue was full, the kernel has recorded nothing.
fn is_from_kernel(id: Tid) -> bool {
    signal_information(id).is_ok_and(|words| [libc::SI_KERNEL, 0].contains(&words[2].cast_signed()) && words[4] == 0)
}

impl Tracee for Tid {
    fn id(self) -> Tid {
        self
    }
}

/// A `ptrace_sud_config`: the mode of syscall user dispatch, its selector's address, and the start and length of its range.
pub type Dispatch = [u64; 4];

/// The requests that a tracer can make of a thread. Code that does not import this trait cannot make them.
pub trait Tracee: Copy {
    /// The thread.
    fn id(self) -> Tid;

    /// Traces this thread and all that descend from it. They are killed when the calling thread ends.
    fn seize(self) -> io::Result<()> {
        command(self.id(), libc::PTRACE_SEIZE, 0, OPTIONS.cast_unsigned().into())
    }

    /// Traces this thread alone, if it does not yet, and makes it stop. It is killed when the calling thread ends.
    fn seize_and_interrupt(self) -> io::Result<()> {
        // The second request fails unless the thread is the caller's by then.
        let _ = command(self.id(), libc::PTRACE_SEIZE, 0, libc::PTRACE_O_EXITKILL.cast_unsigned().into());
        command(self.id(), libc::PTRACE_INTERRUPT, 0, 0)
    }

    /// Makes a stopped thread report all that it would after [`Tracee::seize`].
    fn follow_fully(self) -> io::Result<()> {
        command(self.id(), libc::PTRACE_SETOPTIONS, 0, OPTIONS.cast_unsigned().into())
    }

    /// Stops tracing a stopped thread, which receives `signal` unless that is zero.
    fn detach(self, signal: i32) -> io::Result<()> {
        command(self.id(), libc::PTRACE_DETACH, 0, signal.cast_unsigned().into())
    }

    /// Works like [`next_stop`], for this thread alone.
    fn next_stop(self) -> Option<Wait> {
        Some(collect(self.id().0)).filter(|found| matches!(found, Wait::Stopped(..)))
    }

    /// Lets a stopped thread go on.
    fn resume(self, how: Resume) -> io::Result<()> {
        match how {
            _ if let Some(stand_in) = stand_in::of(self.id()) => {
                stand_in.resume(self.id(), how);
                Ok(())
            }
            Resume::Run(signal) => command(self.id(), libc::PTRACE_CONT, 0, signal.cast_unsigned().into()),
            Resume::Step(signal) => command(self.id(), libc::PTRACE_SINGLESTEP, 0, signal.cast_unsigned().into()),
            Resume::UntilCallExit => command(self.id(), libc::PTRACE_SYSCALL, 0, 0),
            Resume::Listen => command(self.id(), libc::PTRACE_LISTEN, 0, 0),
        }
    }

    /// Works like [`Tracee::resume`], unless SIGKILL has moved the thread on to its [`Stop::Exiting`], which would then go
    /// unreported.
    fn resume_unless_killed(self, how: Resume) -> io::Result<()> {
        if stand_in::of(self.id()).is_none() && self.has_left_stop() { Ok(()) } else { self.resume(how) }
    }

    /// Makes the thread stop before it runs any more of its own code.
    fn interrupt(self) -> io::Result<()> {
        stand_in::of(self.id())
            .map_or_else(|| command(self.id(), libc::PTRACE_INTERRUPT, 0, 0), |it| it.interrupt(self.id()))
    }

    /// Reads the registers. `orig_rax` is sign-extended from its low 32 bits, which is how the kernel reads the call's
    /// number.
    fn registers(self) -> io::Result<Registers> {
        if let Some(stand_in) = stand_in::of(self.id()) {
            return stand_in.registers(self.id());
        }
        // SAFETY: this request fills a `user_regs_struct`.
        unsafe { fetch(self.id(), libc::PTRACE_GETREGS, 0) }.map(with_signed_call)
    }

    /// For a [`Stop::CallEntry`], returns the call's `AUDIT_ARCH` value, its number, and the `SECCOMP_RET_DATA` of the
    /// filter that stopped it.
    fn call(self) -> io::Result<(u32, i64, u32)> {
        const AT_SECCOMP_STOP: u32 = 3;
        let words = call_information(self.id())?;
        // SIGKILL has moved the thread on to another stop.
        if words[0] & 0xFF != AT_SECCOMP_STOP {
            return Err(rustix::io::Errno::SRCH.into());
        }
        Ok((words[1], words[6].into(), words[20]))
    }

    /// Whether the thread is stopped at the entry of a call because it was resumed with [`Resume::UntilCallExit`]
    /// outside one. That stop is reported as a [`Stop::CallExit`].
    fn is_entering_call(self) -> bool {
        const AT_ENTRY_STOP: u32 = 1;
        call_information(self.id()).is_ok_and(|words| words[0] & 0xFF == AT_ENTRY_STOP)
    }

    /// Writes the registers.
    fn set_registers(self, registers: &Registers) -> io::Result<()> {
        if stand_in::of(self.id()).is_some() {
            return Err(io::Error::other("its call had to be refused, which is not possible while it runs untraced"));
        }
        command(self.id(), libc::PTRACE_SETREGS, 0, std::ptr::from_ref(registers) as u64)
    }

    /// The bytes of the [`Registers`], and then those of the floating-point and SSE registers as `fxsave` has them.
    fn state(self) -> io::Result<Vec<u8>> {
        // SAFETY: these requests fill a `user_regs_struct` and a `user_fpregs_struct`.
        let (general, float): ([u8; STATE_BYTES - FLOAT_BYTES], [u8; FLOAT_BYTES]) =
            unsafe { (fetch(self.id(), libc::PTRACE_GETREGS, 0)?, fetch(self.id(), libc::PTRACE_GETFPREGS, 0)?) };
        Ok([&general[..], &float].concat())
    }

    /// Replaces the [`Tracee::state`].
    fn set_state(self, state: &[u8]) -> io::Result<()> {
        let state: &[u8; STATE_BYTES] = state.try_into().map_err(io::Error::other)?;
        command(self.id(), libc::PTRACE_SETREGS, 0, state.as_ptr() as u64)?;
        command(self.id(), libc::PTRACE_SETFPREGS, 0, state[size_of::<Registers>()..].as_ptr() as u64)
    }

    /// Whether the SIGTRAP of a [`Stop::Signal`] comes from an `int3` instruction.
    fn has_met_breakpoint(self) -> bool {
        signal_information(self.id()).is_ok_and(|words| words[2] == libc::SI_KERNEL.cast_unsigned())
    }

    /// Whether the signal of a [`Stop::Signal`] comes from the thread's own fault, and not from a sender or a terminal.
    fn has_faulted(self) -> bool {
        let faults = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP];
        signal_information(self.id())
            .is_ok_and(|words| faults.contains(&words[0].cast_signed()) && words[2].cast_signed() > 0)
    }

    /// Whether the SIGSYS of a [`Stop::Signal`] comes from `SECCOMP_RET_TRAP`.
    fn is_trapped_by_filter(self) -> bool {
        const SYS_SECCOMP: u32 = 1;
        signal_information(self.id()).is_ok_and(|words| words[2] == SYS_SECCOMP)
    }

    /// Whether SIGKILL has moved the thread out of the stop that it reported, perhaps into a [`Stop::Exiting`].
    fn has_left_stop(self) -> bool {
        if stand_in::of(self.id()).is_some() {
            return crate::proc::is_dying(self.id());
        }
        let exiting = libc::PTRACE_EVENT_EXIT << 8 | libc::SIGTRAP;
        signal_information(self.id()).map_or(true, |words| words[2] == exiting.cast_unsigned())
    }

    /// The other thread in a [`Stop::Spawned`] (the new one) or a [`Stop::Exec`] (this one's former id).
    fn other(self) -> io::Result<Tid> {
        if let Some(stand_in) = stand_in::of(self.id()) {
            return stand_in.other(self.id());
        }
        // SAFETY: this request fills an unsigned long.
        let id: u64 = unsafe { fetch(self.id(), libc::PTRACE_GETEVENTMSG, 0) }?;
        // If the thread has been killed meanwhile, the event message is its exit status and not an id.
        if self.has_left_stop() {
            return Err(rustix::io::Errno::SRCH.into());
        }
        i32::try_from(id).map(Tid).map_err(io::Error::other)
    }

    /// Whether a thread in a tracing stop is stopped by job control, and not only for its tracer.
    fn is_stopped_by_job_control(self) -> bool {
        let stops = [libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];
        // The request fails for a thread that was resumed with [`Resume::Listen`], and so is in a group stop.
        signal_information(self.id()).map_or(true, |words| stops.contains(&words[0].cast_signed()))
    }

    /// The process that sent the signal of a [`Stop::Signal`].
    fn signal_sender(self) -> io::Result<u32> {
        Ok(signal_information(self.id())?[4])
    }

    /// Whether the thread is in a [`Stop::Signal`] for this signal, even if that has yet to be collected.
    fn is_stopped_for(self, signal: i32) -> bool {
        // The other kinds of stop have a code from `SIGTRAP | 0x80` up.
        signal_information(self.id())
            .is_ok_and(|words| words[0].cast_signed() == signal && words[2].cast_signed() <= libc::SI_KERNEL)
    }

    /// The seccomp filter that a stopped thread installed last, with a word for each instruction.
    fn newest_filter(self) -> io::Result<Vec<u64>> {
        const GET_FILTER: u64 = 0x420C;
        let count = crate::proc::status_field(self.id(), "Seccomp_filters").and_then(|it| it.parse::<u64>().ok());
        let index = count.and_then(|count| count.checked_sub(1)).ok_or(io::ErrorKind::NotFound)?;
        let mut filter = vec![0; libc::BPF_MAXINSNS.cast_unsigned() as usize];
        // SAFETY: no filter is longer than the buffer.
        let length = unsafe { libc::syscall(libc::SYS_ptrace, GET_FILTER, self.id().0, index, filter.as_mut_ptr()) };
        filter.truncate(usize::try_from(length).map_err(|_| io::Error::last_os_error())?);
        Ok(filter)
    }

    /// Whether the signal of a [`Stop::Signal`] was sent to this thread alone.
    fn is_signal_for_thread(self) -> bool {
        signal_information(self.id()).is_ok_and(|words| words[2].cast_signed() == libc::SI_TKILL)
    }

    /// Replaces the mask of blocked signals, and returns the former one.
    fn swap_signal_mask(self, mask: u64) -> io::Result<u64> {
        // SAFETY: this request fills a signal set of the size given.
        let former = unsafe { fetch(self.id(), libc::PTRACE_GETSIGMASK, 8) }?;
        command(self.id(), libc::PTRACE_SETSIGMASK, 8, &raw const mask as u64)?;
        Ok(former)
    }

    /// Turns syscall user dispatch off, and returns its settings if it was on.
    fn suspend_dispatch(self) -> Option<Dispatch> {
        const GET_DISPATCH: libc::c_uint = 0x4211;
        // SAFETY: this request fills a `ptrace_sud_config`.
        let former: Dispatch = unsafe { fetch(self.id(), GET_DISPATCH, size_of::<Dispatch>() as u64) }.ok()?;
        (former[0] != 0 && self.set_dispatch([0; 4]).is_ok()).then_some(former)
    }

    /// Sets what [`Tracee::suspend_dispatch`] has returned.
    fn set_dispatch(self, [mode, selector, start, bytes]: Dispatch) -> io::Result<()> {
        const SET_DISPATCH: libc::c_uint = 0x4210;
        const INCLUSIVE: u64 = 2;
        let set = |it: Dispatch| command(self.id(), SET_DISPATCH, size_of::<Dispatch>() as u64, &raw const it as u64);
        // The kernel reports an inclusive range as the exclusive one that wraps around it, but refuses to take that.
        set([mode, selector, start, bytes])
            .or_else(|_| set([INCLUSIVE, selector, start.wrapping_add(bytes), bytes.wrapping_neg()]))
    }

    /// Replaces an aligned word of memory, even of code, and returns the former one.
    fn swap_word(self, address: u64, word: u64) -> io::Result<u64> {
        let former = self.read_word(address)?;
        command(self.id(), libc::PTRACE_POKETEXT, address, word)?;
        Ok(former)
    }

    /// Reads a word of a stopped thread's memory. It fails where [`Tid::read`] would wait for a userfaultfd.
    fn read_word(self, address: u64) -> io::Result<u64> {
        if stand_in::of(self.id()).is_some() {
            let mut word = [0; 8];
            File::open(format!("/proc/{}/mem", self.id().0))?.read_exact_at(&mut word, address)?;
            return Ok(u64::from_ne_bytes(word));
        }
        // SAFETY: as a raw call, this request stores the word that it reads.
        unsafe { fetch(self.id(), libc::PTRACE_PEEKDATA, address) }
    }

    /// The address of a stopped thread's `struct rseq`, or zero.
    fn rseq_area(self) -> io::Result<u64> {
        const GET_RSEQ_CONFIGURATION: libc::c_uint = 0x420F;
        // SAFETY: this request fills a `ptrace_rseq_configuration`, which is three words.
        unsafe { fetch::<[u64; 3]>(self.id(), GET_RSEQ_CONFIGURATION, 24) }.map(|[address, ..]| address)
    }

    /// For a [`Stop::Exiting`], whether the thread is exiting because the process of `leader` is ending with a signal or
    /// a status other than zero. The `exit` call and a seccomp filter's SIGSYS can end one thread alone, and never count.
    fn is_failing_with(self, leader: Tid) -> bool {
        // A stand-in knows only of a thread that is at the entry to `exit_group`.
        if stand_in::of(self.id()).is_some() {
            return self.registers().is_ok_and(|call| call.rdi & 0xFF != 0) && self.id().belongs_to(leader);
        }
        // SAFETY: this request fills an unsigned long.
        let status = unsafe { fetch::<u64>(self.id(), libc::PTRACE_GETEVENTMSG, 0) };
        let is_failure = |status| status != 0 && libc::WTERMSIG(status) != libc::SIGSYS;
        status.is_ok_and(|status| i32::try_from(status).is_ok_and(is_failure))
            && self.registers().is_ok_and(|registers| registers.orig_rax.cast_signed() != libc::SYS_exit)
            && self.id().belongs_to(leader)
    }
}

fn call_information(id: Tid) -> io::Result<[u32; 22]> {
    const GET_SYSCALL_INFO: libc::c_uint = 0x420E;
    let mut words = [0_u32; 22];
    // SAFETY: the request fills no more of a `ptrace_syscall_info` than the size given.
    check(unsafe {
        libc::syscall(libc::SYS_ptrace, u64::from(GET_SYSCALL_INFO), id.0, size_of_val(&words), &raw mut words)
    })?;
    Ok(words)
}

fn signal_information(id: Tid) -> io::Result<[u32; 32]> {
    // SAFETY: this request fills a `siginfo_t`, which is 32 such words.
    unsafe { fetch(id, libc::PTRACE_GETSIGINFO, 0) }
}

/// A request that writes nothing in this process.
fn command(id: Tid, request: libc::c_uint, address: u64, data: u64) -> io::Result<()> {
    // SAFETY: none of the requests passed here writes to this process's memory.
    check(unsafe { libc::syscall(libc::SYS_ptrace, u64::from(request), id.0, address, data) }).map(drop)
}

/// # Safety
/// On success, `request` must have filled exactly a `T`.
unsafe fn fetch<T>(id: Tid, request: libc::c_uint, address: u64) -> io::Result<T> {
    let mut value = MaybeUninit::<T>::uninit();
    // SAFETY: the caller vouches for the size.
    check(unsafe { libc::syscall(libc::SYS_ptrace, u64::from(request), id.0, address, value.as_mut_ptr()) })?;
    // SAFETY: the request succeeded.
    Ok(unsafe { value.assume_init() })
}
