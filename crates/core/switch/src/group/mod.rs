//! A mirror group, as the pipeline that owns it sees it.
//!
//! A group has one way to recover. Whenever it may have lost step with a replica (a takeover, a broken link, a member
//! gone) it *stops*, sends every request in flight back to its port, and *opens* again: it asks each replica where it
//! stands, brings them level, and takes the retry table from the one furthest ahead. So the switch keeps no page data.
//!
//! - [`sequence`] is the page path of a group that serves.
//! - [`backlog`] holds the requests that wait for it.
//! - [`open`] gets it there, and [`choose`] picks the copy to trust.
//! - [`lateness`] turns reads away from a replica that is late.
//! - [`flush`] makes a volume's writes durable.
//! - [`transfer`] copies pages between replicas, to [`rebuild`] one or to repair a page; [`scrub`] compares them.
//! - [`validate`] checks what blades send.

mod backlog;
mod choose;
mod flush;
mod lateness;
mod open;
mod rebuild;
mod scrub;
mod sequence;
mod transfer;
mod validate;

use crate::mail::{Activity, Assignment, Commit, Holder, Mail, Message, Report};
use crate::pipeline::{Parked, ROUNDS_PER_WAIT_REASON, Turn};
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::page::Status;
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{Epoch, GroupId, Incarnation, Io, LinkId, MapId, TenantId, Time, Version};
use std::collections::VecDeque;
use std::time::Duration;

const REOPEN_DELAY_MIN: Duration = Duration::from_millis(1);
const REOPEN_DELAY_MAX: Duration = Duration::from_millis(250);

/// A retry table is swept for ended tasks once it has this many entries, and again whenever it has doubled.
const RETRY_TABLE_SWEEP_MIN: usize = 64;

enum Phase {
    /// It opens at this time, or when its row changes.
    Stopped(Time),
    Opening(Box<open::Opening>),
    /// It waits for the controller to commit what it asked for.
    Committing,
    Serving,
}

/// A copy that gets every write.
struct Replica {
    incarnation: Incarnation,
    link: LinkId,
    /// It is a member, so it may answer reads.
    whole: bool,
    applied: u64,
    synced: u64,
    /// Operations sent since the last round.
    operations: u64,
    punctuality: lateness::Punctuality,
}

impl Replica {
    /// A replica that has all up to `seq` on its disk.
    fn at(seq: u64, incarnation: Incarnation, link: LinkId, whole: bool) -> Self {
        Self { incarnation, link, whole, applied: seq, synced: seq, operations: 0, punctuality: Default::default() }
    }
}

/// How far a group had come when it last stopped under this switch. A volume's recovery compares the disks with this,
/// so a volume's group takes it along when it moves to another pipeline.
#[derive(Clone, Copy, Debug)]
pub struct Served {
    /// Every replica had applied the writes up to here, so they may have been acknowledged.
    confirmed: u64,
    /// No flush beyond this sequence number was acknowledged.
    flushed: u64,
    /// The last sequence number that was given out. A disk with later writes got them from an earlier switch.
    sequenced: u64,
    /// The highest id of any mapping that can have used the group.
    last_mapping: MapId,
}

pub struct Group {
    id: GroupId,
    assignment: Assignment,
    phase: Phase,
    /// Empty unless the group serves.
    replicas: Vec<Replica>,
    term: u64,
    stream: sequence::Stream,
    checks: lateness::Checks,
    retry_table: RetryTable,
    sweep_at: usize,
    /// With none, a group that is not serving has not served in this switch epoch.
    served: Option<Served>,
    /// The supervisor waits to hear this version, once this much is on every member's disk.
    departed: Option<(Version, u64)>,
    absentees: flush::Absentees,
    /// The row's epoch from which a commit has been asked for. Any change to the row settles it.
    committing: Option<Epoch>,
    reopen_delay: Duration,
    transfers: transfer::Transfers,
    rebuild: Option<rebuild::Rebuild>,
    scrub: Option<scrub::Scrub>,
    /// Requests that wait for the group to serve, or for room in it.
    pub backlog: backlog::Backlog,
    /// Rounds for which the group has had work and not got anywhere.
    stalled_rounds: u32,
    /// Requests started since the last round.
    requests: u64,
}

impl Group {
    pub fn new(id: GroupId, assignment: Assignment, served: Option<Served>) -> Self {
        Self {
            id,
            assignment,
            phase: Phase::Stopped(Time::NEVER),
            replicas: Vec::new(),
            term: 0,
            stream: sequence::Stream::default(),
            checks: lateness::Checks::default(),
            retry_table: RetryTable::default(),
            sweep_at: RETRY_TABLE_SWEEP_MIN,
            served,
            departed: None,
            absentees: flush::Absentees::default(),
            committing: None,
            reopen_delay: REOPEN_DELAY_MIN,
            transfers: transfer::Transfers::default(),
            rebuild: None,
            scrub: None,
            backlog: backlog::Backlog::default(),
            stalled_rounds: 0,
            requests: 0,
        }
    }

    fn serving(&self) -> bool {
        matches!(self.phase, Phase::Serving)
    }

    fn durable(&self) -> bool {
        self.assignment.row.floor.is_some()
    }

    pub fn tenant(&self) -> TenantId {
        self.assignment.row.tenant
    }

    pub fn retry_table_bytes(&self) -> usize {
        self.retry_table.bytes()
    }

    /// The blades that the group may need a link to.
    pub fn holders(&self) -> impl Iterator<Item = &Holder> {
        self.assignment.members.iter().chain(&self.assignment.rebuild_target)
    }

    /// The members that have not restarted since they were last current.
    fn intact(&self) -> impl Iterator<Item = &Holder> {
        self.assignment.members.iter().filter(|holder| self.assignment.row.members.contains(&holder.incarnation))
    }

    fn name_of(&self, incarnation: Incarnation) -> &str {
        self.holders()
            .find(|holder| holder.incarnation == incarnation)
            .map_or("a blade", |holder| &holder.endpoint.name)
    }

    fn replica(&self, incarnation: Incarnation) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.incarnation == incarnation)
    }

    /// Takes a new row, or news of a member's death or return.
    pub fn assign(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, assignment: Assignment) {
        let members = self.intact().count();
        self.assignment = Assignment { wants_writers: self.assignment.wants_writers, ..assignment };
        if self.intact().count() < members {
            turn.shared.throttle.member_lost(turn.now);
        }
        self.committing = self.committing.filter(|epoch| *epoch == self.assignment.row.epoch);
        if self.serving() {
            self.follow_rebuild_target(turn);
            let mut whole = self.replicas.iter().filter(|replica| replica.whole);
            let unchanged = whole.clone().count() == self.intact().count()
                && whole.all(|replica| self.intact().any(|holder| holder.incarnation == replica.incarnation));
            if unchanged {
                self.advance(turn);
                return self.drive_rebuild(turn);
            }
        }
        self.reopen_delay = REOPEN_DELAY_MIN;
        self.stop(turn, turn.now);
        self.open(turn);
    }

    pub fn lost_link(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, incarnation: Incarnation) {
        let needed = match &self.phase {
            Phase::Serving => !self.lost_rebuild_target(turn, incarnation) && self.replica(incarnation).is_some(),
            Phase::Opening(opening) => opening.involves(incarnation),
            Phase::Stopped(_) | Phase::Committing => false,
        };
        if needed {
            let at = turn.now + self.reopen_delay;
            self.reopen_delay = REOPEN_DELAY_MAX.min(self.reopen_delay * 2);
            self.stop(turn, at);
            turn.wake_at(at, self.id);
        }
    }

    /// Sends back whatever is in flight. A port's next sending of a write finds out from the retry table whether it took.
    fn stop(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, until: Time) {
        if self.serving() {
            self.served = Some(self.stream.served(MapId(turn.shared.tables.index().complete_through)));
            self.note_absentees();
        }
        self.phase = Phase::Stopped(until);
        // Opening syncs every copy.
        self.departed = self.departed.map(|(version, _)| (version, 0));
        std::mem::take(&mut self.stream).callers().for_each(|caller| turn.answer(caller, Status::Retry, &[]));
        self.replicas.drain(..).for_each(|replica| turn.shared.blades.used(replica.incarnation, replica.operations));
        (self.checks, self.transfers, self.rebuild) = Default::default();
        self.settle(&mut turn.shared.scheduler);
        self.restart_scrub();
    }

    /// Gives the group up, and returns the requests that were waiting for it, and what its next owner must know.
    pub fn release(mut self, turn: &mut Turn<'_, impl Io<Mail>>) -> (VecDeque<Parked>, Option<Served>) {
        self.stop(turn, Time::NEVER);
        self.abandon_scrub(turn);
        let served = self.served.filter(|_| self.durable());
        (self.backlog.drain().collect(), served)
    }

    pub fn wake(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        match self.phase {
            Phase::Stopped(until) if until <= turn.now => self.open(turn),
            Phase::Opening(_) => self.decide(turn),
            Phase::Serving => {
                self.check_lateness(turn);
                self.drive_rebuild(turn);
            }
            Phase::Stopped(_) | Phase::Committing => {}
        }
    }

    /// Takes a blade's answer to a call. One to a call that has been abandoned matches nothing.
    pub fn answered(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, from: Incarnation, answer: FromBlade<'_>) {
        let Some(call) = answer.call() else { return };
        // Even from an abandoned opening: while one member is dead, every opening is abandoned until it is declared.
        if let (FromBlade::Opened { retry_table, .. }, true) = (&answer, self.assignment.wants_writers) {
            turn.tell(Message::Writers(self.id, retry_table.writers().collect()));
        }
        if matches!(&self.phase, Phase::Opening(opening) if opening.call == call) {
            self.opening_answered(turn, from, answer);
        } else if self.transfers.call() == Some(call) {
            self.transfer_answered(turn, answer);
        } else if self.rebuild.as_ref().is_some_and(|rebuild| rebuild.call == call) {
            self.rebuild_answered(turn, &answer);
        } else if self.scrub.as_ref().is_some_and(|scrub| scrub.call == Some(call)) {
            self.scrub_answered(turn, from, answer);
        }
    }

    /// Asks the supervisor to have a change committed. It keeps asking until the row changes.
    fn commit(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, commit: Commit) {
        let epoch = self.assignment.row.epoch;
        if self.committing.replace(epoch).is_none() {
            turn.tell(Message::Commit(self.id, epoch, commit));
        }
    }

    /// What the group asked for has been overtaken, so it starts again from what the blades say.
    pub fn refused(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, epoch: Epoch) {
        if self.committing.take_if(|committing| *committing == epoch).is_some() {
            self.stop(turn, turn.now + REOPEN_DELAY_MAX);
            turn.wake_at(turn.now + REOPEN_DELAY_MAX, self.id);
        }
    }

    /// Why requests wait.
    pub fn excuse(&self) -> String {
        let names = |lives: &mut dyn Iterator<Item = Incarnation>| {
            lives.map(|incarnation| self.name_of(incarnation)).collect::<Vec<_>>().join(" and ")
        };
        let awaited = match &self.phase {
            _ if self.committing.is_some() => {
                return "waiting for the controller to commit a change of copies; which replica or link is at fault is \
                        not known here"
                    .into();
            }
            Phase::Opening(opening) => match opening.obstacle {
                Some(obstacle) => return obstacle.into(),
                None => names(&mut opening.awaited()),
            },
            Phase::Serving => names(&mut self.awaited()),
            Phase::Stopped(_) | Phase::Committing => {
                names(&mut self.assignment.members.iter().map(|holder| holder.incarnation))
            }
        };
        if awaited.is_empty() {
            return "waiting in the switch behind other requests; no part is known to be at fault".into();
        }
        format!("waiting for {awaited} to answer, or to be declared dead by the controller")
    }

    /// Reports, explains a stall to those who wait, and trims the retry table. Returns whether the group has work.
    pub fn round(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, report: &mut Report) -> bool {
        let busy = !self.serving() || self.stream.callers().next().is_some() || self.transfers.call().is_some();
        self.stalled_rounds = if busy { self.stalled_rounds + 1 } else { 0 };
        let waiting = busy || self.rebuild.is_some() || self.scrub.is_some();
        for replica in self.replicas.iter_mut().filter(|replica| waiting || replica.operations > 0) {
            turn.shared.blades.used(replica.incarnation, std::mem::take(&mut replica.operations));
        }
        if self.requests > 0 || busy && self.serving() {
            let (requests, lags) = (std::mem::take(&mut self.requests), self.take_lags());
            report.requests.push(Activity { group: self.id, requests, lags });
        } else if !busy {
            self.stream.trim();
        }
        if let Phase::Opening(opening) = &self.phase {
            opening.awaited().for_each(|incarnation| turn.shared.blades.used(incarnation, 0));
        }
        if let Some(rebuild) = &self.rebuild {
            turn.shared.blades.used(rebuild.rebuild_target, 0);
            report.rebuilding.push((self.id, rebuild.next.start));
        }
        if self.stalled_rounds > 1 {
            let excuse = self.excuse();
            if self.stalled_rounds.is_multiple_of(ROUNDS_PER_WAIT_REASON) {
                self.stream.callers().for_each(|caller| turn.answer(caller, Status::Waiting, excuse.as_bytes()));
            }
            report.stalled.push((self.id, excuse));
        }
        self.watch_scrub(turn);
        if self.retry_table.entries() >= self.sweep_at {
            self.sweep_retry_table(turn);
        }
        waiting
    }

    /// A fenced task can send nothing again, and an ended mapping has no edge, so their entries can go.
    pub fn sweep_retry_table(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        if !self.serving() {
            return;
        }
        let index = turn.shared.tables.index();
        let ended = |id: u64, present: bool| !present && id <= index.complete_through;
        let tasks: Vec<_> = self.retry_table.tasks().filter(|id| ended(id.0, index.tasks.contains_key(id))).collect();
        let writers = self.retry_table.writers().map(|touch| touch.mapping);
        let mappings: Vec<_> = writers.filter(|id| ended(id.0, index.mappings.contains_key(id))).collect();
        drop(index);
        self.retry_table.forget(&tasks, &mappings);
        self.sweep_at = RETRY_TABLE_SWEEP_MIN.max(2 * self.retry_table.entries());
        let forget = ToBlade::Forget { group: self.id, tasks, mappings };
        self.replicas.iter().for_each(|replica| turn.io.say(replica.link, &forget));
    }
}
