//! Puts a program under its task's [`Limits`], and ends one that passes its limit on memory.
//!
//! Two counts are held against that limit. The pager's has the program's local and remote pages. The kernel's, in the task's
//! cgroup, has what is local, and so also what the pager cannot see or is too slow for, such as files in a tmpfs and locked pages.
//! The kernel also counts the pager's guesses and copies, so the cap is kept low enough that those never fill the cgroup.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use fatewire_client::Task;
use fatewire_paging::{Failure, Pager};
use fatewire_sys::cgroup::MemoryCgroup;
use fatewire_sys::host_memory::Ceiling;
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_sys::thread::Tid;
use fatewire_wire::cap::CAP_BYTES_MIN;
use fatewire_wire::limits::{Limits, ToWarden, WARDEN_PACKET_BYTES_MAX, WardenAnswer};
use fatewire_wire::{decode, encode};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::ProcessTree;

const WARDEN_WAIT: Timespec = Timespec { tv_sec: 30, tv_nsec: 0 };

/// The next look is due when a program that grew by this many bytes a second would reach its limit, within these bounds.
const GROWTH_MAX: f64 = 4e9;
const PERIOD_MIN: Duration = Duration::from_millis(10);
const PERIOD_MAX: Duration = Duration::from_secs(1);
/// After a count of the tables, this many times as long passes without one.
const REST_PER_COUNT: u32 = 20;
/// The cap leaves this part of the limit free in the cgroup, within these bounds, for what the kernel takes between two looks.
const LIMIT_PER_MARGIN: u64 = 16;
const MARGIN_MIN: u64 = 4 << 20;
const MARGIN_MAX: u64 = 256 << 20;
/// However much else the cgroup holds, the cap may have this part of the limit.
const LIMIT_PER_LEAST: u64 = 4;

/// The limit on one program's memory.
#[derive(Default)]
pub struct MemoryLimit {
    bytes: Option<u64>,
    /// The cgroup that the warden has made, or a container's.
    cgroup: Option<MemoryCgroup>,
    /// Whether the limit is that of a container's cgroup, which its manager may change, and in which the kernel's kills end no task.
    is_containers: bool,
    has_seen_init: bool,
    due: Option<Instant>,
    /// The thread that counts the tables and then rests.
    counting: Option<JoinHandle<()>>,
    /// The bound and the number of faults with which the last count began.
    counted: (u64, u64),
    is_passed: bool,
    /// See [`MemoryLimit::cap_max`].
    cap_max: Option<u64>,
}

impl MemoryLimit {
    /// That of a container, which is found once its init is known.
    pub fn of_container() -> Self {
        Self { is_containers: true, ..Self::default() }
    }

    /// Puts a frozen program under `limits`. `say` gets a warning if only the pager's count can bound its memory.
    pub fn impose(task: &Task, limits: Limits, program: &ProcessTree, say: &dyn Fn(&str)) -> Result<Self, Failure> {
        let mut limit = Self { bytes: limits.memory_max, ..Self::default() };
        if limits == Limits::default() {
            return Ok(limit);
        }
        match confine(task, limits, program) {
            Ok(()) => limit.cgroup = limit.bytes.and_then(|_| MemoryCgroup::apart(Tid(program.pid()))),
            Err(why) if limits.cpu_weight.is_some() => return Err(Failure::NoCgroup(why.to_string())),
            Err(why) => say(&format!(
                "task {} has no cgroup, so its --memory-max leaves out files in a tmpfs and the kernel's memory: {why}",
                task.name()
            )),
        }
        Ok(limit)
    }

    /// The highest cap for which the program's cgroup has room.
    pub fn cap_max(&self) -> u64 {
        self.cap_max.unwrap_or(u64::MAX)
    }

    /// Fails the program if it has passed its limit, and returns how soon to call again. While a program `is_ending`, the kernel may
    /// just have killed a part of it.
    pub fn enforce(&mut self, task: &Task, program: &ProcessTree, is_ending: bool) -> Duration {
        if let Some(init) = program.container_init().filter(|_| !self.has_seen_init) {
            (self.has_seen_init, self.cgroup) = (true, MemoryCgroup::apart(init));
        }
        if self.bytes.is_none() && self.cgroup.is_none() {
            return Duration::MAX;
        }
        let now = Instant::now();
        if let Some(due) = self.due.filter(|due| now < *due && !is_ending) {
            return due - now;
        }
        match &self.cgroup {
            Some(cgroup) if self.is_containers => self.bytes = cgroup.limit(),
            Some(cgroup) => self.is_passed = self.is_passed || cgroup.has_killed(),
            None => {}
        }
        self.cap_max = self.cgroup.as_ref().and_then(|cgroup| fit(cgroup, program));
        let room = self.bytes.map_or(u64::MAX, |bytes| self.look(task, program, bytes));
        let period = Duration::from_secs_f64(room as f64 / GROWTH_MAX).clamp(PERIOD_MIN, PERIOD_MAX);
        self.due = Some(now + period);
        period
    }

    /// Returns the bytes by which the program can surely grow.
    fn look(&mut self, task: &Task, program: &ProcessTree, bytes: u64) -> u64 {
        let pager = program.pager();
        let seen = (pager.whole_bytes_at_most(), task.control_page().paging().faults);
        if self.is_passed {
            pager.fail(passed(bytes));
        } else if seen.0 > bytes && seen != self.counted && self.counting.as_ref().is_none_or(JoinHandle::is_finished) {
            self.counting = std::thread::Builder::new().name("limit".into()).spawn(move || count(&pager, bytes)).ok();
            self.counted = if self.counting.is_some() { seen } else { self.counted };
        }
        bytes.saturating_sub(seen.0)
    }

    /// The program's failure, if the kernel has found it over its limit. The kernel's kill may have caused another failure first.
    pub fn failure(&self) -> Option<Failure> {
        self.bytes.filter(|_| self.is_passed).map(passed)
    }
}

/// The cap that fills a cgroup but for its margin, in whole MiB.
fn fit(cgroup: &MemoryCgroup, program: &ProcessTree) -> Option<u64> {
    let (used, Ceiling { total, available }) = (program.reading().used_bytes, cgroup.ceiling()?);
    let margin = (total / LIMIT_PER_MARGIN).clamp(MARGIN_MIN, MARGIN_MAX);
    Some(((used + available).saturating_sub(margin).max(total / LIMIT_PER_LEAST) >> 20 << 20).max(CAP_BYTES_MIN))
}

fn passed(bytes: u64) -> Failure {
    Failure::MemoryMax(ByteSize(bytes).to_string())
}

fn count(pager: &Pager, bytes: u64) {
    let began = Instant::now();
    if pager.has_more_than(bytes) {
        return pager.fail(passed(bytes));
    }
    std::thread::sleep(began.elapsed() * REST_PER_COUNT);
}

/// Has a warden make the task's cgroups, and move the program there.
fn confine(task: &Task, limits: Limits, program: &ProcessTree) -> io::Result<()> {
    let warden = PacketSocket::from(task.warden().map_err(io::Error::other)?);
    ask(&warden, ToWarden::Make(limits), None)?;
    // A program that could not be executed may have gone already.
    let is_alive = |id: &Tid| !fatewire_sys::proc::is_dying(*id);
    for process in program.processes().filter(is_alive) {
        let handle = pidfd_open(Pid::from_raw(process.0).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
        ask(&warden, ToWarden::Admit, Some(handle.as_fd()))
            .or_else(|why| if is_alive(&process) { Err(why) } else { Ok(()) })?;
    }
    Ok(())
}

fn ask(warden: &PacketSocket, request: ToWarden, process: Option<BorrowedFd<'_>>) -> io::Result<()> {
    warden.send(&encode(&request), process)?;
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(warden, PollFlags::IN)], Some(&WARDEN_WAIT)))?;
    let mut packet = vec![0; WARDEN_PACKET_BYTES_MAX];
    match warden.receive(&mut packet) {
        Received::Packet(length, _) if let Ok(answer) = decode::<WardenAnswer>(&packet[..length]) => {
            answer.map_err(io::Error::other)
        }
        _ => Err(io::Error::other("its warden did not answer")),
    }
}
