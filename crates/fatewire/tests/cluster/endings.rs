//! A client is told only of an end that the rack has recorded, even while the controller has no majority to record one.

use crate::harness::{Background, Cluster, signal, wait_until};
use fatewire_client::{Error, Options, Refusal, Task};
use fatewire_control_state::status::{RegionHealth, Role, TaskHealth};
use rustix::process::Signal;
use std::process::Stdio;

/// Pauses every replica but the leader, and returns their names.
fn lose_majority(cluster: &Cluster) -> Vec<&'static str> {
    let leader = cluster.with_role(Role::Leader).name;
    let followers: Vec<_> = ["ctl0", "ctl1", "ctl2"].into_iter().filter(|name| *name != leader).collect();
    for name in followers.iter() {
        cluster.pause(name);
    }
    wait_until("the leader to miss them", || cluster.run(&["status", "--json"]).stdout.contains("\"stale\":true"));
    followers
}

/// A program on `r0-proc0` that has written a taintable region, and has exited with 7 since the majority was lost.
fn exited_in_a_minority(cluster: &Cluster) -> (Background, Vec<&'static str>) {
    cluster.ok(&["region", "create", "data", "--size", "1MiB", "--fate", "tainted"]);
    let mut command = cluster.command(&["run", "--local", "8M", "--name", "job", "--on", "r0-proc0"]);
    command.args(["--map", "data:file", "--", "sh", "-c", "echo x >file; echo wrote; read line; exit 7"]);
    let mut run = Background::spawn(command.stdin(Stdio::piped()));
    wait_until("the program to write", || !run.stdout().is_empty());
    let followers = lose_majority(cluster);
    drop(run.child.stdin.take());
    wait_until("run to say why it waits", || run.stderr().contains("to record its end") || !run.is_running());
    assert!(run.is_running(), "it gave a status that the rack has not recorded: {:?}", run.finish());
    (run, followers)
}

#[test]
fn run_gives_its_programs_status_only_once_that_is_recorded() {
    let cluster = Cluster::up();
    let (run, followers) = exited_in_a_minority(&cluster);
    cluster.wait_task("job", |task| task.waiting.as_ref().is_some_and(|why| why.contains("majority")));
    for name in followers.iter() {
        cluster.resume(name);
    }
    assert_eq!(run.finish().status.code(), Some(7));
    assert_eq!(cluster.status().tasks[0].exit_status, Some(7));
}

#[test]
fn run_reports_a_fate_that_overtakes_its_programs_exit() {
    let cluster = Cluster::up();
    let (run, followers) = exited_in_a_minority(&cluster);
    cluster.kill("r0-proc0");
    for name in followers.iter() {
        cluster.resume(name);
    }
    let ended = run.finish();
    assert_eq!(ended.status.code(), Some(123), "{ended:?}");
    assert!(ended.stderr.contains("task job was ended") && ended.stderr.contains("r0-proc0"), "{ended:?}");
    cluster.wait_region("data", RegionHealth::Tainted);
}

#[test]
fn a_signal_ends_the_wait_and_the_end_is_still_recorded() {
    let cluster = Cluster::up();
    let (run, followers) = exited_in_a_minority(&cluster);
    signal(run.pid(), Signal::TERM);
    assert_eq!(run.finish().status.code(), None);
    for name in followers.iter() {
        cluster.resume(name);
    }
    assert_eq!(cluster.wait_task("job", |task| task.state != TaskHealth::Running).exit_status, Some(7));
}

#[test]
fn a_close_says_whether_it_was_recorded() {
    let cluster = Cluster::up();
    let open = |name: &str| Task::open(cluster.dir(), &Options { name: Some(name.into()), ..Options::default() });
    let task = open("late").unwrap();
    let followers = lose_majority(&cluster);
    let refused = task.close(3);
    assert!(matches!(refused, Err(Error::Refused(Refusal::NoMajority(_)))), "{refused:?}");
    for name in followers.iter() {
        cluster.resume(name);
    }
    wait_until("a later close to succeed", || task.close(3).is_ok());
    assert_eq!(cluster.status().tasks[0].exit_status, Some(3));
}
