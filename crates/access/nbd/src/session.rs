//! The state machine of one NBD connection, from the greeting to the close, with its input and output buffers.

use crate::arrivals::Arrivals;
use crate::catalog::Catalog;
use crate::handshake::{Handshake, OPTION_BYTES_MAX, Step};
use crate::job::{Pages, Tag};
use crate::protocol::{Errno, PAYLOAD_BYTES_MAX, magic, restructure};
use crate::transmission::{BACKLOG_BYTES_MAX, Pause, STOPPING, Transmission};
use fatewire_port::Error;
use fatewire_wire::Time;

/// The usual size of the input buffer. It holds the longest option, or a deep queue of one-page writes. A longer write
/// streams through it.
const INPUT_BYTES: usize = 4 * OPTION_BYTES_MAX;

/// The size of the input buffer while the rack is not answering. A command's deadline starts only once the command has
/// been read from the socket, so reading further ahead lets queued commands time out together.
const STALLED_INPUT_BYTES: usize = 32 << 20;

enum Phase {
    Handshake(Handshake),
    Transmission(Box<Transmission>),
    /// No more input is processed. The session ends once its remaining output has been sent.
    Over,
}

/// The server's side of one connection.
///
/// Put what the socket has into [`Session::room`] and say how much with [`Session::received`], call
/// [`Session::advance`], and write [`Session::output`] to the socket. Advance again after answers have come, and
/// after output has gone. Close the socket once [`Session::is_over`].
pub struct Session {
    phase: Phase,
    input: Box<[u8]>,
    /// The part of `input` that has been received and not yet used.
    unread: std::ops::Range<usize>,
    arrivals: Arrivals,
    /// The client has closed its side.
    input_ended: bool,
    /// The client can no longer be sent anything.
    output_ended: bool,
    /// The server is stopping.
    closing: bool,
    output: Vec<u8>,
    sent: usize,
    acknowledges: bool,
    /// The client has hung up after `NBD_CMD_DISC`.
    has_disconnected: bool,
    /// The first bytes of the next reply, which have gone before it.
    lead: Vec<u8>,
}

impl Default for Session {
    fn default() -> Self {
        let mut output = Vec::new();
        let phase = Phase::Handshake(Handshake::new(&mut output));
        Self {
            phase,
            input: vec![0; INPUT_BYTES].into(),
            unread: 0..0,
            arrivals: Arrivals::default(),
            input_ended: false,
            output_ended: false,
            closing: false,
            output,
            sent: 0,
            acknowledges: false,
            has_disconnected: false,
            lead: Vec::new(),
        }
    }
}

impl Session {
    /// Returns the free part of the input buffer, for the next read from the socket. It is empty while the session
    /// cannot take more input.
    pub fn room(&mut self) -> &mut [u8] {
        if self.input_ended || matches!(self.phase, Phase::Over) {
            return &mut [];
        }
        // The buffer is compacted only once it is at most half full. Compacting a fuller one would copy each byte many
        // times, and gain little room each time.
        if self.unread.start > 0 && self.unread.len() <= INPUT_BYTES / 2 {
            self.input.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
            if self.input.len() > INPUT_BYTES {
                self.resize_input(INPUT_BYTES);
            }
        }
        &mut self.input[self.unread.end..]
    }

    /// Enlarges a full input buffer while the rack is not answering. [`Session::room`] shrinks it again once the
    /// backlog has been processed.
    pub fn read_ahead(&mut self) {
        if self.unread.end == self.input.len()
            && (INPUT_BYTES / 2..STALLED_INPUT_BYTES / 2).contains(&self.unread.len())
        {
            self.resize_input(STALLED_INPUT_BYTES);
        }
    }

    /// Makes room for the rest of the payload of the write in progress.
    pub fn read_payload(&mut self) {
        if !self.input_ended && self.room().is_empty() {
            self.resize_input(PAYLOAD_BYTES_MAX as usize + INPUT_BYTES);
        }
    }

    /// Takes all the input of a client that has hung up, which is at most what its socket held.
    pub fn received_last(&mut self, now: Time, rest: &[u8]) {
        self.resize_input((self.unread.len() + rest.len()).max(INPUT_BYTES));
        self.input[self.unread.end..][..rest.len()].copy_from_slice(rest);
        self.received(now, rest.len());
        self.input_ended = true;
        self.has_disconnected = !self.is_abandoned();
    }

    /// Whether a client that has hung up has left a command that may still change the export.
    pub fn may_write(&self) -> bool {
        let queued = if self.has_disconnected { &self.input[self.unread.clone()] } else { &[] };
        matches!(&self.phase, Phase::Transmission(it) if it.writes_in(queued))
    }

    /// Whether the client can no longer be sent anything.
    pub fn has_output_ended(&self) -> bool {
        self.output_ended
    }

    /// Gives `send` a byte that the next reply begins with, whichever that will be, if there is one. It returns whether the byte has
    /// gone. A command must be in progress.
    pub fn send_ahead(&mut self, send: impl FnOnce(u8) -> bool) {
        if let Phase::Transmission(transmission) = &self.phase
            && self.output().is_empty()
        {
            let first = if transmission.is_structured() { magic::STRUCTURED_REPLY } else { magic::SIMPLE_REPLY };
            self.lead.extend(first.to_be_bytes().get(self.lead.len()).filter(|byte| send(**byte)));
        }
    }

    /// Leaves out of a new reply what has gone ahead of it.
    fn follow_lead(&mut self) {
        if !self.lead.is_empty() && !self.output.is_empty() {
            if !self.output.starts_with(&self.lead) {
                restructure(&mut self.output);
            }
            self.sent = std::mem::take(&mut self.lead).len();
        }
    }

    /// Whether the client has closed its side.
    pub fn has_input_ended(&self) -> bool {
        self.input_ended
    }

    /// Whether the input, once it has ended, lacks `NBD_CMD_DISC`. Such a client has given its commands up.
    pub fn is_abandoned(&self) -> bool {
        matches!(&self.phase, Phase::Transmission(it) if !it.disconnects_in(&self.input[self.unread.clone()]))
    }

    fn resize_input(&mut self, bytes: usize) {
        let (old, unread) = (std::mem::replace(&mut self.input, vec![0; bytes].into()), self.unread.len());
        self.input[..unread].copy_from_slice(&old[std::mem::replace(&mut self.unread, 0..unread)]);
    }

    /// Notes that this many bytes were put into [`Session::room`]. Zero means that the client has closed its side.
    pub fn received(&mut self, now: Time, bytes: usize) {
        self.arrivals.note(now, self.unread.len(), bytes);
        self.unread.end += bytes;
        self.input_ended |= bytes == 0;
    }

    /// Processes as much input as possible, until the input runs out or `pages` or the output buffer is full.
    pub fn advance(&mut self, catalog: &Catalog, pages: &mut impl Pages) {
        let mut input = &self.input[self.unread.clone()];
        while let Phase::Handshake(handshake) = &mut self.phase
            && self.output.len() < BACKLOG_BYTES_MAX
        {
            match handshake.step(catalog, &mut input, &mut self.output) {
                Step::Continue => {}
                Step::NeedsInput if !self.input_ended && !self.closing => break,
                Step::NeedsInput | Step::Close => self.phase = Phase::Over,
                Step::Transmit(terms) => {
                    let export = catalog.exports[terms.export].current();
                    pages.attach(&export);
                    self.phase = Phase::Transmission(Transmission::new(export, terms).into());
                }
            }
        }
        if let Phase::Transmission(transmission) = &mut self.phase {
            // A stopping server refuses new commands, unless the client has disconnected. Such a client could not learn
            // of the refusal, so everything that it sent is carried out.
            let admit = !self.closing || self.output_ended || self.has_disconnected;
            let pause = transmission.advance(admit, &self.arrivals, &mut input, &mut self.output, pages);
            let needs_input = pause == Pause::NeedsInput && self.input_ended;
            let idle = pause == Pause::NeedsInput && !admit && input.is_empty() && transmission.is_between_commands();
            if (needs_input || idle || pause == Pause::Ended) && !transmission.is_busy(needs_input) {
                self.phase = Phase::Over;
            }
        }
        self.unread.start = self.unread.end - input.len();
        self.follow_lead();
    }

    /// Takes the body of the answer to a page request, or the reason why it failed.
    pub fn answer(&mut self, tag: Tag, answer: Result<&[u8], &Error>) {
        if let Phase::Transmission(transmission) = &mut self.phase {
            transmission.answer(tag, answer, &mut self.output);
            self.follow_lead();
            self.acknowledges |= answer.is_ok() && !self.output().is_empty();
        }
    }

    /// What is waiting to go to the client.
    pub fn output(&self) -> &[u8] {
        &self.output[self.sent..]
    }

    /// Whether [`Session::output`] may contain a successful reply. Such output must not be sent while the task is held,
    /// because the task may be about to be declared dead.
    pub fn acknowledges(&self) -> bool {
        self.acknowledges
    }

    /// Notes that this many bytes of [`Session::output`] have gone.
    pub fn sent(&mut self, bytes: usize) {
        self.sent += bytes;
        self.acknowledges &= !self.output().is_empty();
        if self.sent >= self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.sent));
        }
    }

    /// Notes that the client can no longer be sent anything, and drops [`Session::output`]. Its commands still run.
    pub fn drop_output(&mut self) {
        self.output_ended = true;
        self.sent(self.output().len());
    }

    /// The index of the export, once the client has chosen one.
    pub fn export(&self) -> Option<usize> {
        if let Phase::Transmission(transmission) = &self.phase { Some(transmission.export()) } else { None }
    }

    /// Refuses further commands with `ESHUTDOWN`, and ends once those in progress have their replies.
    pub fn close(&mut self) {
        self.closing = true;
    }

    /// Ends at once, with an error for each command in progress.
    ///
    /// Unsent output is discarded, because it may hold successful replies, and none may reach the client after the task
    /// has failed. If there was any, the client may have received part of a reply, so no error replies are sent either.
    pub fn fail(&mut self, why: &str) {
        self.abort(Errno::Io, why);
    }

    /// Like [`Session::fail`], but with `ESHUTDOWN`, because the server is stopping.
    pub fn shut_down(&mut self) {
        self.abort(Errno::Shutdown, STOPPING);
    }

    fn abort(&mut self, errno: Errno, why: &str) {
        let between_replies = self.output().is_empty();
        self.output = Vec::new();
        self.sent = 0;
        self.acknowledges = false;
        if let (Phase::Transmission(transmission), true) =
            (std::mem::replace(&mut self.phase, Phase::Over), between_replies)
        {
            transmission.fail(errno, why, &mut self.output);
            self.follow_lead();
        }
    }

    /// Whether nothing more will be sent.
    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over) && self.output().is_empty()
    }
}
