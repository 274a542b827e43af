//! Domains across takeovers and controller faults, and the incidents that random storms first found.

use crate::scene::{Scene, play, play_on};
use fatewire_check::oracle::Class;
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, SECOND, TaskWish};

fn process(it: &Scene) -> TaskWish {
    TaskWish { class: Class::PROCESS, ..TaskWish::on(it.p1, &[it.region]) }
}

#[test]
fn a_read_is_still_an_edge_after_a_failover() {
    play(|it| {
        let (reader, idler) = (it.visitor(process(it), Read, 0), it.rig.start_task(process(it)));
        it.fail_over();
        it.fault(Fault::Crash(it.a));
        it.rig.run_for(SECOND);
        assert!(it.has_failed(reader) && !it.has_failed(idler));
    });
}

#[test]
fn a_write_still_taints_when_its_processor_dies_with_the_switch() {
    play_on(Class::TAINTED, false, |it| {
        it.complete(it.t0, Write, 0);
        it.fault(Fault::PowerLoss(vec![it.p0, it.s0]));
        it.await_death(it.p0);
        it.rig.run_for(SECOND);
        assert!(it.has_failed(it.t1));
    });
}

#[test]
fn a_reader_taints_nothing_when_its_processor_the_switch_and_one_mirror_die_together() {
    play_on(Class::TAINTED, false, |it| {
        [it.p0, it.a, it.s0].into_iter().for_each(|part| _ = it.fault(Fault::Crash(part)));
        it.await_death(it.p0);
        it.rig.run_for(SECOND);
        assert!(!it.has_failed(it.t1));
    });
}

#[test]
fn the_switch_or_the_leader_may_die_or_pause_at_each_step_from_hold_to_notice() {
    for step in ["Hold", "Held", "Declare", "Update", "Notice"] {
        for (fault, hits_switch) in
            [Fault::Crash, Fault::Pause].into_iter().flat_map(|fault| [(fault, true), (fault, false)])
        {
            play(|it| {
                let victim = it.visitor(process(it), Write, 0);
                it.rig.burst(50);
                it.fault(Fault::Crash(it.a));
                it.until(step);
                it.fault(fault(if hits_switch { it.s0 } else { it.rig.leader() }));
                it.rig.run_for(3 * SECOND);
                assert!(it.has_failed(victim) && !it.has_failed(it.t0) && !it.has_failed(it.t1));
            });
        }
    }
}

#[test]
fn a_program_on_a_cut_off_processor_is_frozen_before_it_is_declared_dead() {
    play(|it| {
        let program = it.visitor(TaskWish { program: true, ..process(it) }, Read, 0);
        it.rig.run_for(200 * MILLISECOND);
        it.fault(Fault::Split(vec![it.p1], [it.controllers(), vec![it.s0]].concat()));
        it.fault(Fault::Crash(it.a));
        it.await_death(it.a);
        assert!(!it.has_failed(program), "it cannot have heard yet");
    });
}

#[test]
fn processors_hear_of_a_takeover_after_the_controller_lost_power() {
    play(|it| {
        let blackout = it.fault(Fault::PowerLoss([it.controllers(), vec![it.s0]].concat()));
        it.rig.run_for(10 * MILLISECOND);
        it.lift(&blackout);
        it.rig.run_for(5 * SECOND);
        assert!(it.is_dead(it.s0));
        assert!(!it.is_dead(it.p0) && !it.is_dead(it.p1));
    });
}
