//! The controller's log has a cold start, and may have gone back to a backup, while the other parts run on.

use crate::scene::{Scene, play, play_on};
use fatewire_check::oracle::Class;
use fatewire_sim::Verb::{Flush, Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec};
use fatewire_wire::command::Command;
use fatewire_wire::view::{PartKind, RegionState};

fn has_inherited(rig: &Rig) -> bool {
    rig.view().groups.values().any(|row| row.inherited)
}

fn close_tasks(it: &mut Scene) {
    for task in [it.t0, it.t1] {
        it.rig.close_task(task);
    }
    it.rig.run_for(SECOND);
}

/// Has a new task make requests on page 5 and end, and says whether it was served.
fn visit(it: &mut Scene, verbs: &[fatewire_sim::Verb]) -> bool {
    let task = it.rig.start_task(TaskSpec::on(it.p1, &[it.region]));
    for verb in verbs {
        it.complete(task, *verb, 5);
    }
    let was_served = it.rig.task_was_served(task);
    it.rig.close_task(task);
    it.rig.run_for(SECOND);
    was_served
}

/// Ends a cut, and loses what it has held back for `part`, as when the other side has lost power.
fn heal_without_news(it: &mut Scene, cut: &Fault, part: PartIndex) {
    for other in [it.controllers(), vec![it.s0, it.s1]].concat() {
        it.fault(Fault::ResetAll(other, part));
    }
    it.lift(cut);
}

#[test]
fn a_switch_that_keeps_its_lease_carries_the_rack_through_a_cold_start_and_a_death() {
    play(|it| {
        it.complete(it.t0, Write, 0);
        let (era, active) = (it.rig.view().era.id, it.rig.view().active);
        let outage = it.fault(Fault::Reboot(it.controllers()));
        it.fault(Fault::Crash(it.a));
        it.rig.run_for(2 * SECOND);
        it.lift(&outage);
        it.await_death(it.a);
        it.complete(it.t0, Write, 0);
        assert!(it.rig.view().era.id != era && it.rig.view().active == active);
        it.fault(Fault::Crash(it.s0));
        assert!(!it.rig.run_until(2 * SECOND, has_inherited));
        it.complete(it.t1, Read, 0);
        assert!(it.rig.task_was_served(it.t1));
    });
}

#[test]
fn tasks_and_copies_outlive_a_cold_start_that_takes_the_switches_too() {
    for durable in [false, true] {
        play_on(Class::MIRRORED, durable, |it| {
            it.complete(it.t0, Write, 0);
            let outage = it.fault(Fault::PowerLoss([it.controllers(), vec![it.s0, it.s1]].concat()));
            it.rig.run_for(SECOND);
            it.lift(&outage);
            it.rig.require("inherited groups", has_inherited);
            it.complete(it.t1, Read, 0);
            assert!(it.rig.task_was_served(it.t1) && !it.is_dead(it.a) && !it.is_dead(it.b));
        });
    }
}

#[test]
fn a_cold_start_at_the_end_of_a_drain_taints_nothing() {
    for (step, is_target_late) in ["Stamp", "Adopt", "FinishRebuild"].map(|it| [(it, false), (it, true)]).concat() {
        play(|it| {
            it.complete(it.t0, Write, 0);
            it.fault(Fault::Drain(it.b));
            it.until(step);
            let late = is_target_late.then(|| it.delay(it.s0, it.c));
            it.rig.run_for(MILLISECOND / 2 * u64::from(is_target_late));
            let outage = it.fault(Fault::PowerLoss([it.controllers(), vec![it.s0, it.s1]].concat()));
            it.rig.run_for(SECOND);
            late.into_iter().chain([outage]).for_each(|fault| it.lift(&fault));
            it.rig.run_for(5 * SECOND);
            let state = &it.rig.view().regions.values().next().unwrap().state;
            assert_eq!(*state, RegionState::Sound, "at {step}, with a late target: {is_target_late}");
            it.complete(it.t1, Read, 0);
        });
    }
}

#[test]
fn a_region_s_sound_extent_serves_nothing_once_another_has_tainted_it() {
    let mut rig = Rig::new(Shape { memory: 4, ..Shape::default() }, 0);
    let region = rig.create(Class::MIRRORED, vec![0, 1 << 20], |spec| spec.spread = true).unwrap();
    let task = rig.start_task(TaskSpec { class: Class::INDEPENDENT, ..TaskSpec::on(rig.part("proc0"), &[region]) });
    for page in [0, 1 << 20] {
        rig.request(task, Write, region, page);
    }
    rig.run_for(SECOND);
    let row = rig.view().regions.values().next().unwrap();
    let [first, last] = [0, row.extents.len() - 1].map(|at| &rig.view().groups[&row.extents[at].group].members);
    let lost = last.iter().find(|it| !first.contains(it)).expect("the extents are spread");
    let blade = rig.part(&rig.view().parts[&lost.part].name);
    let [controllers, switches] = [PartKind::Controller, PartKind::Switch].map(|kind| rig.parts(kind));
    let outage = Fault::PowerLoss([&controllers[..], &switches, &[blade]].concat());
    rig.inject(&outage);
    rig.run_for(SECOND);
    rig.lift(&outage);

    let is_tainted = |rig: &Rig| rig.view().regions.values().all(|row| row.state != RegionState::Sound);
    rig.require("the taint", is_tainted);
    let deaf = Fault::Cut(controllers, switches);
    rig.inject(&deaf);
    rig.request(task, Write, region, 0);
    rig.run_for(20 * MILLISECOND);
    rig.lift(&deaf);
    rig.require("an answer", |rig| rig.task_idle(task));
    assert!(!rig.last_was_served(task));

    rig.command(Command::Untaint(rig.region_name(region))).unwrap();
    rig.run_for(SECOND);
    let reader = rig.start_task(TaskSpec::on(rig.part("proc1"), &[region]));
    rig.request(reader, Read, region, 0);
    rig.run_for(SECOND);
    assert!(rig.task_idle(reader) && rig.task_was_served(reader));
    assert_eq!(rig.finish().tally.broken(), []);
}

#[test]
fn parts_follow_a_switch_whose_epoch_is_less_than_one_that_the_log_has_lost() {
    play(|it| {
        let before = it.rig.controller_state();
        for _ in 0..3 {
            it.fail_over();
        }
        it.complete(it.t0, Write, 0);
        it.rig.recover_controller(before);
        it.rig.require("inherited groups", has_inherited);
        it.rig.accept_contents(it.region);
        assert!(visit(it, &[Read]) && !it.is_dead(it.a) && !it.is_dead(it.p1));
    });
}

#[test]
fn a_switch_that_slept_through_a_forgotten_takeover_does_not_vouch() {
    for standby_is_back in [false, true] {
        play(|it| {
            close_tasks(it);
            let before = it.rig.controller_state();
            let others = [it.controllers(), vec![it.s1]].concat();
            let cut = it.fault(Fault::Split(vec![it.s0], others));
            it.await_takeover(it.s0);
            let crash = it.fault(Fault::Crash(it.s1));
            it.rig.recover_controller(before);
            if standby_is_back {
                // The new standby finds the old switch active in its rows, and is asked for leases.
                let apart = it.fault(Fault::Split(vec![it.s0], it.controllers()));
                heal_without_news(it, &cut, it.s0);
                it.lift(&crash);
                it.rig.run_until(300 * MILLISECOND, has_inherited);
                it.lift(&apart);
            } else {
                heal_without_news(it, &cut, it.s0);
            }
            it.rig.require("inherited groups", |rig| has_inherited(rig) || !rig.view().era.is_in_doubt);
            assert!(it.rig.has_died(it.s0));
        });
    }
}

#[test]
fn a_switch_that_knows_more_than_the_log_does_not_vouch() {
    play(|it| {
        let before = it.rig.controller_state();
        it.rig.command(Command::Drain("mem2".into())).unwrap();
        it.rig.run_for(SECOND);
        it.rig.recover_controller(before);
        it.rig.require("inherited groups", has_inherited);
    });
}

/// Blade A is cut off, and the rack writes without it. Then the log goes back to before all that.
fn forget_a_death(it: &mut Scene, verbs: &[fatewire_sim::Verb]) {
    close_tasks(it);
    let before = it.rig.controller_state();
    let cut = it.fault(Fault::Split(vec![it.a], [it.controllers(), vec![it.s0, it.s1]].concat()));
    it.await_death(it.a);
    assert!(visit(it, verbs));
    it.rig.recover_controller_unseen(before);
    heal_without_news(it, &cut, it.a);
}

#[test]
fn a_volume_serves_its_later_copy_if_a_restored_log_takes_a_stale_member_for_live() {
    play_on(Class::MIRRORED, true, |it| {
        forget_a_death(it, &[Write, Flush]);
        it.rig.run_for(5 * SECOND);
        assert!(visit(it, &[Read]));
    });
}

#[test]
fn a_region_is_tainted_if_a_restored_log_takes_a_stale_member_for_live_and_the_other_has_died() {
    play(|it| {
        forget_a_death(it, &[Write]);
        it.fault(Fault::Crash(it.b));
        it.rig.require("a taint", |rig| rig.view().regions.values().all(|it| it.state != RegionState::Sound));
        it.rig.require("the roll call", |rig| !rig.view().era.is_held());
        it.rig.command(Command::Reset(it.rig.region_name(it.region))).unwrap();
    });
}

#[test]
fn blades_that_have_not_noticed_a_cold_start_serve_its_switch_at_once() {
    play(|it| {
        let outage = it.fault(Fault::PowerLoss([it.controllers(), vec![it.s0, it.s1]].concat()));
        it.lift(&outage);
        it.rig.require("inherited groups", has_inherited);
        assert!(it.rig.run_until(300 * MILLISECOND, |rig| !has_inherited(rig)));
    });
}
