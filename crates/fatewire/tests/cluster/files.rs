//! `volume mount` and `run --map`, under unmodified programs.

mod declared;
mod endings;
mod locks;

use crate::harness::{Background, Cluster, FATEWIRE, Output, output, signal, wait_until};
use crate::launch::{NOBODY, as_nobody};
use fatewire_control_state::status::{PartHealth, RegionHealth, Role, TaskHealth, TaskStatus};
use rustix::process::Signal;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

/// Builds and runs a C program from scratch, again and again. The build is read back from the volume, not the cache.
const BUILD: &str = r#"
    mkdir mnt/src && cd mnt/src
    for n in 1 2 3 4 5 6; do printf 'int f%s(void) { static int t[50000] = {%s}; return t[0]; }' $n $n > f$n.c; done
    echo 'int f1(), f2(), f3(), f4(), f5(), f6(); int main() { return f1()+f2()+f3()+f4()+f5()+f6() != 21; }' > main.c
    printf 'main: main.o f1.o f2.o f3.o f4.o f5.o f6.o\n' > Makefile
    until [ -e ../../enough ]; do
        rm -f main ./*.o; make -s -j2; sync main; dd if=main iflag=nocache count=0 status=none; ./main; echo built
    done"#;

/// Prints the number of each row once its transaction has committed. Below `extra`, SQLite does not sync the removal
/// of its journal, so a power cut may undo the last commit on any disk.
const INSERT: &str = r#"
    sqlite3 mnt/db 'create table if not exists rows (id integer primary key, body blob)'
    until [ -e enough ]; do
        sqlite3 mnt/db 'pragma synchronous = extra; insert into rows (body) values (randomblob(9000)) returning id' > row
        cat row
    done"#;

fn start_shell(cluster: &Cluster, script: &str) -> Background {
    Background::spawn(cluster.program("sh").args(["-ec", script]))
}

fn shell(cluster: &Cluster, script: &str) -> Output {
    start_shell(cluster, script).finish()
}

fn start_mapped(cluster: &Cluster, options: &[&str], program: &[&str]) -> Background {
    cluster.spawn(&[&["run", "--local", "16MiB"], options, &["--"], program].concat())
}

/// Runs a script that sees `data` as `file`.
fn mapped(cluster: &Cluster, script: &str) -> Output {
    start_mapped(cluster, &["--map", "data:file"], &["sh", "-ec", script]).finish()
}

fn with(kind: &str, size: &str) -> Cluster {
    let cluster = Cluster::up();
    cluster.ok(&[kind, "create", "data", "--size", size]);
    cluster
}

/// The volume `data`, mounted on `mnt` by a task named `mount`. Dropping this unmounts it.
struct Mount(PathBuf);

impl Mount {
    fn new(cluster: &Cluster) -> Self {
        cluster.ok(&["volume", "mount", "data", "mnt", "--name", "mount"]);
        Self(cluster.scratch("mnt"))
    }

    fn is_there(&self) -> bool {
        let device = |path: PathBuf| fs::metadata(path).ok().map(|found| found.dev());
        device(self.0.clone()) != device(self.0.parent().unwrap().into())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

fn await_lines(program: &mut Background, more: usize) {
    let goal = program.stdout().lines().count() + more;
    wait_until("the program to make progress", || {
        assert!(program.is_running(), "{}", program.stderr());
        program.stdout().lines().count() >= goal
    });
}

/// Checks the database, the rows that `committed` lists, and then the file system, all from a new mount.
fn check_rows_and_file_system(cluster: &Cluster, committed: &str) {
    let _mount = Mount::new(cluster);
    assert_eq!(shell(cluster, "sqlite3 mnt/db 'pragma integrity_check'").ok(), "ok\n");
    let rows = shell(cluster, "sqlite3 mnt/db 'select id from rows where length(body) = 9000 order by id'").ok();
    assert!(!committed.is_empty() && rows.starts_with(committed), "committed:\n{committed}\nfound:\n{rows}");
    cluster.ok(&["stop", "mount"]);
    mapped(cluster, "e2fsck -fn file").ok();
}

#[test]
fn ext4_holds_a_build_and_a_database_through_kills_and_pauses_of_blades_and_the_switch() {
    let cluster = with("volume", "256MiB");
    let mount = Mount::new(&cluster);
    let mut programs = [BUILD, INSERT].map(|script| start_shell(&cluster, script));
    for (kill, switch) in [(true, false), (false, false), (true, true), (false, true), (true, false)] {
        for program in programs.iter_mut() {
            await_lines(program, 2);
        }
        let blade = cluster.wait_region("data", RegionHealth::Healthy).blades.swap_remove(0);
        cluster.with_role(Role::Standby);
        let part = if switch { cluster.with_role(Role::Active).name } else { blade };
        if kill {
            cluster.kill(&part);
        } else {
            cluster.pause(&part);
            std::thread::sleep(Duration::from_secs(2));
        }
        for program in programs.iter_mut() {
            await_lines(program, 2);
        }
        if kill {
            cluster.start(&part)
        } else {
            cluster.resume(&part)
        }
        cluster.wait_part(&part, PartHealth::Live);
    }
    fs::write(cluster.scratch("enough"), "").unwrap();
    let [_, committed] = programs.map(|program| program.finish().ok());

    cluster.ok(&["stop", "mount"]);
    assert!(!mount.is_there());
    check_rows_and_file_system(&cluster, &committed);
}

#[test]
fn a_mount_whose_processor_dies_gives_errors_and_keeps_every_committed_row() {
    fail_a_mount(|cluster, task| cluster.kill(&task.processor));
}

#[test]
fn a_mount_that_is_killed_gives_errors_and_keeps_every_committed_row() {
    fail_a_mount(|_, task| signal(task.pid.unwrap(), Signal::KILL));
}

fn fail_a_mount(fail: impl FnOnce(&Cluster, TaskStatus)) {
    let cluster = with("volume", "64MiB");
    let mount = Mount::new(&cluster);
    fs::write(mount.0.join("cached"), "in the page cache").unwrap();
    let mut inserts = start_shell(&cluster, INSERT);
    await_lines(&mut inserts, 20);

    fail(&cluster, cluster.wait_task("mount", |task| task.pid.is_some()));
    let inserts = inserts.finish();
    assert!(!inserts.status.success());
    wait_until("even cached reads to fail", || {
        fs::read(mount.0.join("cached")).is_err_and(|error| error.raw_os_error() == Some(5))
    });
    assert!(fs::write(mount.0.join("new"), "").is_err());

    cluster.wait_task("mount", |task| task.state == TaskHealth::Failed);
    drop(mount);
    check_rows_and_file_system(&cluster, &inserts.stdout);
}

#[test]
fn stop_umount_and_down_each_unmount_and_keep_what_was_never_synced() {
    let cluster = with("volume", "64MiB");
    let mut expected = String::new();
    for way in ["stop", "umount", "busy", "down"] {
        let mount = Mount::new(&cluster);
        let mut file = File::options().create(true).append(true).open(mount.0.join("log")).unwrap();
        file.write_all(way.as_bytes()).unwrap();
        expected += way;
        let still_open = (way == "busy").then_some(file);
        match way {
            "umount" => output(Command::new("umount").arg(&mount.0)).ok(),
            "down" => cluster.ok(&["down"]) + &cluster.ok(&["up", "--detach"]),
            _ => cluster.ok(&["stop", "mount"]),
        };
        assert!(!mount.is_there(), "{way}");
        assert!(still_open.is_none_or(|mut file| file.write_all(b"late").is_err()));
        cluster.wait_task("mount", |task| task.state == TaskHealth::Exited);
    }
    let mount = Mount::new(&cluster);
    assert_eq!(fs::read_to_string(mount.0.join("log")).unwrap(), expected);
}

#[test]
fn mount_refuses_whatever_could_destroy_data() {
    let cluster = with("volume", "64MiB");
    let mount = |name: &str, path: &str| cluster.run(&["volume", "mount", name, path]);
    mapped(&cluster, "printf precious | dd of=file bs=1M seek=63 conv=notrunc status=none").ok();
    mount("data", "mnt").refused("not ext4");
    assert_eq!(
        mapped(&cluster, "tail -c 1M file | head -c 8; fallocate --punch-hole --length 64M file").ok(),
        "precious"
    );

    let _mount = Mount::new(&cluster);
    mount("data", "elsewhere").refused("task mount is using it");
    // ext4 keeps pages in its cache, so another reader would miss writes, and another writer's would be missed.
    cluster.run(&["export", "data"]).refused("task mount has volume data mounted");
    mapped(&cluster, "true").refused("task mount has volume data mounted");
    cluster.ok(&["volume", "create", "small", "--size", "1MiB"]);
    cluster.ok(&["region", "create", "memory", "--size", "64MiB"]);
    mount("small", "mnt").refused("already mounted");
    mount("small", "elsewhere").refused("too small");
    fs::write(cluster.scratch("plain"), "").unwrap();
    mount("small", "plain").refused("is not a folder");
    mount("memory", "elsewhere").refused("it is a region");
    mount("missing", "elsewhere").refused("missing");
    assert!(cluster.status().tasks.iter().all(|task| task.state != TaskHealth::Failed));
}

#[test]
fn a_mapped_file_has_a_fixed_size_and_is_seen_by_its_task_alone() {
    let cluster = with("region", "8KiB");
    fs::write(cluster.scratch("file"), "the host's").unwrap();
    let script = "echo hello > file; stat -c %s file; head -n 1 file; cat file | wc -c
        truncate -s 1 file 2>&- || echo fixed; head -c 9000 /dev/zero 2>&- > file || echo full";
    assert_eq!(mapped(&cluster, script).ok(), "8192\nhello\n8192\nfixed\nfull\n");
    assert_eq!(fs::read_to_string(cluster.scratch("file")).unwrap(), "the host's");

    for (map, complaint) in [("data", "NAME:PATH"), ("data:.", "not a regular file"), ("missing:file", "missing")] {
        let refusal = start_mapped(&cluster, &["--map", map], &["true"]).finish();
        assert_eq!(refusal.status.code(), Some(125));
        refusal.refused(complaint);
    }
}

// both ways: the pager guards mapped files
#[test]
fn a_call_on_a_mapped_file_does_its_job_or_fails() {
    let cluster = with("region", "1TiB");
    let script = r#"echo 'a long line' > file; echo far | dd of=file bs=1G seek=999 conv=notrunc status=none
        echo short > file; head -c 12 file | tr '\0' .; dd if=file bs=1 skip=999G count=3 status=none | tr '\0' .; echo
        for call in 'chmod 666' 'chown 1' 'chgrp 1' 'touch -d yesterday' 'fallocate -l 4096' 'chmod 600' touch 'fallocate -p -l 4096'
        do $call file 2>&- && echo done || echo refused; done | uniq -c"#;
    assert_eq!(mapped(&cluster, script).ok(), "short\n.........\n      5 refused\n      3 done\n");
}

// both ways: the pager guards mapped files
#[test]
fn an_ordinary_user_can_map_a_file() {
    let cluster = Cluster::up();
    cluster.ok(&["credentials", "--tenant", "alice", "--out", "alice.key"]);
    fs::write(cluster.scratch("file"), "").unwrap();
    std::os::unix::fs::chown(cluster.scratch("alice.key"), Some(NOBODY), None).unwrap();
    let alice = |args: &[&str]| output(as_nobody(&cluster, args).env("FATEWIRE_CREDENTIALS", "alice.key"));
    alice(&["region", "create", "data", "--size", "1MiB"]).ok();
    let script = "id -u > file; head -n 1 file";
    let ended = alice(&["run", "--local", "16MiB", "--map", "data:file", "--", "sh", "-ec", script]);
    let may_open = "test -r /dev/fuse && test -w /dev/fuse";
    if output(cluster.program("sh").args(["-c", may_open]).uid(NOBODY).gid(NOBODY)).status.success() {
        assert_eq!(ended.ok(), "65534\n");
    } else {
        // On some machines only root may open `/dev/fuse`. The error must then tell the user what access to ask for.
        assert_eq!(ended.status.code(), Some(125), "{ended:?}");
        ended.refused("let this user open that device");
    }
}

// both ways: the pager guards mapped files
#[test]
fn a_mapped_file_is_never_stale_and_cannot_be_shared_through_mmap() {
    let cluster = with("region", "1MiB");
    // Each side waits for the other's last number, through one descriptor that stays open.
    let rally = "
import mmap, os, sys
fd, side = os.open('file', os.O_RDWR), int(sys.argv[1])
try:
    mmap.mmap(fd, 4096, mmap.MAP_SHARED)
    sys.exit('a shared mmap was allowed')
except OSError:
    pass
for number in range(side, 200, 2):
    while os.pread(fd, 1, 5000)[0] != number:
        pass
    os.pwrite(fd, bytes([number + 1]), 5000)";
    let sides = ["0", "1"].map(|side| start_mapped(&cluster, &["--map", "data:file"], &["python3", "-c", rally, side]));
    for side in sides {
        side.finish().ok();
    }
}

// both ways: the pager guards mapped files
#[test]
fn a_mapped_file_moves_data_to_and_from_memory_that_is_paged_out() {
    let cluster = with("volume", "64MiB");
    // Each of the two buffers is thrice the local cap.
    let script = "head -c 48M /dev/urandom > source; dd if=source of=file bs=48M conv=fsync status=none
        dd if=file of=back bs=48M count=1 status=none; cmp source back";
    mapped(&cluster, script).ok();
}

// both ways: the pager guards mapped files
#[test]
fn a_program_that_is_inside_a_mapped_read_dies_with_its_domain() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "data", "--size", "64MiB", "--fate", "unmirrored", "--on", "r0-mem0"]);
    let script = "while cat file > /dev/null; do echo read; done; echo saw an error";
    let mut reader = start_mapped(&cluster, &["--map", "data:file"], &["sh", "-c", script]);
    await_lines(&mut reader, 2);

    cluster.kill("r0-mem0");
    let reader = reader.finish();
    assert_eq!(reader.status.code(), Some(123), "{reader:?}");
    assert!(reader.stderr.contains("r0-mem0") && !reader.stdout.contains("error"), "{reader:?}");
    assert!(cluster.status().parts.iter().all(|part| part.state == PartHealth::Live || part.name == "r0-mem0"));
}

#[test]
fn the_example_of_three_services_loses_exactly_its_domains() {
    let place = Cluster::unstarted("unused");
    let path = format!("{}:{}", Path::new(FATEWIRE).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/three-fates.sh");
    let story = output(place.program(script).env("PATH", path)).ok();
    assert!(story.contains("region objects was tainted by task compile"), "{story}");
}

// both ways: the pager guards mapped files
#[test]
fn a_page_of_a_mapped_file_stays_whole_where_the_kernel_cuts_a_call() {
    let cluster = with("region", "4MiB");
    let program = crate::tenant::build(&cluster, "whole_pages", &[]);
    // Most of each buffer is remote under this cap.
    assert_eq!(cluster.ok(&["run", "--local", "2MiB", "--map", "data:file", "--", &program, "file"]), "right\n");
}

// both ways: the pager guards mapped files
#[test]
fn an_asynchronous_call_on_a_mapped_file_is_done_right_or_refused() {
    let cluster = with("region", "4MiB");
    let program = crate::tenant::build(&cluster, "asynchronous", &[]);
    let scenes = output(&mut cluster.program(&program)).ok();
    assert!(scenes.lines().count() > 5);
    let play =
        |scene| cluster.run(&["run", "--local", "2MiB", "--map", "data:file", "--", &program, scene, "file", "other"]);
    let wrong: Vec<_> =
        scenes.lines().map(|scene| (scene, play(scene))).filter(|(_, it)| it.stdout != "right\n").collect();
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn an_asynchronous_call_from_outside_the_task_is_done_right_or_refused() {
    let cluster = with("region", "4MiB");
    let program = crate::tenant::build(&cluster, "asynchronous", &[]);
    // The pager does not check the requests of a process outside the task.
    let _task = start_mapped(&cluster, &["--map", "data:file"], &["sh", "-c", "echo $$ > pid; exec sleep 600"]);
    shell(&cluster, "until [ -s pid ]; do sleep 0.05; done").ok();
    let scenes = output(&mut cluster.program(&program)).ok();
    let wanted = ["a_skewed", "many_buffers", "a_later_call", "aligned"];
    let scenes: Vec<_> = scenes.lines().filter(|scene| wanted.iter().any(|start| scene.starts_with(start))).collect();
    assert_eq!(scenes.len(), 8);
    let play = |scene| shell(&cluster, &format!("OUTSIDE=1 {program} {scene} /proc/$(cat pid)/cwd/file other"));
    let wrong: Vec<_> = scenes.iter().map(|scene| (scene, play(scene))).filter(|it| it.1.stdout != "right\n").collect();
    assert!(wrong.is_empty(), "{wrong:#?}");
    let plain = "echo word > /proc/$(cat pid)/cwd/file; head -c 5 /proc/$(cat pid)/cwd/file";
    assert_eq!(shell(&cluster, plain).ok(), "word\n");
}

// both ways: the pager guards mapped files
#[test]
fn a_32_bit_program_keeps_the_pages_of_a_mapped_file_whole() {
    let cluster = with("region", "4MiB");
    let watcher = crate::tenant::build(&cluster, "unseen", &[]);
    let writer =
        crate::tenant::build(&cluster, "i386_pieces", &["-m32", "-static", "-nostdlib", "-fno-stack-protector"]);
    assert_eq!(mapped(&cluster, &format!("{watcher} file {writer}")).ok(), "right\n");
}

// both ways: the pager guards mapped files
#[test]
fn a_call_that_could_tear_a_page_is_refused_if_its_process_forbids_inspection() {
    let cluster = with("region", "4MiB");
    let program = crate::tenant::build(&cluster, "unseen", &[]);
    // Without `CAP_SYS_PTRACE`, a `run` started by root cannot inspect the program any more than an ordinary user's
    // could.
    let run = ["--bounding-set", "-sys_ptrace", FATEWIRE, "run", "--local", "16MiB", "--map", "data:file", "--"];
    assert_eq!(output(cluster.program("setpriv").args(run).args([&program, "file"])).ok(), "right\n");
}

#[test]
fn a_loop_device_reads_and_writes_sectors_of_a_mapped_file() {
    let cluster = with("region", "4MiB");
    let script = "device=$(losetup --find --show file); exec 3< $device; losetup --detach $device
        echo word | dd of=$device bs=512 seek=1 conv=sync oflag=direct status=none
        dd if=$device bs=512 skip=1 count=1 iflag=direct status=none | head -n 1";
    assert_eq!(mapped(&cluster, script).ok(), "word\n");
}

#[test]
fn maps_are_refused_by_name_on_a_kernel_that_does_not_pin_their_buffers() {
    let cluster = with("region", "4MiB");
    let old = |args: &[&str]| output(cluster.program("setarch").args(["--uname-2.6", FATEWIRE]).args(args));
    old(&["run", "--local", "16MiB", "--map", "data:file", "--", "true"]).refused("--map needs Linux 6.9");
    assert!(old(&["doctor"]).stdout.contains("--map needs Linux 6.9"));
}
