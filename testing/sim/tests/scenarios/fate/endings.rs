//! Scenarios in which a task ends because another task of its group has died, before that death is declared.

use crate::scene::{Scene, play_on};
use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, TaskIndex};
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, SECOND, TaskSpec};

/// Runs `script` with a producer on `p0`, and a consumer of its group on `p1` that has written the taintable region.
fn play(script: impl Fn(&mut Scene, TaskIndex, TaskIndex)) {
    play_on(Class::TAINTED, false, |it| {
        let [producer, consumer] = [(it.p0, Read), (it.p1, Write)].map(|(processor, verb)| {
            it.run_extra_task(TaskSpec { group: Some("pipe".into()), ..TaskSpec::on(processor, &[it.region]) }, verb, 0)
        });
        it.rig.run_for(300 * MILLISECOND);
        script(it, producer, consumer);
    });
}

/// Ends `consumer` with status 0, and returns whether its output is tainted two seconds later.
fn ends_tainted(it: &mut Scene, consumer: TaskIndex) -> bool {
    it.rig.close_task(consumer);
    it.rig.run_for(2 * SECOND);
    it.rig.remedy(it.region).is_some()
}

#[test]
fn an_end_that_follows_a_crash_in_the_group_is_not_clean() {
    play(|it, producer, consumer| {
        it.rig.crash_task(producer);
        assert!(ends_tainted(it, consumer));
    });
}

#[test]
fn an_end_that_follows_the_death_of_a_mate_s_processor_is_not_clean() {
    for fails_over in [false, true] {
        play(|it, _, consumer| {
            it.fault(Fault::Crash(it.p0));
            if fails_over {
                it.fault(Fault::Crash(it.s0));
            }
            assert!(ends_tainted(it, consumer));
        });
    }
}

#[test]
fn an_end_waits_for_a_crash_that_cannot_reach_the_controller() {
    play(|it, producer, consumer| {
        let cut = it.fault(Fault::Cut(vec![it.p0], it.controllers()));
        it.rig.crash_task(producer);
        assert!(!ends_tainted(it, consumer));
        it.lift(&cut);
        it.rig.require("the taint", |rig| rig.remedy(it.region).is_some());
    });
}

#[test]
fn heartbeats_that_were_sent_before_an_end_prove_nothing() {
    play(|it, producer, consumer| {
        it.fault(Fault::Slow(vec![it.p0], vec![it.s0, it.s1], 350 * MILLISECOND));
        it.rig.run_for(SECOND);
        it.fault(Fault::Cut(vec![it.p0], it.controllers()));
        it.rig.crash_task(producer);
        it.rig.close_task(consumer);
        it.rig.run_for(2 * SECOND);
        it.heal();
        it.rig.require("the taint", |rig| rig.remedy(it.region).is_some());
    });
}

#[test]
fn an_end_that_the_group_outlives_is_clean_within_half_a_second() {
    play(|it, producer, consumer| {
        it.rig.close_task(consumer);
        it.rig.run_for(500 * MILLISECOND);
        assert_ne!(it.rig.task(consumer).closed.end, NEVER);
        it.rig.crash_task(producer);
        it.rig.run_for(SECOND);
        assert_eq!(it.rig.remedy(it.region), None);
    });
}

#[test]
fn tasks_that_end_together_wait_for_no_heartbeat() {
    play(|it, producer, consumer| {
        it.rig.close_task(producer);
        it.rig.close_task(consumer);
        it.rig.run_for(50 * MILLISECOND);
        assert!([producer, consumer].iter().all(|task| it.rig.task(*task).closed.end != NEVER));
    });
}
