//! Scenarios in which a replica is silent or slow, but has not been declared dead.

use crate::scene::{Scene, play, play_on};
use fatewire_check::oracle::Class;
use fatewire_check::record::TaskIndex;
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, SECOND, TaskSpec};
use fatewire_wire::Incarnation;

/// Reads a page, and requires the answer within this many milliseconds.
#[track_caller]
fn read_within(it: &mut Scene, milliseconds: u64, task: TaskIndex, page: u64) {
    it.rig.request(task, Read, it.region, page);
    assert!(it.rig.run_until(milliseconds * MILLISECOND, |rig| rig.task_idle(task)), "the read of {page} waits");
}

#[test]
fn reads_go_on_at_the_other_copy_while_writes_wait_for_the_declaration() {
    for durable in [false, true] {
        play_on(Class::MIRRORED, durable, |it| {
            it.complete(it.t0, Write, 1);
            it.delay(it.s0, it.b);
            it.delay(it.s1, it.b);
            read_within(it, 60, it.t1, 1);
            // Only the first read has to discover that a copy is silent. Later reads avoid that copy at once.
            read_within(it, 5, it.t1, 2);
            it.stuck(it.t0, Write, 0);
            it.rig.run_for(600 * MILLISECOND);
            read_within(it, 5, it.t1, 1);
            assert!(!it.rig.task_idle(it.t0) && !it.is_dead(it.b));
        });
    }
}

#[test]
fn a_write_that_comes_during_a_silence_holds_up_no_reader_of_its_page() {
    play(|it| {
        let late = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Write, 1);
        it.delay(it.s0, it.b);
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(60 * MILLISECOND);
        it.stuck(late, Write, 1);
        read_within(it, 5, it.t1, 1);
    });
}

/// The read's first fetch is sent before the write, and its second fetch after the write.
#[test]
fn a_read_that_is_sent_again_shows_no_write_that_one_copy_lacks() {
    play(|it| {
        it.complete(it.t0, Write, 0);
        let slow = it.delay(it.s0, it.b);
        it.begin(it.t1, Read, 0);
        let waits = !it.rig.task_idle(it.t1);
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(100 * MILLISECOND);
        assert_eq!(!it.rig.task_idle(it.t1), waits);
        it.fault(Fault::Crash(it.a));
        it.lift(&slow);
    });
}

#[test]
fn a_late_answer_counts_when_the_other_copy_is_later_still() {
    play(|it| {
        let slow = [it.a, it.b].map(|blade| it.fault(Fault::Pause(blade)));
        it.stuck(it.t1, Read, 0);
        it.rig.run_for(200 * MILLISECOND);
        it.lift(&slow[0]);
        assert!(it.rig.run_until(5 * MILLISECOND, |rig| rig.task_idle(it.t1)));
    });
}

#[test]
fn writes_go_on_as_soon_as_a_silent_copy_answers() {
    play(|it| {
        let slow = it.fault(Fault::Pause(it.b));
        read_within(it, 60, it.t1, 1);
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(100 * MILLISECOND);
        it.lift(&slow);
        assert!(it.rig.run_until(5 * MILLISECOND, |rig| rig.task_idle(it.t0)));
        it.rig.run_for(2 * SECOND);
        assert!(!it.is_dead(it.b));
    });
}

/// Makes these blades slow to answer, and writes for a while.
fn write_slowly(it: &mut Scene, slow: &[PartIndex], seconds: u64) {
    let fault = it.fault(Fault::Slow(slow.to_vec(), vec![it.s0, it.s1], 200 * MILLISECOND));
    let end = it.rig.now() + seconds * SECOND;
    while it.rig.now() < end {
        it.complete(it.t0, Write, 0);
        it.rig.run_for(10 * MILLISECOND);
    }
    it.lift(&fault);
}

fn members(it: &Scene) -> Vec<Incarnation> {
    it.rig.view().groups.values().next().unwrap().members.clone()
}

#[test]
fn a_copy_that_stays_slow_is_replaced_and_none_goes_back_to_its_blade() {
    play_on(Class::MIRRORED, true, |it| {
        let first = members(it);
        write_slowly(it, &[it.b], 12);
        let second = members(it);
        assert!(second != first && second.len() == 2 && !it.is_dead(it.b));
        write_slowly(it, &[it.c], 12);
        assert_eq!(members(it), second);
    });
}

#[test]
fn no_copy_moves_while_both_are_slow() {
    play_on(Class::MIRRORED, true, |it| {
        let first = members(it);
        write_slowly(it, &[it.a, it.b], 12);
        assert_eq!(members(it), first);
    });
}

#[test]
fn no_copy_moves_to_a_blade_behind_the_same_slow_link() {
    play_on(Class::MIRRORED, true, |it| {
        let first = members(it);
        write_slowly(it, &[it.b, it.c], 12);
        assert_eq!(members(it), first);
    });
}
