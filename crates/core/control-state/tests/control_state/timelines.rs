//! Tests what an incident's timeline and the events report about notices and rebuilds.

use crate::rig::*;
use fatewire_control_state::query::{EventKind, Timeline};
use fatewire_wire::command::{Command, NewRegion, NewTask, TaskEnd};
use fatewire_wire::{Identity, Position};

/// The timeline of the incident with this index, counted from the oldest.
fn timeline(rig: &Rig, index: usize) -> Timeline {
    rig.rack.timelines(&Identity::Operator).into_iter().rev().nth(index).unwrap()
}

/// Whether the step is done, if the timeline has it.
fn step(rig: &Rig, index: usize, name: &str) -> Option<bool> {
    timeline(rig, index).steps.iter().find(|(step, _)| *step == name).map(|(_, after)| after.is_some())
}

#[test]
fn only_a_death_that_cost_a_copy_has_a_rebuild() {
    let mut rig = Rig::new();
    rig.create(region("r", "mirrored", &["m0", "m1"]));
    rig.kill(&["m0"]);
    rig.kill(&["p1"]);
    assert_eq!([0, 1].map(|index| step(&rig, index, "rebuilt")), [Some(false), None]);
    rig.finish_rebuilds();
    assert_eq!([0, 1].map(|index| step(&rig, index, "rebuilt")), [Some(true), None]);
}

#[test]
fn a_rebuild_that_starts_late_is_awaited_from_the_declaration() {
    let mut rig = Rig::new();
    rig.create(NewRegion { durable: true, ..region("v", "mirrored", &["d0", "d1"]) });
    rig.kill(&["d0"]);
    assert!(rig.rebuilding().is_empty());
    assert_eq!(step(&rig, 0, "rebuilt"), Some(false));
    rig.pass_time();
    rig.finish_rebuilds();
    assert_eq!(step(&rig, 0, "rebuilt"), Some(true));
}

#[test]
fn a_rebuild_that_is_cut_short_is_not_called_rebuilt() {
    for is_lost in [false, true] {
        let mut rig = Rig::new();
        rig.create(region("r", "mirrored", &["m0", "m1"]));
        rig.kill(&["m0"]);
        if is_lost {
            rig.kill(&["m1"]);
        } else {
            rig.ok(Command::Delete { name: named("r"), durable: false });
        }
        let outcome = if is_lost { "1 later lost the last one" } else { "1 needed no new one" };
        assert_eq!(timeline(&rig, 0).remarks, [format!("1 mirror group lost a copy: {outcome}")]);
        assert_eq!((step(&rig, 0, "rebuilt"), rig.events(EventKind::Rebuilt)), (None, Vec::new()));
    }
}

#[test]
fn a_rebuild_reports_the_data_that_it_copied() {
    let mut rig = Rig::new();
    rig.create(NewRegion { bytes: GIB, ..region("r", "mirrored", &["m0", "m1"]) });
    rig.kill(&["m0"]);
    let (group, row) = rig.rebuilding().pop().unwrap();
    rig.ok(Command::FinishRebuild {
        switch: rig.switch_epoch(),
        group,
        epoch: row.epoch,
        floor: Position::default(),
        copied: 512,
    });
    let cause = rig.events(EventKind::Rebuilt).pop().unwrap().cause;
    assert_eq!(cause, "1 mirror group got a new copy, for which 2.0 MiB of data was copied");
}

#[test]
fn nothing_waits_for_a_dead_processor_to_confirm_a_notice() {
    let mut rig = Rig::new();
    let [confirmed, unconfirmed, _] = ["a", "b", "c"].map(|name| rig.add(task(name, "process", &[])).task);
    rig.crash(confirmed);
    rig.crash(unconfirmed);
    rig.ok(Command::EndTasks { tasks: vec![(confirmed, TaskEnd::Confirmed)] });
    assert_eq!([0, 1].map(|index| step(&rig, index, "notices confirmed")), [Some(true), Some(false)]);

    rig.kill(&["p0"]);
    assert_eq!([0, 1, 2].map(|index| step(&rig, index, "notices confirmed")), [Some(true), None, None]);
    for index in [1, 2] {
        assert_eq!(timeline(&rig, index).remarks, ["1 task died with a processor, which confirmed no notice"]);
    }
    assert!(rig.events(EventKind::Notified)[1].cause.contains("1 task died with a processor first"));
}

#[test]
fn a_tenant_gets_only_its_own_casualties() {
    let mut rig = Rig::new();
    for tenant in ["alice", "bob"] {
        rig.add(NewTask { tenant: tenant.into(), ..task(&format!("of-{tenant}"), "process", &[]) });
    }
    rig.kill(&["p0"]);
    let bob = Identity::Tenant("bob".into());
    let told = rig.rack.timelines(&bob).remove(0);
    let tasks = rig.rack.casualties(&bob, told.seq.parse().unwrap()).unwrap().tasks;
    assert_eq!((told.examples, tasks.len(), &*tasks[0].name), (vec!["of-bob".to_owned()], 1, "of-bob"));
}
