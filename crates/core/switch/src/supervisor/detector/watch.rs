//! Collects the evidence for the failure detector. It sends heartbeats to the control lanes of the rack's parts, and
//! records how long each part has been quiet and whether its links have closed.

use super::call_back::CallBack;
use super::clock::DetectorClock;
use super::liveness_link::LivenessLink;
use super::slowness::Slowness;
use super::table::overdue_after;
use crate::Mail;
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::lineage::Form;
use fatewire_wire::machine::StallProbe;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::view::{Detect, PartKind, PartRow, PartState, View};
use fatewire_wire::{Closure, Event, GroupId, Incarnation, Io, Lane, PartId, SwitchEpoch, Time, Timing, decode};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// The longest that the supervisor sleeps, so that it notices promptly when a silence timeout expires.
const SLEEP_MAX: Duration = Duration::from_millis(100);

/// The first `QUICK_REDIALS` dials after a part's link closes follow each other this quickly. A refused dial confirms
/// a crash, and a successful one shows that only the link broke.
const REDIAL_SOON: Duration = Duration::from_millis(1);
const QUICK_REDIALS: u32 = 4;

/// A processor's link that closes when its heartbeat is this late, plus the network's slack, is no evidence of a crash. In a
/// partition, either end may give the link up.
const SILENT_AFTER: Duration = Duration::from_millis(400);

/// How often each blade is asked to list its groups, so that stray copies are freed. A blade is also asked as soon as a
/// group may have left it, but that can miss a copy that is opened late.
const SWEEP_INTERVAL: Duration = Duration::from_secs(3);

/// A blade is not asked again for this long for each group that it listed, so that lists take a fixed share of the supervisor's time.
const SWEEP_PAUSE_PER_GROUP: Duration = Duration::from_millis(1);

/// A missing heartbeat pauses rebuilds for at most this long at first, and again for this long before the part would be
/// declared dead. In between, a patient class must not keep the others short of copies.
const FIRST_PAUSE_MAX: Duration = Duration::from_secs(1);
const LAST_PAUSE_MAX: Duration = Duration::from_secs(5);

/// A link counts as slow if a heartbeat's round trip exceeds this plus the network's slack. Page requests on such a
/// link would count as late too.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(20);

/// The evidence about one incarnation of one part.
pub struct Peer {
    pub incarnation: Incarnation,
    /// When the part was last heard from, on the detector's clock.
    heard_at: Time,
    /// The interval between heartbeats, and when the first one after `heard_at` was due, on the detector's clock.
    heartbeat: Duration,
    expected_at: Time,
    /// When the part last sent a frame to any pipeline, on the detector's clock.
    sent_pages_at: Time,
    liveness_link: LivenessLink,
    call_back: CallBack,
    /// Whether the last dial was refused, because nothing listens at the part's address or because a firewall says so.
    pub refused: bool,
    /// The reason that the part gave, if it has reported its own failure.
    pub failed: Option<String>,
    /// Whether the part has sent a frame on the current link.
    greeted: bool,
    /// The link for heartbeats, and the time of the next heartbeat or dial.
    redial: Redial,
    due: Time,
    /// When the blade's next list of groups is wanted, and the earliest time at which it may be asked for.
    sweep_at: Time,
    sweep_allowed_at: Time,
    /// Since when an answer on that link has been outstanding, and whether a stale link has been replaced since the part
    /// was last heard from.
    asked_at: Option<Time>,
    stale: bool,
    /// The send time of each unanswered heartbeat on that link, and the round trip of the last answered one.
    unanswered: VecDeque<Time>,
    round_trip: Duration,
    /// The groups of which a storage blade last listed a copy, and that had no row.
    unplaced: Vec<GroupId>,
    /// Whether the blade has listed its copies since this switch was promoted.
    has_listed: bool,
}

impl Peer {
    /// Whether the part has closed its liveness link, which is what a crash does.
    pub fn has_crashed(&self) -> bool {
        self.liveness_link.ended
    }

    /// Changes the interval between heartbeats. A shorter one comes with shorter timeouts, which must not be measured
    /// against the quiet in which the old interval asked for nothing. That quiet is forgiven only once, so repeated
    /// changes cannot hide a death.
    fn set_heartbeat(&mut self, now: Time, clock: Time, heartbeat: Duration) {
        if heartbeat < std::mem::replace(&mut self.heartbeat, heartbeat) {
            self.heard_at = self.heard_at.max(self.expected_at.min(clock));
            self.redial.skip_wait(now);
            self.due = now;
        }
    }

    fn record_answer(&mut self, now: Time) {
        if let Some(sent) = self.unanswered.pop_front() {
            self.round_trip = now.since(sent);
        }
    }

    fn record_heard(&mut self, clock: Time) {
        self.heard_at = clock;
        self.expected_at = clock + self.heartbeat;
    }

    fn close(self, io: &mut impl Io<Mail>) {
        for link in [self.redial.link(), self.liveness_link.redial.link()].into_iter().flatten() {
            io.close(link);
        }
    }
}

pub struct Watch {
    clock: DetectorClock,
    slack: Duration,
    stale_after: Duration,
    /// Whether this switch pings the processors. They send heartbeats only to the active switch, so a standby that
    /// needs to hear them must ask.
    pings_processors: bool,
    /// Where other parts dial this switch, once the rows list it.
    pub own_address: Option<SocketAddr>,
    /// The epoch that this switch presents in its `Claim` on each link to a blade. It is zero on a standby.
    switch_epoch: SwitchEpoch,
    peers: BTreeMap<PartId, Peer>,
    /// The blades that answered during this turn on a link that replaced a stale one. The pipelines' links to them may
    /// be stale too.
    pub returned: Vec<Incarnation>,
    /// The stray copies that blades have just listed. Their groups decide what becomes of them.
    pub strays: Vec<(GroupId, PartId)>,
    pub slowness: Slowness,
    /// The mirrored regions' groups that this switch inherited from a cold start, each with the blades that have listed a
    /// whole copy.
    sought: BTreeMap<GroupId, BTreeSet<Incarnation>>,
}

pub fn is_blade(row: &PartRow) -> bool {
    matches!(row.kind, PartKind::Memory | PartKind::Storage)
}

impl Watch {
    pub fn new(cores: Box<dyn StallProbe>, timing: Timing) -> Self {
        Self {
            clock: DetectorClock::new(cores),
            slack: timing.slack(),
            stale_after: timing.stale_link(),
            pings_processors: false,
            own_address: None,
            switch_epoch: SwitchEpoch(0),
            peers: BTreeMap::new(),
            returned: Vec::new(),
            strays: Vec::new(),
            slowness: Slowness::default(),
            sought: BTreeMap::new(),
        }
    }

    /// Advances the detector's clock.
    pub fn advance(&mut self, now: Time) {
        self.clock.advance(now);
    }

    /// The current time on the detector's clock, which leaves out stalls.
    pub fn clock(&self) -> Time {
        self.clock.now()
    }

    /// Starts a stall probe if `part` has been quiet for `span`. See [`DetectorClock::confirm`].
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
                peer.redial.close(io);
                peer.greeted = false;
                peer.call_back = CallBack::default();
                peer.asked_at = None;
                peer.due = peer.redial.next_dial();
            }
        }
    }

    /// Whether a part that has been quiet for `quiet` has missed a heartbeat.
    pub fn is_overdue(&self, row: &PartRow, quiet: Duration) -> bool {
        quiet >= overdue_after(row.detect, self.slack)
    }

    /// The blades and processors that answer this switch's heartbeats. A processor must answer promptly too, because an
    /// active switch counts one whose leases lag as unheard, and both switches must use the same measure. And it must
    /// dial this switch when asked to.
    pub fn answering<'a>(&'a self, view: &'a View) -> impl Iterator<Item = Incarnation> {
        let parts = self.peers(view).filter(|(_, row, _)| row.kind != PartKind::Switch);
        parts
            .filter(|(peer, row, quiet)| peer.greeted && !self.is_overdue(row, *quiet))
            .filter(|(peer, row, _)| is_blade(row) || !self.is_overdue(row, peer.round_trip))
            .filter(|(peer, row, _)| {
                is_blade(row) || !self.pings_processors || peer.call_back.works(self.clock.now(), self.slack)
            })
            .map(|(peer, ..)| peer.incarnation)
    }

    pub fn called_back(&mut self, part: PartId) {
        self.peers.entry(part).and_modify(|peer| peer.call_back.came());
    }

    fn fresh(&self, incarnation: Incarnation, heartbeat: Duration) -> Peer {
        Peer {
            incarnation,
            heard_at: self.clock.now(),
            heartbeat,
            expected_at: self.clock.now(),
            sent_pages_at: Time(0),
            liveness_link: LivenessLink::default(),
            call_back: CallBack::default(),
            refused: false,
            failed: None,
            greeted: false,
            redial: Redial::default(),
            due: Time(0),
            sweep_at: Time(0),
            sweep_allowed_at: Time(0),
            asked_at: None,
            stale: false,
            unanswered: VecDeque::new(),
            round_trip: Duration::ZERO,
            unplaced: Vec::new(),
            has_listed: false,
        }
    }

    /// Updates the set of watched parts to be the live parts in `view`, other than this switch and the controller's
    /// replicas, and watches each as its row says.
    ///
    /// Every blade is asked as often as the strictest one, because that one's verdict depends on fresh evidence about its
    /// mirrors.
    pub fn follow(&mut self, now: Time, view: &View, me: Incarnation, io: &mut impl Io<Mail>) {
        let blades = view.parts.values().filter(|row| is_blade(row) && row.state != PartState::Dead);
        self.slowness.follow(now, view);
        self.own_address = view.alive(me).map(|row| row.address);
        let strictest = blades.map(|row| row.detect.heartbeat).min();
        for (_, peer) in self.peers.extract_if(.., |_, peer| view.alive(peer.incarnation).is_none()) {
            peer.close(io);
        }
        for (part, row) in view.parts.iter().filter(|(part, row)| **part != me.part && row.kind != PartKind::Controller)
        {
            let heartbeat = strictest.filter(|_| is_blade(row)).unwrap_or(row.detect.heartbeat);
            if let Some(peer) = self.peers.get_mut(part) {
                peer.set_heartbeat(now, self.clock.now(), heartbeat);
            } else if let Some(incarnation) = view.incarnation(*part) {
                self.peers.insert(*part, self.fresh(incarnation, heartbeat));
            }
        }
    }

    /// Starts afresh, because this switch has been promoted, and presents `switch_epoch` to the blades.
    ///
    /// The liveness links stay, which show the blades that crashed together with the last switch. So do the links on
    /// which blades answer, because a blade that can accept no new link must not seem silent.
    pub fn begin_switch_epoch(&mut self, view: &View, switch_epoch: SwitchEpoch, io: &mut impl Io<Mail>) {
        self.switch_epoch = switch_epoch;
        self.pings_processors = false;
        let sought = view.groups.iter().filter(|(_, row)| row.inherited && row.floor.is_none() && row.replicas > 1);
        self.sought = sought.map(|(id, _)| (*id, BTreeSet::new())).collect();
        let answering: Vec<_> = self.answering(view).collect();
        for (part, mut old) in std::mem::take(&mut self.peers) {
            let mut peer = Peer { liveness_link: old.liveness_link, ..self.fresh(old.incarnation, old.heartbeat) };
            let row = &view.parts[&part];
            match old.redial.link().filter(|_| is_blade(row) && answering.contains(&old.incarnation)) {
                Some(link) => {
                    io.say(link, &ToBlade::Claim { boot: row.boot, switch: switch_epoch });
                    (peer.redial, peer.unanswered) = (old.redial, old.unanswered);
                }
                None => old.redial.close(io),
            }
            self.peers.insert(part, peer);
        }
    }

    /// Lists the watched parts, each with its row and the time for which it has been quiet.
    pub fn peers<'a>(&'a self, view: &'a View) -> impl Iterator<Item = (&'a Peer, &'a PartRow, Duration)> {
        self.peers
            .values()
            .map(|peer| (peer, &view.parts[&peer.incarnation.part], self.clock.now().since(peer.heard_at)))
    }

    pub fn quiet(&self, part: PartId) -> Duration {
        self.peers.get(&part).map_or(Duration::ZERO, |peer| self.clock.now().since(peer.heard_at))
    }

    /// Whether the blade's heartbeats have a long round trip. Heartbeats do not wait for the disk, so the delay is in
    /// the link.
    pub fn has_slow_link(&self, part: PartId) -> bool {
        self.peers.get(&part).is_some_and(|peer| peer.round_trip >= SLOW_ROUND_TRIP + self.slack)
    }

    /// Whether the part has been quiet for so long that the closing of its link says nothing more.
    pub fn is_silent(&self, part: PartId) -> bool {
        self.peers.get(&part).is_some_and(|peer| self.clock.now().since(peer.expected_at) >= SILENT_AFTER + self.slack)
    }

    /// Whether a memory blade may have the last copy of a group, though the rows do not say so, because the log may have
    /// forgotten a move.
    pub fn may_hide_last_copy(
        &self,
        view: &View,
        blade: Incarnation,
        is_doubted: impl Fn(&Incarnation) -> bool,
    ) -> bool {
        let is_unheard = view.parts[&blade.part].kind == PartKind::Memory && !self.peers[&blade.part].has_listed;
        let is_sought = |id| view.groups.get(id).is_some_and(|row| row.inherited || row.is_missing());
        let mut holders = self.sought.iter().filter(|(id, _)| is_sought(id)).map(|(_, holders)| holders);
        let is_gone = |holder: &Incarnation| is_doubted(holder) || view.alive(*holder).is_none();
        holders.any(|holders| (is_unheard || holders.contains(&blade)) && holders.iter().all(is_gone))
    }

    pub fn has_crashed(&self, part: PartId) -> bool {
        self.peers.get(&part).is_some_and(Peer::has_crashed)
    }

    /// Whether a crash of the part would close a liveness link.
    pub fn shows_crash(&self, part: PartId) -> bool {
        self.peers.get(&part).is_some_and(|peer| peer.liveness_link.established)
    }

    /// Records that a frame has arrived directly from `part`.
    pub fn heard(&mut self, part: PartId) {
        let Some(peer) = self.peers.get_mut(&part) else { return };
        peer.record_heard(self.clock.now());
        peer.greeted = true;
        peer.redial.answered();
        peer.refused = false;
        peer.asked_at = None;
        if std::mem::take(&mut peer.stale) {
            self.returned.push(peer.incarnation);
        }
    }

    /// Records indirect evidence that `part` is alive. Unlike [`Watch::heard`], it does not mark the link to the part
    /// as working.
    pub fn heard_of(&mut self, part: PartId) {
        if let Some(peer) = self.peers.get_mut(&part) {
            peer.record_heard(self.clock.now());
        }
    }

    /// Records that a pipeline received a frame from the part, at a time `ago` before now.
    pub fn heard_by_pipeline(&mut self, incarnation: Incarnation, ago: Duration) {
        if let Some(peer) = self.peers.get_mut(&incarnation.part).filter(|peer| peer.incarnation == incarnation) {
            peer.sent_pages_at = peer.sent_pages_at.max(Time(0) + self.clock.now().since(Time(0) + ago));
        }
    }

    /// The time since any pipeline received a frame from the part. This counts as evidence because pages can saturate a
    /// link so that heartbeats are lost.
    pub fn quiet_to_pipelines(&self, peer: &Peer) -> Duration {
        if peer.sent_pages_at == Time(0) { Duration::MAX } else { self.clock.now().since(peer.sent_pages_at) }
    }

    /// Whether some blade or processor is at least half an interval late with a heartbeat, and has either just become
    /// so or is about to reach its silence timeout.
    pub fn misses_a_heartbeat(&self, view: &View) -> bool {
        let mut parts = self.peers(view).filter(|(peer, row, _)| row.kind != PartKind::Switch && peer.greeted);
        parts.any(|(_, row, quiet)| {
            let (late, silence) = (row.detect.heartbeat * 3 / 2 + self.slack, row.detect.silence);
            (late..silence).contains(&quiet)
                && (quiet < late + FIRST_PAUSE_MAX || silence <= quiet + LAST_PAUSE_MAX + self.slack)
        })
    }

    /// Records that a link which this switch dialled to `part` has closed, or was `refused`.
    pub fn closed(&mut self, part: PartId, refused: bool) {
        let Some(peer) = self.peers.get_mut(&part) else { return };
        peer.greeted = false;
        peer.refused = refused;
    }

    /// Whether at least half of the live blades have responded recently. A refused dial counts as a response, because
    /// it shows that the network works. A strict class does not shorten "recently", since that would delay a takeover.
    pub fn hears_blades(&self, view: &View) -> bool {
        let recently = |row: &PartRow| row.detect.silence.max(Detect::default().silence) / 2;
        let blades = self.peers(view).filter(|(_, row, _)| is_blade(row) && row.state == PartState::Live);
        blades.map(|(peer, row, quiet)| if peer.refused || quiet < recently(row) { 1 } else { -1 }).sum::<i32>() >= 0
    }

    /// For each storage blade, its copies of groups that the rows neither have nor have deleted.
    pub fn forgotten(&self, view: &View) -> Vec<(PartId, Vec<GroupId>)> {
        let is_forgotten = |id: &GroupId| !view.knows(*id) && !view.has_deleted(*id, PartKind::Storage);
        let of = |(part, peer): (&PartId, &Peer)| (*part, peer.unplaced.iter().copied().filter(is_forgotten).collect());
        self.peers.iter().filter(|(_, peer)| !peer.unplaced.is_empty()).map(of).collect()
    }

    /// Makes the next heartbeat to each blade ask for its list of groups, so that stray copies are freed.
    pub fn sweep(&mut self) {
        for peer in self.peers.values_mut() {
            peer.sweep_at = Time(0);
        }
    }

    /// Handles `event` if it is on a heartbeat link or a liveness link, and returns whether it was.
    pub fn handle(&mut self, now: Time, view: &View, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        if let Some(peer) = self.peers.values_mut().find(|peer| peer.liveness_link.redial.link() == Some(link)) {
            peer.liveness_link.handle(now, event);
            return true;
        }
        let Some((&part, peer)) = self.peers.iter_mut().find(|(_, peer)| peer.redial.link() == Some(link)) else {
            return false;
        };
        let row = &view.parts[&part];
        match event {
            Event::Frame(_, frame) if !is_blade(row) && decode(frame) == Ok(Answer::Pong(row.boot)) => {
                peer.record_answer(now);
                self.heard(part);
            }
            Event::Frame(_, frame)
                if is_blade(row)
                    && let Ok(message) = decode(frame) =>
            {
                if let (FromBlade::Pong, Some(sent)) = (&message, peer.unanswered.front()) {
                    self.slowness.answered(now, peer.incarnation, *sent);
                }
                if matches!(message, FromBlade::Pong | FromBlade::Groups(_)) {
                    peer.record_answer(now);
                }
                match message {
                    FromBlade::Failed(reason) => peer.failed = Some(reason),
                    FromBlade::Groups(listed) => {
                        // A stub on a disk may show a fork, which a region does not have.
                        let is_disk = row.kind == PartKind::Storage;
                        for (id, form) in listed.iter().filter(|(_, form)| is_disk || form.has_pages()) {
                            let is_whole = *form == Form::Whole;
                            let row = view.groups.get(id).filter(|row| is_whole || !row.is_missing());
                            self.strays.extend(row.filter(|row| row.is_stray(part)).map(|_| (*id, part)));
                            if let Some(holders) = self.sought.get_mut(id).filter(|_| is_whole) {
                                holders.insert(peer.incarnation);
                            }
                        }
                        peer.has_listed = true;
                        peer.sweep_allowed_at =
                            now + SWEEP_PAUSE_PER_GROUP * u32::try_from(listed.len()).unwrap_or(u32::MAX);
                        let unplaced = listed
                            .iter()
                            .filter(|(id, form)| is_disk && form.has_pages() && !view.groups.contains_key(id));
                        peer.unplaced = unplaced.map(|it| it.0).collect();
                        let groups: Vec<_> =
                            listed.iter().map(|it| it.0).filter(|id| view.has_deleted(*id, row.kind)).collect();
                        if !groups.is_empty() {
                            io.say(link, &ToBlade::Drop { groups, version: view.version, leaves_stubs: is_disk });
                        }
                    }
                    _ => {}
                }
                self.heard(part);
            }
            _ => {
                io.close(link);
                let delay = if peer.redial.dials() < QUICK_REDIALS { REDIAL_SOON } else { peer.heartbeat };
                peer.redial.failed(now, Backoff::Fixed(delay));
                peer.asked_at = None;
                peer.due = peer.redial.next_dial();
                self.closed(part, matches!(event, Event::Closed { closure: Closure::Refused, .. }));
            }
        }
        true
    }

    /// Sends the heartbeats that are due. Returns the time of the supervisor's next turn, which is no later than `due`.
    pub fn tick(&mut self, now: Time, view: &View, due: Time, io: &mut impl Io<Mail>) -> Time {
        let mut next = due.min(now + SLEEP_MAX).max(now);
        self.returned.clear();
        for (part, peer) in &mut self.peers {
            let row = &view.parts[part];
            // After a cut, a part may need the last of its time, and a stall may begin only then.
            for tenths in [5, 9] {
                self.clock.confirm(peer.heard_at + row.detect.silence * tenths / 10);
            }
            if peer.greeted && row.kind != PartKind::Processor {
                peer.liveness_link.keep(now, row, self.switch_epoch, io);
            }
            if !(is_blade(row) || self.pings_processors && row.kind == PartKind::Processor) {
                continue;
            }
            if peer.due <= now {
                let clock = self.clock.now();
                if peer.asked_at.take_if(|at| clock.since(*at) >= self.stale_after).is_some() {
                    peer.redial.close(io);
                    peer.greeted = false;
                    peer.stale = true;
                }
                peer.asked_at.get_or_insert(clock);
                if let Some(link) = peer.redial.dial(now, || row.endpoint(Lane::Control), io) {
                    if is_blade(row) {
                        io.say(link, &ToBlade::Claim { boot: row.boot, switch: self.switch_epoch });
                    }
                    peer.unanswered.clear();
                }
                let link = peer.redial.link().expect("`due` is never before the next dial");
                peer.unanswered.push_back(now);
                if !is_blade(row) {
                    io.say(link, &Question::Ping);
                    if let Some(address) = self.own_address.filter(|_| peer.call_back.asks(clock)) {
                        io.say(link, &Question::CallBack(address));
                    }
                } else if self.switch_epoch.0 != 0 && peer.sweep_at.max(peer.sweep_allowed_at) <= now {
                    peer.sweep_at = now + SWEEP_INTERVAL;
                    io.say(link, &ToBlade::List);
                } else {
                    io.say(link, &ToBlade::Ping);
                }
                peer.due = now + peer.heartbeat.min(self.slowness.interval(now, peer.incarnation));
            }
            next = next.min(peer.due);
        }
        self.clock.plan_turn(next);
        next
    }
}
