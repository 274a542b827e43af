//! The ways in which a mount ends, and what then becomes of its cache and its folder.

use super::{Mount, mapped, shell, with};
use crate::harness::{Cluster, signal, wait_until};
use crate::launch::NOBODY;
use fatewire_control_state::status::TaskHealth;
use rustix::process::Signal;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink};

fn mount_on(cluster: &Cluster, volume: &str, folder: &str, options: &[&str]) -> Mount {
    cluster.ok(&[&["volume", "mount", volume, folder], options].concat());
    Mount(cluster.scratch(folder))
}

/// The process of the task `mount`, and its guard.
fn processes(cluster: &Cluster) -> (u32, u32) {
    let mount = cluster.wait_task("mount", |task| task.pid.is_some()).pid.unwrap();
    (mount, fs::read_to_string(format!("/proc/{mount}/task/{mount}/children")).unwrap().trim().parse().unwrap())
}

fn assert_kept(cluster: &Cluster, file: &str) {
    let mount = Mount::new(cluster);
    assert_eq!(fs::read_to_string(mount.0.join(file)).unwrap(), "kept");
}

#[test]
fn an_open_file_gives_no_stale_read_while_the_mount_cannot_hear_of_its_death() {
    let cluster = with("volume", "64MiB");
    let old = mount_on(&cluster, "data", "old", &["--name", "mount", "--on", "r0-proc0"]);
    fs::write(old.0.join("value"), "one").unwrap();
    let (file, (mount, _)) = (File::open(old.0.join("value")).unwrap(), processes(&cluster));
    signal(mount, Signal::STOP);
    cluster.pause("r0-proc0");
    cluster.wait_task("mount", |task| task.state == TaskHealth::Failed);

    let read = std::thread::spawn(move || file.read_at(&mut [0; 3], 0));
    let new = mount_on(&cluster, "data", "new", &["--on", "r0-proc1"]);
    fs::write(new.0.join("value"), "two").unwrap();
    signal(mount, Signal::CONT);
    assert_eq!(read.join().unwrap().unwrap_err().raw_os_error(), Some(5));
    cluster.resume("r0-proc0");
}

#[test]
fn a_paused_mount_keeps_nobody_from_listing_loop_devices() {
    let cluster = with("volume", "64MiB");
    let _mount = Mount::new(&cluster);
    shell(&cluster, "echo word > mnt/file; sync mnt/file").ok();
    let (mount, _) = processes(&cluster);
    signal(mount, Signal::STOP);
    let listed = shell(&cluster, "timeout -s KILL 5 losetup --output BACK-INO $(findmnt -no SOURCE mnt)");
    signal(mount, Signal::CONT);
    listed.ok();
}

#[test]
fn stop_reports_a_file_system_that_cannot_write_its_cache() {
    let cluster = with("volume", "64MiB");
    let mount = Mount::new(&cluster);
    fs::write(mount.0.join("cached"), "lost").unwrap();
    // This is FS_IOC_SHUTDOWN without a flush, which aborts the journal as an error in ext4 does.
    shell(&cluster, r#"python3 -c 'import fcntl, os; fcntl.ioctl(os.open("mnt", 0), 0x8004587d, b"\2\0\0\0")'"#).ok();
    cluster.run(&["stop", "mount"]).refused("could not flush");
    assert!(!mount.is_there());
}

#[test]
fn a_file_system_that_was_made_read_only_is_shut_down_too() {
    let cluster = with("volume", "64MiB");
    let mount = Mount::new(&cluster);
    shell(&cluster, "printf kept > mnt/file; mount -o remount,ro mnt").ok();
    let file = File::open(mount.0.join("file")).unwrap();
    cluster.ok(&["stop", "mount"]);
    assert!(!mount.is_there() && file.read_at(&mut [0], 0).is_err());
    assert_kept(&cluster, "file");
}

#[test]
fn sigterm_to_both_processes_writes_the_cache_and_the_death_of_the_guard_fails_the_mount() {
    let cluster = with("volume", "64MiB");
    let mount = Mount::new(&cluster);
    fs::write(mount.0.join("file"), "kept").unwrap();
    let (process, guard) = processes(&cluster);
    signal(guard, Signal::TERM);
    signal(process, Signal::TERM);
    cluster.wait_task("mount", |task| task.exit_status == Some(0));

    let mount = Mount::new(&cluster);
    assert_eq!(fs::read_to_string(mount.0.join("file")).unwrap(), "kept");
    signal(processes(&cluster).1, Signal::KILL);
    cluster.wait_task("mount", |task| task.state == TaskHealth::Failed);
    wait_until("cached reads to fail", || fs::read(mount.0.join("file")).is_err());
    assert!(mount.is_there());
}

#[test]
fn a_volume_is_refused_inside_another_and_above_another() {
    let cluster = with("volume", "64MiB");
    cluster.ok(&["volume", "create", "inner", "--size", "64MiB"]);
    let outer = Mount::new(&cluster);
    cluster.run(&["volume", "mount", "inner", "mnt/a b"]).refused("is inside the volume on");
    shell(&cluster, "mount --mkdir -t tmpfs between mnt/between").ok();
    cluster.run(&["volume", "mount", "inner", "mnt/between/deep"]).refused("is inside the volume on");
    shell(&cluster, "umount mnt/between").ok();
    cluster.ok(&["stop", "mount"]);
    assert!(!outer.is_there());

    let _alone = mount_on(&cluster, "inner", "mnt/a b", &[]);
    cluster.run(&["volume", "mount", "data", "mnt"]).refused("already mounted");
}

#[test]
fn what_is_bound_inside_a_mount_is_never_unmounted_with_it() {
    let cluster = with("volume", "64MiB");
    let outer = Mount::new(&cluster);
    shell(&cluster, "mkdir bound; mount --mkdir --bind bound 'mnt/a b'").ok();
    cluster.ok(&["stop", "mount"]);
    let write = |file: &str| shell(&cluster, &format!("printf kept > 'mnt/a b/{file}'")).ok();
    write("first");
    let _again = Mount::new(&cluster);
    write("second");
    shell(&cluster, "umount 'mnt/a b'").ok();
    cluster.ok(&["stop", "mount"]);
    assert!(!outer.is_there());
    assert_eq!(shell(&cluster, "cat bound/first bound/second").ok(), "keptkept");
}

#[test]
fn a_service_fails_with_the_mount_that_holds_its_working_folder_and_starts_again_on_it() {
    let cluster = with("volume", "64MiB");
    fs::write(cluster.scratch("fate.toml"), "[class.service]\nrestart = true").unwrap();
    cluster.ok(&["fate", "apply", "fate.toml"]);
    let _mount = mount_on(&cluster, "data", "mnt", &["--name", "mount", "--fate", "service"]);
    let run = "run --detach --local 16MiB --name idle --fate service -- sh -c 'stat -c %d .; exec sleep 1000'";
    shell(&cluster, &format!("cd mnt; {} {run}", crate::harness::FATEWIRE)).ok();
    let devices = || cluster.ok(&["logs", "idle"]).lines().filter_map(|line| line.parse().ok()).collect::<Vec<u64>>();
    wait_until("the first start", || devices().len() == 1);
    signal(processes(&cluster).0, Signal::KILL);
    wait_until("the second start", || devices().len() == 2);
    assert_eq!(devices()[1], fs::metadata(cluster.scratch("mnt")).unwrap().dev());
}

#[test]
fn a_processor_that_is_restarted_or_terminated_flushes_its_mount_and_leaves_the_folder_covered() {
    let cluster = with("volume", "64MiB");
    let ways: [&dyn Fn(); 2] = [&|| drop(cluster.ok(&["restart", "--end-tasks", "r0-proc0"])), &|| {
        signal(cluster.pid("r0-proc0").unwrap(), Signal::TERM);
    }];
    let mut mounts = Vec::new();
    for (file, end) in ["restarted", "terminated"].into_iter().zip(ways) {
        mounts.push(mount_on(&cluster, "data", "mnt", &["--name", "mount", "--on", "r0-proc0"]));
        fs::write(cluster.scratch("mnt").join(file), "kept").unwrap();
        end();
        cluster.wait_task("mount", |task| task.exit_status == Some(0));
        assert!(fs::write(cluster.scratch("mnt/late"), "").is_err());
    }
    let mount = mount_on(&cluster, "data", "mnt", &["--name", "mount", "--on", "r0-proc1"]);
    assert_eq!(shell(&cluster, "cat mnt/restarted mnt/terminated").ok(), "keptkept");
    cluster.ok(&["stop", "mount"]);
    assert_eq!(fs::read_dir(&mount.0).unwrap().count(), 0);
}

#[test]
fn restarting_every_part_stops_a_program_before_the_mount_that_it_saves_to() {
    let cluster = with("volume", "64MiB");
    let _mount = mount_on(&cluster, "data", "mnt", &["--on", "r0-proc0"]);
    let script = "trap 'printf kept > mnt/saved; exit 0' TERM; ls mnt; while :; do sleep 0.1; done";
    let user = cluster.spawn(&["run", "--local", "16MiB", "--on", "r0-proc1", "--", "sh", "-c", script]);
    wait_until("the program to use the mount", || !user.stdout().is_empty());
    cluster.run(&["restart", "--end-tasks", "r0-proc0"]).refused("uses the file system of task");
    cluster.ok(&["restart", "--end-tasks", "--all"]);
    user.finish().ok();
    assert_kept(&cluster, "saved");
}

#[test]
fn after_an_interrupted_down_the_mount_stays_and_its_processor_takes_tasks() {
    let cluster = with("volume", "64MiB");
    let mount = mount_on(&cluster, "data", "mnt", &["--on", "r0-proc0"]);
    let script =
        "trap 'touch begun; until [ -e go ]; do sleep 0.1; done; exit 0' TERM; echo; while :; do sleep 0.1; done";
    let slow = cluster.spawn(&["run", "--local", "16MiB", "--on", "r0-proc1", "--", "sh", "-c", script]);
    wait_until("the program to set its trap", || !slow.stdout().is_empty());
    let down = cluster.spawn(&["down"]);
    wait_until("the stop to begin", || cluster.scratch("begun").exists());
    signal(down.pid(), Signal::KILL);
    let write = ["run", "--local", "16MiB", "--on", "r0-proc0", "--", "touch", "mnt/file"];
    wait_until("the processor blade to take tasks", || cluster.run(&write).status.success());
    assert!(mount.is_there());
    fs::write(cluster.scratch("go"), "").unwrap();
    slow.finish().ok();
}

#[test]
fn only_links_that_root_alone_could_have_placed_are_followed() {
    let cluster = with("volume", "64MiB");
    shell(&cluster, "mkdir real home").ok();
    for link in ["users", "home/moved"] {
        symlink(cluster.scratch("real"), cluster.scratch(link)).unwrap();
    }
    for owned in ["users", "home"] {
        lchown(cluster.scratch(owned), Some(NOBODY), None).unwrap();
    }
    for path in ["users", "users/mnt", "home/moved/mnt"] {
        cluster.run(&["volume", "mount", "data", path]).refused("is a symbolic link");
    }
    assert_eq!(fs::read_dir(cluster.scratch("real")).unwrap().count(), 0);

    // The scratch folder may lie below one that a user owns.
    let roots = tempfile::tempdir_in("/tmp").unwrap();
    fs::set_permissions(&roots, Permissions::from_mode(0o755)).unwrap();
    symlink(cluster.scratch("home/../real"), roots.path().join("link")).unwrap();
    let _mount = mount_on(&cluster, "data", roots.path().join("link/mnt").to_str().unwrap(), &[]);
    assert!(cluster.scratch("real/mnt/lost+found").exists());
}

#[test]
fn a_restarted_mount_follows_no_link_in_the_folder_that_it_was_started_from() {
    let cluster = with("volume", "64MiB");
    fs::write(cluster.scratch("fate.toml"), "[class.service]\nrestart = true").unwrap();
    cluster.ok(&["fate", "apply", "fate.toml"]);
    let _mounts = ["moved/mnt", "guarded/mnt"].map(|folder| Mount(cluster.scratch(folder)));
    let mount = format!("{} volume mount data mnt --name mount --fate service", crate::harness::FATEWIRE);
    shell(&cluster, &format!("mkdir work guarded; cd work; {mount}")).ok();
    shell(&cluster, &format!("mv work moved; ln -s guarded work; chown -h {NOBODY} work")).ok();
    signal(processes(&cluster).0, Signal::KILL);
    wait_until("the next start to be refused", || cluster.ok(&["logs", "mount"]).contains("is a symbolic link"));
    assert_eq!(fs::read_dir(cluster.scratch("guarded")).unwrap().count(), 0);
}

#[test]
fn a_mount_that_is_killed_in_its_first_format_leaves_a_volume_that_can_be_mounted() {
    let cluster = with("volume", "64MiB");
    // This `mkfs.ext4` does all but its last step, which is to write the superblock.
    let tool = r#"#!/bin/sh
        for image; do :; done; PATH=${PATH#*:}; mkfs.ext4 "$@"
        dd if=/dev/zero of=$image bs=4k count=1 conv=notrunc; kill -KILL $PPID"#;
    fs::write(cluster.scratch("tool"), tool).unwrap();
    let mount = format!("PATH=$PWD/bin:$PATH {} volume mount data mnt", crate::harness::FATEWIRE);
    shell(&cluster, &format!("install -D tool bin/mkfs.ext4; ! {mount}")).ok();
    drop(Mount::new(&cluster));
    cluster.wait_task("mount", |task| task.state == TaskHealth::Exited);

    // This is what a kill leaves just before the new file system is copied to the volume.
    mapped(&cluster, "echo 'fatewire has begun to format this volume' > file").ok();
    let _mount = Mount::new(&cluster);
    cluster.ok(&["stop", "mount"]);
    mapped(&cluster, "e2fsck -fn file").ok();
}
