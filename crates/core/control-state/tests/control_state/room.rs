//! Tests that rebuilds and drains leave running programs their room, and that a drain which waits shows.

use crate::rig::*;
use fatewire_wire::command::{Command, NewRegion, NewTask, TaskKind};
use fatewire_wire::{PAGE_SIZE, TaskId};

const PEAK_PAGES: u64 = 64 * MIB / PAGE_SIZE as u64;

fn summary(rig: &Rig) -> String {
    let status = rig.status();
    status.condition(&status.racks[0]).summary
}

/// Starts a program that has had [`PEAK_PAGES`], and has given them back.
fn resting_program(rig: &mut Rig) -> TaskId {
    let task = rig.add(NewTask { kind: TaskKind::Run, private_pages: 256, ..task("t", "mirrored", &[]) }).task;
    rig.ok(Command::Grow { task, pages: PEAK_PAGES, lanes: 1 });
    rig.ok(Command::Shrink { task, pages: 0..PEAK_PAGES });
    task
}

/// Creates regions until the rack refuses one.
fn fill(rig: &mut Rig) {
    let region = |number: u32| Command::Create(NewRegion::new(&format!("r{number}"), 8 * MIB));
    (0..).find(|number| rig.send(region(*number)).is_err());
}

fn finish(rig: &mut Rig) {
    while rig.rack.wants_tick() || !rig.rebuilding().is_empty() {
        rig.finish_rebuilds();
        rig.ok(Command::Tick);
    }
}

#[test]
fn a_rebuild_leaves_a_program_the_room_that_it_gave_back_until_it_ends() {
    let mut rig = Rig::shaped(Shape { memory: 6, blades_per_host: 2, blade_bytes: 512 * MIB, ..Shape::default() });
    let task = resting_program(&mut rig);
    fill(&mut rig);
    rig.kill(&["m4", "m5"]);
    finish(&mut rig);
    let waiting = rig.status().racks[0].degraded_groups;
    rig.ok(Command::Grow { task, pages: PEAK_PAGES, lanes: 1 });
    rig.refused(Command::Grow { task, pages: PEAK_PAGES + 256, lanes: 1 }, "has room for");
    rig.crash(task);
    finish(&mut rig);
    assert!((1..waiting).contains(&rig.status().racks[0].degraded_groups));
}

#[test]
fn a_drain_that_needs_that_room_is_refused() {
    let mut rig = Rig::shaped(Shape { memory: 3, blade_bytes: 512 * MIB, ..Shape::default() });
    let task = resting_program(&mut rig);
    fill(&mut rig);
    rig.refused(Command::Drain("m0".into()), "that running programs have given back");
    rig.crash(task);
    rig.ok(Command::Drain("m0".into()));
}

#[test]
fn a_drain_stops_at_a_host_that_is_short_and_the_rack_is_not_healthy_meanwhile() {
    let mut rig = Rig::shaped(Shape { memory: 3, ..Shape::default() });
    let report = |rig: &Rig, is_short| Command::ReportShortage { blade: rig.incarnation("m2"), is_short };
    rig.create(region("r", "mirrored", &["m0", "m1"]));
    rig.ok(Command::Drain("m0".into()));
    rig.ok(report(&rig, true));
    rig.pass_time();
    assert!(rig.rebuilding().is_empty() && summary(&rig).contains("drained blades whose copies wait for room: 1"));
    rig.ok(report(&rig, false));
    finish(&mut rig);
    assert_eq!((rig.shown("r").blades, summary(&rig)), (vec!["m1".into(), "m2".into()], "healthy".into()));
}

#[test]
fn a_drain_that_only_just_fits_moves_another_copy_to_make_room() {
    let mut rig = Rig::shaped(Shape { storage: 5, blades_per_host: 1, blade_bytes: 256 * MIB, ..Shape::default() });
    for number in 0..54 {
        rig.create(NewRegion { durable: true, ..NewRegion::new(&format!("v{number}"), 7 * MIB) });
    }
    for blade in ["d0", "d1"] {
        rig.ok(Command::Drain(blade.into()));
        finish(&mut rig);
        assert_eq!(rig.status().parts.iter().find(|it| it.name == blade).unwrap().groups, 0);
    }
}

#[test]
fn a_region_whose_tasks_die_with_any_copy_stays_on_a_slow_blade() {
    let mut rig = Rig::shaped(Shape { memory: 3, ..Shape::default() });
    for class in ["process", "mirrored"] {
        rig.create(region(class, class, &["m0", "m1"]));
    }
    let by = Some(std::time::Duration::from_millis(5));
    rig.ok(Command::ReportSlowness { switch: rig.switch_epoch(), blade: rig.incarnation("m0"), by });
    finish(&mut rig);
    assert_eq!([rig.shown("process").blades, rig.shown("mirrored").blades], [["m0", "m1"], ["m1", "m2"]]);
}
