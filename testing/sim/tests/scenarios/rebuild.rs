//! Scenarios in which blade C is rebuilt as a new copy while tasks write, with a fault at each step of the rebuild.

use crate::scene::{PAGES, Scene, play};
use fatewire_check::oracle::Class;
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, TaskSpec};
use fatewire_wire::command::NewRegion;

/// The messages of a rebuild, in order, after the rebuild target has joined the group. `Patch` and `Import` occur once
/// for each chunk.
const STEPS: [&str; 9] = ["Patch", "Import", "Patch", "Import", "Patch", "Import", "Stamp", "Adopt", "FinishRebuild"];

/// Fills the region and crashes B. Then runs until C has been told to join, and the first `steps` of [`STEPS`] have
/// been sent.
fn rebuild(it: &mut Scene, steps: usize) {
    for page in 0..PAGES {
        it.rig.request(it.t1, Write, it.region, page);
    }
    it.answered(it.t1);
    it.fault(Fault::Crash(it.b));
    it.until("Build");
    for step in &STEPS[..steps] {
        it.until(step);
    }
}

fn at_each_step(script: impl Fn(&mut Scene)) {
    for steps in 0..=STEPS.len() {
        play(|it| {
            rebuild(it, steps);
            script(it);
        });
    }
}

/// Runs `script` twice, with A and B in each order, because either of them may be the source of the rebuild.
fn with_either_lagging(script: impl Fn(&mut Scene, PartIndex, PartIndex)) {
    play(|it| script(it, it.a, it.b));
    play(|it| script(it, it.b, it.a));
}

fn await_whole(it: &mut Scene) {
    it.rig.require("the rebuild", |rig| {
        rig.view().groups.values().all(|row| row.rebuild_target.is_none() && row.members.len() == 2)
    });
}

#[test]
fn a_copied_page_never_overwrites_a_live_write() {
    at_each_step(|it| {
        let slow = it.delay(it.a, it.s0);
        it.stuck(it.t0, Write, 0);
        it.lift(&slow);
    });
}

#[test]
fn a_rebuild_target_answers_no_read_until_it_is_whole() {
    at_each_step(|it| {
        let slow = it.delay(it.a, it.s0);
        it.begin(it.t0, Read, PAGES - 1);
        it.lift(&slow);
    });
}

#[test]
fn from_its_start_on_a_write_waits_for_the_rebuild_target() {
    at_each_step(|it| {
        it.delay(it.s0, it.c);
        it.stuck(it.t0, Write, 0);
        it.rig.run_for(20 * MILLISECOND);
        it.fail_over();
    });
}

#[test]
fn a_write_from_before_the_watermark_reaches_the_rebuild_target() {
    with_either_lagging(|it, lagging, other| {
        let slow = it.delay(it.s0, lagging);
        it.stuck(it.t0, Write, 0);
        it.fault(Fault::Drain(other));
        it.rig.run_for(20 * MILLISECOND);
        it.lift(&slow);
        await_whole(it);
    });
}

/// Makes C the only copy and then fails over, so that the new switch depends on C's retry records.
fn rely_on_the_rebuild_target(it: &mut Scene) {
    await_whole(it);
    it.fault(Fault::Crash(it.a));
    it.fail_over();
    it.overwrite_and_let_the_retry_in();
}

#[test]
fn a_rebuild_target_gets_the_retry_records_from_before_its_start() {
    play(|it| {
        it.write_and_lose_the_answer();
        it.fault(Fault::Crash(it.b));
        it.await_death(it.b);
        rely_on_the_rebuild_target(it);
    });
}

#[test]
fn a_write_during_a_rebuild_reaches_the_rebuild_target_with_its_record() {
    at_each_step(|it| {
        it.write_and_lose_the_answer();
        rely_on_the_rebuild_target(it);
    });
}

#[test]
fn a_failover_discards_a_write_that_only_the_rebuild_target_got() {
    at_each_step(|it| {
        it.delay(it.s0, it.a);
        it.stuck(it.t0, Write, 0);
        it.rig.crash_task(it.t0);
        it.fail_over();
    });
}

#[test]
fn the_old_switch_s_late_copies_and_its_word_that_all_is_whole_are_refused() {
    at_each_step(|it| {
        it.fault(Fault::Cut(vec![it.s0], [it.controllers(), vec![it.c]].concat()));
        it.fault(Fault::Cut(it.controllers(), vec![it.s0]));
        let slow = it.delay(it.s1, it.c);
        it.fault(Fault::Drain(it.s0));
        it.await_takeover(it.s0);
        it.complete(it.t1, Write, 0);
        it.lift(&Fault::Cut(vec![it.s0], [it.controllers(), vec![it.c]].concat()));
        it.rig.run_for(20 * MILLISECOND);
        it.lift(&slow);
        it.complete(it.t1, Read, 0);
    });
}

#[test]
fn a_write_that_a_later_one_has_passed_is_still_applied() {
    play(|it| {
        rebuild(it, 3);
        let slow = it.delay(it.a, it.s0);
        it.stuck(it.t0, Write, 0);
        it.stuck(it.t0, Write, PAGES - 1);
        it.lift(&slow);
        it.answered(it.t0);
        it.complete(it.t1, Read, 0);
    });
}

#[test]
fn a_rebuild_target_is_not_whole_while_a_member_is_short_of_its_start() {
    with_either_lagging(|it, lagging, other| {
        it.delay(it.s0, lagging);
        it.write_and_lose_the_answer();
        it.fault(Fault::Drain(other));
        it.rig.run_for(50 * MILLISECOND);
        it.fail_over();
    });
}

#[test]
fn a_group_does_not_go_on_without_a_rebuild_target_that_may_already_be_a_member() {
    play(|it| {
        rebuild(it, STEPS.len());
        it.fault(Fault::Cut(vec![it.s0], it.controllers()));
        it.delay(it.s0, it.c);
        it.fault(Fault::ResetPageLinks(it.s0, it.c));
        it.rig.run_for(10 * MILLISECOND);
        it.stuck(it.t0, Write, 0);
    });
}

#[test]
fn a_rebuild_target_is_no_member_until_it_has_confirmed_its_seal() {
    play(|it| {
        rebuild(it, STEPS.len() - 1);
        it.delay(it.s0, it.c);
        assert_eq!(it.rig.run_until_sent(100 * MILLISECOND, "FinishRebuild"), None);
    });
}

#[test]
fn a_new_switch_resumes_a_rebuild_and_copies_again_what_only_one_replica_was_sent() {
    for misses_it in [|it: &Scene| it.a, |it: &Scene| it.c] {
        play(|it| {
            rebuild(it, 6);
            it.until("Done");
            it.delay(it.c, it.s0);
            it.delay(it.s0, misses_it(it));
            it.stuck(it.t0, Write, 0);
            it.fault(Fault::PauseTask(it.t0));
            it.fault(Fault::Crash(it.s0));
            it.rig.crash_task(it.t0);
            await_whole(it);
            assert!((1..=PAGES / 2).contains(&it.copied()));
        });
    }
}

#[test]
fn a_resumed_rebuild_copies_again_what_was_written_while_its_target_was_away() {
    for takes_over in [false, true] {
        play(|it| {
            rebuild(it, 6);
            let away = it.fault(Fault::CutPageLinks(vec![it.s0, it.s1], vec![it.c]));
            it.fault(if takes_over { Fault::Crash(it.s0) } else { Fault::ResetPageLinks(it.s0, it.c) });
            for page in 0..4 {
                it.complete(it.t0, Write, page);
            }
            it.lift(&away);
            await_whole(it);
        });
    }
}

#[test]
fn a_rebuild_leaves_the_cores_to_a_deaths_notices_first() {
    play(|it| {
        it.fault(Fault::Crash(it.b));
        it.await_death(it.b);
        assert_eq!(it.rig.run_until_sent(45 * MILLISECOND, "Build"), None);
        assert!(it.rig.run_until_sent(20 * MILLISECOND, "Build").is_some());
    });
}

#[test]
fn chunks_are_cut_smaller_only_beside_tenants() {
    for (idle, chunks) in [(0, 14..19), (200 * MILLISECOND, 6..10)] {
        play(|it| {
            let on = |spec: &mut NewRegion| spec.on = vec!["mem0".into(), "mem1".into()];
            let region = it.rig.create(Class::MIRRORED, (0..4 * PAGES).collect(), on).unwrap();
            let task = it.rig.start_task(TaskSpec::on(it.p0, &[region]));
            for page in 0..4 * PAGES {
                it.rig.request(task, Write, region, page);
                it.answered(task);
            }
            it.rig.run_for(idle);
            it.fault(Fault::Drain(it.rig.part("mem0")));
            let imports = std::iter::from_fn(|| it.rig.run_until_sent(100 * MILLISECOND, "Import")).count();
            assert!(chunks.contains(&imports), "{imports} chunks after {idle} ns without a request");
        });
    }
}

#[test]
fn a_rebuild_pauses_while_a_heartbeat_is_missing_and_only_until_that_part_is_silent() {
    play(|it| {
        it.complete(it.t0, Write, 0);
        it.fault(Fault::Pause(it.p1));
        it.rig.run_for(200 * MILLISECOND);
        it.fault(Fault::Crash(it.b));
        assert_eq!(it.rig.run_until_sent(500 * MILLISECOND, "Export"), None);
        assert!(it.rig.run_until_sent(600 * MILLISECOND, "Export").is_some());
        await_whole(it);
    });
}
