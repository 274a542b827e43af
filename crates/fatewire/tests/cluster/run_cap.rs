//! The cap covers all that a task costs its host.

use rustix::process::Signal;

use crate::harness::{Cluster, signal, wait_until};
use crate::tenant::{SMALL, build};

#[test]
fn paged_memory_makes_room_for_what_cannot_be_paged() {
    let cluster = Cluster::up_with(SMALL);
    let overhead = build(&cluster, "overhead", &[]);
    for kind in ["file", "stack", "tables"] {
        assert_eq!(cluster.ok(&["run", "--local", "24MiB", "--", &overhead, "24", kind]), "right\n", "{kind}");
    }
}

#[test]
fn pages_that_a_fork_shares_are_charged_once_until_they_are_written() {
    let cluster = Cluster::up_with(SMALL);
    let sharing = build(&cluster, "sharing", &[]);
    for use_of_pages in ["read", "write"] {
        assert_eq!(cluster.ok(&["run", "--local", "32MiB", "--", &sharing, use_of_pages]), "right\n");
    }
}

#[test]
fn pages_that_a_fork_shares_leave_both_sides_and_are_stored_once() {
    let cluster = Cluster::up_with(SMALL);
    let sharing = build(&cluster, "sharing", &[]);
    let mut run = cluster.spawn(&["run", "--local", "32MiB", "--name", "forked", "--", &sharing, "push"]);
    wait_until("the pages to be pushed out", || run.stdout() == "pushed\n" || !run.is_running());
    let task = cluster.wait_task("forked", |task| (18 << 20..24 << 20).contains(&task.remote_bytes));
    signal(task.pid.unwrap(), Signal::TERM);
    assert_eq!(run.finish().ok(), "pushed\nright\n");
}
