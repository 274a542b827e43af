//! A task's mapping as a [`Device`].

use crate::Device;
use fatewire_client::{Attachment, Error, PAGE_SIZE, Port, Task, pipelined};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

/// Only the first ports poll for their answers. More would take the cores that make those answers.
const POLLING_PORTS: usize = 4;

/// A region or a volume. Every call goes to the switch, and so counts as a touch of the task that maps it.
pub struct Remote {
    task: Task,
    attachment: Attachment,
    /// Ports that no call is using, in the order of their opening. A port is opened only when none is idle, so their number
    /// never exceeds the peak of concurrent calls.
    idle: Mutex<BTreeMap<usize, Port>>,
    opened: AtomicUsize,
    options: pipelined::Options,
    failure: OnceLock<Failure>,
    consent: OnceLock<Box<Consent>>,
}

type Consent = dyn Fn() -> Result<(), &'static str> + Send + Sync;

/// An error that has lost a change, or that shows the task to be dead.
pub struct Failure {
    /// What happened.
    pub cause: String,
    /// When a full disk refused the change, if that is what happened.
    pub full_since: Option<Instant>,
}

impl Remote {
    /// One of the task's mappings.
    pub fn new(task: &Task, attachment: &Attachment) -> Arc<Self> {
        Self::with(task, attachment, task.port_options())
    }

    /// Like [`Remote::new`], but its calls never time out. A file system cannot survive a write that fails, and still
    /// less one that takes effect after it has failed.
    pub fn without_deadline(task: &Task, attachment: &Attachment) -> Arc<Self> {
        Self::with(task, attachment, pipelined::Options { deadline: None, ..task.port_options() })
    }

    fn with(task: &Task, attachment: &Attachment, options: pipelined::Options) -> Arc<Self> {
        let (idle, opened, failure, consent) = Default::default();
        Arc::new(Self { task: task.clone(), attachment: attachment.clone(), idle, opened, options, failure, consent })
    }

    /// From now on each change and flush first calls `consent`, and fails with its error. Only the first call counts.
    pub fn ask_before_changes(&self, consent: impl Fn() -> Result<(), &'static str> + Send + Sync + 'static) {
        let _ = self.consent.set(Box::new(consent));
    }

    /// The first failure.
    pub fn failure(&self) -> Option<&Failure> {
        self.failure.get()
    }

    fn note_failure(&self, error: &impl ToString, is_full: bool) {
        self.failure.get_or_init(|| Failure { cause: error.to_string(), full_since: is_full.then(Instant::now) });
    }

    fn change(&self, request: impl FnOnce(&mut Port, &Attachment) -> Result<(), Error>) -> io::Result<()> {
        let consent = self.consent.get().map_or(Ok(()), |ask| ask()).map_err(io::Error::other);
        consent
            .and_then(|()| self.call(request))
            .inspect_err(|error| self.note_failure(error, error.kind() == ErrorKind::StorageFull))
    }

    fn open_port(&self) -> Result<(usize, Port), Error> {
        let nth = self.opened.fetch_add(1, Relaxed);
        let spin = if nth < POLLING_PORTS { self.options.spin } else { Duration::ZERO };
        Ok((nth, self.task.port_with(pipelined::Options { spin, ..self.options })?))
    }

    fn call<T>(&self, request: impl FnOnce(&mut Port, &Attachment) -> Result<T, Error>) -> io::Result<T> {
        let idle = || self.idle.lock().expect("a panic ends the process");
        let port = idle().pop_first();
        let (nth, mut port) = port.map_or_else(|| self.open_port(), Ok).map_err(io::Error::other)?;
        let outcome = request(&mut port, &self.attachment);
        idle().insert(nth, port);
        if let Err(error @ Error::Failed(_)) = &outcome {
            self.note_failure(error, false);
        }
        let is_full = matches!(outcome, Err(Error::NoSpace(_)));
        outcome.map_err(|error| io::Error::new(if is_full { ErrorKind::StorageFull } else { ErrorKind::Other }, error))
    }
}

impl Device for Remote {
    fn bytes(&self) -> u64 {
        self.attachment.bytes
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.call(|port, from| port.read(from, offset, into))
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.change(|port, to| port.write(to, offset, data))
    }

    fn zero(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.change(|port, to| port.discard(to, offset, bytes))
    }

    fn flush(&self) -> io::Result<()> {
        self.change(Port::flush)
    }

    fn is_blank(&self, offset: u64, bytes: u64) -> io::Result<bool> {
        let page = PAGE_SIZE as u64;
        self.call(|port, of| port.are_holes(of, offset / page..(offset + bytes).div_ceil(page)))
    }
}
