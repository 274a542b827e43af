//! Generates the load. Each thread runs one task after another, and records the task's requests and their answers.

use super::trial::{OPERATIONS_MAX, PAGES, Trial};
use super::{library, nanos, nbd, now, pool, program};
use fatewire_check::oracle::Class;
use fatewire_check::record::{Action, Mapping, NEVER, Nanos, Op, Outcome, Region, RegionIndex, Span, Task, TaskIndex};
use fatewire_sys::priority::CoreWaits;
use rand::prelude::*;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Pages of each region that take most of the requests, so that clients race.
const HOT_PAGES: u64 = 6;

/// The most requests that a task has in flight.
const BATCH_MAX: u32 = 8;

/// The description of a task that is about to be opened.
pub struct TaskSpec {
    pub index: TaskIndex,
    pub name: String,
    pub processor: String,
    pub class: Class,
    pub group: Option<String>,
    pub maps: Vec<RegionIndex>,
}

impl TaskSpec {
    /// The options with which `export` and `run` make this task.
    pub fn arguments(&self) -> Vec<&str> {
        let group = self.group.iter().flat_map(|group| ["--group", group]);
        ["--name", &self.name, "--on", &self.processor, "--fate", self.class.name].into_iter().chain(group).collect()
    }

    /// Returns the index of `region` among the task's mappings.
    pub fn slot(&self, region: RegionIndex) -> usize {
        self.maps.iter().position(|mapped| *mapped == region).expect("a task uses only what it maps")
    }
}

/// The error that means that the task received its failure notice, at this time.
pub struct Noticed(pub Nanos);

/// One way for a task to reach its pages.
pub trait TaskClient {
    /// Makes these requests, and fills in how each ended.
    fn perform(&mut self, ops: &mut [Op]) -> Result<(), Noticed>;
    /// Waits, while listening for a notice.
    fn rest(&mut self, span: Duration) -> Result<(), Noticed>;
    /// Ends the task with this status, and says whether that is known to have been committed.
    fn close(self: Box<Self>, status: u8) -> bool;
    /// Ends the task without closing it, so that the rack sees a crash.
    fn crash(self: Box<Self>);
}

/// Opens a task, or says why not.
pub type Open = for<'a> fn(&'a Trial, &'a TaskSpec) -> Result<Box<dyn TaskClient + 'a>, String>;

#[derive(Clone, Copy)]
struct Kind {
    name: &'static str,
    open: Open,
    threads: usize,
    /// Whether the task has a private region, as tasks under `run` do.
    private: bool,
    maps_max: usize,
    /// The exit statuses from which a task picks one at random.
    statuses: &'static [u8],
}

const LIBRARY: Kind =
    Kind { name: "library tasks", open: library::open, threads: 8, private: false, maps_max: 3, statuses: &[0, 0, 3] };
const EXPORT: Kind = Kind { name: "NBD exports", open: nbd::open, threads: 2, statuses: &[0], ..LIBRARY };
const PROGRAM: Kind = Kind { name: "programs", open: program::open, threads: 2, private: true, maps_max: 2, ..LIBRARY };

/// Starts every kind of client that this user can run here.
pub fn start(trial: &Arc<Trial>) -> anyhow::Result<Vec<JoinHandle<()>>> {
    let programs = match program::obstacles(trial) {
        (Some(why), _) if trial.is_only_pool => anyhow::bail!("cannot start the pool's programs: {why}"),
        (None, _) if trial.is_only_pool => Kind { threads: pool::PROGRAMS, maps_max: 0, ..PROGRAM },
        (Some(why), _) => {
            trial.say(&format!("going without `run` clients: {why}"));
            Kind { threads: 0, ..PROGRAM }
        }
        (None, Some(why)) => {
            trial.say(&format!("going without mapped files: {why}"));
            Kind { maps_max: 0, ..PROGRAM }
        }
        (None, None) => PROGRAM,
    };
    let others = [LIBRARY, EXPORT].into_iter().filter(|_| !trial.is_only_pool);
    let kinds: Vec<_> = others.chain([programs]).flat_map(|kind| vec![kind; kind.threads]).collect();
    let pace = Duration::from_secs(trial.seconds.into()) * u32::try_from(kinds.len()).expect("a few") / OPERATIONS_MAX;
    let spawn = |(number, kind): (u64, Kind)| {
        let (trial, mut random) = (trial.clone(), StdRng::seed_from_u64(trial.seed ^ number << 48));
        let work = move || {
            while !trial.closing.load(Relaxed) {
                run_task(&trial, kind, pace, &mut random);
            }
        };
        std::thread::Builder::new().name(kind.name.into()).spawn(work).expect("there is room for a dozen threads")
    };
    Ok((1..).zip(kinds).map(spawn).collect())
}

/// Puts a task into the record, before it asks to be admitted.
fn register(trial: &Trial, mut spec: TaskSpec, private: bool) -> TaskSpec {
    let (mut record, start) = (trial.record(), now());
    spec.index = record.tasks.len();
    spec.name = format!("{}-t{}", trial.prefix, spec.index);
    let private = private.then(|| {
        record.regions.push(Region::new(spec.name.clone(), spec.class, false));
        record.regions.len() - 1
    });
    let mapping = |region| Mapping { region, attached: Span::open(start), detached: Span::NEVER };
    let mappings = spec.maps.iter().copied().chain(private).map(mapping).collect();
    let task = Task::new(spec.name.clone(), spec.processor.clone(), spec.class, start);
    record.tasks.push(Task { group: spec.group.clone(), private, mappings, ..task });
    spec
}

fn note(trial: &Trial, spec: &TaskSpec, change: impl FnOnce(&mut Task, Nanos)) {
    let now = now();
    change(&mut trial.record().tasks[spec.index], now);
}

fn admit<'a>(trial: &'a Trial, spec: &'a TaskSpec, open: Open) -> Result<Box<dyn TaskClient + 'a>, String> {
    let client = open(trial, spec)?;
    note(trial, spec, |task, now| {
        task.admitted.end = now;
        for mapping in task.mappings.iter_mut() {
            mapping.attached.end = now;
        }
    });
    Ok(client)
}

fn close(trial: &Trial, spec: &TaskSpec, client: Box<dyn TaskClient + '_>, status: u8) {
    note(trial, spec, |task, now| task.exit(status.into(), now));
    let is_clean = trial.record().tasks[spec.index].crashed == NEVER;
    if !is_clean {
        trial.count("tasks that failed by their status");
    }
    if client.close(status) && is_clean {
        note(trial, spec, |task, now| task.closed.end = now);
    }
}

/// Runs one random task from its admission to its end. `pace` is the minimum average time for each operation.
fn run_task(trial: &Trial, kind: Kind, pace: Duration, random: &mut StdRng) {
    let maps = random.random_range(kind.maps_max.min(1)..=kind.maps_max);
    let spec = TaskSpec {
        index: 0,
        name: String::new(),
        processor: trial.processors.choose(random).expect("there is one").clone(),
        class: *[&Class::BUILT_IN[..], &[Class::MIRRORED, Class::INDEPENDENT]]
            .concat()
            .choose(random)
            .expect("not empty"),
        group: random.random_ratio(1, 5).then(|| format!("{}-g{}", trial.prefix, random.random_range(0..2))),
        maps: (0..trial.regions.len()).choose_multiple(random, maps),
    };
    let spec = register(trial, spec, kind.private);
    let Ok(mut client) = admit(trial, &spec, kind.open) else {
        trial.count("tasks refused");
        return std::thread::sleep(Duration::from_millis(200));
    };
    trial.count(kind.name);
    let end = Instant::now() + Duration::from_millis(random.random_range(500..20_000));
    // A task starts to use its mappings one by one, so that the classes that depend on mapped regions and on touched
    // regions behave differently.
    let (mut used, mut unflushed) = (spec.maps.len().min(1), BTreeSet::new());
    let mut core_waits = CoreWaits::of_this_thread();
    while Instant::now() < end && !trial.closing.load(Relaxed) {
        core_waits.take();
        used = spec.maps.len().min(used + usize::from(random.random_ratio(1, 1000)));
        let count = if used == 0 { 0 } else { random.random_range(1..=BATCH_MAX) };
        let ops = (0..count).map(|_| request(trial, &spec, spec.maps[random.random_range(0..used)], random)).collect();
        let pause = Duration::from_micros(random.random_range(0..2000)).max(pace * count * 2);
        if let Err(Noticed(at)) = perform(trial, &mut *client, ops, &mut unflushed).and_then(|_| client.rest(pause)) {
            let core_wait = nanos(core_waits.take());
            return note(trial, &spec, |task, _| (task.noticed, task.core_wait) = (at, core_wait));
        }
    }
    if trial.closing.load(Relaxed) || random.random_ratio(2, 3) {
        close(trial, &spec, client, *kind.statuses.choose(random).expect("not empty"));
    } else {
        trial.count("tasks crashed");
        note(trial, &spec, |task, now| task.crashed = now);
        client.crash();
    }
}

fn request(trial: &Trial, spec: &TaskSpec, region: RegionIndex, random: &mut StdRng) -> Op {
    let pages = if random.random_ratio(2, 3) { HOT_PAGES } else { PAGES };
    // Some tasks only read a region, so that not every failure taints it.
    let action = match ((spec.index + region) % 3, random.random_range(0..100)) {
        (0, _) | (_, 0..50) => Action::Read(0),
        (_, 50..54) => Action::Discard,
        (_, 54..57) if trial.regions[region].durable => Action::Flush,
        _ => Action::Write(trial.fresh_value()),
    };
    Op::begin(spec.index, region, random.random_range(0..pages), action, 0)
}

/// Makes a batch of requests, and says whether all were acknowledged. They are in the record before they leave.
///
/// A flush covers a whole volume, but it is recorded only for the pages that this task has changed since its previous
/// flush.
fn perform(
    trial: &Trial,
    client: &mut dyn TaskClient,
    mut ops: Vec<Op>,
    unflushed: &mut BTreeSet<(RegionIndex, u64)>,
) -> Result<bool, Noticed> {
    let mut record = trial.record();
    let (first, start) = (record.ops.len(), now());
    for op in ops.iter_mut() {
        (op.start, op.pending) = (start, start);
    }
    record.ops.extend_from_slice(&ops);
    drop(record);
    let result = client.perform(&mut ops);

    let mut record = trial.record();
    record.ops[first..][..ops.len()].copy_from_slice(&ops);
    for flush in ops.iter().filter(|op| op.action == Action::Flush) {
        let covered = unflushed.extract_if(.., |(region, _)| *region == flush.region);
        record.ops.extend(covered.map(|(_, page)| Op { page, ..*flush }));
    }
    let changes = ops.iter().filter(|op| matches!(op.action, Action::Write(_) | Action::Discard));
    unflushed.extend(changes.filter(|op| trial.regions[op.region].durable).map(|op| (op.region, op.page)));
    result.map(|()| ops.iter().all(|op| op.outcome == Outcome::Done))
}

/// Has a new task read every page of these regions, and then write one of each.
pub fn read_back(trial: &Trial, open: Open, maps: Vec<RegionIndex>) -> Result<(), String> {
    let processor = trial.processors[0].clone();
    let spec = TaskSpec { index: 0, name: String::new(), processor, class: Class::INDEPENDENT, group: None, maps };
    let spec = register(trial, spec, false);
    let mut client = admit(trial, &spec, open)?;
    let mut unserved = None;
    for &region in &spec.maps {
        let reads = (0..PAGES).map(|page| Op::begin(spec.index, region, page, Action::Read(0), 0)).collect();
        for ops in [reads, vec![Op::begin(spec.index, region, 0, Action::Write(trial.fresh_value()), 0)]] {
            match perform(trial, &mut *client, ops, &mut BTreeSet::new()) {
                Ok(served) => unserved = unserved.or((!served).then_some(region)),
                Err(Noticed(at)) => {
                    note(trial, &spec, |task, _| task.noticed = at);
                    return Err(format!("{} failed", spec.name));
                }
            }
        }
    }
    close(trial, &spec, client, 0);
    unserved.map_or(Ok(()), |region| Err(format!("{} gave an error", trial.regions[region].name)))
}
