//! Scenarios in which a member sends its pages straight to blade C, with a fault at each step.

use crate::scene::{PAGES, Scene, play_between_hosts};
use fatewire_sim::Verb::{Discard, Read, Write, WriteHalf};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, SECOND, storm_on_copies};
use fatewire_wire::command::Command;
use fatewire_wire::fabric::FabricChange;

/// The messages that follow the first `Push`. The `Import` moves the target's bookmark.
const STEPS: [&str; 8] =
    ["Deliver {", "Delivered", "Import", "Deliver {", "Delivered", "Stamp", "Adopt", "FinishRebuild"];

/// A copy of so many pages comes to have several chunks in flight.
const MANY_PAGES: u64 = 1600;

fn play(script: impl Fn(&mut Scene)) {
    play_between_hosts(PAGES, script);
}

fn fill(it: &mut Scene) {
    for page in 0..it.pages {
        it.rig.request(it.t1, Write, it.region, page);
    }
    it.answered(it.t1);
}

/// Has B replaced through `cause`, and runs until the first `steps` of [`STEPS`] have been sent. Returns the source.
fn copy(it: &mut Scene, cause: fn(PartIndex) -> Fault, steps: usize) -> PartIndex {
    fill(it);
    it.fault(cause(it.b));
    let (_, source) = it.rig.run_until_sent(30 * SECOND, "Push").expect("a push");
    for step in &STEPS[..steps] {
        it.until(step);
    }
    it.rig.part(&source)
}

/// Like [`copy`], until the first chunk is on its way to C. It stays there until the returned fault is lifted.
fn hold_a_chunk(it: &mut Scene) -> Fault {
    let held = it.delay(it.a, it.c);
    copy(it, Fault::Crash, 1);
    held
}

fn is_whole(rig: &fatewire_sim::Rig) -> bool {
    rig.view().groups.values().all(|row| row.rebuild_target.is_none() && row.members.len() == 2)
}

/// Changes pages of both chunks in every way, without waiting for the answers.
fn disturb(it: &mut Scene) {
    for (verb, page) in [(Write, 0), (WriteHalf(true), 1), (Discard(3), 2), (Read, 0), (Write, PAGES - 1)] {
        it.rig.request(it.t0, verb, it.region, page);
    }
}

/// Runs `faults` on the source, the target and the switch at each step, for a short and a long time.
fn strike_each(fault: fn(PartIndex) -> Fault) {
    for cause in [Fault::Crash, Fault::Drain] {
        for (steps, victim) in (0..=STEPS.len()).flat_map(|steps| (0..3).map(move |victim| (steps, victim))) {
            for span in [20 * MILLISECOND, 1500 * MILLISECOND] {
                play(|it| {
                    let source = copy(it, cause, steps);
                    let fault = it.fault(fault([source, it.c, it.s0][victim]));
                    disturb(it);
                    it.rig.run_for(span);
                    disturb(it);
                    it.lift(&fault);
                    it.rig.run_for(200 * MILLISECOND);
                });
            }
        }
    }
}

#[test]
fn the_source_the_target_or_the_switch_may_crash_at_any_step() {
    strike_each(Fault::Crash);
}

#[test]
fn the_source_the_target_or_the_switch_may_lose_power_at_any_step() {
    strike_each(|part| Fault::PowerLoss(vec![part]));
}

#[test]
fn the_source_the_target_or_the_switch_may_be_paused_at_any_step() {
    strike_each(Fault::Pause);
}

#[test]
fn no_page_of_a_quiet_copy_passes_the_switch() {
    play(|it| {
        copy(it, Fault::Crash, 0);
        assert_eq!(it.rig.run_until_sent(100 * MILLISECOND, "Export"), None);
        assert!(is_whole(&it.rig));
    });
}

#[test]
fn writes_do_not_wait_for_a_chunk_and_outlast_it() {
    play(|it| {
        let held = hold_a_chunk(it);
        disturb(it);
        it.rig.run_for(5 * MILLISECOND);
        assert!(it.rig.task_idle(it.t0));
        it.lift(&held);
        it.rig.require("the rebuild", is_whole);
    });
}

#[test]
fn a_chunk_is_copied_again_after_more_writes_than_are_listed() {
    play(|it| {
        // With holes between them, one chunk covers all pages.
        (0..PAGES).step_by(20).for_each(|page| it.complete(it.t1, Write, page));
        let held = it.delay(it.a, it.c);
        it.fault(Fault::Crash(it.b));
        it.until("Deliver {");
        fill(it);
        it.lift(&held);
        it.rig.require("the rebuild", is_whole);
    });
}

#[test]
fn a_cut_between_the_blades_sends_the_copy_through_the_switch_and_the_late_chunk_is_ignored() {
    play(|it| {
        let held = hold_a_chunk(it);
        it.until("Enlist");
        (0..2).for_each(|_| it.until("Patch"));
        it.until("Import");
        let slow = it.delay(it.c, it.s0);
        it.rig.request(it.t0, Write, it.region, 0);
        it.rig.run_for(MILLISECOND);
        it.lift(&held);
        it.rig.run_for(10 * MILLISECOND);
        it.lift(&slow);
        it.rig.require("the rebuild", is_whole);
    });
}

#[test]
fn a_copy_ends_within_seconds_between_blades_that_never_reach_each_other() {
    for fault in [Fault::Split, Fault::Reject, Fault::SmallMtu] {
        play(|it| {
            it.fault(fault(vec![it.a], vec![it.c]));
            copy(it, Fault::Crash, 0);
            assert!(it.rig.run_until(2 * SECOND, is_whole));
        });
    }
}

#[test]
fn a_chunk_that_an_earlier_switch_ordered_is_ignored() {
    play(|it| {
        let held = hold_a_chunk(it);
        it.fault(Fault::Crash(it.s0));
        it.until("Push");
        it.complete(it.t0, Write, 0);
        it.until("Enlist");
        (0..2).for_each(|_| it.until("Patch"));
        it.until("Import");
        let slow = it.delay(it.c, it.s1);
        it.lift(&held);
        it.rig.run_for(10 * MILLISECOND);
        it.lift(&slow);
        it.rig.require("the rebuild", is_whole);
    });
}

#[test]
fn a_new_switch_copies_again_a_page_that_a_chunk_has_overwritten() {
    play(|it| {
        let held = hold_a_chunk(it);
        it.complete(it.t0, Write, 0);
        // The later writes push the first out of the replicas' tails.
        (0..3).for_each(|_| it.complete(it.t0, Write, PAGES - 1));
        it.delay(it.s0, it.a);
        it.lift(&held);
        it.until("Import");
        it.rig.run_for(MILLISECOND);
        it.fault(Fault::Crash(it.s0));
        it.rig.require("the rebuild", is_whole);
    });
}

#[test]
fn a_new_switch_resumes_after_the_chunks_that_were_confirmed() {
    play(|it| {
        copy(it, Fault::Crash, 3);
        it.until("Done");
        it.fault(Fault::Crash(it.s0));
        it.rig.require("the rebuild", is_whole);
        assert!((1..=PAGES / 2).contains(&it.copied()));
    });
}

/// Runs a large copy whose receipts are slow, until several are on their way.
fn widen_the_window(it: &mut Scene, chunks: usize) {
    it.fault(Fault::Slow(vec![it.c], vec![it.s0], 2 * MILLISECOND));
    copy(it, Fault::Crash, 0);
    (0..chunks).for_each(|_| it.until("Delivered"));
}

#[test]
fn a_lost_chunk_is_not_mistaken_for_the_next() {
    for chunks in 12..15 {
        play_between_hosts(MANY_PAGES, |it| {
            widen_the_window(it, chunks);
            let held = it.delay(it.a, it.c);
            it.until("Deliver {");
            // The receipts that are held back will have the switch ask for more chunks, which take a new link.
            let slow = it.delay(it.c, it.s0);
            it.fault(Fault::ResetPageLinks(it.a, it.c));
            it.lift(&held);
            it.rig.run_for(10 * MILLISECOND);
            it.lift(&slow);
            assert!(it.rig.run_until(2 * SECOND, is_whole));
        });
    }
}

#[test]
fn a_new_switch_copies_again_the_chunks_that_were_on_their_way() {
    for chunks in 12..15 {
        play_between_hosts(MANY_PAGES, |it| {
            widen_the_window(it, chunks);
            it.delay(it.a, it.c);
            it.rig.run_for(5 * MILLISECOND);
            it.fault(Fault::Crash(it.s0));
            it.rig.require("the rebuild", is_whole);
        });
    }
}

#[test]
fn a_target_without_room_refuses_a_chunk_and_gives_the_copy_up() {
    play(|it| {
        let held = hold_a_chunk(it);
        it.fault(Fault::Short(it.c, 0));
        it.lift(&held);
        assert!(it.rig.run_until_sent(100 * MILLISECOND, "AbandonRebuild").is_some());
        assert_eq!(it.rig.pages_on(it.c).len(), 0);
    });
}

#[test]
fn an_emulated_fabric_applies_to_a_copy() {
    play(|it| {
        let change = FabricChange::Set { part: None, latency_ns: Some(1000), bandwidth_bytes_per_s: None };
        it.rig.command(Command::ChangeFabric(change)).unwrap();
        fill(it);
        it.fault(Fault::Crash(it.b));
        assert_eq!(it.rig.run_until_sent(SECOND, "Push"), None);
        assert!(is_whole(&it.rig));
    });
}

#[test]
fn storms_during_copies_break_no_promise() {
    for seed in 0..200 {
        let tally = storm_on_copies(seed).tally;
        assert_eq!(tally.broken(), [], "replay with `fatewire-sim --copies --seed {seed}`\n{tally}");
    }
}
