//! Tests caps on local memory against processor blades' capacities and tenants' quotas.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::service::{Account, Ending, Launch, NewService, Program, Workload};
use fatewire_wire::*;

/// A rack whose only usable processor blades are p8 and p9, with 100 MiB each.
fn rig(overcommits: bool) -> Rig {
    let mut rig = Rig::new();
    let processors = rig.status().parts.into_iter().filter(|part| part.kind == view::PartKind::Processor);
    for part in processors {
        rig.ok(Command::Drain(part.name));
    }
    for name in ["p8", "p9"] {
        rig.ok(Command::Join(Join { capacity: 100 * MIB, overcommits, ..rig.joining(name) }));
    }
    rig.ok(Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some("ann".into()) });
    rig
}

fn adding(rig: &Rig, on: &str, name: &str, mib: u64) -> Command {
    let task = NewTask { local_bytes: mib * MIB, ..task(name, "mirrored", &[]) };
    Command::AddTask { processor: rig.incarnation(on), task }
}

fn add(rig: &mut Rig, on: &str, name: &str, mib: u64) -> TaskId {
    let Reply::Admitted(admission) = rig.ok(adding(rig, on, name, mib)) else { panic!("another reply") };
    admission.task
}

fn end(rig: &mut Rig, task: TaskId) {
    rig.ok(Command::EndTasks { tasks: vec![(task, TaskEnd::exited(0))] });
}

#[test]
fn caps_fill_a_processor_blade_and_return_when_their_tasks_end() {
    let mut rig = rig(false);
    rig.refused(adding(&rig, "p8", "huge", 101), "above the capacity of p8");
    let first = add(&mut rig, "p8", "first", 60);
    rig.refused(adding(&rig, "p8", "second", 41), "does not fit on p8");
    add(&mut rig, "p8", "second", 40);
    end(&mut rig, first);
    add(&mut rig, "p8", "third", 60);
}

#[test]
fn without_a_configured_capacity_only_each_cap_must_fit() {
    let mut rig = rig(true);
    rig.refused(adding(&rig, "p8", "huge", 101), "above the capacity of p8");
    add(&mut rig, "p8", "first", 100);
    add(&mut rig, "p8", "second", 100);
}

#[test]
fn without_a_set_pool_floors_must_fit_in_the_hosts_memory() {
    let mut rig = rig(true);
    add(&mut rig, "p8", "fixed", 60);
    let processor = rig.incarnation("p8");
    let ranged = |mib| {
        let task = NewTask { local_bytes: mib * MIB, has_floor: true, ..task("ranged", "mirrored", &[]) };
        Command::AddTask { processor, task }
    };
    rig.refused(ranged(41), "take 60.0 MiB of its 100.0 MiB");
    rig.ok(ranged(40));
}

#[test]
fn a_tenants_quota_covers_its_caps_on_all_processor_blades() {
    let mut rig = rig(true);
    let change = QuotaChange { local: Some(Some(90 * MIB)), ..QuotaChange::default() };
    rig.ok(Command::ChangeQuota { tenant: DEFAULT_TENANT.into(), change });
    let first = add(&mut rig, "p8", "first", 60);
    rig.refused(adding(&rig, "p9", "second", 31), "local-memory quota");
    end(&mut rig, first);
    add(&mut rig, "p9", "second", 90);
}

#[test]
fn floors_on_all_of_a_hosts_blades_fill_its_pool_and_loans_are_not_charged() {
    let mut rig = rig(true);
    for name in ["q0", "q1"] {
        let join = Join { capacity: 500 * MIB, overcommits: true, pool: Some(100 * MIB), ..rig.joining("p8") };
        rig.ok(Command::Join(Join { name: name.into(), host: "pooled".into(), ..join }));
    }
    let sizing = |mib: Option<u64>| Command::SizePool { host: "pooled".into(), bytes: mib.map(|mib| mib * MIB) };
    let first = NewTask { kind: TaskKind::Run, local_bytes: 60 * MIB, ..task("first", "mirrored", &[]) };
    let processor = rig.incarnation("q0");
    let Reply::Admitted(Admission { task, .. }) = rig.ok(Command::AddTask { processor, task: first }) else { panic!() };
    rig.refused(adding(&rig, "q1", "second", 41), "guaranteed 60.0 MiB of 100.0 MiB");
    add(&mut rig, "p8", "elsewhere", 100);
    rig.refused(sizing(Some(59)), "take 60.0 MiB");

    rig.ok(Command::Resize { task, cap: cap::Cap::Pooled { min: 30 * MIB, max: Some(400 * MIB) } });
    add(&mut rig, "q1", "second", 70);
    rig.refused(Command::Resize { task, cap: cap::Cap::Pooled { min: 31 * MIB, max: None } }, "in the pool");
    rig.ok(Command::Resize { task, cap: cap::Cap::Auto(cap::Share::of(0.05)) });
    add(&mut rig, "q1", "third", 14);
    rig.refused(adding(&rig, "q1", "fourth", 1), "in the pool");
    rig.ok(sizing(None));
    add(&mut rig, "q1", "fourth", 400);
}

#[test]
fn a_service_goes_where_there_is_room_and_a_restart_waits_for_some() {
    let mut rig = rig(false);
    let spec = fatewire_spec::parse("[class.daemon]\nrestart = true").unwrap();
    rig.ok(Command::ApplySpec { spec, dry_run: false });
    let detaching = |rig: &Rig, mib| {
        let (tenant, class) = (DEFAULT_TENANT.into(), Some("daemon".into()));
        let program = Program { cap: cap::Cap::Fixed(mib * MIB), ..Program::default() };
        let launch = Launch { workload: Workload::Run(Default::default(), program), ..Launch::default() };
        let service = Box::new(NewService { tenant, class, launch, ..NewService::default() });
        Command::AddService {
            processor: rig.incarnation("p8"),
            caller: Account { uid: 1, gid: 1, groups: vec![] },
            service,
        }
    };
    let large = add(&mut rig, "p8", "large", 60);
    add(&mut rig, "p9", "small", 1);
    add(&mut rig, "p9", "smaller", 1);
    rig.refused(detaching(&rig, 99), "does not fit");
    let Reply::Placed(placed) = rig.ok(detaching(&rig, 50)) else { panic!("another reply") };
    assert_eq!(placed.processor, "p9", "the less busy one has no room");

    add(&mut rig, "p9", "intruder", 60);
    rig.ok(Command::EndAttempts(vec![(placed.service, 0, Ending::Failed)]));
    assert!(rig.rack.view().services.is_empty());
    end(&mut rig, large);
    assert_eq!(rig.rack.view().services[&placed.service].processor, rig.incarnation("p8"));
}
