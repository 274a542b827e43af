//! Adapts a [`Machine`] of any type to run as a thread of a simulated process.

use super::net::Net;
use super::{Arrival, Thread};
use fatewire_wire::machine::Exit;
use fatewire_wire::{Endpoint, Event, Identity, Io, Lane, LinkId, Machine, Time};
use std::any::Any;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

/// A machine with its type erased.
pub trait Program {
    /// See [`Machine::handle`].
    fn handle(&mut self, now: Time, arrival: Arrival, io: &mut SimulatedIo<'_>);
    /// See [`Machine::tick`].
    fn tick(&mut self, now: Time, io: &mut SimulatedIo<'_>) -> Time;
    /// See [`Machine::exit`].
    fn exit(&self) -> Option<Exit>;
}

/// A shared pointer, through which the simulator's checks and scenarios can inspect a machine between its turns.
pub type Shared<M> = Rc<RefCell<M>>;

pub fn share<M>(machine: M) -> Shared<M> {
    Rc::new(RefCell::new(machine))
}

impl<M: Machine<Mail: 'static>> Program for Shared<M> {
    fn handle(&mut self, now: Time, arrival: Arrival, io: &mut SimulatedIo<'_>) {
        let mut take = |event: Event<'_, M::Mail>| self.borrow_mut().handle(now, event, io);
        match arrival {
            Arrival::Accepted(link, identity) => take(Event::Accepted(link, identity)),
            Arrival::Frame(link, frame) => take(Event::Frame(link, &frame)),
            Arrival::Closed { link, closure } => take(Event::Closed { link, closure }),
            Arrival::Mail(mail) => take(Event::Mail(*mail.downcast().expect("a process has one type of mail"))),
        }
    }

    fn tick(&mut self, now: Time, io: &mut SimulatedIo<'_>) -> Time {
        self.borrow_mut().tick(now, io)
    }

    fn exit(&self) -> Option<Exit> {
        self.borrow().exit()
    }
}

/// The [`Io`] of one simulated thread.
pub struct SimulatedIo<'a> {
    pub(super) net: &'a mut Net,
    pub(super) thread: Thread,
    pub(super) identity: &'a Shared<Identity>,
}

impl<Mail: Any> Io<Mail> for SimulatedIo<'_> {
    fn dial(&mut self, to: &Endpoint) -> LinkId {
        self.net.dial(self.thread, to, self.identity.borrow().clone())
    }

    fn crosses_hosts(&self, _: LinkId) -> bool {
        true
    }

    /// A task's port would look for a relay, which is not simulated.
    fn is_elsewhere(&self, _: SocketAddr) -> bool {
        self.net.are_parts_apart && matches!(*self.identity.borrow(), Identity::Part(_))
    }

    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        self.net.send(self.thread, link, [head, body].concat());
    }

    /// Simulated traffic is too light to fill a link. To exercise the code for full links, one link in seven always
    /// reports that it is full.
    fn queued(&self, link: LinkId) -> usize {
        if link.0.is_multiple_of(7) { usize::MAX } else { 0 }
    }

    fn close(&mut self, link: LinkId) {
        self.net.close(link);
    }

    fn post(&mut self, to: Lane, mail: Mail) {
        self.net.post(self.thread, Thread { lane: to, ..self.thread }, Box::new(mail));
    }
}
