//! Finds the memory blades that are alive, and much slower than their peers.
//!
//! The measure is a heartbeat's round trip. Every blade gets heartbeats, whether or not it has work, and answers them ahead
//! of its host's tenants. `fatewire fabric` does not delay them, so a blade that is slowed for an experiment is left alone.
//!
//! A blade is slow only if nearly all of its round trips are far longer than nearly all of its peers'. So neither a pause,
//! nor a host that delays everybody, makes one slow.
//!
//! While pages flow, a heartbeat to another host may wait behind them. The other blades of that host measure that queue. Without one,
//! the blades on other hosts measure the part of it that is at the switch. The rest forms only at the fullest link, so it
//! excuses a blade that has much more to carry than any of those.
//!
//! A blade can also be slow with pages alone. Each pipeline pings the data lanes that it uses, all at once and behind their pages. Those
//! lanes get the same writes, and on one host they share a core, so they are compared only with each other.

use crate::pipeline::ROUND;
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::{Incarnation, PartId, Time, Timing};
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

/// The interval between heartbeats while some blade is suspected, and between judgements.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const PROBING_LASTS: Duration = Duration::from_millis(300);

/// The numbers of samples that raise a suspicion, and that make a verdict.
const SUSPICION_SAMPLES: usize = 2;
const VERDICT_SAMPLES: usize = 48;

/// A round trip is one sample for each interval that it spans, up to this many. A verdict so takes three stalls or more.
const SAMPLES_OF_A_STALL_MAX: usize = 16;

/// The same for a blade on another host, where each packet that a full link drops is a stall. A verdict takes thirteen or more.
const SAMPLES_OF_A_DISTANT_STALL_MAX: usize = 3;

/// A slow blade's delay exceeds `SLOWER` times its peers' by `MARGIN`.
const SLOWER: u32 = 3;
const MARGIN: Duration = Duration::from_micros(500);

/// A data lane *lags* if its round trip exceeds `SLOWER` times another's by this much. Lanes wait for cores, unlike heartbeats.
const LANE_MARGIN: Duration = Duration::from_millis(2);

/// A blade is slow once all of its lanes have lagged at every ping for this long, with no longer gap between the pings.
const LAGGING_MIN: Duration = Duration::from_secs(3);
const PING_GAP_MAX: Duration = ROUND.saturating_mul(2);

/// For how long a slow blade must be above suspicion. That doubles with each relapse.
const PROBATION: Duration = Duration::from_secs(10);
const PROBATION_DOUBLINGS_MAX: u32 = 8;

/// An unbroken run of pings at which a blade's data lanes lagged.
#[derive(Clone, Copy)]
struct Lagging {
    first: Time,
    last: Time,
    least: Duration,
    /// Whether it lagged behind a blade of its own host every time.
    is_behind_neighbour: bool,
}

struct Blade {
    host: IpAddr,
    /// The latest come first.
    samples: VecDeque<Duration>,
    quickest: Duration,
    answered_at: Time,
    suspected_at: Time,
    lagging: Option<Lagging>,
    /// The operations that it has been sent, of which each [`ROUND`] forgets half.
    operations: u64,
    is_slow: bool,
    recoveries: u32,
}

impl Blade {
    /// The lower and the upper quartile of the latest `count` samples, if there are so many.
    fn quartiles(&self, count: usize) -> Option<[Duration; 2]> {
        let mut samples: Vec<_> = self.samples.iter().copied().take(count).collect();
        samples.sort_unstable();
        (samples.len() == count).then(|| [samples[count / 4], samples[count - 1 - count / 4]])
    }
}

/// What the network carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Load {
    /// Too little to fill a link.
    Light,
    Requests,
    Rebuild,
}

impl Load {
    /// The delay that it may cause on a link which no other blade measures. A rebuild aims to fill its target's, and requests
    /// may fill the busiest.
    fn unmeasured_queueing(self, is_busiest: bool) -> Duration {
        Duration::from_millis(if self == Self::Rebuild || is_busiest { 1000 } else { 10 })
    }
}

/// What may delay heartbeats through no fault of a blade.
struct Excuses {
    /// The host of the switch, to whose blades nothing queues.
    here: IpAddr,
    load: Load,
    network: Duration,
}

impl Excuses {
    fn may_queue(&self, blade: &Blade) -> bool {
        self.load != Load::Light && blade.host != self.here
    }
}

#[derive(Default)]
pub struct Slowness {
    blades: BTreeMap<Incarnation, Blade>,
    /// The host of the switch, once it has judged.
    here: Option<IpAddr>,
    probing_until: Time,
    judge_at: Time,
    halve_at: Time,
}

impl Slowness {
    /// Records the answer to a heartbeat. One that was sent behind another says nothing more.
    pub fn answered(&mut self, now: Time, blade: Incarnation, sent: Time) {
        let Some(blade) = self.blades.get_mut(&blade).filter(|it| it.answered_at <= sent) else { return };
        let round_trip = now.since(sent);
        let spanned = (0..).take_while(|intervals| PROBE_INTERVAL * *intervals <= round_trip);
        let most = if self.here == Some(blade.host) { SAMPLES_OF_A_STALL_MAX } else { SAMPLES_OF_A_DISTANT_STALL_MAX };
        spanned.take(most).for_each(|_| blade.samples.push_front(round_trip));
        blade.samples.truncate(VERDICT_SAMPLES);
        (blade.quickest, blade.answered_at) = (blade.quickest.min(round_trip), now);
    }

    /// Takes a pipeline's count of operations for each blade, and the `earlier` one. Both are in order.
    pub fn count(&mut self, earlier: &[(PartId, u64)], latest: &[(PartId, u64)]) {
        for (id, blade) in &mut self.blades {
            let of = |all: &[(PartId, u64)]| all.binary_search_by_key(&id.part, |it| it.0).map_or(0, |at| all[at].1);
            blade.operations += of(latest).saturating_sub(of(earlier));
        }
    }

    /// Records the round trips of one pipeline's pings.
    pub fn lanes_answered(&mut self, now: Time, round_trips: &[(Incarnation, Duration)]) {
        let by_host: Vec<_> =
            round_trips.iter().filter_map(|(id, it)| Some((self.blades.get(id)?.host, *it))).collect();
        for (id, round_trip) in round_trips {
            let Some(blade) = self.blades.get_mut(id) else { continue };
            // Heartbeats show the distance to its host, and any queue on the way.
            let heartbeat = blade.quartiles(SUSPICION_SAMPLES).map_or(*round_trip, |[_, upper]| upper);
            let earlier = blade.lagging.take().filter(|it| now.since(it.last) <= PING_GAP_MAX);
            let mut ahead =
                by_host.iter().filter(|(_, other)| *round_trip > heartbeat.max(*other) * SLOWER + LANE_MARGIN);
            if let Some(quickest) = ahead.clone().map(|(_, other)| *other).min() {
                let is_behind_neighbour =
                    ahead.any(|(host, _)| *host == blade.host) && earlier.is_none_or(|it| it.is_behind_neighbour);
                let (first, least) = earlier.map_or((now, Duration::MAX), |it| (it.first, it.least));
                blade.lagging =
                    Some(Lagging { first, last: now, least: least.min(*round_trip - quickest), is_behind_neighbour });
            }
        }
    }

    /// The longest that the next heartbeat to this part may wait.
    pub fn interval(&self, now: Time, part: Incarnation) -> Duration {
        if now < self.probing_until && self.blades.contains_key(&part) { PROBE_INTERVAL } else { Duration::MAX }
    }

    /// Takes the live memory blades, and which of them are slow, from the rows. It leaves out those on disks, which always are.
    pub fn follow(&mut self, now: Time, view: &View) {
        self.blades.retain(|blade, _| view.alive(*blade).is_some());
        for (part, row) in view.parts.iter().filter(|(_, row)| row.kind == PartKind::Memory && !row.is_on_disk) {
            if let Some(blade) = view.incarnation(*part) {
                self.follow_blade(now, blade, row.address.ip(), row.slow_by.is_some());
            }
        }
    }

    fn follow_blade(&mut self, now: Time, blade: Incarnation, host: IpAddr, is_slow: bool) {
        let blade = self.blades.entry(blade).or_insert(Blade {
            host,
            samples: VecDeque::new(),
            quickest: Duration::MAX,
            answered_at: now,
            suspected_at: now,
            lagging: None,
            operations: 0,
            is_slow,
            recoveries: 0,
        });
        blade.recoveries += u32::from(std::mem::replace(&mut blade.is_slow, is_slow) && !is_slow);
    }

    /// The round trip that the distance to a host explains.
    fn distance(&self, host: IpAddr) -> Duration {
        self.blades.values().filter(|it| it.host == host).map(|it| it.quickest).min().unwrap_or_default()
    }

    /// By how much the blade's latest `count` samples show it to be slow, if they do.
    fn lag(&self, id: Incarnation, count: usize, excuses: &Excuses) -> Option<Duration> {
        let blade = &self.blades[&id];
        let [own, _] = blade.quartiles(count).filter(|[lower, _]| *lower > MARGIN)?;
        let peers = || self.blades.iter().filter(|(other, it)| **other != id && !it.is_slow).map(|(_, it)| it);
        let delay = |it: &Blade| Some(it.quartiles(count)?[1].saturating_sub(self.distance(it.host)));
        let mut delays: Vec<_> = peers().filter_map(delay).collect();
        delays.sort_unstable();
        let usual = *delays.get(delays.len().saturating_sub(1) / 2)?;
        let distant =
            || self.blades.iter().filter(|(other, it)| **other != id && excuses.may_queue(it)).map(|(_, it)| it);
        let is_busiest = distant().all(|it| it.operations + it.operations / 4 < blade.operations);
        let queueing = match distant().filter(|it| it.host == blade.host).filter_map(delay).min() {
            _ if !excuses.may_queue(blade) => Duration::ZERO,
            Some(shown) => shown * SLOWER,
            None => (distant().filter_map(delay).max()? * SLOWER).max(excuses.load.unmeasured_queueing(is_busiest)),
        };
        let distance = self.distance(blade.host);
        let lag = own.saturating_sub(distance);
        (lag > (usual * SLOWER).max(queueing) + distance.max(excuses.network) + MARGIN).then_some(lag)
    }

    /// Returns a blade that has become slow, with its lag, or one that has recovered.
    pub fn tick(
        &mut self,
        now: Time,
        here: IpAddr,
        timing: Timing,
        load: Load,
    ) -> Option<(Incarnation, Option<Duration>)> {
        if now < self.judge_at {
            return None;
        }
        self.here = Some(here);
        if self.halve_at <= now {
            self.halve_at = now + ROUND;
            self.blades.values_mut().for_each(|it| it.operations /= 2);
        }
        // A standby judges nobody, so probations begin anew with its promotion.
        if self.judge_at == Time::default() {
            self.blades.values_mut().for_each(|it| it.suspected_at = now);
        }
        let verdict = self.judge(now, &Excuses { here, load, network: timing.round_trip });
        // The rows should show a verdict before it is repeated.
        self.judge_at = now + if verdict.is_some() { PROBING_LASTS } else { PROBE_INTERVAL };
        verdict
    }

    fn judge(&mut self, now: Time, excuses: &Excuses) -> Option<(Incarnation, Option<Duration>)> {
        let may_be_more = 2 * (self.blades.values().filter(|it| it.is_slow).count() + 1) <= self.blades.len();
        let is_suspect = |id: &Incarnation| self.lag(*id, SUSPICION_SAMPLES, excuses).is_some();
        let suspects: Vec<_> = self.blades.keys().copied().filter(is_suspect).collect();
        for id in suspects {
            let blade = self.blades.get_mut(&id).expect("it was just listed");
            blade.suspected_at = now;
            if may_be_more && !blade.is_slow {
                self.probing_until = now + PROBING_LASTS;
                if let Some(lag) = self.lag(id, VERDICT_SAMPLES, excuses) {
                    return Some((id, Some(lag)));
                }
            }
        }
        for (id, blade) in &mut self.blades {
            // Pages may queue for another host's link, and heartbeats pass them.
            let may_queue = excuses.may_queue(blade);
            let lasts = |it: &Lagging| it.last.since(it.first) >= LAGGING_MIN && now.since(it.last) <= PING_GAP_MAX;
            if let Some(lagging) = blade.lagging.filter(|it| lasts(it) && (it.is_behind_neighbour || !may_queue)) {
                blade.suspected_at = now;
                if may_be_more && !blade.is_slow {
                    return Some((*id, Some(lagging.least)));
                }
            }
        }
        let probation = |it: &Blade| PROBATION * (1 << it.recoveries.min(PROBATION_DOUBLINGS_MAX));
        let recovered = self.blades.iter().find(|(_, it)| it.is_slow && now.since(it.suspected_at) >= probation(it));
        recovered.map(|(id, _)| (*id, None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::Epoch;
    use rand::prelude::*;

    /// Plays ten minutes with a blade on each of `hosts`, and the switch on host 0. `micros` gives a blade's round trip at
    /// some millisecond. Returns each verdict's second, blade and whether it says slow.
    fn verdicts(hosts: &[u8], load: Load, mut micros: impl FnMut(u16, u64) -> u64) -> Vec<(u64, u16, bool)> {
        let (mut slowness, mut verdicts) = (Slowness::default(), Vec::new());
        let (blade, host) = (|part| Incarnation { part: PartId(part), epoch: Epoch(1) }, |it| [10, 0, 0, it].into());
        (0..).zip(hosts).for_each(|(part, it)| slowness.follow_blade(Time(0), blade(part), host(*it), false));
        let mut now = Time(1);
        while let millis @ ..600_000 = now.0 / 1_000_000 {
            for (part, _) in (0..).zip(hosts) {
                slowness.answered(now + Duration::from_micros(micros(part, millis)), blade(part), now);
            }
            if let Some((id, lag)) = slowness.tick(now, host(0), Timing::LOOPBACK, load) {
                slowness.follow_blade(now, id, host(0), lag.is_some());
                verdicts.push((millis / 1000, id.part.0, lag.is_some()));
            }
            now = now + slowness.interval(now, blade(0)).min(Duration::from_millis(100));
        }
        verdicts
    }

    #[test]
    fn a_blade_that_is_a_millisecond_slow_is_named_within_a_second_and_each_relapse_doubles_its_probation() {
        let micros = |part, at| if part == 3 && at % 50_000 < 5000 && at >= 50_000 { 1100 } else { 100 };
        let seconds: Vec<_> = verdicts(&[0; 4], Load::Light, micros).into_iter().map(|it| it.0).collect();
        assert_eq!(seconds, [50, 64, 100, 124, 150, 194, 200]);
    }

    #[test]
    fn no_blade_is_slow_for_a_pause_its_distance_or_a_crowded_host() {
        assert_eq!(
            verdicts(&[0; 4], Load::Light, |part, at| if part == 0 && at % 9000 < 100 { 5_000_000 } else { 100 }),
            []
        );
        assert_eq!(verdicts(&[0, 0, 1, 1], Load::Light, |part, _| if part < 2 { 50 } else { 5000 }), []);
        let mut random = StdRng::seed_from_u64(1);
        for percent in [20, 40, 50, 60, 80] {
            assert_eq!(
                verdicts(&[0; 2], Load::Light, |_, _| if random.random_ratio(percent, 100) { 4000 } else { 30 }),
                []
            );
        }
    }

    #[test]
    fn data_lanes_make_a_blade_slow_only_if_they_always_lag_and_no_queue_explains_it() {
        let is_named = |hosts: [u8; 2], load, lags: fn(u32) -> bool| {
            let mut slowness = Slowness::default();
            let blades = [0, 1].map(|part| Incarnation { part: PartId(part), epoch: Epoch(1) });
            let (quick, host) = (Duration::from_micros(100), |it| [10, 0, 0, it].into());
            blades.iter().zip(hosts).for_each(|(id, it)| slowness.follow_blade(Time(0), *id, host(it), false));
            (1..100).any(|round| {
                let now = Time(0) + ROUND * round;
                blades.iter().for_each(|id| slowness.answered(now + quick, *id, now));
                let late = quick * if lags(round) { 50 } else { 1 };
                slowness.lanes_answered(now, &[(blades[0], quick), (blades[1], late)]);
                slowness.tick(now, host(0), Timing::LOOPBACK, load).is_some()
            })
        };
        assert!(is_named([0, 0], Load::Requests, |_| true) && !is_named([0, 0], Load::Light, |round| round % 10 != 0));
        assert!(is_named([0, 1], Load::Light, |_| true) && !is_named([0, 1], Load::Requests, |_| true));
        assert!(is_named([1, 1], Load::Requests, |_| true));
    }

    #[test]
    fn a_few_long_stalls_make_a_blade_slow_only_on_the_switchs_host() {
        let micros = |part, at| if part == 1 && (9000..9900).contains(&at) { 230_000 } else { 100 };
        assert_eq!(verdicts(&[0, 0], Load::Light, micros).first(), Some(&(9, 1, true)));
        assert_eq!(verdicts(&[0, 1], Load::Light, micros), []);
    }

    #[test]
    fn a_queue_of_pages_excuses_a_whole_host_and_not_one_of_its_blades() {
        let slow_from = |first| move |part, at| if part >= first && at >= 1000 { 3000 } else { 100 };
        assert_eq!(verdicts(&[0, 0, 1, 1], Load::Requests, slow_from(2)), []);
        assert_eq!(verdicts(&[0, 0, 1, 1], Load::Requests, slow_from(3)), [(1, 3, true)]);
        assert_eq!(verdicts(&[0, 0, 1, 1], Load::Light, slow_from(2)).len(), 2);
    }

    #[test]
    fn no_depth_of_a_queue_makes_a_blade_slow() {
        let micros = |part, at| if part >= 2 && at >= 1000 { 60_000 } else { 100 };
        assert_eq!(verdicts(&[0, 0, 1, 1], Load::Requests, micros), []);
        assert_eq!(verdicts(&[0, 0, 1], Load::Requests, micros), []);
        assert_eq!(verdicts(&[0, 0, 1, 2], Load::Requests, micros), []);
        assert_eq!(verdicts(&[0, 1, 2], Load::Requests, micros), [(1, 2, true)]);
        assert_eq!(verdicts(&[0, 1, 2], Load::Rebuild, micros), []);
    }
}
