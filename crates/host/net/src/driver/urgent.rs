//! Lets [expedited](fatewire_wire::Io::expedite) links interrupt a turn's work on other links between hosts.
//!
//! A loaded turn takes about a millisecond. So while urgent frames are expected, the driver looks for them every few
//! frames and between writes, and sends what they cause at once. Each look reads a link once, and is followed by at least
//! as long a stretch of the other work.

use super::handler::Handler;
use super::{Driver, WATCHED};
use crate::idle::wait;
use crate::now;
use crate::scratch::Scratch;
use fatewire_wire::{LinkId, Time};
use rustix::event::epoll::EventFlags;
use std::time::Duration;

/// How long after an urgent frame the driver expects more.
const EXPECTED: Duration = Duration::from_millis(20);

/// The least time between two looks. One that finds nothing costs about a microsecond.
const INTERVAL: Duration = Duration::from_micros(15);

/// The frames that are handled between two readings of the clock.
pub const FRAMES_PER_LOOK: usize = 8;

#[derive(Default)]
pub struct Urgency {
    expected_until: Time,
    is_expected: bool,
    next_look: Time,
    /// A look needs buffers of its own, because it interrupts the use of the driver's.
    buffers: Option<(Scratch, Vec<(u64, EventFlags)>)>,
}

impl Urgency {
    pub fn heard(&mut self, now: Time) {
        (self.expected_until, self.is_expected) = (now + EXPECTED, true);
    }

    #[inline]
    pub fn is_expected(&self) -> bool {
        self.is_expected
    }

    /// Notes that the driver has just asked epoll.
    pub fn waited(&mut self) {
        if self.is_expected {
            let time = now();
            (self.next_look, self.is_expected) = (time + INTERVAL, time < self.expected_until);
        }
    }
}

impl<Mail> Driver<Mail> {
    #[inline]
    pub(super) fn is_urgent(&self, id: LinkId) -> bool {
        self.links.peek(id).is_some_and(|link| link.is_urgent)
    }

    /// Serves the urgent links if a look is due, in the middle of the work on link `busy`. Returns whether any had input.
    pub(super) fn serve_urgent(&mut self, busy: LinkId, handle: &mut impl Handler<Mail>) -> bool {
        let start = now();
        if start < self.urgency.next_look || self.is_urgent(busy) {
            return false;
        }
        self.urgency.next_look = Time::NEVER;
        let (mut scratch, mut events) = self.urgency.buffers.take().unwrap_or_else(|| (Scratch::new(), Vec::new()));
        // Epoll reports links again for as long as they are ready, and a doorbell only ends a wait.
        wait(&self.poller, &mut events, Some(Duration::ZERO));
        events.retain(|(token, flags)| {
            token & WATCHED == 0 && flags.contains(EventFlags::IN) && self.is_urgent(LinkId(*token))
        });
        let has_input = !events.is_empty();
        for (token, _) in events.drain(..) {
            self.read(LinkId(token), true, Scratch::READ_BYTES, &mut scratch, handle);
        }
        self.send_urgent();
        self.urgency.buffers = Some((scratch, events));
        let end = now();
        self.urgency.next_look = end + end.since(start).max(INTERVAL);
        has_input
    }

    fn send_urgent(&mut self) {
        while let Some(index) = self.dirty.iter().rposition(|id| self.is_urgent(*id)) {
            let id = self.dirty.swap_remove(index);
            self.write(id);
        }
    }

    /// Sends a turn's output, with that of urgent links first and in between. Returns whether it handled any event.
    pub(super) fn send_around_urgent(&mut self, handle: &mut impl Handler<Mail>) -> bool {
        self.send_urgent();
        let mut has_handled = false;
        for _ in 0..self.dirty.len() {
            let Some(id) = self.dirty.pop() else { break };
            has_handled |= self.serve_urgent(id, handle);
            self.write(id);
        }
        has_handled
    }
}
