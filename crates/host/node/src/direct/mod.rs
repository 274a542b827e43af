//! Gives a pipeline direct access to the memory blades on its host, through [windows](fatewire_blade::window).
//!
//! [`Direct`] sits between the pipeline and its links, as a network card with RDMA would. While any delay or cut is emulated, it leaves
//! everything to the links.

mod link;
#[cfg(test)]
mod tests;

use fatewire_net::emulation::{Emulator, PageConditions};
use fatewire_wire::blade::{Apply, Tag, ToBlade};
use fatewire_wire::machine::{Exit, PageUse};
use fatewire_wire::{Endpoint, Event, GroupId, Io, Lane, LinkId, Machine, Page, Time, decode};
use link::NearLink;
use std::net::SocketAddr;
use std::sync::Arc;

/// A pipeline's links to blades on this host. There are few.
#[derive(Default)]
struct Links(Vec<LinkId>, Vec<NearLink>);

impl Links {
    #[inline]
    fn get(&mut self, link: LinkId) -> Option<&mut NearLink> {
        self.0.iter().position(|it| *it == link).map(|at| &mut self.1[at])
    }

    fn add(&mut self, link: LinkId) {
        self.0.push(link);
        self.1.push(NearLink::default());
    }

    fn remove(&mut self, link: LinkId) {
        if let Some(at) = self.0.iter().position(|it| *it == link) {
            self.0.swap_remove(at);
            self.1.swap_remove(at);
        }
    }
}

/// Wraps the machine of a pipeline.
pub struct Direct<M> {
    machine: M,
    access: Access,
}

struct Access {
    links: Links,
    conditions: PageConditions,
    is_enabled: bool,
}

impl<M> Direct<M> {
    pub fn new(machine: M, emulator: &Arc<Emulator>, is_enabled: bool) -> Self {
        let conditions = PageConditions::new(emulator.clone());
        Self { machine, access: Access { links: Links::default(), conditions, is_enabled } }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the wrapped machine's own method")]
impl<M: Machine> Machine for Direct<M> {
    type Mail = M::Mail;

    #[inline]
    fn handle(&mut self, now: Time, event: Event<'_, M::Mail>, io: &mut impl Io<M::Mail>) {
        match event {
            Event::Frame(link, frame) if self.access.links.get(link).is_some_and(|it| it.takes(frame)) => return,
            Event::Closed { link, .. } => self.access.links.remove(link),
            _ => {}
        }
        self.machine.handle(now, event, &mut Near { access: &mut self.access, io, now });
    }

    #[inline]
    fn tick(&mut self, now: Time, io: &mut impl Io<M::Mail>) -> Time {
        let mut next = self.machine.tick(now, &mut Near { access: &mut self.access, io, now });
        let Links(ids, links) = &mut self.access.links;
        for (id, link) in ids.iter().zip(links) {
            if let Some(message) = link.tick(now) {
                io.say(*id, &message);
            }
            next = next.min(link.deadline());
        }
        next
    }

    fn make_room(&mut self, now: Time, io: &mut impl Io<M::Mail>) {
        self.machine.make_room(now, &mut Near { access: &mut self.access, io, now });
    }

    #[inline]
    fn preview(mail: &[M::Mail]) {
        M::preview(mail);
    }

    #[inline]
    fn preview_frames<'a>(&self, link: LinkId, frames: impl Iterator<Item = &'a [u8]>) {
        self.machine.preview_frames(link, frames);
    }

    #[inline]
    fn wants_its_core(&self, now: Time) -> bool {
        self.machine.wants_its_core(now)
    }

    #[inline]
    fn may_poll(&self, now: Time) -> bool {
        self.machine.may_poll(now)
    }

    #[inline]
    fn page_use(&self, link: LinkId, frame: &[u8]) -> PageUse {
        self.machine.page_use(link, frame)
    }

    fn exit(&self) -> Option<Exit> {
        self.machine.exit()
    }
}

/// The [`Io`] that the pipeline sees. Every frame must pass its `send`, because a window's writes are ordered by counting frames.
struct Near<'a, I> {
    access: &'a mut Access,
    io: &'a mut I,
    now: Time,
}

impl Access {
    #[inline]
    fn usable(&mut self, link: LinkId) -> Option<&mut NearLink> {
        self.links.get(link).filter(|_| !self.conditions.are_set())
    }
}

impl<Mail, I: Io<Mail>> Io<Mail> for Near<'_, I> {
    fn dial(&mut self, to: &Endpoint) -> LinkId {
        let link = self.io.dial(to);
        if self.access.is_enabled && !self.io.crosses_hosts(link) {
            self.access.links.add(link);
        }
        link
    }

    #[inline]
    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        if let Some(near) = self.access.links.get(link) {
            let is_fetch = [Tag::Read, Tag::Probe].iter().any(|tag| head.first() == Some(&(*tag as u8)));
            let only_looks = || {
                matches!(
                    decode(head),
                    Ok(ToBlade::Ping | ToBlade::Export { .. } | ToBlade::Push { .. } | ToBlade::Digest { .. })
                )
            };
            near.sending(!is_fetch && !only_looks());
        }
        self.io.send(link, head, body);
    }

    #[inline]
    fn read_directly<'a>(&mut self, link: LinkId, group: GroupId, page: u32, image: &'a mut Page) -> Option<&'a [u8]> {
        self.access.usable(link)?.read(self.now, group, page, image)
    }

    #[inline]
    fn write_directly(&mut self, link: LinkId, apply: &Apply, body: &[u8]) -> Option<bool> {
        self.access.usable(link)?.write(self.now, apply, body)
    }

    fn close(&mut self, link: LinkId) {
        self.access.links.remove(link);
        self.io.close(link);
    }

    #[inline]
    fn post(&mut self, to: Lane, mail: Mail) {
        self.io.post(to, mail);
    }

    #[inline]
    fn queued(&self, link: LinkId) -> usize {
        self.io.queued(link)
    }

    fn is_elsewhere(&self, address: SocketAddr) -> bool {
        self.io.is_elsewhere(address)
    }

    #[inline]
    fn crosses_hosts(&self, link: LinkId) -> bool {
        self.io.crosses_hosts(link)
    }

    fn is_carrying(&self, link: LinkId, within: std::time::Duration) -> bool {
        self.io.is_carrying(link, within)
    }

    fn expedite(&mut self, link: LinkId, is_urgent: bool) {
        self.io.expedite(link, is_urgent);
    }
}
