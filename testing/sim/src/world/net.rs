//! The simulated network. Links and mailboxes are made of pipes, which can delay frames, stall, and drop their last
//! frames, but never reorder them.

use super::revival::BACK_OFF_MAX;
use super::{Arrival, Due, ProcessId, SiteId, Thread};
use fatewire_check::record::Nanos;
use fatewire_wire::{Closure, Endpoint, Identity, Lane, LinkId};
use rand::Rng;
use rand::rngs::SmallRng;
use std::any::Any;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

/// How long the real driver waits for a handshake.
const DIAL_TIMEOUT: Nanos = 5_000_000_000;

/// The distribution of delays in the network and the scheduler.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    /// The longest normal delay for a frame to reach another thread, or for a thread to wake.
    pub hop: Nanos,
    /// The probability that a delay is drawn up to `stall` instead.
    pub stall_chance: f64,
    /// The longest delay in a stall.
    pub stall: Nanos,
}

impl Latency {
    /// The delays of loopback on an idle host.
    pub const CALM: Self = Self { hop: 40_000, stall_chance: 0.0, stall: 1 };
}

/// One direction of a link, or the mail from one lane to another. The two pipes of a link have indexes that differ only
/// in the lowest bit. The [`LinkId`] of each end is the index of the pipe that it sends into.
pub(super) struct Pipe {
    pub from: Thread,
    /// The receiver, or `None` while a dial has not been accepted.
    pub to: Option<Thread>,
    pub queue: VecDeque<(Nanos, Arrival)>,
    /// Whether the sender has closed its end, or has been told that the link closed.
    pub ended: bool,
    /// Whether the pipe drops everything that is pushed into it from now on.
    pub severed: bool,
    pub local: bool,
    /// Whether the network keeps the pipe from delivering, so that its link is probed.
    pub is_held_up: bool,
    pub dialling: Option<Box<Endpoint>>,
}

/// A frame that has just been sent.
pub struct Sent {
    pub from: ProcessId,
    pub link: LinkId,
    pub frame: Vec<u8>,
}

pub(super) struct Net {
    pub now: Nanos,
    pub random: SmallRng,
    pub latency: Latency,
    pub agenda: BinaryHeap<Reverse<(Nanos, Due)>>,
    pub pipes: Vec<Pipe>,
    /// The pipes whose next frame could not be delivered, because of a fault.
    pub stuck: Vec<usize>,
    /// The directed pairs of sites that are cut. A pair appears once for each fault that cuts it.
    pub cuts: Vec<(SiteId, SiteId)>,
    /// Like `cuts`, but only for the links that carry pages.
    pub page_cuts: Vec<(SiteId, SiteId)>,
    /// Like `cuts`, but only for a link that has a large frame to carry.
    pub small_mtus: Vec<(SiteId, SiteId)>,
    /// The directed pairs of sites between which a firewall resets each link that is used, and refuses each dial.
    pub rejects: Vec<(SiteId, SiteId)>,
    /// The directed pairs of sites between which a firewall drops dials, and nothing else.
    pub dropped_dials: Vec<(SiteId, SiteId)>,
    /// Directed pairs of sites, each with the percentage of packets that are lost.
    pub losses: Vec<(SiteId, SiteId, u32)>,
    /// See [`World::replace_stuck_links`](super::World::replace_stuck_links).
    pub replaces_links: bool,
    /// See [`Shape::pushes`](crate::Shape::pushes).
    pub are_parts_apart: bool,
    /// Directed pairs of sites, each with the time that a fault adds to every frame between them, and whether it spares control links.
    pub delays: Vec<(SiteId, SiteId, Nanos, bool)>,
    /// The site of each process.
    pub sites: Vec<SiteId>,
    /// The extra time for which an established link stays stuck after a fault is lifted. It models TCP's back-off, and
    /// does not apply to dials.
    pub back_off: Nanos,
    /// Copies of the frames sent, kept only while [`World::watch`](super::World::watch) is on.
    pub sent: Option<Vec<Sent>>,
    mailboxes: BTreeMap<(Thread, Thread), usize>,
}

impl Net {
    pub fn new(random: SmallRng) -> Self {
        Self {
            now: 0,
            random,
            latency: Latency::CALM,
            agenda: BinaryHeap::new(),
            pipes: Vec::new(),
            stuck: Vec::new(),
            cuts: Vec::new(),
            page_cuts: Vec::new(),
            small_mtus: Vec::new(),
            rejects: Vec::new(),
            dropped_dials: Vec::new(),
            losses: Vec::new(),
            replaces_links: false,
            are_parts_apart: false,
            delays: Vec::new(),
            sites: Vec::new(),
            back_off: 0,
            sent: None,
            mailboxes: BTreeMap::new(),
        }
    }

    pub fn plan(&mut self, at: Nanos, due: Due) {
        self.agenda.push(Reverse((at, due)));
    }

    /// Draws a random delay for one frame or one wake-up.
    pub fn delay(&mut self) -> Nanos {
        let Latency { hop, stall_chance, stall } = self.latency;
        let longest = if self.random.random_bool(stall_chance) { stall } else { hop };
        self.random.random_range(1..=longest)
    }

    fn add_pair(&mut self, from: Thread, to: Option<Thread>) -> usize {
        for _ in 0..2 {
            let (queue, local) = (VecDeque::new(), to.is_some());
            self.pipes.push(Pipe {
                from,
                to,
                queue,
                ended: false,
                severed: false,
                local,
                is_held_up: false,
                dialling: None,
            });
        }
        self.pipes.len() - 2
    }

    /// The delay that slow-link faults add to a frame in pipe `index`. A dial that has not been accepted yet is not
    /// delayed.
    fn added_delay(&self, index: usize) -> Nanos {
        let pipe = &self.pipes[index];
        let Some(to) = pipe.to.filter(|_| !pipe.local && !self.delays.is_empty()) else { return 0 };
        let ends = (self.sites[pipe.from.process], self.sites[to.process]);
        let has_pages = || self.lane_dialled(link_of(index)) != Lane::Control;
        let delays =
            self.delays.iter().filter(|(from, to, _, pages_only)| (*from, *to) == ends && (!pages_only || has_pages()));
        delays.map(|(_, _, delay, _)| delay).sum()
    }

    /// How long TCP takes to get a frame through pipe `index`, if packets are lost there.
    fn time_to_resend(&mut self, index: usize) -> Nanos {
        let pipe = &self.pipes[index];
        let Some(to) = pipe.to.filter(|_| !pipe.local && !self.losses.is_empty()) else { return 0 };
        let ends = (self.sites[pipe.from.process], self.sites[to.process]);
        let Some(&(.., percent)) = self.losses.iter().find(|(from, to, _)| (*from, *to) == ends) else { return 0 };
        let first = if self.lane_dialled(link_of(index)) == Lane::Control { 30_000_000 } else { 200_000_000 };
        let waits = std::iter::successors(Some(first), |wait| Some(BACK_OFF_MAX.min(2 * wait)));
        waits.take_while(|_| self.random.random_ratio(percent, 100)).sum()
    }

    pub fn push(&mut self, index: usize, arrival: Arrival) {
        if self.pipes[index].severed {
            return;
        }
        let last = self.pipes[index].queue.back().map(|(at, _)| *at);
        let added = self.added_delay(index) + self.time_to_resend(index);
        // Frames that leave together mostly arrive together.
        let at = match last {
            Some(last) if added == 0 && self.random.random_ratio(3, 4) => last,
            _ => (self.now + added + self.delay()).max(last.unwrap_or(0)),
        };
        self.pipes[index].queue.push_back((at, arrival));
        if last.is_none() {
            self.plan(at, Due::Deliver(index));
        }
    }

    pub fn dial(&mut self, from: Thread, to: &Endpoint, identity: Identity) -> LinkId {
        let index = self.add_pair(from, None);
        self.pipes[index].dialling = Some(Box::new(to.clone()));
        self.pipes[index + 1].to = Some(from);
        self.push(index, Arrival::Accepted(link_of(index + 1), identity));
        self.plan(self.now + DIAL_TIMEOUT, Due::DialTimeout(index));
        link_of(index)
    }

    pub fn send(&mut self, from: Thread, link: LinkId, frame: Vec<u8>) {
        let index = pipe_of(link);
        assert_eq!(self.pipes[index].from, from, "a lane used another lane's link");
        if let Some(sent) = &mut self.sent {
            sent.push(Sent { from: from.process, link, frame: frame.clone() });
        }
        self.push(index, Arrival::Frame(link_of(index ^ 1), frame));
    }

    pub fn close(&mut self, link: LinkId) {
        let index = pipe_of(link);
        self.pipes[index].ended = true;
        self.hang_up(index, Closure::Ended);
    }

    /// Tells the pipe's receiver that the link has closed, after the frames that are already in the pipe.
    pub fn hang_up(&mut self, index: usize, closure: Closure) {
        self.push(index, Arrival::Closed { link: link_of(index ^ 1), closure });
        self.pipes[index].severed = true;
    }

    /// Drops a random number of the last frames in a pipe, or all of them if `all` is true. The dropped frames may
    /// include a close, so the pipe then accepts a new [`Net::hang_up`].
    pub fn lose_tail(&mut self, index: usize, all: bool) {
        let pipe = &mut self.pipes[index];
        let keep = if all { 0 } else { self.random.random_range(0..=pipe.queue.len()) };
        if keep < pipe.queue.len() {
            pipe.queue.truncate(keep);
            pipe.severed = false;
        }
    }

    pub fn post(&mut self, from: Thread, to: Thread, mail: Box<dyn Any>) {
        let index = self.mailboxes.get(&(from, to)).copied().unwrap_or_else(|| self.add_pair(from, Some(to)));
        self.mailboxes.insert((from, to), index);
        self.push(index, Arrival::Mail(mail));
    }

    /// Schedules another delivery for each stuck pipe within the given time, as a retransmission would.
    pub fn retry_stuck(&mut self, within: Nanos) {
        for index in std::mem::take(&mut self.stuck) {
            let back_off = if self.pipes[index].to.is_some() { self.back_off } else { 0 };
            let within = if self.pipes[index].is_held_up { BACK_OFF_MAX / 4 } else { within };
            let at = self.now + back_off + self.random.random_range(0..=within);
            self.plan(at, Due::Deliver(index));
        }
    }

    /// Returns the lane to which `link` was dialled.
    pub fn lane_dialled(&self, link: LinkId) -> Lane {
        let dialler = &self.pipes[pipe_of(link) & !1];
        dialler.dialling.as_ref().map_or(Lane::Control, |endpoint| endpoint.lane)
    }
}

pub(super) fn pipe_of(link: LinkId) -> usize {
    usize::try_from(link.0).expect("the simulator made this id")
}

pub(super) fn link_of(pipe: usize) -> LinkId {
    LinkId(pipe as u64)
}
