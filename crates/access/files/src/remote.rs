//! A task's mapping as a [`Device`].

use crate::Device;
use fatewire_client::{Attachment, Error, Port, Task};
use std::io;
use std::sync::{Arc, Mutex};

/// A region or a volume. Every call goes to the switch, and so counts as a touch of the task that maps it.
pub struct Remote {
    task: Task,
    attachment: Attachment,
    /// Ports that no call is using. A port is opened only when none is idle, so their number never exceeds the peak of
    /// concurrent calls.
    idle: Mutex<Vec<Port>>,
}

impl Remote {
    /// One of the task's mappings.
    pub fn new(task: &Task, attachment: &Attachment) -> Arc<Self> {
        Arc::new(Self { task: task.clone(), attachment: attachment.clone(), idle: Mutex::default() })
    }

    fn call<T>(&self, request: impl FnOnce(&mut Port, &Attachment) -> Result<T, Error>) -> io::Result<T> {
        let idle = || self.idle.lock().expect("a panic ends the process");
        let port = idle().pop();
        let mut port = port.map_or_else(|| self.task.port(), Ok).map_err(io::Error::other)?;
        let outcome = request(&mut port, &self.attachment);
        idle().push(port);
        outcome.map_err(io::Error::other)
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
        self.call(|port, to| port.write(to, offset, data))
    }

    fn zero(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.call(|port, to| port.discard(to, offset, bytes))
    }

    fn flush(&self) -> io::Result<()> {
        self.call(Port::flush)
    }

    fn is_blank(&self) -> io::Result<bool> {
        self.call(Port::is_blank)
    }
}
