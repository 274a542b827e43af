//! Scenarios in which a region's second copy is on a disk-memory blade.

use fatewire_check::oracle::Class;
use fatewire_check::record::{RegionIndex, TaskIndex};
use fatewire_sim::Verb::{self, Read, Write, WriteHalf};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec, storm_on_disks};
use fatewire_wire::view::PartKind;

struct Tiers {
    rig: Rig,
    region: RegionIndex,
    task: TaskIndex,
    memory: PartIndex,
    disk: PartIndex,
}

impl Tiers {
    /// A region with three written pages on the first of two blades in each tier.
    fn new() -> Self {
        Self::with(false)
    }

    /// One whose switch relays its copies, and one whose blades push them.
    fn both() -> [Self; 2] {
        [false, true].map(Self::with)
    }

    fn with(pushes: bool) -> Self {
        let mut rig = Rig::new(Shape { memory: 2, disk_memory: 2, pushes, ..Shape::default() }, 1);
        let blades = ["mem0", "memdisk0"];
        let region = rig.create(Class::MIRRORED, (0..8).collect(), |it| it.on = blades.map(Into::into).into()).unwrap();
        let (task, [memory, disk]) =
            (rig.start_task(TaskSpec::on(rig.part("proc0"), &[region])), blades.map(|name| rig.part(name)));
        let mut tiers = Self { rig, region, task, memory, disk };
        assert!((0..3).all(|page| tiers.is_served(Write, page)));
        tiers
    }

    fn is_served(&mut self, verb: Verb, page: u64) -> bool {
        let task = self.task;
        self.rig.require("the task", |rig| rig.task_idle(task));
        self.rig.request(task, verb, self.region, page);
        self.rig.require("an answer", |rig| rig.task_idle(task));
        self.rig.last_was_served(task)
    }

    /// Crashes a blade, and waits until the blade called `heir` has its copy.
    fn replace(&mut self, blade: PartIndex, heir: &str) {
        self.rig.inject(&Fault::Crash(blade));
        self.await_copy_on(heir);
        self.rig.lift(&Fault::Crash(blade));
    }

    fn await_copy_on(&mut self, heir: &str) {
        let is_whole = |rig: &Rig| {
            let members = &rig.view().groups.values().next().unwrap().members;
            members.len() == 2 && members.iter().any(|it| rig.view().parts[&it.part].name == heir)
        };
        self.rig.require("a rebuild", is_whole);
    }

    fn finish(self) {
        let tally = self.rig.finish().tally;
        assert_eq!(tally.broken(), [], "{tally}");
    }
}

#[test]
fn reads_do_not_wait_for_the_disk_and_writes_do() {
    let mut it = Tiers::new();
    it.rig.inject(&Fault::Pause(it.disk));
    for (verb, is_answered) in [(Read, true), (Write, false)] {
        it.rig.request(it.task, verb, it.region, 0);
        it.rig.run_for(5 * MILLISECOND);
        assert_eq!(it.rig.task_idle(it.task), is_answered);
    }
    it.rig.lift(&Fault::Pause(it.disk));
    it.finish();
}

#[test]
fn a_page_that_the_disk_has_lost_fails_alone_after_a_rebuild_from_it_until_it_is_written() {
    for mut it in Tiers::both() {
        it.rig.inject(&Fault::RotPage(it.disk, 1));
        it.replace(it.memory, "mem1");
        assert_eq!([0, 1, 2].map(|page| it.is_served(Read, page)), [true, false, true]);
        assert!(it.is_served(Write, 1) && it.is_served(Read, 1));
        it.finish();
    }
}

#[test]
fn a_bad_page_on_the_disk_takes_a_partial_write_and_is_repaired_when_it_is_read() {
    let mut it = Tiers::new();
    it.rig.inject(&Fault::RotPage(it.disk, 1));
    assert!(it.is_served(WriteHalf(true), 1));
    it.rig.inject(&Fault::Pause(it.memory));
    it.rig.request(it.task, Read, it.region, 1);
    it.rig.run_for(100 * MILLISECOND);
    it.rig.lift(&Fault::Pause(it.memory));
    it.rig.run_for(SECOND);
    assert!(it.is_served(Read, 1));
    it.replace(it.memory, "mem1");
    assert!(it.is_served(Read, 1));
    it.finish();
}

#[test]
fn a_partial_write_that_finds_a_bad_page_on_the_disk_has_it_repaired() {
    let mut it = Tiers::new();
    it.rig.inject(&Fault::RotPage(it.disk, 1));
    assert!(it.is_served(WriteHalf(true), 1));
    it.rig.run_for(10 * MILLISECOND);
    it.replace(it.memory, "mem1");
    assert!(it.is_served(Read, 1));
    it.finish();
}

#[test]
fn a_move_that_reads_from_the_disk_takes_a_bad_page_from_the_blade_that_it_leaves() {
    for mut it in Tiers::both() {
        it.rig.inject(&Fault::RotPage(it.disk, 1));
        it.rig.inject(&Fault::Pause(it.memory));
        assert!(it.is_served(Read, 0));
        it.rig.inject(&Fault::Drain(it.memory));
        it.rig.run_for(300 * MILLISECOND);
        it.rig.lift(&Fault::Pause(it.memory));
        it.await_copy_on("mem1");
        assert!(!it.rig.has_died(it.memory) && it.is_served(Read, 1));
        it.rig.lift(&Fault::Drain(it.memory));
        // The disk's page has been repaired too.
        it.replace(it.rig.part("mem1"), "mem0");
        assert!(it.is_served(Read, 1));
        it.finish();
    }
}

#[test]
fn a_takeover_does_not_catch_a_good_page_up_with_a_bad_one() {
    let mut it = Tiers::new();
    let switch = it.rig.active_switch();
    let faults = [Fault::Cut(vec![switch], vec![it.memory]), Fault::PowerLoss(vec![switch])];
    it.rig.inject(&Fault::RotPage(it.disk, 1));
    it.rig.inject(&faults[0]);
    it.rig.request(it.task, WriteHalf(true), it.region, 1);
    it.rig.run_for(5 * MILLISECOND);
    it.rig.inject(&faults[1]);
    assert!(it.is_served(Read, 1));
    faults.iter().for_each(|fault| it.rig.lift(fault));
    it.finish();
}

#[test]
fn a_cold_start_at_the_end_of_a_move_between_disks_leaves_no_region_on_disks_alone() {
    for is_death_known in [false, true] {
        let mut it = Tiers::new();
        let away = [it.memory, it.rig.part("mem1")].map(Fault::Crash);
        let late = Fault::Pause(it.rig.part("memdisk1"));
        for fault in [&late, &Fault::Drain(it.disk)] {
            it.rig.inject(fault);
            it.rig.run_for(10 * MILLISECOND);
        }
        away.iter().filter(|_| is_death_known).for_each(|fault| it.rig.inject(fault));
        it.rig.run_for(100 * MILLISECOND);
        it.rig.lift(&late);
        for step in ["Adopt", "Done"] {
            it.rig.run_until_sent(SECOND, step).expect(step);
        }
        let outage = Fault::PowerLoss([PartKind::Controller, PartKind::Switch].map(|kind| it.rig.parts(kind)).concat());
        it.rig.inject(&outage);
        away.iter().filter(|_| !is_death_known).for_each(|fault| it.rig.inject(fault));
        it.rig.run_for(SECOND);
        it.rig.lift(&Fault::Drain(it.disk));
        away.iter().chain([&outage]).for_each(|fault| it.rig.lift(fault));
        it.rig.run_for(10 * SECOND);
        let view = it.rig.view();
        let members = &view.groups.values().next().unwrap().members;
        let on_disk = members.iter().filter(|it| view.parts[&it.part].is_on_disk).count();
        assert_eq!((members.len(), on_disk), (2, 1), "with the death known: {is_death_known}");
        it.finish();
    }
}

#[test]
fn storms_break_no_promise() {
    for seed in 0..200 {
        let tally = storm_on_disks(seed).tally;
        assert_eq!(tally.broken(), [], "replay with `fatewire-sim --disk-memory --seed {seed} --trace debug`\n{tally}");
    }
}
