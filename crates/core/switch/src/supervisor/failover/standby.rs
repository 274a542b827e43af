//! The role of the standby switch. It grants the active switch its lease, and reports which parts it reaches when the
//! active switch is in doubt. It asks the controller for promotion when the active switch is dead, slow, cut off,
//! starved or drained.
//!
//! The standby keeps granting leases for as long as its rows name the same active switch, even while it asks for
//! promotion. A takeover waits for a full lease after the rows change, so a request for promotion that is refused does
//! not disturb the active switch.

use crate::Mail;
use crate::supervisor::Base;
use crate::supervisor::detector::trials::Trials;
use crate::supervisor::detector::watch::is_blade;
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::switch::{Condition, Opinion, Path, Proof, Renewal, ToSwitch};
use fatewire_wire::view::{Detect, PartKind, PartState};
use fatewire_wire::{Event, Incarnation, Io, Lane, LinkId, PipelineId, SwitchEpoch, Time, Timing};
use std::collections::BTreeSet;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// When the active switch has been quiet for this many silence timeouts, the standby asks for promotion even if it
/// hears few blades, since a poor switch is better than none.
const SILENCES_UNTIL_FORCED_TAKEOVER: u32 = 3;

/// The active switch must have reported itself as slow for this long before the standby acts, so that one report that
/// was delayed in a queue cannot cause a takeover.
const SLOW_FOR: Duration = Duration::from_millis(100);

/// The active switch must have reported a starved pipeline or the lack of a majority for this long, while a majority answered the
/// standby. After a fault that both shared, the active switch's links may need that time to recover.
const WORSE_FOR: Duration = Duration::from_millis(500);

/// While the standby is probing, it measures the round trip to the controller's replicas this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// The standby keeps probing for this long after the last sign of trouble at the active switch.
const PROBING_LASTS: Duration = Duration::from_millis(500);

/// The standby gives no opinion until it has probed for this long, so that the processors have had time to answer its
/// pings.
const OPINION_DELAY: Duration = Duration::from_millis(50);
const OPINION_INTERVAL: Duration = Duration::from_millis(20);

/// What the standby has received from the active switch in one switch epoch.
struct Contact {
    /// The active switch's latest request for a lease, whether it came directly or through a controller replica.
    renewal: Renewal,
    /// When the active switch first reported the condition in `renewal`, on the detector's clock.
    since: Time,
    /// The direct link from the active switch, and whether the last such link has closed.
    link: Option<LinkId>,
    hung_up: bool,
}

/// Why the standby wants to take over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reason {
    NoSwitch,
    Gone,
    Drained,
    Slow,
    CutOff,
    NoMajority,
    Starved,
}

#[derive(Clone, Copy, Default)]
pub enum Predecessor {
    /// It crashed or was drained, which no full network causes.
    #[default]
    Left,
    GaveWay,
    WentSilent,
}

#[derive(Default)]
pub struct Standby {
    contact: Option<Contact>,
    asking: Option<(RequestId, Command)>,
    ask_at: Time,
    /// What had become of the active switch when the standby last asked for promotion.
    pub predecessor: Predecessor,
    /// When the current period of probing began, on the detector's clock, and when it ends, in real time.
    probing: Option<(Time, Time)>,
    probe_at: Time,
    /// When a majority last began to answer the probes quickly, on the detector's clock.
    quick_since: Option<Time>,
    /// The earliest times at which the next opinion may be sent directly (index 0) and through the controller's
    /// replicas (index 1).
    opinion_at: [Time; 2],
    pub trials: Trials,
    /// Trials of the live blades, and until when a dead one's question keeps them going. They are no part of an opinion, which
    /// needs fresh results.
    blade_trials: (Trials, Time),
}

/// A data lane of each blade that answers this switch's heartbeats.
fn blade_lanes(base: &Base) -> impl Iterator<Item = (Incarnation, Lane)> {
    let view = base.uplink.view();
    let blades = base.watch.answering(view).filter(|it| is_blade(&view.parts[&it.part]));
    blades.map(|blade| (blade, Lane::Data(PipelineId(0))))
}

impl Standby {
    /// Handles a request for a lease from the switch called `name`. `link` is `None` if a controller replica relayed
    /// the request, in which case the standby may answer with an opinion but grants no lease.
    pub fn renew(
        &mut self,
        now: Time,
        base: &mut Base,
        link: Option<LinkId>,
        name: &str,
        renewal: Renewal,
        io: &mut impl Io<Mail>,
    ) {
        let Renewal { switch, asked, condition, .. } = renewal;
        let view = base.uplink.view();
        let active = view.active_switch().filter(|(active, row)| active.epoch == switch && row.name == name);
        // Rows from before this process joined come from a replica that lags. They may name a switch that an earlier
        // process of this part has replaced.
        let is_listed = base.uplink.me().is_some_and(|me| view.alive(me).is_some());
        // After a cold start, the log may have lost the promotion of an earlier process of this part.
        let is_trusted = !view.era.is_in_doubt || self.contact(base).is_some();
        let Some((active, row)) = active.filter(|_| is_listed).filter(|_| is_trusted) else { return };
        let is_troubled = condition != Condition::Well || row.drained;
        let clock = base.watch.clock();
        self.contact.take_if(|contact| contact.renewal.switch != switch);
        let contact = self.contact.get_or_insert_with(|| Contact {
            renewal: renewal.clone(),
            since: clock,
            link,
            hung_up: false,
        });
        if contact.renewal.asked <= asked {
            if contact.renewal.condition != condition {
                contact.since = clock;
            }
            contact.renewal = renewal;
            base.watch.heard_of(active.switch.part);
        }
        if let Some(link) = link {
            contact.link = Some(link);
            contact.hung_up = false;
            base.watch.heard(active.switch.part);
            io.say(link, &ToSwitch::Grant { switch, asked });
        }
        if is_troubled {
            self.keep_probing(now, clock);
        }
        // A relayed request is answered even if all is well, because the answer shows the active switch that the
        // standby is alive.
        let opinion_at = &mut self.opinion_at[usize::from(link.is_none())];
        if (is_troubled || link.is_none()) && *opinion_at <= now {
            *opinion_at = now + OPINION_INTERVAL;
            let message = ToSwitch::Opinion(switch, self.opinion(now, base, asked));
            match link {
                Some(link) => io.say(link, &message),
                None => base.uplink.relay(message, io),
            }
        }
    }

    /// The timeouts by which to judge the active switch and to wait out its leases: its own, if they are longer.
    pub fn timing(&self, base: &Base) -> Timing {
        let told = self.contact.as_ref().map(|contact| contact.renewal.timing);
        base.timing.max(told.max(base.uplink.view().active.map(|active| active.timing)).unwrap_or_default())
    }

    /// The condition that the active switch reported last.
    pub fn last_report(&self) -> Option<Condition> {
        Some(self.contact.as_ref()?.renewal.condition)
    }

    /// The handovers that the active switch reported last.
    pub fn excused(&self) -> &[(Incarnation, Duration)] {
        self.contact.as_ref().map_or(&[], |contact| &contact.renewal.excused)
    }

    fn keep_probing(&mut self, now: Time, clock: Time) {
        self.probing.get_or_insert((clock, now)).1 = now + PROBING_LASTS;
    }

    fn opinion(&self, now: Time, base: &Base, asked: Time) -> Option<Opinion> {
        let (began, _) = self.probing?;
        (base.watch.clock().since(began) >= OPINION_DELAY + base.timing.slack()).then(|| Opinion {
            asked,
            heard: base.watch.answering(base.uplink.view()).map(|part| (part, self.trials.proof(part))).collect(),
            can_serve: base.uplink.majority_is_quick(now),
        })
    }

    /// Whether a dead blade that reaches this standby should restart, in the hope of a takeover.
    /// Unless that would lose nothing, none follows, and the blade would only die again.
    pub fn lets_restart(&mut self, now: Time, base: &Base) -> bool {
        self.keep_probing(now, base.watch.clock());
        self.blade_trials.1 = now + PROBING_LASTS;
        let has_passed = |(blade, _)| self.blade_trials.0.proof(blade) == Proof::Passed;
        base.uplink.majority_is_quick(now) && self.hears_as_much(base) && blade_lanes(base).all(has_passed)
    }

    /// Handles `event` if it is on a link that the standby has dialled, and returns whether it was.
    pub fn handle_dialled(&mut self, base: &Base, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        self.trials.handle(base, event, io) || self.blade_trials.0.handle(base, event, io)
    }

    /// What the standby has received from the switch that its rows name as active.
    fn contact(&self, base: &Base) -> Option<&Contact> {
        let (active, _) = base.uplink.view().active_switch()?;
        self.contact.as_ref().filter(|contact| contact.renewal.switch == active.epoch)
    }

    /// Whether the standby hears every part that the active switch hears.
    fn hears_as_much(&self, base: &Base) -> bool {
        let view = base.uplink.view();
        let renewal = self.contact(base).map(|contact| &contact.renewal);
        let excused = renewal.into_iter().flat_map(|renewal| &renewal.unheard).copied();
        let covered: BTreeSet<_> = base.watch.answering(view).chain(excused).collect();
        let is_known = |part| renewal.and_then(|it| it.known.as_ref()).is_none_or(|known| known.contains(part));
        let parts = base.watch.peers(view).filter(|(_, row, _)| row.kind != PartKind::Switch);
        parts.map(|(peer, ..)| &peer.incarnation).all(|part| covered.contains(part) || !is_known(part))
    }

    pub fn closed(&mut self, link: LinkId) {
        if let Some(contact) = self.contact.as_mut().filter(|contact| contact.link == Some(link)) {
            contact.link = None;
            contact.hung_up = true;
        }
    }

    pub fn answered(&mut self, now: Time, id: RequestId) {
        if self.asking.take_if(|(asking, _)| *asking == id).is_some() {
            self.ask_at = now + RETRY_DELAY;
        }
    }

    fn reason_to_take_over(&self, now: Time, base: &Base) -> Option<Reason> {
        let (view, me) = (base.uplink.view(), base.uplink.me()?);
        let drained = view.alive(me)?.drained;
        let Some((active, row)) = view.active_switch() else {
            let mut others = view.parts.values().filter(|row| row.kind == PartKind::Switch);
            let is_needed = !drained || !others.any(|other| other.state == PartState::Live && !other.drained);
            return is_needed.then_some(Reason::NoSwitch);
        };
        // A switch's row has the default class's timeouts, but no class may delay a takeover.
        let silence = row.detect.silence.min(Detect::default().silence) + self.timing(base).slack();
        let quiet = base.watch.quiet(active.switch.part);
        let contact = self.contact(base);
        let hears_blades = base.watch.hears_blades(view);
        // Quick answers from the controller's replicas show that the standby's own network is not the cause of the
        // silence or the delay.
        let is_quick = base.uplink.majority_is_quick(now);
        let reported = contact.map(|contact| (contact.renewal.condition, base.watch.clock().since(contact.since)));
        // A switch that is slow or drained can still serve. That is better than a takeover that loses parts which only
        // that switch hears.
        let hears_as_much = || self.hears_as_much(base);
        let can_carry_pages = base.lanes.are_prompt(base.watch.clock());
        let quick_for = self.quick_since.map_or(Duration::ZERO, |at| base.watch.clock().since(at));
        let is_better = |span: Duration| span.min(quick_for) >= WORSE_FOR + base.timing.slack() && hears_as_much();
        let stands_in = contact.is_some_and(|contact| contact.renewal.stands_in);
        match reported {
            // Even a drained switch serves to save a part, or to end an outage.
            Some((Condition::CutOff(path), _)) if is_quick && (path == Path::Heartbeats || can_carry_pages) => {
                return Some(Reason::CutOff);
            }
            Some((Condition::NoMajority, span)) if is_better(span) => return Some(Reason::NoMajority),
            Some((Condition::Starved, span)) if is_better(span) && can_carry_pages => return Some(Reason::Starved),
            _ if drained => {}
            Some(_) if !stands_in && row.drained && hears_as_much() => return Some(Reason::Drained),
            Some((Condition::Slow, span)) if span >= SLOW_FOR && is_quick && hears_as_much() => {
                return Some(Reason::Slow);
            }
            _ => {}
        }
        // One altered packet ends the link for leases too, so that counts only while no liveness link can tell.
        let hung_up = contact.is_some_and(|contact| contact.hung_up) && !base.watch.shows_crash(active.switch.part)
            || base.watch.has_crashed(active.switch.part);
        let is_regular = contact.is_some_and(|contact| contact.renewal.condition != Condition::Congested);
        let has_stopped = is_regular && is_quick && quiet >= self.timing(base).switch_silence();
        let is_gone = hung_up || has_stopped || quiet >= silence;
        ((is_gone && hears_blades) || quiet >= silence * SILENCES_UNTIL_FORCED_TAKEOVER).then_some(Reason::Gone)
    }

    /// Asks the controller for promotion while there is a reason to, and withdraws the request when there is none.
    /// Returns the time at which to call again.
    fn ask(&mut self, now: Time, base: &mut Base) -> Time {
        let reason = self.reason_to_take_over(now, base);
        let replacing = base.uplink.view().active.map_or(SwitchEpoch(0), |active| active.epoch);
        let promote = |(reason, switch)| Command::Promote { switch, replacing, urgent: reason != Reason::Gone };
        let wanted = reason.zip(base.uplink.me()).map(promote);
        if self.asking.take_if(|(_, asked)| wanted.as_ref() != Some(asked)).is_some() {
            base.uplink.withdraw_broadcast();
        }
        let Some((command, reason)) = wanted.zip(reason).filter(|_| self.asking.is_none()) else { return Time::NEVER };
        if now < self.ask_at {
            return self.ask_at;
        }
        tracing::info!(replacing = replacing.number(), ?reason, "asking to be promoted");
        let has_crashed = base.uplink.view().active.is_some_and(|it| base.watch.has_crashed(it.switch.part));
        let was_running = !has_crashed && self.contact(base).is_some_and(|it| !it.hung_up);
        self.predecessor = match reason {
            Reason::Slow | Reason::CutOff | Reason::NoMajority | Reason::Starved if was_running => Predecessor::GaveWay,
            Reason::Gone if was_running => Predecessor::WentSilent,
            _ => Predecessor::Left,
        };
        self.asking = Some((base.uplink.broadcast(command.clone()), command));
        Time::NEVER
    }

    /// While the active switch is in trouble, measures the round trip to the controller's replicas and pings the
    /// processors. Returns the time at which to call again.
    fn probe(&mut self, now: Time, base: &mut Base, io: &mut impl Io<Mail>) -> Time {
        self.probing.take_if(|(_, until)| *until <= now);
        let is_quick = base.uplink.majority_is_quick(now);
        self.quick_since = is_quick.then(|| self.quick_since.unwrap_or(base.watch.clock()));
        base.watch.ping_processors(self.probing.is_some(), base.uplink.view(), io);
        if self.probing.is_none() {
            return Time::NEVER;
        }
        if self.probe_at <= now {
            self.probe_at = now + PROBE_INTERVAL;
            base.uplink.probe(now, io);
        }
        self.probe_at
    }

    pub fn tick(&mut self, now: Time, base: &mut Base, io: &mut impl Io<Mail>) -> Time {
        let mut due = Time::NEVER;
        if let Some((active, _)) = base.uplink.view().active_switch() {
            let doubt = self.timing(base).switch_silence() / 2;
            let left = doubt.saturating_sub(base.watch.quiet(active.switch.part));
            if left.is_zero() {
                base.watch.confirm_silence(active.switch.part, doubt);
                self.keep_probing(now, base.watch.clock());
            } else {
                due = now + left;
            }
        }
        self.trials.tick(base, self.contact.as_ref().map_or(&[], |contact| &contact.renewal.trials), io);
        let lanes: Vec<_> = if now < self.blade_trials.1 { blade_lanes(base).collect() } else { Vec::new() };
        self.blade_trials.0.tick(base, &lanes, io);
        due.min(self.probe(now, base, io)).min(self.ask(now, base))
    }
}
