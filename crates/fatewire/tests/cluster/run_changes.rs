//! The pager's record of an address space follows what the kernel really did to it.

use crate::harness::{Background, Cluster, output};
use crate::tenant::{SMALL, assert_fate, build};

fn play(cluster: &Cluster, program: &str, scene: &str, folder: &str) {
    let file = tempfile::NamedTempFile::new_in(folder).unwrap();
    let ended = cluster.run(&["run", "--local", "4MiB", "--", program, scene, file.path().to_str().unwrap()]);
    assert_eq!((ended.status.code(), &*ended.stdout), (Some(0), "right\n"), "{scene}: {ended:?}");
}

#[test]
fn no_change_to_an_address_space_gives_other_data() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "changes", &[]);
    let scenes = output(&mut cluster.program(&program)).ok();
    assert!(scenes.lines().count() > 10);
    for scene in scenes.lines() {
        // Direct I/O needs a real file system, which the temporary folder may not be.
        play(&cluster, &program, scene, env!("CARGO_TARGET_TMPDIR"));
    }
    // `testing/guest/guest` provides a file system that does not pin its buffers.
    if let Ok(folder) = std::env::var("FATEWIRE_TEST_NFS") {
        play(&cluster, &program, "direct_reads_land_in_the_programs_pages", &folder);
    }
}

#[test]
fn a_process_that_is_killed_in_a_call_leaves_its_sharers_the_right_pages() {
    let cluster = Cluster::up_with(SMALL);
    let (program, scene) = (build(&cluster, "changes", &[]), "a_call_of_a_killed_sharer_happens_wholly_or_not_at_all");
    assert_eq!(output(cluster.program(&program).arg(scene)).ok(), "right\n", "the scene is wrong");
    play(&cluster, &program, scene, env!("CARGO_TARGET_TMPDIR"));
}

#[test]
fn faults_beside_the_move_of_a_killed_sharer_get_the_right_pages() {
    let cluster = Cluster::up_with(SMALL);
    let (program, scene) =
        (build(&cluster, "changes", &[]), "faults_beside_the_move_of_a_killed_sharer_get_the_right_pages");
    assert_eq!(output(cluster.program(&program).arg(scene)).ok(), "right\n", "the scene is wrong");
    play(&cluster, &program, scene, env!("CARGO_TARGET_TMPDIR"));
}

#[test]
fn a_local_page_that_has_vanished_ends_the_task_and_is_not_read_as_zeros() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "changes", &[]);
    assert_fate(&cluster.run(&["run", "--local", "4MiB", "--", &program, "a_page_vanishes"]), "vanished");
}

#[test]
fn no_write_to_a_page_that_is_being_evicted_is_lost() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "scattered", &[]);
    let file = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file = file.path().to_str().unwrap();
    let _helper = Background::spawn(cluster.program(&program).args(["helper", file]));
    let direct = ["direct_reads", "direct_reads_from_outside", "direct_reads_under_pressure"];
    let others = ["stores", "stores_after_a_fork", "ring", "registered_buffers", "writes_from_outside"];
    for route in direct.into_iter().chain(others) {
        let ended = cluster.run(&["run", "--local", "1MiB", "--", &program, route, file]);
        assert_eq!((ended.status.code(), &*ended.stdout), (Some(0), "right\n"), "{route}: {ended:?}");
    }
}
