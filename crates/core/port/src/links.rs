//! Chooses the link that carries each request, and dials the switch's pipelines.
//!
//! Any pipeline accepts any request, but forwarding a request to the pipeline that owns its extent involves a second
//! thread of the switch. Each link costs the switch a descriptor. So a port starts with one link, and dials another
//! pipeline only when that pipeline owns a large share of its requests. Traffic that is spread over many pipelines
//! stays on one link, where it travels in batches.

use crate::core::Options;
use crate::sharing::Sharing;
use fatewire_wire::control_page::Switch;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::trunk::Via;
use fatewire_wire::{Endpoint, Io, Lane, LinkId, PipelineId, Time};
use std::time::Duration;

/// The wait before a redial after a link has broken.
const BACKOFF: Backoff = Backoff::Proportional { min: Duration::from_millis(1), max: BACKOFF_MAX };

/// The wait after a refused dial. It starts longer, because the switch has gone and the control page will name the next.
const BACKOFF_REFUSED: Backoff = Backoff::Proportional { min: Duration::from_millis(20), max: BACKOFF_MAX };
const BACKOFF_MAX: Duration = Duration::from_millis(250);

/// A link that has been unused for this long is closed when the port has no room for another link.
const STALE: Duration = Duration::from_secs(1);

/// The port dials a pipeline that owns at least one in this many of its requests.
const SHARE: u32 = 6;

/// The value of `SHARE` for a port that uses more pipelines than it may dial. On a small switch, the pipeline with the
/// hottest page gets a sixth of every port's requests. That pipeline is the busiest, and should not also have to serve
/// a link from every port.
const SHARE_WHEN_SCATTERED: u32 = 2;

struct Link {
    id: LinkId,
    pipeline: PipelineId,
    is_shared: bool,
    greeted: bool,
    used: Time,
}

/// A port's links. They all go to the switch of one switch epoch.
#[derive(Default)]
pub struct Links {
    switch: Option<Switch>,
    /// The first link carries the requests for every pipeline that has no link of its own.
    links: Vec<Link>,
    /// For each pipeline, how many of the last `routed` requests the switch had to forward to it.
    forwarded: Vec<u32>,
    routed: u32,
    /// One back-off for all the links, since they all go to the same switch.
    redial: Redial,
    pub sharing: Sharing,
}

impl Links {
    pub fn switch(&self) -> Option<&Switch> {
        self.switch.as_ref()
    }

    /// Closes every link. New links will go to `switch`.
    pub fn retarget<Mail>(&mut self, switch: Option<Switch>, io: &mut impl Io<Mail>) {
        for link in &self.links {
            io.close(link.id);
        }
        self.sharing.link_worked();
        *self = Self { switch, sharing: std::mem::take(&mut self.sharing), ..Self::default() };
    }

    /// The link for a request to an extent of pipeline `owner`. Returns `None` if there is no link and it is too early
    /// to dial.
    #[inline]
    pub fn route<Mail>(
        &mut self,
        now: Time,
        owner: PipelineId,
        options: &Options,
        io: &mut impl Io<Mail>,
    ) -> Option<LinkId> {
        self.routed += 1;
        if self.routed > options.direct_after.saturating_add(1).saturating_mul(SHARE) {
            self.routed = 1;
            self.forwarded.fill(0);
        }
        let direct = self.links.iter().position(|link| link.pipeline == owner);
        let index = direct.or_else(|| self.dial_if_worthwhile(now, owner, options, io)).unwrap_or(0);
        let link = self.links.get_mut(index)?;
        link.used = now;
        Some(link.id)
    }

    fn dial_if_worthwhile<Mail>(
        &mut self,
        now: Time,
        pipeline: PipelineId,
        options: &Options,
        io: &mut impl Io<Mail>,
    ) -> Option<usize> {
        let switch = self.switch.as_ref().filter(|_| self.redial.is_due(now))?;
        if !self.links.is_empty() {
            let index = usize::from(pipeline.0);
            self.forwarded.resize(self.forwarded.len().max(index + 1), 0);
            self.forwarded[index] += 1;
            if self.forwarded[index] <= options.direct_after {
                return None;
            }
            let needed = if self.is_scattered(options) { self.routed / SHARE_WHEN_SCATTERED } else { 0 };
            if std::mem::take(&mut self.forwarded[index]) < needed || self.links.len() >= options.links_max {
                return None;
            }
        }
        let relay = self.relay(io);
        let (name, address) = relay.map_or((&switch.name, switch.address), |it| (&it.name, it.address));
        let (id, is_shared) =
            (io.dial(&Endpoint { name: name.clone(), address, lane: Lane::Data(pipeline) }), relay.is_some());
        if is_shared {
            io.say(id, &Via { switch: switch.switch_epoch, pipeline });
        }
        self.links.push(Link { id, pipeline, is_shared, greeted: false, used: now });
        Some(self.links.len() - 1)
    }

    /// The relay through which a new link would go.
    fn relay<Mail>(&self, io: &impl Io<Mail>) -> Option<&Endpoint> {
        self.sharing.next().filter(|_| self.switch.as_ref().is_some_and(|it| io.is_elsewhere(it.address)))
    }

    /// The links that do not go the way that a new one would.
    pub fn misplaced<Mail>(&self, io: &impl Io<Mail>) -> Vec<LinkId> {
        let shares = self.relay(io).is_some();
        self.links.iter().filter(|link| link.is_shared != shares).map(|link| link.id).collect()
    }

    /// Whether recent requests were forwarded to more pipelines than the port may dial.
    pub fn is_scattered(&self, options: &Options) -> bool {
        self.forwarded.iter().filter(|count| **count > 0).count() > options.links_max
    }

    /// A link that has been unused for `STALE`, if the port has no room for another link.
    pub fn stale(&self, now: Time, options: &Options) -> Option<LinkId> {
        let stale = self.links.iter().find(|link| now.since(link.used) > STALE)?;
        (self.links.len() >= options.links_max.max(2)).then_some(stale.id)
    }

    /// Whether the switch's greeting has arrived on link `id`, or `None` if that is not one of the port's links.
    #[inline]
    pub fn greeted(&mut self, id: LinkId) -> Option<&mut bool> {
        self.links.iter_mut().find(|link| link.id == id).map(|link| &mut link.greeted)
    }

    /// Whether what is sent on link `id` leaves this host.
    pub fn leaves_host<Mail>(&self, id: LinkId, io: &impl Io<Mail>) -> bool {
        io.crosses_hosts(id) || self.links.iter().any(|link| link.id == id && link.is_shared)
    }

    pub fn to(&self, pipeline: PipelineId) -> Option<LinkId> {
        self.links.iter().find(|link| link.pipeline == pipeline).map(|link| link.id)
    }

    pub fn any_greeted(&self) -> bool {
        self.links.iter().any(|link| link.greeted)
    }

    pub fn expect_answers<Mail>(&self, is_owing: impl Fn(LinkId) -> bool, io: &mut impl Io<Mail>) {
        self.links.iter().filter(|link| is_owing(link.id)).for_each(|link| io.expect_answer(link.id));
    }

    pub fn forget(&mut self, id: LinkId) {
        self.links.retain(|link| link.id != id);
    }

    /// Delays the next dial after a link has failed.
    pub fn back_off(&mut self, now: Time, refused: bool) {
        self.sharing.link_failed();
        self.redial.failed(now, if refused { BACKOFF_REFUSED } else { BACKOFF });
    }

    #[inline]
    pub fn answered(&mut self) {
        self.sharing.link_worked();
        self.redial.answered();
    }

    /// When a request that found no link should be tried again.
    pub fn next_dial(&self) -> Time {
        if self.switch.is_some() { self.redial.next_dial() } else { Time::NEVER }
    }
}
