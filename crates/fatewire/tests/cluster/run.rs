//! `fatewire run` passes on its program's stdio, signals and exit status, as `env` does.

use crate::harness::{Background, Cluster, FATEWIRE, output, process_state, signal, wait_until};
use crate::tenant::{SMALL, await_pass, build, start_churn};
use fatewire_control_state::status::TaskHealth;
use rustix::process::Signal;
use std::io::Write;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::Stdio;

fn shell(cluster: &Cluster, name: &str, script: &str) -> Background {
    let mut command = cluster.command(&["run", "--local", "4MiB", "--name", name, "--", "sh", "-c", script]);
    Background::spawn(command.stdin(Stdio::piped()).env("GREETING", "hello"))
}

#[test]
fn streams_environment_limits_and_status_pass_through() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = shell(&cluster, "echo", "read name; echo $GREETING $name; ulimit -n; echo oops >&2; exit 7");
    run.child.stdin.as_mut().unwrap().write_all(b"world\n").unwrap();
    let ended = run.finish();
    let limit = output(cluster.program("sh").args(["-c", "ulimit -n"])).ok();
    assert_eq!(
        (ended.status.code(), ended.stdout, &*ended.stderr),
        (Some(7), format!("hello world\n{limit}"), "oops\n")
    );
    cluster.wait_task("echo", |task| task.state == TaskHealth::Exited);
}

#[test]
fn a_run_lasts_until_its_last_process_and_has_the_status_of_its_first() {
    let cluster = Cluster::up_with(SMALL);
    let ended =
        shell(&cluster, "pair", "(while kill -0 $$ 2>&-; do sleep 0.01; done; echo last; exit 9) & exit 3").finish();
    assert_eq!((ended.status.code(), &*ended.stdout), (Some(3), "last\n"));
}

#[test]
fn what_cannot_start_gets_one_line_and_a_status_of_its_own() {
    let cluster = Cluster::up_with(SMALL);
    let cases: [(&[&str], i32, &str); 5] = [
        (&["--local", "4MiB", "--", "no-such-program"], 127, "cannot run no-such-program"),
        (&["--local", "4MiB", "--", "/etc/passwd"], 126, "Permission denied"),
        (&["--local", "4KiB", "--", "true"], 125, "at least 1.0 MiB"),
        (&["--local", "4MiB", "--fate", "unheard-of", "--", "true"], 125, "unheard-of"),
        (&["--local", "4MiB"], 125, "COMMAND"),
    ];
    for (args, status, text) in cases {
        let ended = cluster.run(&[&["run"], args].concat());
        assert_eq!(ended.status.code(), Some(status), "{ended:?}");
        ended.refused(text);
    }
}

#[test]
fn a_forwarded_signal_is_a_clean_end_and_any_other_is_a_crash() {
    let cluster = Cluster::up_with(SMALL);
    let run = shell(&cluster, "asked", "echo ready; read nothing");
    wait_until("the shell to start", || run.stdout() == "ready\n");
    signal(run.pid(), Signal::TERM);
    cluster.wait_task("asked", |task| task.state == TaskHealth::Exited);
    assert_eq!(run.finish().status.signal(), Some(Signal::TERM.as_raw()));

    assert_eq!(shell(&cluster, "crashed", "kill -SEGV $$").finish().status.signal(), Some(Signal::SEGV.as_raw()));
    let crashed = cluster.wait_task("crashed", |task| task.state == TaskHealth::Failed);
    assert!(crashed.cause.as_ref().unwrap().contains("signal 11"), "{crashed:?}");
}

#[test]
fn a_job_stops_and_continues_as_one() {
    let cluster = Cluster::up_with(SMALL);
    let mut run = start_churn(&cluster, &build(&cluster, "churn", &[]), "job", &[]);
    signal(run.pid(), Signal::TSTP);
    wait_until("run to stop with its program", || process_state(run.pid()) == Some('T'));
    signal(run.pid(), Signal::CONT);
    await_pass(&mut run);
    signal(run.pid(), Signal::TERM);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn a_terminals_keys_reach_the_program_once() {
    const SCRIPT: &str = r#"
import os, pty, sys
TENANT = """
import os, signal, time
count = []
signal.signal(signal.SIGINT, lambda *_: (count.append(1), os.write(1, b'caught')))
print('ready', os.isatty(0), flush=True)
while not count: time.sleep(0.01)
input()
print('count', len(count))"""
pid, terminal = pty.fork()
if pid == 0:
    os.execv(sys.argv[1], [sys.argv[1], 'run', '--local', '4MiB', '--', sys.executable, '-c', TENANT])
seen = b''
for wanted, key in [(b'ready True', b'\x03'), (b'caught', b'\n'), (b'count 1', b'')]:
    while wanted not in seen:
        seen += os.read(terminal, 100)
    os.write(terminal, key)
assert os.waitpid(pid, 0)[1] == 0
"#;
    let cluster = Cluster::up_with(SMALL);
    output(cluster.program("python3").args(["-c", SCRIPT, FATEWIRE])).ok();
}

#[test]
fn an_ordinary_user_is_paged_by_a_cluster_that_root_started() {
    const NOBODY: u32 = 65534;
    let cluster = Cluster::up_with(SMALL);
    let (scenes, binary, credentials) =
        (build(&cluster, "scenes", &[]), cluster.scratch("fatewire"), cluster.scratch("key"));
    std::fs::copy(FATEWIRE, &binary).unwrap();
    cluster.ok(&["credentials", "--tenant", "guest", "--out", credentials.to_str().unwrap()]);
    std::os::unix::fs::chown(&credentials, Some(NOBODY), None).unwrap();
    let changes = build(&cluster, "changes", &[]);
    let script = format!(
        "id -u; {scenes} a_process_that_forbids_inspection_forks_during_evictions; \
         {changes} a_wipe_hides_remote_pages_of_a_process_that_forbids_inspection; \
         {scenes} a_daemon_detaches_closes_everything_and_drops_root"
    );
    let mut command = cluster.program(&binary);
    command.args(["run", "--local", "4MiB", "--", "sh", "-c", &script]).env("FATEWIRE_CREDENTIALS", &credentials);
    assert_eq!(output(command.uid(NOBODY).gid(NOBODY)).ok(), "65534\nright\nright\nright\n");
}

#[test]
fn status_shows_where_a_tasks_memory_is() {
    let cluster = Cluster::up_with(SMALL);
    let run = start_churn(&cluster, &build(&cluster, "churn", &[]), "shown", &[]);
    // So small a cap has no room for the overhead, which shows all the same.
    let task = cluster.wait_task("shown", |task| {
        let overhead = task.local.overhead_bytes;
        task.remote_bytes >= 3 << 20 && (1..16 << 20).contains(&overhead) && task.local_bytes - overhead <= 5 << 18
    });
    let extents = &task.private.as_ref().unwrap().extents;
    let blades: std::collections::BTreeSet<_> = extents.iter().flat_map(|extent| &extent.blades).collect();
    assert!(task.local_bytes > 0 && extents.iter().all(|extent| extent.blades.len() == 2), "{task:?}");
    assert!(blades.len() >= 2 && task.blades.iter().eq(blades), "{task:?}");
    signal(task.pid.unwrap(), Signal::TERM);
    assert!(run.finish().ok().ends_with("right\n"));
}
