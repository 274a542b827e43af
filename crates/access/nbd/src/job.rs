//! Splits one NBD command into page requests to the switch, and builds its reply from their answers.

use crate::claims::Hold;
use crate::protocol::{Errno, Reply, allocation};
use fatewire_port::{Error, Op};
use fatewire_wire::command::Attachment;
use fatewire_wire::page::PROBE_PAGES_MAX;
use fatewire_wire::view::Extent;
use fatewire_wire::{MapId, PAGE_SIZE, Page, Time};
use std::ops::Range;

const PAGE: u64 = PAGE_SIZE as u64;
static ZEROS: Page = [0; PAGE_SIZE];

/// Identifies a page request within its session: the job that sent it, and its offset in that job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tag {
    pub(crate) job: u16,
    /// How far into the command's range the request starts.
    pub(crate) at: u32,
}

/// A job's leave to write the next part of its range.
#[derive(Default)]
pub struct Claim {
    /// Where that part ends.
    pub(crate) end: u64,
    pub(crate) hold: Option<Hold>,
}

/// Where a session sends its page requests. Each answer comes back through [`crate::Session::answer`].
pub trait Pages {
    /// Submits one page request of a command that arrived at `arrived`. If this returns [`Error::Full`], the session
    /// submits the request again later. Any other error fails the command.
    fn submit(&mut self, arrived: Time, tag: Tag, mapping: MapId, op: Op<'_>) -> Result<(), Error>;

    /// Is asked before `bytes` are written, which end their command if it `is_whole`. Errors mean what they do for
    /// [`Pages::submit`].
    fn claim(&mut self, _arrived: Time, bytes: Range<u64>, _is_whole: bool) -> Result<Claim, Error> {
        Ok(Claim { end: bytes.end, hold: None })
    }

    /// Prepares for requests through a mapping. If that fails, so do they.
    fn attach(&mut self, _: &Attachment) {}
}

/// What a job does to its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Read,
    /// Writes the payload, a page at a time as it arrives.
    Write,
    /// Writes zeros.
    Fill,
    /// Turns whole pages into holes, and writes zeros over the ends.
    Punch,
    /// Flushes each extent that the range touches.
    Flush,
    /// Reports which pages hold data, in one descriptor or in as many as one probe yields.
    Status {
        only_one: bool,
    },
}

impl Work {
    pub fn writes(self) -> bool {
        matches!(self, Self::Write | Self::Fill | Self::Punch)
    }
}

/// Why a job cannot send its next page request now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocked {
    /// The job is a write, and the next part of its payload has not arrived yet.
    Input,
    /// The port has no free slot.
    Room,
}

/// A command in progress.
pub struct Job {
    pub cookie: u64,
    pub arrived: Time,
    pub work: Work,
    /// The command has the FUA flag, so the job flushes its range once its writes have been acknowledged.
    pub then_flush: bool,
    start: u64,
    /// The first byte for which no request has been sent.
    next: u64,
    end: u64,
    unanswered: u32,
    claim: Claim,
    /// The holds of its earlier claims, until their requests have been answered.
    spent: Vec<Hold>,
    /// The buffer in which a read of several pages is assembled. It is empty for every other job.
    gathered: Vec<u8>,
    failure: Option<Error>,
}

fn narrow<T: TryFrom<u64>>(value: u64) -> T {
    T::try_from(value).ok().expect("bounded by a page, an extent or a command's length")
}

impl Job {
    /// A job for a range that is not empty and lies within the export.
    pub fn new(cookie: u64, arrived: Time, work: Work, start: u64, end: u64, then_flush: bool) -> Self {
        let scattered = work == Work::Read && start / PAGE != (end - 1) / PAGE;
        let gathered = if scattered { vec![0; narrow(end - start)] } else { Vec::new() };
        let (unanswered, claim, spent, failure) = Default::default();
        Self { cookie, arrived, work, then_flush, start, next: start, end, unanswered, claim, spent, gathered, failure }
    }

    /// Returns the size of the job's read buffer, which counts against the connection's backlog.
    pub fn held_bytes(&self) -> usize {
        self.gathered.len()
    }

    /// How much of the command's payload has yet to be taken from the input.
    pub fn payload_left(&self) -> usize {
        if self.work == Work::Write { narrow(self.end - self.next) } else { 0 }
    }

    /// Sends page requests until all have gone. A write takes its payload off the front of `input`.
    pub fn issue(
        &mut self,
        job: u16,
        export: &Attachment,
        input: &mut &[u8],
        to: &mut impl Pages,
    ) -> Result<(), Blocked> {
        while self.next < self.end {
            let (page, offset) = (self.next / PAGE, narrow(self.next % PAGE));
            let page_end = self.end.min((page + 1) * PAGE);
            let length: usize = narrow(page_end - self.next);
            // A range of pages that leaves its extent would cost another round trip.
            let extent_end = || Extent::find(&export.extents, page).map_or(self.end.div_ceil(PAGE), Extent::end);
            let (op, next) = match self.work {
                Work::Read => (Op::Read { page }, page_end),
                Work::Write => (Op::Write { page, offset, data: input.get(..length).ok_or(Blocked::Input)? }, page_end),
                Work::Punch if length == PAGE_SIZE => {
                    let end = extent_end().min(self.end / PAGE);
                    (Op::Discard { page, pages: narrow(end - page) }, end * PAGE)
                }
                Work::Punch | Work::Fill => (Op::Write { page, offset, data: &ZEROS[..length] }, page_end),
                Work::Flush => (Op::Flush { page }, self.end.min(extent_end() * PAGE)),
                Work::Status { .. } => {
                    // The protocol lets the reply cover less than was asked for.
                    self.end = self.end.min(extent_end().min(page + u64::from(PROBE_PAGES_MAX)) * PAGE);
                    (Op::Probe { page, pages: narrow(self.end.div_ceil(PAGE) - page) }, self.end)
                }
            };
            let tag = Tag { job, at: if self.work == Work::Read { narrow(self.next - self.start) } else { 0 } };
            // Once one request has failed, the rest are not sent. The loop goes on, because a write's payload must
            // still be consumed from `input`.
            if self.failure.is_none() {
                match self.ensure_claim(input.len(), to).and_then(|()| to.submit(self.arrived, tag, export.mapping, op))
                {
                    Ok(()) => self.unanswered += 1,
                    Err(Error::Full) => return Err(Blocked::Room),
                    Err(error) => self.failure = Some(error),
                }
            }
            if self.work == Work::Write {
                *input = &input[length..];
            }
            self.next = next;
            if self.next >= self.claim.end || self.failure.is_some() {
                self.spent.extend(self.claim.hold.take().filter(|_| self.unanswered > 0));
            }
        }
        Ok(())
    }

    /// Claims what it is about to write. That is only the pages whose payload is `buffered`, so a slow client holds up no other.
    fn ensure_claim(&mut self, buffered: usize, to: &mut impl Pages) -> Result<(), Error> {
        if self.work.writes() && self.next >= self.claim.end {
            let is_whole = buffered >= self.payload_left();
            let end = if is_whole { self.end } else { (self.next + buffered as u64) / PAGE * PAGE };
            self.claim = to.claim(self.arrived, self.next..end, is_whole)?;
        }
        Ok(())
    }

    /// Takes the answer to one page request.
    pub fn answer(&mut self, tag: Tag, answer: Result<&[u8], &Error>) {
        self.unanswered -= 1;
        if self.unanswered == 0 {
            self.spent.clear();
        }
        match answer {
            Ok(page) if !self.gathered.is_empty() => {
                let piece = self.piece(self.start + u64::from(tag.at), page);
                self.gathered[tag.at as usize..][..piece.len()].copy_from_slice(piece);
            }
            Ok(_) => {}
            Err(why) => _ = self.failure.get_or_insert_with(|| why.clone()),
        }
    }

    /// Whether every request has been sent and answered.
    pub fn is_finished(&self) -> bool {
        self.next == self.end && self.unanswered == 0
    }

    /// If this finished job is a successful FUA write, turns it into a flush of the same range and returns true.
    pub fn begin_flush(&mut self) -> bool {
        let flushes = std::mem::take(&mut self.then_flush) && self.failure.is_none();
        if flushes {
            (self.work, self.next) = (Work::Flush, self.start);
        }
        flushes
    }

    /// Appends the reply of a finished job to `output`. `last` is the body of the last answer, which holds the data of
    /// a one-page read or the bitmap of a probe.
    pub fn reply(&self, last: &[u8], output: &mut Vec<u8>, structured: bool) {
        let mut put = |reply: Reply<'_>| reply.put(output, self.cookie, structured);
        match (&self.failure, self.work) {
            (Some(Error::NoSpace(why)), _) => put(Reply::Error(Errno::NoSpace, why)),
            (Some(why), _) => put(Reply::Error(Errno::Io, &why.to_string())),
            (None, Work::Read) if self.gathered.is_empty() => {
                put(Reply::Data(self.start, self.piece(self.start, last)))
            }
            (None, Work::Read) => put(Reply::Data(self.start, &self.gathered)),
            (None, Work::Status { only_one }) => put(Reply::Status(&self.descriptors(last, only_one))),
            (None, Work::Write | Work::Fill | Work::Punch | Work::Flush) => put(Reply::Done),
        }
    }

    /// Returns the part of `page` that the command asked for, starting at export offset `from`. An empty `page` stands
    /// for a hole, and reads as zeros.
    fn piece<'a>(&self, from: u64, page: &'a [u8]) -> &'a [u8] {
        let rest = &(if page.is_empty() { &ZEROS } else { page })[narrow(from % PAGE)..];
        &rest[..rest.len().min(narrow(self.end - from))]
    }

    /// Encodes a probe's bitmap as block status descriptors, one for each run of data or of holes.
    fn descriptors(&self, bitmap: &[u8], only_one: bool) -> Vec<u8> {
        let first = self.start / PAGE;
        let is_hole = |page: u64| {
            let bit: usize = narrow(page - first);
            bitmap.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 0)
        };
        let (mut descriptors, mut from) = (Vec::new(), self.start);
        while from < self.end && (descriptors.is_empty() || !only_one) {
            let hole = is_hole(from / PAGE);
            let change = (from / PAGE..self.end.div_ceil(PAGE)).find(|&page| is_hole(page) != hole);
            let until = change.map_or(self.end, |page| page * PAGE);
            descriptors.extend(narrow::<u32>(until - from).to_be_bytes());
            descriptors.extend((if hole { allocation::HOLE_OF_ZEROS } else { 0 }).to_be_bytes());
            from = until;
        }
        descriptors
    }
}
