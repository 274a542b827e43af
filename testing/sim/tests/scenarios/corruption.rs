//! Pages that one copy of a volume cannot read, during rebuilds, repairs and writes.

use crate::scene::Scene;
use crate::volumes::play;
use fatewire_sim::Verb::{Discard, Flush, Read, Write, WriteHalf};
use fatewire_sim::{Fault, PartIndex, SECOND, TaskSpec};
use fatewire_wire::switch::Question;

/// Plays a script twice, with A and B in either order, since only one of them serves reads.
fn play_both_ways(script: impl Fn(&mut Scene, PartIndex, PartIndex)) {
    play(|it| script(it, it.a, it.b));
    play(|it| script(it, it.b, it.a));
}

/// Checks that page 0 can be read without the blade `gone`.
#[track_caller]
fn is_readable_without(it: &mut Scene, gone: PartIndex) {
    it.fault(Fault::Crash(gone));
    let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
    assert!(it.rig.task_was_served(reader));
}

fn restart(it: &mut Scene, blade: PartIndex, meanwhile: impl FnOnce(&mut Scene)) {
    let crash = it.fault(Fault::Crash(blade));
    it.await_death(blade);
    meanwhile(it);
    it.lift(&crash);
    it.rig.run_for(2 * SECOND);
}

#[test]
fn a_returning_blade_keeps_the_page_that_its_mirror_cannot_read_and_repairs_it() {
    play_both_ways(|it, rotten, returning| {
        it.fault(Fault::RotPage(rotten, 0));
        restart(it, returning, |it| it.complete(it.t0, Write, 1));
        is_readable_without(it, returning);
    });
}

#[test]
fn a_returning_blade_s_old_image_never_stands_in_for_a_corrupt_page() {
    for write in [Write, WriteHalf(false)] {
        play_both_ways(|it, rotten, returning| {
            restart(it, returning, |it| {
                it.complete(it.t0, write, 0);
                it.fault(Fault::RotPage(rotten, 0));
            });
            it.complete(it.t1, Read, 0);
            assert!(!it.rig.task_was_served(it.t1));
            it.complete(it.t1, Write, 0);
        });
    }
}

#[test]
fn a_refused_write_to_part_of_a_corrupt_page_leaves_the_absent_copy_s_image_good() {
    for is_in_flight in [false, true] {
        play_both_ways(|it, rotten, returning| {
            it.fault(Fault::RotPage(rotten, 0));
            let slow = it.delay(returning, it.s0);
            if is_in_flight {
                it.stuck(it.t0, WriteHalf(false), 0);
            }
            restart(it, returning, |it| {
                it.lift(&slow);
                if !is_in_flight {
                    it.begin(it.t0, WriteHalf(false), 0);
                }
                it.answered(it.t0);
                assert!(!it.rig.task_was_served(it.t0), "a write that no copy has was acknowledged");
            });
            is_readable_without(it, returning);
        });
    }
}

#[test]
fn a_write_to_part_of_a_page_keeps_what_overtook_it() {
    for verb in [Write, WriteHalf(false), Discard(1)] {
        play(|it| {
            let slow = [it.a, it.b].map(|blade| it.delay(blade, it.s0));
            it.stuck(it.t0, WriteHalf(true), 0);
            it.stuck(it.t1, verb, 0);
            for fault in &slow {
                it.lift(fault);
            }
            it.answered(it.t0);
            it.answered(it.t1);
            it.complete(it.t1, Read, 0);
        });
    }
}

#[test]
fn a_move_takes_from_the_other_member_what_a_failing_disk_cannot_read() {
    for drains_the_failing_one in [false, true] {
        play_both_ways(|it, failing, good| {
            it.fault(Fault::ReadsFail(failing));
            it.fault(Fault::Drain(if drains_the_failing_one { failing } else { good }));
            it.rig.run_for(2 * SECOND);
            is_readable_without(it, good);
        });
    }
}

#[test]
fn a_repair_survives_a_power_cut() {
    play_both_ways(|it, rotten, good| {
        it.fault(Fault::RotPage(rotten, 0));
        it.rig.ask(Question::Scrub);
        let cut = it.fault(Fault::PowerLoss(vec![it.a, it.b]));
        it.lift(&cut);
        it.rig.run_for(5 * SECOND);
        is_readable_without(it, good);
    });
}

#[test]
fn a_write_to_part_of_a_corrupt_page_is_acknowledged_only_once_that_copy_has_it() {
    for fails_over in [false, true] {
        play_both_ways(|it, rotten, good| {
            it.fault(Fault::RotPage(rotten, 0));
            let slow = it.delay(good, it.s0);
            it.rig.request(it.t0, WriteHalf(true), it.region, 0);
            it.rig.run_for(SECOND / 100);
            assert!(!it.rig.task_idle(it.t0));
            if fails_over {
                it.fault(Fault::Crash(it.s0));
            } else {
                it.lift(&slow);
            }
            it.answered(it.t0);
            it.complete(it.t0, Flush, 0);
            assert!(it.rig.task_was_served(it.t0));
            is_readable_without(it, good);
        });
    }
}

#[test]
fn a_blade_that_was_replaced_is_still_asked_for_the_page_that_no_member_can_read() {
    play_both_ways(|it, rotten, away| {
        it.fault(Fault::RotPage(rotten, 0));
        restart(it, away, |it| {
            it.complete(it.t0, Write, 1);
            it.rig.run_for(8 * SECOND);
            assert!(it.rig.holds_data(it.c));
            let crashes = [rotten, it.c].map(|blade| it.fault(Fault::Crash(blade)));
            for crash in &crashes {
                it.lift(crash);
            }
            it.rig.run_for(2 * SECOND);
        });
        is_readable_without(it, away);
    });
}

#[test]
fn a_member_s_restart_does_not_end_the_wait_for_the_blade_that_has_the_good_page() {
    play_both_ways(|it, rotten, away| {
        it.fault(Fault::RotPage(rotten, 0));
        restart(it, away, |it| {
            it.rig.run_for(8 * SECOND);
            restart(it, it.c, |_| {});
        });
        is_readable_without(it, away);
    });
}
