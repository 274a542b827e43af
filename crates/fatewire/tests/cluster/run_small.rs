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

/// `scripts/guest` provides a file system that does not pin its buffers. Elsewhere this shows that one that does is safe.
#[test]
fn a_direct_read_through_a_descriptor_from_outside_is_not_lost() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "arrivals", &[]);
    let folder = std::env::var("FATEWIRE_TEST_NFS").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
    let file = tempfile::NamedTempFile::new_in(folder).unwrap();
    let mut command = cluster.program(&program);
    command.arg("send").arg(file.path()).args([FATEWIRE, "run", "--local", "2MiB", "--", &program]);
    assert_eq!(output(&mut command).ok(), "right\n");
}
