//! One blocking link.

use crate::{Credentials, Driver, LinkError, now};
use fatewire_wire::{Endpoint, Event, Io, LinkId, decode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::time::Duration;

/// A link for a caller that asks, waits for the answer, and has nothing else to do.
pub struct Connection {
    driver: Driver,
    link: LinkId,
    frames: VecDeque<Vec<u8>>,
    ended: bool,
}

impl Connection {
    /// Starts to dial. If that fails, [`Connection::receive`] says why.
    pub fn open(credentials: &Credentials, to: &Endpoint) -> Result<Self, LinkError> {
        let mut driver = Driver::new(credentials)?;
        let link = driver.dial(to);
        Ok(Self { driver, link, frames: VecDeque::new(), ended: false })
    }

    /// Queues a control message. It is sure to leave only during a [`Connection::receive`].
    pub fn say(&mut self, message: &impl Serialize) {
        self.driver.say(self.link, message);
        self.driver.flush();
    }

    /// The next control message. After [`LinkError::TimedOut`] the link can still be used.
    pub fn receive<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T, LinkError> {
        let deadline = now() + timeout;
        let mut late = false;
        loop {
            if let Some(frame) = self.frames.pop_front() {
                return Ok(decode(&frame)?);
            } else if self.ended {
                return Err(self.driver.take_failure().unwrap_or(LinkError::Ended));
            } else if late {
                return Err(LinkError::TimedOut);
            }
            self.driver.poll(deadline, |_, event, _| match event {
                Event::Frame(_, frame) => self.frames.push_back(frame.to_vec()),
                Event::Closed { .. } => self.ended = true,
                Event::Accepted(..) | Event::Mail(()) => {}
            });
            late = now() >= deadline;
        }
    }

    /// Says `message`, and returns the next that arrives.
    pub fn call<T: DeserializeOwned>(&mut self, message: &impl Serialize, timeout: Duration) -> Result<T, LinkError> {
        self.say(message);
        self.receive(timeout)
    }
}
