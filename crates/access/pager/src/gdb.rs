//! A gdb remote server for one process under `fatewire run`. It runs in `fatewire debug`, outside the pager.
//!
//! The pager's tracer stops the threads and reads and writes their registers on request. Memory is read from this
//! process, because a read may block on a remote page and the tracer must never block.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use fatewire_sys::proc;
use fatewire_sys::ptrace::STATE_BYTES;
use fatewire_sys::thread::Tid as Thread;
use gdbstub::arch::{Arch, Registers};
use gdbstub::common::{Pid, Signal, Tid};
use gdbstub::conn::ConnectionExt;
use gdbstub::stub::run_blocking::{BlockingEventLoop, Event, WaitForStopReasonError};
use gdbstub::stub::{GdbStub, MultiThreadStopReason};
use gdbstub::target::ext::auxv::{Auxv, AuxvOps};
use gdbstub::target::ext::base::BaseOps;
use gdbstub::target::ext::base::multithread::{
    MultiThreadBase, MultiThreadResume, MultiThreadResumeOps, MultiThreadSchedulerLocking,
    MultiThreadSchedulerLockingOps, MultiThreadSingleStep, MultiThreadSingleStepOps,
};
use gdbstub::target::ext::extended_mode::{
    Args, AttachKind, CurrentActivePid, CurrentActivePidOps, ExtendedMode, ExtendedModeOps, ShouldTerminate,
};
use gdbstub::target::{Target, TargetError, TargetResult};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

use crate::calls::passing::send_descriptor;
use crate::trace::debug::{MESSAGE_BYTES_MAX, Report, Request, address, listeners};

/// How long to wait for all threads to stop. A thread that takes longer, as in a `vfork`, is not shown to gdb, but
/// still stops before it runs any more user code.
const STOP_WAIT: Duration = Duration::from_secs(2);
/// How long to wait for a pager that may be another task's, and suspended.
const GREETING_WAIT: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };
/// A write through `/proc/PID/mem` fails on a remote page, so each write is preceded by a read that fetches the page.
/// The page can be evicted in between, so this pair is retried.
const WRITE_ATTEMPTS: usize = 16;

/// Why a process cannot be debugged.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("process {0} is not under `fatewire run` on this host; `fatewire status` shows each task's first process")]
    NotATenant(i32),
    #[error("process {0} may not be traced by you ({1}); try as root")]
    Forbidden(i32, io::Error),
    #[error("the pager hung up: the process has ended or begun another program, or the task has another debugger")]
    HungUp,
    #[error("the link to gdb failed: {0}")]
    Gdb(String),
}

/// A process that is being debugged through its pager's tracer.
pub struct Debuggee {
    process: Thread,
    memory: File,
    tracer: OwnedFd,
    threads: Vec<Tid>,
    /// A stop that has not yet been reported to gdb.
    news: Option<MultiThreadStopReason<u64>>,
    step: Option<i32>,
    alone: bool,
}

impl Debuggee {
    /// Stops the process. It stays stopped until gdb resumes it or this value is dropped.
    pub fn attach(pid: i32) -> Result<Self, Error> {
        let process = Thread(pid);
        let connect = |pager: i32| {
            let socket =
                net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None).ok()?;
            net::sockopt::set_socket_timeout(&socket, net::sockopt::Timeout::Send, Some(STOP_WAIT)).ok()?;
            net::connect(&socket, &address(pager).ok()?).ok()?;
            // Any local process can bind an abstract socket name, so check that the peer is really the pager.
            (fatewire_sys::peer::of(&socket).ok()?.pid.as_raw_pid() == pager).then_some(socket)
        };
        // The pager will be sent the process's memory, so it must be one that could have opened that itself.
        let owner = |id: Thread| fs::metadata(format!("/proc/{}/mem", id.0)).ok().map(|file| file.uid());
        let ancestors = std::iter::successors(proc::parent(process), |id| proc::parent(*id));
        let is_trusted = |socket: &OwnedFd| {
            fatewire_sys::peer::of(socket).is_ok_and(|it| it.uid.is_root() || Some(it.uid.as_raw()) == owner(process))
        };
        let traced_by = proc::tracer(process);
        let tracer = match traced_by {
            Some(0) => ancestors.filter_map(|id| connect(id.0)).find(is_trusted),
            tracer => tracer.and_then(connect),
        };
        if let Some(tracer) = tracer {
            return Self::greet(process, tracer);
        }
        // An untraced orphan shows only that it has a seccomp filter, so each pager is asked. Under Yama, only root's could
        // have opened the memory of a process that does not descend from it.
        let may_be_orphan = traced_by == Some(0) && proc::status_field(process, "Seccomp").is_some_and(|it| it != "0");
        let has_yama = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope").is_ok_and(|scope| scope.trim() != "0");
        let is_roots = |socket: &OwnedFd| fatewire_sys::peer::of(socket).is_ok_and(|it| it.uid.is_root());
        let pagers = may_be_orphan.then(|| listeners(pid)).into_iter().flatten().filter_map(connect);
        let greets = |socket: &OwnedFd| poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&GREETING_WAIT)) == Ok(1);
        let pagers = pagers.filter(|it| is_trusted(it) && (!has_yama || is_roots(it)) && greets(it));
        let found = pagers.map(|it| Self::greet(process, it)).find(|it| !matches!(it, Err(Error::HungUp)));
        found.unwrap_or(Err(Error::NotATenant(pid)))
    }

    fn greet(process: Thread, tracer: OwnedFd) -> Result<Self, Error> {
        let pid = process.0;
        let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"));
        let memory = memory.map_err(|error| Error::Forbidden(pid, error))?;
        let mut debuggee = Self { process, memory, tracer, threads: Vec::new(), news: None, step: None, alone: false };
        let Some(Report::Ready) = debuggee.receive()? else { return Err(Error::HungUp) };
        send_descriptor(&debuggee.tracer, debuggee.memory.as_fd()).map_err(|_| Error::HungUp)?;
        debuggee.suspend().map(|()| debuggee)
    }

    /// Answers gdb until it detaches or the process ends.
    pub fn serve(mut self, gdb: UnixStream) -> Result<(), Error> {
        GdbStub::new(gdb).run_blocking::<Self>(&mut self).map(drop).map_err(|error| Error::Gdb(error.to_string()))
    }

    fn send(&self, request: &Request) -> Result<(), Error> {
        let message = postcard::to_stdvec(request).expect("a request is plain data");
        net::send(&self.tracer, &message, SendFlags::NOSIGNAL).map(drop).map_err(|_| Error::HungUp)
    }

    /// Receives one report from the tracer. It returns the answer to a request, or saves a stop or an exit in `news`
    /// and returns `None`.
    fn receive(&mut self) -> Result<Option<Report>, Error> {
        let mut message = vec![0; MESSAGE_BYTES_MAX];
        let (length, _) = net::recv(&self.tracer, &mut message[..], RecvFlags::empty()).map_err(|_| Error::HungUp)?;
        self.news = Some(match postcard::from_bytes(&message[..length]).map_err(|_| Error::HungUp)? {
            Report::Trapped { thread, signal } => {
                MultiThreadStopReason::SignalWithThread { tid: tid(thread).ok_or(Error::HungUp)?, signal: name(signal) }
            }
            Report::Exited(code) => MultiThreadStopReason::Exited(code),
            Report::Killed(signal) => MultiThreadStopReason::Terminated(name(signal)),
            answer => return Ok(Some(answer)),
        });
        Ok(None)
    }

    fn ask(&mut self, request: &Request) -> Result<Report, Error> {
        self.send(request)?;
        loop {
            if let Some(answer) = self.receive()? {
                return Ok(answer);
            }
        }
    }

    fn suspend(&mut self) -> Result<(), Error> {
        let began = Instant::now();
        while let Report::Suspending { mut suspended, running } = self.ask(&Request::Suspend)? {
            suspended.sort_unstable_by_key(|thread| (*thread != self.process.0, *thread));
            self.threads = suspended.into_iter().filter_map(tid).collect();
            if !self.threads.is_empty() && (running == 0 || began.elapsed() > STOP_WAIT) {
                break;
            }
            std::thread::sleep(began.elapsed() / 4);
        }
        Ok(())
    }

    fn state(&mut self, tid: Tid, new: Option<Vec<u8>>) -> TargetResult<Vec<u8>, Self> {
        match self.ask(&Request::State { thread: thread(tid), new }).map_err(TargetError::Fatal)? {
            Report::State(Some(state)) if state.len() == STATE_BYTES => Ok(state),
            _ => Err(TargetError::NonFatal),
        }
    }
}

fn tid(thread: i32) -> Option<Tid> {
    Tid::new(usize::try_from(thread).ok()?)
}

fn thread(tid: Tid) -> i32 {
    i32::try_from(tid.get()).unwrap_or(0)
}

/// Converts a Linux signal number to the gdb protocol's numbering.
fn name(signal: i32) -> Signal {
    match signal {
        libc::SIGBUS => Signal::SIGBUS,
        libc::SIGUSR1 => Signal::SIGUSR1,
        libc::SIGUSR2 => Signal::SIGUSR2,
        libc::SIGSYS => Signal::SIGSYS,
        0..=15 | 24..=27 => Signal(signal.to_le_bytes()[0]),
        _ => Signal::UNKNOWN,
    }
}

/// gdb's default registers for x86-64 Linux, each as an offset and a length in a [`fatewire_sys::ptrace::Tracee::state`].
fn layout() -> impl Iterator<Item = (Option<usize>, usize)> {
    const FLOAT: usize = 27 * 8;
    let words = |indexes: &'static [usize], length| indexes.iter().map(move |index| (Some(index * 8), length));
    words(&[10, 5, 11, 12, 13, 14, 4, 19, 9, 8, 7, 6, 3, 2, 1, 0, 16], 8)
        .chain(words(&[18, 17, 20, 23, 24, 25, 26], 4))
        .chain((0..8).map(|index| (Some(FLOAT + 32 + 16 * index), 10)))
        // The x87 unit's control registers are left out.
        .chain([(None, 32), (Some(FLOAT + 160), 16 * 16), (Some(FLOAT + 24), 4)])
        .chain(words(&[15, 21, 22], 8))
}

/// The registers' bytes in gdb's order, where they are known.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bytes(Vec<Option<u8>>);

impl Registers for Bytes {
    type ProgramCounter = u64;

    fn pc(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.0.get(16 * 8 + index).copied().flatten().unwrap_or(0)))
    }

    fn gdb_serialize(&self, write: impl FnMut(Option<u8>)) {
        self.0.iter().copied().for_each(write);
    }

    fn gdb_deserialize(&mut self, bytes: &[u8]) -> Result<(), ()> {
        self.0 = bytes.iter().copied().map(Some).collect();
        if bytes.len() == layout().map(|(_, length)| length).sum::<usize>() { Ok(()) } else { Err(()) }
    }
}

/// The target architecture. It sends no target description, so gdb assumes the registers in `layout`.
pub enum Linux {}

impl Arch for Linux {
    type Usize = u64;
    type Registers = Bytes;
    type BreakpointKind = usize;
    type RegId = ();
}

/// The offset in a [`fatewire_sys::ptrace::Tracee::state`] of each byte of gdb's register block.
fn offsets() -> impl Iterator<Item = Option<usize>> {
    layout().flat_map(|(first, length)| (0..length).map(move |index| Some(first? + index)))
}

impl Target for Debuggee {
    type Arch = Linux;
    type Error = Error;

    fn base_ops(&mut self) -> BaseOps<'_, Linux, Error> {
        BaseOps::MultiThread(self)
    }

    /// gdb writes its breakpoints into memory by itself.
    fn guard_rail_implicit_sw_breakpoints(&self) -> bool {
        true
    }

    fn support_auxv(&mut self) -> Option<AuxvOps<'_, Self>> {
        Some(self)
    }

    fn support_extended_mode(&mut self) -> Option<ExtendedModeOps<'_, Self>> {
        Some(self)
    }
}

/// Extended mode is the only way to tell gdb the process id. Without it, gdb assumes pid 1 and reads `/proc/1`.
impl ExtendedMode for Debuggee {
    fn run(&mut self, _: Option<&[u8]>, _: Args<'_, '_>) -> TargetResult<Pid, Self> {
        Err(TargetError::NonFatal)
    }

    fn attach(&mut self, _: Pid) -> TargetResult<(), Self> {
        Err(TargetError::NonFatal)
    }

    fn query_if_attached(&mut self, _: Pid) -> TargetResult<AttachKind, Self> {
        Ok(AttachKind::Attach)
    }

    fn kill(&mut self, _: Option<Pid>) -> TargetResult<ShouldTerminate, Self> {
        Ok(self.process.signal_process(libc::SIGKILL).map(|()| ShouldTerminate::Yes)?)
    }

    fn restart(&mut self) -> Result<(), Error> {
        Err(Error::Gdb("a task cannot be restarted from gdb".into()))
    }

    fn support_current_active_pid(&mut self) -> Option<CurrentActivePidOps<'_, Self>> {
        Some(self)
    }
}

impl CurrentActivePid for Debuggee {
    fn current_active_pid(&mut self) -> Result<Pid, Error> {
        tid(self.process.0).ok_or(Error::NotATenant(self.process.0))
    }
}

impl Auxv for Debuggee {
    fn get_auxv(&self, offset: u64, length: usize, buffer: &mut [u8]) -> TargetResult<usize, Self> {
        let length = length.min(buffer.len());
        Ok(fs::File::open(format!("/proc/{}/auxv", self.process.0))?.read_at(&mut buffer[..length], offset)?)
    }
}

impl MultiThreadBase for Debuggee {
    fn read_registers(&mut self, registers: &mut Bytes, tid: Tid) -> TargetResult<(), Self> {
        let state = self.state(tid, None)?;
        registers.0 = offsets().map(|offset| Some(state[offset?])).collect();
        Ok(())
    }

    fn write_registers(&mut self, registers: &Bytes, tid: Tid) -> TargetResult<(), Self> {
        let mut state = self.state(tid, None)?;
        for (offset, byte) in offsets().zip(&registers.0) {
            if let (Some(offset), Some(byte)) = (offset, byte) {
                state[offset] = *byte;
            }
        }
        self.state(tid, Some(state)).map(drop)
    }

    fn read_addrs(&mut self, address: u64, data: &mut [u8], tid: Tid) -> TargetResult<usize, Self> {
        Ok(Thread(thread(tid)).read(address, data).or_else(|_| self.memory.read_at(data, address))?)
    }

    fn write_addrs(&mut self, address: u64, data: &[u8], tid: Tid) -> TargetResult<(), Self> {
        let mut attempts = (0..WRITE_ATTEMPTS).map(|_| {
            let _ = Thread(thread(tid)).read(address, &mut data.to_vec());
            self.memory.write_all_at(data, address)
        });
        attempts.find_map(Result::ok).ok_or(TargetError::NonFatal)
    }

    fn list_active_threads(&mut self, visit: &mut dyn FnMut(Tid)) -> Result<(), Error> {
        self.threads.iter().copied().for_each(visit);
        Ok(())
    }

    fn support_resume(&mut self) -> Option<MultiThreadResumeOps<'_, Self>> {
        Some(self)
    }
}

impl MultiThreadResume for Debuggee {
    fn resume(&mut self) -> Result<(), Error> {
        self.news = None;
        self.send(&Request::Run { step: self.step, alone: self.alone && self.step.is_some() })
    }

    fn clear_resume_actions(&mut self) -> Result<(), Error> {
        self.step = None;
        self.alone = false;
        Ok(())
    }

    fn set_resume_action_continue(&mut self, _: Tid, _: Option<Signal>) -> Result<(), Error> {
        Ok(())
    }

    fn support_single_step(&mut self) -> Option<MultiThreadSingleStepOps<'_, Self>> {
        Some(self)
    }

    fn support_scheduler_locking(&mut self) -> Option<MultiThreadSchedulerLockingOps<'_, Self>> {
        Some(self)
    }
}

impl MultiThreadSingleStep for Debuggee {
    fn set_resume_action_step(&mut self, tid: Tid, _: Option<Signal>) -> Result<(), Error> {
        self.step = Some(thread(tid));
        Ok(())
    }
}

impl MultiThreadSchedulerLocking for Debuggee {
    fn set_resume_action_scheduler_lock(&mut self) -> Result<(), Error> {
        self.alone = true;
        Ok(())
    }
}

impl BlockingEventLoop for Debuggee {
    type Target = Self;
    type Connection = UnixStream;
    type StopReason = MultiThreadStopReason<u64>;

    fn wait_for_stop_reason(
        debuggee: &mut Self,
        gdb: &mut UnixStream,
    ) -> Result<Event<Self::StopReason>, WaitForStopReasonError<Error, io::Error>> {
        loop {
            if let Some(stop) = debuggee.news.take() {
                if let MultiThreadStopReason::SignalWithThread { .. } = stop {
                    debuggee.suspend().map_err(WaitForStopReasonError::Target)?;
                }
                return Ok(Event::TargetStopped(stop));
            }
            let mut links = [PollFd::new(&debuggee.tracer, PollFlags::IN), PollFd::new(gdb, PollFlags::IN)];
            let _ = poll(&mut links, None);
            match links.map(|link| !link.revents().is_empty()) {
                [true, _] => drop(debuggee.receive().map_err(WaitForStopReasonError::Target)?),
                [_, true] => return gdb.read().map(Event::IncomingData).map_err(WaitForStopReasonError::Connection),
                _ => {}
            }
        }
    }

    fn on_interrupt(debuggee: &mut Self) -> Result<Option<Self::StopReason>, Error> {
        debuggee.suspend()?;
        let interrupted = |tid: &Tid| MultiThreadStopReason::SignalWithThread { tid: *tid, signal: Signal::SIGINT };
        Ok(debuggee.news.take().or(debuggee.threads.first().map(interrupted)))
    }
}
