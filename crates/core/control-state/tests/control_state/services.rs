//! Tests which tenants see a detached task's events, and how much of the rack's state detached tasks can take.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::service::{Account, Ending, Launch, Membership, NewService, Program, Workload};
use fatewire_wire::*;

fn detach(rig: &mut Rig, service: NewService) -> Outcome {
    let caller = Account { uid: 1000, gid: 1000, groups: Vec::new() };
    rig.send(Command::AddService { processor: rig.incarnation("p0"), caller, service: Box::new(service) })
}

fn service(tenant: &str) -> NewService {
    NewService { tenant: tenant.into(), ..NewService::default() }
}

#[test]
fn only_its_own_tenant_hears_of_a_restart() {
    let mut rig = Rig::new();
    let spec = fatewire_spec::parse("[class.daemon]\nrestart = true").unwrap();
    rig.ok(Command::ApplySpec { spec, dry_run: false });
    let secret = NewService { name: Some("secret".into()), class: Some("daemon".into()), ..service("ann") };
    let Ok(Reply::Placed(placed)) = detach(&mut rig, secret) else { panic!("it was not placed") };
    for attempt in 0..=30 {
        rig.ok(Command::EndAttempts(vec![(placed.service, attempt, Ending::FailedEarly)]));
    }

    let heard = |asker| rig.rack.events(&asker, 0).iter().filter(|event| event.cause.contains("secret")).count();
    assert_eq!([Identity::Operator, Identity::Tenant("ann".into())].map(heard), [31, 31]);
    assert_eq!(heard(Identity::Tenant("bob".into())), 0);

    let down = |rig: &Rig, tenant: &str| {
        rig.rack.status(&Identity::Tenant(tenant.into()), false).racks.remove(0).services_down
    };
    assert!(down(&rig, "ann")[0].cause.contains("given up") && down(&rig, "bob").is_empty());
    rig.ok(Command::RemoveService { tenant: "ann".into(), name: "secret".into() });
    assert_eq!(down(&rig, "ann"), []);
}

#[test]
fn large_environments_and_refusals_leave_a_snapshot_that_a_link_can_carry() {
    let mut rig = Rig::new();
    let launch = Launch { environment: vec![("X".into(), "x".repeat(64_496).into())], ..Launch::default() };
    let fill = |tenant| {
        let bulky = || NewService { launch: launch.clone(), ..service(tenant) };
        std::iter::repeat_with(|| detach(&mut rig, bulky())).take_while(Result::is_ok).count()
    };
    assert_eq!(["ann", "bob", "cy"].map(fill), [65, 65, 0]);

    for _ in 0..400 {
        rig.send(Command::RemoveService { tenant: "ann".into(), name: "x".repeat(100_000) }).unwrap_err();
    }
    assert!(rig.rack.encode().len() < 32 << 20);
}

/// A rack with the restarting service `web` on `p0`.
fn with_daemon() -> Rig {
    let mut rig = Rig::new();
    rig.ok(Command::ApplySpec {
        spec: fatewire_spec::parse("[class.daemon]\nrestart = true").unwrap(),
        dry_run: false,
    });
    let (name, class, on) = (Some("web".into()), Some("daemon".into()), Some("p0".into()));
    detach(&mut rig, NewService { name, class, on, ..service(DEFAULT_TENANT) }).unwrap();
    rig
}

fn add_web(rig: &Rig, processor: &str) -> Command {
    Command::AddTask { processor: rig.incarnation(processor), task: task("web", "daemon", &[]) }
}

#[test]
fn a_service_that_has_finished_does_not_restart_when_its_processor_dies() {
    // A processor that shuts down reports a plain exit, and its services go on elsewhere.
    for (end, restarts) in [(TaskEnd::Finished(0), false), (TaskEnd::exited(0), true)] {
        let mut rig = with_daemon();
        let Reply::Admitted(admission) = rig.ok(add_web(&rig, "p0")) else { panic!("it was not admitted") };
        rig.ok(Command::EndTasks { tasks: vec![(admission.task, end)] });
        rig.kill(&["p0"]);
        assert_eq!(rig.rack.view().services.len(), usize::from(restarts));
    }
}

#[test]
fn a_service_that_is_about_to_start_keeps_its_name() {
    let mut rig = with_daemon();
    rig.refused(add_web(&rig, "p1"), "a detached task is named web");
}

#[test]
fn an_attempt_is_admitted_only_until_its_service_is_stopped() {
    for is_stopped in [false, true] {
        let mut rig = with_daemon();
        let service = *rig.rack.view().services.keys().next().unwrap();
        if is_stopped {
            rig.ok(Command::RemoveService { tenant: DEFAULT_TENANT.into(), name: "web".into() });
        }
        let (processor, task) = (rig.incarnation("p0"), task("web", "daemon", &[]));
        assert_eq!(rig.send(Command::AddAttempt { processor, task, service }).is_err(), is_stopped);
    }
}

#[test]
fn a_service_that_does_not_restart_moves_only_if_it_has_not_started_and_named_no_processor() {
    for (on, has_started, moves) in [(None, false, true), (None, true, false), (Some("p0".into()), false, false)] {
        let mut rig = Rig::new();
        let new = NewService { name: Some("job".into()), on, ..service(DEFAULT_TENANT) };
        let Ok(Reply::Placed(placed)) = detach(&mut rig, new) else { panic!("it was not placed") };
        let processor = rig.incarnation(&placed.processor);
        let admit = Command::AddAttempt { processor, task: task("job", "mirrored", &[]), service: placed.service };
        if has_started {
            rig.ok(admit.clone());
        }
        rig.kill(&[&placed.processor]);
        let row = rig.rack.view().services.get(&placed.service);
        assert_eq!(row.map(|row| row.processor != processor), moves.then_some(true));
        rig.send(admit).unwrap_err();
    }
}

#[test]
fn sealing_leaves_no_secret_of_an_old_service_in_the_state() {
    let mut rig = Rig::new();
    let program = Program { command: vec!["serve".into(), "swordfish".into()], ..Program::default() };
    let (workload, environment) = (Workload::Run(Membership::default(), program), vec![("A".into(), "hunter2".into())]);
    detach(&mut rig, NewService { launch: Launch { workload, environment, ..Launch::default() }, ..service("ann") })
        .unwrap();
    let holds = |rig: &Rig| ["swordfish", "hunter2"].map(|it| String::from_utf8_lossy(&rig.rack.encode()).contains(it));
    assert_eq!(holds(&rig), [true; 2]);

    let [(service, ..)] = rig.rack.unsealed_services()[..] else { panic!("one service is not sealed") };
    for sealed in [vec![1], vec![2]] {
        rig.ok(Command::SealService { service, sealed });
    }
    assert_eq!(holds(&rig), [false; 2]);
    assert!(rig.rack.unsealed_services().is_empty());
    assert_eq!(rig.follower.services[&service].launch.sealed, [1]);
}
