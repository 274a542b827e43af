//! A pipeline's links to the blades, and the pings that check whether each blade's data lane responds.
//!
//! A network may lose one connection and carry all others. So beside a link that has gone silent, the pipeline dials a *probe*,
//! and replaces the link if the probe can echo a page first. A blade that is stuck, or behind a small MTU, answers on neither.

use super::ROUND;
use super::shortages::Shortages;
use crate::Map;
use crate::mail::{Holder, Mail, Report};

use fatewire_wire::blade::{FromBlade, Room, ToBlade};
use fatewire_wire::timeouts::DIAL_TIMEOUT;
use fatewire_wire::{Closure, Event, Incarnation, Io, LinkId, PAGE_SIZE, PartId, SwitchEpoch, Time, decode};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A group that has lost its link uses no blade while it waits to dial again, which takes at most this many rounds.
const ROUNDS_BETWEEN_DIALS: u32 = 2;

/// A link that is still open after this long has been accepted, since its dial would have timed out.
const ACCEPTED_AFTER: Duration = DIAL_TIMEOUT.saturating_add(ROUND);

/// Links that break within this many rounds of each other count as flapping.
const ROUNDS_BETWEEN_FLAPS: u32 = 4;

/// A link gets a probe when it has owed an answer for this many rounds.
const ROUNDS_UNTIL_PROBE: u32 = 6;

/// After a probe has had a link replaced, the next link is left alone for this long. It may be slow, and need the time for one frame.
const PROBE_PAUSE: Duration = Duration::from_secs(10);

/// A run of links that each carried an answer and then broke. The times are in rounds.
#[derive(Default)]
struct Flapping {
    since_first: u32,
    since_last: u32,
    /// For how long some group that uses the blade has made no progress.
    blocking: u32,
}

#[derive(Default)]
struct Blade {
    link: Option<LinkId>,
    /// Where that link was dialled, and what it claimed.
    dialled: Option<(Holder, SwitchEpoch)>,
    /// The earliest time for a probe.
    probe_at: Time,
    /// Whether a group has used the blade, or waited for it, since the last round.
    used: bool,
    idle_rounds: u32,
    /// Whether a group that uses the blade is stalled in this round.
    has_stalled_group: bool,
    /// The number of rounds for which the blade has sent nothing since a ping. Rounds are counted in place of time, so
    /// that a stall of this thread does not count against the blade.
    unanswered: Option<u32>,
    crawled_at: Option<Time>,
    /// Whether the last ping went out on the current link. A round counts only then, since a link that cannot be made
    /// or kept shows that one end lacks descriptors or threads, and not that the blade is stuck.
    pinged: bool,
    /// When each unanswered ping on the current link was sent, and how long the last answered one took.
    pings: VecDeque<Time>,
    round_trip: Option<Duration>,
    /// The number of rounds since the current link was dialled, until the blade is known to have accepted it.
    dialling: Option<u32>,
    /// The number of rounds for which the blade has had no link, through no shortage of this switch.
    turned_away: Option<u32>,
    flapping: Option<Flapping>,
    /// After any group finds the blade late, all groups prefer other replicas for their reads until this time.
    avoided_until: Time,
    /// The last report on the current link.
    room: Option<Room>,
    /// See [`FromBlade::Sharing`](fatewire_wire::blade::FromBlade::Sharing).
    sharing: Vec<fatewire_wire::GroupId>,
}

impl Blade {
    /// The link, if the blade has accepted it and has long owed an answer.
    fn silent_link(&self) -> Option<LinkId> {
        self.link.filter(|_| self.dialling.is_none() && self.unanswered >= Some(ROUNDS_UNTIL_PROBE))
    }

    /// Counts a round against a link that has carried no answer. A blade that has no descriptor leaves each dial waiting,
    /// so its lane counts as stuck only once the link has outlived any dial.
    fn count_dial(&mut self) {
        let Some(rounds) = self.dialling else { return };
        self.dialling = Some(rounds + 1);
        if ROUND * rounds > ACCEPTED_AFTER {
            (self.unanswered, self.dialling, self.turned_away) = (Some(rounds - 1), None, None);
        } else if rounds > 0 {
            self.turned_away.get_or_insert(rounds);
        }
    }
}

#[derive(Default)]
pub struct Blades {
    blades: BTreeMap<Incarnation, Blade>,
    /// For each link, the blade at its other end and the time of the last frame received on it.
    by_link: Map<LinkId, (Incarnation, Time)>,
    /// For each probe, its blade and the silent link.
    probes: BTreeMap<LinkId, (Incarnation, LinkId)>,
    operations: BTreeMap<PartId, u64>,
    /// While the host is overloaded, groups postpone their checks for late answers until this time.
    pub no_check_before: Time,
    /// What the current links have reported.
    pub shortages: Shortages,
}

impl Blades {
    /// Returns the link to a blade, and dials it first if there is none.
    pub fn link(&mut self, holder: &Holder, switch_epoch: SwitchEpoch, io: &mut impl Io<Mail>) -> LinkId {
        let blade = self.blades.entry(holder.incarnation).or_default();
        blade.used = true;
        *blade.link.get_or_insert_with(|| {
            let link = io.dial(&holder.endpoint);
            io.say(link, &ToBlade::Claim { boot: holder.boot, switch: switch_epoch });
            (blade.dialling, blade.dialled) = (Some(0), Some((holder.clone(), switch_epoch)));
            self.by_link.insert(link, (holder.incarnation, Time::default()));
            link
        })
    }

    /// If `link` leads to a blade, records that a frame has arrived on it and returns the blade. Any frame shows
    /// that the blade's data lane runs, while a ping may wait behind seconds' worth of pages on a slow link.
    pub fn heard_on(&mut self, link: LinkId, now: Time) -> Option<Incarnation> {
        let (incarnation, heard_at) = self.by_link.get_mut(&link)?;
        *heard_at = now;
        let blade = self.blades.entry(*incarnation).or_default();
        (blade.unanswered, blade.dialling, blade.turned_away) = (None, None, None);
        Some(*incarnation)
    }

    /// Records the answer to a ping.
    pub fn ponged(&mut self, link: LinkId, now: Time) {
        if let Some(blade) = self.by_link.get(&link).and_then(|(incarnation, _)| self.blades.get_mut(incarnation)) {
            blade.round_trip = blade.pings.pop_front().map(|sent| now.since(sent));
        }
    }

    /// Returns the link to a blade, if the blade has an unanswered ping.
    pub fn owing(&self, incarnation: Incarnation) -> Option<LinkId> {
        self.blades.get(&incarnation).filter(|blade| blade.unanswered.is_some())?.link
    }

    #[inline]
    pub fn is_probe(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    /// Handles an event on a probe. Returns the silent link, if that is to be replaced.
    pub fn probed(&mut self, now: Time, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> Option<LinkId> {
        let (probe, has_echoed) = match *event {
            Event::Frame(probe, frame) if matches!(decode(frame), Ok(FromBlade::Echo(_))) => (probe, true),
            Event::Closed { link, .. } => (link, false),
            _ => return None,
        };
        io.close(probe);
        let (incarnation, silent) = self.probes.remove(&probe)?;
        let blade =
            self.blades.get_mut(&incarnation).filter(|blade| has_echoed && blade.silent_link() == Some(silent))?;
        blade.probe_at = now + PROBE_PAUSE;
        Some(silent)
    }

    /// Keeps one probe beside each silent link to another host.
    fn keep_probes(&mut self, now: Time, io: &mut impl Io<Mail>) {
        let is_silent = |blade, link| self.blades.get(&blade).and_then(Blade::silent_link) == Some(link);
        self.probes.extract_if(.., |_, (blade, link)| !is_silent(*blade, *link)).for_each(|(probe, _)| io.close(probe));
        for (incarnation, blade) in self.blades.iter().filter(|(_, blade)| blade.probe_at <= now) {
            if let (Some(link), Some((holder, switch))) = (blade.silent_link(), &blade.dialled)
                && io.crosses_hosts(link)
                && self.probes.values().all(|(_, probed)| *probed != link)
            {
                let probe = io.dial(&holder.endpoint);
                io.say(probe, &ToBlade::Claim { boot: holder.boot, switch: *switch });
                io.say(probe, &ToBlade::Echo(vec![0; PAGE_SIZE]));
                self.probes.insert(probe, (*incarnation, link));
            }
        }
    }

    /// Records that a group has sent a blade `operations` more operations, or is waiting for the blade.
    pub fn used(&mut self, incarnation: Incarnation, operations: u64) {
        self.blades.entry(incarnation).or_default().used = true;
        *self.operations.entry(incarnation.part).or_default() += operations;
    }

    /// Records that a group which uses a blade is stalled in this round.
    pub fn stalled(&mut self, incarnation: Incarnation) {
        self.blades.entry(incarnation).and_modify(|blade| blade.has_stalled_group = true);
    }

    pub fn avoid(&mut self, incarnation: Incarnation, until: Time) {
        self.blades.entry(incarnation).or_default().avoided_until = until;
    }

    pub fn is_avoided(&self, incarnation: Incarnation, now: Time) -> bool {
        self.blades.get(&incarnation).is_some_and(|blade| now < blade.avoided_until)
    }

    pub fn set_room(&mut self, incarnation: Incarnation, room: Room) {
        self.blades.entry(incarnation).or_default().room = Some(room);
    }

    pub fn set_sharing(&mut self, incarnation: Incarnation, groups: Vec<fatewire_wire::GroupId>) {
        self.blades.entry(incarnation).or_default().sharing = groups;
    }

    /// Whether the blade is full, and would need room for any change to its copy of `group`.
    pub fn cannot_change(&self, incarnation: Incarnation, group: fatewire_wire::GroupId) -> bool {
        let is_full = |room: Room| room.writes == 0;
        self.blades
            .get(&incarnation)
            .is_some_and(|it| it.room.is_some_and(is_full) && it.sharing.binary_search(&group).is_ok())
    }

    pub fn room(&self, incarnation: Incarnation) -> Room {
        self.blades.get(&incarnation).and_then(|blade| blade.room).map_or(Room::AMPLE, |it| it.min(Room::AMPLE))
    }

    /// Forgets `link`, and returns the blade at its other end, if it led to one.
    pub fn closed(&mut self, link: LinkId, closure: Closure) -> Option<Incarnation> {
        let (incarnation, heard_at) = self.by_link.remove(&link)?;
        self.shortages.set(incarnation, None);
        let blade = self.blades.entry(incarnation).or_default();
        if heard_at != Time::default() && closure != Closure::Stuck {
            blade.flapping.get_or_insert_default().since_last = 0;
        }
        (blade.link, blade.dialling, blade.pinged, blade.room) = (None, None, false, None);
        blade.pings.clear();
        blade.turned_away = (closure != Closure::Exhausted).then(|| blade.turned_away.unwrap_or(0));
        Some(incarnation)
    }

    /// Closes the links to blades that are not `needed`, and pings the blades in use. The pings are necessary because a
    /// blade can answer the supervisor's heartbeats while its data lane or its disk is stuck. Returns whether another
    /// round is needed.
    pub fn round(
        &mut self,
        now: Time,
        needed: &BTreeSet<Incarnation>,
        report: &mut Report,
        io: &mut impl Io<Mail>,
    ) -> bool {
        for (incarnation, blade) in self.blades.extract_if(.., |incarnation, _| !needed.contains(incarnation)) {
            self.shortages.set(incarnation, None);
            if let Some(link) = blade.link {
                self.by_link.remove(&link);
                io.close(link);
            }
        }
        for (incarnation, blade) in &mut self.blades {
            blade.flapping.take_if(|it| it.since_last >= ROUNDS_BETWEEN_FLAPS);
            let has_stalled_group = std::mem::take(&mut blade.has_stalled_group);
            if let Some(Flapping { since_first, since_last, blocking }) = &mut blade.flapping {
                report.flapping.push((*incarnation, ROUND * (*since_first - *since_last)));
                *blocking = if has_stalled_group { *blocking + 1 } else { 0 };
                // Links that break before the group gets anywhere are as good as none.
                if *blocking > *since_last {
                    report.turned_away.push((*incarnation, ROUND * (*blocking - *since_last)));
                }
                (*since_first, *since_last) = (*since_first + 1, *since_last + 1);
            }
            blade.idle_rounds = if std::mem::take(&mut blade.used) { 0 } else { blade.idle_rounds.saturating_add(1) };
            let is_idle = blade.idle_rounds > blade.turned_away.map_or(0, |_| ROUNDS_BETWEEN_DIALS);
            if is_idle && (blade.unanswered.is_none() || blade.link.is_none()) {
                (blade.unanswered, blade.turned_away) = (None, blade.turned_away.and(Some(0)));
                continue;
            }
            // On a slow link one frame of pages can take seconds, and the ping or its answer waits behind it.
            let waiting_link = blade.link.filter(|_| blade.unanswered > Some(1) && blade.dialling.is_none());
            if waiting_link.is_some_and(|link| io.is_carrying(link, ROUND)) {
                (blade.unanswered, blade.crawled_at) = (None, Some(now));
            }
            blade.count_dial();
            let waited = blade.unanswered.filter(|_| blade.turned_away.is_none());
            let rounds = waited.map_or(0, |rounds| rounds + u32::from(blade.pinged));
            blade.pinged = blade.link.is_some();
            blade.unanswered = Some(rounds);
            report.unanswered.push((*incarnation, ROUND * rounds));
            if let Some(rounds) = &mut blade.turned_away {
                report.turned_away.push((*incarnation, ROUND * *rounds));
                *rounds += 1;
            }
            report.round_trips.extend(blade.round_trip.take().map(|it| (*incarnation, it)));
            if let Some(link) = blade.link {
                blade.pings.push_back(now);
                io.say(link, &ToBlade::Ping);
            }
        }
        self.keep_probes(now, io);
        report.blade_operations = self.operations.iter().map(|(part, count)| (*part, *count)).collect();
        report.crawled = self.blades.iter().filter_map(|(id, blade)| Some((*id, blade.crawled_at?))).collect();
        report.heard = self.by_link.values().copied().filter(|(_, at)| *at != Time::default()).collect();
        !report.unanswered.is_empty() || !report.flapping.is_empty()
    }
}
