//! Scenarios in which a memory blade's host is short of memory.

use crate::scene::{Scene, play};
use fatewire_check::record::TaskIndex;
use fatewire_sim::Verb::{Discard, Read, Write, WriteHalf};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND};

/// Makes the blade short, and waits until the switch has heard.
fn run_short(it: &mut Scene, blade: PartIndex, allowance: u32) -> Fault {
    let fault = it.fault(Fault::Short(blade, allowance));
    it.rig.run_for(300 * MILLISECOND);
    fault
}

fn fills(it: &mut Scene, task: TaskIndex, page: u64) -> bool {
    it.complete(task, Write, page);
    it.rig.last_was_served(task)
}

#[test]
fn each_task_may_fill_its_allowance_of_holes_and_overwrite_any_page() {
    play(|it| {
        assert!(fills(it, it.t0, 0));
        let short = run_short(it, it.b, 2);
        assert_eq!([1, 2, 3, 0, 2].map(|page| fills(it, it.t0, page)), [true, true, false, true, true]);
        it.complete(it.t0, WriteHalf(true), 3);
        assert!(!it.rig.last_was_served(it.t0) && fills(it, it.t1, 4));
        it.complete(it.t0, Discard(2), 5);
        assert!(!fills(it, it.t0, 5), "a discard of holes frees nothing");
        it.complete(it.t0, Discard(1), 1);
        assert_eq!([5, 6].map(|page| fills(it, it.t0, page)), [true, false]);
        it.lift(&short);
        it.rig.run_for(300 * MILLISECOND);
        assert!(fills(it, it.t0, 6));
    });
}

#[test]
fn a_refused_write_is_on_no_copy_and_a_new_switch_refuses_it_too() {
    play(|it| {
        run_short(it, it.b, 0);
        assert!(!fills(it, it.t0, 0));
        it.fail_over();
        assert!(!fills(it, it.t0, 0));
        it.fault(Fault::Crash(it.b));
        it.complete(it.t1, Read, 0);
        assert_eq!(it.rig.last_action(it.t1), Some(fatewire_check::record::Action::Read(0)));
    });
}

#[test]
fn no_write_is_refused_for_a_rebuild_target_which_gives_up_and_is_tried_again() {
    play(|it| {
        assert!(fills(it, it.t0, 0));
        let short = run_short(it, it.c, 0);
        it.fault(Fault::Crash(it.b));
        let is_building = |rig: &Rig| rig.view().groups.values().any(|row| row.rebuild_target.is_some());
        it.rig.require("a rebuild", is_building);
        assert!((1..20).all(|page| fills(it, it.t0, page)));
        it.rig.require("the target to give up", |rig| !is_building(rig));
        assert!(it.rig.view().groups.values().any(|row| row.members.len() == 1));
        it.lift(&short);
        let is_whole = |rig: &Rig| rig.view().groups.values().all(|row| row.members.len() == 2);
        assert!(it.rig.run_until(40 * SECOND, is_whole));
    });
}

#[test]
fn shortages_that_come_and_go_under_load_break_no_promise() {
    play(|it| {
        for (round, blade) in (0..12).zip([it.a, it.b].into_iter().cycle()) {
            let short = it.fault(Fault::Short(blade, round % 3));
            it.rig.burst(60);
            it.rig.run_for(u64::from(round) * MILLISECOND);
            if round % 4 == 3 {
                it.fail_over();
            }
            it.lift(&short);
            it.rig.burst(60);
            it.rig.run_for(3 * MILLISECOND);
        }
    });
}
