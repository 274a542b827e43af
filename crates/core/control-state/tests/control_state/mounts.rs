//! Tests programs that use a mount, including those that end at the same time as the mount dies.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::derived::Survey;
use fatewire_wire::domain::Cause;
use fatewire_wire::service::{Account, Ending, Folder, Launch, Mount, Need, NewService, Program, Workload};
use fatewire_wire::*;

/// A rack with a mount, and its id.
fn rig() -> (Rig, TaskId) {
    let mut rig = Rig::new();
    rig.create(NewRegion { durable: true, ..region("v", "mirrored", &[]) });
    let mount = rig.add(NewTask { kind: TaskKind::Mount, ..task("mount", "mirrored", &["v"]) }).task;
    (rig, mount)
}

fn user(rig: &mut Rig, mount: TaskId, tenant: &str, pid: u32) -> TaskId {
    let program = NewTask { kind: TaskKind::Run, tenant: tenant.into(), pid, name: None, ..task("", "mirrored", &[]) };
    let id = rig.add(program).task;
    rig.ok(Command::UseMount { task: mount, pid });
    id
}

#[test]
fn a_mounts_domain_has_its_users_and_stays_within_its_tenant() {
    let (mut rig, mount) = rig();
    let (own, foreign) = (user(&mut rig, mount, DEFAULT_TENANT, 7), user(&mut rig, mount, "other", 8));
    rig.refused(Command::UseMount { task: own, pid: 7 }, "is not a mount");
    rig.crash(mount);
    assert_eq!(rig.cause(own), Some("it uses the file system of task mount, which crashed (SIGSEGV)"));
    assert_eq!(rig.cause(foreign), None);
}

#[test]
fn an_exit_is_clean_only_if_the_mount_outlives_it() {
    for status in [0, 1] {
        exit_beside_a_mounts_crash(status);
    }
}

fn exit_beside_a_mounts_crash(status: i32) {
    let (mut rig, mount) = rig();
    let [early, late] = [7, 8].map(|pid| user(&mut rig, mount, DEFAULT_TENANT, pid));
    for task in [early, late] {
        assert_eq!(
            rig.ok(Command::EndTasks { tasks: vec![(task, TaskEnd::exited(status))] }),
            Reply::Pending(vec![task])
        );
        if task == late {
            rig.ok(Command::Condemn { tasks: vec![(mount, Cause::Crashed("SIGSEGV".into()))] });
        }
        rig.ok(Command::Survey { switch: rig.switch_epoch(), survey: Survey::of(rig.rack.view(), |_| None) });
    }
    rig.crash(mount);
    assert!(!rig.rack.view().tasks.contains_key(&early) && rig.cause(late).is_some());
}

#[test]
fn only_a_program_of_its_own_tenant_can_declare_a_mount() {
    let (mut rig, mount) = rig();
    let program =
        |tenant: &str| NewTask { kind: TaskKind::Run, tenant: tenant.into(), ..task("job", "independent", &[]) };
    let [own, foreign] = [DEFAULT_TENANT, "other"].map(|tenant| rig.add(program(tenant)).task);
    rig.refused(Command::NeedMount { task: foreign, need: Need::Declared(mount) }, "has ended");
    rig.refused(Command::NeedMount { task: own, need: Need::Declared(own) }, "is not a mount");
    rig.ok(Command::NeedMount { task: own, need: Need::Declared(mount) });
    rig.crash(mount);
    assert!(rig.cause(own).is_some() && rig.cause(foreign).is_none());
}

/// A rack with `p0` and `p1` on two hosts, and a restarting service that root has detached on `p0`.
fn with_service(program: Program, user: &str) -> (Rig, ServiceId) {
    let mut rig = Rig::shaped(Shape { blades_per_host: 1, ..Shape::default() });
    rig.ok(Command::ApplySpec {
        spec: fatewire_spec::parse("[class.daemon]\nrestart = true").unwrap(),
        dry_run: false,
    });
    rig.ok(Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some(user.into()) });
    let launch = Launch { workload: Workload::Run(Default::default(), program), ..Launch::default() };
    let [name, class, on] = ["db", "daemon", "p0"].map(|it| Some(it.into()));
    let service =
        Box::new(NewService { name, tenant: DEFAULT_TENANT.into(), class, on, launch, ..NewService::default() });
    let caller = Account { uid: 0, gid: 0, groups: Vec::new() };
    let added = rig.ok(Command::AddService { processor: rig.incarnation("p0"), caller, service });
    let Reply::Placed(placed) = added else { panic!("it was not placed") };
    (rig, placed.service)
}

#[test]
fn a_service_with_a_volume_moves_only_to_where_it_would_be_root() {
    let volumes = vec![Mount { volume: "v".into(), path: "/srv".into() }];
    let (mut rig, id) = with_service(Program { volumes, ..Program::default() }, "builder");
    rig.kill(&["p0"]);
    assert!(rig.status().racks[0].services_down[0].cause.contains("`fatewire tenant user default root`"));
    rig.ok(Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some("root".into()) });
    assert_eq!(rig.rack.view().services[&id].processor, rig.incarnation("p1"));
}

#[test]
fn a_service_keeps_the_folder_of_another_racks_mount_and_stays_beside_it() {
    let (mut rig, id) = with_service(Program { folders: Some(Vec::new()), ..Program::default() }, "root");
    let attempt = rig.add(NewTask { kind: TaskKind::Run, ..task("db", "daemon", &[]) }).task;
    let folder = Folder("/srv".into());
    for _ in 0..2 {
        let need = Need::Folder { folder: folder.clone(), mount: Some((RackId(9), TaskId(1))) };
        rig.ok(Command::NeedMount { task: attempt, need });
    }
    rig.crash(attempt);
    rig.ok(Command::EndAttempts(vec![(id, 0, Ending::Failed)]));
    let row = &rig.rack.view().services[&id];
    let Workload::Run(_, program) = &row.launch.workload else { panic!("it runs a program") };
    assert_eq!((row.processor, &program.folders), (rig.incarnation("p0"), &Some(vec![folder])));
}
