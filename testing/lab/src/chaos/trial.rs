//! The state that the threads of one `chaos` run share, the checks of the rack's health, and the final read-back.

use super::test_rack::TestRack;
use super::{hosts, library, now, worker};
use fatewire_check::oracle::Class;
use fatewire_check::record::{Clock, NEVER, Nanos, Op, Region, RegionIndex, Span};
use fatewire_check::{Promise, Record};
use fatewire_cluster::cli::complain;
use fatewire_cluster::lock;
use fatewire_cluster::process;
use fatewire_cluster::subcommand;
use fatewire_config::{Config, Folder};
use fatewire_control_state::status::{PartHealth, RegionHealth, Status, TaskHealth};
use fatewire_controller::Client;
use fatewire_sys::thread::Tid;
use fatewire_wire::command::{Command, NewRegion, Refusal, RegionName};
use fatewire_wire::view::PartKind;
use fatewire_wire::{PAGE_SIZE, RackId};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Pages in each region and volume. A rebuild of this many takes several chunks.
pub const PAGES: u64 = 256;

/// The approximate limit on operations in the record, which then takes 512 MiB. The clients of a long run slow down to
/// stay below it.
pub const OPERATIONS_MAX: u32 = 8 << 20;

/// How long the rack may take to become healthy after the last fault. It includes the grace period for a last copy.
const RECOVERY: Duration = Duration::from_secs(90);

/// The longest that a request may keep waiting once the rack is healthy.
const HEALED_ANSWER: Duration = Duration::from_secs(10);

/// The regions and volumes: name, class, and whether it is a volume.
const REGIONS: [(&str, Class, bool); 8] = [
    ("plain0", Class::MIRRORED, false),
    ("plain1", Class::MIRRORED, false),
    ("taint0", Class::TAINTED, false),
    ("taint1", Class::TAINTED, false),
    ("taint2", Class::TAINTED, false),
    ("single", Class::UNMIRRORED, false),
    ("volume0", Class::MIRRORED, true),
    ("volume1", Class::MIRRORED, true),
];

pub struct Trial {
    pub config: Config,
    /// The cluster as each host on this machine sees it.
    pub hosts: Vec<Config>,
    pub rack: RackId,
    pub tenant: String,
    pub seed: u64,
    pub seconds: u32,
    /// The prefix of every task and region name, so that several runs can share a rack.
    pub prefix: String,
    /// This host's processor blades.
    pub processors: Vec<String>,
    /// The named regions and volumes, which come first in the record.
    pub regions: Vec<Region>,
    /// A temporary folder for sockets, mapped files and copies of the parts' folders.
    pub scratch: tempfile::TempDir,
    /// Set when the clients should close their tasks and stop.
    pub closing: AtomicBool,
    /// When each part's latest fault ended, or [`NEVER`] while it lasts.
    pub faulted: Mutex<BTreeMap<String, Nanos>>,
    record: Mutex<Record>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
    last_value: AtomicU64,
    pub has_packable_values: bool,
    /// See [`super::pool`].
    pub is_only_pool: bool,
    /// The `run` processes whose programs have started.
    pub pagers: Mutex<Vec<Tid>>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// Returns a number that identifies a page among all regions, for use in its stamps.
pub fn place(region: RegionIndex, page: u64) -> u64 {
    (region as u64) << 32 | page
}

impl Trial {
    /// Creates the regions, and the volumes if the rack has storage blades.
    pub(super) fn new(test_rack: &TestRack, seed: u64, seconds: u32) -> anyhow::Result<Self> {
        let (config, rack, prefix) =
            (test_rack.config.clone(), test_rack.rack, format!("chaos{:04x}", rand::random::<u16>()));
        let storage = config.of_kind(PartKind::Storage).filter(|part| part.rack == rack).count();
        let wanted = REGIONS.into_iter().filter(|(.., durable)| !durable || storage >= 2);
        let regions: Vec<_> =
            wanted.map(|(name, class, durable)| Region::new(format!("{prefix}-{name}"), class, durable)).collect();
        let ops = Vec::with_capacity(OPERATIONS_MAX as usize);
        let trial = Self {
            processors: config.local_processors(rack).map(|part| part.name.clone()).collect(),
            record: Mutex::new(Record { regions: regions.clone(), ops, ..Record::default() }),
            scratch: tempfile::Builder::new().prefix("fatewire-chaos-").tempdir()?,
            tenant: test_rack.tenant.clone(),
            hosts: test_rack.hosts.clone(),
            closing: AtomicBool::new(false),
            faulted: Mutex::default(),
            counts: Mutex::default(),
            last_value: AtomicU64::new(0),
            has_packable_values: false,
            is_only_pool: false,
            pagers: Mutex::default(),
            config,
            rack,
            seed,
            seconds,
            prefix,
            regions,
        };
        anyhow::ensure!(
            !trial.processors.is_empty(),
            "this host has no processor blade in rack {rack}; run this on one that has"
        );
        let mut controller = trial.controller()?;
        for (index, Region { class, durable, .. }) in trial.regions.iter().enumerate() {
            let (name, class) = (trial.region_name(index), Some(class.name.to_owned()));
            let spec = NewRegion { name, class, durable: *durable, ..NewRegion::new("", PAGES * PAGE_SIZE as u64) };
            controller.propose(rack, Command::Create(spec)).inspect_err(|_| trial.delete_regions())?;
        }
        Ok(trial)
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        lock(&self.record)
    }

    pub fn count(&self, what: &'static str) {
        *lock(&self.counts).entry(what).or_default() += 1;
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        lock(&self.counts).clone()
    }

    /// A value that no write has stored yet.
    pub fn fresh_value(&self) -> u64 {
        let value = self.last_value.fetch_add(1, Relaxed) + 1;
        if self.has_packable_values { fatewire_check::stamp::mostly_packable(value) } else { value }
    }

    /// Prints a line of progress, with the time on the same clock as the checkers' messages.
    pub fn say(&self, text: &str) {
        complain(&format!("{} {text}", Clock(now())));
    }

    pub fn controller(&self) -> anyhow::Result<Client> {
        Ok(Client::new(&self.config, &self.config.caller(None)?)?)
    }

    /// A `fatewire` command for this cluster, tenant and rack.
    pub fn fatewire(&self) -> std::process::Command {
        let mut command = subcommand::fatewire(self.config.folder.root());
        command.args(["--tenant", &self.tenant, "--rack", &self.rack.to_string()]);
        command
    }

    /// The folder of the part's host, if that is on this machine.
    pub fn folder_of(&self, part: &str) -> Option<&Folder> {
        self.hosts.iter().find(|host| host.local().any(|local| local.name == part)).map(|host| &host.folder)
    }

    pub fn region_name(&self, region: RegionIndex) -> RegionName {
        RegionName { tenant: self.tenant.clone(), name: self.regions[region].name.clone() }
    }

    pub fn delete_regions(&self) {
        let Ok(mut controller) = self.controller() else { return };
        for (index, region) in self.regions.iter().enumerate() {
            let _ = controller
                .propose(self.rack, Command::Delete { name: self.region_name(index), durable: region.durable });
        }
    }

    /// Untaints or resets the regions that have broken.
    pub fn repair_regions(&self, controller: &mut Client, status: &Status) {
        for found in &status.regions {
            let Some(region) = self.regions.iter().position(|region| region.name == found.name) else { continue };
            let command = match found.state {
                RegionHealth::Tainted => Command::Untaint(self.region_name(region)),
                RegionHealth::Lost => Command::Reset(self.region_name(region)),
                _ => continue,
            };
            if found
                .cause
                .as_ref()
                .is_some_and(|cause| cause.starts_with(&format!("region {} was derived", found.name)))
            {
                self.count("regions tainted through a link");
            }
            let start = now();
            let end = match controller.propose(self.rack, command) {
                Ok(_) => now(),
                Err(Refusal::NoMajority(_)) => NEVER,
                Err(_) => continue,
            };
            let region = &mut self.record().regions[region];
            region.healed.push(Span { start, end });
            if found.state == RegionHealth::Lost {
                region.emptied.push(Span { start, end });
            }
        }
    }

    /// Returns the reason why the rack is not healthy, if there is one. With `own_parts`, a part that has exited counts
    /// as a violation and is restarted.
    fn problem(&self, controller: &mut Client, own_parts: bool) -> anyhow::Result<Option<String>> {
        let status = match controller.status(&[self.rack], false) {
            Ok(status) if !status.stale => status,
            other => {
                return Ok(Some(
                    other.map_or_else(|why| why.to_string(), |_| "there is no controller majority".into()),
                ));
            }
        };
        for part in &status.parts {
            let folder = self.folder_of(&part.name).filter(|_| own_parts);
            let holder = folder.map_or(Ok(None), |folder| lock::holder(folder, &part.name))?;
            if let Some(folder) = folder.filter(|_| holder.is_none()) {
                let why = process::exit_reason(folder, &part.name);
                self.record().expect(Promise::Resumes, false, || format!("{} exited by itself: {why}", part.name));
                subcommand::output(subcommand::fatewire(folder.root()).args(["start", "--no-wait", &part.name]))?;
            }
            if part.state != PartHealth::Live
                || holder.is_some_and(|pid| pid.as_raw_nonzero().get().unsigned_abs() != part.pid)
            {
                return Ok(Some(format!("{} has not rejoined", part.name)));
            }
        }
        self.check_hosts(&status);
        let mut regions = status.regions.iter().chain(&status.volumes).filter(|it| it.name.starts_with(&self.prefix));
        let short = regions.find(|it| matches!(it.state, RegionHealth::Degraded | RegionHealth::Unavailable));
        let rebuilding = status.racks.iter().any(|rack| !rack.serving || rack.degraded_groups > 0);
        Ok(short.map(|it| format!("{}: {:?}", it.name, it.cause)).or(rebuilding.then(|| "a group is degraded".into())))
    }

    /// Checks that every region and volume that the rack calls healthy has its copies on separate hosts.
    fn check_hosts(&self, status: &Status) {
        for (promise, regions) in
            [(Promise::WritesSurvive, &status.regions), (Promise::FlushesSurvive, &status.volumes)]
        {
            for region in regions.iter().filter(|region| region.state == RegionHealth::Healthy) {
                let blades = hosts::colocated(status, region);
                let complaint = || format!("{} is called healthy, and {blades:?} share a host", region.name);
                self.record().expect(promise, blades.is_none(), complaint);
            }
        }
    }

    /// Waits for the rack to become healthy, and returns whether it did. Call it with no fault in force, because a
    /// timeout counts as a violation.
    pub fn await_health(&self, own_parts: bool) -> anyhow::Result<bool> {
        let (mut controller, start) = (self.controller()?, Instant::now());
        let problem = loop {
            match self.problem(&mut controller, own_parts)? {
                Some(_) if start.elapsed() < RECOVERY => std::thread::sleep(Duration::from_millis(50)),
                problem => break problem,
            }
        };
        let complaint = || format!("{RECOVERY:?} after the last fault, {}", problem.clone().unwrap_or_default());
        self.record().expect(Promise::Resumes, problem.is_none(), complaint);
        Ok(problem.is_none())
    }

    /// Runs `fatewire scrub`, and counts a failure as a violation of `promise`.
    pub fn scrub(&self, promise: Promise) {
        let result = subcommand::output(subcommand::fatewire(self.config.folder.root()).args([
            "scrub",
            "--rack",
            &self.rack.to_string(),
        ]));
        self.record().expect(promise, result.is_ok(), || format!("the scrub failed: {:#}", result.unwrap_err()));
    }

    /// Describes the running tasks, with the reason that each gives for waiting.
    fn running_tasks(&self) -> String {
        let status = subcommand::output(self.fatewire().args(["status", "--json"])).ok();
        let status: Status = status.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default();
        let running = status.tasks.into_iter().filter(|task| task.state == TaskHealth::Running);
        format!("{:?}", running.map(|task| (task.name, task.pid, task.waiting)).collect::<Vec<_>>())
    }

    /// Ends the run: waits for the rack to recover, stops the clients, reads every page back, and scrubs.
    pub fn finish(&self, workers: Vec<JoinHandle<()>>, own_parts: bool) -> anyhow::Result<()> {
        self.say("waiting for the rack to heal, and reading everything back");
        self.await_health(own_parts)?;
        self.closing.store(true, Relaxed);
        let (start, healed) = (Instant::now(), now());
        while start.elapsed() < RECOVERY && !workers.iter().all(JoinHandle::is_finished) {
            std::thread::sleep(Duration::from_millis(20));
        }
        for worker in &workers {
            let kind = worker.thread().name().unwrap_or_default();
            let complaint = || format!("one of the {kind} still waits; running: {}", self.running_tasks());
            self.record().expect(Promise::Resumes, worker.is_finished(), complaint);
        }
        // A request may wait until its deadline only while the rack is unhealthy.
        let stuck = |op: &&Op| op.end != NEVER && op.end > op.start.max(healed) + super::nanos(HEALED_ANSWER);
        let stuck = self.record().ops.iter().find(stuck).copied();
        self.record().expect(Promise::Resumes, stuck.is_none(), || format!("the rack was whole, and {stuck:?} waited"));
        // A crash just before the end may yet taint a region, so the read-back starts again if one breaks.
        let mut controller = self.controller()?;
        let start = Instant::now();
        let result = loop {
            if let Ok(status) = controller.status(&[self.rack], false) {
                self.repair_regions(&mut controller, &status);
            }
            match worker::read_back(self, library::open, (0..self.regions.len()).collect()) {
                Err(_) if start.elapsed() < RECOVERY => std::thread::sleep(Duration::from_millis(200)),
                result => break result,
            }
        };
        self.record()
            .expect(Promise::Resumes, result.is_ok(), || format!("the read-back failed: {}", result.unwrap_err()));
        self.scrub(Promise::WritesSurvive);
        Ok(())
    }
}
