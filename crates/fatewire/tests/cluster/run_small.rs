//! A process runs without a userfaultfd while it is small, and is paged whole once it grows.

use crate::harness::{Cluster, FATEWIRE, output};
use crate::tenant::{SMALL, build};

const RUN: [&str; 4] = ["run", "--local", "16MiB", "--"];

#[test]
fn a_small_process_is_attached_to_only_as_it_grows_and_the_cap_holds() {
    let cluster = Cluster::up_with(SMALL);
    let scenes = build(&cluster, "small", &[]);
    let names = output(&mut cluster.program(&scenes)).ok();
    assert!(names.lines().count() > 10);
    for name in names.lines() {
        let ended = output(cluster.command(&RUN).args([&scenes, name]));
        assert_eq!((ended.status.code(), &*ended.stderr), (Some(0), ""), "{name}");
    }
}

#[test]
fn a_program_that_inherits_a_ring_from_outside_keeps_its_memory_local() {
    let cluster = Cluster::up_with(SMALL);
    let scenes = build(&cluster, "small", &[]);
    let mut command = cluster.program(&scenes);
    let ended = output(
        command.args(["lend_ring", FATEWIRE]).args(RUN).args([&scenes, "advice_comes_through_an_inherited_ring"]),
    );
    assert!(ended.status.success() && ended.stderr.contains("inherited an io_uring"), "{ended:?}");
}
