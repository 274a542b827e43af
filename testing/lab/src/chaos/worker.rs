//! The load: threads that each run one task after another, and write down what each asked and was told.

use super::scene::{OPERATIONS_MAX, PAGES, Scene};
use super::{library, nanos, nbd, now, program};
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

/// A task to open.
pub struct Wish {
    pub index: TaskIndex,
    pub name: String,
    pub processor: String,
    pub class: Class,
    pub group: Option<String>,
    pub maps: Vec<RegionIndex>,
}

impl Wish {
    /// The options with which `export` and `run` make this task.
    pub fn arguments(&self) -> Vec<&str> {
        let group = self.group.iter().flat_map(|group| ["--group", group]);
        ["--name", &self.name, "--on", &self.processor, "--fate", self.class.name].into_iter().chain(group).collect()
    }

    /// A region's place among the task's mappings.
    pub fn slot(&self, region: RegionIndex) -> usize {
        self.maps.iter().position(|mapped| *mapped == region).expect("a task uses only what it maps")
    }
}

/// The task has had its failure notice, at this time.
pub struct Noticed(pub Nanos);

/// One way for a task to reach its pages.
pub trait Client {
    /// Makes these requests, and fills in how each ended.
    fn perform(&mut self, ops: &mut [Op]) -> Result<(), Noticed>;
    /// Waits, while listening for a notice.
    fn rest(&mut self, span: Duration) -> Result<(), Noticed>;
    /// Ends the task with this status, and says whether that is known to have been committed.
    fn close(self: Box<Self>, status: u8) -> bool;
    /// Ends the task without a word.
    fn crash(self: Box<Self>);
}

/// Opens a task, or says why not.
pub type Open = for<'a> fn(&'a Scene, &'a Wish) -> Result<Box<dyn Client + 'a>, String>;

#[derive(Clone, Copy)]
struct Kind {
    name: &'static str,
    open: Open,
    threads: usize,
    /// It is a `run` task, with a private region.
    private: bool,
    maps_max: usize,
    /// The exit statuses that it picks from.
    statuses: &'static [u8],
}

const LIBRARY: Kind =
    Kind { name: "library tasks", open: library::open, threads: 8, private: false, maps_max: 3, statuses: &[0, 0, 3] };
const EXPORT: Kind = Kind { name: "NBD exports", open: nbd::open, threads: 2, statuses: &[0], ..LIBRARY };
const PROGRAM: Kind = Kind { name: "programs", open: program::open, threads: 2, private: true, maps_max: 2, ..LIBRARY };

/// Starts every kind of client that this user can run here.
pub fn start(scene: &Arc<Scene>) -> Vec<JoinHandle<()>> {
    let programs = match program::obstacles(scene) {
        (Some(why), _) => {
            scene.say(&format!("going without `run` clients: {why}"));
            Kind { threads: 0, ..PROGRAM }
        }
        (None, Some(why)) => {
            scene.say(&format!("going without mapped files: {why}"));
            Kind { maps_max: 0, ..PROGRAM }
        }
        (None, None) => PROGRAM,
    };
    let kinds: Vec<_> = [LIBRARY, EXPORT, programs].into_iter().flat_map(|kind| vec![kind; kind.threads]).collect();
    let pace = Duration::from_secs(scene.seconds.into()) * u32::try_from(kinds.len()).expect("a few") / OPERATIONS_MAX;
    let spawn = |(number, kind): (u64, Kind)| {
        let (scene, mut random) = (scene.clone(), StdRng::seed_from_u64(scene.seed ^ number << 48));
        let work = move || {
            while !scene.closing.load(Relaxed) {
                live(&scene, kind, pace, &mut random);
            }
        };
        std::thread::Builder::new().name(kind.name.into()).spawn(work).expect("there is room for a dozen threads")
    };
    (1..).zip(kinds).map(spawn).collect()
}

/// Puts a task into the record, before it asks to be admitted.
fn enrol(scene: &Scene, mut wish: Wish, private: bool) -> Wish {
    let (mut record, start) = (scene.record(), now());
    wish.index = record.tasks.len();
    wish.name = format!("{}-t{}", scene.prefix, wish.index);
    let private = private.then(|| {
        record.regions.push(Region::new(wish.name.clone(), wish.class, false));
        record.regions.len() - 1
    });
    let mapping = |region| Mapping { region, attached: Span::open(start), detached: Span::NEVER };
    let mappings = wish.maps.iter().copied().chain(private).map(mapping).collect();
    let task = Task::new(wish.name.clone(), wish.processor.clone(), wish.class, start);
    record.tasks.push(Task { group: wish.group.clone(), private, mappings, ..task });
    wish
}

fn note(scene: &Scene, wish: &Wish, change: impl FnOnce(&mut Task, Nanos)) {
    let now = now();
    change(&mut scene.record().tasks[wish.index], now);
}

fn admit<'a>(scene: &'a Scene, wish: &'a Wish, open: Open) -> Result<Box<dyn Client + 'a>, String> {
    let client = open(scene, wish)?;
    note(scene, wish, |task, now| {
        task.admitted.end = now;
        task.mappings.iter_mut().for_each(|mapping| mapping.attached.end = now);
    });
    Ok(client)
}

fn close(scene: &Scene, wish: &Wish, client: Box<dyn Client + '_>, status: u8) {
    note(scene, wish, |task, now| task.exit(status.into(), now));
    let is_clean = scene.record().tasks[wish.index].crashed == NEVER;
    if !is_clean {
        scene.count("tasks that failed by their status");
    }
    if client.close(status) && is_clean {
        note(scene, wish, |task, now| task.closed.end = now);
    }
}

/// One task, from its admission to its end. `pace` is the least time for each operation.
fn live(scene: &Scene, kind: Kind, pace: Duration, random: &mut StdRng) {
    let maps = random.random_range(kind.maps_max.min(1)..=kind.maps_max);
    let wish = Wish {
        index: 0,
        name: String::new(),
        processor: scene.processors.choose(random).expect("there is one").clone(),
        class: *[&Class::BUILT_IN[..], &[Class::MIRRORED, Class::INDEPENDENT]]
            .concat()
            .choose(random)
            .expect("not empty"),
        group: random.random_ratio(1, 5).then(|| format!("{}-g{}", scene.prefix, random.random_range(0..2))),
        maps: (0..scene.regions.len()).choose_multiple(random, maps),
    };
    let wish = enrol(scene, wish, kind.private);
    let Ok(mut client) = admit(scene, &wish, kind.open) else {
        scene.count("tasks refused");
        return std::thread::sleep(Duration::from_millis(200));
    };
    scene.count(kind.name);
    let end = Instant::now() + Duration::from_millis(random.random_range(500..20_000));
    // A task leaves some of its mappings untouched for a while, so that mapping and touching differ.
    let (mut used, mut unflushed) = (wish.maps.len().min(1), BTreeSet::new());
    let mut core_waits = CoreWaits::of_this_thread();
    while Instant::now() < end && !scene.closing.load(Relaxed) {
        core_waits.take();
        used = wish.maps.len().min(used + usize::from(random.random_ratio(1, 1000)));
        let count = if used == 0 { 0 } else { random.random_range(1..=BATCH_MAX) };
        let ops = (0..count).map(|_| request(scene, &wish, wish.maps[random.random_range(0..used)], random)).collect();
        let pause = Duration::from_micros(random.random_range(0..2000)).max(pace * count * 2);
        if let Err(Noticed(at)) = perform(scene, &mut *client, ops, &mut unflushed).and_then(|_| client.rest(pause)) {
            let core_wait = nanos(core_waits.take());
            return note(scene, &wish, |task, _| (task.noticed, task.core_wait) = (at, core_wait));
        }
    }
    if scene.closing.load(Relaxed) || random.random_ratio(2, 3) {
        close(scene, &wish, client, *kind.statuses.choose(random).expect("not empty"));
    } else {
        scene.count("tasks crashed");
        note(scene, &wish, |task, now| task.crashed = now);
        client.crash();
    }
}

fn request(scene: &Scene, wish: &Wish, region: RegionIndex, random: &mut StdRng) -> Op {
    let pages = if random.random_ratio(2, 3) { HOT_PAGES } else { PAGES };
    // Some tasks only read a region, so that not every failure taints it.
    let action = match ((wish.index + region) % 3, random.random_range(0..100)) {
        (0, _) | (_, 0..50) => Action::Read(0),
        (_, 50..54) => Action::Discard,
        (_, 54..57) if scene.regions[region].durable => Action::Flush,
        _ => Action::Write(scene.fresh_value()),
    };
    Op::begin(wish.index, region, random.random_range(0..pages), action, 0)
}

/// Makes a batch of requests, and says whether all were acknowledged. They are in the record before they leave.
///
/// A flush covers a whole volume. It is recorded for the pages that this task has changed since its last.
fn perform(
    scene: &Scene,
    client: &mut dyn Client,
    mut ops: Vec<Op>,
    unflushed: &mut BTreeSet<(RegionIndex, u64)>,
) -> Result<bool, Noticed> {
    let mut record = scene.record();
    let (first, start) = (record.ops.len(), now());
    ops.iter_mut().for_each(|op| (op.start, op.pending) = (start, start));
    record.ops.extend_from_slice(&ops);
    drop(record);
    let result = client.perform(&mut ops);

    let mut record = scene.record();
    record.ops[first..][..ops.len()].copy_from_slice(&ops);
    for flush in ops.iter().filter(|op| op.action == Action::Flush) {
        let covered = unflushed.extract_if(.., |(region, _)| *region == flush.region);
        record.ops.extend(covered.map(|(_, page)| Op { page, ..*flush }));
    }
    let changes = ops.iter().filter(|op| matches!(op.action, Action::Write(_) | Action::Discard));
    unflushed.extend(changes.filter(|op| scene.regions[op.region].durable).map(|op| (op.region, op.page)));
    result.map(|()| ops.iter().all(|op| op.outcome == Outcome::Done))
}

/// Has a new task read every page of these regions, and then write one of each.
pub fn read_back(scene: &Scene, open: Open, maps: Vec<RegionIndex>) -> Result<(), String> {
    let processor = scene.processors[0].clone();
    let wish = Wish { index: 0, name: String::new(), processor, class: Class::INDEPENDENT, group: None, maps };
    let wish = enrol(scene, wish, false);
    let mut client = admit(scene, &wish, open)?;
    let mut unserved = None;
    for &region in &wish.maps {
        let reads = (0..PAGES).map(|page| Op::begin(wish.index, region, page, Action::Read(0), 0)).collect();
        for ops in [reads, vec![Op::begin(wish.index, region, 0, Action::Write(scene.fresh_value()), 0)]] {
            match perform(scene, &mut *client, ops, &mut BTreeSet::new()) {
                Ok(served) => unserved = unserved.or((!served).then_some(region)),
                Err(Noticed(at)) => {
                    note(scene, &wish, |task, _| task.noticed = at);
                    return Err(format!("{} failed", wish.name));
                }
            }
        }
    }
    close(scene, &wish, client, 0);
    unserved.map_or(Ok(()), |region| Err(format!("{} gave an error", scene.regions[region].name)))
}
