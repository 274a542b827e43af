//! The controller's log goes back to before a region's blades joined, or before the region reached them.

use crate::scene::{Scene, play_unjudged};
use fatewire_check::Promise;
use fatewire_check::oracle::Class;
use fatewire_check::record::Action;
use fatewire_control_state::Rack;
use fatewire_control_state::query::EventKind;
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec};
use fatewire_wire::Identity;
use fatewire_wire::command::Command;
use fatewire_wire::view::{PartKind, RegionState};
use rand::prelude::*;

fn state(rig: &Rig) -> &RegionState {
    &rig.view().regions.values().next().unwrap().state
}

/// Crashes a blade, and leaves time for its copy to be rebuilt.
fn replace(it: &mut Scene, blade: PartIndex, returns: bool) {
    let crash = it.fault(Fault::Crash(blade));
    it.rig.run_for(2 * SECOND);
    if returns {
        it.lift(&crash);
    }
    it.rig.run_for(2 * SECOND);
}

#[test]
fn a_region_keeps_its_pages_though_the_log_forgets_the_joins_of_its_blades() {
    for (returns, moves_back) in [(false, false), (true, false), (true, true)] {
        play_unjudged(Class::MIRRORED, |it| {
            let backup = it.rig.controller_state();
            replace(it, it.a, returns);
            replace(it, it.b, returns);
            if moves_back {
                replace(it, it.c, true);
            }
            it.complete(it.t0, Write, 0);
            let Some(Action::Write(value)) = it.rig.last_action(it.t0) else { panic!("it has written") };
            it.rig.recover_controller(backup);
            it.rig.run_for(SECOND);
            it.rig.require("a verdict", |rig| rig.view().groups.values().all(|row| !row.inherited));
            assert!(!matches!(state(&it.rig), RegionState::Lost(_)), "{returns}, {moves_back}: {:?}", state(&it.rig));
            it.rig.remedy(it.region).map(|untaint| it.rig.command(untaint).unwrap());
            let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
            assert_eq!(it.rig.last_action(reader), Some(Action::Read(value)));
        });
    }
}

#[test]
fn a_region_keeps_its_pages_if_the_log_forgets_only_that_a_blade_restarted_and_got_its_copy_back() {
    play_unjudged(Class::MIRRORED, |it| {
        it.fault(Fault::Drain(it.c));
        it.complete(it.t0, Write, 0);
        let Some(Action::Write(value)) = it.rig.last_action(it.t0) else { panic!("it has written") };
        it.rig.run_for(SECOND);
        let backup = it.rig.controller_state();
        replace(it, it.a, true);
        it.rig.recover_controller(backup);
        it.rig.run_for(5 * SECOND);
        expect_tainted_with(it, Action::Read(value));
    });
}

/// Takes the log back to when A and B had the region. By then only C has it, and C is split from the parts that `unheard`
/// gives. A has crashed, or else it has a stub. Returns that split, and the last write.
fn strand_on_c(it: &mut Scene, a_crashes: bool, unheard: fn(&Scene) -> Vec<PartIndex>, log: Rack) -> (Fault, Action) {
    it.fault(if a_crashes { Fault::Crash(it.a) } else { Fault::Drain(it.a) });
    it.rig.run_for(5 * SECOND);
    it.complete(it.t0, Write, 0);
    let Some(Action::Write(value)) = it.rig.last_action(it.t0) else { panic!("it has written") };
    let split = it.fault(Fault::Split(vec![it.c], unheard(it)));
    let crash = it.fault(Fault::Crash(it.b));
    it.rig.recover_controller(log);
    it.lift(&crash);
    (split, Action::Read(value))
}

fn controllers_and_switches(it: &Scene) -> Vec<PartIndex> {
    [it.controllers(), vec![it.s0, it.s1]].concat()
}

#[track_caller]
fn expect_tainted_with(it: &mut Scene, read: Action) {
    it.rig.run_for(10 * SECOND);
    assert!(matches!(state(&it.rig), RegionState::Tainted(_)), "{:?}", state(&it.rig));
    it.rig.command(Command::Untaint(it.rig.region_name(it.region))).unwrap();
    let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
    assert_eq!(it.rig.last_action(reader), Some(read));
}

#[test]
fn a_blade_that_is_heard_only_after_a_region_s_loss_brings_it_back() {
    play_unjudged(Class::MIRRORED, |it| {
        let (split, read) = strand_on_c(it, true, Scene::controllers, it.rig.controller_state());
        it.rig.require("the loss", |rig| matches!(state(rig), RegionState::Lost(_)));
        it.rig.run_for(SECOND);
        it.lift(&split);
        expect_tainted_with(it, read);
    });
}

#[test]
fn a_blade_that_may_have_a_forgotten_last_copy_gets_that_grace() {
    for a_crashes in [false, true] {
        play_unjudged(Class::MIRRORED, |it| {
            let (split, read) = strand_on_c(it, a_crashes, controllers_and_switches, it.rig.controller_state());
            it.rig.run_for(15 * SECOND);
            it.lift(&split);
            expect_tainted_with(it, read);
        });
    }
}

#[test]
fn a_blade_whose_join_is_forgotten_brings_a_region_back_however_long_it_was_cut_off() {
    for a_crashes in [false, true] {
        play_unjudged(Class::MIRRORED, |it| {
            let log = it.rig.controller_state();
            replace(it, it.c, true);
            let (split, read) = strand_on_c(it, a_crashes, controllers_and_switches, log);
            it.rig.run_for(60 * SECOND);
            assert!(matches!(state(&it.rig), RegionState::Lost(_)));
            it.lift(&split);
            expect_tainted_with(it, read);
        });
    }
}

#[test]
fn a_blade_that_outstays_the_grace_is_dead_and_its_region_is_lost() {
    for a_crashes in [false, true] {
        play_unjudged(Class::MIRRORED, |it| {
            let (split, _) = strand_on_c(it, a_crashes, controllers_and_switches, it.rig.controller_state());
            it.rig.run_for(30 * SECOND);
            it.lift(&split);
            it.rig.run_for(10 * SECOND);
            assert!(it.is_dead(it.c) && matches!(state(&it.rig), RegionState::Lost(_)));
            assert!(it.has_failed(it.t0) && it.has_failed(it.t1));
            let events = it.rig.controller_state().events(&Identity::Operator, 0);
            assert!(events.iter().any(|event| event.event == EventKind::Declared && !event.regions.is_empty()));
            it.rig.command(Command::Reset(it.rig.region_name(it.region))).unwrap();
            let writer = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Write, 0);
            assert!(it.rig.task_was_served(writer));
        });
    }
}

/// Blades crash only once the last rebuild is over, so some blade always has the region.
fn recover_at_random(seed: u64) {
    let mut rig = Rig::new(Shape { storage: 0, memory: 4, ..Shape::default() }, seed);
    let mut random = StdRng::seed_from_u64(seed);
    let region = rig.create(Class::MIRRORED, (0..80).collect(), |_| {}).unwrap();
    let load = TaskSpec::on(rig.part("proc0"), &[region]);
    rig.start_task(TaskSpec { class: Class::INDEPENDENT, trickle: Some(20 * MILLISECOND), ..load });
    rig.run_for(SECOND);
    let mut log = rig.controller_state();
    for _ in 0..12 {
        let blade = *rig.parts(PartKind::Memory).choose(&mut random).unwrap();
        let wait = *[1, 3, 10, 30, 100, 300, 1500].choose(&mut random).unwrap() * MILLISECOND;
        let mut fault = None;
        match random.random_range(0..8) {
            0 => log = rig.controller_state(),
            1 | 2 => rig.recover_controller(log.clone()),
            3 => fault = Some(Fault::Crash(*rig.parts(PartKind::Switch).choose(&mut random).unwrap())),
            4 | 5 => fault = Some(Fault::Drain(blade)),
            _ => {
                rig.run_for(5 * SECOND);
                fault = Some(Fault::Crash(blade));
            }
        }
        fault.iter().for_each(|it| rig.inject(it));
        rig.run_for(wait);
        fault.iter().for_each(|it| rig.lift(it));
    }
    rig.run_for(10 * SECOND);
    println!("seed {seed}: {:?}", state(&rig));
    assert!(!matches!(state(&rig), RegionState::Lost(_)));
    assert!(rig.view().groups.values().all(|row| !row.inherited));
    for blade in 0..4 {
        rig.command(Command::Undrain(format!("mem{blade}"))).unwrap();
    }
    // The oracle of domains takes the rows' word for where the copies are.
    let tally = rig.finish().tally;
    assert!(tally.broken().iter().all(|it| *it == Promise::ExactDomain), "{tally}");
}

#[test]
fn no_series_of_recoveries_loses_a_region_that_a_blade_still_has() {
    let _printing = std::env::var("FATEWIRE_TRACE").ok().map(|it| fatewire_sim::trace::print(it.parse().unwrap()));
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    (number("FIRST_SEED", 0)..).take(number("SEEDS", 40).try_into().unwrap()).for_each(recover_at_random);
}
