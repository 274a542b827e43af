//! Telling processors of a new switch epoch, in case no controller replica can.
//!
//! A processor that is cut off from the controller would go on dialling the old switch, and be declared dead for its
//! silence. This is only news of a committed promotion, which the processor would have followed from any replica.
//!
//! One whose join was committed just as the leader was lost cannot report at all, so it only says that it lives.

use crate::Mail;
use crate::supervisor::Base;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::view::View;
use fatewire_wire::{Event, Incarnation, Io, Lane, LinkId, Time, decode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Processors that hear a replica have reported by then, and cost no link.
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

    /// Notes that a processor may have joined.
    pub fn expect(&mut self, now: Time) {
        self.due = self.due.min(now + FIRST_DELAY);
    }

    /// Takes the event if it is on one of its links, and says whether it was.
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

    /// Dials each of the `unreported` that has no link, and hangs up on the others. Returns when to call again.
    pub fn tick(
        &mut self,
        now: Time,
        view: &View,
        unreported: impl Iterator<Item = Incarnation>,
        io: &mut impl Io<Mail>,
    ) -> Time {
        let Some((active, switch)) = view.active_switch().filter(|_| self.due <= now) else { return self.due };
        let unreported: BTreeSet<_> = unreported.collect();
        self.links
            .extract_if(.., |incarnation, _| !unreported.contains(incarnation))
            .for_each(|(_, link)| io.close(link));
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
