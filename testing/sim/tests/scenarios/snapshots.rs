//! Snapshots of a volume of several extents, taken under writes and faults.

use fatewire_check::oracle::Class;
use fatewire_check::record::{Action, Op, Outcome, TaskIndex};
use fatewire_sim::Verb::{Flush, Write};
use fatewire_sim::{Fault, MILLISECOND, Rig, SECOND, Shape, TaskSpec};
use fatewire_wire::command::{Command, NewRegion, Refusal, Reply};
use fatewire_wire::cut::NewCut;
use fatewire_wire::restore::BACKUP_TENANT;
use fatewire_wire::view::PartKind;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

const EXTENTS: u32 = 3;
const EXTENT_PAGES: u32 = 256;

/// A volume whose `n`th write goes to page `n` of extent `n` modulo 3.
struct Writer {
    rig: Rig,
    volume: usize,
    task: TaskIndex,
    sent: u32,
    /// How many writes it keeps in flight.
    depth: u32,
}

impl Writer {
    fn new(seed: u64, depth: u32) -> Self {
        let mut rig = Rig::new(Shape { storage: 3, pipelines: EXTENTS.try_into().unwrap(), ..Shape::default() }, seed);
        let pages = (0..u64::from(EXTENTS * EXTENT_PAGES)).collect();
        let volume =
            rig.create(Class::MIRRORED, pages, |it: &mut NewRegion| (it.durable, it.spread) = (true, true)).unwrap();
        let task = rig.start_task(TaskSpec::on(rig.part("proc0"), &[volume]));
        rig.require("the task", |rig| rig.task_idle(task));
        let mut writer = Self { rig, volume, task, sent: 0, depth: 1 };
        for extent in 0..EXTENTS {
            writer.write(SECOND);
            writer.rig.request(task, Flush, volume, (extent * EXTENT_PAGES).into());
            writer.rig.require("a flush", |rig| rig.task_idle(task));
        }
        Self { depth, ..writer }
    }

    /// Sends the next writes if it can, and waits at most `limit` until it could send another.
    fn write(&mut self, limit: u64) {
        let (task, depth) = (self.task, self.depth);
        let has_room = |rig: &Rig, sent: u32| {
            let acknowledged = || record(rig, task).values().filter(|op| op.outcome == Outcome::Done).count();
            if depth == 1 { rig.task_idle(task) } else { (sent as usize) < acknowledged() + depth as usize }
        };
        for _ in 0..depth {
            if self.rig.task_lives(task)
                && has_room(&self.rig, self.sent)
                && (depth > 1 || self.rig.task_was_served(task))
            {
                self.rig.request(task, Write, self.volume, (self.sent % EXTENTS * EXTENT_PAGES + self.sent).into());
                self.sent += 1;
            }
        }
        self.rig.run_until(limit, |rig| has_room(rig, self.sent));
    }

    /// Whether `writes` has every write that was acknowledged before one of them was sent, and those from before the cut.
    fn is_moment(&self, writes: &BTreeSet<u32>) -> bool {
        let record = record(&self.rig, self.task);
        let latest = writes.iter().map(|write| record[write].start).max().unwrap_or(0);
        let is_due = |write: u32, op: &Op| write < EXTENTS || op.outcome == Outcome::Done && op.end <= latest;
        record.iter().all(|(write, op)| writes.contains(write) || !is_due(*write, op))
            && (self.depth > 1 || writes.iter().copied().eq((0..).take(writes.len())))
    }

    /// Asks for the snapshot, and returns whether it exists.
    fn cut(&mut self) -> bool {
        let request = NewCut {
            source: self.rig.region_name(self.volume),
            name: "snapshot".into(),
            is_read_only: true,
            nonce: 1,
            recipient: None,
            ignores_journal: false,
        };
        match self.rig.command(Command::Cut(request)) {
            Err(Refusal::Busy(_)) => false,
            outcome => outcome.map(|_| true).unwrap(),
        }
    }

    fn snapshot(&self) -> BTreeSet<u32> {
        self.writes_of(true)
    }

    /// The writes that the snapshot or the volume has, on which its copies must agree.
    fn writes_of(&self, is_snapshot: bool) -> BTreeSet<u32> {
        let (view, mut writes) = (self.rig.view(), BTreeSet::new());
        for extent in &view.regions.values().find(|row| row.is_read_only == is_snapshot).unwrap().extents {
            let members = view.groups[&extent.group].members.iter().map(|it| self.rig.part(&view.parts[&it.part].name));
            let copies: BTreeSet<_> = members.map(|it| self.rig.pages_of(it, extent.group)).collect();
            assert_eq!(copies.len(), 1, "the copies differ");
            writes.extend(copies.into_iter().flatten());
        }
        writes
    }
}

/// The writes that a task has sent, by their numbers. The record has an entry for each half of a page.
fn record(rig: &Rig, task: TaskIndex) -> BTreeMap<u32, Op> {
    let writes = rig.requests_of(task).into_iter().filter(|op| matches!(op.action, Action::Write(_)));
    writes.map(|op| (u32::try_from(op.page / 2).unwrap() % EXTENT_PAGES, op)).collect()
}

fn snapshot_at_random(seed: u64, depth: u32) {
    println!("seed {seed}");
    let (mut it, mut random) = (Writer::new(seed, depth), StdRng::seed_from_u64(seed));
    let (disks, switch) = (it.rig.parts(PartKind::Storage), it.rig.active_switch());
    let disk = *disks.choose(&mut random).unwrap();
    let faults = [
        Fault::Crash(disk),
        Fault::Pause(disk),
        Fault::Drain(disk),
        Fault::Crash(switch),
        Fault::ResetPageLinks(switch, disk),
        Fault::Crash(it.rig.leader()),
        Fault::PowerLoss(disks.clone()),
    ];
    let fault = faults.choose(&mut random).unwrap();
    if random.random_ratio(1, 4) {
        it.rig.move_to_next_pipeline(it.volume);
    }
    assert!(!it.cut());
    (0..random.random_range(0..4)).for_each(|_| it.write(MILLISECOND));
    it.write(random.random_range(1..100_000));
    it.rig.inject(fault);
    (0..10).for_each(|_| it.write(*[1, 200].choose(&mut random).unwrap() * MILLISECOND));
    it.rig.lift(fault);
    let is_taken = (0..200).any(|_| {
        it.rig.run_for(100 * MILLISECOND);
        it.cut()
    });
    assert!(is_taken, "after {fault:?}");
    let writes = it.snapshot();
    // A loss of power takes unflushed writes from the volume itself, from each extent separately.
    assert!(
        it.is_moment(&writes) || matches!(fault, Fault::PowerLoss(_)) && writes == it.writes_of(false),
        "{writes:?} after {fault:?}"
    );

    (0..5).for_each(|_| it.write(SECOND));
    for fault in [Fault::PowerLoss(disks.clone()), Fault::Wipe(disk)] {
        it.rig.inject(&fault);
        it.rig.lift(&fault);
        it.rig.run_for(7 * SECOND);
        it.rig.require("a whole rack", |rig| rig.first_problem().is_none());
        assert_eq!(it.snapshot(), writes, "after {fault:?}");
    }
    it.rig.crash_task(it.task);
    it.rig.run_for(SECOND);
    for name in ["snapshot", "r0"] {
        let name = fatewire_wire::command::RegionName { name: name.into(), ..it.rig.region_name(it.volume) };
        it.rig.command(Command::Delete { name, durable: true }).unwrap();
    }
    it.rig.require("empty disks", |rig| disks.iter().all(|disk| !rig.has_a_copy(*disk)));
}

fn snapshots_at_random(depth: u32) {
    let _printing = std::env::var("FATEWIRE_TRACE").ok().map(|it| fatewire_sim::trace::print(it.parse().unwrap()));
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = (number("FIRST_SEED", 0)..).take(number("SEEDS", 100).try_into().unwrap());
    seeds.for_each(|seed| snapshot_at_random(seed, depth));
}

#[test]
fn a_snapshot_is_one_moment_whatever_fails_and_leaves_nothing_behind() {
    snapshots_at_random(1);
}

#[test]
fn a_snapshot_is_one_moment_among_concurrent_writes() {
    snapshots_at_random(4);
}

fn snapshots_among_stalls(seeds: u64, stall_share: f64, depth: u32) {
    for seed in 0..seeds {
        let mut it = Writer::new(seed, depth);
        it.rig.stall_at_random(stall_share, 3 * MILLISECOND);
        assert!(!it.cut());
        (0..40).for_each(|_| it.write(SECOND));
        it.rig.require("the snapshot", |rig| rig.view().cuts.is_empty());
        let writes = it.snapshot();
        assert!(it.is_moment(&writes), "seed {seed} gave {writes:?}");
    }
}

#[test]
fn a_pipeline_that_hears_late_of_a_cut_adds_no_later_write() {
    // About one seed in a hundred delays the right message.
    snapshots_among_stalls(600, 0.02, 1);
    snapshots_among_stalls(100, 0.05, 1);
}

#[test]
fn a_late_pipeline_adds_no_later_write_among_concurrent_ones() {
    snapshots_among_stalls(300, 0.02, 2);
}

#[test]
fn a_log_from_the_middle_of_a_cut_erases_no_snapshot() {
    let mut it = Writer::new(0, 1);
    assert!(!it.cut());
    let during = it.rig.controller_state();
    it.rig.run_for(SECOND);
    let (writes, after) = (it.snapshot(), it.rig.controller_state());
    for log in [during, after] {
        it.rig.recover_controller(log);
        it.rig.run_for(8 * SECOND);
    }
    assert_eq!(it.snapshot(), writes);
}

/// A rack in which one task writes page `n` of two volumes in turn, and another stands for a backup.
struct Backup {
    rig: Rig,
    volumes: [usize; 2],
    writer: TaskIndex,
    holder: TaskIndex,
    sent: u32,
}

impl Backup {
    fn new(seed: u64) -> Self {
        let mut rig = Rig::new(Shape { storage: 4, pipelines: 2, ..Shape::default() }, seed);
        let disks = rig.view().parts.values().filter(|it| it.kind == PartKind::Storage).map(|it| it.name.clone());
        let disks = Vec::from_iter(BTreeSet::from_iter(disks));
        let volumes = [&disks[..2], &disks[2..]].map(|on| {
            let pages = (0..u64::from(EXTENT_PAGES)).collect();
            rig.create(Class::MIRRORED, pages, |it: &mut NewRegion| (it.durable, it.on) = (true, on.to_vec())).unwrap()
        });
        let holder = rig.start_task(TaskSpec::on(rig.part("proc0"), &[]));
        rig.require("the backup", |rig| rig.task_idle(holder));
        let writer = rig.start_task(TaskSpec::on(rig.part("proc0"), &volumes));
        rig.require("the writer", |rig| rig.task_idle(writer));
        let mut it = Self { rig, volumes, writer, holder, sent: 0 };
        (0..2).for_each(|_| it.write());
        it
    }

    fn write(&mut self) {
        self.rig.request(self.writer, Write, self.volumes[self.sent as usize % 2], self.sent.into());
        self.sent += 1;
        self.rig.require("a write", |rig| rig.task_idle(self.writer));
    }

    fn cut(&mut self) -> Result<Reply, Refusal> {
        let request = |volume: usize| NewCut {
            source: self.rig.region_name(volume),
            name: format!("saved{volume}"),
            is_read_only: true,
            nonce: 1,
            recipient: Some(BACKUP_TENANT.into()),
            ignores_journal: false,
        };
        let (requests, holder) = (self.volumes.map(request).into(), *self.rig.view().tasks.keys().next().unwrap());
        self.rig.command(Command::CutTogether { holder, requests })
    }

    /// The writes that the snapshots have.
    fn saved(&self) -> BTreeSet<u32> {
        let view = self.rig.view();
        let groups = view.regions.values().filter(|it| it.is_read_only).map(|it| it.extents[0].group);
        let blade = |group| self.rig.part(&view.parts[&view.groups[&group].members[0].part].name);
        groups.flat_map(|group| self.rig.pages_of(blade(group), group)).collect()
    }
}

#[test]
fn a_backup_s_volumes_are_of_one_moment_and_its_snapshots_end_with_its_task() {
    for seed in 0..200 {
        let mut it = Backup::new(seed);
        it.rig.stall_at_random(0.05, 3 * MILLISECOND);
        assert!(matches!(it.cut(), Err(Refusal::Busy(_))));
        let fault = Fault::Crash(it.rig.active_switch());
        if seed % 10 == 0 {
            it.rig.inject(&fault);
        }
        (0..40).for_each(|_| it.write());
        it.rig.require("the snapshots", |rig| rig.view().cuts.is_empty());
        assert!(matches!(it.cut(), Ok(Reply::Done(_))));
        let writes = it.saved();
        assert!(writes.len() >= 2 && writes.iter().copied().eq((0..).take(writes.len())), "seed {seed}: {writes:?}");
        it.rig.crash_task(it.holder);
        it.rig.require("their end", |rig| rig.view().regions.values().all(|row| !row.is_read_only));
    }
}

#[test]
fn a_backup_names_a_volume_that_does_not_serve_and_its_cut_ends_with_its_task() {
    let mut it = Backup::new(0);
    for disk in it.rig.parts(PartKind::Storage).split_off(2) {
        it.rig.inject(&Fault::Crash(disk));
    }
    it.rig.run_for(SECOND);
    assert!(matches!(it.cut(), Err(Refusal::Busy(_))));
    it.rig.run_for(50 * SECOND);
    let Ok(Reply::Hindered(hindrances)) = it.cut() else { panic!("the cut still waits") };
    assert_eq!(Vec::from_iter(hindrances.into_iter().map(|(name, _)| name)), [it.rig.region_name(it.volumes[1])]);
    assert!(matches!(it.cut(), Err(Refusal::Busy(_))));
    it.rig.crash_task(it.holder);
    it.rig.require("the end of the cut", |rig| rig.view().cuts.is_empty());
    assert!(it.saved().is_empty());
}
