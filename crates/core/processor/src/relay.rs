//! Carries the frames of a crowded processor blade's quiet ports over [trunks](fatewire_wire::trunk).
//!
//! The relay never waits for a port. It queues a port's answers, of which there are at most as many as the port has slots,
//! and closes the link of one that breaks the protocol.
//!
//! A trunk delivers in order, so on a full link a read waits for all the pages ahead of it. The first trunk to a pipeline
//! therefore takes a few reads from each port, and a fixed number of other light requests from all ports together. The rest
//! *overflow* to a trunk for their kind. No request is held back, so one that stalls delays no other.

use fatewire_wire::control_page::Switch;
use fatewire_wire::machine::CONTROL_TAG;
use fatewire_wire::page::{DEMAND_DEPTH, Op, Pace, Reply, Request, SLOTS_PER_PORT};
use fatewire_wire::trunk::{Channel, Frame, Signal, Via};
use fatewire_wire::{
    Endpoint, Event, Identity, Io, Lane, LinkId, Machine, Malformed, PipelineId, PortId, RackId, Time, decode,
};
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

/// The most requests in flight on a first trunk, apart from demand reads. Light loads fit, and so stay in one batch.
const SPARE_PLACES: usize = 32;

/// How often a relay whose ports wait checks that the network has not lost their trunks.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Which of the trunks to a pipeline a request takes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    First,
    Overflow { is_write: bool, is_bulk: bool },
}

/// The right by which a request is on the first trunk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Demand,
    Spare,
}

struct Port {
    id: PortId,
    pipeline: Option<PipelineId>,
    /// The trunks on which it has a channel.
    trunks: BTreeMap<Way, LinkId>,
    /// Each channel begins with a greeting, and the port expects only one.
    is_greeted: bool,
    unanswered: usize,
    /// The slots of its unanswered requests on the first trunk.
    places: Vec<(u16, Place)>,
}

impl Port {
    fn count(&self, place: Place) -> usize {
        self.places.iter().filter(|(_, it)| *it == place).count()
    }
}

struct Trunk {
    route: (PipelineId, Way),
    spare_places: usize,
}

/// The trunks to the active switch.
#[derive(Default)]
struct Trunks {
    switch: Option<Switch>,
    open: BTreeMap<LinkId, Trunk>,
}

impl Trunks {
    /// The trunk of `way` for the port on `link`. It is dialled, and the port's channel is opened, if need be.
    fn join(&mut self, link: LinkId, port: &mut Port, way: Way, io: &mut impl Io<Switch>) -> Result<LinkId, Malformed> {
        if let Some(trunk) = port.trunks.get(&way) {
            return Ok(*trunk);
        }
        let (Switch { name, address, .. }, pipeline) = self.switch.as_ref().zip(port.pipeline).ok_or(Malformed)?;
        let known = self.open.iter().find(|(_, it)| it.route == (pipeline, way)).map(|(trunk, _)| *trunk);
        let trunk = known.unwrap_or_else(|| {
            let trunk = io.dial(&Endpoint { name: name.clone(), address: *address, lane: Lane::Data(pipeline) });
            if way != Way::First {
                io.say(trunk, &Signal::Overflow);
            }
            self.open.insert(trunk, Trunk { route: (pipeline, way), spare_places: SPARE_PLACES });
            trunk
        });
        io.say(trunk, &Signal::Open(Channel(link.0), port.id));
        port.trunks.insert(way, trunk);
        Ok(trunk)
    }

    /// The spare places that are free on the port's first trunk.
    fn spare_places(&mut self, port: &Port) -> Option<&mut usize> {
        Some(&mut self.open.get_mut(port.trunks.get(&Way::First)?)?.spare_places)
    }
}

/// The state machine on a data lane of a processor blade. Its mail names the active switch.
pub struct Relay {
    rack: RackId,
    pipelines: u16,
    trunks: Trunks,
    /// A port's channels have the number of its link.
    ports: BTreeMap<LinkId, Port>,
    /// Whether a request may be unanswered, and when to look.
    is_owed: bool,
    review_at: Option<Time>,
}

impl Relay {
    /// A relay for a rack with this many pipelines.
    pub fn new(rack: RackId, pipelines: u16) -> Self {
        Self { rack, pipelines, trunks: Trunks::default(), ports: BTreeMap::new(), is_owed: false, review_at: None }
    }

    fn port_frame(&mut self, link: LinkId, frame: &[u8], io: &mut impl Io<Switch>) -> Result<(), Malformed> {
        let port = self.ports.get_mut(&link).ok_or(Malformed)?;
        let Some(spare_places) = self.trunks.spare_places(port) else {
            let Via { switch, pipeline } = decode(frame)?;
            if self.trunks.switch.as_ref().is_none_or(|it| it.switch_epoch != switch) || pipeline.0 >= self.pipelines {
                return Err(Malformed);
            }
            port.pipeline = Some(pipeline);
            return self.trunks.join(link, port, Way::First, io).map(drop);
        };
        let (request, body) = Request::parse(frame)?;
        if port.unanswered == SLOTS_PER_PORT {
            return Err(Malformed);
        }
        port.unanswered += 1;
        self.is_owed = true;
        let is_bulk = Pace::of(request.op, port.unanswered) == Pace::Bulk;
        let way = if request.op == Op::Read && port.count(Place::Demand) < DEMAND_DEPTH {
            port.places.push((request.slot.get(), Place::Demand));
            Way::First
        } else if !is_bulk && *spare_places > 0 {
            *spare_places -= 1;
            port.places.push((request.slot.get(), Place::Spare));
            Way::First
        } else {
            Way::Overflow { is_write: request.op == Op::Write, is_bulk }
        };
        Channel(link.0).send(self.trunks.join(link, port, way, io)?, &frame[..size_of::<Request>()], body, io);
        Ok(())
    }

    fn trunk_frame(&mut self, trunk: LinkId, frame: &[u8], io: &mut impl Io<Switch>) -> Result<(), Malformed> {
        match Frame::parse(frame)? {
            Frame::Carried(Channel(link), frame) => self.pass_back(trunk, LinkId(link), frame, io)?,
            Frame::Signal(Signal::Close(Channel(link))) => self.end_port(LinkId(link), io),
            Frame::Signal(Signal::Open(..) | Signal::Overflow) => return Err(Malformed),
        }
        Ok(())
    }

    /// Gives the port on `link` a frame from the switch.
    fn pass_back(
        &mut self,
        trunk: LinkId,
        link: LinkId,
        frame: &[u8],
        io: &mut impl Io<Switch>,
    ) -> Result<(), Malformed> {
        let Some(port) = self.ports.get_mut(&link) else { return Ok(()) };
        if frame.first() == Some(&CONTROL_TAG) && mem::replace(&mut port.is_greeted, true) {
            return Ok(());
        }
        if let Ok((reply, _)) = Reply::parse(frame)
            && reply.status.is_final()
        {
            port.unanswered = port.unanswered.checked_sub(1).ok_or(Malformed)?;
            if port.trunks.get(&Way::First) == Some(&trunk)
                && let Some(index) = port.places.iter().position(|(slot, _)| *slot == reply.slot.get())
                && port.places.swap_remove(index).1 == Place::Spare
                && let Some(spare_places) = self.trunks.spare_places(port)
            {
                *spare_places += 1;
            }
        }
        io.send(link, frame, &[]);
        Ok(())
    }

    /// Closes a port's link and its channels.
    fn end_port(&mut self, link: LinkId, io: &mut impl Io<Switch>) {
        let Some(port) = self.ports.remove(&link) else { return };
        io.close(link);
        if let Some(spare_places) = self.trunks.spare_places(&port) {
            *spare_places += port.count(Place::Spare);
        }
        for trunk in port.trunks.into_values().filter(|trunk| self.trunks.open.contains_key(trunk)) {
            io.say(trunk, &Signal::Close(Channel(link.0)));
        }
    }

    /// Closes a port's link, or a trunk and the links of all its ports.
    fn end(&mut self, link: LinkId, io: &mut impl Io<Switch>) {
        if self.trunks.open.remove(&link).is_none() {
            return self.end_port(link, io);
        }
        io.close(link);
        let users = self.ports.iter().filter(|(_, port)| port.trunks.values().any(|trunk| *trunk == link));
        users.map(|(port, _)| *port).collect::<Vec<_>>().into_iter().for_each(|port| self.end_port(port, io));
    }
}

impl Machine for Relay {
    type Mail = Switch;

    fn handle(&mut self, _: Time, event: Event<'_, Switch>, io: &mut impl Io<Switch>) {
        match event {
            Event::Accepted(link, Identity::Port(rack, id)) if rack == self.rack => {
                let (pipeline, trunks, is_greeted, unanswered, places) = Default::default();
                self.ports.insert(link, Port { id, pipeline, trunks, is_greeted, unanswered, places });
            }
            Event::Accepted(link, _) => io.close(link),
            Event::Frame(link, frame) => {
                let is_trunk = self.trunks.open.contains_key(&link);
                if if is_trunk { self.trunk_frame(link, frame, io) } else { self.port_frame(link, frame, io) }.is_err()
                {
                    self.end(link, io);
                }
            }
            Event::Closed { link, .. } => self.end(link, io),
            Event::Mail(switch) => {
                self.trunks.switch = Some(switch);
                while let Some((&trunk, _)) = self.trunks.open.first_key_value() {
                    self.end(trunk, io);
                }
            }
        }
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<Switch>) -> Time {
        if self.review_at.take_if(|at| *at <= now).is_some() {
            let waiting = self.ports.values().filter(|port| port.unanswered > 0);
            let owing: BTreeSet<_> = waiting.flat_map(|port| port.trunks.values().copied()).collect();
            self.is_owed = !owing.is_empty();
            owing.into_iter().for_each(|trunk| io.expect_answer(trunk));
        }
        if self.is_owed { *self.review_at.get_or_insert(now + REVIEW_INTERVAL) } else { Time::NEVER }
    }
}

#[cfg(test)]
mod tests;
