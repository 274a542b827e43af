//! A single link with a blocking interface.

use crate::{Credentials, Driver, LinkError, now};
use fatewire_wire::{Endpoint, Event, Io, LinkId, decode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::time::Duration;

/// A blocking link, for a caller that sends a request and has nothing to do until the answer arrives.
pub struct Connection {
    driver: Driver,
    link: LinkId,
    frames: VecDeque<Vec<u8>>,
    ended: bool,
}

impl Connection {
    /// Starts to dial `to`. If the dial fails, [`Connection::receive`] returns the error.
    pub fn open(credentials: &Credentials, to: &Endpoint) -> Result<Self, LinkError> {
        let mut driver = Driver::new(credentials)?;
        driver.replaces_links = false;
        let link = driver.dial(to);
        Ok(Self { driver, link, frames: VecDeque::new(), ended: false })
    }

    /// Queues a control message. Only a call to [`Connection::receive`] guarantees that it is sent.
    pub fn say(&mut self, message: &impl Serialize) {
        self.driver.say(self.link, message);
        self.driver.flush();
    }

    /// Waits for the next control message. The link can still be used after [`LinkError::TimedOut`].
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

    /// Sends `message`, and waits for the next message from the peer.
    pub fn call<T: DeserializeOwned>(&mut self, message: &impl Serialize, timeout: Duration) -> Result<T, LinkError> {
        self.say(message);
        self.receive(timeout)
    }
}
