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

/// `testing/guest/guest` provides a file system that does not pin its buffers. Elsewhere this shows that one that does is safe.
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

/// Without the NFS mount of `testing/guest/guest`, all but the first of these show that eviction goes on.
#[test]
fn nothing_is_evicted_while_a_direct_read_could_go_unseen() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "outsiders", &[]);
    let folder = std::env::var("FATEWIRE_TEST_NFS").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
    let file = tempfile::NamedTempFile::new_in(folder).unwrap();
    let (file, run) = (file.path().display(), format!("{FATEWIRE} run --local 2MiB -- {program}"));
    let unmounted = "mkdir later; unshare --mount sh -ec 'umount --all --lazy --types nfs4,9p; exec \"$@\"' sh";
    let scripts = [
        format!("{run} an_asynchronous_read_may_outlive_its_descriptor {file}"),
        format!("{run} an_inherited_descriptor_may_get_the_flag_from_outside < {file}"),
        format!("{run} a_received_descriptor_may_get_the_flag_from_outside {file}"),
        format!("{unmounted} {run} a_descriptor_may_arrive_from_a_later_mount later"),
    ];
    let ended = scripts.map(|script| output(cluster.program("sh").args(["-c", &script])));
    assert!(ended.iter().all(|ended| ended.stdout == "right\n"), "{ended:#?}");
    assert!(ended[0].stderr.contains("its memory stays local"), "{ended:#?}");
}
