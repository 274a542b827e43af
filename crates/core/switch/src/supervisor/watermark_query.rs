//! Asking the processor blades how far volumes had come, when the switch and the copies have all forgotten.
//!
//! Each one that lives is asked, since the rows do not show where tasks were that have left. What is not heard can only
//! end more tasks, never spare one.

use super::groups::Groups;
use super::processors::living;
use crate::mail::{Mail, Message, WatermarkReport};
use fatewire_wire::processor::{Answer, MappingWatermark, Question};
use fatewire_wire::view::View;
use fatewire_wire::{Event, GroupId, Incarnation, Io, Lane, LinkId, SwitchEpoch, Time, decode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const REDIAL_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Witness {
    link: Option<LinkId>,
    dial_at: Time,
}

#[derive(Default)]
pub struct WatermarkQuery {
    /// The groups that are being asked about, with what has been heard, and those that wait for the next round.
    heard: BTreeMap<GroupId, Vec<MappingWatermark>>,
    next: BTreeSet<GroupId>,
    awaited: BTreeMap<Incarnation, Witness>,
}

impl WatermarkQuery {
    pub fn inquire(&mut self, group: GroupId) {
        self.next.extend((!self.heard.contains_key(&group)).then_some(group));
    }

    /// Takes the event if it is on one of its links, and says whether it was.
    pub fn handle(&mut self, now: Time, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let Some((&incarnation, witness)) = self.awaited.iter_mut().find(|(_, it)| it.link == Some(link)) else {
            return false;
        };
        io.close(link);
        (witness.link, witness.dial_at) = (None, now + REDIAL_DELAY);
        if let Event::Frame(_, frame) = event
            && let Ok(Answer::Watermarks(all)) = decode(frame)
        {
            self.awaited.remove(&incarnation);
            for told in all {
                self.heard.entry(told.group).and_modify(|heard| heard.push(told));
            }
        }
        true
    }

    /// Asks those who have yet to answer, and tells the groups once none is left. Returns when to call again.
    pub fn tick(
        &mut self,
        now: Time,
        view: &View,
        switch_epoch: SwitchEpoch,
        groups: &Groups,
        io: &mut impl Io<Mail>,
    ) -> Time {
        let lost = self.awaited.extract_if(.., |incarnation, _| view.alive(*incarnation).is_none());
        lost.filter_map(|(_, witness)| witness.link).for_each(|link| io.close(link));
        while self.awaited.is_empty() && !(self.heard.is_empty() && self.next.is_empty()) {
            for (group, told) in std::mem::take(&mut self.heard) {
                let (present, ended) = told.into_iter().partition(|it| view.mappings.contains_key(&it.mapping));
                groups.tell(group, Message::WatermarkReport(group, WatermarkReport { present, ended }), io);
            }
            self.heard = std::mem::take(&mut self.next).into_iter().map(|group| (group, Vec::new())).collect();
            let witnesses = living(view).take_while(|_| !self.heard.is_empty());
            self.awaited = witnesses.map(|incarnation| (incarnation, Witness::default())).collect();
        }
        for (incarnation, witness) in self.awaited.iter_mut().filter(|(_, it)| it.link.is_none() && it.dial_at <= now) {
            let link = *witness.link.insert(io.dial(&view.parts[&incarnation.part].endpoint(Lane::Control)));
            io.say(link, &Question::Watermarks(switch_epoch, self.heard.keys().copied().collect()));
        }
        self.awaited.values().filter(|it| it.link.is_none()).map(|it| it.dial_at).min().unwrap_or(Time::NEVER)
    }
}
