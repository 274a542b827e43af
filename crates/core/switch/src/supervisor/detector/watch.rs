//! Evidence about the rack's parts: how long each has been quiet, and heartbeats on their control lanes.

use super::clock::DetectorClock;
use super::liveness_link::LivenessLink;
use crate::Mail;
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::machine::StallProbe;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::view::{OwnIds, PartKind, PartRow, PartState, View};
use fatewire_wire::{Event, GroupId, Incarnation, Io, Lane, LinkId, PartId, SwitchEpoch, Time, decode};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The longest sleep, so that silence is noticed about when it runs out.
const SLEEP_MAX: Duration = Duration::from_millis(100);

/// A blade that has just hung up is dialled again this soon, to tell a crash from a broken link.
const REDIAL_SOON: Duration = Duration::from_millis(1);
const QUICK_REDIALS: u32 = 4;

/// A link that has owed an answer for this long, and twice the topology's slack, is replaced.
/// After a partition, TCP may wait for as long again.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// A blade is asked for its groups when one may have left it, and this often besides, for a copy that opened late.
const SWEEP_INTERVAL: Duration = Duration::from_secs(3);

/// A part that has been quiet for this many heartbeats is overdue.
const HEARTBEATS_UNTIL_OVERDUE: u32 = 2;

/// A link counts as slow if a heartbeat's answer took this long, and the topology's slack. A request would be late too.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(20);

/// What is known of one incarnation of one part.
pub struct Peer {
    pub incarnation: Incarnation,
    /// On the detector's clock.
    heard_at: Time,
    /// When it last sent a pipeline anything, on the same clock.
    sent_pages_at: Time,
    /// Its link has closed since it last spoke.
    hung_up: bool,
    liveness_link: LivenessLink,
    /// Nothing listens at its address.
    pub refused: bool,
    /// Why it says that it cannot go on.
    pub failed: Option<String>,
    /// It has spoken on the present link.
    greeted: bool,
    /// The link for its heartbeats, when next to use or dial it, and the dials since it last spoke.
    link: Option<LinkId>,
    due: Time,
    dials: u32,
    sweep_at: Time,
    /// Since when that link has owed an answer, and whether one has been given up since the blade last spoke.
    asked_at: Option<Time>,
    stale: bool,
    /// When each heartbeat that a blade has yet to answer on that link was sent, and how long the last answer took.
    unanswered: VecDeque<Time>,
    round_trip: Duration,
}

impl Peer {
    /// Whether one of its links has closed, and not been made again.
    pub fn hung_up(&self) -> bool {
        self.hung_up || self.liveness_link.cut
    }

    fn close(self, io: &mut impl Io<Mail>) {
        self.link.into_iter().chain(self.liveness_link.link).for_each(|link| io.close(link));
    }
}

pub struct Watch {
    clock: DetectorClock,
    slack: Duration,
    stale_after: Duration,
    /// Processors send their heartbeats to the active switch, so a standby that wants to hear them must ask.
    pings_processors: bool,
    /// What links to blades claim. Zero on a standby.
    switch_epoch: SwitchEpoch,
    peers: BTreeMap<PartId, Peer>,
    /// Blades that have spoken in this turn on a link that replaced a stale one. Their data links may be stale too.
    pub returned: Vec<Incarnation>,
    pub own_ids: OwnIds,
}

fn is_blade(row: &PartRow) -> bool {
    matches!(row.kind, PartKind::Memory | PartKind::Storage)
}

/// Whether a copy of `group` has no place on `part`. A group that these rows have yet to hear of is left alone, and so
/// is one from a log that was lost.
fn is_stray(view: &View, own_ids: &OwnIds, part: PartId, group: GroupId) -> bool {
    match view.groups.get(&group) {
        Some(row) => row.copies().all(|copy| copy.part != part) && !row.former.contains(&part),
        None => own_ids.contains(group.0),
    }
}

impl Watch {
    pub fn new(cores: Box<dyn StallProbe>, slack: Duration) -> Self {
        let stale_after = STALE_AFTER + 2 * slack;
        Self {
            clock: DetectorClock::new(cores),
            slack,
            stale_after,
            pings_processors: false,
            switch_epoch: SwitchEpoch(0),
            peers: BTreeMap::new(),
            returned: Vec::new(),
            own_ids: OwnIds::default(),
        }
    }

    /// Moves the detector's clock on.
    pub fn advance(&mut self, now: Time) {
        self.clock.advance(now);
    }

    /// The detector's clock.
    pub fn clock(&self) -> Time {
        self.clock.now()
    }

    /// Has every core answer a stall probe, once this part has been quiet for so long.
    pub fn confirm_silence(&mut self, part: PartId, span: Duration) {
        if let Some(peer) = self.peers.get(&part) {
            self.clock.confirm(peer.heard_at + span);
        }
    }

    /// Starts or stops sending heartbeats to the processors.
    pub fn ping_processors(&mut self, wanted: bool, view: &View, io: &mut impl Io<Mail>) {
        if std::mem::replace(&mut self.pings_processors, wanted) && !wanted {
            for peer in
                self.peers.values_mut().filter(|peer| view.parts[&peer.incarnation.part].kind == PartKind::Processor)
            {
                peer.link.take().into_iter().for_each(|link| io.close(link));
                (peer.greeted, peer.asked_at) = (false, None);
            }
        }
    }

    /// Whether a part that has been so quiet has missed a heartbeat.
    pub fn is_overdue(&self, row: &PartRow, quiet: Duration) -> bool {
        quiet >= row.detect.heartbeat * HEARTBEATS_UNTIL_OVERDUE + self.slack
    }

    /// The blades and processors that answer this switch's heartbeats.
    pub fn answering<'a>(&'a self, view: &'a View) -> impl Iterator<Item = Incarnation> {
        let parts = self.peers(view).filter(|(_, row, _)| row.kind != PartKind::Switch);
        parts
            .filter(|(peer, row, quiet)| peer.greeted && !self.is_overdue(row, *quiet))
            .map(|(peer, ..)| peer.incarnation)
    }

    fn fresh(&self, incarnation: Incarnation) -> Peer {
        Peer {
            incarnation,
            heard_at: self.clock.now(),
            sent_pages_at: Time(0),
            hung_up: false,
            liveness_link: LivenessLink::default(),
            refused: false,
            failed: None,
            greeted: false,
            link: None,
            due: Time(0),
            dials: 0,
            sweep_at: Time(0),
            asked_at: None,
            stale: false,
            unanswered: VecDeque::new(),
            round_trip: Duration::ZERO,
        }
    }

    /// Watches exactly the living parts, other than this switch and the controller.
    pub fn follow(&mut self, view: &View, me: Incarnation, io: &mut impl Io<Mail>) {
        let gone = self.peers.extract_if(.., |_, peer| view.alive(peer.incarnation).is_none());
        gone.for_each(|(_, peer)| peer.close(io));
        for (part, _) in view.parts.iter().filter(|(part, row)| **part != me.part && row.kind != PartKind::Controller) {
            if let Some(incarnation) = view.incarnation(*part).filter(|_| !self.peers.contains_key(part)) {
                self.peers.insert(*part, self.fresh(incarnation));
            }
        }
    }

    /// Starts every part's record afresh, and claims the blades for `switch_epoch`.
    pub fn begin_switch_epoch(&mut self, switch_epoch: SwitchEpoch, io: &mut impl Io<Mail>) {
        (self.switch_epoch, self.pings_processors) = (switch_epoch, false);
        for (part, old) in std::mem::take(&mut self.peers) {
            self.peers.insert(part, self.fresh(old.incarnation));
            old.close(io);
        }
    }

    /// The parts being watched, with their rows and how long each has been quiet.
    pub fn peers<'a>(&'a self, view: &'a View) -> impl Iterator<Item = (&'a Peer, &'a PartRow, Duration)> {
        self.peers
            .values()
            .map(|peer| (peer, &view.parts[&peer.incarnation.part], self.clock.now().since(peer.heard_at)))
    }

    pub fn quiet(&self, part: PartId) -> Duration {
        self.peers.get(&part).map_or(Duration::ZERO, |peer| self.clock.now().since(peer.heard_at))
    }

    /// Whether the blade answers even its heartbeats late, which do not wait for its disk.
    pub fn has_slow_link(&self, part: PartId) -> bool {
        self.peers.get(&part).is_some_and(|peer| peer.round_trip >= SLOW_ROUND_TRIP + self.slack)
    }

    pub fn hung_up(&self, part: PartId) -> bool {
        self.peers.get(&part).is_some_and(Peer::hung_up)
    }

    pub fn heard(&mut self, part: PartId) {
        let Some(peer) = self.peers.get_mut(&part) else { return };
        (peer.heard_at, peer.greeted, peer.dials) = (self.clock.now(), true, 0);
        (peer.hung_up, peer.refused, peer.asked_at) = (false, false, None);
        self.returned.extend(std::mem::take(&mut peer.stale).then_some(peer.incarnation));
    }

    /// Notes that a part lives, which says nothing about the links to it.
    pub fn heard_of(&mut self, part: PartId) {
        if let Some(peer) = self.peers.get_mut(&part) {
            peer.heard_at = self.clock.now();
        }
    }

    /// Notes that a blade sent a pipeline something, so long ago.
    pub fn heard_by_pipeline(&mut self, incarnation: Incarnation, ago: Duration) {
        if let Some(peer) = self.peers.get_mut(&incarnation.part).filter(|peer| peer.incarnation == incarnation) {
            peer.sent_pages_at = peer.sent_pages_at.max(Time(0) + self.clock.now().since(Time(0) + ago));
        }
    }

    /// How long a part has sent the pipelines nothing. Pages can fill a link so that its heartbeats are lost.
    pub fn quiet_to_pipelines(&self, peer: &Peer) -> Duration {
        if peer.sent_pages_at == Time(0) { Duration::MAX } else { self.clock.now().since(peer.sent_pages_at) }
    }

    /// Whether some blade or processor is half an interval late with a heartbeat, and not yet silent.
    pub fn misses_a_heartbeat(&self, view: &View) -> bool {
        let mut parts = self.peers(view).filter(|(peer, row, _)| row.kind != PartKind::Switch && peer.greeted);
        parts.any(|(_, row, quiet)| (row.detect.heartbeat * 3 / 2 + self.slack..row.detect.silence).contains(&quiet))
    }

    /// Notes that a link which this switch dialled has ended.
    pub fn closed(&mut self, part: PartId, refused: bool) {
        let Some(peer) = self.peers.get_mut(&part) else { return };
        peer.hung_up |= std::mem::take(&mut peer.greeted);
        peer.refused = refused;
    }

    /// Whether at least half of the blades have answered lately, if only to refuse a link.
    pub fn hears_blades(&self, view: &View) -> bool {
        let blades = self.peers(view).filter(|(_, row, _)| is_blade(row) && row.state == PartState::Live);
        blades
            .map(|(peer, row, quiet)| if peer.refused || quiet < row.detect.silence / 2 { 1 } else { -1 })
            .sum::<i32>()
            >= 0
    }

    /// Has every blade asked which copies it holds, so that those with no place there are freed.
    pub fn sweep(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.sweep_at = Time(0));
    }

    /// Takes the event if it is on a link for heartbeats, and says whether it was.
    pub fn handle(&mut self, now: Time, view: &View, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        if let Some(peer) = self.peers.values_mut().find(|peer| peer.liveness_link.link == Some(link)) {
            peer.liveness_link.handle(now, event);
            return true;
        }
        let Some((&part, peer)) = self.peers.iter_mut().find(|(_, peer)| peer.link == Some(link)) else { return false };
        let row = &view.parts[&part];
        match event {
            Event::Frame(_, frame) if !is_blade(row) && decode(frame) == Ok(Answer::Pong(row.boot)) => self.heard(part),
            Event::Frame(_, frame)
                if is_blade(row)
                    && let Ok(message) = decode(frame) =>
            {
                if matches!(message, FromBlade::Pong | FromBlade::Groups(_))
                    && let Some(sent) = peer.unanswered.pop_front()
                {
                    peer.round_trip = now.since(sent);
                }
                match message {
                    FromBlade::Failed(reason) => peer.failed = Some(reason),
                    FromBlade::Groups(mut groups) => {
                        groups.retain(|group| is_stray(view, &self.own_ids, part, *group));
                        if !groups.is_empty() {
                            io.say(link, &ToBlade::Drop { groups, version: view.version });
                        }
                    }
                    _ => {}
                }
                self.heard(part);
            }
            _ => {
                io.close(link);
                let delay = if peer.dials < QUICK_REDIALS { REDIAL_SOON } else { row.detect.heartbeat };
                (peer.link, peer.asked_at, peer.due) = (None, None, now + delay);
                self.closed(part, matches!(event, Event::Closed { refused: true, .. }));
            }
        }
        true
    }

    /// Sends the heartbeats that are due. Returns when the next turn must begin, which is no later than `due`.
    pub fn tick(&mut self, now: Time, view: &View, due: Time, io: &mut impl Io<Mail>) -> Time {
        let mut next = due.min(now + SLEEP_MAX).max(now);
        self.returned.clear();
        for (part, peer) in &mut self.peers {
            let row = &view.parts[part];
            self.clock.confirm(peer.heard_at + row.detect.silence / 2);
            // The active switch needs to hear of a blade's crash at once, and the standby of the active switch's.
            let urgent = if self.switch_epoch.0 == 0 {
                view.active.is_some_and(|it| it.switch == peer.incarnation)
            } else {
                is_blade(row)
            };
            if urgent && peer.greeted {
                peer.liveness_link.keep(now, row, self.switch_epoch, io);
            }
            if !(is_blade(row) || self.pings_processors && row.kind == PartKind::Processor) {
                continue;
            }
            if peer.due <= now {
                let clock = self.clock.now();
                if peer.asked_at.take_if(|at| clock.since(*at) >= self.stale_after).is_some() {
                    // That this end hangs up is no evidence against the blade.
                    peer.link.take().into_iter().for_each(|link| io.close(link));
                    (peer.greeted, peer.stale) = (false, true);
                }
                peer.asked_at.get_or_insert(clock);
                let link = *peer.link.get_or_insert_with(|| {
                    let link = io.dial(&row.endpoint(Lane::Control));
                    if is_blade(row) {
                        io.say(link, &ToBlade::Claim { boot: row.boot, switch: self.switch_epoch });
                    }
                    peer.dials += 1;
                    peer.unanswered.clear();
                    link
                });
                peer.unanswered.extend(is_blade(row).then_some(now));
                if !is_blade(row) {
                    io.say(link, &Question::Ping);
                } else if self.switch_epoch.0 != 0 && peer.sweep_at <= now {
                    peer.sweep_at = now + SWEEP_INTERVAL;
                    io.say(link, &ToBlade::List);
                } else {
                    io.say(link, &ToBlade::Ping);
                }
                peer.due = now + row.detect.heartbeat;
            }
            next = next.min(peer.due);
        }
        self.clock.plan_turn(next);
        next
    }
}
