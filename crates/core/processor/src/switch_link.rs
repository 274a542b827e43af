//! The processor's link to the active switch. It carries the report of the tasks' touches, heartbeats, and the
//! confirmations of holds.
//!
//! The switch treats a closed link as a sign that the processor has died. So the processor closes the link only when a
//! later switch has taken over, after a malformed frame, or when the link has long been silent.

use crate::task::Task;
use fatewire_wire::control_page::Switch;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::switch::{Beat, ToProcessor, ToSwitch};
use fatewire_wire::{Endpoint, Incarnation, Io, Lane, LinkId, TaskId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The first redial is quick, because the switch may learn of its own promotion, or of this incarnation, a moment after
/// the processor does, and closes the link until then.
const BACKOFF: Backoff =
    Backoff::Doubling { immediate: 0, min: Duration::from_millis(1), max: Duration::from_millis(50) };

#[derive(Default)]
pub(crate) struct SwitchLink {
    switch: Option<Switch>,
    redial: Redial,
    /// When the next heartbeat is due, while there is a link.
    beat_at: Time,
    /// The send time of the first heartbeat since the switch last sent anything.
    unanswered: Option<Time>,
    /// The send time of the last heartbeat that the switch has answered with a lease.
    leased: Time,
    /// The serial of the hold that has yet to be confirmed on this link.
    owed: Option<u64>,
    /// See [`Beat::hands_over`].
    hands_over: bool,
    /// The mounts that have just written their caches, each for a cut.
    pub written_caches: BTreeMap<TaskId, fatewire_wire::RegionId>,
}

impl SwitchLink {
    /// The latest active switch that this processor has heard of.
    pub fn switch(&self) -> Option<&Switch> {
        self.switch.as_ref()
    }

    pub fn is(&self, link: LinkId) -> bool {
        self.redial.link() == Some(link)
    }

    /// Closes the link to the old switch, and starts to use `switch`. Every control page must name `switch` before the
    /// next [`SwitchLink::tick`], which reads the touches for the report.
    pub fn follow<M>(&mut self, switch: Switch, io: &mut impl Io<M>) {
        self.redial.close(io);
        *self = Self { switch: Some(switch), hands_over: self.hands_over, ..Self::default() };
    }

    /// Goes on from a predecessor's link. The switch would take a lower `leased` for leases that do not arrive.
    pub fn resume(&mut self, switch: Option<Switch>, leased: Time) {
        *self = Self { switch, leased, ..Self::default() };
    }

    pub fn leased(&self) -> Time {
        self.leased
    }

    /// Sets [`Beat::hands_over`], and makes a heartbeat due if that is news.
    pub fn announce_handover(&mut self, now: Time, hands_over: bool) {
        if std::mem::replace(&mut self.hands_over, hands_over) != hands_over {
            self.beat_at = now;
        }
    }

    /// Records a message from the switch, which shows that it has accepted the report.
    pub fn heard(&mut self, message: &ToProcessor) {
        if let ToProcessor::Lease { asked, .. } = message {
            self.leased = *asked;
        }
        self.redial.answered();
        self.unanswered = None;
    }

    /// Whether a dial or a heartbeat is due while the last one is still unanswered. The switch may then have been
    /// replaced.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.due() <= now && self.unanswered.is_some()
    }

    /// Replaces a link on which the switch has owed an answer for `limit`. After a partition heals, TCP's back-off could
    /// keep that link stalled for as long as the partition lasted.
    pub fn replace_if_stale<M>(&mut self, now: Time, limit: Duration, io: &mut impl Io<M>) {
        if self.redial.link().is_some() && self.unanswered.take_if(|since| now.since(*since) >= limit).is_some() {
            self.redial.close(io);
            self.owed = None;
        }
    }

    pub fn lost(&mut self, now: Time) {
        self.redial.failed(now, BACKOFF);
        self.owed = None;
    }

    pub fn owe_confirmation(&mut self, serial: u64) {
        self.owed = Some(serial);
    }

    /// Passes on `written_caches`. Without a link they are dropped, since the switch asks again.
    pub fn report_caches<M>(&mut self, io: &mut impl Io<M>) {
        while let Some((task, cut)) = self.written_caches.pop_first() {
            self.redial.link().inspect(|link| io.say(*link, &ToSwitch::CacheWritten(task, cut)));
        }
    }

    /// Confirms the last hold, unless that has been done.
    pub fn confirm<M>(&mut self, io: &mut impl Io<M>) {
        if let Some((link, serial)) = self.redial.link().zip(self.owed.take()) {
            io.say(link, &ToSwitch::Held(serial));
        }
    }

    /// Dials and reports, or sends a heartbeat, if that is due. Returns when to call again.
    pub fn tick<M>(
        &mut self,
        now: Time,
        processor: Incarnation,
        heartbeat: Duration,
        tasks: &BTreeMap<TaskId, Task>,
        host: &impl crate::Host,
        io: &mut impl Io<M>,
    ) -> Time {
        let Some(switch) = &self.switch else { return Time::NEVER };
        if self.due() <= now {
            let endpoint = || Endpoint { name: switch.name.clone(), address: switch.address, lane: Lane::Control };
            if let Some(link) = self.redial.dial(now, endpoint, io) {
                let touches = tasks.values().filter(|task| !task.forgotten).flat_map(Task::touches).collect();
                io.say(link, &ToSwitch::Report { processor, switch: switch.switch_epoch, touches });
            }
            let failing = tasks.iter().filter(|(_, task)| task.is_failing(host)).map(|(id, _)| *id).collect();
            let beat = Beat { asked: now, leased: self.leased, failing, hands_over: self.hands_over };
            io.say(self.redial.link().expect("a dial was due"), &ToSwitch::Beat(beat));
            self.beat_at = now + heartbeat;
            self.unanswered.get_or_insert(now);
        }
        // A new specification may have shortened the heartbeat interval.
        self.beat_at = self.beat_at.min(now + heartbeat);
        self.due()
    }

    /// When the next heartbeat is due, or the next dial if there is no link.
    fn due(&self) -> Time {
        if self.redial.link().is_some() { self.beat_at } else { self.redial.next_dial() }
    }
}
