//! Signals, freezes, locks and threads behave under `fatewire run` as they do natively.

use crate::harness::{Cluster, output};
use crate::tenant::{SMALL, build};

#[test]
fn the_kernel_finds_the_locks_and_thread_ids_that_it_writes_to() {
    let cluster = Cluster::up_with(SMALL);
    let locks = build(&cluster, "locks", &[]);
    let names = output(&mut cluster.program(&locks)).ok();
    assert!(names.lines().count() > 5);
    for name in names.lines() {
        let ended = cluster.run(&["run", "--local", "4MiB", "--", &locks, name]);
        assert_eq!((ended.status.code(), &*ended.stdout), (Some(0), "right\n"), "{name}: {ended:?}");
    }
}
