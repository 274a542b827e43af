//! Scenarios of failure domains during takeovers and controller faults, and regression tests for bugs that random
//! storms found.

mod endings;
mod handovers;

use crate::scene::{Scene, play, play_on};
use fatewire_check::oracle::Class;
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, SECOND, TaskSpec};

fn process(it: &Scene) -> TaskSpec {
    TaskSpec { class: Class::PROCESS, ..TaskSpec::on(it.p1, &[it.region]) }
}

#[test]
fn a_read_is_still_an_edge_after_a_failover() {
    play(|it| {
        let (reader, idler) = (it.run_extra_task(process(it), Read, 0), it.rig.start_task(process(it)));
        it.fail_over();
        it.fault(Fault::Crash(it.a));
        it.rig.run_for(SECOND);
        assert!(it.has_failed(reader) && !it.has_failed(idler));
    });
}

#[test]
fn a_declaration_waits_for_a_processor_s_report_only_if_that_could_change_the_domain() {
    for reads in [None, Some(false), Some(true)] {
        play(|it| {
            let task = reads.map(|reads| match reads {
                true => it.run_extra_task(process(it), Read, 0),
                false => it.rig.start_task(process(it)),
            });
            it.rig.run_for(100 * MILLISECOND);
            let pause = it.fault(Fault::Pause(it.p1));
            it.fail_over();
            it.fault(Fault::Crash(it.a));
            it.rig.run_for(600 * MILLISECOND);
            assert_eq!(it.is_dead(it.a), task.is_none(), "{reads:?}");
            it.lift(&pause);
            it.rig.run_for(SECOND);
            assert!(it.is_dead(it.a) && !it.is_dead(it.p1));
            assert_eq!(task.map(|task| it.has_failed(task)), reads);
        });
    }
}

#[test]
fn silent_blades_do_not_end_the_wait_for_a_processor_s_report() {
    play(|it| {
        let region =
            it.rig.create(Class::TAINTED, vec![0], |spec| spec.on = vec!["mem0".into(), "mem1".into()]).unwrap();
        let idler = it.rig.start_task(TaskSpec { class: Class::COMPLETE, ..TaskSpec::on(it.p1, &[region]) });
        it.rig.run_for(100 * MILLISECOND);
        let pauses = [it.p1, it.rig.part("mem1")].map(|part| it.fault(Fault::Pause(part)));
        it.fault(Fault::PowerLoss(vec![it.s0]));
        it.fault(Fault::Crash(it.rig.part("mem0")));
        it.await_takeover(it.s0);
        it.rig.run_for(100 * MILLISECOND);
        // The switch's own stall is no silence, so the paused parts outlive its first second.
        let stall = it.fault(Fault::Pause(it.s1));
        it.rig.run_for(900 * MILLISECOND);
        it.lift(&stall);
        it.rig.run_for(300 * MILLISECOND);
        pauses.iter().for_each(|pause| it.lift(pause));
        it.rig.run_for(SECOND);
        assert!(it.has_failed(idler) && !it.is_dead(it.p1));
        assert_eq!(it.rig.remedy(region), None);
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
        for part in [it.p0, it.a, it.s0] {
            it.fault(Fault::Crash(part));
        }
        it.await_death(it.p0);
        it.rig.run_for(SECOND);
        assert!(!it.has_failed(it.t1));
    });
}

#[test]
fn the_switch_or_the_leader_may_die_or_pause_at_each_step_from_hold_to_notice() {
    for step in ["Hold", "Held", "Declare", "Outcome", "Update", "Notice"] {
        for (fault, hits_switch) in
            [Fault::Crash, Fault::Pause].into_iter().flat_map(|fault| [(fault, true), (fault, false)])
        {
            play(|it| {
                let victim = it.run_extra_task(process(it), Write, 0);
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
        let program = it.run_extra_task(TaskSpec { program: true, ..process(it) }, Read, 0);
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

/// Runs until the switch has proposed a declaration, and keeps the proposal from reaching the controller.
fn hold_up_the_proposal(it: &mut Scene) {
    it.until("Declare");
    it.fault(Fault::Cut(vec![it.s0], it.controllers()));
}

#[test]
fn a_first_touch_waits_while_the_region_s_fate_is_open() {
    for taints in [false, true] {
        play_on(Class::TAINTED, false, |it| {
            let rebuild_target = it.rig.start_task(process(it));
            it.complete(it.t0, Write, 0);
            it.answered(rebuild_target);
            if taints {
                it.rig.crash_task(it.t0)
            } else {
                _ = it.fault(Fault::DeclareDead(it.a))
            }
            hold_up_the_proposal(it);
            it.stuck(rebuild_target, Read, 0);
        });
    }
}

#[test]
fn a_proposed_hold_stays_although_the_suspect_comes_back() {
    play(|it| {
        let victim = it.run_extra_task(process(it), Read, 0);
        let pause = it.fault(Fault::Pause(it.a));
        hold_up_the_proposal(it);
        it.lift(&pause);
        it.rig.run_for(50 * MILLISECOND);
        it.stuck(victim, Read, 0);
    });
}

#[test]
fn a_task_that_has_been_declared_dead_cannot_write_while_the_news_is_on_its_way() {
    play(|it| {
        let mate = |it: &Scene| TaskSpec { group: Some("pair".into()), ..TaskSpec::on(it.p1, &[it.region]) };
        let [first, second] = [(); 2].map(|()| it.run_extra_task(mate(it), Read, 0));
        it.rig.crash_task(first);
        it.until("Declare");
        it.fault(Fault::Cut(it.controllers(), vec![it.s0, it.p1]));
        it.rig.run_for(10 * MILLISECOND);
        it.stuck(second, Write, 0);
        it.complete(it.t0, Read, 0);
    });
}

#[test]
fn an_edge_that_untaint_dropped_does_not_come_back_with_a_failover() {
    play_on(Class::TAINTED, false, |it| {
        let writer = it.run_extra_task(TaskSpec { class: Class::INDEPENDENT, ..process(it) }, Write, 0);
        it.complete(it.t0, Write, 0);
        it.rig.crash_task(it.t0);
        it.rig.run_for(100 * MILLISECOND);
        it.rig.command(it.rig.remedy(it.region).unwrap()).unwrap();
        it.fail_over();
        it.rig.crash_task(writer);
        it.rig.run_for(100 * MILLISECOND);
        assert_eq!(it.rig.remedy(it.region), None);
    });
}

#[test]
fn a_new_switch_waits_out_the_lease_that_the_old_one_gave_a_program() {
    play(|it| {
        it.run_extra_task(TaskSpec { program: true, ..process(it) }, Read, 0);
        it.rig.run_for(200 * MILLISECOND);
        it.fault(Fault::Pause(it.p1));
        it.fault(Fault::DeclareDead(it.p1));
        it.fail_over();
        it.await_death(it.p1);
    });
}

#[test]
fn an_answer_from_the_old_switch_is_not_handed_over_once_the_touches_have_been_reported() {
    play(|it| {
        let reader = it.rig.start_task(process(it));
        it.answered(reader);
        it.rig.request(reader, Read, it.region, 0);
        it.until("Reply");
        let pause = it.fault(Fault::PauseTask(reader));
        it.rig.run_for(MILLISECOND);
        it.fail_over();
        it.lift(&pause);
        it.answered(reader);
        it.fault(Fault::Crash(it.a));
        it.rig.run_for(SECOND);
        assert!(it.has_failed(reader));
    });
}

#[test]
fn an_answer_that_was_on_its_way_when_the_hold_came_is_not_handed_over() {
    play(|it| {
        let victim = it.run_extra_task(process(it), Read, 0);
        it.rig.request(victim, Write, it.region, 0);
        it.until("Reply");
        let pause = it.fault(Fault::PauseTask(victim));
        it.fault(Fault::Crash(it.a));
        hold_up_the_proposal(it);
        it.lift(&pause);
        it.rig.run_for(10 * MILLISECOND);
        assert!(!it.rig.task_idle(victim));
    });
}

#[test]
fn a_program_that_never_confirms_its_hold_freezes_no_neighbour() {
    play(|it| {
        let laggard = it.run_extra_task(TaskSpec { program: true, ..process(it) }, Read, 0);
        let neighbour = it.rig.start_task(TaskSpec { program: true, ..TaskSpec::on(it.p1, &[]) });
        it.rig.run_for(200 * MILLISECOND);
        it.fault(Fault::PauseTask(laggard));
        it.fault(Fault::Crash(it.a));
        // Pause the controller, so that no declaration commits and the hold stays in place.
        for replica in it.controllers() {
            it.fault(Fault::Pause(replica));
        }
        it.rig.run_for(2 * SECOND);
        assert!(it.rig.run_until(20 * MILLISECOND, |rig| rig.program_runs(neighbour)), "the neighbour is frozen");
        assert!(!it.rig.program_runs(laggard));
    });
}

#[test]
fn a_stream_of_programs_that_never_confirm_does_not_put_off_a_declaration() {
    play(|it| {
        let pairs = [1, 2, 3, 4, 5, 6, 7, 8].map(|group| {
            let spec = |program| TaskSpec { program, group: Some(format!("g{group}")), ..TaskSpec::on(it.p1, &[]) };
            [false, true].map(spec).map(|spec| it.rig.start_task(spec))
        });
        it.rig.run_for(200 * MILLISECOND);
        for [_, laggard] in &pairs {
            it.fault(Fault::PauseTask(*laggard));
        }
        for (nth, [mate, _]) in pairs.into_iter().enumerate() {
            it.rig.crash_task(mate);
            if nth == 1 {
                it.fault(Fault::Crash(it.c));
            }
            it.rig.run_for(200 * MILLISECOND);
        }
        assert!(it.is_dead(it.c));
    });
}

/// Each group gains a program after it was held, so its proposal is stale, and the next group crashes in the meantime.
#[test]
fn a_stream_of_groups_that_outgrow_their_holds_does_not_put_off_a_declaration() {
    play(|it| {
        let p1 = it.p1;
        let spec = |group, program| TaskSpec { program, group: Some(format!("g{group}")), ..TaskSpec::on(p1, &[]) };
        let mates: Vec<_> = (0..4).map(|group| it.rig.start_task(spec(group, false))).collect();
        let laggards: Vec<_> = (0..4).map(|group| it.rig.start_task(spec(group, true))).collect();
        it.rig.run_for(200 * MILLISECOND);
        for laggard in laggards {
            it.fault(Fault::PauseTask(laggard));
        }
        for (group, mate) in mates.into_iter().enumerate() {
            it.rig.crash_task(mate);
            it.rig.run_for(100 * MILLISECOND);
            if group == 0 {
                it.fault(Fault::Crash(it.c));
                it.rig.run_for(10 * MILLISECOND);
            }
            if !it.is_dead(it.c) {
                it.rig.start_task(spec(group, true));
                it.rig.run_until_sent(SECOND, "Declare");
                it.rig.run_for(20 * MILLISECOND);
            }
        }
        assert!(it.is_dead(it.c));
    });
}

#[test]
fn survivors_do_not_go_on_when_the_declaration_is_refused() {
    play(|it| {
        for replica in it.controllers() {
            it.fault(Fault::Pause(replica));
        }
        it.fault(Fault::Crash(it.a));
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(5 * SECOND);
        assert!(!it.rig.task_idle(it.t0), "a write was answered with one copy, on no early verdict");
    });
}

#[test]
fn a_core_that_goes_away_at_the_end_of_a_short_cut_kills_nobody() {
    play(|it| {
        let cut = it.fault(Fault::Split(vec![it.a], vec![it.s0, it.s1]));
        it.rig.run_for(720 * MILLISECOND);
        it.rig.set_core_stalled(true);
        let pause = it.fault(Fault::Pause(it.a));
        it.lift(&cut);
        it.rig.run_for(500 * MILLISECOND);
        it.rig.set_core_stalled(false);
        it.lift(&pause);
        it.rig.run_for(2 * SECOND);
        assert!(!it.is_dead(it.a));
    });
}

#[test]
fn a_part_that_sleeps_on_a_core_that_is_away_is_not_dead() {
    for sleeper in [|it: &Scene| it.p0, |it: &Scene| it.a, |it: &Scene| it.s0] {
        play(|it| {
            it.rig.set_core_stalled(true);
            let pause = it.fault(Fault::Pause(sleeper(it)));
            // Stay below five seconds, after which a running pipeline reports the blade's lane as dead. On a real host
            // that pipeline would be stalled on the same core.
            it.rig.run_for(4 * SECOND);
            it.rig.set_core_stalled(false);
            it.lift(&pause);
            it.rig.run_for(2 * SECOND);
            assert!(!it.is_dead(sleeper(it)));
            it.complete(it.t0, Write, 0);
        });
    }
}

#[test]
fn a_core_that_never_comes_back_hides_no_death_for_good() {
    play(|it| {
        it.rig.set_core_stalled(true);
        for part in [it.p0, it.a] {
            it.fault(Fault::Pause(part));
            assert!(it.rig.run_until(12 * SECOND, |rig| rig.has_died(part)));
        }
    });
}

/// The switch sends no heartbeats while it is paused, so every blade has been quiet for too long when it resumes.
#[test]
fn a_switch_that_was_paused_holds_no_task_for_the_silence_that_it_caused() {
    play(|it| {
        let region = it.rig.create(Class::UNMIRRORED, vec![0], |_| {}).unwrap();
        let task = it.rig.start_task(TaskSpec::on(it.p1, &[region]));
        it.rig.request(task, Write, region, 0);
        it.answered(task);
        // Remove the standby, which would take over during the pause.
        it.fault(Fault::Crash(it.s1));
        it.await_death(it.s1);
        it.rig.run_for(3 * SECOND);
        let pause = it.fault(Fault::Pause(it.s0));
        it.rig.run_for(3 * SECOND);
        it.lift(&pause);
        assert_eq!(it.rig.run_until_sent(3 * SECOND, "Hold"), None);
        assert!(!it.has_failed(task));
    });
}
