//! Tests that the Raft logs and snapshots of earlier releases open in this release.
#![allow(clippy::disallowed_methods, reason = "these tests read stored snapshots")]

use crate::departures::{spares, visited};
use crate::rig::*;
use fatewire_control_state::Rack;
use fatewire_control_state::status::RegionHealth;
use fatewire_wire::class::{FailsOn, Spec};
use fatewire_wire::command::*;
use fatewire_wire::domain::{Break, Cause, Domain, Edge, Seeds, Touch, Verdict};
use fatewire_wire::service::{Account, Ending, NewService};
use fatewire_wire::view::PartKind;
use fatewire_wire::*;
use std::collections::BTreeSet;

/// The log and the snapshot that an earlier release stored in a format.
fn fixture(format: u32) -> (Vec<Command>, Rack) {
    let bytes =
        std::fs::read(format!("{}/tests/control_state/format-{format}.postcard", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let old: (Vec<Command>, Rack) =
        stored::read_old(|| decode(&bytes)).expect("a stored type has changed: see `fatewire_wire::stored`");
    assert_eq!(decode(&encode(&old)).ok().as_ref(), Some(&old), "the present format keeps all of it");
    old
}

/// One command of each kind.
fn commands(spec: Spec) -> Vec<Command> {
    let incarnation = Incarnation { part: PartId(1), epoch: Epoch(2) };
    let (switch, group, epoch, id, mapping) = (SwitchEpoch(3), GroupId(4), Epoch(5), TaskId(6), MapId(7));
    let (floor, region_id, name) = (Position { term: 8, seq: 9 }, RegionId(10), || "name".to_owned());
    let (kind, address) = (PartKind::Storage, ([127, 0, 0, 1], 11).into());
    let failed = [(id, Cause::Hurt(region_id, incarnation.part))].into();
    let proposal = Proposal {
        seeds: Seeds { parts: [(incarnation, Verdict::Operator)].into(), tasks: [(id, Cause::Quota(name()))].into() },
        held: Domain {
            hurt: [(region_id, incarnation.part)].into(),
            broken: [(region_id, Break::Tainted(id))].into(),
            failed,
        },
        touches: vec![Touch { mapping, generation: Generation(12), edge: Edge::WROTE }],
        silent_for: std::time::Duration::from_millis(13),
    };
    let service = Box::new(NewService { name: Some(name()), ..NewService::default() });
    vec![
        Command::Join(Join {
            name: name(),
            kind,
            boot: Boot(14),
            host: name(),
            address,
            pid: 15,
            data_dir: name(),
            capacity: 16,
            overcommits: false,
        }),
        Command::Promote { switch: incarnation, replacing: switch, urgent: true },
        Command::Declare { switch, proposal },
        Command::FinishRebuild { switch, group, epoch, floor, copied: 0 },
        Command::Settle { switch, group, epoch, members: vec![incarnation], floor, lost_writes: vec![id] },
        Command::AddTask { processor: incarnation, task: task("t", "process", &["r"]) },
        Command::Map { task: id, name: name() },
        Command::Unmap { task: id, mapping },
        Command::Grow { task: id, pages: 17, lanes: 4 },
        Command::Condemn { tasks: vec![(id, Cause::Crashed(name()))] },
        Command::EndTasks { tasks: vec![(id, TaskEnd::exited(-1))] },
        Command::AddService { processor: incarnation, caller: Account { uid: 18, gid: 19, groups: vec![20] }, service },
        Command::EndAttempts(vec![(ServiceId(21), 22, Ending::FailedEarly)]),
        Command::RemoveService { tenant: "tenant".into(), name: name() },
        Command::SetUser { tenant: name(), user: None },
        Command::Tick,
        Command::Create(region("r", "tainted", &["m0"])),
        Command::Delete { name: named("r"), durable: true },
        Command::Untaint(named("r")),
        Command::Reset(named("r")),
        Command::ApplySpec { spec, dry_run: true },
        Command::SetQuota { tenant: name(), quota: Quota { memory: Some(23), tasks: Some(24), ..Quota::default() } },
        Command::Drain(name()),
        Command::Undrain(name()),
        Command::Remove(name()),
        Command::DeclareDead { part: name(), epoch },
        Command::Move { group, to: Destination::Pipeline(PipelineId(25)) },
    ]
}

/// The snapshot shows a rack in the middle of an incident. Task `writer` wrote the taintable region `r`, task `done` ended
/// with status 3, task `survivor` maps the volume `v`, and the blades m0 and d0 have died.
#[test]
fn a_log_and_a_snapshot_of_format_1_open_and_carry_on() {
    let (log, rack) = fixture(1);
    for (name, class) in &rack.rules(&Identity::Operator).spec.classes {
        let fails_on = if name == "tainted" { FailsOn::Error } else { FailsOn::Crash };
        assert_eq!((class.mitigation.fails_on, class.mitigation.stop_timeout.as_secs()), (fails_on, 90));
    }
    assert_eq!(log, commands(rack.rules(&Identity::Operator).spec));
    let tenants: BTreeSet<_> = rack.view().groups.values().map(|row| row.tenant).collect();
    assert_eq!(tenants, [TenantId::of("default")].into());

    let mut rig = Rig::around(rack);
    let tasks: Vec<_> = rig.status().tasks.into_iter().map(|task| (task.name, task.exit_status)).collect();
    assert_eq!(tasks, [("survivor".into(), None), ("done".into(), Some(3)), ("writer".into(), None)]);
    assert!(rig.shown("r").cause.unwrap().contains("tainted by task writer"));
    rig.ok(Command::Untaint(named("r")));
    rig.pass_time();
    rig.finish_rebuilds();
    assert_eq!(["r", "v"].map(|name| rig.shown(name).state), [RegionHealth::Healthy; 2]);
}

#[test]
fn a_log_and_a_snapshot_of_format_2_open_with_their_pins_and_join_attempts() {
    let request = |region, route| Command::Balance {
        switch: SwitchEpoch(1),
        request: MoveRequest { region, neighbours: 2, route },
    };
    let commands = vec![
        request(RegionId(3), MoveRoute::Pipeline { from: PipelineId(4), to: vec![PipelineId(5)] }),
        request(RegionId(6), MoveRoute::Blade { from: PartId(7), to: vec![PartId(8)] }),
    ];
    let claim =
        |rig: &mut Rig| rig.send(Command::Join(Join { boot: Boot(u64::MAX), ..rig.joining("m3") })).unwrap_err();
    let (log, rack) = fixture(2);
    assert_eq!(log, commands);

    let mut rig = Rig::around(rack);
    let (region, [from, to]) =
        (*rig.rack.view().regions.keys().last().unwrap(), ["m0", "m2"].map(|name| rig.incarnation(name).part));
    rig.refused(request(region, MoveRoute::Blade { from, to: vec![to] }), "placed");
    claim(&mut rig);
    assert_ne!(rig.rack.view().part_named("m3").unwrap().1.state, view::PartState::Live);
}

#[test]
fn a_log_and_a_snapshot_of_format_4_open_with_their_departures() {
    let (switch, members) = (SwitchEpoch(1), vec![Incarnation { part: PartId(2), epoch: Epoch(3) }]);
    let (group, epoch, floor) = (GroupId(4), Epoch(5), Position { term: 6, seq: 7 });
    let commands = vec![
        Command::Resume { switch, group, epoch, members, floor, last_mapping: MapId(8), unaffected: vec![MapId(9)] },
        Command::Flushed { switch, volumes: vec![(RegionId(10), Version(11))] },
    ];
    let (mappings, (log, rack)) = (visited().1, fixture(4));
    assert_eq!(log, commands);

    let rig = Rig::around(rack);
    assert!(spares(&rig, &mappings) && !spares(&rig, &mappings[..1]));
}
