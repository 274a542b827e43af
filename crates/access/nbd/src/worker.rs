//! A thread that serves a few connections through one port.

use crate::placement::Placement;
use crate::{Catalog, Pages, Session, Tag};
use fatewire_client::pipelined::{Error, Op, Port};
use fatewire_net::{Interest, now};
use fatewire_wire::control_page::{ControlPage, State};
use fatewire_wire::permit::Permit;
use fatewire_wire::{MapId, Time};
use socket2::Socket;
use std::io::{self, ErrorKind, Read};
use std::sync::atomic::AtomicUsize;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

/// The most connections of one worker.
pub const CONNECTIONS_MAX: usize = 16;

/// How long a client may take to choose an export. Without a limit, idle connections could use up every slot.
const HANDSHAKE_TIME: Duration = Duration::from_secs(30);

/// How long successful replies may wait while the task is held. After that the connection is dropped, because an error
/// reply cannot overtake them in the stream.
const WITHHOLDING_TIME: Duration = Duration::from_secs(30);

/// How long commands in progress may take once the server is stopping.
const CLOSING_TIME: Duration = Duration::from_secs(3);

/// A newly accepted socket, and the permit by which the server counts it among the worker's connections.
pub type Accepted = (Socket, Permit);

struct Connection {
    socket: Socket,
    session: Session,
    interest: Option<Interest>,
    readable: bool,
    /// When to drop the connection: the end of `HANDSHAKE_TIME` or of `WITHHOLDING_TIME`, or never if neither applies.
    drop_at: Time,
}

/// One entry of a worker's table of connections. It stays taken after its connection has closed, until all of that
/// connection's page requests have been answered.
#[derive(Default)]
struct ConnectionSlot {
    connection: Option<Connection>,
    unanswered: usize,
    taken: Option<Permit>,
}

/// Submits one session's page requests to the worker's port, with the index of its slot in each token.
struct Submitter<'a> {
    port: &'a mut Port,
    slot: usize,
    unanswered: &'a mut usize,
}

impl Pages for Submitter<'_> {
    fn submit(&mut self, arrived: Time, tag: Tag, mapping: MapId, op: Op<'_>) -> Result<(), Error> {
        let token = (self.slot as u64) << 48 | u64::from(tag.job) << 32 | u64::from(tag.at);
        self.port.submit_queued(arrived, token, mapping, op).map(|()| *self.unanswered += 1)
    }
}

#[expect(clippy::cast_possible_truncation, reason = "each cast takes one field")]
fn unpack(token: u64) -> (usize, Tag) {
    ((token >> 48) as usize, Tag { job: (token >> 32) as u16, at: token as u32 })
}

/// The worker thread's loop. It serves the connections that come through `accepted`, and returns once that channel has
/// closed and the connections have ended or `CLOSING_TIME` has passed.
pub fn work(
    port: &mut Port,
    control_page: &ControlPage,
    catalog: &Catalog,
    connection_counts: &[AtomicUsize],
    accepted: &Receiver<Accepted>,
) {
    let mut slots: [ConnectionSlot; CONNECTIONS_MAX] = Default::default();
    let mut stop_at = Time::NEVER;
    let mut placement = Placement::new(catalog, connection_counts);
    for turn in 0_usize.. {
        let time = now();
        loop {
            match accepted.try_recv() {
                Ok((socket, permit)) => {
                    let slot = slots.iter_mut().find(|slot| slot.taken.is_none()).expect("the server counts slots");
                    let (session, drop_at) = (Session::default(), time + HANDSHAKE_TIME);
                    slot.connection = Some(Connection { socket, session, interest: None, readable: false, drop_at });
                    slot.taken = Some(permit);
                }
                Err(TryRecvError::Disconnected) => break stop_at = stop_at.min(time + CLOSING_TIME),
                Err(TryRecvError::Empty) => break,
            }
        }

        let mut wake_at = stop_at;
        // The starting index rotates, so that each connection in turn gets the first pick of the port's free request
        // slots.
        for index in (0..CONNECTIONS_MAX).map(|offset| (turn + offset) % CONNECTIONS_MAX) {
            let ConnectionSlot { connection: place, unanswered, taken } = &mut slots[index];
            if let Some(connection) = place {
                if stop_at != Time::NEVER {
                    connection.close();
                }
                let open = connection.turn(control_page, catalog, &mut Submitter { port, slot: index, unanswered });
                if !open.unwrap_or(false) || connection.drop_at <= time {
                    *place = None;
                } else {
                    wake_at = wake_at.min(connection.drop_at);
                }
            }
            if place.is_none() && *unanswered == 0 {
                *taken = None;
            }
        }
        if stop_at != Time::NEVER && (stop_at <= time || slots.iter().all(|slot| slot.taken.is_none())) {
            for connection in slots.iter_mut().filter_map(|slot| slot.connection.as_mut()) {
                connection.session.shut_down();
                let _ = connection.socket.send(connection.session.output());
            }
            return;
        }

        placement.follow(slots.iter().filter_map(|slot| slot.connection.as_ref()?.session.export()));
        port.poll(wake_at, |completion| {
            let (index, tag) = unpack(completion.token);
            slots[index].unanswered -= 1;
            // Errors that mean that the task has failed or ended are skipped here. `Connection::write` fails all of the
            // connection's commands together in its next turn.
            if let Some(connection) = &mut slots[index].connection
                && !matches!(completion.result, Err(Error::Failed(_) | Error::Ended))
            {
                connection.session.answer(tag, completion.result.as_ref().copied());
            }
        });
        for ready in port.take_ready() {
            let slot = usize::try_from(ready.token).ok().and_then(|index| slots[index].connection.as_mut());
            if let Some(connection) = slot {
                connection.readable |= ready.readable;
            }
        }
    }
}

impl Connection {
    /// Starts to end the connection, because the server is stopping.
    fn close(&mut self) {
        self.session.close();
        // Reading once more lets the commands that are still in the socket get an `ESHUTDOWN` reply.
        self.readable = true;
        if self.socket.send(&[]).is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            self.session.drop_output();
        }
    }

    /// Writes to the socket, reads from it and advances the session. Returns false once the connection should close.
    fn turn(&mut self, control_page: &ControlPage, catalog: &Catalog, pages: &mut Submitter<'_>) -> io::Result<bool> {
        self.write(control_page)?;
        if pages.port.waiting().is_some() {
            self.session.read_ahead();
        }
        let room = self.session.room();
        if !room.is_empty() && std::mem::take(&mut self.readable) {
            // The kernel reports a reset only after all earlier input has been read, so an error is treated as end of
            // file.
            if let Some(bytes) = unless_blocked((&self.socket).read(room)).unwrap_or(Some(0)) {
                self.session.received(now(), bytes);
            }
        }
        self.session.advance(catalog, pages);
        while self.write(control_page)? {
            self.session.advance(catalog, pages);
        }
        let withheld = self.session.acknowledges() && control_page.state() != State::Open;
        if self.session.export().is_some() {
            self.drop_at = if withheld { self.drop_at.min(now() + WITHHOLDING_TIME) } else { Time::NEVER };
        }

        let interest = match (self.session.room().is_empty(), self.session.output().is_empty()) {
            (false, true) => Interest::Read,
            (false, false) if !withheld => Interest::ReadWrite,
            // The input buffer is full or the output is withheld. A level-triggered interest would then wake the worker
            // in a busy loop.
            _ => Interest::Changes,
        };
        if self.interest.replace(interest) != Some(interest) {
            pages.port.watch(&self.socket, pages.slot as u64, interest)?;
        }
        Ok(!self.session.is_over())
    }

    /// Sends as much output as the socket accepts, and returns whether any output was consumed.
    ///
    /// The task may have been held or failed since these replies were queued, so its control page is checked again just
    /// before they are sent. A hold withholds only successful replies. Errors still go out, because a hold can last for
    /// as long as the controller has no majority.
    fn write(&mut self, control_page: &ControlPage) -> io::Result<bool> {
        match control_page.state() {
            State::Open | State::Held(_) if self.session.output().is_empty() => return Ok(false),
            State::Held(_) if self.session.acknowledges() => return Ok(false),
            State::Open | State::Held(_) => {
                match unless_blocked(self.socket.send(self.session.output())) {
                    Ok(None) => return Ok(false),
                    Ok(Some(bytes)) => self.session.sent(bytes),
                    Err(_) => self.session.drop_output(),
                }
                return Ok(true);
            }
            State::Failed => self.session.fail(&Error::Failed(control_page.cause()).to_string()),
            State::Ended => self.session.shut_down(),
        }
        self.socket.send(self.session.output())?;
        Err(ErrorKind::ConnectionAborted.into())
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
