//! Opening a group: ask where each replica stands, bring them level, and take the retry table.
//!
//! Members that have not restarted hold prefixes of one sequence, so the longest has every acknowledged write and the
//! others need only its tail. If a volume has no such member, [`choose`] picks among the disks; the winners begin a
//! new term, the controller makes them the members, and the group opens again in the ordinary way. If every member
//! ended in good order, and left its retry table to an heir, that costs the volume's tasks nothing. Otherwise they fail if
//! the winner lacks what any was told: the switch remembers that, or else the processor blades are asked.

use super::choose::{Choice, FOREIGN, choose, choose_heir, is_foreign, is_level, vouch};
use super::sequence::Stream;
use super::{Group, Phase, REOPEN_DELAY_MIN, Replica};
use crate::mail::{Commit, Exposed, Holder, Mail, Message, WatermarkReport};
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, FromBlade, Patch, ToBlade};
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{Incarnation, Io, LinkId, Position, Time, Version};
use std::time::Duration;

/// How long a volume waits for an absent copy that might spare its tasks the loss of unflushed writes.
const HESITATION: Duration = Duration::from_secs(5);

const INQUIRING: &str = "the volume waits for each processor blade to say how far its tasks saw it come, \
    or to be declared dead by the controller";

const FORGETFUL: &str = "every memory blade that holds the extent says that it has lost a confirmed write; \
    restart those blades, which loses the region";

struct Candidate {
    incarnation: Incarnation,
    link: LinkId,
    answer: Option<(Position, RetryTable)>,
    /// It has all that the row's incarnation of its blade had, which was last opened with these rows.
    heir: Option<Version>,
    /// It has been sent something, or is about to be, that it has not yet confirmed.
    owes: bool,
}

/// Where the candidates are being brought.
struct Goal {
    position: Position,
    /// The candidate that has been asked for its tail.
    source: Option<Incarnation>,
    /// What to commit once they are there. Without it, the group serves.
    then: Option<Commit>,
}

pub struct Opening {
    pub call: Call,
    began: Time,
    /// The candidates have all restarted, or have never held the volume.
    from_disks: bool,
    candidates: Vec<Candidate>,
    goal: Option<Goal>,
    /// The processor blades' word, once it has been asked for and has come.
    report: Option<WatermarkReport>,
    /// Why the answers are not enough.
    pub obstacle: Option<&'static str>,
}

impl Opening {
    pub fn involves(&self, incarnation: Incarnation) -> bool {
        self.candidates.iter().any(|candidate| candidate.incarnation == incarnation)
    }

    pub fn awaited(&self) -> impl Iterator<Item = Incarnation> {
        self.candidates.iter().filter(|candidate| candidate.owes).map(|candidate| candidate.incarnation)
    }
}

impl Candidate {
    fn position(&self) -> Position {
        self.answer.as_ref().expect("every candidate has answered").0
    }
}

impl Group {
    /// Claims a blade's copy for this pipeline's link.
    pub(super) fn ask_to_open(&self, turn: &mut Turn<'_, impl Io<Mail>>, holder: &Holder, call: Call) -> LinkId {
        let link = turn.shared.blades.link(holder, turn.switch_epoch(), turn.io);
        turn.io.say(link, &ToBlade::Open { call, pages: self.assignment.row.pages, version: self.assignment.version });
        link
    }

    pub(super) fn open(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        // A commit under way may yet make a rebuild target a member, or drop a member, as they are now.
        if self.committing.is_some() {
            self.phase = Phase::Committing;
            return;
        }
        let from_disks = self.intact().next().is_none() || self.assignment.row.floor == Some(Position::default());
        let holders: Vec<_> =
            if from_disks { self.assignment.members.iter().collect() } else { self.intact().collect() };
        let call = turn.call(self.id);
        let candidate = |holder: &Holder| Candidate {
            incarnation: holder.incarnation,
            link: self.ask_to_open(turn, holder, call),
            answer: None,
            heir: None,
            owes: true,
        };
        let candidates = holders.into_iter().map(candidate).collect();
        let opening =
            Opening { call, began: turn.now, from_disks, candidates, goal: None, report: None, obstacle: None };
        self.phase = Phase::Opening(Box::new(opening));
        self.decide(turn);
    }

    pub(super) fn opening_answered(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        from: Incarnation,
        answer: FromBlade<'_>,
    ) {
        let Phase::Opening(opening) = &mut self.phase else { return };
        let Some(sender) = opening.candidates.iter_mut().find(|candidate| candidate.incarnation == from) else {
            return;
        };
        match (answer, &mut opening.goal) {
            (FromBlade::Opened { position, retry_table, clean_shutdowns, .. }, None) => {
                (sender.answer, sender.owes) = (Some((position, retry_table)), false);
                let is_member = |epoch| self.assignment.row.members.contains(&Incarnation { epoch, ..from });
                sender.heir = clean_shutdowns.iter().find(|it| is_member(it.epoch)).map(|it| it.opened);
            }
            (FromBlade::Patch { .. }, Some(goal)) if goal.source != Some(from) => {}
            // A page that has rotted in the tail would replace the others' good one. Nobody has been told of the
            // tail, so they go on without it, and without its holder.
            (FromBlade::Patch { patch, .. }, Some(goal)) if !patch.corrupt.is_empty() => {
                opening.candidates.retain(|it| it.incarnation != from);
                opening.candidates.iter_mut().for_each(|it| it.owes = false);
                let members = opening.candidates.iter().map(|it| it.incarnation).collect();
                goal.then = Some(Commit::Settle { members, floor: opening.candidates[0].position(), exposed: None });
            }
            (FromBlade::Patch { patch, .. }, Some(goal)) => {
                sender.owes = false;
                let adopt = ToBlade::Adopt {
                    call: opening.call,
                    position: goal.position,
                    retry_table: self.retry_table.clone(),
                    patch,
                };
                opening.candidates.iter().filter(|it| it.owes).for_each(|laggard| turn.io.say(laggard.link, &adopt));
            }
            (FromBlade::Done { .. }, Some(_)) => sender.owes = false,
            _ => {}
        }
        self.decide(turn);
    }

    pub fn hear(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, report: WatermarkReport) {
        if let Phase::Opening(opening) = &mut self.phase {
            opening.report = Some(report);
            self.decide(turn);
        }
    }

    /// Takes the next step, once no candidate owes an answer.
    pub(super) fn decide(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let mut opening = match std::mem::replace(&mut self.phase, Phase::Committing) {
            Phase::Opening(opening) if opening.awaited().next().is_none() => opening,
            other => return self.phase = other,
        };
        if opening.goal.is_none() {
            opening.goal =
                if opening.from_disks { self.recover(turn, &mut opening) } else { self.level(turn, &mut opening) };
        }
        let level = opening.awaited().next().is_none();
        match opening.goal.take_if(|_| level) {
            Some(Goal { then: Some(commit), .. }) => self.commit(turn, commit),
            Some(Goal { position, then: None, .. }) => self.serve(turn, &opening.candidates, position),
            None => self.phase = Phase::Opening(opening),
        }
    }

    /// Asks the longest replica for all that the shortest lacks. Each laggard then takes it, and the retry table, in one step.
    fn level(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, opening: &mut Opening) -> Option<Goal> {
        let candidates = &mut opening.candidates;
        candidates.sort_by_key(Candidate::position);
        let (shortest, longest) = (&candidates[0], &candidates[candidates.len() - 1]);
        let (position, retry_table) = longest.answer.clone().expect("every candidate has answered");
        let kept = self.durable() || self.served.is_none_or(|served| served.confirmed <= position.seq);
        if !kept {
            opening.obstacle = Some(FORGETFUL);
            return None;
        }
        self.retry_table = retry_table;
        let source = (shortest.position() < position).then_some(longest.incarnation);
        if let Some(source) = source {
            turn.io.say(longest.link, &ToBlade::Tail { call: opening.call, seq: shortest.position().seq });
            candidates.iter_mut().for_each(|it| it.owes = it.incarnation == source || it.position() < position);
        }
        Some(Goal { position, source, then: None })
    }

    fn recover(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, opening: &mut Opening) -> Option<Goal> {
        let row = &self.assignment.row;
        let floor = row.floor.unwrap_or_default();
        let answers: Vec<_> = opening.candidates.iter().map(Candidate::position).collect();
        if is_foreign(&answers, floor, self.assignment.version) {
            opening.obstacle = Some(FOREIGN);
            return None;
        }

        let (winner, lost_writes) = match choose(&answers, row.members.len(), floor, self.served) {
            Choice::Trust { winner, lost_writes } => (winner, lost_writes),
            Choice::Hesitate(winner) if turn.now >= opening.began + HESITATION => (winner, true),
            Choice::Hesitate(_) => {
                turn.wake_at(opening.began + HESITATION, self.id);
                opening.obstacle =
                    Some("the volume waits briefly for a storage blade that may still have its unflushed writes");
                return None;
            }
            Choice::Wait(reason) => {
                opening.obstacle = Some(reason);
                return None;
            }
        };
        let heirs: Vec<_> = opening.candidates.iter().filter_map(|it| Some((it.heir?, it.position()))).collect();
        let (winner, lost_writes) = match choose_heir(&heirs, row.members.len()) {
            Some(heir) if lost_writes => (heir, false),
            _ => (winner, lost_writes),
        };
        let last_mapping = self.served.map_or(self.assignment.inherited, |served| served.last_mapping);
        let in_doubt = lost_writes && self.served.is_none();
        if in_doubt && opening.report.is_none() {
            turn.tell(Message::QueryWatermarks(self.id));
            opening.obstacle = Some(INQUIRING);
            return None;
        }
        opening.candidates.retain(|candidate| is_level(candidate.position(), winner, floor));
        let report = opening.report.as_ref().filter(|_| in_doubt);
        let unaffected = report.map(|it| vouch(it, &row.members, &answers, winner)).unwrap_or_default();
        // A disk commits each write with its retry record, so the winner's table lists exactly the writes that survive.
        let (_, retry_table) = opening.candidates[0].answer.clone().expect("every candidate has answered");
        let term = answers.iter().fold(self.assignment.version.0, |term, copy| term.max(copy.term + 1));
        let position = Position { term, seq: winner.seq };
        let adopt = ToBlade::Adopt { call: opening.call, position, retry_table, patch: Patch::default() };
        opening.obstacle = None;
        for candidate in &mut opening.candidates {
            candidate.owes = true;
            turn.io.say(candidate.link, &adopt);
        }
        let members = opening.candidates.iter().map(|candidate| candidate.incarnation).collect();
        let exposed = lost_writes.then_some(Exposed { last_mapping, unaffected });
        Some(Goal { position, source: None, then: Some(Commit::Settle { members, floor: position, exposed }) })
    }

    fn serve(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, members: &[Candidate], Position { term, seq }: Position) {
        let replica = |it: &Candidate| Replica::at(seq, it.incarnation, it.link, true);
        self.replicas = members.iter().map(replica).collect();
        (self.phase, self.term, self.stream, self.served) = (Phase::Serving, term, Stream::at(seq), None);
        (self.reopen_delay, self.stalled_rounds, self.assignment.wants_writers) = (REOPEN_DELAY_MIN, 0, false);
        self.advance(turn);
        self.drive_rebuild(turn);
        self.drive_scrub(turn);
    }
}
