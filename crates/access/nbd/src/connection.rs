//! One client's socket, and the session that runs on it.

use crate::barrier::{Barrier, Entry, Standing};
use crate::claims::Claims;
use crate::outage::Outages;
use crate::witness::{Wait, Witness};
use crate::{Catalog, Claim, Pages, Session, Tag};
use fatewire_client::pipelined::{Completion, Error, Op, Port};
use fatewire_net::{Interest, now};
use fatewire_wire::control_page::{ControlPage, State};
use fatewire_wire::{MapId, Time};
use socket2::Socket;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// How long a client may take to choose an export. Without a limit, idle connections could use up every slot.
const HANDSHAKE_TIME: Duration = Duration::from_secs(30);

/// How long successful replies may wait while the task is held. After that the connection is dropped, because an error
/// reply cannot overtake them in the stream.
const WITHHOLDING_TIME: Duration = Duration::from_secs(30);

/// How long a client that has hung up may leave replies unread. They are then dropped, because its remaining commands
/// wait behind them, and every other client's writes behind those.
const LINGER_TIME: Duration = Duration::from_secs(10);

/// Over TCP, a hang-up queues behind the input for which there is no room. So a connection whose input is full is
/// suspected once the rack has not answered it for this long.
const SUSPECT_AFTER: Duration = Duration::from_millis(50);

/// How long a connection stays suspected after its next reply, to which a closed socket responds with a reset.
const RESET_TIME: Duration = Duration::from_millis(100);

/// How often a request that waits at the barrier is tried again.
const BARRIER_POLL: Duration = Duration::from_millis(1);

/// How many bytes are sent ahead of a reply, one at a time. Linux delays its acknowledgement of one short segment, but not of two.
const PROBE_BYTES: usize = 2;

const DEAF: &str = "the client can no longer be sent a reply";

/// What the connections of a server share.
#[derive(Clone, Copy)]
pub struct Server<'a> {
    pub control_page: &'a ControlPage,
    pub catalog: &'a Catalog,
    pub barrier: &'a Barrier,
    /// Those of each region, by [`Entry::region`].
    pub claims: &'a [Claims],
    /// Whether a command of a client that had disconnected has failed during the stop.
    pub has_dropped: &'a AtomicBool,
    /// The deadline of page requests.
    pub deadline: Option<Duration>,
}

/// A connection. It outlives its session until all its page requests have been answered, and bars other connections'
/// writes meanwhile.
pub struct Connection {
    socket: Socket,
    /// It is `None` on a Unix socket.
    outages: Option<Outages>,
    /// So is this.
    witness: Option<Witness>,
    entry: Entry,
    /// Whether it is on the barrier's list.
    is_listed: bool,
    /// Whether the server is stopping.
    is_closing: bool,
    /// The connection's index in its worker's table, which is part of each token.
    index: usize,
    session: Session,
    has_ended: bool,
    interest: Option<Interest>,
    pub readable: bool,
    /// When to drop the connection: the end of `HANDSHAKE_TIME` or of `WITHHOLDING_TIME`, or never if neither applies.
    drop_at: Time,
    unanswered: usize,
    /// When a request was last answered, or none was in progress.
    answered_at: Time,
    /// When a reply last went out, or the input ended if that is later.
    sent_at: Time,
    suspected_until: Option<Time>,
    /// When the barrier first stopped a request, if it has let none through since.
    barred_since: Option<Time>,
    /// Whether the client has given its commands up. This is known once its input has ended.
    is_abandoned: Option<bool>,
    /// The switch's word that the task has failed. The control page lacks it while the processor blade is stalled.
    fence: Option<Error>,
}

/// Submits one session's page requests to the worker's port, for one turn.
struct Submitter<'a> {
    server: &'a Server<'a>,
    port: &'a mut Port,
    socket: &'a Socket,
    witness: Option<&'a mut Witness>,
    entry: Entry,
    index: usize,
    is_abandoned: Option<bool>,
    /// Whether the input may be what the client's kernel still had to send when the client gave up.
    may_be_stale: bool,
    standing: Option<Standing>,
    submitted: usize,
    is_barred: bool,
    /// Whether the client can no longer be sent anything.
    is_deaf: bool,
    /// Whether the port has refused a request for good.
    has_failed: bool,
    wait: Option<Wait>,
    barred_since: Option<Time>,
}

impl Pages for Submitter<'_> {
    fn attach(&mut self, export: &fatewire_client::Attachment) {
        self.entry = self.entry.choosing(self.server.catalog, export.region);
        let _ = self.port.attach(export);
    }

    fn claim(&mut self, arrived: Time, bytes: Range<u64>, is_whole: bool) -> Result<Claim, Error> {
        let claim = self.try_claim(arrived, bytes, is_whole);
        if claim.as_ref().is_err_and(|error| !matches!(error, Error::Full)) {
            self.witness.iter_mut().for_each(|witness| witness.withdraw());
        }
        claim
    }

    fn submit(&mut self, arrived: Time, tag: Tag, mapping: MapId, op: Op<'_>) -> Result<(), Error> {
        match op {
            // Other connections may be waiting for a write that has its claim, so it no longer waits for them.
            Op::Write { .. } | Op::Discard { .. } => self.check_own_writes(arrived)?,
            Op::Read { .. } | Op::Probe { .. } if self.is_deaf => return Err(Error::Invalid(DEAF.into())),
            _ if !self.standing().may_read => return Err(self.bar(arrived)),
            _ => {}
        }
        self.barred_since = None;
        let token = (self.index as u64) << 48 | u64::from(tag.job) << 32 | u64::from(tag.at);
        let submitted = self.port.submit_queued(arrived, token, mapping, op);
        self.has_failed |= submitted.as_ref().is_err_and(|error| !matches!(error, Error::Full));
        submitted.map(|()| self.submitted += 1)
    }
}

impl Submitter<'_> {
    fn standing(&mut self) -> Standing {
        *self.standing.get_or_insert_with(|| self.server.barrier.standing(self.entry))
    }

    /// The error that makes a request wait, or that fails it once it has waited for too long.
    fn bar(&mut self, arrived: Time) -> Error {
        let since = arrived.max(*self.barred_since.get_or_insert_with(now));
        // A client that has disconnected could not learn of the failure.
        if self.is_abandoned != Some(false) && self.server.deadline.is_some_and(|it| now().since(since) >= it) {
            return Error::TimedOut("the writes of a closed or stalled connection must end first".into());
        }
        self.is_barred = true;
        Error::Full
    }

    /// Fails if the client has given its writes up, or may have.
    fn check_own_writes(&mut self, arrived: Time) -> Result<(), Error> {
        let is_abandoned = self.is_abandoned;
        match is_abandoned {
            Some(true) => Err(Error::Invalid("the client hung up without NBD_CMD_DISC".into())),
            // After a hang-up, the next turn reads the rest of the input, which tells whether to go on.
            None if self.standing().has_hung_up || self.may_be_stale => Err(self.bar(arrived)),
            _ => Ok(()),
        }
    }

    fn try_claim(&mut self, arrived: Time, bytes: Range<u64>, is_whole: bool) -> Result<Claim, Error> {
        self.check_own_writes(arrived)?;
        let (standing, is_queued) = (self.standing(), self.witness.as_ref().is_some_and(|it| it.is_queued()));
        let is_free = standing.may_read && standing.may_write;
        if !is_free && (!is_queued || self.is_abandoned.is_some()) {
            return Err(self.bar(arrived));
        }
        let Some(witness) = &mut self.witness else { return Ok(Claim { end: bytes.end, hold: None }) };
        let (claims, number) = (&self.server.claims[self.entry.region()], self.entry.number());
        if self.is_abandoned.is_some() {
            // The barrier keeps the others out now.
            witness.withdraw();
            return Ok(Claim { end: bytes.end, hold: Some(claims.claim(number, bytes, arrived).hold) });
        }
        witness.ask(now(), (self.socket, number), claims, (bytes, arrived, is_whole)).map_err(|wait| {
            self.wait = self.wait.filter(|it| *it == Wait::Probe).or(Some(wait));
            if wait == Wait::Payload { Error::Full } else { self.bar(arrived) }
        })
    }
}

/// Splits a token into the index of its connection, and its tag.
#[expect(clippy::cast_possible_truncation, reason = "each cast takes one field")]
pub fn unpack(token: u64) -> (usize, Tag) {
    ((token >> 48) as usize, Tag { job: (token >> 32) as u16, at: token as u32 })
}

impl Connection {
    pub fn new(now: Time, socket: Socket, entry: Entry, index: usize) -> Self {
        let is_tcp = socket.local_addr().is_ok_and(|address| address.as_socket().is_some());
        Self {
            outages: is_tcp.then(|| Outages::new(now)),
            witness: is_tcp.then(Witness::default),
            is_listed: true,
            is_closing: false,
            socket,
            entry,
            index,
            session: Session::default(),
            has_ended: false,
            interest: None,
            readable: false,
            drop_at: now + HANDSHAKE_TIME,
            unanswered: 0,
            answered_at: now,
            sent_at: now,
            suspected_until: None,
            barred_since: None,
            is_abandoned: None,
            fence: None,
        }
    }

    pub fn export(&self) -> Option<usize> {
        self.session.export()
    }

    /// Takes the answer to a page request.
    pub fn answer(&mut self, tag: Tag, completion: &Completion<'_>, server: &Server<'_>) {
        self.note_failure(completion.result.is_err(), server);
        self.unanswered -= 1;
        self.answered_at = completion.at;
        match &completion.result {
            // `write` fails all of the connection's commands together in the next turn.
            Err(error @ (Error::Failed(_) | Error::Ended)) => self.fence = Some(error.clone()),
            result => self.session.answer(tag, result.as_ref().copied()),
        }
    }

    fn note_failure(&self, has_failed: bool, server: &Server<'_>) {
        if has_failed && self.is_closing && self.has_disconnected() {
            server.has_dropped.store(true, Relaxed);
        }
    }

    /// Whether its client has left in good order, and relies on its commands being carried out.
    pub fn has_disconnected(&self) -> bool {
        self.is_abandoned == Some(false) && !self.has_ended
    }

    /// Starts to end the connection, because the server is stopping.
    pub fn close(&mut self) {
        self.is_closing = true;
        self.session.close();
        // Reading once more lets the commands that are still in the socket get an `ESHUTDOWN` reply.
        self.readable = true;
        if self.socket.send(&[]).is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            self.session.drop_output();
        }
    }

    /// Has the next turn end the commands that remain when the server stops.
    pub fn shut_down(&mut self) {
        self.session.shut_down();
        self.drop_at = Time::default();
    }

    /// Does what can be done now. Returns when to call again at the latest, or `None` once the connection may be dropped.
    pub fn turn(&mut self, time: Time, server: &Server<'_>, port: &mut Port) -> Option<Time> {
        if !self.has_ended {
            match self.exchange(time, server, port) {
                Ok(next) if !self.session.is_over() && time < self.drop_at => return Some(next.min(self.drop_at)),
                _ => self.has_ended = true,
            }
            self.session.shut_down();
            self.witness = None;
            port.abandon(|token| unpack(token).0 == self.index);
            // Neither call can fail in a way that matters. The shutdown makes the barrier count this as a hang-up.
            let _ = (port.unwatch(&self.socket), self.socket.shutdown(Shutdown::Both));
        }
        (self.unanswered > 0).then_some(Time::NEVER)
    }

    /// Writes to the socket, reads from it and advances the session. Returns when to call again at the latest.
    fn exchange(&mut self, time: Time, server: &Server<'_>, port: &mut Port) -> io::Result<Time> {
        self.write(time, server.control_page)?;
        let standing = self.read(server.barrier, port);
        let (may_be_stale, next_look) = match &mut self.outages {
            Some(outages) => outages.review(now(), || fatewire_sys::tcp::silence(&self.socket))?,
            None => (false, Time::NEVER),
        };
        let (index, is_abandoned) = (self.index, self.is_abandoned);
        if self.unanswered == 0 {
            self.answered_at = time;
        }
        let (mut standing, mut is_barred) = (standing, false);
        loop {
            let mut pages = Submitter {
                server,
                port,
                socket: &self.socket,
                witness: self.witness.as_mut(),
                entry: self.entry,
                index,
                is_abandoned,
                may_be_stale,
                standing,
                submitted: 0,
                is_barred,
                is_deaf: self.session.has_output_ended(),
                has_failed: false,
                wait: None,
                barred_since: self.barred_since,
            };
            self.session.advance(server.catalog, &mut pages);
            let Submitter { entry, submitted, has_failed, wait, .. } = pages;
            (standing, is_barred, self.barred_since) = (pages.standing, pages.is_barred, pages.barred_since);
            self.unanswered += submitted;
            self.note_failure(has_failed, server);
            match wait {
                Some(Wait::Payload) => self.session.read_payload(),
                Some(Wait::Probe) => self.probe(),
                Some(Wait::Others) | None => {}
            }
            if std::mem::replace(&mut self.entry, entry) != entry {
                server.barrier.update(&self.socket, entry, false)?;
            }
            if !self.write(time, server.control_page)? {
                break;
            }
        }
        let mut next = if is_barred { time + BARRIER_POLL } else { next_look };
        if self.is_listed && self.is_abandoned.is_some() && self.export().is_some() && !self.session.may_write() {
            server.barrier.remove(&self.socket)?;
            self.is_listed = false;
        }
        self.readable |= standing.is_some_and(|standing| standing.has_hung_up);
        if is_barred && time.since(self.sent_at) >= RESET_TIME {
            self.session.read_ahead();
        }
        let withheld = self.session.acknowledges() && server.control_page.state() != State::Open;
        if self.session.export().is_some() {
            self.drop_at = if withheld { self.drop_at.min(now() + WITHHOLDING_TIME) } else { Time::NEVER };
        }
        if self.session.has_input_ended() && !self.session.output().is_empty() && !withheld {
            next = next.min(self.sent_at + LINGER_TIME);
        }

        let interest = match (self.session.room().is_empty(), self.session.output().is_empty()) {
            (false, true) => Interest::Read,
            (false, false) if !withheld => Interest::ReadWrite,
            // The input buffer is full or the output is withheld. A level-triggered interest would then wake the worker
            // in a busy loop.
            _ => Interest::Changes,
        };
        if self.interest.replace(interest) != Some(interest) {
            port.watch(&self.socket, self.index as u64, interest)?;
        }
        Ok(if self.is_listed { next.min(self.review_suspicion(time, server.barrier)?) } else { next })
    }

    /// Sends the client something to acknowledge, unless a reply is about to go anyway.
    fn probe(&mut self) {
        for _ in 0..PROBE_BYTES {
            self.session.send_ahead(|byte| send(&self.socket, &mut self.witness, &[byte]).is_ok());
        }
    }

    /// Reads what the session has room for, or everything if the client has hung up. Returns the connection's standing
    /// if it was looked up after the last read.
    fn read(&mut self, barrier: &Barrier, port: &mut Port) -> Option<Standing> {
        if port.waiting().is_some() {
            self.session.read_ahead();
        }
        if self.is_abandoned.is_some() || !std::mem::take(&mut self.readable) {
            return None;
        }
        let room = self.session.room();
        // The kernel reports a reset only after all earlier input has been read, so an error is treated as end of file.
        if !room.is_empty()
            && let Some(bytes) = unless_blocked((&self.socket).read(room)).unwrap_or(Some(0))
        {
            self.session.received(now(), bytes);
            self.outages.iter_mut().for_each(Outages::note_input);
        }
        let standing = barrier.standing(self.entry);
        if !standing.has_hung_up && !self.session.has_input_ended() {
            return Some(standing);
        }
        let mut rest = Vec::new();
        let _ = (&self.socket).read_to_end(&mut rest);
        self.session.received_last(now(), &rest);
        self.sent_at = now();
        if *self.is_abandoned.insert(self.session.is_abandoned()) {
            port.abandon(|token| unpack(token).0 == self.index);
        }
        None
    }

    /// Starts or ends the suspicion that the client has hung up unseen. Returns when to call again at the latest.
    fn review_suspicion(&mut self, time: Time, barrier: &Barrier) -> io::Result<Time> {
        let is_blind = self.outages.is_some() && self.unanswered > 0 && self.session.room().is_empty();
        let due = if is_blind { self.answered_at + SUSPECT_AFTER } else { Time::NEVER };
        match self.suspected_until {
            Some(until) if time < until => return Ok(until),
            // The other connections get a turn before this one can be suspected again.
            Some(_) => (self.suspected_until, self.answered_at) = (None, time),
            None if time < due => return Ok(due),
            None => self.suspected_until = Some(Time::NEVER),
        }
        barrier.update(&self.socket, self.entry, self.suspected_until.is_some())?;
        Ok(time + SUSPECT_AFTER)
    }

    /// Sends as much output as the socket accepts, and returns whether any output was consumed.
    ///
    /// The task may have been held or failed since these replies were queued, so its control page is checked again just
    /// before they are sent. A hold withholds only successful replies. Errors still go out, because a hold can last for
    /// as long as the controller has no majority.
    fn write(&mut self, time: Time, control_page: &ControlPage) -> io::Result<bool> {
        match (control_page.state(), &self.fence) {
            (State::Failed, _) => self.session.fail(&Error::Failed(control_page.cause()).to_string()),
            (State::Ended, _) => self.session.shut_down(),
            (_, Some(fence)) => self.session.fail(&fence.to_string()),
            _ if self.session.output().is_empty() => return Ok(false),
            (State::Held(_), _) if self.session.acknowledges() => return Ok(false),
            (State::Open | State::Held(_), _) => {
                self.suspected_until = self.suspected_until.map(|until| until.min(time + RESET_TIME));
                let has_lingered = self.session.has_input_ended() && time.since(self.sent_at) >= LINGER_TIME;
                match unless_blocked(send(&self.socket, &mut self.witness, self.session.output())) {
                    Ok(None) if !has_lingered => return Ok(false),
                    Ok(Some(bytes)) => self.session.sent(bytes),
                    Ok(None) | Err(_) => {
                        // A reply that is cut short must be the last, or the client would misread the next.
                        let _ = self.socket.shutdown(Shutdown::Write);
                        self.session.drop_output();
                    }
                }
                self.sent_at = time;
                return Ok(true);
            }
        }
        self.socket.send(self.session.output())?;
        Err(ErrorKind::ConnectionAborted.into())
    }
}

fn send(socket: &Socket, witness: &mut Option<Witness>, bytes: &[u8]) -> io::Result<usize> {
    let Some(witness) = witness else { return socket.send(bytes) };
    let before = now();
    socket.send(bytes).inspect(|sent| witness.note_sent(before, *sent))
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
