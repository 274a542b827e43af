//! Watches a switch's frames, to find the processors whose deaths it proposes without ever having had their reports.

use fatewire_switch::{Mail, Supervisor};
use fatewire_wire::command::Command;
use fatewire_wire::controller::ToController;
use fatewire_wire::machine::Exit;
use fatewire_wire::switch::ToSwitch;
use fatewire_wire::{Endpoint, Event, Incarnation, Io, Lane, LinkId, Machine, SwitchEpoch, Time, decode};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// The parts that the switch of each epoch has proposed before it had a report from them.
pub type Unreported = Rc<RefCell<BTreeSet<(SwitchEpoch, Incarnation)>>>;

pub struct Watched {
    supervisor: Supervisor,
    /// The accepted links, each with the processor whose report came on it.
    accepted: BTreeMap<LinkId, Option<Incarnation>>,
    reported: BTreeSet<Incarnation>,
    unreported: Unreported,
}

impl Watched {
    pub fn new(supervisor: Supervisor, unreported: Unreported) -> Self {
        Self { supervisor, accepted: BTreeMap::new(), reported: BTreeSet::new(), unreported }
    }

    fn tapped<'a, I>(&'a mut self, io: &'a mut I) -> (&'a mut Supervisor, Tap<'a, I>) {
        let Self { supervisor, accepted, reported, unreported } = self;
        (supervisor, Tap { io, accepted, reported, unreported })
    }
}

impl Machine for Watched {
    type Mail = Mail;

    fn handle(&mut self, now: Time, event: Event<'_, Mail>, io: &mut impl Io<Mail>) {
        match event {
            Event::Accepted(link, _) => _ = self.accepted.insert(link, None),
            Event::Frame(link, frame)
                if let Some(sender) = self.accepted.get_mut(&link)
                    && let Ok(ToSwitch::Report { processor, .. }) = decode(frame) =>
            {
                *sender = Some(processor)
            }
            _ => {}
        }
        let (supervisor, mut tap) = self.tapped(io);
        supervisor.handle(now, event, &mut tap);
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<Mail>) -> Time {
        let (supervisor, mut tap) = self.tapped(io);
        supervisor.tick(now, &mut tap)
    }

    fn exit(&self) -> Option<Exit> {
        self.supervisor.exit()
    }
}

struct Tap<'a, I> {
    io: &'a mut I,
    accepted: &'a BTreeMap<LinkId, Option<Incarnation>>,
    reported: &'a mut BTreeSet<Incarnation>,
    unreported: &'a Unreported,
}

impl<I: Io<Mail>> Io<Mail> for Tap<'_, I> {
    fn dial(&mut self, to: &Endpoint) -> LinkId {
        self.io.dial(to)
    }

    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        if let Some(sender) = self.accepted.get(&link) {
            // A switch answers a report only if it accepts it, or if the sender is dead already.
            self.reported.extend(*sender);
        } else if let Ok(ToController::Propose(_, Command::Declare { switch, proposal }, _)) = decode(head) {
            let parts = proposal.seeds.parts.into_keys().filter(|part| !self.reported.contains(part));
            self.unreported.borrow_mut().extend(parts.map(|part| (switch, part)));
        }
        self.io.send(link, head, body);
    }

    fn close(&mut self, link: LinkId) {
        self.io.close(link);
    }

    fn post(&mut self, to: Lane, mail: Mail) {
        self.io.post(to, mail);
    }

    fn liveness_link(&mut self, link: LinkId) {
        self.io.liveness_link(link);
    }

    fn queued(&self, link: LinkId) -> usize {
        self.io.queued(link)
    }
}
