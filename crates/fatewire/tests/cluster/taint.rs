//! The ways in which a build really fails, under the classes of `examples/build-farm.toml`.

use crate::harness::{Background, Cluster, signal, wait_until};
use fatewire_client::{Error, Options, Task};
use fatewire_control_state::status::RegionHealth::{self, Healthy, Tainted};
use fatewire_control_state::status::{RegionStatus, Role, TaskHealth};
use fatewire_wire::view::PartKind;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

const WRITE_HALF: &str = "head -c 100000 /dev/urandom > objects; echo wrote";

/// A rack with the build farm's classes, and its regions `objects` and `release`.
fn farm() -> Cluster {
    let cluster = Cluster::up();
    cluster.ok(&["fate", "apply", concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/build-farm.toml")]);
    for name in ["objects", "release"] {
        cluster.ok(&["region", "create", name, "--size", "1MiB", "--fate", "build-output"]);
    }
    cluster
}

/// Starts a script that sees both regions as files, in a folder of its own.
fn start(cluster: &Cluster, name: &str, class: &str, script: &str) -> Background {
    let folder = cluster.scratch(name);
    std::fs::create_dir_all(&folder).unwrap();
    let mut command = cluster.command(&["run", "--local", "64M", "--name", name, "--fate", class]);
    command.args(["--map", "objects:objects", "--map", "release:release", "--", "sh", "-c", script]);
    Background::spawn(command.current_dir(folder).stdin(Stdio::piped()))
}

/// A job that has written half of `objects` after `setup`, and exits with the status that it then reads, or 0.
fn writer(cluster: &Cluster, name: &str, setup: &str) -> Background {
    let job = start(cluster, name, "build-job", &format!("{setup}\n{WRITE_HALF}; read status; exit ${{status:-0}}"));
    wait_until("the job to write", || job.stdout().contains("wrote"));
    job
}

fn end_with(mut job: Background, status: i32) {
    std::io::Write::write_all(&mut job.child.stdin.take().unwrap(), format!("{status}\n").as_bytes()).unwrap();
    let ended = job.finish();
    assert_eq!(ended.status.code(), Some(status), "{ended:?}");
}

/// Runs a job that copies from `objects` to `release`, and ends cleanly.
fn package(cluster: &Cluster) {
    start(cluster, "package", "build-job", "head -c 200000 objects > release").finish().ok();
}

fn region(cluster: &Cluster, name: &str) -> RegionStatus {
    cluster.status().regions.into_iter().find(|region| region.name == name).unwrap()
}

fn states(cluster: &Cluster) -> [RegionHealth; 2] {
    ["objects", "release"].map(|name| region(cluster, name).state)
}

#[test]
fn a_job_that_dies_or_ends_with_an_error_has_tainted_its_output_when_run_returns() {
    let cluster = farm();
    let under_make = r#"printf 'all:\n\t@sh -c "kill -SEGV \\$$\\$$"\n' > Makefile; exec make"#;
    for (class, ending, status, state) in [
        ("build-job", "kill -9 $$", 137, Tainted),
        ("build-job", under_make, 2, Tainted),
        ("tainted", "exit 1", 1, Tainted),
        ("build-job", "exit 0", 0, Healthy),
        ("process", under_make, 2, Healthy),
    ] {
        let ended = start(&cluster, "job", class, &format!("{WRITE_HALF}; {ending}")).finish();
        assert_eq!(ended.status.code().or(ended.status.signal().map(|it| 128 + it)), Some(status), "{ended:?}");
        assert_eq!(states(&cluster), [state, Healthy], "{class}: {ending}");
        if ending == under_make {
            assert!(ended.stderr.contains("Segmentation fault"), "{ended:?}");
            assert_eq!(ended.stderr.contains("task job failed: it ended with status 2"), state == Tainted);
        }
        cluster.ok(&["region", "reset", "objects"]);
    }
}

#[test]
fn a_timeout_s_signal_taints_and_a_later_job_gets_no_data() {
    let cluster = farm();
    let job = writer(&cluster, "slow", "");
    signal(job.pid(), Signal::TERM);
    cluster.wait_task("slow", |task| task.state == TaskHealth::Failed);
    assert_eq!(job.finish().status.signal(), Some(15));
    assert_eq!(states(&cluster), [Tainted, Healthy]);

    let later = start(&cluster, "later", "build-job", "head -c 1 objects").finish();
    assert!(!later.status.success() && later.stdout.is_empty(), "{later:?}");
    let why =
        "region objects is tainted:\n  region objects was tainted by task slow\n  task slow ended with status 143";
    assert_eq!(cluster.ok(&["why", "objects"]).trim_end(), why);
}

#[test]
fn a_stop_taints_only_if_the_job_does_not_obey_in_time() {
    let cluster = farm();
    let obedient = writer(&cluster, "obedient", "trap 'exit 3' TERM");
    cluster.ok(&["stop", "obedient"]);
    assert_eq!((obedient.finish().status.code(), states(&cluster)), (Some(3), [Healthy; 2]));

    let _deaf = writer(&cluster, "deaf", "trap '' TERM");
    cluster.run(&["stop", "deaf", "--timeout", "200ms"]).refused("did not stop");
    assert!(cluster.wait_region("objects", Tainted).cause.unwrap().contains("did not stop"));
}

#[test]
fn a_library_task_of_such_a_class_fails_by_its_status() {
    let cluster = farm();
    let open = |name: &str| {
        let options = Options { name: Some(name.into()), class: Some("build-job".into()), ..Options::default() };
        Task::open(cluster.dir(), &options).unwrap()
    };
    open("good").close(0).unwrap();
    assert!(matches!(open("bad").close(4), Err(Error::Failed(cause)) if cause.contains("status 4")));
    cluster.wait_task("bad", |task| task.state == TaskHealth::Failed);
}

#[test]
fn a_copy_of_half_an_artifact_is_tainted_with_it_after_a_failover_and_a_controller_restart() {
    let cluster = farm();
    let compile = writer(&cluster, "compile", "");
    package(&cluster);
    assert!(cluster.ok(&["why", "release"]).contains("is healthy:\n  it is derived from region objects"));

    let switch = cluster.with_role(Role::Active).name;
    cluster.kill(&switch);
    wait_until("a takeover", || cluster.with_role(Role::Active).name != switch);
    let replicas = cluster.parts(PartKind::Controller);
    cluster.start(&switch);
    cluster.with_role(Role::Standby);
    cluster.kill_all(&replicas);
    cluster.ok(&["start", &replicas[0], &replicas[1], &replicas[2]]);

    let forecast: Value = cluster.json(&["what-if", "--task", "compile"]);
    assert_eq!(forecast["regions"], json!(["objects", "release"]));
    end_with(compile, 2);
    assert_eq!(states(&cluster), [Tainted; 2]);
    let chain = [
        "region release was derived by task package from region objects",
        "region objects was tainted by task compile",
        "task compile ended with status 2",
    ];
    assert_eq!(cluster.json::<Value>(&["why", "release"])["chain"], json!(chain));
}

#[test]
fn a_copy_of_a_finished_artifact_is_not_tainted_by_its_next_writer() {
    let cluster = farm();
    let first = writer(&cluster, "first", "");
    package(&cluster);
    assert_eq!(region(&cluster, "release").derived_from, ["objects"]);
    end_with(first, 0);
    assert_eq!(region(&cluster, "release").derived_from, [""; 0]);
    end_with(writer(&cluster, "second", ""), 1);
    assert_eq!(states(&cluster), [Tainted, Healthy]);
}

#[test]
fn a_volume_cannot_have_a_taintable_class() {
    let cluster = farm();
    cluster.run(&["volume", "create", "out", "--size", "1GiB", "--fate", "build-output"]).refused("never tainted");
    assert!(cluster.status().volumes.is_empty());
}
