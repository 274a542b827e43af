//! Seeing what paging costs a task, and changing its cap.

use crate::harness::{Background, Cluster, FATEWIRE, PATIENCE, output, signal, wait_until};
use crate::tenant::{SMALL, build};
use fatewire_client::{Options, Task};
use fatewire_config::Config;
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_net::Connection;
use fatewire_wire::cap::Cap;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Endpoint, Lane};
use rustix::process::Signal;
use serde_json::Value;
use std::io::Write;
use std::process::Stdio;

const MIB: u64 = 1 << 20;

/// Starts `hot_set` as the task `job`, and returns once it has filled its memory.
fn start(cluster: &Cluster, options: &[&str], arguments: &[&str]) -> Background {
    let program = build(cluster, "hot_set", &[]);
    let mut command = cluster.command(&[&["run", "--name", "job"], options, &["--", &program], arguments].concat());
    let mut run = Background::spawn(command.stdin(Stdio::piped()));
    wait_until("its memory to be filled", || run.stdout() == "filled\n" || !run.is_running());
    run
}

fn set_hot_mib(run: &mut Background, mib: u64) {
    writeln!(run.child.stdin.as_mut().unwrap(), "{mib}").unwrap();
}

/// The task, from a status in which its processor blade answered.
fn job(cluster: &Cluster) -> TaskStatus {
    cluster.wait_task("job", |task| task.pid.is_some())
}

// timing: it measures stalls
#[test]
fn stalls_show_in_status_top_and_the_summary_and_end_with_a_larger_cap() {
    let cluster = Cluster::up_with(SMALL);
    let _idle = cluster.spawn(&["run", "--local", "16MiB", "--name", "idle", "--", "sleep", "1d"]);
    let mut run = start(&cluster, &["--local", "8MiB", "--summary", "--json"], &["32"]);
    set_hot_mib(&mut run, 32);
    let task = cluster.wait_task("job", |task| task.remote_faults > 1000 && task.stall_share > 0.05);
    assert!(task.faults > task.remote_faults && task.stall_seconds > 0.0 && task.stall_share <= 1.0, "{task:?}");
    assert_eq!((task.local_limit_bytes, task.stall_budget), (8 * MIB, None));
    assert!(task.local.paged_bytes > 0 && task.local.total_bytes() == task.local_bytes, "{task:?}");
    cluster.wait_task("idle", |task| task.local.small_process_bytes > 0);
    wait_until("its row", || cluster.ok(&["status"]).lines().any(|it| it.starts_with("job ") && it.contains("paged ")));

    wait_until("top to list the tasks in order", || {
        let text = cluster.ok(&["top", "--interval", "100ms"]);
        text.lines().map(|line| line.split(' ').next().unwrap()).eq(["TASK", "job", "idle"])
    });
    wait_until("a rate in top", || {
        let listing: Value = cluster.json(&["top", "--interval", "100ms"]);
        listing["tasks"][0]["remote_faults_per_second"].as_f64().is_some_and(|rate| rate > 0.0)
    });
    let on_terminal = format!("stty rows 3 cols 20; {FATEWIRE} top --count 2 --interval 100ms");
    let screens = output(cluster.program("script").args(["-qec", &on_terminal, "/dev/null"])).ok();
    assert!(screens.matches("\x1b[H").count() == 3 && !screens.contains("idle"), "{screens:?}");

    cluster.ok(&["resize", "job", "--local", "64MiB"]);
    assert_eq!(job(&cluster).local_limit_bytes, 64 * MIB);
    let task = cluster.wait_task("job", |task| task.local_bytes >= 32 * MIB && task.stall_share == 0.0);
    let ended = run.finish();
    let summary: Value = serde_json::from_str(ended.stderr.lines().last().unwrap()).unwrap();
    assert!(summary["remote_faults"].as_u64().unwrap() >= task.remote_faults, "{summary}");
    assert!(summary["peak_local_bytes"].as_u64().unwrap() >= 32 * MIB, "{summary}");
    assert!((0.001..1.0).contains(&summary["stall_share"].as_f64().unwrap()), "{summary}");
    assert_eq!(ended.ok(), "filled\nright\n");
}

#[test]
fn a_lower_cap_is_reached_whatever_the_program_is_doing() {
    let cluster = Cluster::up_with(SMALL);
    // Under the larger cap the program starts as a small process, which is not paged. With a second thread it is paged,
    // but has no evictor yet.
    for (cap, mode) in
        [("64MiB", &["wait"][..]), ("1GiB", &["wait"]), ("1GiB", &["spin"]), ("1GiB", &["spin", "thread"])]
    {
        let run = start(&cluster, &["--local", cap], &[&["24"], mode].concat());
        cluster.wait_task("job", |task| task.local_bytes >= 24 * MIB);
        cluster.ok(&["resize", "job", "--local", "8MiB"]);
        cluster.wait_task("job", |task| task.remote_bytes >= 16 * MIB && task.local_bytes <= 9 * MIB);
        if mode[0] == "spin" {
            signal(job(&cluster).pid.unwrap(), Signal::TERM);
        }
        assert_eq!(run.finish().ok(), "filled\nright\n", "{cap} {mode:?}");
    }
}

#[test]
fn a_service_keeps_its_new_cap_when_it_starts_again() {
    let cluster = Cluster::up_with(SMALL);
    let spec = cluster.scratch("fate.toml");
    std::fs::write(&spec, "[class.service]\nextends = \"mirrored\"\nrestart = true\n").unwrap();
    cluster.ok(&["fate", "apply", spec.to_str().unwrap()]);
    cluster.ok(&["run", "--detach", "--name", "job", "--fate", "service", "--local", "32MiB", "--", "sleep", "1d"]);
    for (options, budget) in [(&["--local", "48MiB"][..], None), (&["--local", "auto", "--stall", "2%"], Some(0.02))] {
        cluster.ok(&[&["resize", "job"], options].concat());
        let old = job(&cluster);
        signal(old.pid.unwrap(), Signal::KILL);
        let new = cluster.wait_task("job", |task| task.id != old.id && task.pid.is_some());
        assert_eq!(new.stall_budget, budget);
        assert!(budget.is_some() || new.local_limit_bytes == 48 * MIB, "{new:?}");
    }
}

#[test]
fn a_resize_that_is_refused_gets_one_line_and_changes_nothing() {
    let cluster = Cluster::up_with(SMALL);
    cluster.ok(&["tenant", "set", "default", "--local", "64MiB"]);
    cluster.ok(&["run", "--detach", "--name", "job", "--local", "32MiB", "--", "sleep", "1d"]);
    cluster.ok(&["run", "--name", "over", "--local", "8MiB", "--", "true"]);
    let _library = Task::open(cluster.dir(), &Options { name: Some("library".into()), ..Options::default() }).unwrap();
    for (arguments, complaint) in [
        (&["job", "--local", "64KiB"][..], "at least 1.0 MiB"),
        (&["job", "--local", "1PiB"], "above the capacity"),
        (&["job", "--local", "65MiB"], "quota"),
        (&["job", "--local", "lots"], "write a size"),
        (&["job", "--local", "8MiB", "--stall", "5%"], "a fixed cap has none"),
        (&["job", "--local", "auto", "--stall", "0%"], "write a share"),
        (&["job", "--local", "auto", "--stall", "5"], "write a share"),
        (&["job", "--local", "8MiB", "--tenant", "other"], "no task named"),
        (&["over", "--local", "8MiB"], "has ended"),
        (&["library", "--local", "8MiB"], "has no cap"),
    ] {
        cluster.run(&[&["resize"], arguments].concat()).refused(complaint);
    }
    // The command above never reached the processor blade, which must refuse another tenant too.
    let (task, config) = (job(&cluster), Config::load(cluster.dir()).unwrap());
    let part = cluster.part(&task.processor);
    let endpoint = Endpoint { name: part.name, address: part.address, lane: Lane::Control };
    let mut link = Connection::open(&config.caller(Some("other")).unwrap(), &endpoint).unwrap();
    let answer = link.call(&Question::Resize(task.id, Cap::Fixed(8 * MIB)), PATIENCE).unwrap();
    assert!(matches!(answer, Answer::Refused(_)), "{answer:?}");

    let task = job(&cluster);
    assert_eq!((task.state, task.local_limit_bytes, task.stall_budget), (TaskHealth::Running, 32 * MIB, None));

    let second = ["run", "--local", "48MiB", "--", "true"];
    cluster.run(&second).refused("quota");
    cluster.ok(&["resize", "job", "--local", "16MiB"]);
    cluster.ok(&second);
}

// timing: the cap follows measured stalls
#[test]
fn an_automatic_cap_grows_as_far_as_the_quota_allows_and_gives_up_what_is_cold() {
    let cluster = Cluster::up_with(SMALL);
    cluster.ok(&["tenant", "set", "default", "--local", "40MiB"]);
    let mut run = start(&cluster, &["--local", "8MiB"], &["56"]);
    set_hot_mib(&mut run, 56);
    cluster.ok(&["resize", "job", "--local", "auto", "--stall", "10%"]);
    wait_until("it to meet the quota", || run.stderr().contains("needs more local memory"));
    let task = cluster.wait_task("job", |task| task.local_limit_bytes >= 40 * MIB);
    assert_eq!((task.local_limit_bytes, task.stall_budget), (40 * MIB, Some(0.1)));

    cluster.ok(&["tenant", "set", "default", "--local", "128MiB"]);
    cluster.wait_task("job", |task| task.local_bytes >= 52 * MIB);
    set_hot_mib(&mut run, 0);
    cluster.wait_task("job", |task| task.local_bytes <= 44 * MIB);
    // The memory that the task has given up must return to its tenant's quota.
    wait_until("room in the quota", || cluster.run(&["run", "--local", "76MiB", "--", "true"]).status.success());
    assert_eq!(run.finish().ok(), "filled\nright\n");
}

#[test]
fn metrics_name_a_tenants_tasks_only_to_a_token_that_may_see_them() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start(&cluster, &["--local", "8MiB", "--tenant", "alice"], &["16"]);
    set_hot_mib(&mut run, 16);
    cluster.wait_task("job", |task| task.remote_faults > 0);
    let page = |options: &[&str]| cluster.json::<Value>(&[&["page"], options].concat());
    let url = page(&[])["metrics"].as_str().unwrap().to_owned();
    let scrape = |token: &str| crate::page::request(&url, "GET /metrics", token);
    let token = |options| page(options)["token"].as_str().unwrap().to_owned();
    let sample = |text: &str, name: &str| {
        let lines =
            text.lines().filter(|line| line.starts_with(name) && line.contains("tenant=\"alice\",task=\"job\""));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    };
    for token in [token(&[]), token(&["--tenant", "alice"])] {
        wait_until("the task's samples", || {
            let text = scrape(&token);
            assert!(text.contains("fatewire_rack_serving") && text.matches("# EOF").count() == 1, "{text}");
            let names = ["remote_faults_total", "stall_seconds_total", "stall_share", "local_bytes", "remote_bytes"];
            names.iter().all(|name| sample(&text, &format!("fatewire_task_{name}")) > 0.0)
        });
    }
    for token in [String::new(), token(&["--tenant", "bob"])] {
        let text = scrape(&token);
        assert!(text.contains("fatewire_rack_serving") && !text.contains("alice"), "{text}");
    }
    assert!(scrape("stale").starts_with("HTTP/1.1 401"));
}

#[test]
fn a_task_is_not_called_unknown_while_the_replicas_cannot_say() {
    let cluster = Cluster::up_with(SMALL);
    let _run = cluster.spawn(&["run", "--local", "16MiB", "--name", "job", "--", "sleep", "1d"]);
    job(&cluster);
    let replicas = cluster.parts(PartKind::Controller);
    cluster.kill_all(&replicas);
    let first = cluster.spawn(&["start", &replicas[0]]);
    wait_until("one replica to answer", || !cluster.run(&["status", "--json"]).stdout.is_empty());
    cluster.run(&["resize", "job", "--local", "32MiB"]).refused("cannot look up");
    cluster.run(&["stop", "job"]).refused("cannot look up");
    let others: Vec<_> = replicas[1..].iter().map(|name| cluster.spawn(&["start", name])).collect();
    for start in others.into_iter().chain([first]) {
        start.finish();
    }
    cluster.ok(&["resize", "job", "--local", "32MiB"]);
}

#[test]
fn with_room_a_heap_comes_back_in_bulk_to_a_parent_and_its_child() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "walks", &[]);
    let mut command =
        cluster.command(&["run", "--name", "job", "--local", "8MiB", "--summary", "--json", "--", &program]);
    let mut run = Background::spawn(command.stdin(Stdio::piped()));
    wait_until("its memory to be filled", || run.stdout() == "filled\n" || !run.is_running());
    cluster.ok(&["resize", "job", "--local", "128MiB"]);
    let ended = run.finish();
    let summary: Value = serde_json::from_str(ended.stderr.lines().last().unwrap()).unwrap();
    assert_eq!(ended.ok(), "filled\nright\n");
    // Each of the two has over 6,000 remote pages.
    assert!((1..2500).contains(&summary["remote_faults"].as_u64().unwrap()), "{summary}");
}
