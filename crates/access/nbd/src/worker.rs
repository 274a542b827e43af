//! A thread that serves a few connections through one port.

use crate::placement::Placement;
use crate::{Catalog, Pages, Session, Tag};
use fatewire_net::{Interest, now};
use fatewire_port::control_page::{ControlPage, State};
use fatewire_port::{Error, Op, Port};
use fatewire_wire::{MapId, Time};
use socket2::Socket;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

/// The most connections of one worker.
pub const CONNECTIONS_MAX: usize = 16;

/// How long a client may take to choose an export, so that idle strangers cannot use up the connections.
const HANDSHAKE_TIME: Duration = Duration::from_secs(30);

/// How long acknowledgements may wait for a hold to end. No error can pass them, so then their connection is dropped.
const WITHHOLDING_TIME: Duration = Duration::from_secs(30);

/// How long commands in progress may take once the server is stopping.
const CLOSING_TIME: Duration = Duration::from_secs(3);

/// A client's socket, and a token whose count of clones is the worker's count of connections.
pub type Arrival = (Socket, Arc<()>);

struct Connection {
    socket: Socket,
    session: Session,
    interest: Option<Interest>,
    readable: bool,
    /// It is dropped then, unless it has chosen an export and its output is free to leave.
    drop_at: Time,
}

/// A place for a connection. It stays taken after that has gone, until the last of its requests has been answered.
#[derive(Default)]
struct Seat {
    connection: Option<Connection>,
    unanswered: usize,
    taken: Option<Arc<()>>,
}

/// The port, as one seat's session sees it.
struct Submitter<'a> {
    port: &'a mut Port,
    seat: usize,
    unanswered: &'a mut usize,
}

impl Pages for Submitter<'_> {
    fn submit(&mut self, arrived: Time, tag: Tag, mapping: MapId, op: Op<'_>) -> Result<(), Error> {
        let token = (self.seat as u64) << 48 | u64::from(tag.job) << 32 | u64::from(tag.at);
        self.port.submit_queued(arrived, token, mapping, op).map(|()| *self.unanswered += 1)
    }
}

#[expect(clippy::cast_possible_truncation, reason = "each cast takes one field")]
fn unpack(token: u64) -> (usize, Tag) {
    ((token >> 48) as usize, Tag { job: (token >> 32) as u16, at: token as u32 })
}

/// Serves whatever arrives, until the task is over, or `arrivals` has closed and so have the connections.
pub fn work(
    port: &mut Port,
    control_page: &ControlPage,
    catalog: &Catalog,
    crowds: &[AtomicUsize],
    arrivals: &Receiver<Arrival>,
) {
    let mut seats: [Seat; CONNECTIONS_MAX] = Default::default();
    let mut stop_at = Time::NEVER;
    let mut placement = Placement::new(catalog, crowds);
    for turn in 0_usize.. {
        let time = now();
        loop {
            match arrivals.try_recv() {
                Ok((socket, token)) => {
                    let seat = seats.iter_mut().find(|seat| seat.taken.is_none()).expect("the server counts seats");
                    let (session, drop_at) = (Session::default(), time + HANDSHAKE_TIME);
                    seat.connection = Some(Connection { socket, session, interest: None, readable: false, drop_at });
                    seat.taken = Some(token);
                }
                Err(TryRecvError::Disconnected) => break stop_at = stop_at.min(time + CLOSING_TIME),
                Err(TryRecvError::Empty) => break,
            }
        }

        let mut wake_at = stop_at;
        // Each connection in turn gets the first pick of the port's free slots.
        for index in (0..CONNECTIONS_MAX).map(|offset| (turn + offset) % CONNECTIONS_MAX) {
            let Seat { connection: place, unanswered, taken } = &mut seats[index];
            if let Some(connection) = place {
                if stop_at != Time::NEVER {
                    connection.close();
                }
                let open = connection.turn(control_page, catalog, &mut Submitter { port, seat: index, unanswered });
                if !open.unwrap_or(false) || connection.drop_at <= time {
                    *place = None;
                } else {
                    wake_at = wake_at.min(connection.drop_at);
                }
            }
            taken.take_if(|_| place.is_none() && *unanswered == 0);
        }
        if stop_at != Time::NEVER && (stop_at <= time || seats.iter().all(|seat| seat.taken.is_none())) {
            for connection in seats.iter_mut().filter_map(|seat| seat.connection.as_mut()) {
                connection.session.shut_down();
                let _ = connection.socket.send(connection.session.output());
            }
            return;
        }

        placement.follow(seats.iter().filter_map(|seat| seat.connection.as_ref()?.session.export()));
        port.poll(wake_at, |completion| {
            let (index, tag) = unpack(completion.token);
            seats[index].unanswered -= 1;
            // A task that is over fails all its commands at once, in the connection's next turn.
            if let Some(connection) = &mut seats[index].connection
                && !matches!(completion.result, Err(Error::Failed(_) | Error::Ended))
            {
                connection.session.answer(tag, completion.result.as_ref().copied());
            }
        });
        for ready in port.take_ready() {
            let seat = usize::try_from(ready.token).ok().and_then(|index| seats[index].connection.as_mut());
            seat.into_iter().for_each(|connection| connection.readable |= ready.readable);
        }
    }
}

impl Connection {
    /// Starts to end the connection, because the server is stopping.
    fn close(&mut self) {
        self.session.close();
        // Commands that wait in the socket get an answer too.
        self.readable = true;
        if self.socket.send(&[]).is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            self.session.drop_output();
        }
    }

    /// Moves bytes both ways, and says whether the connection goes on.
    fn turn(&mut self, control_page: &ControlPage, catalog: &Catalog, pages: &mut Submitter<'_>) -> io::Result<bool> {
        self.write(control_page)?;
        if pages.port.waiting().is_some() {
            self.session.read_ahead();
        }
        let room = self.session.room();
        if !room.is_empty() && std::mem::take(&mut self.readable) {
            // The kernel reports a reset only after all the input, so an error is the input's end.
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
            // Input that cannot be taken, or room that cannot be used, would otherwise be reported without end.
            _ => Interest::Changes,
        };
        if self.interest.replace(interest) != Some(interest) {
            pages.port.watch(&self.socket, pages.seat as u64, interest)?;
        }
        Ok(!self.session.is_over())
    }

    /// Sends what the socket takes, and says whether any output has gone.
    ///
    /// Replies may have waited here since the port checked the control page, so it is checked again just before they leave.
    /// A hold stops only acknowledgements: it may last for as long as the controller has no majority.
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
