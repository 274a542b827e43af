//! Shared memory goes remote and stays right, and what cannot go is counted.

use crate::harness::{Background, Cluster, FATEWIRE, output, signal, wait_until};
use crate::tenant::{SMALL, assert_fate, await_pass, build, processes_of};
use fatewire_control_state::status::Role;
use rustix::process::Signal;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

const MIB: u64 = 1 << 20;
const NOBODY: u32 = 65534;

/// Lets an ordinary user reach the cluster, and returns a function that gives that user's `fatewire run --local`.
fn as_nobody(cluster: &Cluster) -> impl Fn(&[&str]) -> Command {
    let [binary, credentials] = ["fatewire", "key"].map(|name| cluster.scratch(name));
    std::fs::copy(FATEWIRE, &binary).unwrap();
    cluster.ok(&["credentials", "--tenant", "guest", "--out", credentials.to_str().unwrap()]);
    std::os::unix::fs::chown(&credentials, Some(NOBODY), None).unwrap();
    move |args| {
        let mut command = cluster.program(&binary);
        command.args(["run", "--local"]).args(args).env("FATEWIRE_CREDENTIALS", &credentials).uid(NOBODY).gid(NOBODY);
        command
    }
}

/// Starts the model as task `name`, and returns once its workers are changing memory that is mostly remote.
fn start_model(cluster: &Cluster, model: &str, name: &str) -> Background {
    let mut run = cluster.spawn(&["run", "--local", "4MiB", "--name", name, "--", model, "7", "0"]);
    await_pass(&mut run);
    cluster.wait_task(name, |task| task.remote_bytes >= 8 * MIB);
    run
}

/// Starts a scene as the task of that name, and returns once it waits for input.
fn start_scene(cluster: &Cluster, cap: &str, scene: &str) -> Background {
    let program = build(cluster, "shared", &[]);
    let mut command = cluster.command(&["run", "--local", cap, "--name", "scene", "--", &program, scene]);
    let mut run = Background::spawn(command.stdin(Stdio::piped()));
    wait_until("the scene to be ready", || run.stdout() == "ready\n" || !run.is_running());
    run
}

fn go_on(run: &mut Background) {
    run.child.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
}

#[test]
fn processes_that_change_shared_memory_in_every_way_agree_with_a_model() {
    let cluster = Cluster::up_with(SMALL);
    let model = build(&cluster, "shared_model", &[]);
    for (seed, cap) in [("1", "1MiB"), ("2", "4MiB"), ("3", "12MiB")] {
        assert_eq!(cluster.ok(&["run", "--local", cap, "--", &model, seed, "2"]), "right\n");
    }
}

#[test]
fn no_way_to_reach_shared_memory_gives_other_data() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "shared", &[]);
    let scenes = output(&mut cluster.program(&program)).ok();
    assert!(scenes.lines().count() > 10);
    for scene in scenes.lines() {
        // Direct I/O needs a real file system, which the temporary folder may not be.
        let file = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let ended = cluster.run(&["run", "--local", "4MiB", "--", &program, scene, file.path().to_str().unwrap()]);
        assert_eq!((ended.status.code(), &*ended.stdout), (Some(0), "right\n"), "{scene}: {ended:?}");
    }
}

#[test]
fn shared_memory_comes_back_for_a_child_that_cannot_be_paged() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "shared", &[]);
    let run = ["--nofile=256", FATEWIRE, "run", "--local", "4MiB", "--", &program, "forks_past_the_limit"];
    let ended = output(cluster.program("prlimit").args(run));
    assert!(ended.stderr.contains("paged processes already") && ended.stdout == "right\n", "{ended:?}");
}

#[test]
fn an_ordinary_users_shared_memory_is_paged_until_a_child_is_hidden_from_the_pager() {
    let cluster = Cluster::up_with(SMALL);
    let (program, run) = (build(&cluster, "shared", &[]), as_nobody(&cluster));
    for scene in ["a_child_keeps_what_its_parent_has_unmapped", "forks_after_forbidding_inspection"] {
        assert_eq!(output(&mut run(&["4MiB", "--", &program, scene])).ok(), "right\n");
    }
}

#[test]
fn postgresql_keeps_its_buffers_remote_and_its_balances_right() {
    const BALANCED: &str =
        "select (select sum(abalance) from pgbench_accounts) = (select sum(delta) from pgbench_history)
        and (select sum(bbalance) from pgbench_branches) = (select sum(delta) from pgbench_history)";
    let cluster = Cluster::up_with(SMALL);
    let programs = std::fs::read_dir("/usr/lib/postgresql").unwrap().map(|version| version.unwrap().path()).max();
    let program = |name: &str| programs.as_ref().unwrap().join("bin").join(name).to_str().unwrap().to_owned();
    let folder = cluster.scratch("postgres");
    std::fs::create_dir(&folder).unwrap();
    std::os::unix::fs::chown(&folder, Some(NOBODY), None).unwrap();
    let folder = folder.to_str().unwrap();
    let client = |name: &str, args: &[&str]| {
        let environment = [("PGHOST", folder), ("PGUSER", "nobody"), ("PGDATABASE", "postgres")];
        output(cluster.program(program(name)).args(args).envs(environment).uid(NOBODY).gid(NOBODY))
    };
    client("initdb", &["--no-sync", "--no-locale", folder]).ok();
    let server = [&program("postgres"), "-D", folder, "-k", folder, "-F", "-B", "256MB", "-h", "", "--autovacuum=off"];
    let mut run =
        Background::spawn(&mut as_nobody(&cluster)(&[&["32MiB", "--name", "db", "--"], &server[..]].concat()));
    wait_until("the server to start", || client("pg_isready", &[]).status.success() || !run.is_running());
    client("pgbench", &["--initialize", "--scale", "6", "--init-steps", "dtGp"]).ok();
    client("psql", &["-c", "create extension pg_prewarm", "-c", "select pg_prewarm('pgbench_accounts')"]).ok();

    let task = cluster.wait_task("db", |task| task.remote_bytes > 64 * MIB);
    cluster.kill(&task.blades[0]);
    client("pgbench", &["--client", "3", "--transactions", "100", "--random-seed", "1", "--no-vacuum"]).ok();
    assert_eq!(client("psql", &["-At", "-c", BALANCED]).ok(), "t\n");
    client("pg_amcheck", &["--install-missing", "--schema", "public"]).ok();

    // The kernel's own count of the buffers' pages is taken without opening their file.
    let mappings = std::fs::read_dir(format!("/proc/{}/map_files", task.pid.unwrap())).unwrap();
    let buffers = mappings.map(|entry| std::fs::metadata(entry.unwrap().path()).unwrap()).max_by_key(|it| it.len());
    let (size, local) = buffers.map(|it| (it.len(), it.blocks() * 512)).unwrap();
    assert!(size > 256 * MIB && local < 32 * MIB, "{local} of {size} bytes are local");
    signal(run.pid(), Signal::QUIT);
    run.finish().ok();
}

#[test]
fn a_core_dump_has_the_shared_pages_that_were_remote() {
    let pattern = std::fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap();
    if pattern.contains(['/', '|', '@']) {
        // The harness does not capture this, so the line shows.
        return write!(std::io::stderr(), "skipped: this machine sends core dumps to {pattern}").unwrap();
    }
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "shared", &["-g"]);
    let script = "mkdir dump && cd dump && ulimit -c unlimited && exec \"$0\" crashes";
    assert_eq!(cluster.run(&["run", "--local", "4MiB", "--", "sh", "-c", script, &program]).status.code(), None);
    let core = std::fs::read_dir(cluster.scratch("dump")).unwrap().next().unwrap().unwrap().path();
    let options = ["-batch", "-ex", "print dumped[0][0]", "-ex", "print dumped[500][0]", &program];
    let said = output(cluster.program("gdb").args(options).arg(core)).ok();
    assert!(said.ends_with("$1 = 1\n$2 = 501\n"), "{said}");
}

#[test]
fn an_outsiders_writes_to_shared_memory_survive_its_eviction() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_scene(&cluster, "4MiB", "is_written_from_outside");
    wait_until("its address", || run.stderr().ends_with('\n'));
    output(cluster.program(cluster.scratch("shared")).args(["writes_from_outside", &run.stderr()])).ok();
    go_on(&mut run);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn unmapped_shared_memory_frees_its_remote_pages() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_scene(&cluster, "4MiB", "unmaps");
    cluster.wait_task("scene", |task| task.remote_bytes >= 16 * MIB);
    go_on(&mut run);
    cluster.wait_task("scene", |task| task.remote_bytes < 4 * MIB);
    go_on(&mut run);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn shared_memory_that_stays_local_is_explained_and_counts_against_the_cap() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_scene(&cluster, "64MiB", "fills_a_segment_and_a_memfd");
    cluster.wait_task("scene", |task| task.local.shared_bytes == 32 * MIB && task.local.paged_bytes <= 32 * MIB);
    wait_until("both reasons", || run.stderr().contains("in System V segments") && run.stderr().contains("in memfds"));
    go_on(&mut run);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn shared_memory_outlives_a_blade_and_a_switch_but_not_both_copies() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_model(&cluster, &build(&cluster, "shared_model", &[]), "survivor");
    let mut blades = cluster.wait_task("survivor", |_| true).blades;
    cluster.kill(&blades.remove(0));
    await_pass(&mut run);
    cluster.kill(&cluster.with_role(Role::Active).name);
    await_pass(&mut run);
    cluster.kill_all(&blades);
    assert_fate(&run.finish(), "r0-mem");
}

#[test]
fn killing_the_pager_never_gives_a_wrong_read_of_shared_memory() {
    let cluster = Cluster::up_with(SMALL);
    let model = build(&cluster, "shared_model", &[]);
    for round in 0..std::env::var("FATEWIRE_KILLS").map_or(5, |count| count.parse().unwrap()) {
        let run = start_model(&cluster, &model, &format!("round{round}"));
        signal(run.pid(), Signal::KILL);
        wait_until("the tenant to die with its pager", || processes_of(&model).is_empty());
        assert_eq!(run.finish().stderr, "");
    }
}
