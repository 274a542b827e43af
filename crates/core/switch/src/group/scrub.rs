//! Compares a group's replicas while the group serves.
//!
//! Every member is asked for digests at the same point in the sequence, so the digests must match even during writes.

use super::Group;
use crate::mail::{Mail, Message};
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, Digest, FromBlade, ToBlade};
use fatewire_wire::switch::Scrubbed;
use fatewire_wire::{Incarnation, Io};
use std::collections::{BTreeMap, BTreeSet};

/// A scrub is abandoned once it has made no progress for this many rounds.
const IDLE_ROUNDS_MAX: u32 = 20;

#[derive(Default)]
pub struct Scrub {
    pub call: Option<Call>,
    cursor: u32,
    /// The members that were asked. Once a member has answered, its entry has the end of the range covered, and the
    /// digests.
    answers: BTreeMap<Incarnation, Option<(u32, Vec<Digest>)>>,
    idle_rounds: u32,
    result: Scrubbed,
}

impl Group {
    pub fn scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        self.scrub = Some(Scrub::default());
        self.drive_scrub(turn);
    }

    pub(super) fn restart_scrub(&mut self) {
        if let Some(scrub) = &mut self.scrub {
            *scrub = Scrub { idle_rounds: scrub.idle_rounds, ..Scrub::default() };
        }
    }

    pub(super) fn abandon_scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        if let Some(scrub) = self.scrub.take() {
            turn.tell(Message::Scrubbed(Scrubbed { group: self.id, copies: 0, ..scrub.result }));
        }
    }

    /// Notes that a transfer, for which the scrub may be waiting, has made progress.
    pub(super) fn scrub_progressed(&mut self) {
        if let Some(scrub) = &mut self.scrub {
            scrub.idle_rounds = 0;
        }
    }

    /// Notes that a full disk has refused the repair of this many pages.
    pub(super) fn repair_refused(&mut self, pages: u64) {
        if let Some(Scrub { result, .. }) = &mut self.scrub {
            let pages = pages.min(result.repaired);
            (result.repaired, result.unrepaired) = (result.repaired - pages, result.unrepaired + pages);
        }
    }

    pub(super) fn watch_scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(scrub) = &mut self.scrub else { return };
        scrub.idle_rounds += 1;
        if scrub.idle_rounds > IDLE_ROUNDS_MAX {
            self.abandon_scrub(turn);
        }
    }

    /// Asks for the next digests, or reports the result at the end of the extent. It first waits for any repairs to
    /// finish.
    pub(super) fn drive_scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let ready = self.serving() && self.transfers.call().is_none();
        let Some(mut scrub) = self.scrub.take_if(|scrub| ready && scrub.call.is_none()) else { return };
        let range = scrub.cursor..self.assignment.row.pages;
        if range.is_empty() {
            return turn.tell(Message::Scrubbed(Scrubbed { group: self.id, ..scrub.result }));
        }
        let call = turn.call(self.id);
        for member in self.replicas.iter().filter(|replica| replica.whole) {
            turn.io.say(member.link, &ToBlade::Digest { call, range: range.clone() });
            scrub.answers.insert(member.incarnation, None);
        }
        self.scrub = Some(Scrub { call: Some(call), ..scrub });
    }

    pub(super) fn scrub_answered(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        from: Incarnation,
        answer: FromBlade<'_>,
    ) {
        let (Some(scrub), FromBlade::Digests { end, digests, .. }) = (&mut self.scrub, answer) else { return };
        let Some(asked) = scrub.answers.get_mut(&from) else { return };
        *asked = Some((end, digests));
        if scrub.answers.values().any(Option::is_none) {
            return;
        }
        let answers: Vec<_> = std::mem::take(&mut scrub.answers)
            .into_iter()
            .filter_map(|(incarnation, it)| Some((incarnation, it?)))
            .collect();
        let end = answers.iter().map(|(_, (end, _))| *end).min().expect("one has just come");
        let pages: BTreeSet<_> = answers.iter().flat_map(|(_, (_, digests))| digests).map(|(page, _)| *page).collect();
        let mut repairs = Vec::new();
        for &page in pages.range(..end) {
            // `found` gives `None` for a hole, `Some(None)` for a corrupt page, and otherwise the page's hash.
            let found =
                |digests: &[Digest]| digests.binary_search_by_key(&page, |it| it.0).ok().map(|at| digests[at].1);
            let copies = answers.iter().map(|(incarnation, (_, digests))| (*incarnation, found(digests)));
            let (corrupt, readable): (Vec<_>, Vec<_>) = copies.partition(|(_, found)| *found == Some(None));
            scrub.result.pages += 1;
            match readable.first() {
                Some((_, image)) if readable.iter().all(|(_, other)| other == image) => {
                    repairs.extend(corrupt.iter().map(|(bad, _)| (page, *bad)));
                }
                _ => scrub.result.differing += 1,
            }
        }
        scrub.result.repaired += repairs.len() as u64;
        scrub.result.copies = u8::try_from(answers.len()).expect("a group has few copies");
        scrub.call = None;
        scrub.cursor = end;
        scrub.idle_rounds = 0;
        for (page, bad) in repairs {
            self.repair(page, bad);
        }
        self.next_transfer(turn);
    }
}
