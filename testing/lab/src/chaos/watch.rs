//! Following the rack's events, as an operator would, and turning its declarations into the record's.
//!
//! A declaration happened after the last look that did not show it, and before the first that did. That needs no
//! clock but ours. Where every part shares our wall clock and it has not jumped, the event's own stamp is closer.

use super::now;
use super::scene::Scene;
use fatewire_check::record::{Copies, Death, NEVER, Nanos, Outage, Outcome, RegionIndex, Span};
use fatewire_check::{Promise, Record};
use fatewire_control_state::query::{Answer, Event, EventKind, Query};
use fatewire_control_state::status::{RegionHealth, RegionStatus, Status};
use fatewire_controller::{Client, Reading};
use fatewire_wire::view::PartKind;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// How long a broken region stays so before it is mended.
const MEND_INTERVAL: Nanos = 700_000_000;

/// The most by which the wall clock may move against ours between two looks, for stamps to be trusted.
const SLEW: Nanos = 200_000;

/// How long after a takeover a switch may still be assuming edges.
const TAKEOVER: Nanos = 10_000_000_000;

/// A sleep of a millisecond that takes this long shows that the whole machine stood still.
const STALL: Nanos = 20_000_000;

pub struct Watcher {
    stop: Arc<AtomicBool>,
    follower: JoinHandle<bool>,
}

struct Follower {
    scene: Arc<Scene>,
    controller: Client,
    last_event: u64,
    /// When the last good look at the events began.
    looked: Nanos,
    /// Where the copies were before any declaration that has yet to be seen.
    copies: BTreeMap<String, Copies>,
    /// The wall clock less ours, at the last look. None once stamps cannot be trusted.
    offset: Option<Nanos>,
    promoted: Nanos,
    /// For each volume, the storage blades that have died since it was last seen whole.
    storage_deaths: BTreeMap<RegionIndex, usize>,
    rolled_back: BTreeSet<RegionIndex>,
    /// Declarations after which a volume might have had no copy.
    storage_losses: Vec<Span>,
}

/// The wall clock less ours, from the quickest of a few readings.
pub fn wall_offset() -> Nanos {
    let read = |_| {
        let (before, wall) = (now(), SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default());
        (now() - before, super::nanos(wall).wrapping_sub(before))
    };
    (0..3).map(read).min().expect("three readings").1
}

pub fn start(scene: Arc<Scene>) -> anyhow::Result<Watcher> {
    let stop = Arc::new(AtomicBool::new(false));
    let mut follower = Follower {
        controller: scene.controller()?,
        last_event: 0,
        looked: 0,
        copies: BTreeMap::new(),
        offset: scene.config.parts.iter().all(|part| scene.folder_of(&part.name).is_some()).then(wall_offset),
        promoted: 0,
        storage_deaths: BTreeMap::new(),
        rolled_back: BTreeSet::new(),
        storage_losses: Vec::new(),
        scene: scene.clone(),
    };
    follower.last_event = follower.events().and_then(|(events, _)| Some(events.last()?.seq)).unwrap_or(0);
    let stopped = stop.clone();
    std::thread::spawn(move || note_stalls(&scene, &stopped));
    let stopped = stop.clone();
    Ok(Watcher { stop, follower: std::thread::spawn(move || follower.follow(&stopped)) })
}

impl Watcher {
    /// Takes a last look, and says whether the times of declarations are the rack's own stamps.
    pub fn finish(self) -> bool {
        self.stop.store(true, Relaxed);
        self.follower.join().expect("a panic ends the process")
    }
}

/// While this process gets no core, its clients cannot hear a notice, so those times excuse a late one.
fn note_stalls(scene: &Scene, stop: &AtomicBool) {
    while !stop.load(Relaxed) {
        let start = now();
        std::thread::sleep(Duration::from_millis(1));
        let during = Span { start, end: now() };
        if during.end - start > STALL {
            scene.count("stalls of the checker itself");
            scene.record().outages.push(Outage { processor: None, during });
        }
    }
}

fn copies_of(region: &RegionStatus) -> Copies {
    let building: Vec<_> = region.extents.iter().filter_map(|extent| extent.rebuilding_on.clone()).collect();
    let outdated = region.state != RegionHealth::Healthy || !building.is_empty();
    Copies { whole: region.extents.iter().map(|extent| extent.blades.clone()).collect(), building, outdated }
}

impl Follower {
    fn ask(&mut self, query: Query) -> Option<Answer> {
        match self.controller.query(self.scene.rack, query) {
            Ok(Reading { answer, stale: None }) => Some(answer),
            _ => None,
        }
    }

    /// New events, and the time within which they were committed.
    fn events(&mut self) -> Option<(Vec<Event>, Span)> {
        let start = now();
        let Answer::Events(events) = self.ask(Query::Events { after: self.last_event })? else { return None };
        self.last_event = events.last().map_or(self.last_event, |event| event.seq);
        Some((events, Span { start: std::mem::replace(&mut self.looked, start), end: now() }))
    }

    fn follow(mut self, stop: &AtomicBool) -> bool {
        let (mut mended, mut last) = (now(), false);
        while !last {
            last = stop.load(Relaxed);
            let status = self.ask(Query::Status { tasks: true });
            let Some((events, seen)) = self.events() else {
                self.scene.record().expect(Promise::Resumes, !last, || "the rack's events cannot be read".into());
                std::thread::sleep(LOOK_INTERVAL);
                continue;
            };
            let offset = wall_offset();
            self.offset = self.offset.filter(|old| old.abs_diff(offset) < SLEW).map(|_| offset);
            events.chunk_by(|a, b| a.seq == b.seq).for_each(|together| self.take(together, seen));
            // The status is known to come before the next declaration only if none came just after it was read.
            if let Some(Answer::Status(status)) =
                status.filter(|_| events.iter().all(|it| it.event == EventKind::Notified))
            {
                self.remember(&status);
                if now() > mended + MEND_INTERVAL && !self.scene.closing.load(Relaxed) {
                    self.scene.mend_regions(&mut self.controller, &status);
                    mended = now();
                }
            }
            std::thread::sleep(LOOK_INTERVAL);
        }
        let record = &mut *self.scene.record();
        for volume in (0..self.scene.regions.len()).filter(|region| self.scene.regions[*region].durable) {
            record.regions[volume].rollbacks = unwitnessed(record, volume, &self.storage_losses);
        }
        self.offset.is_some()
    }

    fn remember(&mut self, status: &Status) {
        let private = status.tasks.iter().filter_map(|task| task.private.as_ref());
        let all = status.regions.iter().chain(&status.volumes).chain(private);
        self.copies = all.map(|region| (region.name.clone(), copies_of(region))).collect();
        let outdated =
            |volume: &RegionIndex| self.copies.get(&self.scene.regions[*volume].name).is_none_or(|it| it.outdated);
        self.storage_deaths.retain(|volume, _| outdated(volume));
    }

    fn region(&self, name: &String) -> Option<RegionIndex> {
        self.scene.regions.iter().position(|region| region.name == *name)
    }

    /// Takes the events of one commit.
    fn take(&mut self, events: &[Event], seen: Span) {
        let event = &events[0];
        match event.event {
            EventKind::Declared => self.declared(events, seen),
            EventKind::Promoted => self.promoted = seen.end,
            EventKind::Changed if event.cause.contains("lost writes") => {
                for volume in event.regions.iter().filter_map(|name| self.region(name)).collect::<Vec<_>>() {
                    self.scene.count("volumes that lost unflushed writes");
                    let deaths = self.storage_deaths.get(&volume).copied().unwrap_or(0);
                    self.scene
                        .record()
                        .expect(Promise::ExactDomain, deaths > 1, || format!("with a copy left, {}", event.cause));
                    self.rolled_back.insert(volume);
                }
            }
            EventKind::Changed if event.cause.contains("restarted from its disks") => {
                for _ in event.regions.iter().filter_map(|name| self.region(name)) {
                    self.scene.count("volumes that restarted from their disks with nothing lost");
                }
            }
            // A reset places a region anew, and a drain moves whatever it likes.
            EventKind::Changed => {
                let moved = |name: &String| event.regions.is_empty() || event.regions.contains(name);
                self.copies.iter_mut().for_each(|(name, copies)| copies.outdated |= moved(name));
            }
            _ => {}
        }
    }

    fn declared(&mut self, events: &[Event], seen: Span) {
        let (event, scene) = (&events[0], self.scene.clone());
        // The stamp is from when the entry was proposed. Its domain was held by then, but notices wait for the commit.
        let stamped = self.offset.map(|offset| event.unix_ns.wrapping_sub(offset));
        let declared = stamped.map_or(seen, |at| Span { start: at - SLEW, end: (at + SLEW).max(seen.start) });
        let parts: Vec<_> = events.iter().filter_map(|event| event.part.clone()).collect();
        let is_storage = |name: &&String| scene.config.part(name).is_ok_and(|part| part.kind == PartKind::Storage);
        if let dead @ 1.. = parts.iter().filter(is_storage).count() {
            self.storage_losses.push(declared);
            (0..scene.regions.len()).for_each(|volume| *self.storage_deaths.entry(volume).or_default() += dead);
        }

        let mut record = scene.record();
        let task_named = |name: &String| name.strip_prefix(&scene.prefix)?.strip_prefix("-t")?.parse().ok();
        let tasks: Vec<usize> = event.tasks.iter().filter_map(task_named).collect();
        let private = tasks.iter().map(|task| &record.tasks[*task]).chain(record.tasks.iter().rev().take(200));
        let regions = (0..scene.regions.len()).chain(private.filter_map(|task| task.private));
        let unknown = Copies { outdated: true, ..Copies::default() };
        let copies =
            |region: RegionIndex| (region, self.copies.get(&record.regions[region].name).unwrap_or(&unknown).clone());
        let death = Death {
            declared,
            copies: regions.map(copies).collect(),
            rolled_back: self.rolled_back.iter().copied().collect(),
            unheard: (0..scene.regions.len()).filter(|_| seen.start < self.promoted + TAKEOVER).collect(),
            regions: event.regions.iter().filter_map(|name| self.region(name)).collect(),
            tasks,
            parts,
        };
        for copies in self.copies.values_mut() {
            copies.outdated |= copies.whole.iter().flatten().any(|blade| death.parts.contains(blade));
        }
        if !death.parts.is_empty() {
            scene.say(&format!("  declared: {}; tasks failed: {}", event.cause, death.tasks.len()));
        }
        record.deaths.push(death);
    }
}

/// Those of `losses` at which a volume may have gone back in time. It may not if one task used it before and after.
fn unwitnessed(record: &Record, volume: RegionIndex, losses: &[Span]) -> Vec<Span> {
    let mut uses = BTreeMap::new();
    for op in record.ops.iter().filter(|op| op.region == volume && op.outcome == Outcome::Done) {
        let (first, last) = uses.entry(op.task).or_insert((NEVER, 0));
        (*first, *last) = (op.end.min(*first), op.start.max(*last));
    }
    losses
        .iter()
        .copied()
        .filter(|at| !uses.values().any(|(first, last)| *first < at.start && at.end < *last))
        .collect()
}
