//! Detached tasks: their output, their restarts, and whom they run as.

mod comebacks;

use crate::harness::{Cluster, output, process_state, signal, wait_for, wait_until};
use crate::launch::{NOBODY, as_nobody};
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use rustix::process::Signal;

const RESTARTING: &str = "version = 1\n[class.service]\nrestart = true\n";

fn apply_restarting_class(cluster: &Cluster) {
    std::fs::write(cluster.scratch("fate.toml"), RESTARTING).unwrap();
    cluster.ok(&["fate", "apply", "fate.toml"]);
}

fn detach<'a>(options: &'a str, script: &'a str) -> Vec<&'a str> {
    ["run", "--local", "8MiB", "--detach"]
        .into_iter()
        .chain(options.split(' '))
        .chain(["--", "sh", "-c", script])
        .collect()
}

/// The running task of this name, once it has printed this many lines.
#[track_caller]
fn nth_start(cluster: &Cluster, name: &str, starts: usize) -> TaskStatus {
    wait_until("the task to print", || cluster.ok(&["logs", name]).matches("alive").count() == starts);
    cluster.wait_task(name, |task| task.state == TaskHealth::Running && task.pid.is_some())
}

#[test]
fn an_environment_stays_out_of_the_controller_s_files_and_outlives_the_cluster_s_secret() {
    let cluster = Cluster::up();
    apply_restarting_class(&cluster);
    let arguments = detach("--name job --fate service", "echo alive $TOKEN; exec sleep 1000");
    output(cluster.command(&arguments).env("TOKEN", "open-sesame")).ok();
    nth_start(&cluster, "job", 1);
    cluster.ok(&["down"]);
    let is_stored = |text| {
        let mut grep = std::process::Command::new("grep");
        grep.args(["-rqa", text]).arg(cluster.dir().join("parts")).status().unwrap().success()
    };
    assert_eq!(["job", "exec sleep 1000", "open-sesame"].map(is_stored), [true, false, false]);

    std::fs::remove_file(cluster.dir().join("secrets/authority")).unwrap();
    cluster.ok(&["up", "--detach"]);
    nth_start(&cluster, "job", 2);
    assert_eq!(cluster.ok(&["logs", "job"]).matches("alive open-sesame").count(), 2);
}

#[test]
fn a_detached_task_has_its_callers_surroundings_and_keeps_its_output() {
    let cluster = Cluster::up();
    let script = "trap 'echo bye; exit 4' TERM; echo \"$GREETING\" $PWD; echo alive >&2; sleep 1000 & wait";
    let started = output(cluster.command(&detach("--name job", script)).env("GREETING", "a  $b")).ok();
    assert_eq!(started, "job\n");
    let pid = nth_start(&cluster, "job", 1).pid.unwrap();
    cluster.run(&detach("--name job", "true")).refused("pick another name");

    cluster.ok(&["stop", "job"]);
    assert_eq!(process_state(pid), None);
    assert_eq!(cluster.wait_task("job", |task| task.state == TaskHealth::Exited).exit_status, Some(4));
    let folder = cluster.scratch("").canonicalize().unwrap();
    assert_eq!(cluster.ok(&["logs", "job"]), format!("a  $b {}\nalive\nbye\n", folder.display()));
    cluster.run(&["logs", "job", "--tenant", "other"]).refused("no live host has output");
    assert!(!cluster.run(&["logs", "../default/job"]).status.success(), "a path is no task's name");

    cluster.ok(&detach("--name job", "echo again"));
    wait_until("the new log to replace the old", || cluster.ok(&["logs", "job"]) == "again\n");
}

#[test]
fn a_task_that_cannot_start_says_why_to_its_caller() {
    let cluster = Cluster::up();
    apply_restarting_class(&cluster);
    for (options, reason) in [("--fate service --map missing:file", "missing"), ("--fate odd", "no fate class")] {
        let refused = cluster.run(&detach(options, "true"));
        assert_eq!(refused.status.code(), Some(125));
        refused.refused(reason);
    }
    let missing = cluster.run(&["run", "--local", "8MiB", "--detach", "--", "no-such-program"]);
    assert_eq!(missing.status.code(), Some(127));
    missing.refused("no-such-program");
}

#[test]
fn a_class_restarts_its_task_elsewhere_after_each_kind_of_failure_until_it_is_stopped() {
    let cluster = Cluster::up();
    apply_restarting_class(&cluster);
    let script = "echo alive; exec sleep 1000";
    cluster.ok(&detach("--name once --on r0-proc0", script));
    cluster.ok(&detach("--name web --on r0-proc0 --fate service", script));
    let mut current = nth_start(&cluster, "web", 1);
    let failures: [&dyn Fn(&TaskStatus); 4] = [
        &|task| cluster.kill(&task.processor),
        &|task| signal(task.pid.unwrap(), Signal::KILL),
        &|task| cluster.kill_all(&task.blades),
        &|task| drop(cluster.ok(&["restart", "--end-tasks", &task.processor])),
    ];
    for (starts, failure) in (2..).zip(failures) {
        failure(&current);
        let next = nth_start(&cluster, "web", starts);
        assert!(next.id != current.id && next.processor != current.processor, "{current:?} became {next:?}");
        current = next;
    }
    assert!(cluster.ok(&["logs", "web"]).contains("its processor blade r0-proc0 died"));

    cluster.ok(&["stop", "web"]);
    // Reusing the names shows that neither service is waiting to be restarted, since such a service would still hold
    // its name.
    for name in ["--name web", "--name once"] {
        cluster.ok(&detach(name, "true"));
    }
}

#[test]
fn a_task_that_keeps_crashing_waits_longer_each_time() {
    let cluster = Cluster::up();
    apply_restarting_class(&cluster);
    cluster.ok(&detach("--name flaky --fate service", "kill -9 $$"));
    let waits = wait_for("four restarts", || {
        let causes = cluster.events().into_iter().filter_map(|event| Some(event["cause"].as_str()?.to_owned()));
        let restarts = causes.filter(|cause| cause.contains("starts again"));
        let waits: Vec<_> = restarts.filter_map(|cause| Some(cause.rsplit_once(' ')?.1.to_owned())).collect();
        (waits.len() >= 4).then_some(waits)
    });
    assert_eq!(waits[..4], ["100ms", "200ms", "400ms", "800ms"]);
    cluster.ok(&["stop", "flaky"]);
}

#[test]
fn a_detached_task_runs_as_its_caller_and_never_as_the_processor() {
    let cluster = Cluster::up();
    cluster.ok(&["credentials", "--tenant", "ann", "--out", "ann.key"]);
    std::os::unix::fs::chown(cluster.scratch("ann.key"), Some(NOBODY), None).unwrap();
    let as_nobody = |args: &[&str]| output(as_nobody(&cluster, args).env("FATEWIRE_CREDENTIALS", "ann.key"));

    as_nobody(&detach("--name who", "id -u; id -G; ls $FATEWIRE_DIR/secrets 2>/dev/null || echo denied")).ok();
    wait_until("it to finish", || as_nobody(&["logs", "who"]).ok().lines().count() >= 3);
    assert_eq!(as_nobody(&["logs", "who"]).ok(), "65534\n65534\ndenied\n");

    cluster.ok(&detach("--name theirs", "echo secret; sleep 1000"));
    as_nobody(&["logs", "theirs"]).refused("no live host has output");
    as_nobody(&["stop", "theirs"]).refused("no task named");
    as_nobody(&detach("--tenant default", "true")).refused("ann");
}

#[test]
fn a_task_moves_to_another_host_as_its_tenants_user_and_only_if_there_is_one() {
    let hosts = ["a", "b", "c"].map(|name| (name, Cluster::unstarted("cluster")));
    let [(_, a), (_, b), _] = &hosts;
    let network = format!("127.{}.{}.", rand::random_range(1..255), rand::random::<u8>());
    let topology = include_str!("../../../../packaging/topology.toml").replace("192.0.2.", &network);
    let file = a.scratch("topology.toml");
    std::fs::write(&file, topology.replace("processors = 4", "processors = 1")).unwrap();
    let file = file.to_str().unwrap();
    a.ok(&["credentials", "--topology", file]);
    let up = |(name, host): &(&str, Cluster)| {
        host.spawn(&["up", "--topology", file, "--host", name, "--detach", "--wait", "100s"])
    };
    for starting in hosts.each_ref().map(up) {
        starting.finish().ok();
    }
    apply_restarting_class(a);

    let script = "echo alive as $(id -un); exec sleep 1000";
    a.run(&detach("--on b-r0-proc0", script)).refused("has no user");
    a.ok(&detach("--name web --fate service", script));
    assert_eq!(nth_start(a, "web", 1).processor, "a-r0-proc0");

    let config = fatewire_config::Config::load(a.dir()).unwrap();
    a.kill_all(&config.local().map(|part| &part.name).collect::<Vec<_>>());
    b.wait_task("web", |task| task.state == TaskHealth::Failed);
    b.ok(&["tenant", "user", "default", "nobody"]);
    wait_until("it to run elsewhere", || b.run(&["logs", "web"]).stdout == "alive as nobody\n");
    b.ok(&["stop", "web"]);
}
