//! Exports, as real NBD clients use them.

mod endings;

use crate::harness::{Background, Cluster, Output, output, signal, wait_until};
use fatewire_control_state::status::{PartHealth, Role, TaskHealth};
use rand::prelude::*;
use rustix::process::Signal;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::{Command, Stdio};

fn tool(cluster: &Cluster, line: &[&str]) -> Output {
    output(cluster.program(line[0]).args(&line[1..]))
}

/// libnbd's shell, running a Python script in which `h` is connected to `uri`.
fn nbdsh(cluster: &Cluster, uri: &str, script: &str) -> Command {
    let mut command = cluster.program("nbdsh");
    // `nbdsh` runs the first `python3` on the path, and only the system's own Python has the `nbd` module.
    command.env("PATH", "/usr/bin:/bin").args(["--base-allocation", "-u", uri, "-c", script]);
    command
}

fn export(cluster: &Cluster, kind: &str, size: &str, more: &[&str]) -> String {
    cluster.ok(&[kind, "create", "data", "--size", size]);
    cluster.ok(&[&["export", "data", "--name", "nbd"], more].concat()).trim().to_owned()
}

#[test]
fn images_survive_qemu_and_nbdcopy_and_stay_sparse() {
    let cluster = Cluster::up();
    cluster.ok(&["volume", "create", "first", "--size", "200MiB"]);
    cluster.ok(&["region", "create", "second", "--size", "200MiB"]);
    let printed = cluster.ok(&["export", "first", "second"]);
    let [first, second] = printed.lines().collect::<Vec<_>>()[..] else { panic!("a URI a line: {printed}") };

    let (image, mut random) = (std::fs::File::create(cluster.scratch("image")).unwrap(), StdRng::seed_from_u64(1));
    image.set_len(200 << 20).unwrap();
    for _ in 0..40 {
        let mut data = vec![0; random.random_range(1..300_000)];
        random.fill(&mut data[..]);
        image.write_all_at(&data, random.random_range(0..199 << 20)).unwrap();
    }
    tool(&cluster, &["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "image", first]).ok();
    tool(&cluster, &["nbdcopy", "--flush", "--connections=4", "--threads=4", first, second]).ok();
    let compare = |uri| tool(&cluster, &["qemu-img", "compare", "-f", "raw", "-F", "raw", "image", uri]);
    for uri in [first, second] {
        compare(uri).ok();
        let totals = tool(&cluster, &["nbdinfo", "--map", "--totals", uri]).ok();
        let data: u64 = totals
            .lines()
            .find(|line| line.ends_with("data"))
            .unwrap()
            .split_whitespace()
            .next()
            .unwrap()
            .parse()
            .unwrap();
        assert!((1 << 20..20 << 20).contains(&data), "{totals}");
    }
    image.write_all_at(b"now it differs", 100 << 20).unwrap();
    assert_eq!(compare(second).status.code(), Some(1));
}

#[test]
fn libnbd_gets_what_the_protocol_promises() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "volume", "40GiB", &[]);
    let script = "
import os
assert h.can_flush() and h.can_fua() and h.can_trim() and h.can_zero() and h.can_multi_conn() and h.can_fast_zero()
other = nbd.NBD()
other.set_request_structured_replies(False)
other.connect_uri(h.get_uri())

# The largest write there is, unaligned, across the end of an extent, and seen through another connection.
at, data = (16 << 30) - 5000, bytearray(os.urandom(32 << 20))
h.pwrite(data, at, nbd.CMD_FLAG_FUA)
assert other.pread(len(data), at) == data
h.zero(20000, at + 1)
h.trim(8192, at + 5000 + 65536)
other.flush()
data[1:20001], data[70536:78728] = bytes(20000), bytes(8192)
assert h.pread(len(data), at) == data and h.pread(1, h.get_size() - 1) == bytes(1)

extents = []
h.block_status(1 << 20, 16 << 30, lambda context, offset, entries, error: extents.extend(entries))
assert extents == [12288, 3, 53248, 0, 8192, 3, 974848, 0], extents

h.set_strict_mode(0)
for call, errno in [(lambda: h.pread(2, h.get_size() - 1), 'EINVAL'), (lambda: h.pwrite(b'xy', h.get_size() - 1), 'ENOSPC')]:
    try:
        call()
        assert False, errno
    except nbd.Error as error:
        assert error.errno == errno, error
assert h.pread(1, at) == data[:1]
";
    output(&mut nbdsh(&cluster, &uri, script)).ok();
}

#[test]
fn fio_verifies_every_block_while_a_blade_and_the_switch_die() {
    let cluster = Cluster::up();
    let uri = format!("--uri={}", export(&cluster, "region", "64MiB", &[]));
    let mut fio = cluster.program("fio");
    fio.args(["--name=check", "--ioengine=nbd", &uri, "--rw=randwrite", "--bsrange=512-64k", "--iodepth=32"]);
    fio.args([
        "--thread",
        "--numjobs=4",
        "--size=16M",
        "--offset_increment=16M",
        "--verify=crc32c",
        "--verify_backlog=256",
    ]);
    let mut fio = Background::spawn(fio.args(["--verify_fatal=1", "--time_based", "--runtime=1000"]));

    let blade = cluster.status().regions[0].blades[0].clone();
    wait_until("fio to write", || cluster.part(&blade).operations > 1000);
    cluster.kill(&blade);
    let switch = cluster.with_role(Role::Active).name;
    cluster.kill(&switch);
    cluster.wait_part(&switch, PartHealth::Dead);
    // The new switch counts from zero. This many page operations write and verify the region several times over.
    let operations = || cluster.status().parts.iter().map(|part| part.operations).sum::<u64>();
    wait_until("fio to carry on", || !fio.is_running() || operations() > 200_000);
    assert!(fio.is_running(), "fio gave up: {}{}", fio.stdout(), fio.stderr());
    signal(fio.pid(), Signal::INT);
    let ended = fio.finish();
    assert!(ended.stdout.matches("err= 0").count() == 4 && ended.stdout.contains("READ:"), "{ended:?}");
}

#[test]
fn a_notice_fails_pending_requests_and_closes_connections() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "region", "1MiB", &["--fate", "process"]);
    let script = "
import sys
h.pwrite(b'touched', 0)
print('ready', flush=True)
sys.stdin.read()
try:
    h.pwrite(b'pending', 0)
    assert False, 'acknowledged'
except nbd.Error as error:
    assert error.errno == 'EIO', error
try:
    h.pread(1, 0)
    assert False, 'answered'
except nbd.Error:
    assert h.aio_is_dead() or h.aio_is_closed()
";
    let client = Background::spawn(nbdsh(&cluster, &uri, script).stdin(Stdio::piped()));
    wait_until("the client to write", || client.stdout().contains("ready"));
    // The write waits for the paused blade until its silence counts as death.
    cluster.pause(&cluster.status().regions[0].blades[0]);
    client.finish().ok();
    cluster.wait_task("nbd", |task| task.state == TaskHealth::Failed);
    wait_until("the socket to go", || !std::path::Path::new(uri.split_once("socket=").unwrap().1).exists());
}

#[test]
fn an_export_that_stays_held_still_greets_clients_and_fails_their_commands_by_the_deadline() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "region", "1MiB", &["--fate", "complete"]);
    output(&mut nbdsh(&cluster, &uri, "h.pwrite(b'touched', 0)")).ok();
    let blade = cluster.status().regions[0].blades[0].clone();
    cluster.kill_all(&["ctl0", "ctl1"]);
    cluster.kill(&blade);
    cluster.wait_task("nbd", |task| task.waiting.as_ref().is_some_and(|why| why.contains("held")));
    let script = "
try:
    h.pread(1, 0)
    assert False, 'answered'
except nbd.Error as error:
    assert error.errno == 'EIO' and h.aio_is_ready(), error
";
    output(&mut nbdsh(&cluster, &uri, script)).ok();
}

#[test]
fn a_connection_whose_acknowledgement_a_hold_has_caught_is_closed_and_never_gets_it() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "region", "32MiB", &["--fate", "complete"]);
    // The reply is longer than the socket holds, and the client reads none of it until the task is held.
    let script = "
import select, sys
cookie = h.aio_pread(nbd.Buffer(32 << 20), 0)
select.select([h.aio_get_fd()], [], [])
print('ready', flush=True)
sys.stdin.read()
try:
    while not h.aio_command_completed(cookie):
        h.poll(-1)
    assert False, 'answered'
except nbd.Error:
    assert not h.aio_is_ready()
";
    let client = Background::spawn(nbdsh(&cluster, &uri, script).stdin(Stdio::piped()));
    wait_until("the reply to begin", || client.stdout().contains("ready"));
    let blade = cluster.status().regions[0].blades[0].clone();
    cluster.kill_all(&["ctl0", "ctl1"]);
    cluster.kill(&blade);
    cluster.wait_task("nbd", |task| task.waiting.as_ref().is_some_and(|why| why.contains("held")));
    client.finish().ok();
}

#[test]
fn commands_behind_a_full_port_fail_together_with_those_that_fill_it() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "region", "16MiB", &[]);
    cluster.kill_all(&["ctl0", "ctl1"]);
    cluster.kill_all(&cluster.parts(fatewire_wire::view::PartKind::Switch));
    // Each command fills all of the port's slots. If each one's deadline started only when it got the port, they would
    // take twelve deadlines in all.
    let script = "
import time
failed = []
def note(error):
    assert error.value == 5
    failed.append(time.monotonic())
    return 1
for nth in range(6):
    h.aio_pread(nbd.Buffer(1 << 20), nth << 20, completion=note)
    h.aio_pwrite(bytes(1 << 20), nth << 20, completion=note)
while len(failed) < 12:
    h.poll(1000)
    assert not failed or time.monotonic() < failed[0] + 15, f'only {len(failed)} have failed'
";
    output(&mut nbdsh(&cluster, &uri, script)).ok();
}

#[test]
fn a_stop_or_a_signal_ends_an_export_cleanly() {
    let cluster = Cluster::up();
    cluster.ok(&["volume", "create", "data", "--size", "1MiB"]);
    let socket = cluster.scratch("odd name & more");
    for name in ["stopped", "signalled"] {
        let uri = cluster.ok(&["export", "data", "--name", name, "--socket", "odd name & more"]);
        assert_eq!(socket.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        cluster.run(&["export", "data", "--socket", "odd name & more"]).refused("--socket");
        let idle = Background::spawn(&mut nbdsh(&cluster, uri.trim(), "print('in', flush=True); h.poll(-1)"));
        wait_until("the client to connect", || idle.stdout().contains("in"));
        match name {
            "stopped" => drop(cluster.ok(&["stop", name])),
            _ => signal(cluster.wait_task(name, |task| task.pid.is_some()).pid.unwrap(), Signal::TERM),
        }
        assert_eq!(cluster.wait_task(name, |task| task.state != TaskHealth::Running).exit_status, Some(0));
        idle.finish();
        wait_until("the socket to go", || !socket.exists());
    }
    cluster.run(&["export", "absent"]).refused("absent");
}

#[test]
fn over_tcp_only_the_printed_uri_works() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "region", "1MiB", &["--listen", "127.0.0.1:0"]);
    assert_eq!(tool(&cluster, &["nbdinfo", "--size", &uri]).ok().trim(), "1048576");
    let server = uri.rsplit_once('/').unwrap().0;
    for args in [["--size", &format!("{server}/data")], ["--size", server], ["--list", server]] {
        assert!(!tool(&cluster, &[&["nbdinfo"], &args[..]].concat()).status.success(), "{args:?}");
    }
}

#[test]
fn more_connections_than_ports_are_all_served() {
    let cluster = Cluster::up();
    let uri = export(&cluster, "region", "1MiB", &[]);
    let script = "
handles = [nbd.NBD() for _ in range(200)]
for index, handle in enumerate(handles):
    handle.connect_uri(h.get_uri())
    handle.pwrite(bytes([index]), index)
assert all(handle.pread(200, 0) == bytes(range(200)) for handle in handles)
";
    output(&mut nbdsh(&cluster, &uri, script)).ok();
}
