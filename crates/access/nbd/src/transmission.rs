//! The transmission phase of one connection: validates its commands, limits how many are in progress, and replies to
//! each as it completes.

use crate::arrivals::Arrivals;
use crate::handshake::Terms;
use crate::job::{Blocked, Job, Pages, Tag, Work};
use crate::protocol::{Errno, PAYLOAD_BYTES_MAX, Reply, RequestHead, command, flag, magic};
use fatewire_port::Error;
use fatewire_wire::Time;
use fatewire_wire::command::Attachment;
use std::collections::VecDeque;
use zerocopy::FromBytes;

/// The most commands that one connection may have in progress. Further commands are left unread.
const JOBS_MAX: usize = 1024;

/// A connection's further commands are left unread once its unsent replies and read buffers add up to this size.
pub const BACKLOG_BYTES_MAX: usize = 8 << 20;

/// The error message for a command that the server refuses because it is stopping.
pub const STOPPING: &str = "the export is stopping";

/// Why [`Transmission::advance`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause {
    /// More input is needed: the next command's header, or more of a write's payload.
    NeedsInput,
    /// The port has no free slot, or the connection has reached `JOBS_MAX` or `BACKLOG_BYTES_MAX`.
    Full,
    /// The client disconnected, or broke the protocol. Commands in progress still get their replies.
    Ended,
}

/// The transmission phase of one connection.
pub struct Transmission {
    export: Attachment,
    terms: Terms,
    jobs: Vec<Option<Job>>,
    free: Vec<u16>,
    /// Jobs with requests to send. Only the last can be a write, since the next command lies behind its payload.
    unsent: VecDeque<u16>,
    /// A command that was refused: how many bytes of its payload must still be skipped, and the error reply to send
    /// after that.
    refused: Option<(usize, Vec<u8>)>,
    held_bytes: usize,
}

impl Transmission {
    pub fn new(export: Attachment, terms: Terms) -> Self {
        let (jobs, free, unsent) = Default::default();
        Self { export, terms, jobs, free, unsent, refused: None, held_bytes: 0 }
    }

    pub fn export(&self) -> usize {
        self.terms.export
    }

    /// Whether any command awaits its reply, other than a write that still lacks some of its payload.
    pub fn is_busy(&self, needs_input: bool) -> bool {
        let half_sent = usize::from(needs_input && !self.unsent.is_empty());
        self.jobs.len() - self.free.len() > half_sent
    }

    /// Whether no command is partly received. This is meaningful only after `advance` has returned [`Pause::NeedsInput`].
    pub fn is_between_commands(&self) -> bool {
        self.unsent.is_empty() && self.refused.is_none()
    }

    /// Whether the commands in `input`, which is all that the client sent, end with `NBD_CMD_DISC`.
    pub fn disconnects_in(&self, input: &[u8]) -> bool {
        self.commands_in(input).any(|it| it == command::DISC)
    }

    /// Whether a command in progress or in `input` changes the export.
    pub fn writes_in(&self, input: &[u8]) -> bool {
        self.jobs.iter().flatten().any(|job| job.work.writes())
            || self.commands_in(input).any(|it| matches!(it, command::WRITE | command::WRITE_ZEROES | command::TRIM))
    }

    pub fn is_structured(&self) -> bool {
        self.terms.structured
    }

    fn commands_in(&self, mut input: &[u8]) -> impl Iterator<Item = u16> {
        let unsent = self.unsent.iter().filter_map(|index| self.jobs[usize::from(*index)].as_ref());
        let mut payload = unsent.map(Job::payload_left).sum::<usize>() + self.refused.as_ref().map_or(0, |it| it.0);
        std::iter::from_fn(move || {
            let (head, rest) = RequestHead::read_from_prefix(input.get(payload..)?).ok()?;
            (input, payload) = (rest, head.payload_bytes());
            (head.magic.get() == magic::REQUEST).then(|| head.command.get())
        })
    }

    /// Sends page requests, and takes commands off the front of `input` for as long as there is room.
    /// Unless `admit` holds, each new command is refused because the server is stopping.
    pub fn advance(
        &mut self,
        admit: bool,
        arrivals: &Arrivals,
        input: &mut &[u8],
        output: &mut Vec<u8>,
        pages: &mut impl Pages,
    ) -> Pause {
        loop {
            while let Some(&index) = self.unsent.front() {
                let job = self.jobs[usize::from(index)].as_mut().expect("an unsent job is in progress");
                match job.issue(index, &self.export, input, pages) {
                    Err(Blocked::Input) => return Pause::NeedsInput,
                    Err(Blocked::Room) => return Pause::Full,
                    Ok(()) => self.unsent.pop_front(),
                };
                self.finish_if_answered(index, &[], output);
            }
            if let Some((left, reply)) = &mut self.refused {
                let skipped = input.len().min(*left);
                (*input, *left) = (&input[skipped..], *left - skipped);
                if *left > 0 {
                    return Pause::NeedsInput;
                }
                output.append(reply);
                self.refused = None;
            }
            if self.jobs.len() - self.free.len() == JOBS_MAX || self.held_bytes + output.len() >= BACKLOG_BYTES_MAX {
                return Pause::Full;
            }
            let Ok((head, rest)) = RequestHead::read_from_prefix(input) else { return Pause::NeedsInput };
            if head.magic.get() != magic::REQUEST || head.command.get() == command::DISC {
                return Pause::Ended;
            }
            *input = rest;
            let checked =
                if admit { self.check(&head, arrivals.before(rest.len())) } else { Err((Errno::Shutdown, STOPPING)) };
            match checked {
                Ok(job) => self.begin(job),
                Err((errno, why)) => {
                    let mut reply = Vec::new();
                    Reply::Error(errno, why).put(&mut reply, head.cookie.get(), self.terms.structured);
                    self.refused = Some((head.payload_bytes(), reply));
                }
            }
        }
    }

    /// Validates a command's header. Returns its job, or the error that the NBD specification prescribes.
    fn check(&self, head: &RequestHead, arrived: Time) -> Result<Job, (Errno, &'static str)> {
        let (command, flags, offset, length) =
            (head.command.get(), head.flags.get(), head.offset.get(), head.length.get());
        let has = |wanted: u16| flags & wanted == wanted;
        let zero_flags = flag::NO_HOLE | flag::FAST_ZERO;
        let (work, allowed) = match command {
            command::READ => (Work::Read, if self.terms.structured { flag::DF } else { 0 }),
            command::WRITE => (Work::Write, 0),
            command::FLUSH => (Work::Flush, 0),
            command::TRIM => (Work::Punch, 0),
            command::WRITE_ZEROES if has(zero_flags) => return Err((Errno::NotSupported, "only holes are fast")),
            command::WRITE_ZEROES => (if has(flag::NO_HOLE) { Work::Fill } else { Work::Punch }, zero_flags),
            command::BLOCK_STATUS if self.terms.allocation => {
                (Work::Status { only_one: has(flag::REQ_ONE) }, flag::REQ_ONE)
            }
            command::BLOCK_STATUS => return Err((Errno::Invalid, "select the context base:allocation first")),
            _ => return Err((Errno::Invalid, "unknown command")),
        };
        if flags & !(allowed | flag::FUA) != 0 {
            return Err((Errno::Invalid, "a flag does not suit the command"));
        }
        if self.export.is_read_only && work.writes() {
            return Err((Errno::NotPermitted, "a snapshot cannot be written"));
        }
        if work == Work::Flush {
            return Ok(Job::new(head.cookie.get(), arrived, work, 0, self.export.bytes, false));
        }
        if length == 0 {
            return Err((Errno::Invalid, "the length is zero"));
        }
        let Some(end) = offset.checked_add(length.into()).filter(|&end| end <= self.export.bytes) else {
            let writes = matches!(command, command::WRITE | command::WRITE_ZEROES);
            return Err((
                if writes { Errno::NoSpace } else { Errno::Invalid },
                "the range passes the end of the export",
            ));
        };
        if matches!(work, Work::Read | Work::Write) && length > PAYLOAD_BYTES_MAX {
            let errno = if self.terms.structured { Errno::Overflow } else { Errno::Invalid };
            return Err((errno, "a read or write is at most 32 MiB"));
        }
        let then_flush = has(flag::FUA) && self.export.durable && work.writes();
        Ok(Job::new(head.cookie.get(), arrived, work, offset, end, then_flush))
    }

    fn begin(&mut self, job: Job) {
        let index = self.free.pop().unwrap_or_else(|| {
            self.jobs.push(None);
            u16::try_from(self.jobs.len() - 1).expect("there are at most JOBS_MAX")
        });
        self.held_bytes += job.held_bytes();
        self.jobs[usize::from(index)] = Some(job);
        self.unsent.push_back(index);
    }

    /// Takes the answer to one page request.
    pub fn answer(&mut self, tag: Tag, answer: Result<&[u8], &Error>, output: &mut Vec<u8>) {
        self.jobs[usize::from(tag.job)].as_mut().expect("a job outlives its requests").answer(tag, answer);
        self.finish_if_answered(tag.job, answer.unwrap_or_default(), output);
    }

    /// If the job has all of its answers, replies to it and frees its slot. A FUA write is queued again first, as a
    /// flush.
    fn finish_if_answered(&mut self, index: u16, last: &[u8], output: &mut Vec<u8>) {
        let slot = &mut self.jobs[usize::from(index)];
        let Some(job) = slot.as_mut().filter(|job| job.is_finished()) else { return };
        if job.begin_flush() {
            self.unsent.push_front(index);
            return;
        }
        job.reply(last, output, self.terms.structured);
        self.held_bytes -= job.held_bytes();
        *slot = None;
        self.free.push(index);
    }

    /// Fails every command in progress.
    pub fn fail(self, errno: Errno, why: &str, output: &mut Vec<u8>) {
        for job in self.jobs.into_iter().flatten() {
            Reply::Error(errno, why).put(output, job.cookie, self.terms.structured);
        }
    }
}
