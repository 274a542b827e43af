//! Scenarios in which only the blades still know who wrote a taintable region.

use crate::derived::{copy, copy_into, derive, finish};
use crate::scene::{Scene, play_on, play_unjudged};
use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, RegionIndex, TaskIndex};
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, SECOND, SINGLE, TaskSpec};
use fatewire_wire::command::Command;

fn writer(it: &mut Scene) -> TaskIndex {
    it.run_extra_task(TaskSpec::on(it.p0, &[it.region]), Write, 0)
}

/// Whether a new task can read `region`. The answer must agree with the region's state.
#[track_caller]
fn serves(it: &mut Scene, region: RegionIndex) -> bool {
    let reader = it.rig.start_task(TaskSpec { class: Class::INDEPENDENT, ..TaskSpec::on(it.p1, &[region]) });
    it.rig.request(reader, Read, region, 0);
    it.answered(reader);
    assert_eq!(it.rig.task_was_served(reader), it.rig.remedy(region).is_none());
    it.rig.task_was_served(reader)
}

#[test]
fn a_dead_task_s_write_taints_when_the_only_blade_that_has_it_answers_late() {
    // With no wait, the blade answers while the declaration is on its way.
    for waits in [true, false] {
        play_on(Class::TAINTED, false, |it| {
            it.delay(it.s0, it.b);
            it.stuck(it.t0, Write, 0);
            let late = it.delay(it.a, it.s1);
            it.fault(Fault::Crash(it.s0));
            it.await_takeover(it.s0);
            it.rig.request(it.t1, Read, it.region, 0);
            let slow = it.fault(Fault::Cut(vec![it.s1], it.controllers()));
            it.rig.crash_task(it.t0);
            it.until("Declare");
            if waits {
                it.lift(&slow);
                it.rig.require("the notice", |rig| rig.view().mappings.len() == 1);
                assert_eq!(it.rig.remedy(it.region), None, "the switch knew of the write");
            }
            it.lift(&late);
            it.rig.run_for(20 * MILLISECOND);
            it.heal();
            it.rig.run_for(2 * SECOND);
            assert!(!it.rig.task_was_served(it.t1) && !serves(it, it.region));
        });
    }
}

#[test]
fn a_forgotten_writer_taints_though_its_processor_is_gone() {
    for is_declared in [false, true] {
        play_unjudged(Class::TAINTED, |it| {
            let backup = it.rig.controller_state();
            // So many that the retry table is swept.
            let writers: Vec<_> = (0..40).map(|_| writer(it)).collect();
            if is_declared {
                writers.into_iter().for_each(|task| it.rig.crash_task(task));
                it.rig.run_for(2 * SECOND);
            }
            it.fault(Fault::Crash(it.p0));
            it.rig.recover_controller_unseen(backup);
            it.rig.run_for(3 * SECOND);
            assert!(!serves(it, it.region));
            it.rig.command(Command::Untaint(it.rig.region_name(it.region))).unwrap();
            it.fail_over();
            assert!(serves(it, it.region));
        });
    }
}

#[test]
fn a_writer_hears_of_its_success_only_once_no_copy_has_its_mark() {
    for unmaps in [false, true] {
        play_unjudged(Class::TAINTED, |it| {
            let backup = it.rig.controller_state();
            let job = writer(it);
            let is_told =
                |rig: &fatewire_sim::Rig| rig.task(job).closed.end.min(rig.task(job).mappings[0].detached.end) != NEVER;
            let slow = it.delay(it.s0, it.a);
            if unmaps {
                it.rig.toggle(job, it.region)
            } else {
                it.rig.close_task(job)
            }
            assert!(!it.rig.run_until(300 * MILLISECOND, is_told));
            it.fail_over();
            it.lift(&slow);
            it.rig.require("the answer", is_told);
            it.rig.recover_controller_unseen(backup);
            it.rig.run_for(3 * SECOND);
            assert!(serves(it, it.region));
        });
    }
}

#[test]
fn a_reader_s_end_waits_for_no_blade() {
    play_on(Class::TAINTED, false, |it| {
        it.complete(it.t0, Write, 0);
        it.delay(it.s0, it.a);
        it.rig.close_task(it.t1);
        let reader = it.t1;
        assert!(it.rig.run_until(100 * MILLISECOND, |rig| rig.task(reader).closed.end != NEVER));
    });
}

#[test]
fn a_mark_of_a_forgotten_generation_taints_only_once() {
    play_unjudged(Class::TAINTED, |it| {
        let backup = it.rig.controller_state();
        let untaint = Command::Untaint(it.rig.region_name(it.region));
        let first = writer(it);
        it.rig.crash_task(first);
        it.rig.run_for(SECOND);
        it.rig.command(untaint.clone()).unwrap();
        it.rig.run_for(100 * MILLISECOND);
        writer(it);
        it.rig.recover_controller_unseen(backup);
        it.rig.run_for(3 * SECOND);
        assert!(!serves(it, it.region));
        it.rig.command(untaint).unwrap();
        it.fail_over();
        assert!(serves(it, it.region));
    });
}

#[test]
fn output_is_tainted_if_the_log_forgets_what_it_was_derived_from_and_not_otherwise() {
    for (is_forgotten, has_closed) in [(true, false), (false, false), (true, true)] {
        play_unjudged(Class::TAINTED, |it| {
            it.complete(it.t0, Write, 0);
            let (job, output) = copy(it, it.region);
            let before = it.rig.controller_state();
            finish(it, job);
            if has_closed {
                finish(it, it.t0);
                it.rig.run_for(100 * MILLISECOND);
            }
            it.rig.recover_controller_unseen(if is_forgotten { before } else { it.rig.controller_state() });
            it.rig.run_for(3 * SECOND);
            assert_eq!(serves(it, output), !is_forgotten || has_closed, "{is_forgotten}, {has_closed}");
        });
    }
}

#[test]
fn a_link_that_ends_just_before_a_takeover_taints_nothing() {
    play_on(Class::TAINTED, false, |it| {
        it.complete(it.t0, Write, 0);
        let output = derive(it, it.region);
        it.fault(Fault::Cut(vec![it.s0], vec![it.a, it.b, it.c]));
        it.rig.close_task(it.t0);
        it.rig.require("the link's end", |rig| rig.view().links.is_empty());
        it.fault(Fault::Crash(it.s0));
        it.await_takeover(it.s0);
        assert!(serves(it, output));
    });
}

/// Starts a job that reads the scene's region, and writes a new one that lies on blade C alone.
fn copy_to_c(it: &mut Scene) -> (TaskIndex, RegionIndex) {
    let c = it.rig.view().parts.values().map(|row| row.name.clone()).find(|name| it.rig.part(name) == it.c);
    let output = it.rig.create(SINGLE, vec![0], |spec| spec.on = vec![c.unwrap()]).unwrap();
    (copy_into(it, it.region, output), output)
}

#[test]
fn output_is_tainted_if_its_source_breaks_before_it_has_shown_who_wrote_it() {
    // With one blade left the source is in doubt, and with none it is lost.
    for (survivors, has_ended) in [(0, true), (1, true), (0, false), (1, false)] {
        play_unjudged(Class::TAINTED, |it| {
            let first = writer(it);
            let (job, output) = copy_to_c(it);
            if has_ended {
                finish(it, job)
            } else {
                it.rig.toggle(job, it.region)
            }
            it.rig.run_for(SECOND);
            let backup = it.rig.controller_state();
            let forgotten = writer(it);
            finish(it, first);
            it.rig.crash_task(forgotten);
            it.rig.run_for(SECOND);
            it.fault(Fault::Reboot([it.a, it.b][survivors..].into()));
            it.rig.recover_controller_unseen(backup);
            it.rig.require("the source's break", |rig| rig.remedy(0).is_some());
            it.rig.run_for(3 * SECOND);
            it.rig.close_task(job);
            it.rig.run_for(3 * SECOND);
            assert!(!serves(it, output), "{survivors}, {has_ended}");
        });
    }
}

#[test]
fn output_outlives_a_source_that_has_shown_who_wrote_it() {
    play_unjudged(Class::TAINTED, |it| {
        let spec = TaskSpec { class: Class::INDEPENDENT, ..TaskSpec::on(it.p0, &[it.region]) };
        it.run_extra_task(spec, Write, 0);
        let (job, output) = copy_to_c(it);
        finish(it, job);
        let outage = it.fault(Fault::PowerLoss([it.controllers(), vec![it.s0, it.s1]].concat()));
        it.lift(&outage);
        it.rig.run_for(3 * SECOND);
        it.fault(Fault::Reboot(vec![it.a, it.b]));
        it.rig.run_for(3 * SECOND);
        assert!(!serves(it, it.region) && serves(it, output));
    });
}

#[test]
fn output_is_tainted_if_the_log_forgets_a_source_that_was_mapped_and_unmapped() {
    play_unjudged(Class::TAINTED, |it| {
        let (job, output) = copy(it, it.region);
        let source = it.rig.create(Class::TAINTED, vec![0], |_| {}).unwrap();
        let second = it.rig.start_task(TaskSpec::on(it.p0, &[source]));
        it.rig.request(second, Write, source, 0);
        it.answered(second);
        let backup = it.rig.controller_state();
        it.rig.toggle(job, source);
        it.rig.run_for(SECOND);
        it.rig.request(job, Read, source, 0);
        it.answered(job);
        it.rig.toggle(job, source);
        it.rig.require("a past source", |rig| !rig.view().past_sources.is_empty());
        it.rig.run_for(SECOND);
        it.rig.recover_controller(backup);
        it.rig.run_for(3 * SECOND);
        it.rig.close_task(job);
        it.rig.run_for(SECOND);
        it.rig.crash_task(second);
        it.rig.run_for(3 * SECOND);
        assert!(!serves(it, output));
    });
}

#[test]
fn a_read_that_waits_for_the_opening_never_sees_output_of_a_forgotten_source() {
    play_unjudged(Class::TAINTED, |it| {
        it.complete(it.t0, Write, 0);
        let (job, output) = copy(it, it.region);
        it.rig.run_for(100 * MILLISECOND);
        let before = it.rig.controller_state();
        finish(it, job);
        it.rig.recover_controller_unseen(before);
        let reader = it.rig.start_task(TaskSpec { class: Class::INDEPENDENT, ..TaskSpec::on(it.p0, &[output]) });
        // The first switch begins a term, and may die before the output is tainted. The next has no term to wait for.
        for is_inherited in [true, false] {
            it.rig.require("new terms", |rig| rig.view().groups.values().all(|row| row.inherited == is_inherited));
        }
        let first = it.rig.active_switch();
        it.fault(Fault::Cut(vec![first], it.controllers()));
        it.rig.run_for(100 * MILLISECOND);
        let slow = it.fault(Fault::CutPageLinks(vec![it.a, it.b, it.c], vec![it.s0, it.s1]));
        it.fault(Fault::Crash(first));
        it.await_takeover(first);
        it.rig.request(reader, Read, output, 0);
        it.rig.run_for(500 * MILLISECOND);
        it.lift(&slow);
        it.answered(reader);
        assert!(!it.rig.task_was_served(reader));
    });
}
