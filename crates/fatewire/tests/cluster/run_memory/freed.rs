//! Memory that a program frees goes back to its tenant's quota and to the blades.

use crate::harness::{Background, Cluster, wait_until};
use crate::tenant::{SMALL, build};
use serde_json::Value;
use std::io::Write;
use std::process::Stdio;

const MIB: u64 = 1 << 20;

/// Starts `frees`, and returns once it has filled its memory.
fn start(cluster: &Cluster, program: &str, name: &str, mebibytes: &str) -> Background {
    let args = ["run", "--tenant", "small", "--name", name, "--local", "8MiB", "--", program, mebibytes];
    let mut run = Background::spawn(cluster.command(&args).stdin(Stdio::piped()));
    await_line(&mut run, "filled 1");
    run
}

#[track_caller]
fn await_line(run: &mut Background, line: &str) {
    wait_until(line, || run.stdout().contains(line) || !run.is_running());
    assert!(run.is_running(), "it ended: {}", run.stderr());
}

#[track_caller]
fn step(run: &mut Background, line: &str) {
    writeln!(run.child.stdin.as_ref().unwrap()).unwrap();
    await_line(run, line);
}

fn charged(cluster: &Cluster) -> u64 {
    cluster.json::<Value>(&["tenant", "list", "--tenant", "small"])[0]["memory_bytes"].as_u64().unwrap()
}

#[test]
fn a_sibling_gets_what_a_task_has_freed_and_the_pages_that_are_left_stay_right() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "frees", &[]);
    cluster.ok(&["tenant", "set", "small", "--memory", "160MiB"]);
    let mut first = start(&cluster, &program, "first", "128");
    assert!(charged(&cluster) >= 120 * MIB);

    step(&mut first, "freed 1");
    wait_until("the charge to fall", || charged(&cluster) <= 64 * MIB || !first.is_running());
    let placed =
        |status: fatewire_control_state::status::Status| status.parts.iter().map(|part| part.placed_bytes).sum::<u64>();
    cluster.wait_for("the blades to have the room back", |status| (placed(status) <= 2 * 64 * MIB).then_some(()));
    assert!(start(&cluster, &program, "sibling", "88").finish().ok().ends_with("right\n"));

    // The region grows again under new page numbers, which a rebuild must copy too.
    step(&mut first, "filled 2");
    cluster.kill("r0-mem0");
    step(&mut first, "freed 2");
    wait_until("the charge to fall again", || charged(&cluster) <= 64 * MIB || !first.is_running());
    assert!(first.finish().ok().ends_with("right\n"));
}
