//! Disks in the wrong place or from an abandoned history, and a controller that has forgotten where a copy is.

use crate::scene::{Scene, play_on};
use crate::volumes::{leave_a_longer_history_on_b, play};
use fatewire_check::oracle::Class;
use fatewire_check::record::TaskIndex;
use fatewire_sim::Verb::{Flush, Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, SECOND, TaskSpec};
use fatewire_wire::command::Command;
use fatewire_wire::view::RegionState;

pub fn write_and_flush(it: &mut Scene) {
    for verb in [Write, Flush] {
        it.complete(it.t1, verb, 5);
    }
}

fn swap(it: &mut Scene, one: PartIndex, other: PartIndex) {
    let swap = it.fault(Fault::SwapDisks(one, other));
    it.lift(&swap);
}

/// Starts a task that reads a page, and checks that it gets no answer for a good while.
#[track_caller]
pub fn waiting_reader(it: &mut Scene, page: u64) -> TaskIndex {
    let reader = it.rig.start_task(TaskSpec::on(it.p1, &[it.region]));
    it.begin(reader, Read, page);
    it.rig.run_for(10 * SECOND);
    assert!(!it.rig.task_idle(reader), "a read was answered");
    reader
}

#[test]
fn a_copy_under_another_blade_s_name_is_found_and_so_it_is_once_it_is_put_back() {
    play(|it| {
        it.fault(Fault::Wipe(it.a));
        swap(it, it.b, it.c);
        it.heal();
        for _ in 0..2 {
            it.rig.run_for(5 * SECOND);
            let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
            assert!(it.rig.task_was_served(reader));
            swap(it, it.b, it.c);
        }
    });
}

#[test]
fn the_disk_of_a_dropped_member_does_not_pass_for_the_one_that_went_on() {
    play(|it| {
        let away = [it.b, it.c].map(|blade| it.fault(Fault::Crash(blade)));
        write_and_flush(it);
        let swapped = it.fault(Fault::SwapDisks(it.a, it.b));
        it.fail_over();
        for fault in away.iter().chain([&swapped]) {
            it.lift(fault);
        }
        it.rig.run_for(5 * SECOND);
        let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 5);
        assert!(it.rig.task_was_served(reader));
        swap(it, it.a, it.b);
    });
}

#[test]
fn a_backup_of_an_abandoned_history_never_beats_later_flushes() {
    for is_replaced in [false, true] {
        play(|it| {
            leave_a_longer_history_on_b(it, 4);
            it.rig.back_up(it.b);
            it.lift(&Fault::Crash(it.s0));
            it.lift(&Fault::Cut(vec![it.s0], vec![it.a]));
            it.rig.crash_task(it.t0);
            if !is_replaced {
                it.lift(&Fault::Crash(it.b));
            }
            it.rig.run_for(8 * SECOND);
            write_and_flush(it);
            it.fault(Fault::Crash(it.a));
            it.fault(if is_replaced { Fault::SwapDisks(it.b, it.c) } else { Fault::OldDisk(it.b) });
            it.fail_over();
            it.heal();
            it.rig.run_for(5 * SECOND);
            it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 5);
        });
    }
}

#[test]
fn a_member_that_has_missed_nothing_still_counts_during_a_rebuild() {
    for (absence, step) in [(0, "Digest"), (4, "Import")] {
        play(|it| {
            let away = it.fault(Fault::Crash(it.b));
            it.await_death(it.b);
            it.rig.run_for(absence * SECOND);
            if absence == 0 {
                it.lift(&away);
            }
            it.until(step);
            it.fault(Fault::Wipe(it.a));
            it.heal();
            it.complete(it.t1, Read, 0);
            assert!(it.rig.task_was_served(it.t1));
        });
    }
}

fn is_tainted(it: &Scene) -> bool {
    it.rig.view().regions.values().any(|row| matches!(row.state, RegionState::Tainted(_)))
}

/// Writes a page from a task of its own, which leaves no row behind.
fn write_and_close(it: &mut Scene) {
    let writer = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Write, 5);
    it.rig.close_task(writer);
    it.rig.run_for(SECOND);
}

pub fn close_tasks(it: &mut Scene) {
    for task in [it.t0, it.t1] {
        it.rig.close_task(task);
    }
    it.rig.run_for(SECOND);
}

#[test]
fn a_move_that_the_controller_has_forgotten_leaves_no_empty_copy_in_the_place_of_the_data() {
    for durable in [false, true] {
        play_on(Class::MIRRORED, durable, |it| {
            write_and_flush(it);
            if !durable {
                close_tasks(it);
            }
            let before = it.rig.controller_state();
            let drain = it.fault(Fault::Drain(it.b));
            it.rig.run_for(2 * SECOND);
            it.lift(&drain);
            it.rig.run_for(SECOND);
            assert!(!it.rig.holds_data(it.b));
            it.rig.recover_controller(before);
            it.rig.run_for(5 * SECOND);
            it.rig.accept_contents(it.region);
            let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 5);
            assert!(it.rig.task_was_served(reader));
        });
    }
}

#[test]
fn a_region_whose_blade_was_cut_off_before_a_recovery_is_tainted_unless_its_mirror_answers() {
    for (mirror_dies, row_changes) in [(false, false), (true, false), (false, true)] {
        play_on(Class::MIRRORED, false, |it| {
            close_tasks(it);
            let before = it.rig.controller_state();
            let cut = it.fault(Fault::Split(vec![it.a], [it.controllers(), vec![it.s0, it.s1]].concat()));
            it.await_death(it.a);
            write_and_close(it);
            if mirror_dies {
                it.fault(Fault::Crash(it.b));
            }
            it.rig.recover_controller_unseen(before);
            if row_changes {
                it.fault(Fault::Drain(it.a));
            }
            // The news of its death must not reach the blade late.
            for replica in it.controllers() {
                it.fault(Fault::ResetAll(replica, it.a));
            }
            it.lift(&cut);
            it.rig.run_for(30 * SECOND);
            assert_eq!(is_tainted(it), mirror_dies);
            if mirror_dies {
                it.rig.command(Command::Reset(it.rig.region_name(it.region))).unwrap();
            }
            let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 5);
            assert!(it.rig.task_was_served(reader));
        });
    }
}

#[test]
fn a_region_keeps_only_the_member_that_went_on_although_it_fed_no_rebuild() {
    for row_changes in [false, true] {
        play_on(Class::MIRRORED, false, |it| {
            close_tasks(it);
            let before = it.rig.controller_state();
            let spare = it.fault(Fault::Crash(it.c));
            it.await_death(it.c);
            let cut = it.fault(Fault::Split(vec![it.a], [it.controllers(), vec![it.s0, it.s1]].concat()));
            it.await_death(it.a);
            write_and_close(it);
            it.rig.recover_controller_unseen(before);
            if row_changes {
                it.fault(Fault::Drain(it.a));
            }
            for replica in it.controllers() {
                it.fault(Fault::ResetAll(replica, it.a));
            }
            for fault in [cut, spare].iter() {
                it.lift(fault);
            }
            it.rig.run_for(30 * SECOND);
            let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 5);
            assert!(it.rig.task_was_served(reader));
        });
    }
}

#[test]
fn a_region_whose_members_all_answered_after_a_recovery_rides_out_deaths_again() {
    play_on(Class::MIRRORED, false, |it| {
        write_and_flush(it);
        it.rig.recover_controller(it.rig.controller_state());
        it.rig.run_for(5 * SECOND);
        for blade in [it.a, it.b] {
            it.fault(Fault::Crash(blade));
            it.rig.run_for(3 * SECOND);
            it.fail_over();
            it.complete(it.t1, Read, 5);
            assert!(it.rig.task_was_served(it.t1) && !is_tainted(it));
        }
    });
}

#[test]
fn a_volume_whose_member_lacks_its_copy_waits_for_a_dead_blade_that_may_have_the_latest() {
    play(|it| {
        it.fault(Fault::Crash(it.c));
        let away = [Fault::Crash(it.a), Fault::Wipe(it.b)].map(|fault| it.fault(fault));
        it.fail_over();
        for fault in &away {
            it.lift(fault);
        }
        it.rig.run_for(SECOND);
        let reader = waiting_reader(it, 0);
        it.choose(it.a);
        it.answered(reader);
        assert!(it.rig.task_was_served(reader));
    });
}

/// Restarts both members under a new switch, and returns a task that has begun to read.
fn start_cold(it: &mut Scene) -> TaskIndex {
    let away = [it.a, it.b].map(|member| it.fault(Fault::Crash(member)));
    it.fail_over();
    for fault in &away {
        it.lift(fault);
    }
    it.rig.run_for(5 * SECOND);
    let reader = it.rig.start_task(TaskSpec::on(it.p1, &[it.region]));
    it.begin(reader, Read, 0);
    it.rig.run_for(10 * SECOND);
    reader
}

#[test]
fn a_read_without_a_member_does_not_make_a_cold_start_wait_for_another_blade() {
    play(|it| {
        it.fault(Fault::Crash(it.c));
        let first = it.fault(Fault::Crash(it.b));
        it.fail_over();
        it.complete(it.t1, Read, 0);
        let second = it.fault(Fault::Crash(it.a));
        it.fail_over();
        for fault in [first, second].iter() {
            it.lift(fault);
        }
        it.rig.run_for(5 * SECOND);
        let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 0);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn a_move_that_was_given_up_in_its_last_step_does_not_make_a_cold_start_wait_for_its_target() {
    play(|it| {
        let drain = it.fault(Fault::Drain(it.b));
        for step in ["Import", "Stamp"] {
            it.until(step);
        }
        it.fault(Fault::Crash(it.c));
        it.await_death(it.c);
        it.lift(&drain);
        write_and_flush(it);
        it.rig.run_for(SECOND);
        let reader = start_cold(it);
        assert!(it.rig.task_idle(reader) && it.rig.task_was_served(reader));
    });
}

#[test]
fn a_copy_that_the_controller_has_forgotten_beats_a_stale_member_however_late_its_blade_starts() {
    play(|it| {
        write_and_flush(it);
        let before = it.rig.controller_state();
        let b_away = it.fault(Fault::Crash(it.b));
        it.await_death(it.b);
        it.rig.run_for(10 * SECOND);
        write_and_flush(it);
        assert!(it.rig.holds_data(it.c));
        let (wiped, c_away) = (it.fault(Fault::Wipe(it.a)), it.fault(Fault::Crash(it.c)));
        it.rig.recover_controller(before);
        it.rig.run_for(5 * SECOND);
        it.lift(&b_away);
        it.lift(&wiped);
        it.rig.run_for(5 * SECOND);
        let reader = waiting_reader(it, 5);
        it.lift(&c_away);
        it.answered(reader);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn a_blade_that_is_only_asked_for_its_copy_makes_none() {
    play(|it| {
        write_and_flush(it);
        let away = [it.a, it.b].map(|blade| it.fault(Fault::Crash(blade)));
        it.fail_over();
        it.lift(&away[0]);
        it.rig.run_for(5 * SECOND);
        assert!(!it.rig.has_a_copy(it.c));
    });
}

#[test]
fn a_half_built_copy_under_a_member_s_name_does_not_pass_for_a_whole_one() {
    play(|it| {
        it.fault(Fault::Drain(it.b));
        for step in ["Build", "Done"] {
            it.until(step);
        }
        it.fault(Fault::SwapDisks(it.a, it.c));
        it.fault(Fault::Crash(it.b));
    });
}

#[test]
fn a_member_that_returns_with_an_old_disk_does_not_count_while_it_catches_up() {
    play(|it| {
        let old = it.fault(Fault::OldDisk(it.a));
        it.await_death(it.a);
        it.lift(&old);
        it.until("Digest");
        it.fault(Fault::Crash(it.a));
        it.fault(Fault::Crash(it.b));
    });
}

#[test]
fn a_member_that_shut_down_cleanly_serves_alone_once_it_is_chosen() {
    play(|it| {
        it.fault(Fault::Crash(it.c));
        it.fault(Fault::Crash(it.b));
        it.rig.run_for(SECOND);
        let pause = it.fault(Fault::Pause(it.a));
        it.await_death(it.a);
        it.fail_over();
        it.lift(&pause);
        let reader = waiting_reader(it, 0);
        it.choose(it.a);
        it.answered(reader);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn an_old_disk_does_not_serve_alone_although_its_dead_mirror_is_drained() {
    play(|it| {
        it.rig.back_up(it.a);
        write_and_flush(it);
        it.fault(Fault::Crash(it.b));
        let old = it.fault(Fault::OldDisk(it.a));
        it.fail_over();
        it.lift(&old);
        it.fault(Fault::Drain(it.b));
        waiting_reader(it, 5);
    });
}

#[test]
fn the_target_of_an_interrupted_move_never_outranks_the_members() {
    play(|it| {
        let drain = it.fault(Fault::Drain(it.b));
        it.until("Import");
        let slow = it.delay(it.c, it.s0);
        it.rig.run_for(10 * MILLISECOND);
        let cuts = [it.a, it.b].map(|member| it.delay(it.s0, member));
        it.begin(it.t0, Write, 7);
        it.lift(&slow);
        it.rig.run_for(10 * MILLISECOND);
        let target = it.fault(Fault::Crash(it.c));
        let switch = it.fault(Fault::Crash(it.s0));
        it.rig.crash_task(it.t0);
        it.await_takeover(it.s0);
        for fault in cuts.iter().chain([&switch, &drain]) {
            it.lift(fault);
        }
        write_and_flush(it);
        let members = [it.a, it.b].map(|member| it.fault(Fault::Crash(member)));
        it.rig.run_for(SECOND);
        it.lift(&target);
        it.fail_over();
        for fault in &members {
            it.lift(fault);
        }
        it.rig.run_for(5 * SECOND);
        it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, 5);
    });
}

#[test]
fn a_new_switch_begins_the_term_that_follows_a_move() {
    play(|it| {
        let floor = |rig: &fatewire_sim::Rig| rig.view().groups.values().find_map(|row| row.floor).unwrap().term;
        let before = floor(&it.rig);
        it.fault(Fault::Drain(it.b));
        it.rig.require("the move", |rig| floor(rig) != before);
        let of_the_move = floor(&it.rig);
        it.fail_over();
        write_and_flush(it);
        it.rig.run_for(SECOND);
        assert!(![before, of_the_move].contains(&floor(&it.rig)));
    });
}

#[test]
fn a_recovery_fails_no_task_of_a_volume_whose_members_kept_running() {
    play(|it| {
        it.fault(Fault::Crash(it.p0));
        it.rig.recover_controller(it.rig.controller_state());
        it.rig.run_for(10 * SECOND);
        it.complete(it.t1, Read, 0);
        assert!(it.rig.task_was_served(it.t1));
    });
}

#[test]
fn disks_that_are_all_older_than_the_log_serve_only_once_one_is_chosen() {
    play(|it| {
        close_tasks(it);
        it.rig.back_up(it.a);
        it.rig.back_up(it.b);
        let new_term = it.fault(Fault::Reboot(vec![it.a, it.b]));
        it.lift(&new_term);
        it.rig.run_for(5 * SECOND);
        it.fault(Fault::OldDisk(it.a));
        it.fault(Fault::OldDisk(it.b));
        it.fail_over();
        it.heal();
        it.rig.run_for(10 * SECOND);
        assert!(!it.rig.view().groups.values().any(|row| it.rig.view().has_witness(row)));
        it.choose(it.a);
    });
}
