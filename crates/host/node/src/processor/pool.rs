//! Runs a processor blade's [`Arbiter`] on a thread of its own, and finds the ledger that the host's blades share.
//!
//! The ledger is a memory file that each of them keeps open. A blade that starts opens it through a running one's descriptor,
//! which works even if that one is stopped. So it lasts exactly as long as any of them, and is never written to a disk.

use anyhow::Context;
use fatewire_config::{Config, Part};
use fatewire_net::now;
use fatewire_pool::{Arbiter, Ledger, Member, Process, Spare, Surroundings};
use fatewire_sys::control_page::{self, await_ring, ring};
use fatewire_sys::host_memory::{Ceiling, HostMemory};
use fatewire_sys::priority::{self, Priority};
use fatewire_sys::proc;
use fatewire_sys::shared::SharedWords;
use fatewire_sys::thread::Tid;
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::view::PartKind;
use fatewire_wire::{TaskId, TenantId, Time};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

const NAME: &str = "fatewire-pool-ledger";
/// The time between rounds while tasks are busy. A program that faults without pause fills a few MiB in it.
const PERIOD: Duration = Duration::from_millis(4);
/// Arbiters rest for so many times their work, times their number. Together they so take a twentieth of a core at most.
const REST_PER_WORK: u32 = 20;
/// The part of the mean cost of a round that the last one makes up, as a divisor.
const ROUNDS_IN_MEAN: u32 = 8;
const CGROUP_PERIOD: Duration = Duration::from_secs(1);
/// A trial gives up when no more of its floor has come back for this long.
const TRIAL_PATIENCE: Duration = Duration::from_secs(3);

enum Order {
    Seat { task: TaskId, control_page: ControlPage, pager: Tid, tenant: TenantId, floor_bytes: u64, shared_cgroup: u32 },
    Unseat(TaskId),
    LimitLoans(TenantId, Option<u64>),
}

/// The blade's end of its arbiter. No call blocks.
pub(super) struct Pool {
    pub ledger: Ledger,
    pub file: OwnedFd,
    bell: usize,
    memory: Arc<HostMemory>,
    orders: Sender<Order>,
    unstarted: Option<Shell>,
}

impl Pool {
    /// Joins the host's pool, whose ledger may have been handed over.
    pub fn join(config: &Config, part: &Part, inherited: Option<OwnedFd>) -> anyhow::Result<Self> {
        let (ledger, file) = match inherited {
            Some(file) => (map(&file)?, file),
            None => find_ledger(config, part).context("cannot open the pool of local memory")?,
        };
        let me = identify(Tid::own_process())?.context("cannot read this process's start time")?;
        let has_memory_blades = config.local().any(|it| it.kind == PartKind::Memory);
        let memory = Arc::new(HostMemory::find());
        let host = Host { has_memory_blades, memory: memory.clone(), is_unlimited_until: Cell::default() };
        let bell = ledger.take_bell(me, |it| host.is_alive(it)).context("this host has too many processor blades")?;
        let arbiter = Arbiter::new(ledger.clone(), me, bell, part.rack, Some(part.capacity).filter(|it| *it > 0));
        let (orders, received) = channel();
        let unstarted = Some(Shell { arbiter, host, ledger: ledger.clone(), bell, orders: received });
        Ok(Self { ledger, file, bell, memory, orders, unstarted })
    }

    /// Starts the arbiter. Every task that was handed over must have been seated.
    pub fn start(&mut self) -> io::Result<()> {
        let spawn = |shell: Shell| thread::Builder::new().name("arbiter".into()).spawn(|| shell.run()).map(drop);
        self.unstarted.take().map_or(Ok(()), spawn)
    }

    pub fn trials(&self) -> FloorTrials {
        FloorTrials { ledger: self.ledger.clone(), bell: self.bell, orders: self.orders.clone() }
    }

    /// Has the arbiter run a round soon.
    pub fn wake(&self) {
        ring(self.ledger.bell(self.bell));
    }

    fn order(&self, order: Order) {
        let _ = self.orders.send(order);
        self.wake();
    }

    pub fn seat(&self, task: TaskId, control_page: ControlPage, pager: Tid, tenant: TenantId, floor_bytes: u64) {
        control_page.seat().set_sized(self.ledger.size().is_some());
        let shared_cgroup =
            self.memory.outermost_apart(pager).and_then(|(inode, _)| inode.try_into().ok()).unwrap_or(0);
        control_page.seat().set_beside_borrower(self.ledger.has_borrower_in(shared_cgroup));
        self.order(Order::Seat { task, control_page, pager, tenant, floor_bytes, shared_cgroup });
    }

    pub fn unseat(&self, task: TaskId) {
        self.order(Order::Unseat(task));
    }

    pub fn limit_loans(&self, tenant: TenantId, quota_bytes: Option<u64>) {
        self.order(Order::LimitLoans(tenant, quota_bytes));
    }
}

/// Finds out whether the pool can give a floor, by asking for it. Only that shows a loan which its holder cannot give back.
pub(super) struct FloorTrials {
    ledger: Ledger,
    bell: usize,
    orders: Sender<Order>,
}

impl FloorTrials {
    /// Blocks while loans come back.
    pub fn obtain(&self, tenant: TenantId, floor_bytes: u64) -> io::Result<()> {
        /// Its seats count down from the last id, which no task has.
        static NEXT_SEAT: AtomicU64 = AtomicU64::new(u64::MAX);
        // A pool without a size grants a floor at once.
        if self.ledger.size().is_none() || floor_bytes == 0 {
            return Ok(());
        }
        let ((page, _), task) = (control_page::create(&[])?, TaskId(NEXT_SEAT.fetch_sub(1, SeqCst)));
        let order = |order| {
            let _ = self.orders.send(order);
            ring(self.ledger.bell(self.bell));
        };
        let (control_page, pager) = (page.clone(), Tid::own_process());
        order(Order::Seat { task, control_page, pager, tenant, floor_bytes, shared_cgroup: 0 });
        let (mut granted, mut progressed) = (0, now());
        while granted < floor_bytes && now().since(progressed) < TRIAL_PATIENCE {
            thread::sleep(PERIOD);
            if let cap = page.seat().grant().cap
                && cap > granted
            {
                (granted, progressed) = (cap, now());
            }
        }
        order(Order::Unseat(task));
        match granted >= floor_bytes {
            true => Ok(()),
            false => Err(io::Error::other(
                "the pool cannot give it its floor, since other tasks do not give back what they have borrowed; see \
                 `fatewire pool` there, and their tenants' quotas of memory",
            )),
        }
    }
}

fn map(file: &OwnedFd) -> anyhow::Result<Ledger> {
    let words = usize::try_from(rustix::fs::fstat(file)?.st_size)? / size_of::<AtomicU64>();
    Ledger::open(Arc::new(SharedWords::open(file, words)?)).context(
        "the host's other processor blades run a release that lays it out differently; stop them all, and start them with one release",
    )
}

/// Takes an error that shows that a process, or its descriptor, has gone for an answer. Any other proves nothing.
fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound || Errno::from_io_error(&error) == Some(Errno::SRCH) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Opens the ledger of another processor blade of this host, or makes one if none has it.
fn find_ledger(config: &Config, part: &Part) -> anyhow::Result<(Ledger, OwnedFd)> {
    // The lock makes blades that start together take turns. It is on a folder, which takes no room on a full disk,
    // and on one that tenants cannot open.
    let turn = File::open(config.folder.secrets())?;
    turn.lock()?;
    let now = Config::load(config.folder.root()).unwrap_or_else(|_| config.clone());
    for other in now.local().filter(|it| it.kind == PartKind::Processor && it.name != part.name) {
        let pid = fatewire_cluster::lock::holder(&config.folder, &other.name)?;
        if let Some(file) = pid.map(ledger_of).transpose()?.flatten() {
            return Ok((map(&file)?, file));
        }
    }
    let (words, file) = SharedWords::create(NAME, Ledger::WORDS)?;
    let ledger = Ledger::create(Arc::new(words));
    ledger.set_size(now.local_pool);
    Ok((ledger, file))
}

/// Opens the ledger's file that a process has.
fn ledger_of(pid: impl std::fmt::Display) -> io::Result<Option<OwnedFd>> {
    let link = format!("/memfd:{NAME} (deleted)");
    let descriptors = unless_gone(fs::read_dir(format!("/proc/{pid}/fd")))?.into_iter().flatten().flatten();
    let found = descriptors.map(|it| it.path()).find(|it| fs::read_link(it).is_ok_and(|to| to.as_os_str() == &*link));
    let file = found.map(|path| unless_gone(File::options().read(true).write(true).open(path))).transpose()?;
    Ok(file.flatten().map(OwnedFd::from))
}

/// A process by its id and its start time, unless it has ended.
fn identify(id: Tid) -> io::Result<Option<Process>> {
    let Some(status) = unless_gone(proc::read(id, "status"))? else { return Ok(None) };
    let start =
        unless_gone(proc::start_time(id))?.filter(|_| !matches!(proc::word_after(&status, "State:"), Some("Z" | "X")));
    Ok(start.map(|start| Process(start << 32 | by_id_alone(id).0)))
}

/// A process whose start time could not be read. It counts as alive while any process has its id.
fn by_id_alone(id: Tid) -> Process {
    Process(id.0.cast_unsigned().into())
}

#[allow(clippy::cast_possible_truncation, reason = "the id is the lower half")]
fn id_of(process: Process) -> Tid {
    Tid((process.0 as u32).cast_signed())
}

struct Host {
    has_memory_blades: bool,
    memory: Arc<HostMemory>,
    /// When to look again for a limit of the blade's cgroups, if they had none.
    is_unlimited_until: Cell<Time>,
}

impl Host {
    /// The ceiling of the blade's cgroups that has least left.
    fn cgroup(&self) -> Option<Ceiling> {
        if now() < self.is_unlimited_until.get() {
            return None;
        }
        let tightest = self.memory.cgroup_ceilings(Tid::own_process()).into_iter().min_by_key(|it| spare_of(*it));
        self.is_unlimited_until.set(if tightest.is_none() { now() + CGROUP_PERIOD } else { Time(0) });
        tightest
    }
}

/// Half a slack more than the reserve stays free, so that loans alone never make the host short.
fn spare_of(ceiling: Ceiling) -> i64 {
    ceiling.available.cast_signed() - (ceiling.slack() * 5 / 2).cast_signed()
}

impl Surroundings for Host {
    fn is_alive(&self, process: Process) -> bool {
        let id = id_of(process);
        identify(id).map_or(true, |found| found.is_some_and(|it| it == process || process == by_id_alone(id)))
    }

    fn spare_around(&self, pager: Process) -> Option<i64> {
        let (_, ceiling) = self.memory.outermost_apart(id_of(pager))?;
        Some(ceiling.available.cast_signed() - ceiling.margin().cast_signed())
    }

    fn spare(&self) -> Option<Spare> {
        let (host, cgroup) = (spare_of(HostMemory::of_host()?), self.cgroup().map(spare_of));
        Some(Spare { host, cgroup, eviction_costs: self.has_memory_blades })
    }

    fn ring(&self, bell: &AtomicU64) {
        ring(bell);
    }
}

/// What the arbiter's thread owns.
struct Shell {
    arbiter: Arbiter,
    host: Host,
    ledger: Ledger,
    bell: usize,
    orders: Receiver<Order>,
}

impl Shell {
    fn run(mut self) {
        // The programs that wait for memory may have every core. Its rests bound what this can take from them.
        let _ = priority::set(Priority::Notice).or_else(|_| priority::shorten_slices(Duration::from_micros(100)));
        let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (mut mean_rest, mut last_spent) = (Duration::ZERO, spent());
        loop {
            let rings = self.ledger.bell(self.bell).load(SeqCst);
            while let Ok(order) = self.orders.try_recv() {
                self.obey(order);
            }
            let due = self.arbiter.round(now(), PERIOD.max(mean_rest), &self.host);
            let work = spent() - std::mem::replace(&mut last_spent, spent());
            let rest = work * REST_PER_WORK * self.arbiter.busy_blades();
            mean_rest = (mean_rest * (ROUNDS_IN_MEAN - 1) + rest) / ROUNDS_IN_MEAN;
            thread::sleep(mean_rest);
            await_ring(self.ledger.bell(self.bell), rings, due.since(now()));
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Seat { task, control_page, pager, tenant, floor_bytes, shared_cgroup } => {
                let has = |own: Ceiling| self.host.memory.cgroup_ceilings(pager).iter().any(|it| it.total == own.total);
                let is_in_cgroup = self.host.cgroup().is_some_and(has);
                let pager = identify(pager).map_or(by_id_alone(pager), Option::unwrap_or_default);
                self.arbiter
                    .seat(task, Member { control_page, pager, tenant, floor_bytes, is_in_cgroup, shared_cgroup });
            }
            Order::Unseat(task) => self.arbiter.unseat(task),
            Order::LimitLoans(tenant, quota_bytes) => self.arbiter.limit_loans(tenant, quota_bytes),
        }
    }
}
