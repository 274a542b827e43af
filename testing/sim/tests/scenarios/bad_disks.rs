//! Disks that fail reads for a while or for good, fail writes or hang, beside drains and moves.

use crate::lineage::flush_page;
use fatewire_check::oracle::Class;
use fatewire_sim::Verb::Read;
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec};
use fatewire_wire::command::{Command, Destination, NewRegion};
use fatewire_wire::switch::{Answer, FlawKind, Question};
use rand::prelude::*;

const PAGES: u32 = 3;
const BLADES: [&str; 4] = ["disk0", "disk1", "disk2", "disk3"];

struct Volume {
    rig: Rig,
    index: usize,
    blades: [PartIndex; BLADES.len()],
}

impl Volume {
    /// A volume with flushed pages, on the first `copies` blades.
    fn new(seed: u64, copies: usize) -> Self {
        let mut rig = Rig::new(Shape { storage: BLADES.len(), ..Shape::default() }, seed);
        let place = |it: &mut NewRegion| {
            (it.durable, it.on) = (true, BLADES[..copies].iter().map(|it| it.to_string()).collect())
        };
        let class = if copies == 1 { Class::UNMIRRORED } else { Class::MIRRORED };
        let index = rig.create(class, (0..PAGES.into()).collect(), place).unwrap();
        assert!((0..PAGES).all(|page| flush_page(&mut rig, index, page)));
        Self { blades: BLADES.map(|name| rig.part(name)), rig, index }
    }

    fn has_member(&self, blade: &str) -> bool {
        let view = self.rig.view();
        view.groups.values().flat_map(|row| &row.members).any(|it| view.parts[&it.part].name == blade)
    }

    fn flaws(&mut self) -> Vec<FlawKind> {
        let Some(Answer::Health(health)) = self.rig.ask(Question::Health) else { panic!("the switch is silent") };
        health.flaws.iter().map(|flaw| flaw.kind).collect()
    }

    fn is_read_whole(&mut self) -> bool {
        let task = self.rig.start_task(TaskSpec::on(self.rig.part("proc0"), &[self.index]));
        (0..PAGES).all(|page| {
            self.rig.request(task, Read, self.index, page.into());
            self.rig.run_until(10 * SECOND, |rig| rig.task_idle(task)) && self.rig.last_was_served(task)
        })
    }
}

/// Some disks never read again, but one that began with a copy does.
fn plan_beside_bad_disks(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let copies = random.random_range(1..=2);
    let (mut it, good) = (Volume::new(seed, copies), random.random_range(0..copies));
    let doomed: Vec<_> = (0..BLADES.len()).filter(|at| *at != good && random.random_ratio(1, 3)).collect();
    doomed.iter().for_each(|at| it.rig.inject(&Fault::ReadsFail(it.blades[*at])));
    let mut faults: [Option<Fault>; 2 * BLADES.len()] = Default::default();
    for _ in 0..10 {
        let (at, to) = (random.random_range(0..BLADES.len()), BLADES.choose(&mut random).unwrap());
        let (place, fault) = match random.random_range(0..8) {
            0..3 => (BLADES.len() + at, Fault::Drain(it.blades[at])),
            3 => {
                let group = *it.rig.view().groups.keys().next().unwrap();
                drop(it.rig.command(Command::Move {
                    group,
                    to: Destination::Blade { from: BLADES[at].into(), to: to.to_string() },
                }));
                continue;
            }
            4 | 5 if !doomed.contains(&at) => (at, Fault::ReadsFail(it.blades[at])),
            6 => (at, Fault::DiskFails(it.blades[at])),
            _ => (at, Fault::Pause(it.blades[at])),
        };
        match faults[place].take() {
            Some(earlier) => it.rig.lift(&earlier),
            None => it.rig.inject(faults[place].insert(fault)),
        }
        it.rig.run_for(*[MILLISECOND, 100 * MILLISECOND, SECOND, 6 * SECOND].choose(&mut random).unwrap());
    }
    faults.iter().flatten().for_each(|fault| it.rig.lift(fault));
    it.rig.run_for(12 * SECOND);
    assert!(it.is_read_whole(), "seed {seed}: {:?}", it.rig.view().groups);
}

#[test]
fn no_planned_step_loses_a_page_while_one_good_copy_exists() {
    let _printing = std::env::var("FATEWIRE_TRACE").ok().map(|it| fatewire_sim::trace::print(it.parse().unwrap()));
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    (number("SEED", 0)..).take(number("SEEDS", 60).try_into().unwrap()).for_each(plan_beside_bad_disks);
}

#[test]
fn a_target_that_lacks_pages_gives_way_to_another_blade_that_has_kept_them() {
    [856, 50_733].into_iter().for_each(plan_beside_bad_disks);
}

#[test]
fn a_drain_waits_until_the_new_copy_has_been_read_whole() {
    for is_source in [true, false] {
        let mut it = Volume::new(0, 1);
        let (source, others) = it.blades.split_at(1);
        let faults = Vec::from_iter(if is_source { source } else { others }.iter().copied().map(Fault::ReadsFail));
        faults.iter().chain([&Fault::Drain(it.blades[0])]).for_each(|fault| it.rig.inject(fault));
        it.rig.run_for(5 * SECOND);
        assert!(it.has_member(BLADES[0]) && it.flaws().contains(&FlawKind::HoldsMove));
        faults.iter().for_each(|fault| it.rig.lift(fault));
        it.rig.run_for(5 * SECOND);
        assert!(!it.has_member(BLADES[0]) && it.flaws().is_empty() && it.is_read_whole());
    }
}

#[test]
fn a_repair_that_does_not_take_is_reported_until_it_has_been_read_back() {
    let mut it = Volume::new(0, 2);
    let fault = Fault::ReadsFail(it.blades[0]);
    it.rig.inject(&fault);
    let Some(Answer::Scrub(results)) = it.rig.ask(Question::Scrub) else { panic!("the scrub failed") };
    assert_eq!((results[0].repaired, results[0].unrepaired), (0, PAGES.into()));
    it.rig.run_for(SECOND);
    assert_eq!(it.flaws(), [FlawKind::Unrepaired]);
    it.rig.lift(&fault);
    it.rig.run_for(5 * SECOND);
    assert_eq!(it.flaws(), []);
}

#[test]
fn a_drained_blade_that_was_replaced_while_it_was_away_supplies_the_page_that_only_it_has() {
    let mut it = Volume::new(0, 2);
    let [rotten, drained, ..] = it.blades;
    [Fault::RotPage(rotten, 0), Fault::Crash(drained), Fault::Drain(drained)]
        .iter()
        .for_each(|fault| it.rig.inject(fault));
    it.rig.run_for(8 * SECOND);
    assert!(!it.has_member(BLADES[1]));
    it.rig.lift(&Fault::Crash(drained));
    it.rig.run_for(8 * SECOND);
    assert!(!it.has_member(BLADES[1]) && it.is_read_whole());
}
