//! Scenarios of the page path under one switch: mirroring, reads that wait for earlier writes, broken links and fences.

use crate::scene::{Scene, play, play_on};
use fatewire_check::oracle::Class;
use fatewire_check::record::Action;
use fatewire_sim::Verb::{Discard, Read, Write};
use fatewire_sim::{Fault, MILLISECOND, SECOND, TaskSpec, timeouts};
use fatewire_wire::command::Command;
use fatewire_wire::view::{Detect, PartState};

#[test]
fn a_read_waits_for_a_write_that_one_replica_lacks() {
    for change in [Write, Discard(1)] {
        play(|it| {
            it.complete(it.t0, Write, 0);
            it.delay(it.s0, it.b);
            it.stuck(it.t0, change, 0);
            it.stuck(it.t1, Read, 0);
            it.fault(Fault::Crash(it.a));
        });
    }
}

#[test]
fn a_processor_that_dies_between_two_replicas_leaves_them_equal() {
    play(|it| {
        let slow = it.delay(it.s0, it.b);
        it.stuck(it.t0, Write, 0);
        it.fault(Fault::Crash(it.p0));
        it.stuck(it.t1, Read, 0);
        it.await_death(it.p0);
        it.lift(&slow);
        it.answered(it.t1);
        it.fault(Fault::Crash(it.a));
        it.complete(it.t1, Read, 0);
    });
}

/// If only one copy were silent, the switch would hold back a later write instead of sequencing it. For `takes_over`
/// their links are cut, so that the standby takes over, and otherwise they are paused.
fn silence_both_copies(it: &mut Scene, takes_over: bool) -> Vec<Fault> {
    if takes_over {
        it.delay(it.s1, it.b);
        return vec![it.fault(Fault::Cut(vec![it.s0], vec![it.a, it.b]))];
    }
    [it.a, it.b].map(|blade| it.fault(Fault::Pause(blade))).into()
}

#[test]
fn a_dead_task_s_write_undoes_no_later_one() {
    for takes_over in [false, true] {
        play(|it| {
            let slow = silence_both_copies(it, takes_over);
            it.stuck(it.t0, Write, 0);
            it.fault(Fault::Crash(it.p0));
            it.await_death(it.p0);
            it.begin(it.t1, Write, 0);
            assert!(takes_over || !it.rig.task_idle(it.t1));
            for fault in &slow {
                it.lift(fault);
            }
            it.answered(it.t1);
            it.complete(it.t1, Read, 0);
        });
    }
}

/// The history's checker lets a write that timed out take effect at any time, so this compares the values itself.
#[test]
fn a_write_that_timed_out_undoes_no_later_one() {
    play(|it| {
        it.rig.change_timeouts(timeouts(5000, 120_000, 120_000));
        let pauses = silence_both_copies(it, false);
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(31 * SECOND);
        assert!(it.rig.task_idle(it.t0) && !it.rig.task_was_served(it.t0));
        it.stuck(it.t1, Write, 0);
        for pause in &pauses {
            it.lift(pause);
        }
        it.answered(it.t1);
        let Some(Action::Write(value)) = it.rig.last_action(it.t1) else { panic!("t1 did not write") };
        it.complete(it.t1, Read, 0);
        assert_eq!(it.rig.last_action(it.t1), Some(Action::Read(value)));
    });
}

#[test]
fn a_dead_task_s_discard_undoes_no_later_write() {
    for takes_over in [false, true] {
        play(|it| {
            let late = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
            let slow = silence_both_copies(it, takes_over);
            it.stuck(it.t1, Write, 0);
            it.stuck(it.t0, Discard(1), 0);
            it.fault(Fault::Crash(it.p0));
            it.await_death(it.p0);
            it.begin(late, Write, 0);
            assert!(takes_over || !it.rig.task_idle(late));
            for fault in &slow {
                it.lift(fault);
            }
            it.answered(late);
            it.complete(late, Read, 0);
        });
    }
}

#[test]
fn overlapping_writes_are_not_applied_twice_when_they_are_sent_again() {
    play(|it| {
        let slow = it.delay(it.s0, it.b);
        it.stuck(it.t0, Write, 0);
        it.stuck(it.t1, Write, 0);
        it.fault(Fault::ResetPageLinks(it.s0, it.b));
        it.lift(&slow);
        it.answered(it.t0);
        it.complete(it.t0, Read, 0);
        it.answered(it.t1);
        it.fail_over();
        it.complete(it.t1, Read, 0);
    });
}

#[test]
fn a_write_waits_until_a_dead_replica_s_removal_is_committed() {
    play(|it| {
        it.fault(Fault::Split(vec![it.s0, it.s1], it.controllers()));
        it.fault(Fault::Crash(it.b));
        it.begin(it.t0, Write, 0);
        it.rig.run_for(5 * SECOND);
        assert!(!it.rig.task_idle(it.t0) && !it.is_dead(it.b));
    });
}

#[test]
fn a_write_lost_with_a_link_s_tail_still_reaches_that_replica() {
    play(|it| {
        let slow = it.delay(it.s0, it.b);
        it.stuck(it.t0, Write, 0);
        it.fault(Fault::ResetPageLinks(it.s0, it.b));
        it.lift(&slow);
        it.complete(it.t1, Write, 1);
        it.answered(it.t0);
        assert!(!it.is_dead(it.b));
    });
}

#[test]
fn a_read_that_is_sent_again_waits_for_the_writes_in_between() {
    play(|it| {
        it.complete(it.t1, Write, 0);
        it.delay(it.s0, it.a);
        it.begin(it.t1, Read, 0);
        it.stuck(it.t0, Write, 0);
        it.fault(Fault::ResetPageLinks(it.s0, it.a));
        it.rig.run_for(20 * MILLISECOND);
        it.fault(Fault::Crash(it.b));
    });
}

#[test]
fn a_repeated_write_is_not_acknowledged_before_its_first_sending_is() {
    play(|it| {
        it.delay(it.s0, it.b);
        it.stuck(it.t0, Write, 0);
        it.fault(Fault::ResetPageLinks(it.p0, it.s0));
        it.rig.run_for(50 * MILLISECOND);
        assert!(!it.rig.task_idle(it.t0));
    });
}

#[test]
fn a_dead_processor_s_queued_write_never_takes_effect() {
    for fail_over in [false, true] {
        play(|it| {
            it.fault(Fault::Cut(it.controllers(), vec![it.p0]));
            it.delay(it.s0, it.p0);
            let queued = it.delay(it.p0, it.s0);
            let unheard = it.delay(it.p0, it.s1);
            it.stuck(it.t0, Write, 0);
            it.await_death(it.p0);
            it.lift(&unheard);
            it.complete(it.t1, Read, 0);
            if fail_over {
                it.fail_over();
            }
            it.lift(&queued);
            it.rig.run_for(20 * MILLISECOND);
            it.stuck(it.t0, Write, 0);
            it.complete(it.t1, Read, 0);
        });
    }
}

/// The exhaustive model of the page path does not cover the sweeping of retry tables, so this test does.
#[test]
fn a_live_task_s_retry_record_outlasts_a_sweep_of_the_retry_table() {
    play(|it| {
        it.write_and_lose_the_answer();
        // Let the pipeline go idle, so that its next round of housekeeping comes only after all the writes below.
        it.rig.run_for(SECOND);
        for _ in 0..40 {
            let extra_task = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Write, 1);
            it.rig.close_task(extra_task);
        }
        it.until("Forget");
        it.overwrite_and_let_the_retry_in();
    });
}

#[test]
fn a_last_copy_outlives_a_partition_that_heals_within_its_grace_although_old_links_stay_dumb() {
    for seconds in [4, 11, 15, 19] {
        play(|it| {
            it.complete(it.t0, Write, 0);
            // Remove the standby. It would hear the blades first and take over with new links, so no stale link would
            // be tested.
            it.fault(Fault::Crash(it.s1));
            let split = it.fault(Fault::Split(vec![it.s0], vec![it.a, it.b]));
            it.stuck(it.t0, Write, 0);
            it.rig.run_for(seconds * SECOND);
            it.rig.set_back_off(seconds * SECOND);
            it.lift(&split);
            it.rig.set_back_off(0);
            it.rig.run_for(SECOND / 2);
            assert!(it.rig.task_idle(it.t0), "the write still waits, after a partition of {seconds} s");
            // The frames that were stuck in the old links arrive in between these later writes.
            for _ in 0..=2 * seconds {
                it.complete(it.t1, Write, 0);
                it.rig.run_for(SECOND / 2);
                it.complete(it.t0, Read, 0);
            }
            assert!(!it.is_dead(it.a) || !it.is_dead(it.b));
        });
    }
}

#[test]
fn a_retry_is_refused_after_a_reset_and_a_survivor_s_new_write_is_not() {
    play_on(Class::INDEPENDENT, false, |it| {
        let survivor = TaskSpec { class: Class::INDEPENDENT, ..TaskSpec::on(it.p0, &[it.region]) };
        it.t0 = it.run_extra_task(survivor.clone(), Read, 0);
        let idle = it.run_extra_task(survivor.clone(), Read, 0);
        it.write_and_lose_the_answer();
        it.complete(it.t1, Read, 0);
        let crashes = [it.a, it.b].map(|blade| it.fault(Fault::Crash(blade)));
        it.rig.run_for(SECOND);
        for crash in &crashes {
            it.lift(crash);
        }
        it.rig.run_for(SECOND);
        it.rig.command(it.rig.remedy(it.region).unwrap()).unwrap();
        let reader = it.run_extra_task(survivor, Read, 0);
        it.heal();
        it.answered(it.t0);
        it.complete(reader, Read, 0);
        it.complete(idle, Write, 1);
        assert!(!it.rig.task_was_served(it.t0) && it.rig.task_was_served(idle));
    });
}

#[test]
fn a_write_that_begins_after_a_reset_survives_a_failover() {
    for reset_by_first_switch in [true, false] {
        play(|it| {
            it.complete(it.t0, Write, 0);
            let (switch, unheard) = if reset_by_first_switch { (it.s0, Vec::new()) } else { (it.s1, vec![it.p0]) };
            let cut = it.fault(Fault::Cut(vec![it.s0], unheard));
            it.rig.command(Command::Reset(it.rig.region_name(it.region))).unwrap();
            it.rig.run_for(10 * MILLISECOND);
            if !reset_by_first_switch {
                it.fail_over();
            }
            it.lift(&cut);
            it.rig.run_for(SECOND);
            it.fault(Fault::Pause(switch));
            it.complete(it.t0, Write, 0);
            assert!(it.rig.task_was_served(it.t0));
        });
    }
}

#[test]
fn a_patient_processor_is_heard_as_soon_as_a_partition_heals() {
    play(|it| {
        let silence = std::time::Duration::from_secs(12);
        it.rig.change_timeouts(Detect { silence, ..Detect::default() });
        it.fault(Fault::Crash(it.s1));
        let split = it.fault(Fault::Split(vec![it.s0], vec![it.p0]));
        it.rig.run_for(8 * SECOND);
        it.rig.set_back_off(8 * SECOND);
        it.lift(&split);
        it.rig.set_back_off(0);
        it.rig.run_for(10 * SECOND);
        assert!(!it.rig.has_died(it.p0));
    });
}

/// A pipeline replaces a silent link by itself only once in 10 s.
#[test]
fn writes_resume_at_once_after_each_of_several_partitions() {
    play(|it| {
        it.fault(Fault::Crash(it.s1));
        for partition in 0..3 {
            let split = it.fault(Fault::Split(vec![it.s0], vec![it.a, it.b]));
            it.stuck(it.t0, Write, 0);
            it.rig.run_for(4 * SECOND);
            it.rig.set_back_off(4 * SECOND);
            it.lift(&split);
            it.rig.set_back_off(0);
            it.rig.run_for(SECOND / 2);
            assert!(it.rig.task_idle(it.t0), "the write still waits, after partition {partition}");
        }
    });
}

#[test]
fn a_patient_idle_blade_is_heard_as_soon_as_a_partition_heals() {
    play(|it| {
        let silence = std::time::Duration::from_secs(12);
        it.rig.change_timeouts(Detect { silence, ..Detect::default() });
        it.fault(Fault::Crash(it.s1));
        let split = it.fault(Fault::Split(vec![it.s0], vec![it.c]));
        it.rig.run_for(8 * SECOND);
        it.rig.set_back_off(8 * SECOND);
        it.lift(&split);
        it.rig.set_back_off(0);
        it.rig.run_for(10 * SECOND);
        assert!(!it.rig.has_died(it.c));
    });
}

#[test]
fn a_processor_that_reaches_no_switch_dies_twice_and_then_waits_for_one() {
    play(|it| {
        let row = |rig: &fatewire_sim::Rig| rig.view().part_named("proc1").unwrap().1.clone();
        let first = row(&it.rig).epoch;
        let split = it.fault(Fault::Split(vec![it.s0, it.s1], vec![it.p1]));
        it.rig.run_for(20 * SECOND);
        assert_eq!((row(&it.rig).epoch.0, row(&it.rig).state), (first.0 + 1, PartState::Dead));
        it.lift(&split);
        assert!(it.rig.run_until(SECOND, |rig| row(rig).state == PartState::Live));
    });
}

#[test]
fn a_blade_that_reaches_no_switch_stays_dead_until_it_does() {
    play(|it| {
        let name = ["mem0", "mem1", "mem2"].into_iter().find(|name| it.rig.part(name) == it.c).unwrap();
        let split = it.fault(Fault::Split(vec![it.s0, it.s1], vec![it.c]));
        it.await_death(it.c);
        assert!(!it.rig.run_until(20 * SECOND, |rig| rig.view().part_named(name).unwrap().1.state != PartState::Dead));
        it.lift(&split);
        assert!(it.rig.run_until(SECOND, |rig| rig.view().part_named(name).unwrap().1.state == PartState::Live));
    });
}
