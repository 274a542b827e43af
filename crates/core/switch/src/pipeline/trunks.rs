//! Gives each channel of a [trunk](fatewire_wire::trunk) a link id, so that the rest of the pipeline sees a port's link.

use crate::Map;
use crate::mail::Mail;
use fatewire_wire::trunk::{Channel, Frame, Signal};
use fatewire_wire::{Closure, Event, Identity, Io, LinkId, Malformed, RackId, Time};
use std::collections::BTreeMap;

/// The ids of channels count from here, which no driver reaches.
const FIRST_ID: u64 = 1 << 63;

#[derive(Default)]
struct Trunk {
    links: BTreeMap<Channel, LinkId>,
    is_overflow: bool,
    /// The name of the relay's processor blade, and when the trunk last carried a frame that has not been reported.
    processor: String,
    heard_at: Option<Time>,
}

#[derive(Default)]
pub struct Trunks {
    trunks: Map<LinkId, Trunk>,
    channels: Map<LinkId, (LinkId, Channel)>,
    opened: u64,
}

impl Trunks {
    pub fn accept(&mut self, trunk: LinkId, processor: &str) {
        self.trunks.insert(trunk, Trunk { processor: processor.to_owned(), ..Trunk::default() });
    }

    /// The processor blades whose trunks have carried a frame since the last call, each with the time of the latest.
    pub fn take_heard(&mut self) -> Vec<(String, Time)> {
        self.trunks.values_mut().filter_map(|it| it.heard_at.take().map(|at| (it.processor.clone(), at))).collect()
    }

    pub fn is_trunk(&self, link: LinkId) -> bool {
        self.trunks.contains_key(&link)
    }

    /// See [`Signal::Overflow`].
    pub fn is_overflow(&self, link: LinkId) -> bool {
        self.trunks.get(&link).is_some_and(|trunk| trunk.is_overflow)
    }

    pub fn is_channel(&self, link: LinkId) -> bool {
        self.channels.contains_key(&link)
    }

    /// What a frame on a trunk means for one of its channels.
    pub fn event<'a>(
        &mut self,
        now: Time,
        rack: RackId,
        trunk: LinkId,
        frame: &'a [u8],
    ) -> Result<Option<Event<'a, Mail>>, Malformed> {
        let Trunk { links, is_overflow, heard_at, .. } = self.trunks.get_mut(&trunk).ok_or(Malformed)?;
        *heard_at = Some(now);
        Ok(match Frame::parse(frame)? {
            Frame::Carried(channel, frame) => links.get(&channel).map(|link| Event::Frame(*link, frame)),
            Frame::Signal(Signal::Open(channel, _)) if links.contains_key(&channel) => return Err(Malformed),
            Frame::Signal(Signal::Open(channel, port)) => {
                self.opened += 1;
                let link = LinkId(FIRST_ID + self.opened);
                links.insert(channel, link);
                self.channels.insert(link, (trunk, channel));
                Some(Event::Accepted(link, Identity::Port(rack, port)))
            }
            Frame::Signal(Signal::Close(channel)) => links.remove(&channel).map(|link| {
                self.channels.remove(&link);
                Event::Closed { link, closure: Closure::Ended }
            }),
            Frame::Signal(Signal::Overflow) => {
                *is_overflow = true;
                None
            }
        })
    }

    /// Forgets `link` if it is a trunk, and returns the ids of its channels.
    pub fn closed(&mut self, link: LinkId) -> Vec<LinkId> {
        let links = self.trunks.remove(&link).unwrap_or_default().links.into_values();
        links.inspect(|link| _ = self.channels.remove(link)).collect()
    }

    /// Sends a frame on a port's link or channel.
    #[inline]
    pub fn send(&self, link: LinkId, head: &[u8], body: &[u8], io: &mut impl Io<Mail>) {
        match self.channels.get(&link) {
            Some((trunk, channel)) => channel.send(*trunk, head, body, io),
            None => io.send(link, head, body),
        }
    }

    /// Closes a link or a channel.
    pub fn close(&mut self, link: LinkId, io: &mut impl Io<Mail>) {
        let Some((trunk, channel)) = self.channels.remove(&link) else { return io.close(link) };
        self.trunks.entry(trunk).and_modify(|trunk| _ = trunk.links.remove(&channel));
        io.say(trunk, &Signal::Close(channel));
    }
}
