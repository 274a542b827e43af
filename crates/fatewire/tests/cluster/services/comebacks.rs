//! Services and mounts are restarted in the right order, and only once their old processes have gone.

use super::{apply_restarting_class, detach, nth_start};
use crate::harness::{Cluster, FATEWIRE, output, process_state, signal, wait_until};
use fatewire_control_state::status::{PartHealth, TaskHealth, TaskStatus};
use rustix::process::Signal;
use std::fs;
use std::path::PathBuf;

/// Unmounts whatever a failed test leaves on a folder.
struct Unmount(PathBuf);

impl Drop for Unmount {
    fn drop(&mut self) {
        let _ = std::process::Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// A cluster with the volume `data` on `mnt`, as the task `mount` on r0-proc0.
fn with_mount(class: &str) -> (Unmount, Cluster) {
    let cluster = Cluster::up();
    apply_restarting_class(&cluster);
    cluster.ok(&["volume", "create", "data", "--size", "64MiB"]);
    let said = cluster.ok(&["volume", "mount", "data", "mnt", "--name", "mount", "--fate", class, "--on", "r0-proc0"]);
    assert!(said.starts_with("mounted data"), "{said}");
    (Unmount(cluster.scratch("mnt")), cluster)
}

/// A script that writes to the mount, keeps each file open only briefly, and exits at its first I/O error.
const WRITER: &str =
    "set -e; echo start >> mnt/starts; sync mnt/starts; echo alive; while :; do echo > mnt/x; sleep 0.01; done";

fn victims(cluster: &Cluster, part: &str) -> String {
    cluster.ok(&["what-if", part])
}

#[test]
fn a_restart_waits_until_the_old_processes_have_gone() {
    let cluster = Cluster::up();
    fs::write(cluster.scratch("fate.toml"), "[class.slow]\nrestart = true\nsignal = 'SIGTERM'\ngrace = '1s'").unwrap();
    cluster.ok(&["fate", "apply", "fate.toml"]);
    // The file lock stands in for a listening port. Its holder is in a session of its own, and ignores the SIGTERM of
    // its failure notice.
    let script = "trap '' TERM; exec setsid -w flock -n port sh -c 'echo alive; exec sleep 1000 >/dev/null 2>&1'";
    cluster.ok(&detach("--name web --fate slow", script));
    let mut current = nth_start(&cluster, "web", 1);
    let failures: [&dyn Fn(&str); 3] =
        [&|part| cluster.kill(part), &|part| drop(cluster.ok(&["declare-dead", part])), &|part| cluster.pause(part)];
    for (starts, failure) in (2..).zip(failures) {
        let old = current;
        failure(&old.processor);
        current = nth_start(&cluster, "web", starts);
        assert_eq!(process_state(old.pid.unwrap()), None);
        if starts == 4 {
            cluster.resume(&old.processor);
            cluster.wait_part(&old.processor, PartHealth::Live);
        }
    }
    assert_eq!(nth_start(&cluster, "web", 4).id, current.id, "the processor blade that came back disturbed it");
    cluster.run(&["stop", "web", "--timeout", "1ms"]).refused("was killed");
}

#[test]
fn a_class_restarts_on_a_non_zero_exit_and_a_restart_that_cannot_start_keeps_trying() {
    let cluster = Cluster::up();
    fs::write(cluster.scratch("fate.toml"), "[class.a]\nrestart = true\n[class.b]\nextends = 'a'\nfails_on = 'error'")
        .unwrap();
    cluster.ok(&["fate", "apply", "fate.toml"]);
    cluster.ok(&detach("--name job --fate b", "echo try >> tries; [ $(wc -l < tries) = 3 ]"));
    cluster.wait_task("job", |task| task.exit_status == Some(0));
    assert_eq!(fs::read_to_string(cluster.scratch("tries")).unwrap().lines().count(), 3);

    let link = cluster.scratch("shell");
    let start = ["run", "--local", "8MiB", "--detach", "--name", "web", "--fate"];
    let program = ["--", "./shell", "-c", "echo alive; exec sleep 1000"];
    cluster.run(&[&start[..], &["b"], &program].concat()).status.code().filter(|code| *code == 127).unwrap();
    std::os::unix::fs::symlink("/bin/sh", &link).unwrap();
    // The name becomes free only if the first attempt is not restarted.
    wait_until("the name to be free", || cluster.run(&[&start[..], &["a"], &program].concat()).status.success());
    let pid = nth_start(&cluster, "web", 1).pid.unwrap();
    fs::remove_file(&link).unwrap();
    signal(pid, Signal::KILL);
    wait_until("two failed starts", || cluster.ok(&["logs", "web"]).matches("cannot run").count() >= 2);
    std::os::unix::fs::symlink("/bin/sh", &link).unwrap();
    nth_start(&cluster, "web", 2);
}

#[test]
fn a_mount_comes_back_and_then_its_user() {
    let (_unmount, cluster) = with_mount("service");
    cluster.ok(&detach("--name writer --fate service --on r0-proc1", WRITER));
    nth_start(&cluster, "writer", 1);
    let failures: [&dyn Fn(&TaskStatus); 5] = [
        &|mount| signal(mount.pid.unwrap(), Signal::KILL),
        &|mount| drop(cluster.ok(&["restart", "--end-tasks", &mount.processor])),
        &|mount| cluster.kill(&mount.processor),
        &|mount| cluster.pause(&mount.processor),
        &|_| {
            cluster.ok(&["down"]);
            cluster.ok(&["up", "--detach"]);
        },
    ];
    for (starts, failure) in (2..).zip(failures) {
        let mount = cluster.wait_task("mount", |task| task.state == TaskHealth::Running && task.pid.is_some());
        assert!(victims(&cluster, &mount.processor).contains("writer"));
        failure(&mount);
        nth_start(&cluster, "writer", starts);
        assert_eq!(fs::read_to_string(cluster.scratch("mnt/starts")).unwrap().lines().count(), starts);
        if starts == 2 {
            assert!(cluster.ok(&["why", "writer"]).contains("uses the file system of task mount"));
        } else if starts == 5 {
            cluster.resume(&mount.processor);
        }
    }
    cluster.ok(&["stop", "writer"]);
    cluster.ok(&["stop", "mount"]);
    assert_eq!(fs::read_dir(cluster.scratch("mnt")).unwrap().count(), 0, "something was written beneath the mount");
}

#[test]
fn only_the_users_of_a_mount_die_with_it_and_they_wait_until_it_is_back() {
    let (unmount, cluster) = with_mount("mirrored");
    let reader = "ls mnt > /dev/null; echo alive; exec sleep 1000";
    let tasks = [
        ("writer", "--fate service", WRITER),
        ("reader", "--fate mirrored", reader),
        ("outsider", "--fate independent", reader),
        ("bystander", "--fate mirrored", "echo alive; exec sleep 1000"),
    ];
    for (name, class, script) in tasks {
        cluster.ok(&detach(&format!("--name {name} {class} --on r0-proc1"), script));
        nth_start(&cluster, name, 1);
    }
    let forecast = victims(&cluster, "r0-proc0");
    assert_eq!(tasks.map(|(name, ..)| forecast.contains(name)), [true, true, false, false], "{forecast}");

    cluster.kill("r0-proc0");
    cluster.wait_task("mount", |task| task.state == TaskHealth::Failed);
    let states = tasks.map(|(name, ..)| cluster.wait_task(name, |_| true).state);
    assert_eq!(states, [TaskHealth::Failed, TaskHealth::Failed, TaskHealth::Running, TaskHealth::Running]);
    cluster.start("r0-proc0");
    let waiting = "detached task writer of default is not running: it waits for volume data to be mounted";
    wait_until("the writer's wait to be explained", || cluster.ok(&["status"]).contains(waiting));
    assert!(cluster.ok(&["status"]).starts_with("rack 0: detached tasks not running: 1;"));

    drop(unmount);
    cluster.ok(&["volume", "mount", "data", "mnt"]);
    nth_start(&cluster, "writer", 2);
    assert_eq!(cluster.status().racks[0].services_down, []);
}

#[test]
fn a_cap_must_fit_its_processor_blade_and_its_tenants_quota() {
    let cluster = Cluster::up_with(&["--processors", "2", "--local-capacity", "64MiB"]);
    let run = |options: &str| cluster.run(&format!("run {options}").split(' ').collect::<Vec<_>>());
    for detach in ["", "--detach "] {
        let refused = run(&format!("{detach}--local 65MiB -- true"));
        assert_eq!(refused.status.code(), Some(125));
        refused.refused("above the capacity of r0-proc");
    }
    assert_eq!(cluster.status().tasks, []);

    run("--detach --name first --on r0-proc0 --local 40MiB -- sleep 1000").ok();
    run("--on r0-proc0 --local 40MiB -- true").refused("does not fit on r0-proc0");
    // Each `run` tries the processor blades in a random order, so several runs show that a full blade is skipped.
    for _ in 0..5 {
        run("--local 40MiB -- true").ok();
    }
    cluster.run(&["resize", "first", "--local", "65MiB"]).refused("above the capacity of r0-proc0");
    assert_eq!(cluster.part("r0-proc0").placed_bytes, 40 << 20);

    assert!(cluster.ok(&["tenant", "set", "default", "--local", "48MiB"]).contains("40.0 MiB of 48.0 MiB"));
    run("--local 9MiB -- true").refused("local-memory quota");
    run("--local 8MiB -- true").ok();
}

/// Runs the small size of the script, which starts a rack of its own.
fn check_comebacks(service: &str) {
    let place = Cluster::unstarted("unused");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/audit/check-comebacks.py");
    output(place.program(script).args(["--fatewire", FATEWIRE, "--small", "--only", service])).ok();
}

#[test]
fn a_loaded_redis_comes_back_after_its_processor_is_killed_declared_dead_and_paused() {
    check_comebacks("redis");
}

#[test]
fn postgresql_comes_back_on_its_mounted_volume_with_every_transaction() {
    check_comebacks("postgres");
}
