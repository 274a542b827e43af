//! Scenarios in which the standby switch takes over. They cover resent requests, replicas that must catch up, leases,
//! and the fencing of the old switch.

mod eras;
mod recoveries;
mod roll_calls;
mod second_restores;

use crate::scene::{play, play_on};
use fatewire_check::oracle::Class;
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, Rig, SECOND};
use fatewire_wire::view::{PartKind, View};

#[test]
fn a_write_sent_again_to_a_new_switch_applies_once() {
    play(|it| {
        it.write_and_lose_the_answer();
        it.fail_over();
        it.overwrite_and_let_the_retry_in();
    });
}

#[test]
fn a_new_switch_levels_a_write_that_only_one_replica_got() {
    play(|it| {
        it.delay(it.s0, it.b);
        it.stuck(it.t0, Write, 0);
        it.rig.crash_task(it.t0);
        it.fail_over();
        it.complete(it.t1, Read, 0);
    });
}

#[test]
fn the_replica_that_was_behind_gets_the_retry_records_too() {
    play(|it| {
        let slow = it.delay(it.s0, it.b);
        it.write_and_lose_the_answer();
        it.fail_over();
        it.lift(&slow);
        it.fault(Fault::Crash(it.a));
        it.fail_over();
        it.overwrite_and_let_the_retry_in();
    });
}

#[test]
fn levelling_may_be_cut_short_at_any_step() {
    for (step, source_dies) in
        ["Opened", "Tail", "Patch", "Adopt", "Done"].into_iter().flat_map(|step| [(step, false), (step, true)])
    {
        play(|it| {
            let slow = it.delay(it.s0, it.b);
            it.begin(it.t0, Write, 0);
            it.write_and_lose_the_answer();
            let crash = it.fault(Fault::Crash(it.s0));
            it.until(step);
            it.lift(&slow);
            it.lift(&crash);
            if source_dies {
                it.fault(Fault::Crash(it.a));
            }
            it.fault(Fault::Crash(it.s1));
            it.rig.run_for(MILLISECOND);
            it.lift(&Fault::Crash(it.s1));
            it.overwrite_and_let_the_retry_in();
        });
    }
}

#[test]
fn a_blade_refuses_the_old_switch_s_late_write() {
    play(|it| {
        let late = it.delay(it.s0, it.b);
        it.delay(it.s0, it.a);
        it.stuck(it.t0, Write, 0);
        it.fault(Fault::Pause(it.s0));
        it.rig.crash_task(it.t0);
        it.await_takeover(it.s0);
        it.lift(&Fault::Pause(it.s0));
        it.lift(&late);
        it.rig.run_for(20 * MILLISECOND);
        it.complete(it.t1, Read, 0);
    });
}

#[test]
fn a_switch_that_is_cut_off_with_a_replica_and_a_processor_serves_nothing() {
    for verb in [Read, Write] {
        play(|it| {
            let outside = [it.controllers(), vec![it.s1, it.p1, it.b, it.c]].concat();
            it.fault(Fault::Split(vec![it.s0, it.p0, it.a], outside));
            it.await_death(it.a);
            it.complete(it.t1, Write, 0);
            it.await_death(it.p0);
            it.rig.request(it.t0, verb, it.region, 0);
            assert_eq!(it.rig.run_until_sent(SECOND, &format!("{verb:?} group")), None);
        });
    }
}

#[test]
fn a_new_switch_neither_serves_nor_declares_until_the_old_lease_is_over() {
    play(|it| {
        it.fault(Fault::Cut(it.controllers(), vec![it.s0, it.p0]));
        it.fault(Fault::Crash(it.c));
        it.fault(Fault::Drain(it.s0));
        let old = it.s0;
        it.rig.require("a takeover", |rig| rig.active_switch() != old);
        it.fault(Fault::DeclareDead(it.b));
        it.rig.request(it.t1, Write, it.region, 0);
        it.rig.run_for(25 * MILLISECOND);
        assert!(!it.rig.task_idle(it.t1) && !it.is_dead(it.b));
    });
}

#[test]
fn the_old_switch_s_late_proposal_is_refused() {
    play(|it| {
        it.fault(Fault::Split(vec![it.s0], vec![it.b]));
        let cut = it.fault(Fault::Split(vec![it.s1], vec![it.b]));
        assert!(it.rig.run_until_sent(2 * SECOND, "Declare").is_some());
        let late = it.fault(Fault::Cut(vec![it.s0], it.controllers()));
        it.lift(&cut);
        it.fault(Fault::Cut(it.controllers(), vec![it.s0]));
        it.fault(Fault::Drain(it.s0));
        it.await_takeover(it.s0);
        it.lift(&late);
        it.rig.run_for(100 * MILLISECOND);
        assert!(!it.is_dead(it.b), "the new switch hears it well");
    });
}

#[test]
fn a_rack_without_its_controller_serves_but_admits_nobody_and_fails_nothing_over() {
    play(|it| {
        it.fault(Fault::PowerLoss(it.controllers()[1..].into()));
        let refused = it.rig.start_task(fatewire_sim::TaskSpec::on(it.p0, &[it.region]));
        it.rig.run_for(4 * SECOND);
        assert!(!it.rig.task_lives(refused) && it.rig.task(refused).admitted.end == u64::MAX);
        it.complete(it.t0, Write, 0);
        it.fault(Fault::Crash(it.s0));
        it.begin(it.t1, Read, 0);
        it.rig.run_for(5 * SECOND);
        assert!(it.rig.active_switch() == it.s0 && !it.rig.task_idle(it.t1));
    });
}

#[test]
fn a_replica_passes_on_a_tail_that_it_was_itself_given() {
    play_on(Class { name: "triple", taintable: true, ..Class::MIRRORED }, false, |it| {
        let slow = it.fault(Fault::Cut(vec![it.s0], vec![it.b, it.c]));
        it.write_and_lose_the_answer();
        let crash = it.fault(Fault::Crash(it.s0));
        it.until("Adopt");
        it.delay(it.s1, it.c);
        it.until("Done");
        for fault in &[slow, crash] {
            it.lift(fault);
        }
        it.fault(Fault::Crash(it.a));
        it.fail_over();
    });
}

#[test]
fn a_switch_that_was_itself_paused_blames_nobody() {
    play(|it| {
        it.fault(Fault::Crash(it.s1));
        let pause = it.fault(Fault::Pause(it.s0));
        it.rig.run_for(3 * SECOND);
        it.fault(Fault::Cut(vec![it.a], vec![it.s0]));
        it.lift(&pause);
        it.rig.run_for(500 * MILLISECOND);
        assert!(!it.is_dead(it.a));
    });
}

#[test]
fn a_new_switch_does_not_serve_while_a_majority_may_still_be_granting_the_old_one() {
    play(|it| {
        let followers = it.controllers().into_iter().filter(|replica| *replica != it.rig.leader()).collect();
        it.fault(Fault::Cut(followers, vec![it.s1]));
        it.fault(Fault::Drain(it.s0));
        it.await_takeover(it.s0);
        it.rig.run_for(200 * MILLISECOND);
        it.stuck(it.t0, Write, 0);
    });
}

#[test]
fn a_processor_that_hears_no_controller_follows_the_new_switch() {
    for fault in [Fault::Crash, Fault::Pause] {
        play(|it| {
            it.fault(Fault::Split(vec![it.p0], it.controllers()));
            it.fault(fault(it.s0));
            it.await_takeover(it.s0);
            it.complete(it.t0, Write, 0);
            it.rig.run_for(5 * SECOND);
            assert!(!it.is_dead(it.p0));
            it.complete(it.t0, Read, 0);
        });
    }
}

#[test]
fn late_word_from_a_deposed_switch_does_not_turn_a_processor_back() {
    play(|it| {
        it.fault(Fault::Split(vec![it.p0], it.controllers()));
        let late = it.delay(it.s1, it.p0);
        it.fail_over();
        it.fault(Fault::Drain(it.s1));
        it.await_takeover(it.s1);
        it.complete(it.t0, Write, 0);
        it.lift(&late);
        it.rig.run_for(3 * SECOND);
        assert!(!it.is_dead(it.p0));
        it.complete(it.t0, Read, 0);
    });
}

#[test]
fn a_silent_part_costs_its_timeout_and_little_more() {
    for (switch, silence, extra) in [(true, 100 * MILLISECOND, 55), (false, SECOND, 20)] {
        for offset in (0..100).step_by(20) {
            play(|it| {
                it.rig.run_for(offset * MILLISECOND);
                it.fault(Fault::Pause(if switch { it.s0 } else { it.a }));
                it.stuck(it.t0, Write, 0);
                let timeout = it.rig.timed_by(if switch { it.s1 } else { it.s0 }, silence);
                it.rig.run_for(timeout + extra * MILLISECOND);
                assert!(it.rig.task_idle(it.t0));
            });
        }
    }
}

#[test]
fn a_processor_that_has_not_heard_that_it_joined_lives_until_it_falls_silent() {
    play(|it| {
        let crash = it.fault(Fault::Crash(it.p0));
        it.await_death(it.p0);
        it.rig.run_for(SECOND);
        it.lift(&crash);
        let lives = |rig: &Rig| rig.view().incarnation(rig.view().part_named("proc0").unwrap().0).is_some();
        it.rig.require("a second incarnation", lives);
        it.fault(Fault::Cut(it.controllers(), vec![it.p0]));
        it.rig.run_for(25 * SECOND);
        assert!(lives(&it.rig));
        it.fault(Fault::Pause(it.p0));
        it.rig.run_for(2 * SECOND);
        assert!(!lives(&it.rig));
    });
}

#[test]
fn a_processor_that_has_yet_to_hear_of_its_own_join_is_not_declared_dead() {
    play(|it| {
        let processor = *it.rig.parts(PartKind::Processor).last().unwrap();
        let crash = it.fault(Fault::Crash(processor));
        it.await_death(processor);
        it.lift(&crash);
        let joined = |view: &View| {
            let processors = view.parts.values().filter(|row| row.kind == PartKind::Processor);
            processors.map(|row| (row.epoch, row.state.clone())).collect::<Vec<_>>()
        };
        let before = joined(it.rig.view());
        it.rig.require("the join", |rig| joined(rig.view()) != before);
        for controller in it.controllers() {
            it.delay(controller, processor);
        }
        let after = joined(it.rig.view());
        it.rig.run_for(30 * SECOND);
        assert_eq!(joined(it.rig.view()), after);
    });
}

#[test]
fn a_restarted_switch_grants_no_lease_from_a_lagging_replica_s_rows() {
    play(|it| {
        it.rig.fix_addresses();
        let crash = it.fault(Fault::Crash(it.s1));
        it.await_death(it.s1);
        it.lift(&crash);
        it.rig.run_for(SECOND);

        let (lagging, majority): (Vec<_>, Vec<_>) = {
            let follower = it.controllers().into_iter().find(|replica| *replica != it.rig.leader());
            it.controllers().into_iter().partition(|replica| Some(*replica) == follower)
        };
        let inside = [lagging, vec![it.s0, it.p0, it.a]].concat();
        it.fault(Fault::Split(inside.clone(), [majority.clone(), vec![it.p1, it.b, it.c]].concat()));
        let apart = it.fault(Fault::Split(inside, vec![it.s1]));
        it.await_death(it.a);
        it.await_death(it.p0);
        it.complete(it.t1, Write, 0);

        let crash = it.fault(Fault::Crash(it.s1));
        it.fault(Fault::Slow(majority, vec![it.s1], 200 * MILLISECOND));
        it.lift(&apart);
        it.lift(&crash);
        it.rig.request(it.t0, Read, it.region, 0);
        assert_eq!(it.rig.run_until_sent(3 * SECOND, "Read group"), None);
    });
}

#[test]
fn a_switch_on_a_spare_machine_waits_until_its_predecessor_is_known_to_be_off() {
    for replaces_standby in [false, true] {
        play(|it| {
            let outside = [it.controllers(), vec![it.p1, it.b, it.c]].concat();
            it.fault(Fault::Split(vec![it.s0, it.s1, it.p0, it.a], outside));
            let (replaced, other) = if replaces_standby { (it.s1, it.s0) } else { (it.s0, it.s1) };
            let replace = it.fault(Fault::Replace(replaced));
            it.fault(Fault::Split(vec![replaced], vec![other, it.p0, it.a]));
            it.rig.run_for(8 * SECOND);
            assert!(!it.is_dead(it.p0));
            it.lift(&replace);
            it.await_death(it.p0);
            it.complete(it.t1, Write, 0);
        });
    }
}

#[test]
fn a_dead_switch_is_not_replaced_while_the_other_may_not_know_of_its_death() {
    play(|it| {
        it.fault(Fault::Cut(it.controllers(), vec![it.s0, it.s1, it.p0, it.a]));
        let pause = it.fault(Fault::Pause(it.s0));
        it.await_takeover(it.s0);
        it.fault(Fault::Split(vec![it.s0, it.s1, it.p0, it.a], [it.controllers(), vec![it.p1, it.b, it.c]].concat()));
        it.lift(&pause);
        let replace = it.fault(Fault::Replace(it.s0));
        it.fault(Fault::Split(vec![it.s0], vec![it.s1, it.p0, it.a]));
        it.rig.run_for(8 * SECOND);
        assert!(!it.is_dead(it.p0));
        it.lift(&replace);
        it.await_death(it.p0);
    });
}

#[test]
fn a_switch_whose_death_the_other_has_seen_is_replaced_without_the_operator() {
    for loses_standby in [false, true] {
        play(|it| {
            let lost = if loses_standby { it.s1 } else { it.s0 };
            it.fault(Fault::PowerLoss(vec![lost]));
            it.await_death(lost);
            it.rig.run_for(SECOND);
            it.fault(Fault::Replace(lost));
            it.rig.require("the spare machine's switch", |rig| rig.first_problem().is_none());
        });
    }
}

#[test]
fn a_processor_that_is_far_from_both_switches_causes_no_takeover() {
    play(|it| {
        it.fault(Fault::Slow(vec![it.p0], vec![it.s0, it.s1], 350 * MILLISECOND));
        it.rig.run_for(5 * SECOND);
        assert!(![it.s0, it.s1, it.p0].into_iter().any(|part| it.is_dead(part)));
    });
}

#[test]
fn a_switch_that_restarts_at_once_at_a_new_address_joins_without_the_operator() {
    for restarts_standby in [false, true] {
        play(|it| {
            let switch = if restarts_standby { it.s1 } else { it.s0 };
            it.fault(Fault::Crash(switch));
            it.fault(Fault::Replace(switch));
            it.rig.require("the switch at its new address", |rig| rig.first_problem().is_none());
        });
    }
}

#[test]
fn a_short_stall_of_both_disks_causes_no_takeover() {
    play_on(Class::MIRRORED, true, |it| {
        let stall = it.fault(Fault::CutPageLinks(vec![it.s0, it.s1], vec![it.a, it.b]));
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(8 * SECOND);
        it.lift(&stall);
        it.answered(it.t0);
        assert_eq!(it.rig.view().active.unwrap().epoch.number(), 1);
    });
}
