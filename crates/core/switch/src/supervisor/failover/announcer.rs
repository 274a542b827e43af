//! Announces a new active switch directly to the processors, in case they cannot reach any controller replica.
//!
//! Such a processor would keep dialling the old switch, and the new one would declare it dead for its silence. The
//! announcement is safe, because it only reports a committed promotion that the processor would accept from any
//! replica.
//!
//! If the controller's leader failed just as a processor's join was committed, the processor does not know its
//! incarnation and cannot report. It answers `Joining` instead, which counts as a heartbeat.

use crate::Mail;
use crate::supervisor::Base;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::view::View;
use fatewire_wire::{Event, Incarnation, Io, Lane, LinkId, Time, decode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The delay before the first announcement. Processors that hear a controller replica report within it, and need no
/// link.
const FIRST_DELAY: Duration = Duration::from_millis(20);
const REDIAL_DELAY: Duration = Duration::from_millis(100);

pub struct Announcer {
    links: BTreeMap<Incarnation, LinkId>,
    due: Time,
}

impl Announcer {
    pub fn new(now: Time) -> Self {
        Self { links: BTreeMap::new(), due: now + FIRST_DELAY }
    }

    /// Schedules a round of announcements, because a processor may have joined.
    pub fn expect(&mut self, now: Time) {
        self.due = self.due.min(now + FIRST_DELAY);
    }

    /// Handles `event` if it is on one of the announcer's links, and returns whether it was.
    pub fn handle(&mut self, base: &mut Base, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let Some((incarnation, _)) = self.links.extract_if(.., |_, open| *open == link).next() else { return false };
        io.close(link);
        if let Event::Frame(_, frame) = event
            && let Ok(Answer::Joining(boot)) = decode(frame)
            && base.uplink.view().alive(incarnation).is_some_and(|row| row.boot == boot)
        {
            base.watch.heard(incarnation.part);
        }
        true
    }

    /// Sends the announcement to each `unreported` processor that has no link, and closes the links to all other
    /// processors. Returns the time at which to call again.
    pub fn tick(
        &mut self,
        now: Time,
        view: &View,
        unreported: impl Iterator<Item = Incarnation>,
        io: &mut impl Io<Mail>,
    ) -> Time {
        let Some((active, switch)) = view.active_switch().filter(|_| self.due <= now) else { return self.due };
        let unreported: BTreeSet<_> = unreported.collect();
        for (_, link) in self.links.extract_if(.., |incarnation, _| !unreported.contains(incarnation)) {
            io.close(link);
        }
        for (incarnation, row) in
            unreported.iter().filter_map(|incarnation| Some((*incarnation, view.alive(*incarnation)?)))
        {
            self.links.entry(incarnation).or_insert_with(|| {
                let link = io.dial(&row.endpoint(Lane::Control));
                io.say(link, &Question::Follow { switch_epoch: active.epoch, address: switch.address });
                link
            });
        }
        self.due = if unreported.is_empty() { Time::NEVER } else { now + REDIAL_DELAY };
        self.due
    }
}
