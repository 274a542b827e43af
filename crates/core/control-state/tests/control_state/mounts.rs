//! Tests programs that use a mount, including those that end at the same time as the mount dies.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::derived::Survey;
use fatewire_wire::domain::Cause;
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
