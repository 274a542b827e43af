//! Sends [demand](crate::pipeline::demand) reads past the group's sequence, on an express link.
//!
//! That is safe for a page whose writes are all confirmed, since every replica has those. A write that begins later may
//! reach the blade first, so the answer is held until the page's writes up to then are confirmed too.

use super::{Read, Waiters};
use crate::group::Group;
use crate::group::lateness::Health;
use crate::mail::Mail;
use crate::pipeline::scheduler::Direction;
use crate::pipeline::{Caller, Turn};
use fatewire_wire::blade::{Fetch, Tag};
use fatewire_wire::page::Request;
use fatewire_wire::{Io, LinkId};
use zerocopy::IntoBytes;

/// The form of `fetch` for a replica's own link.
pub fn in_order(fetch: Fetch) -> Fetch {
    if fetch.tag == Tag::Demand { Fetch { tag: Tag::Read, ..fetch } } else { fetch }
}

impl Group {
    fn demand(&self, page: u32, ticket: u64) -> Fetch {
        Fetch { tag: Tag::Demand, group: self.id.0.into(), ticket: ticket.into(), page: page.into(), arg: 0.into() }
    }

    /// The link on which a demand read of `page` may overtake bulk traffic now. This uses its tenant's allowance.
    pub fn express_link(&self, turn: &mut Turn<'_, impl Io<Mail>>, page: u32) -> Option<LinkId> {
        if !turn.shared.demand.has_bulk(turn.now) || self.durable() {
            return None;
        }
        let (replica, switch) = (&self.replicas[self.reader(&[])?], turn.switch_epoch());
        let may_overtake = turn.io.crosses_hosts(replica.link)
            && self.stream.barrier(&self.demand(page, 0)) <= self.stream.confirmed
            && self.channels(Direction::Read).all(|it| turn.shared.scheduler.has_express_room(it, self.tenant()))
            && turn.shared.demand.allows(turn.now, self.tenant());
        let holder = self.holders().find(|it| it.incarnation == replica.incarnation).filter(|_| may_overtake)?;
        turn.shared.express.link(holder, switch, turn.io)
    }

    /// Starts an admitted read on the link that [`Group::express_link`] has just returned.
    pub fn start_demand(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        caller: Caller,
        request: &Request,
        page: u32,
        link: LinkId,
    ) {
        self.requests += 1;
        turn.shared.counters.reads += 1;
        let (fetch, reader) =
            (Fetch { arg: request.arg, ..self.demand(page, turn.serial()) }, self.reader(&[]).expect("it has a link"));
        let replica = &mut self.replicas[reader];
        replica.operations += 1;
        turn.io.send(link, fetch.as_bytes(), &[]);
        let (waiters, asked, corrupt) = (Waiters::of(caller), replica.incarnation, Vec::new());
        let read = Read { waiters, fetch, asked, sequenced: 0, is_hedged: false, barrier: 0, corrupt };
        self.stream.reads.insert(fetch.ticket.get(), read);
        self.schedule_check(turn);
    }

    /// Sends the unanswered demand reads again, on their replicas' own links. The first answer counts.
    ///
    /// A silent replica holds the group's writes until it answers something. The read that it owes may have been lost with an
    /// express link after a mirror had answered, so it is sent another, whose ticket nobody has.
    pub fn resend_demands(&mut self, io: &mut impl Io<Mail>) {
        let mut reads: Vec<_> = self.stream.reads.values().filter(|read| read.fetch.tag == Tag::Demand).collect();
        reads.sort_by_key(|read| read.fetch.ticket.get());
        for read in reads {
            self.replica(read.asked).inspect(|it| io.send(it.link, in_order(read.fetch).as_bytes(), &[]));
        }
        for replica in self.replicas.iter().filter(|it| it.punctuality.health == Health::Silent) {
            if replica.whole
                && replica.applied >= self.stream.sequenced
                && !self.durable()
                && io.crosses_hosts(replica.link)
            {
                io.send(replica.link, in_order(self.demand(0, 0)).as_bytes(), &[]);
            }
        }
    }
}
