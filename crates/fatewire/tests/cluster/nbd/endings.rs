//! What happens to commands when a client or its export goes away.

use super::*;
use fatewire_nbd_client::{DISC, WRITE, header};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

const ESHUTDOWN: u32 = 108;

/// A connection in its transmission phase, with simple replies.
fn connect(cluster: &Cluster) -> UnixStream {
    fatewire_nbd_client::connect(&cluster.scratch("socket"), "data").unwrap()
}

/// A command for one page, whose number is also its cookie.
fn command(kind: u16, page: u64, payload: &[u8]) -> Vec<u8> {
    [&header(kind, 0, page, page * 4096, u32::try_from(payload.len()).unwrap()), payload].concat()
}

fn export_on_socket(cluster: &Cluster) -> String {
    export(cluster, "volume", "64MiB", &["--socket", cluster.scratch("socket").to_str().unwrap()])
}

#[test]
fn every_write_before_a_disconnect_is_applied_though_the_client_closes_at_once() {
    let cluster = Cluster::up();
    let uri = export_on_socket(&cluster);
    for (round, bytes) in [(1, 4096), (2, 16), (3, 512)] {
        let writes = (0..2000).flat_map(|page| command(WRITE, page, &vec![round; bytes]));
        connect(&cluster).write_all(&writes.chain(command(DISC, 0, &[])).collect::<Vec<_>>()).unwrap();
        let script = format!("assert h.pread(2000 * 4096, 0)[::4096] == bytes([{round}]) * 2000");
        wait_until("every write", || output(&mut nbdsh(&cluster, &uri, &script)).status.success());
    }
}

#[test]
fn commands_that_a_stop_cuts_short_get_eshutdown() {
    let cluster = Cluster::up();
    export_on_socket(&cluster);
    let (mut busy, mut idle) = (connect(&cluster), connect(&cluster));
    // A write that lacks the end of its payload stays in progress.
    let unfinished = command(WRITE, 1, &[1; 4096]);
    busy.write_all(&[command(WRITE, 0, &[1]), unfinished[..100].to_vec()].concat()).unwrap();
    let reply = |mut socket: &UnixStream| {
        let mut reply = [0; 16];
        socket.read_exact(&mut reply).unwrap();
        (u32::from_be_bytes(reply[4..8].try_into().unwrap()), u64::from_be_bytes(reply[8..].try_into().unwrap()))
    };
    assert_eq!(reply(&busy), (0, 0));
    let stop = cluster.spawn(&["stop", "nbd"]);
    assert_eq!(idle.read(&mut [0]).unwrap(), 0);
    assert_eq!(reply(&busy), (ESHUTDOWN, 1));
    stop.finish().ok();
}
