//! A program under `fatewire run` ends right, or is killed with a named cause, whichever part is killed or paused.

use crate::harness::{Cluster, process_state, signal, wait_for, wait_until};
use crate::tenant::{SMALL, assert_fate, await_pass, build, is_frozen, passes, processes_of, start_churn};
use fatewire_control_state::status::{PartHealth, Role, TaskHealth};
use rustix::process::Signal;
use std::time::Duration;

/// How many times a kill is repeated, each at another moment. `FATEWIRE_KILLS` sets more for a long run.
fn kills() -> u64 {
    std::env::var("FATEWIRE_KILLS").map_or(20, |count| count.parse().unwrap())
}

fn wait_a_moment(round: u64) {
    std::thread::sleep(Duration::from_micros(round * 7919 % 30_000));
}

#[test]
fn it_carries_on_through_the_death_of_a_blade_and_of_the_switch() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_churn(&cluster, &build(&cluster, "churn", &[]), "survivor", &[]);
    cluster.kill(&cluster.wait_task("survivor", |_| true).blades[0]);
    await_pass(&mut run);
    cluster.kill(&cluster.with_role(Role::Active).name);
    await_pass(&mut run);
    signal(run.pid(), Signal::TERM);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn it_goes_on_paging_while_a_blade_is_silent_and_not_yet_declared_dead() {
    let cluster = Cluster::up_with(SMALL);
    let patient = cluster.scratch("patient.toml");
    std::fs::write(&patient, "[class.mirrored]\nsilence = '600s'\nlast_copy_grace = '600s'").unwrap();
    cluster.ok(&["fate", "apply", patient.to_str().unwrap()]);
    let mut run = start_churn(&cluster, &build(&cluster, "churn", &[]), "survivor", &[]);
    // The task has only its first extent when the first of these blades is paused.
    for blade in cluster.wait_task("survivor", |_| true).blades {
        cluster.pause(&blade);
        await_pass(&mut run);
        assert_eq!(cluster.part(&blade).state, PartHealth::Live);
        cluster.resume(&blade);
        await_pass(&mut run);
    }
    signal(run.pid(), Signal::TERM);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn it_is_ended_when_both_copies_die() {
    let cluster = Cluster::up_with(SMALL);
    let run = start_churn(&cluster, &build(&cluster, "churn", &[]), "doomed", &[]);
    let blades = cluster.wait_task("doomed", |_| true).blades;
    cluster.kill_all(&blades);
    let ended = run.finish();
    assert_fate(&ended, "r0-mem");
}

#[test]
fn killing_its_processor_blade_never_gives_a_wrong_read() {
    let cluster = Cluster::up_with(SMALL);
    let churn = build(&cluster, "churn", &[]);
    for round in 0..kills() {
        let run = start_churn(&cluster, &churn, &format!("round{round}"), &["--on", "r0-proc0"]);
        wait_a_moment(round);
        cluster.kill("r0-proc0");
        assert_fate(&run.finish(), "r0-proc0");
        assert_eq!(processes_of(&churn), [0; 0]);
        cluster.start("r0-proc0");
    }
}

#[test]
fn killing_its_pager_never_gives_a_wrong_read() {
    let cluster = Cluster::up_with(SMALL);
    let churn = build(&cluster, "churn", &[]);
    for round in 0..kills() {
        let name = format!("round{round}");
        let run = start_churn(&cluster, &churn, &name, &[]);
        wait_a_moment(round);
        signal(run.pid(), Signal::KILL);
        wait_until("the tenant to die with its pager", || processes_of(&churn).is_empty());
        assert_eq!(run.finish().stderr, "");
        assert!(cluster.wait_task(&name, |task| task.state == TaskHealth::Failed).cause.is_some());
    }
}

/// The program must hold its own reference to its userfaultfd, or it would read zeros between the pager's death and its
/// own. A kill seldom hits that window, so this test checks for the reference directly.
#[test]
fn the_tenants_own_memory_holds_its_userfaultfd_open() {
    let cluster = Cluster::up_with(SMALL);
    let run = cluster.spawn(&["run", "--local", "1MiB", "--name", "sleeper", "--", "sh", "-c", "echo; sleep 1000; :"]);
    // The pid shows from the `exec` on, before the pager has attached and the program has run.
    wait_until("the program to run", || !run.stdout().is_empty());
    let tenant = cluster.wait_task("sleeper", |task| task.pid.is_some()).pid.unwrap();
    let maps = std::fs::read_to_string(format!("/proc/{tenant}/maps")).unwrap();
    let ring = maps.lines().find(|line| line.ends_with("[io_uring]")).unwrap().split_whitespace().nth(4).unwrap();
    let descriptors = std::fs::read_dir(format!("/proc/{}/fdinfo", run.pid())).unwrap();
    let mut descriptions = descriptors.filter_map(|entry| std::fs::read_to_string(entry.ok()?.path()).ok());
    assert!(descriptions.any(|text| text.contains(&format!("ino:\t{ring}\n")) && text.contains("[userfaultfd]")));
}

#[test]
fn killing_its_evictors_never_gives_a_wrong_read() {
    let cluster = Cluster::up_with(SMALL);
    let churn = build(&cluster, "churn", &[]);
    let is_evictor =
        |pid: &u32| std::fs::read(format!("/proc/{pid}/comm")).is_ok_and(|name| name == b"fatewire-evict\n");
    for round in 0..kills() {
        let run = start_churn(&cluster, &churn, &format!("round{round}"), &[]);
        wait_a_moment(round);
        // The oldest evictor is the first process's. A child's evictor is not chosen, because it could exit between the
        // listing and the kill.
        let evictor = processes_of(&churn).into_iter().filter(is_evictor).min_by_key(|pid| started(*pid));
        signal(evictor.unwrap(), Signal::KILL);
        assert_fate(&run.finish(), "evictor");
    }
}

/// When a process started, with its pid to break ties.
fn started(pid: u32) -> (u64, u32) {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    (stat.split(' ').nth(21).map_or(u64::MAX, |ticks| ticks.parse().unwrap()), pid)
}

#[test]
fn a_paused_pager_only_delays_it() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_churn(&cluster, &build(&cluster, "churn", &[]), "delayed", &[]);
    signal(run.pid(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(2));
    signal(run.pid(), Signal::CONT);
    await_pass(&mut run);
}

#[test]
fn sigstop_to_the_whole_job_lasts_beyond_the_lease() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = cluster.spawn(&["run", "--local", "64MiB", "--", "sh", "-c", "while :; do echo pass; done"]);
    await_pass(&mut run);
    let job = rustix::process::Pid::from_raw(run.pid().cast_signed()).unwrap();
    rustix::process::kill_process_group(job, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    wait_until("run to be stopped", || process_state(run.pid()) == Some('T'));
    rustix::process::kill_process_group(job, Signal::CONT).unwrap();
    await_pass(&mut run);
}

#[test]
fn it_is_frozen_before_its_paused_processor_is_declared_dead() {
    let cluster = Cluster::up_with(SMALL);
    let script = "while :; do echo pass; done";
    let run =
        cluster.spawn(&["run", "--local", "64MiB", "--name", "busy", "--on", "r0-proc0", "--", "sh", "-c", script]);
    let pid = cluster.wait_task("busy", |task| task.pid.is_some() && passes(&run) > 0).pid.unwrap();
    cluster.pause("r0-proc0");
    cluster.wait_part("r0-proc0", PartHealth::Dead);
    // A frozen thread shows as stopped only once it has had a core, and has finished the write that it may be in.
    let printed = run.stdout().len() + "pass\n".len();
    wait_until("the program to stop", || is_frozen(pid));
    let stopped_at = run.stdout().len();
    assert!(stopped_at <= printed, "it ran after the declaration");
    wait_until("run to say why it waits", || run.stderr().contains("is waiting"));
    cluster.resume("r0-proc0");
    let ended = run.finish();
    assert_fate(&ended, "r0-proc0");
    assert_eq!(ended.stdout.len(), stopped_at, "it ran again");
}

#[test]
fn it_waits_for_a_switch_and_says_so() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_churn(&cluster, &build(&cluster, "churn", &[]), "patient", &[]);
    cluster.kill_all(&["r0-switch0", "r0-switch1"]);
    let reason =
        wait_for("the reason", || run.stderr().lines().find(|line| line.contains("is waiting")).map(String::from));
    assert!(reason.contains("switch"), "{reason}");
    cluster.start("r0-switch0");
    await_pass(&mut run);
}

#[test]
fn real_programs_give_their_native_results_through_a_blades_death_and_a_failover() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/audit/check-tenants.py");
    let jobs = ["redis-bgsave", "memcached", "java", "go"];
    let mut check = std::process::Command::new(script);
    check.args(["faults", "--fatewire", env!("CARGO_BIN_EXE_fatewire"), "--scale", "0.1", "--at-once", "1", "--only"]);
    let ended = check.args(jobs).output().unwrap();
    let said = String::from_utf8_lossy(&ended.stdout);
    assert!(ended.status.success() && said.matches(": right.").count() == jobs.len(), "{ended:?}");
}
