//! Scenarios in which whole hosts fail and return. Each of the two blade hosts has two memory blades and two storage
//! blades.

use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, RegionIndex, TaskIndex};
use fatewire_sim::{Fault, Layout, PartIndex, Rig, SECOND, Shape, TaskSpec, Verb};

const PAGES: u64 = 80;

/// A rack with one `run` task of the class `mirrored`, which uses a region and a volume.
struct Fixture {
    rig: Rig,
    task: TaskIndex,
    stores: [RegionIndex; 2],
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let shape = Shape { memory: 4, storage: 4, layout: Layout::Dedicated(2), ..Shape::default() };
        let mut rig = Rig::new(shape, seed);
        let mut create =
            |durable| rig.create(Class::MIRRORED, (0..PAGES).collect(), |it| it.durable = durable).unwrap();
        let stores = [create(false), create(true)];
        let task = rig.start_task(TaskSpec { program: true, ..TaskSpec::on(rig.part("proc0"), &stores) });
        let mut fixture = Self { rig, task, stores };
        fixture.use_everything();
        fixture
    }

    /// Reads, writes and flushes every page.
    #[track_caller]
    fn use_everything(&mut self) {
        for store in self.stores {
            for verb in [Verb::Read, Verb::Write] {
                for page in 0..PAGES {
                    self.rig.request(self.task, verb, store, page);
                }
            }
            self.rig.request(self.task, Verb::Flush, store, 0);
        }
        self.rig.require("the program's requests", |rig| rig.task_idle(self.task));
        assert!(self.rig.task_was_served(self.task) && self.rig.task(self.task).noticed == NEVER);
    }

    /// Keeps the second host down until all three groups have been rebuilt on the first.
    fn rebuild_on_one_host(&mut self, fault: fn(Vec<PartIndex>) -> Fault) {
        let away = fault(self.rig.host("blades1"));
        self.rig.inject(&away);
        self.rig.require("the rebuilds", |rig| rig.colocated_groups() == 3);
        self.use_everything();
        self.rig.lift(&away);
    }

    #[track_caller]
    fn finish(self) {
        let tally = self.rig.finish().tally;
        assert_eq!(tally.broken(), [], "{tally}");
    }
}

#[test]
fn one_host_s_absence_and_then_the_other_s_destruction_lose_nothing() {
    for (seed, fault) in (0..).zip([Fault::PowerLoss, Fault::Reboot, Fault::DisksLost]) {
        let mut fixture = Fixture::new(seed);
        fixture.rebuild_on_one_host(fault);
        fixture.rig.run_for(60 * SECOND);
        let destroyed = Fault::DisksLost(fixture.rig.host("blades0"));
        fixture.rig.inject(&destroyed);
        fixture.use_everything();
        fixture.rig.lift(&destroyed);
        fixture.finish();
    }
}

#[test]
fn a_move_to_another_host_outlives_a_second_fault_on_any_part_that_it_needs() {
    for (seed, victim) in (0..).zip(["mem0", "mem1", "mem2", "mem3", "disk0", "disk1", "disk2", "disk3", "switch0"]) {
        let mut fixture = Fixture::new(seed);
        fixture.rebuild_on_one_host(Fault::PowerLoss);
        fixture.rig.run_until_sent(30 * SECOND, "Export").expect("a copy starts to move");
        let second = Fault::PowerLoss(vec![fixture.rig.part(victim)]);
        fixture.rig.inject(&second);
        fixture.use_everything();
        fixture.rig.lift(&second);
        fixture.finish();
    }
}

#[test]
fn three_copies_on_two_hosts_need_one_move_to_reach_three() {
    let mut rig = Rig::new(Shape { memory: 4, layout: Layout::Dedicated(3), ..Shape::default() }, 0);
    // The first copy is alone on its host, and the other two share one.
    let on = ["mem1", "mem0", "mem3"].map(String::from).into();
    let triple = Class { name: "triple", taintable: true, ..Class::MIRRORED };
    rig.create(triple, vec![0], |spec| spec.on = on).unwrap();
    rig.require("the copies to move apart", |rig| rig.colocated_groups() == 0);
    let row = rig.view().groups.values().next().unwrap();
    let blades: Vec<_> = row.members.iter().map(|incarnation| &*rig.view().parts[&incarnation.part].name).collect();
    assert_eq!(blades, ["mem1", "mem0", "mem2"]);
}
