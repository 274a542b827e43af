//! Supervisors and sandboxes work under `fatewire run`. A process that cannot be paged keeps its memory local.

use crate::harness::{Background, Cluster, FATEWIRE, Output, output, signal, wait_until};
use crate::tenant::{SMALL, assert_fate, await_pass, build, passes, processes_of};
use fatewire_control_state::status::{Role, TaskStatus};
use rustix::process::Signal;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;

const RUN: [&str; 4] = ["run", "--local", "4MiB", "--"];

fn with_scenes() -> (Cluster, String) {
    let cluster = Cluster::up_with(SMALL);
    let scenes = build(&cluster, "sandboxes", &["-static"]);
    (cluster, scenes)
}

#[track_caller]
fn assert_stayed_local(ended: &Output, status: i32, reason: &str) {
    let is_explained = ended.stderr.contains("keeps its memory local") && ended.stderr.contains(reason);
    assert!(ended.status.code() == Some(status) && is_explained && ended.stderr.lines().count() == 1, "{ended:?}");
}

#[test]
fn supervisors_and_confined_programs_are_paged_and_cannot_tell() {
    let (cluster, scenes) = with_scenes();
    let names = output(&mut cluster.program(&scenes)).ok();
    assert!(names.lines().count() > 10);
    for name in names.lines() {
        output(cluster.program(&scenes).arg(name)).ok();
        let ended = output(cluster.command(&RUN).args([&scenes, name]).env("PAGED", "1"));
        assert_eq!((ended.status.code(), &*ended.stderr), (Some(0), ""), "{name}");
    }
    let unpaged = output(cluster.program(&scenes).arg("grow").env("PAGED", "1"));
    assert!(unpaged.stderr.contains("KiB are local"), "the check of the cap cannot fail: {unpaged:?}");
}

#[test]
fn a_process_that_cannot_be_paged_runs_and_the_reason_is_given() {
    let (cluster, scenes) = with_scenes();
    for (name, reason) in [
        ("a_filter_kills_for_socketpair", "seccomp filter forbids socketpair"),
        ("a_filter_kills_for_close_range", "seccomp filter forbids close_range"),
        ("a_program_grows_with_a_file_open_that_its_own_thread_serves", "it serves FUSE"),
        ("no_process_may_be_started", "limit on processes"),
        ("data_is_limited", "limit on address space or data"),
        ("an_exec_follows_an_unshare", "another pid namespace"),
    ] {
        assert_stayed_local(&output(cluster.command(&RUN).args([&scenes, name])), 0, reason);
    }
    let i386 = build(&cluster, "i386", &["-m32", "-static", "-nostdlib", "-fno-stack-protector"]);
    assert_stayed_local(&output(cluster.command(&RUN).arg(i386)), 7, "32-bit");
}

#[test]
fn a_filter_that_kills_for_any_one_call_does_only_what_it_would_natively() {
    let (cluster, scenes) = with_scenes();
    let name = "each_call_is_forbidden_in_turn";
    let native = output(cluster.program(&scenes).arg(name)).ok();
    assert!(native.contains("ends it"));
    assert_eq!(cluster.ok(&["run", "--local", "1MiB", "--", &scenes, name]), native);
}

#[test]
fn an_unpaged_process_is_counted_and_shares_its_tasks_fate() {
    let (cluster, scenes) = with_scenes();
    let run = cluster.spawn(&["run", "--local", "4MiB", "--name", "local", "--", &scenes, "an_unpaged_process_waits"]);
    let task = cluster.wait_task("local", |task| task.pinned_bytes >= 12 << 20);
    cluster.kill_all(&task.blades);
    assert_fate(&run.finish(), "r0-mem");
    assert_eq!(processes_of(&scenes), [0; 0]);
}

#[test]
fn the_summary_has_the_peak_of_an_unpaged_process_that_ends_between_two_counts() {
    let (cluster, scenes) = with_scenes();
    let arguments = ["--json", "run", "--local", "4MiB", "--summary", "--", &scenes, "a_filter_kills_for_socketpair"];
    let ended = output(&mut cluster.command(&arguments));
    let summary: serde_json::Value = serde_json::from_str(ended.stderr.lines().last().unwrap()).unwrap();
    // The kernel's counts of a process's 12 MiB are not exact.
    assert!(summary["peak_local"]["unpaged_process_bytes"].as_u64() > Some(8 << 20), "{ended:?}");
}

#[test]
fn a_stub_that_could_give_a_confined_program_a_userfaultfd_makes_no_call_but_its_own() {
    let (cluster, scenes) = with_scenes();
    let ended = output(cluster.command(&RUN).args([&scenes, "a_confined_process_overwrites_the_stub"]));
    assert!(ended.status.success() && ended.stderr.contains("code in it was overwritten"), "{ended:?}");
}

#[test]
fn an_evictor_starts_only_under_the_pagers_own_filter() {
    let (cluster, scenes) = with_scenes();
    let ended = output(cluster.command(&RUN).args([&scenes, "a_confined_process_overwrites_the_evictors_filter"]));
    let is_refused = ["code in it was overwritten", "keeps its memory local"].map(|text| ended.stderr.contains(text));
    assert!(ended.status.success() && is_refused == [true; 2], "{ended:?}");
}

#[test]
fn a_filter_that_passes_for_the_pagers_gains_no_call() {
    let (cluster, scenes) = with_scenes();
    output(
        cluster.command(&RUN).args([&scenes, "a_filter_that_passes_for_the_pagers_gains_no_call"]).env("PAGED", "1"),
    )
    .ok();
}

#[test]
fn a_full_standard_error_does_not_stop_the_tracer() {
    let (cluster, scenes) = with_scenes();
    let script =
        format!("exec 3>&1; {FATEWIRE} {} {scenes} standard_error_is_full 2>&1 >&3 | sleep 1000", RUN.join(" "));
    let run = Background::spawn(cluster.program("sh").args(["-c", &script]));
    wait_until("the program to grow", || run.stdout() == "grown\n");
}

#[test]
fn an_ordinary_users_limits_cost_only_paging() {
    const NOBODY: u32 = 65534;
    let (cluster, scenes) = with_scenes();
    let [binary, credentials, secret] = ["fatewire", "key", "secret"].map(|name| cluster.scratch(name));
    std::fs::copy(FATEWIRE, &binary).unwrap();
    std::fs::copy(&scenes, &secret).unwrap();
    std::fs::set_permissions(&secret, Permissions::from_mode(0o111)).unwrap();
    cluster.ok(&["credentials", "--tenant", "guest", "--out", credentials.to_str().unwrap()]);
    std::os::unix::fs::chown(&credentials, Some(NOBODY), None).unwrap();
    let run = |files: u32, script: &str| {
        let mut command = cluster.program("prlimit");
        command.arg(format!("--nofile={files}")).arg(&binary).args(RUN).args(["sh", "-c", script]);
        output(command.env("FATEWIRE_CREDENTIALS", &credentials).uid(NOBODY).gid(NOBODY))
    };
    assert_stayed_local(&run(1024, "./secret grow"), 0, "execute-only");
    assert_stayed_local(&run(1024, &format!("prlimit --nofile=4 {scenes} grow")), 0, "limit on open files");

    let crowded = run(256, &format!("{scenes} many_children 60 3"));
    assert_stayed_local(&crowded, 0, "paged processes already");
    assert_eq!(crowded.stdout, "60 children\n");
    let large = run(256, &format!("{scenes} many_children 60 12"));
    assert!(large.stderr.contains("fails with EAGAIN") && large.status.success(), "{large:?}");
}

#[test]
fn a_bubblewrap_sandbox_is_held_to_its_cap_through_a_blades_death_and_a_failover() {
    let cluster = Cluster::up_with(SMALL);
    let mut command = cluster.command(&["run", "--local", "4MiB", "--name", "boxed", "--", "bwrap", "--unshare-all"]);
    let churn = build(&cluster, "churn", &[]);
    let mut run = Background::spawn(command.args(["--ro-bind", "/", "/", "--proc", "/proc", &churn, "16"]));
    wait_until("the first pass", || passes(&run) > 0 || !run.is_running());
    let is_capped = |task: &TaskStatus| {
        task.remote_bytes >= 12 << 20 && task.local_bytes - task.local.overhead_bytes.min(16 << 20) <= 5 << 20
    };
    cluster.kill(&cluster.wait_task("boxed", is_capped).blades[0]);
    await_pass(&mut run);
    cluster.kill(&cluster.with_role(Role::Active).name);
    await_pass(&mut run);
    cluster.wait_task("boxed", is_capped);
    let is_first = |pid: &u32| {
        std::fs::read_to_string(format!("/proc/{pid}/status"))
            .is_ok_and(|status| status.lines().any(|line| line.starts_with("NSpid:") && line.ends_with("\t2")))
    };
    signal(processes_of(&churn).into_iter().find(is_first).expect("it is the sandbox's second process"), Signal::TERM);
    let ended = run.finish();
    assert!(!ended.stderr.contains("memory local") && ended.ok().ends_with("right\n"));
}
