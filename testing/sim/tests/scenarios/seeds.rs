//! Blade B is declared dead while it runs, and comes back with its pages. C is drained, so the new copy goes to B.

use crate::scene::{PAGES, Scene, play, play_between_hosts};
use fatewire_sim::Verb::{Discard, Read, Write, WriteHalf};
use fatewire_sim::{Fault, MILLISECOND, SECOND};

/// More than one comparison covers.
const MANY_PAGES: u64 = 600;

/// Fills the region, and cuts B off until it is dead. Five pages change meanwhile.
fn fence(it: &mut Scene) -> Fault {
    it.fault(Fault::Drain(it.c));
    (1..it.pages).for_each(|page| it.rig.request(it.t1, Write, it.region, page));
    it.answered(it.t1);
    let cut = it.fault(Fault::Split(vec![it.b], vec![it.s0, it.s1]));
    it.await_death(it.b);
    it.rig.run_for(100 * MILLISECOND);
    for (verb, page) in [(Write, 0), (Write, 10), (WriteHalf(true), 20), (Discard(1), 30), (Write, it.pages - 1)] {
        it.complete(it.t0, verb, page);
    }
    cut
}

/// Waits for the rebuild, and has B alone serve every page. The checkers judge the answers.
fn read_from_b(it: &mut Scene) {
    it.rig.require("the rebuild", |rig| rig.view().groups.values().all(|row| row.members.len() == 2));
    it.fault(Fault::Crash(it.a));
    (0..it.pages).for_each(|page| it.rig.request(it.t1, Read, it.region, page));
    it.answered(it.t1);
    assert!(!it.has_failed(it.t1));
}

fn play_both(script: impl Fn(&mut Scene)) {
    play(&script);
    play_between_hosts(MANY_PAGES, script);
}

#[test]
fn a_blade_that_returns_gets_only_the_pages_that_have_changed() {
    play_both(|it| {
        let cut = fence(it);
        it.lift(&cut);
        it.until("FinishRebuild");
        assert_eq!(it.copied(), 4);
        read_from_b(it);
    });
}

#[test]
fn writes_that_cross_the_comparison_reach_the_new_copy() {
    for (step, to_source) in ["Build", "Digest", "Digests"].into_iter().flat_map(|step| [(step, true), (step, false)]) {
        play_both(|it| {
            let cut = fence(it);
            it.lift(&cut);
            it.until(step);
            let slow = it.delay(it.s0, if to_source { it.a } else { it.b });
            // The halves land on pages that are stale on B, and on one that is not.
            for (verb, page) in
                [(WriteHalf(false), 10), (WriteHalf(false), 30), (WriteHalf(true), 40), (Discard(2), 50)]
            {
                it.begin(it.t0, verb, page);
            }
            it.rig.run_for(20 * MILLISECOND);
            it.lift(&slow);
            read_from_b(it);
        });
    }
}

#[test]
fn a_takeover_resumes_the_comparison() {
    for step in ["Build", "Digest", "Digests", "Stamp"] {
        play_both(|it| {
            let cut = fence(it);
            it.lift(&cut);
            it.until(step);
            it.fail_over();
            assert!(it.copied() <= 4);
            read_from_b(it);
        });
    }
}

#[test]
fn a_kept_copy_saves_no_region_whose_other_copy_has_died() {
    play(|it| {
        let cut = fence(it);
        it.lift(&cut);
        it.until("Digests");
        it.fault(Fault::Crash(it.a));
        it.rig.run_for(SECOND);
        assert!(it.has_failed(it.t0));
    });
}

#[test]
fn pages_that_no_rebuild_asks_for_are_freed() {
    play(|it| {
        let cut = fence(it);
        let drain = it.fault(Fault::Drain(it.b));
        it.lift(&cut);
        it.rig.run_for(35 * SECOND);
        it.lift(&drain);
        it.until("FinishRebuild");
        assert_eq!(it.copied(), PAGES - 1);
    });
}

#[test]
fn a_blade_whose_data_lane_is_stuck_gets_a_new_process() {
    play(|it| {
        let cut = fence(it);
        it.fault(Fault::Starve(it.b));
        it.lift(&cut);
        it.until("FinishRebuild");
        assert_eq!(it.copied(), PAGES - 1);
    });
}
