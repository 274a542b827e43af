//! The transports that carry a benchmark client's requests to the rack: a library port, or an NBD connection.

use fatewire_client::pipelined::Op;
use fatewire_client::{Attachment, Task};
use fatewire_nbd_client::{self as nbd_client, READ, REPLY_BYTES, WRITE};
use fatewire_net::now;
use fatewire_wire::page::SLOTS_PER_PORT;
use fatewire_wire::{MapId, PAGE_SIZE, Page, Time};
use rustix::event::{PollFd, PollFlags, poll};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

/// A shorter wait than this is spent polling, as a port does. In a virtual machine, arming a timer costs as much as a
/// request.
const POLLED_WAIT_MAX: Duration = Duration::from_micros(100);

/// How one request ended.
pub struct Answer<'a> {
    pub slot: usize,
    /// A time just after the answer arrived.
    pub at: Time,
    pub result: Result<&'a [u8], String>,
}

pub trait Transport: Send {
    /// Queues a write of `image`, or else a read. `slot` is free, and below [`SLOTS_PER_PORT`].
    fn submit(&mut self, slot: usize, page: u64, image: Option<&Page>) -> Result<(), String>;

    /// Sends what is queued, and waits for answers, but not past `until`.
    fn poll(&mut self, until: Time, done: impl FnMut(Answer<'_>));
}

/// A port to a task's one region.
pub struct Library {
    port: fatewire_client::Port,
    mapping: MapId,
}

impl Library {
    pub fn new(task: &Task) -> anyhow::Result<Self> {
        let region = task.private().or(task.maps().first()).expect("the task was opened with a region");
        Self::on(task.port()?, region)
    }

    pub fn on(mut port: fatewire_client::Port, region: &Attachment) -> anyhow::Result<Self> {
        port.pipelined().attach(region)?;
        Ok(Self { port, mapping: region.mapping })
    }
}

impl Transport for Library {
    fn submit(&mut self, slot: usize, page: u64, image: Option<&Page>) -> Result<(), String> {
        let op = image.map_or(Op::Read { page }, |data| Op::Write { page, offset: 0, data });
        self.port.pipelined().submit(slot as u64, self.mapping, op).map_err(|error| error.to_string())
    }

    fn poll(&mut self, until: Time, mut done: impl FnMut(Answer<'_>)) {
        self.port.pipelined().poll(until, |completion| {
            let slot = usize::try_from(completion.token).expect("tokens are slots");
            done(Answer { slot, at: completion.at, result: completion.result.map_err(|error| error.to_string()) });
        });
    }
}

pub struct Nbd {
    connection: UnixStream,
    output: Vec<u8>,
    input: Vec<u8>,
    filled: usize,
    /// For each slot with a request in flight, the number of data bytes that its reply will carry.
    awaited: [Option<usize>; SLOTS_PER_PORT],
}

impl Nbd {
    pub fn new(connection: UnixStream) -> io::Result<Self> {
        connection.set_nonblocking(true)?;
        Ok(Self { connection, output: Vec::new(), input: vec![0; 32 * PAGE_SIZE], filled: 0, awaited: [None; _] })
    }

    fn exchange(&mut self, until: Time, done: &mut impl FnMut(Answer<'_>)) -> io::Result<()> {
        if !self.output.is_empty() {
            let count = unless_blocked(self.connection.write(&self.output))?;
            self.output.drain(..count.unwrap_or(0));
        }
        let wanted = if self.output.is_empty() { PollFlags::IN } else { PollFlags::IN | PollFlags::OUT };
        match until.since(now()) {
            wait if wait < POLLED_WAIT_MAX => std::thread::yield_now(),
            // An error is ignored, because waking early is harmless.
            wait => _ = poll(&mut [PollFd::new(&self.connection, wanted)], wait.try_into().ok().as_ref()),
        }
        match unless_blocked(self.connection.read(&mut self.input[self.filled..]))? {
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            count => self.filled += count.unwrap_or(0),
        }
        let (at, mut rest) = (now(), &self.input[..self.filled]);
        while let Some((head, after)) = rest.split_first_chunk::<REPLY_BYTES>() {
            let (cookie, succeeded) = nbd_client::reply(head);
            let slot = usize::try_from(cookie).unwrap_or(usize::MAX);
            let length = self.awaited.get(slot).copied().flatten().ok_or(ErrorKind::InvalidData)?;
            let Some((body, after)) = after.split_at_checked(if succeeded { length } else { 0 }) else { break };
            self.awaited[slot] = None;
            rest = after;
            done(Answer { slot, at, result: if succeeded { Ok(body) } else { Err("an NBD request failed".into()) } });
        }
        let left = rest.len();
        self.input.copy_within(self.filled - left..self.filled, 0);
        self.filled = left;
        Ok(())
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

impl Transport for Nbd {
    fn submit(&mut self, slot: usize, page: u64, image: Option<&Page>) -> Result<(), String> {
        let (command, body) = image.map_or((READ, &[][..]), |image| (WRITE, image));
        let span = (page * PAGE_SIZE as u64, u32::try_from(PAGE_SIZE).expect("a small page"));
        nbd_client::request(&mut self.output, command, slot as u64, span, body);
        self.awaited[slot] = Some(PAGE_SIZE - body.len());
        Ok(())
    }

    fn poll(&mut self, until: Time, mut done: impl FnMut(Answer<'_>)) {
        if let Err(error) = self.exchange(until, &mut done) {
            for slot in (0..SLOTS_PER_PORT).filter(|slot| self.awaited[*slot].take().is_some()) {
                done(Answer { slot, at: now(), result: Err(format!("the export's connection failed: {error}")) });
            }
        }
    }
}
