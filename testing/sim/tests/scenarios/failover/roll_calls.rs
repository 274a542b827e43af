//! A cold start calls the roll, and a part that knows more than the log seals the rack.

use crate::folders::close_tasks;
use crate::scene::{Scene, play_on, play_unjudged, play_unjudged_on};
use fatewire_check::oracle::Class;
use fatewire_check::record::NEVER;
use fatewire_sim::Verb::{Flush, Read, Write};
use fatewire_sim::{Fault, PartIndex, Rig, SECOND, TaskSpec};
use fatewire_wire::command::Command;
use fatewire_wire::view::{PartKind, RegionState, TaskState};

fn is_sealed(rig: &Rig) -> bool {
    rig.view().era.seal.is_some()
}

fn is_inherited(rig: &Rig) -> bool {
    rig.view().groups.values().all(|row| row.inherited)
}

fn everything(it: &Scene) -> Vec<PartIndex> {
    use PartKind::*;
    [Controller, Switch, Processor, Memory, Storage].into_iter().flat_map(|kind| it.rig.parts(kind)).collect()
}

/// Commits a command that changes no row, and gives the parts time to hear of it.
fn set_user(it: &mut Scene) {
    it.rig.command(Command::SetUser { tenant: "ann".into(), user: Some("nobody".into()) }).unwrap();
    it.rig.run_for(SECOND);
}

fn admits_a_task(it: &mut Scene) -> bool {
    let task = it.rig.start_task(TaskSpec::on(it.p1, &[it.region]));
    it.rig.run_for(5 * SECOND);
    it.rig.task(task).admitted.end != NEVER
}

/// Cuts the power of every part, and puts back the log from before one command. Blade `absent` stays off.
fn forget_a_command(it: &mut Scene, absent: Option<PartIndex>) -> Option<Fault> {
    close_tasks(it);
    let log = it.rig.controller_state();
    it.rig.back_up(it.a);
    it.rig.back_up(it.b);
    set_user(it);
    let others = everything(it).into_iter().filter(|part| Some(*part) != absent).collect();
    let (outage, away) =
        (it.fault(Fault::PowerLoss(others)), absent.map(|blade| it.fault(Fault::PowerLoss(vec![blade]))));
    let restores = absent.map(|_| [it.a, it.b].map(|blade| it.fault(Fault::OldDisk(blade))));
    it.rig.keep_operator_away();
    it.rig.recover_controller(log);
    restores.iter().flatten().chain([&outage]).for_each(|fault| it.lift(fault));
    it.rig.run_for(30 * SECOND);
    away
}

#[test]
fn the_disks_seal_a_rack_whose_log_has_lost_a_command_in_a_power_cut() {
    play_unjudged_on(Class::MIRRORED, true, |it| {
        forget_a_command(it, None);
        assert!(is_sealed(&it.rig) && is_inherited(&it.rig) && !admits_a_task(it));
        it.rig.command(Command::Proceed { accepts_loss: Some(0) }).unwrap();
        let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn the_later_log_lifts_a_seal_that_nobody_has_accepted() {
    play_unjudged_on(Class::MIRRORED, true, |it| {
        close_tasks(it);
        it.rig.keep_operator_away();
        let early = it.rig.controller_state();
        set_user(it);
        for (log, seals) in [(early, true), (it.rig.controller_state(), false)] {
            let outage = it.fault(Fault::PowerLoss(everything(it)));
            it.rig.recover_controller(log);
            it.lift(&outage);
            it.rig.run_for(10 * SECOND);
            assert_eq!((is_sealed(&it.rig), admits_a_task(it)), (seals, !seals));
        }
    });
}

#[test]
fn no_volume_opens_while_the_only_blade_that_knows_better_is_off() {
    play_unjudged_on(Class::MIRRORED, true, |it| {
        let away = forget_a_command(it, Some(it.c)).unwrap();
        assert!(!is_sealed(&it.rig) && is_inherited(&it.rig) && !admits_a_task(it));
        it.lift(&away);
        it.rig.require("the seal", is_sealed);
    });
}

#[test]
fn a_switch_that_alone_knows_better_seals_the_rack_before_it_restarts() {
    play_unjudged(Class::MIRRORED, |it| {
        let log = it.rig.controller_state();
        set_user(it);
        it.rig.keep_operator_away();
        it.rig.recover_controller(log);
        it.rig.run_for(5 * SECOND);
        assert!(is_sealed(&it.rig) && it.has_failed(it.t0) && it.has_failed(it.t1));
        assert!(it.rig.view().regions.values().all(|row| matches!(row.state, RegionState::Tainted(_))));
    });
}

#[test]
fn neither_a_processor_that_misses_the_roll_call_nor_its_task_is_declared_dead() {
    for has_gone_back in [false, true] {
        play_unjudged(Class::MIRRORED, |it| {
            let log = it.rig.controller_state();
            set_user(it);
            it.fail_over();
            let log = if has_gone_back { log } else { it.rig.controller_state() };
            let others = everything(it).into_iter().filter(|part| *part != it.p0).collect();
            let outage = it.fault(Fault::PowerLoss([it.controllers(), vec![it.s0, it.s1]].concat()));
            it.fault(Fault::Split(vec![it.p0], others));
            it.rig.keep_operator_away();
            it.rig.recover_controller(log);
            it.lift(&outage);
            it.rig.run_for(60 * SECOND);
            let undeclared = it.rig.view().tasks.values().filter(|row| !matches!(row.state, TaskState::Failed(_)));
            assert_eq!((it.is_dead(it.p0), undeclared.count(), is_sealed(&it.rig)), (false, 2, has_gone_back));
            it.rig.command(Command::Proceed { accepts_loss: Some(0) }).unwrap();
            it.await_death(it.p0);
            assert!(admits_a_task(it));
        });
    }
}

#[test]
fn a_rack_that_loses_power_needs_no_operator_once_every_part_is_back() {
    play_on(Class::MIRRORED, true, |it| {
        for _ in 0..10 {
            let writer = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Write, 0);
            it.complete(writer, Flush, 0);
            assert!(it.rig.task_was_served(writer));
            let outage = it.fault(Fault::PowerLoss(everything(it)));
            it.lift(&outage);
            it.rig.run_for(5 * SECOND);
        }
    });
}
