//! The links of one thread that have rings, and so must be looked at: the kernel knows nothing of their work.

use crate::link::{Link, Table};
use crate::ring::Rings;
use fatewire_wire::{LinkId, Time};
use std::time::Duration;

/// A link is *busy* if it is read this many times within [`BUSY_WITHIN`], and only then is it offered rings. One that is
/// short-lived or slow so costs no memory, and a failover need not make rings for thousands of ports at once.
pub const READS_WHEN_BUSY: u32 = 64;
pub const BUSY_WITHIN: Duration = Duration::from_secs(4);

/// The most accepted links with rings on one thread. The rest stay on their sockets, unless one of these is no longer
/// busy. That one is then closed, and its dialler comes back by itself.
const OFFERS_MAX: usize = 16;

/// The time between looks for rings whose memory can be freed, while there may be any.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Polled {
    /// Links whose input comes by ring.
    pub links: Vec<LinkId>,
    /// Accepted links that have been offered rings.
    offered: Vec<LinkId>,
    /// Peers must ring the doorbell.
    asleep: bool,
    pub next_trim: Option<Time>,
}

/// Whether one more link can have rings.
pub enum Room {
    Free,
    InPlaceOf(LinkId),
    None,
}

impl Polled {
    pub fn room(&self, links: &Table<Link>, now: Time) -> Room {
        if self.offered.len() < OFFERS_MAX {
            return Room::Free;
        }
        let stale = |id: &&LinkId| links.peek(**id).is_some_and(|link| now.since(link.counted_from) > BUSY_WITHIN);
        self.offered.iter().find(stale).map_or(Room::None, |id| Room::InPlaceOf(*id))
    }

    pub fn note_offer(&mut self, id: LinkId) {
        self.offered.push(id);
    }

    /// Makes sure that a trim is coming if these rings need one.
    #[inline]
    pub fn schedule_trim(&mut self, rings: &Rings) {
        if self.next_trim.is_none() && rings.is_spread() {
            self.next_trim = Some(crate::now() + TRIM_INTERVAL);
        }
    }

    /// Frees what idle rings hold, if it is time to.
    #[inline]
    pub fn trim(&mut self, links: &mut Table<Link>) {
        if self.next_trim.take_if(|at| *at <= crate::now()).is_none() {
            return;
        }
        for index in 0..self.links.len() {
            if let Some(rings) = links.get(self.links[index]).and_then(|link| link.stream.carrier.rings_mut()) {
                rings.trim();
                self.schedule_trim(rings);
            }
        }
    }

    pub fn forget(&mut self, id: LinkId) {
        self.links.retain(|other| *other != id);
        self.offered.retain(|other| *other != id);
    }

    /// The link at `index` in [`Polled::links`], with its rings.
    #[inline]
    pub fn at<'a>(&self, index: usize, links: &'a Table<Link>) -> Option<(LinkId, &'a Rings)> {
        let id = *self.links.get(index)?;
        Some((id, links.peek(id)?.stream.carrier.rings()?))
    }

    #[inline]
    fn rings<'a>(&self, links: &'a Table<Link>) -> impl Iterator<Item = (LinkId, &'a Rings)> {
        (0..).map_while(|index| self.at(index, links))
    }

    #[inline]
    pub fn have_work(&self, links: &Table<Link>) -> bool {
        self.rings(links).any(|(_, rings)| rings.has_input() || rings.is_unblocked())
    }

    /// Asks for doorbells, and returns whether there is work that none will announce.
    pub fn sleep(&mut self, links: &Table<Link>) -> bool {
        self.asleep = true;
        self.rings(links).for_each(|(_, rings)| rings.set_awake(false));
        self.have_work(links)
    }

    #[inline]
    pub fn is_asleep(&self) -> bool {
        self.asleep
    }

    /// Spares the peers their doorbells.
    #[inline]
    pub fn wake(&mut self, links: &Table<Link>) {
        if std::mem::take(&mut self.asleep) {
            self.rings(links).for_each(|(_, rings)| rings.set_awake(true));
        }
    }
}
