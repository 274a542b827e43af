//! A thread that serves a few connections through one port.

use crate::barrier::Entry;
use crate::connection::{Connection, Server, unpack};
use crate::placement::Placement;
use fatewire_client::pipelined::Port;
use fatewire_net::now;
use fatewire_wire::Time;
use fatewire_wire::permit::Permit;
use socket2::Socket;
use std::sync::atomic::AtomicUsize;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

/// The most connections of one worker.
pub const CONNECTIONS_MAX: usize = 16;

/// How long commands in progress may take once the server is stopping. Those of a client that has disconnected have no such limit,
/// since it could not learn of their failure.
const CLOSING_TIME: Duration = Duration::from_secs(3);

/// A newly accepted socket, its entry in the barrier, and the permit by which the server counts it among the worker's
/// connections.
pub type Accepted = (Socket, Entry, Permit);

/// The worker thread's loop. It serves the connections that come through `accepted`, and returns once that channel has
/// closed and the connections have ended or `CLOSING_TIME` has passed.
pub fn work(port: &mut Port, server: &Server<'_>, connection_counts: &[AtomicUsize], accepted: &Receiver<Accepted>) {
    let mut slots: [Option<(Connection, Permit)>; CONNECTIONS_MAX] = Default::default();
    let mut stop_at = Time::NEVER;
    let mut placement = Placement::new(server.catalog, connection_counts);
    for turn in 0_usize.. {
        let time = now();
        loop {
            match accepted.try_recv() {
                Ok((socket, entry, permit)) => {
                    let index = slots.iter().position(Option::is_none).expect("the server counts slots");
                    slots[index] = Some((Connection::new(time, socket, entry, index), permit));
                }
                Err(TryRecvError::Disconnected) => break stop_at = stop_at.min(time + CLOSING_TIME),
                Err(TryRecvError::Empty) => break,
            }
        }

        let is_overdue = stop_at <= time;
        let mut wake_at = if is_overdue { Time::NEVER } else { stop_at };
        // The starting index rotates, so that each connection in turn gets the first pick of the port's free request
        // slots.
        for index in (0..CONNECTIONS_MAX).map(|offset| (turn + offset) % CONNECTIONS_MAX) {
            let Some((connection, _)) = &mut slots[index] else { continue };
            if stop_at != Time::NEVER {
                connection.close();
            }
            if is_overdue && !connection.has_disconnected() {
                connection.shut_down();
            }
            match connection.turn(time, server, port) {
                Some(next) => wake_at = wake_at.min(next),
                None => slots[index] = None,
            }
        }
        if stop_at != Time::NEVER && slots.iter().flatten().all(|(it, _)| is_overdue && !it.has_disconnected()) {
            return;
        }

        placement.follow(slots.iter().flatten().filter_map(|(connection, _)| connection.export()));
        port.poll(wake_at, |completion| {
            let (index, tag) = unpack(completion.token);
            let (connection, _) = slots[index].as_mut().expect("a connection outlives its requests");
            connection.answer(tag, &completion, server);
        });
        for ready in port.take_ready() {
            if let Some((connection, _)) = usize::try_from(ready.token).ok().and_then(|index| slots[index].as_mut()) {
                connection.readable |= ready.readable;
            }
        }
    }
}
