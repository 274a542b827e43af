//! Tests that the Raft logs and snapshots of earlier releases open in this release.
#![allow(clippy::disallowed_methods, reason = "these tests read stored snapshots")]

use crate::departures::{spares, visited};
use crate::old::{Logged, Old};
use crate::rig::*;
use fatewire_control_state::status::RegionHealth;
use fatewire_control_state::{Feature, Rack, screen};
use fatewire_wire::cap::Cap;
use fatewire_wire::class::{FailsOn, Spec};
use fatewire_wire::command::*;
use fatewire_wire::domain::{Break, Cause, Domain, Edge, Seeds, Touch, Verdict};
use fatewire_wire::service::{Account, Ending, LAUNCH_BYTES_MAX, Launch, Membership, NewService, Program, Workload};
use fatewire_wire::view::PartKind;
use fatewire_wire::*;
use std::collections::BTreeSet;
use std::ffi::OsString;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control_state");

/// The log and the snapshot that an earlier release stored in a format.
fn fixture(format: u32) -> (Vec<Command>, Rack) {
    let bytes = std::fs::read(format!("{FOLDER}/format-{format}.postcard")).unwrap();
    let mut old = Old(&bytes[1..]);
    let (log, rack) = (old.first_commands(), old.rack());
    assert!(Rack::decode(&rack.encode()).unwrap() == rack, "the present format keeps all of it");
    (log, rack)
}

fn old_launch(arguments: Vec<OsString>) -> Launch {
    Launch { workload: Workload::OldCommandLine(arguments), ..Launch::default() }
}

/// Sends the command with which an earlier release detached a task, and returns the workload in the service's row.
fn replay_detach(rig: &mut Rig, launch: Launch) -> Result<Workload, Refusal> {
    let (tenant, name) = ("default".to_owned(), "old".to_owned());
    let service =
        Box::new(NewService { name: Some(name.clone()), tenant: tenant.clone(), launch, ..NewService::default() });
    let caller = Account { uid: 1000, gid: 1000, groups: Vec::new() };
    rig.send(Command::AddService { processor: rig.incarnation("p0"), caller, service })?;
    let workload = rig.rack.view().services.values().last().unwrap().launch.workload.clone();
    rig.ok(Command::RemoveService { tenant, name });
    Ok(workload)
}

/// One command of each kind.
fn commands(spec: Spec) -> Vec<Command> {
    let incarnation = Incarnation { part: PartId(1), epoch: Epoch(2) };
    let (switch, group, epoch, id, mapping) = (SwitchEpoch(3), GroupId(4), Epoch(5), TaskId(6), MapId(7));
    let (floor, region_id, name) = (Position { term: 8, seq: 9 }, RegionId(10), || "name".to_owned());
    let (kind, address) = (PartKind::Storage, ([127, 0, 0, 1], 11).into());
    let failed = [(id, Cause::Hurt(region_id, incarnation.part))].into();
    let proposal = Proposal {
        seeds: Seeds {
            regions: Default::default(),
            parts: [(incarnation, Verdict::Operator)].into(),
            tasks: [(id, Cause::Quota(name()))].into(),
        },
        held: Domain {
            hurt: [(region_id, incarnation.part)].into(),
            broken: [(region_id, Break::Tainted(id))].into(),
            failed,
        },
        touches: vec![Touch { mapping, generation: Generation(12), edge: Edge::WROTE }],
        silent_for: std::time::Duration::from_millis(13),
    };
    let service = Box::new(NewService { name: Some(name()), launch: old_launch(Vec::new()), ..NewService::default() });
    vec![
        Command::Join(Join {
            stamp: None,
            name: name(),
            kind,
            boot: Boot(14),
            host: name(),
            address,
            pid: 15,
            data_dir: name(),
            capacity: 16,
            overcommits: false,
            pool: None,
            is_on_disk: false,
        }),
        Command::Promote { switch: incarnation, replacing: switch, urgent: true },
        Command::Declare { switch, proposal },
        Command::FinishRebuild { switch, group, epoch, floor, copied: 0 },
        Command::Retired(Retired::Settle {
            switch,
            group,
            epoch,
            members: vec![incarnation],
            floor,
            lost_writes: vec![id],
        }),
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
        Command::Retired(Retired::SetQuota {
            tenant: name(),
            quota: Quota { memory: Some(23), tasks: Some(24), ..Quota::default() },
        }),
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
    // The release that wrote this format announced its rules in a replica's join. Those rules count join attempts.
    rig.ok(Command::Join(Join { capacity: PAGE_SIZE as u64, ..rig.joining("c9") }));
    claim(&mut rig);
    assert_ne!(rig.rack.view().part_named("m3").unwrap().1.state, view::PartState::Live);
}

/// The snapshot has the service `early`, and the log adds `late`. Both were detached with `--json run --detach
/// --local=1.5G --name NAME --fate daemon --group g --map pinned:data --memory-on m0,m1 -- serve --port 1`.
#[test]
fn a_log_and_a_snapshot_of_format_3_open_with_their_origin_and_services() {
    let (mut log, rack) = fixture(3);
    let origin = rack.view().last_id / view::ORIGIN_STEP;
    let mut rig = Rig::around(rack);
    let Reply::Placed(late) = rig.ok(log.remove(0)) else { panic!("it was not placed") };
    assert!(origin > 0 && late.service.0 / view::ORIGIN_STEP == origin);

    let program = Program {
        command: ["serve", "--port", "1"].map(OsString::from).into(),
        cap: Cap::Fixed(3 << 29),
        maps: vec![("pinned".into(), "data".into())],
        memory_on: vec!["m0".into(), "m1".into()],
        ..Program::default()
    };
    let workload = Workload::Run(Membership { class: Some("daemon".into()), group: Some("g".into()) }, program);
    let launch = Launch {
        workload,
        environment: vec![("KEY".into(), "value".into())],
        folder: "/srv".into(),
        umask: 0o027,
        ..Launch::default()
    };
    // A restart makes each row again, from the state that the controller keeps beside the rows.
    for attempt in 0..2 {
        let rows = &rig.rack.view().services;
        let found: Vec<_> = rows.values().map(|row| (&*row.name, row.attempt, &*row.launch)).collect();
        assert_eq!(found, [("early", attempt, &launch), ("late", attempt, &launch)]);
        let ends = rows.keys().map(|id| (*id, attempt, Ending::Failed)).collect();
        rig.ok(Command::EndAttempts(ends));
    }
}

/// The fixture holds random spellings of `fatewire run --detach`, each with what the parser of d486cf0 made of it. The
/// flags were the same in all four formats.
#[test]
fn an_old_command_line_means_what_it_meant_to_its_release() {
    type Parsed = (u64, Vec<(String, OsString)>, Vec<String>, Option<String>, Option<String>, Vec<OsString>);
    let lines: Vec<(Vec<OsString>, Parsed)> = decode(include_bytes!("command-lines.postcard")).unwrap();
    let mut rig = Rig::around(fixture(3).1);
    assert_eq!(lines.len(), 300);
    for (arguments, (local, maps, memory_on, class, group, command)) in lines {
        let program = Program { command, cap: Cap::Fixed(local), maps, memory_on, ..Program::default() };
        let expected = Workload::Run(Membership { class, group }, program);
        assert_eq!(replay_detach(&mut rig, old_launch(arguments.clone())), Ok(expected), "{arguments:?}");
    }
}

#[test]
fn an_old_command_line_keeps_its_size_and_is_accepted_only_from_an_old_log() {
    let arguments = |padding| ["run", "--detach", "--local=1G", &"x".repeat(padding)].map(OsString::from).to_vec();
    let old_bytes = |padding| encode(&(arguments(padding), Vec::<()>::new(), OsString::new(), 0_u32)).len();
    let most = 60_000 + LAUNCH_BYTES_MAX - old_bytes(60_000);
    let mut rig = Rig::around(fixture(3).1);
    assert!(replay_detach(&mut rig, old_launch(arguments(most))).is_ok());
    assert!(replay_detach(&mut rig, old_launch(arguments(most + 1))).is_err());
    assert!(replay_detach(&mut Rig::new(), old_launch(arguments(1))).is_err());
}

#[test]
fn a_log_and_a_snapshot_of_format_4_open_with_their_departures() {
    let (switch, members) = (SwitchEpoch(1), vec![Incarnation { part: PartId(2), epoch: Epoch(3) }]);
    let (group, epoch, floor) = (GroupId(4), Epoch(5), Position { term: 6, seq: 7 });
    let commands = vec![
        Command::Retired(Retired::Resume {
            switch,
            group,
            epoch,
            members,
            floor,
            last_mapping: MapId(8),
            unaffected: vec![MapId(9)],
        }),
        Command::Flushed { switch, volumes: vec![(RegionId(10), Version(11))] },
    ];
    let (mappings, (log, rack)) = (visited().1, fixture(4));
    assert_eq!(log, commands);

    let rig = Rig::around(rack);
    assert!(spares(&rig, &mappings) && !spares(&rig, &mappings[..1]));
}

/// The log and the snapshot that `format-7.cbor` holds.
fn pinned() -> (Vec<Logged>, Rack) {
    let (log, mut rack) = ((1..=4).flat_map(|format| fixture(format).0).map(Logged).collect(), fixture(3).1);
    rack.enable(&[Feature::UnmappedSources].into());
    (log, rack)
}

#[test]
fn the_numbers_of_format_7_keep_their_meaning() {
    let (log, rack) = stored::take(include_bytes!("format-7.cbor")).unwrap();
    assert!((log, Rack::decode(rack).unwrap()) == pinned());
}

#[test]
#[ignore = "writes a fixture, which is right only while its format is unreleased"]
fn record_format_7() {
    let (log, rack) = pinned();
    std::fs::write(format!("{FOLDER}/format-7.cbor"), [stored::encode(&log), rack.encode()].concat()).unwrap();
}

#[test]
fn a_retired_command_replays_but_cannot_enter_a_log() {
    let quota = Quota { tasks: Some(0), ..Quota::default() };
    let command = Command::Retired(Retired::SetQuota { tenant: DEFAULT_TENANT.into(), quota });
    assert!(screen(&Identity::Operator, &command).is_err());
    let mut rig = Rig::new();
    rig.ok(command);
    rig.refused(Command::AddTask { processor: rig.incarnation("p0"), task: task("t", "process", &[]) }, "quota");
}
