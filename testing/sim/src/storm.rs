//! Generates a whole run, called a storm, from one seed: a random rack, random clients and random faults, followed by
//! recovery.
//!
//! Each seed uses only some kinds of fault, so that common combinations do not crowd out rare ones. Many faults wait
//! for a particular message and then hit its sender or receiver. A step of the protocol lasts only microseconds, so a
//! fault at a random time would seldom fall inside one.

use crate::client::Verb;
use crate::rig::{READER, TRIPLE, TRIPLE_VOLUME};
use crate::world::Latency;
use crate::{Fault, Layout, MILLISECOND, PartIndex, Report, Rig, SECOND, Shape, TaskSpec, log_uniform};
use fatewire_check::oracle::Class;
use fatewire_check::record::{Nanos, RegionIndex};
use fatewire_wire::Timing;
use fatewire_wire::command::{Command, Destination};
use fatewire_wire::view::{Detect, PartKind, TableSizes};
use fatewire_wire::{PipelineId, view::GroupRow};
use rand::prelude::*;
use std::time::Duration;

/// The names of the messages that can trigger a fault.
const TRIGGERS: [&str; 31] = [
    "Write",
    "Write",
    "Applied",
    "Data",
    "Reply",
    "Sync",
    "Synced",
    "Hold",
    "Held",
    "Declare",
    "Update",
    "Notice",
    "Promote",
    "Report",
    "Claim",
    "Open",
    "Opened",
    "Tail",
    "Adopt",
    "Stamp",
    "Begin",
    "Build",
    "Free",
    "Done",
    "Export",
    "Patch",
    "Import",
    "FinishRebuild",
    "ChangeGroup",
    "Join",
    "Survey",
];

const QUICK: Detect = timeouts(40, 300, 1200);
const PATIENT: Detect = timeouts(1500, 5000, 20_000);

/// Builds a class's timeouts from milliseconds.
pub const fn timeouts(heartbeat: u64, silence: u64, last_copy_grace: u64) -> Detect {
    Detect {
        heartbeat: Duration::from_millis(heartbeat),
        silence: Duration::from_millis(silence),
        last_copy_grace: Duration::from_millis(last_copy_grace),
    }
}

/// The kinds of fault or disturbance from which a storm chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Incident {
    Crash,
    CrashSwitch,
    CrashPair,
    PowerLoss,
    Blackout,
    Pause,
    Isolate,
    Cut,
    Partition,
    /// Frames to or from one host are delayed.
    Slow,
    Reset,
    Election,
    DamageDisk,
    Operator,
    CrashTask,
    Churn,
    /// The classes' timeouts change while they are in use.
    Timeouts,
    /// A switch is started on a spare machine, whether or not its old process has ended.
    Replace,
    /// All the parts of one host lose power or reboot.
    HostDown,
    /// One host is cut off from another, or from all others.
    HostCut,
}

const ALL: [Incident; 20] = {
    use Incident::*;
    [
        Crash,
        Crash,
        CrashSwitch,
        CrashSwitch,
        CrashPair,
        PowerLoss,
        Blackout,
        Pause,
        Isolate,
        Cut,
        Partition,
        Slow,
        Reset,
        Election,
        DamageDisk,
        Operator,
        CrashTask,
        Churn,
        Timeouts,
        Replace,
    ]
};

/// The kind of rack and faults on which a seed concentrates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Theme {
    Anything,
    /// Faults hit only the switch and the few blades of this kind, in quick succession.
    Blades(PartKind),
    /// The rack has more tasks and regions than fit in the switch's tables.
    Crowd,
}

const THEMES: [Theme; 4] =
    [Theme::Anything, Theme::Blades(PartKind::Memory), Theme::Blades(PartKind::Storage), Theme::Crowd];

struct Storm {
    rig: Rig,
    random: SmallRng,
    regions: Vec<RegionIndex>,
    theme: Theme,
    /// The active faults, each with the time at which to lift it.
    faults: Vec<(Nanos, Fault)>,
}

/// Runs one seed. Every fourth seed has so many tasks and regions that the tables fill up, and in every third seed the
/// parts share hosts.
pub fn storm(seed: u64) -> Report {
    storm_with(seed, false, false)
}

/// Like [`storm`], with as many disk-memory blades as others, which hold every class's second copies.
pub fn storm_on_disks(seed: u64) -> Report {
    storm_with(seed, true, false)
}

/// Like [`storm`], where blades push their chunks to each other, and many faults strike during a copy of a large region. Every
/// fifth seed has disk-memory blades, and half of the seeds compress their pages.
pub fn storm_on_copies(seed: u64) -> Report {
    storm_with(seed, seed.is_multiple_of(5), true)
}

fn storm_with(seed: u64, has_disk_memory: bool, pushes: bool) -> Report {
    let mut random = SmallRng::seed_from_u64(seed);
    let theme = THEMES[usize::try_from(seed % if pushes { 2 } else { 4 }).expect("below four")];
    let mut shape = Shape { pushes, compress: pushes && seed % 4 > 1, ..shape(&mut random, theme) };
    shape.memory += usize::from(pushes);
    if seed % 3 == 2 {
        share_hosts(&mut random, &mut shape);
    }
    shape.disk_memory = if has_disk_memory { shape.memory } else { 0 };
    tracing::info!("{theme:?} on {shape:?}");
    let mut storm =
        Storm { rig: Rig::new(shape, random.random()), random, regions: Vec::new(), theme, faults: Vec::new() };
    storm.populate();
    storm.run_incidents();
    storm.rig.finish()
}

fn shape(random: &mut SmallRng, theme: Theme) -> Shape {
    let crowded = theme == Theme::Crowd;
    let ms = Duration::from_millis;
    let usual = Shape::default();
    let full = TableSizes { tasks: random.random_range(8..24), mappings: random.random_range(16..48), ..usual.tables };
    Shape {
        controllers: *[1, 3, 3, 3, 3, 3, 3, 5].choose(random).expect("not empty"),
        processors: random.random_range(2..=3),
        memory: random.random_range(2..=4) + usize::from(crowded),
        storage: match theme {
            Theme::Blades(PartKind::Storage) => random.random_range(2..=3),
            Theme::Blades(_) => 0,
            Theme::Anything | Theme::Crowd => *[0, 2, 3].choose(random).expect("not empty"),
        },
        disk_memory: 0,
        layout: Layout::PartPerHost,
        pipelines: random.random_range(1..=3),
        tables: if crowded { full } else { usual.tables },
        timing: Timing { round_trip: ms(*[0, 2, 8].choose(random).expect("not empty")) },
        detect: if random.random_ratio(1, 5) { usual.detect } else { QUICK },
        rebuild_rate: if random.random() { usual.rebuild_rate } else { 1 << 20 },
        fixed_addresses: random.random(),
        eager_balancing: random.random(),
        pushes: false,
        compress: false,
    }
}

/// Puts the parts on a few hosts, with enough blades that a copy can be rebuilt on the same host as its mirror.
fn share_hosts(random: &mut SmallRng, shape: &mut Shape) {
    let hosts = *[2, 2, 3].choose(random).expect("not empty");
    shape.layout = if random.random() { Layout::Mixed(hosts) } else { Layout::Dedicated(hosts) };
    shape.memory = random.random_range(hosts + 1..=hosts + 2);
    if shape.storage > 0 {
        shape.storage = random.random_range(hosts + 1..=hosts + 2);
    }
}

impl Storm {
    fn crowded(&self) -> bool {
        self.theme == Theme::Crowd
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among.choose(&mut self.random).expect("there is something to pick").clone()
    }

    fn span(&mut self, least: Nanos, most: Nanos) -> Nanos {
        log_uniform(&mut self.random, least, most)
    }

    fn populate(&mut self) {
        let (regions, tasks) = if self.crowded() { (4..10, 10..30) } else { (1..4, 2..6) };
        for index in 0..self.random.random_range(regions) {
            self.add_region(index == 0);
        }
        for _ in 0..self.random.random_range(tasks) {
            self.add_task();
        }
        self.rig.require("the first tasks", |rig| (0..rig.tasks.len()).all(|task| rig.task_idle(task)));
        for _ in 0..if self.crowded() { 8 } else { 2 } {
            self.rig.burst(4);
            self.rig.run_for(MILLISECOND);
        }
        for part in self.rig.parts(PartKind::Storage) {
            self.rig.back_up(part);
        }
    }

    fn add_region(&mut self, first: bool) {
        let durable = self.rig.shape.storage > 0
            && (first || self.theme == Theme::Blades(PartKind::Storage) || self.random.random_ratio(1, 4));
        let class = match self.crowded() {
            true => self.pick(&[Class::TAINTED, Class::TAINTED, TRIPLE, Class::MIRRORED, Class::UNMIRRORED]),
            false => self.pick(&[Class::MIRRORED, Class::MIRRORED, Class::MIRRORED, Class::TAINTED, TRIPLE]),
        };
        let class = match class {
            TRIPLE if durable => TRIPLE_VOLUME,
            Class::TAINTED if durable => Class::PROCESS,
            other => other,
        };
        // A rebuild takes several chunks only if many pages hold data.
        let large = !self.crowded() && self.random.random_ratio(if self.rig.shape.pushes { 8 } else { 1 }, 12);
        let (count, spread) =
            (if large { 150 } else { self.random.random_range(1..5) }, self.random.random_ratio(1, 4));
        let stride = if spread { 1 << 20 } else { self.pick(&[1, 1, 3]) };
        let mut pages: Vec<_> = (0..count).map(|page| page * if large { 1 } else { stride }).collect();
        pages.shuffle(&mut self.random);
        let created = self.rig.create(class, pages.clone(), |spec| (spec.durable, spec.spread) = (durable, spread));
        // A class may ask for more copies than the rack has blades.
        let Some(region) = created else { return self.add_region(first) };
        self.regions.push(region);
        if large {
            let filler = self.rig.start_task(TaskSpec::on(self.rig.part("proc0"), &[region]));
            for page in pages {
                self.rig.request(filler, Verb::Write, region, page);
            }
        }
    }

    fn add_task(&mut self) {
        let processor = self.pick(&self.rig.parts(PartKind::Processor));
        if !self.rig.world.is_alive(self.rig.parts[processor].process) {
            return;
        }
        let class = match self.crowded() || self.random.random_ratio(1, 3) {
            true => self.pick(&[&Class::BUILT_IN[..], &[READER]].concat()),
            false => self.pick(&[Class::MIRRORED, Class::INDEPENDENT]),
        };
        let count = self.random.random_range(1..=3);
        let spec = TaskSpec {
            processor,
            class,
            group: self.random.random_ratio(1, 5).then(|| format!("g{}", self.random.random_range(0..3))),
            program: self.random.random_ratio(1, 4),
            maps: self.regions.choose_multiple(&mut self.random, count).copied().collect(),
            depth: self.random.random_range(1..=6),
            trickle: self
                .random
                .random_ratio(1, if self.crowded() { 8 } else { 2 })
                .then(|| self.span(30 * MILLISECOND, SECOND)),
        };
        self.rig.start_task(spec);
    }

    /// Starts a short job that reads one taintable region and writes another, as the steps of a build do.
    fn add_job(&mut self) {
        let mut regions = self.regions.clone();
        regions.retain(|region| self.rig.history.borrow().record.regions[*region].class.taintable);
        let processor = self.pick(&self.rig.parts(PartKind::Processor));
        let Some(maps) = regions.choose_multiple_array::<_, 2>(&mut self.random) else { return };
        if !self.rig.world.is_alive(self.rig.parts[processor].process) {
            return;
        }
        let (class, program) = (self.pick(&[Class::TAINTED, Class::MIRRORED, READER]), self.random.random());
        let job = self.rig.start_task(TaskSpec { class, program, depth: 1, ..TaskSpec::on(processor, &maps) });
        for (verb, region) in [Verb::Read, Verb::Write].into_iter().zip(maps) {
            let page = self.rig.history.borrow().pages[region][0];
            self.rig.request(job, verb, region, page);
        }
        let status = self.pick(&[0, 0, 0, 2]);
        self.rig.exit_task(job, status);
    }

    fn run_incidents(&mut self) {
        let latency = Latency {
            hop: self.span(20_000, 400_000),
            stall_chance: self.pick(&[0.0, 0.001, 0.02]),
            stall: self.span(MILLISECOND, 20 * MILLISECOND),
        };
        self.rig.world.set_latency(latency);
        self.rig.consensus.lag = self.span(MILLISECOND / 4, 40 * MILLISECOND);
        self.rig.burst_after_commit = self.pick(&[0, 2, 4, 8]);
        tracing::info!("STORM {latency:?}, commits within {} ns", self.rig.consensus.lag);

        let count = self.random.random_range(2..8);
        let mut kinds: Vec<_> = ALL.choose_multiple(&mut self.random, count).copied().collect();
        if self.crowded() {
            kinds.extend([Incident::CrashTask, Incident::Crash]);
        }
        if matches!(self.theme, Theme::Blades(_)) {
            kinds.extend([Incident::Crash, Incident::CrashSwitch, Incident::PowerLoss]);
        }
        if self.rig.shape.layout != Layout::PartPerHost {
            kinds.extend([Incident::HostDown, Incident::HostDown, Incident::HostCut]);
        }
        let longest = self.pick(&[100, 2500]) * MILLISECOND;
        for _ in 0..self.random.random_range(1..16) {
            let suspect = self.wait();
            let incident = self.pick(&kinds);
            if let Some(fault) = self.incident(incident, suspect) {
                self.inject(fault, longest);
            }
            if self.random.random_ratio(1, 3) {
                self.churn();
            }
            if self.crowded() {
                for _ in 0..self.random.random_range(0..3) {
                    self.add_job();
                }
            }
        }
        self.pass(self.faults.iter().map(|(until, _)| until.saturating_sub(self.rig.now())).max().unwrap_or(0), None);
    }

    fn inject(&mut self, fault: Fault, longest: Nanos) {
        self.rig.cover("faults");
        self.rig.inject(&fault);
        let until = self.rig.now() + self.span(4 * MILLISECOND, longest);
        self.faults.push((until, fault));
    }

    /// Briefly cuts the path from the switch to one part, so that the next fault happens while requests are half done.
    fn starve(&mut self) {
        let starved = if self.random.random_ratio(1, 3) {
            self.pick(&self.rig.parts(PartKind::Processor))
        } else {
            self.victim()
        };
        self.inject(Fault::Cut(vec![self.rig.active_switch()], vec![starved]), 200 * MILLISECOND);
        self.rig.burst(8);
        let pile_up = self.span(50_000, 3 * MILLISECOND);
        self.pass(pile_up, None);
    }

    /// Drains a memory blade, and runs under load until some step of a copy. Returns a part that has a hand in that step.
    fn catch_a_copy(&mut self) -> Option<PartIndex> {
        let blades = self.rig.parts(PartKind::Memory);
        let [drained, late] = [self.pick(&blades), self.pick(&blades)];
        self.inject(Fault::Drain(drained), 2500 * MILLISECOND);
        if self.random.random() {
            self.inject(Fault::Cut(blades, vec![late]), 2500 * MILLISECOND);
        }
        let mut ends = self.pass(300 * MILLISECOND, Some("Push"))?;
        self.rig.cover("faults during a push");
        for _ in 0..self.random.random_range(0..4) {
            self.rig.burst(8);
            let step = self.pick(&["Push", "Deliver {", "Delivered", "Export", "Import"]);
            ends = self.pass(5 * MILLISECOND, Some(step)).unwrap_or(ends);
        }
        self.rig.burst(8);
        let name = self.pick(&<[_; 2]>::from(ends));
        self.rig.parts.iter().position(|part| part.name == name)
    }

    /// Runs until it is time for the next incident. If a message triggered it, returns the sender or the receiver of
    /// that message.
    fn wait(&mut self) -> Option<PartIndex> {
        if self.rig.shape.pushes && self.random.random() {
            return self.catch_a_copy();
        }
        if self.random.random_ratio(1, 4) {
            self.starve();
            return None;
        }
        if self.random.random() {
            let (moment, limit) = (self.pick(&TRIGGERS), self.span(100 * MILLISECOND, 800 * MILLISECOND));
            self.rig.burst(4);
            let (sender, receiver) = self.pass(limit, Some(moment))?;
            tracing::info!("saw {moment} from {sender} to {receiver}");
            let (name, delay) =
                (self.pick(&[sender, receiver]), self.pick(&[0, 1, 3]) * self.rig.world.latency().hop / 2);
            self.pass(delay, None);
            return self.rig.parts.iter().position(|part| part.name == name);
        }
        let (quiet, busy) = (self.span(100_000, SECOND), self.span(10_000, 4 * self.rig.world.latency().hop));
        self.pass(quiet, None);
        self.rig.burst(8);
        self.pass(busy, None);
        None
    }

    /// Runs for `span`, and lifts faults as they fall due. If a message named `moment` is sent, stops early and returns
    /// its sender and its receiver.
    fn pass(&mut self, span: Nanos, moment: Option<&str>) -> Option<(String, String)> {
        let end = self.rig.now() + span;
        loop {
            let next = self.faults.iter().map(|(until, _)| *until).fold(end, Nanos::min).saturating_sub(self.rig.now());
            match moment {
                None => self.rig.run_for(next),
                Some(words) if let Some(seen) = self.rig.run_until_sent(next, words) => return Some(seen),
                Some(_) => {}
            }
            let now = self.rig.now();
            for (_, fault) in self.faults.extract_if(.., |(until, _)| *until <= now) {
                self.rig.lift(&fault);
            }
            if now >= end {
                return None;
            }
        }
    }

    fn victim(&mut self) -> PartIndex {
        let blades = [self.rig.parts(PartKind::Memory), self.rig.parts(PartKind::Storage)].concat();
        match self.random.random_range(0..10) {
            0..2 => self.rig.active_switch(),
            _ if let Theme::Blades(kind) = self.theme => self.pick(&self.rig.parts(kind)),
            2 => self.rig.leader(),
            3..7 => self.pick(&blades),
            _ => self.random.random_range(0..self.rig.parts.len()),
        }
    }

    fn incident(&mut self, incident: Incident, suspect: Option<PartIndex>) -> Option<Fault> {
        let (victim, switch) = (suspect.unwrap_or_else(|| self.victim()), self.rig.active_switch());
        let other = if victim != switch && self.random.random_ratio(3, 4) { switch } else { self.victim() };
        let (all, kind): (Vec<_>, _) = ((0..self.rig.parts.len()).collect(), self.rig.parts[victim].kind);
        Some(match incident {
            Incident::Crash => Fault::Crash(victim),
            Incident::CrashSwitch => Fault::Crash(switch),
            Incident::CrashPair => Fault::PowerLoss(vec![victim, other]),
            Incident::PowerLoss => Fault::PowerLoss(vec![victim]),
            Incident::Blackout if self.random.random() => Fault::PowerLoss(self.rig.parts(kind)),
            Incident::Blackout if kind == PartKind::Storage && self.random.random() => {
                Fault::PowerLoss([self.rig.parts(kind), vec![switch]].concat())
            }
            Incident::Blackout => Fault::PowerLoss(all),
            Incident::Pause if kind == PartKind::Processor && self.random.random() => Fault::PauseHost(victim),
            Incident::Pause if self.random.random_ratio(1, 6) => {
                Fault::PauseTask(self.random.random_range(0..self.rig.tasks.len()))
            }
            Incident::Pause => Fault::Pause(victim),
            Incident::Isolate => {
                let others = if self.random.random() { all } else { self.rig.parts(self.rig.parts[other].kind) };
                let one = vec![victim];
                self.pick(&[
                    Fault::Split(one.clone(), others.clone()),
                    Fault::Cut(one.clone(), others.clone()),
                    Fault::Cut(others, one),
                ])
            }
            Incident::Cut => {
                let (a, b) = (vec![victim], vec![other]);
                self.pick(&[Fault::Split(a.clone(), b.clone()), Fault::Cut(a.clone(), b.clone()), Fault::Cut(b, a)])
            }
            Incident::Partition => {
                let (inside, outside) = all.into_iter().partition(|part| *part == victim || self.random.random());
                Fault::Split(inside, outside)
            }
            Incident::Slow => {
                let host = self.rig.host_of(if self.random.random() { switch } else { victim });
                let mut others = if self.random.random_ratio(3, 4) { all } else { self.rig.host_of(other) };
                others.retain(|part| !host.contains(part));
                let delay = self.span(5 * MILLISECOND, 300 * MILLISECOND);
                self.rig.cover("slow links");
                self.pick(&[Fault::Slow(host.clone(), others.clone(), delay), Fault::Slow(others, host, delay)])
            }
            Incident::Reset => self.pick(&[Fault::Reset(victim, other), Fault::ResetPageLinks(victim, other)]),
            Incident::HostDown => return self.take_host_down(victim),
            Incident::HostCut => {
                let host = self.rig.host_of(victim);
                let mut others = if self.random.random() { all } else { self.rig.host_of(other) };
                others.retain(|part| !host.contains(part));
                self.pick(&[
                    Fault::Split(host.clone(), others.clone()),
                    Fault::Cut(host.clone(), others.clone()),
                    Fault::Cut(others, host),
                ])
            }
            Incident::Election => Fault::Election,
            Incident::DamageDisk => return self.damage_disk(),
            Incident::Operator if kind == PartKind::Controller || self.random.random_ratio(1, 3) => {
                return self.move_group();
            }
            Incident::Operator => self.pick(&[Fault::Drain(victim), Fault::DeclareDead(victim)]),
            Incident::CrashTask => {
                self.rig.crash_task(self.random.random_range(0..self.rig.tasks.len()));
                return None;
            }
            Incident::Churn => {
                for _ in 0..3 {
                    self.churn();
                }
                return None;
            }
            Incident::Replace => {
                let switch = self.pick(&self.rig.parts(PartKind::Switch));
                return self.rig.parts[switch].replaced.is_none().then_some(Fault::Replace(switch));
            }
            Incident::Timeouts => {
                let span = self.span(10 * MILLISECOND, 3 * SECOND);
                self.rig.cover("changes of timeouts");
                self.rig.order_timeouts(PATIENT);
                self.pass(span, None);
                let timeouts = self.pick(&[QUICK, Detect::default()]);
                self.rig.order_timeouts(timeouts);
                return None;
            }
        })
    }

    /// Returns a fault that takes down the host of `victim`. One time in three, it instead keeps the host down until
    /// even its volumes have been rebuilt elsewhere, so that later faults hit the copies as they move back.
    fn take_host_down(&mut self, victim: PartIndex) -> Option<Fault> {
        let host = self.rig.host_of(victim);
        let fault = self.pick(&[Fault::PowerLoss(host.clone()), Fault::Reboot(host)]);
        self.rig.cover("hosts taken down");
        if self.random.random_ratio(2, 3) {
            return Some(fault);
        }
        self.rig.inject(&fault);
        self.pass(7 * SECOND, None);
        self.rig.lift(&fault);
        None
    }

    /// Chooses a fault for a disk. No volume can survive the loss of its only good copy, so data on a disk is destroyed
    /// at most once in a run, and only while every volume has all its copies.
    fn damage_disk(&mut self) -> Option<Fault> {
        let (rig, blades) = (&self.rig, self.rig.parts(PartKind::Storage));
        let safe = |row: &GroupRow| row.floor.is_none() || (row.replicas > 1 && rig.is_whole(row));
        let (count, last) = rig.observer.storage_faults;
        let calm =
            blades.iter().all(|blade| rig.parts[*blade].faults == 0) && (count == 0 || rig.now() > last + SECOND);
        let blade = *blades.choose(&mut self.random)?;
        if rig.observer.disk_damaged || !calm || !rig.consensus.is_quiet() || !rig.view().groups.values().all(safe) {
            return Some(Fault::DiskFails(blade));
        }
        Some(self.pick(&[Fault::Wipe(blade), Fault::OldDisk(blade), Fault::OldDisk(blade), Fault::Rot(blade)]))
    }

    fn move_group(&mut self) -> Option<Fault> {
        let (&group, row) = self.rig.view().groups.iter().choose(&mut self.random)?;
        let from = &self.rig.view().parts[&row.members.choose(&mut self.random)?.part];
        let to = self.rig.parts[*self.rig.parts(from.kind).choose(&mut self.random)?].name.clone();
        let pipeline = Destination::Pipeline(PipelineId(self.random.random_range(0..self.rig.shape.pipelines)));
        let to = self.pick(&[Destination::Blade { from: from.name.clone(), to }, pipeline]);
        self.rig.consensus.order(Command::Move { group, to });
        None
    }

    /// Takes one random action of a tenant: ends a task, maps or unmaps a region, repairs a broken region, or starts a
    /// task.
    fn churn(&mut self) {
        let (task, region) = (self.random.random_range(0..self.rig.tasks.len()), self.pick(&self.regions.clone()));
        match self.random.random_range(0..8) {
            0 => self.rig.exit_task(task, self.random.random_range(0..2)),
            1..3 => self.rig.toggle(task, region),
            3..5 => {
                if let Some(remedy) = self.rig.remedy(region) {
                    self.rig.consensus.order(remedy);
                }
            }
            _ => self.add_task(),
        }
    }
}
