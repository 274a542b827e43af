//! Noticing that a replica is late, long before its blade could be declared dead, and reading from the others.
//!
//! Any member may answer a read, so a wrong guess here costs one more fetch and nothing else. No write is acknowledged
//! any sooner. While one replica is silent, the group sequences no more writes: each would wait for that replica
//! anyway, and would make the readers of its page wait with it.
//!
//! Lateness is counted in checks and not in time, which leaves out this thread's own stalls. A check that itself
//! comes late shows a crowded host, where the blades wait for cores too. The next is then put off, since second fetches
//! and held writes would only add to the crowd.

use super::{Group, Replica};
use crate::mail::{Lag, Mail};
use crate::pipeline::Turn;
use fatewire_wire::{Incarnation, Io, Time};
use std::time::Duration;

/// The time between checks, while a group has requests. An answer is late at the third check that it misses.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// A check that comes a whole interval late puts the next off by this many times its own delay, up to the limit.
const CROWDED_DELAYS: u32 = 4;
const CROWDED_INTERVAL_MAX: Duration = Duration::from_millis(250);

/// For how long reads avoid a replica after its last late answer.
const AVOIDANCE: Duration = Duration::from_secs(1);

/// How a replica has been answering. Reads go to the greatest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// It is late, and has sent nothing since the check before that was noticed.
    Silent,
    /// Its blade has been late within [`AVOIDANCE`], for this group or another.
    Late,
    #[default]
    Prompt,
}

/// What the checks know of one replica.
#[derive(Default)]
pub struct Punctuality {
    pub health: Health,
    /// It has answered something since the last check.
    has_answered: bool,
    lag: Lag,
}

impl Punctuality {
    pub fn answered(&mut self) {
        self.has_answered = true;
        self.health = self.health.max(Health::Late);
    }

    /// Takes in what a check has found, and returns whether the replica is late.
    fn judge(&mut self, owes: bool, is_late: bool) -> bool {
        let has_answered = std::mem::take(&mut self.has_answered);
        let is_late = is_late || self.health == Health::Silent;
        if owes || is_late {
            self.lag.owing += CHECK_INTERVAL;
        }
        if is_late {
            self.lag.late += CHECK_INTERVAL;
            self.health = if has_answered { Health::Late } else { Health::Silent };
        }
        is_late
    }
}

/// How much a group had asked of its replicas at some moment.
#[derive(Clone, Copy, Default)]
struct Asked {
    ticket: u64,
    sequenced: u64,
    syncing: u64,
}

/// A group's schedule of checks.
#[derive(Default)]
pub struct Checks {
    next: Option<Time>,
    /// What had been asked by the last two checks, the earlier first.
    asked: [Asked; 2],
}

impl Group {
    /// Makes sure that a check is coming, if the group has a second replica to turn to.
    pub(super) fn schedule_check(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        if self.checks.next.is_none() && self.replicas.len() > 1 {
            let at = *self.checks.next.insert(turn.shared.blades.no_check_before.max(turn.now + CHECK_INTERVAL));
            turn.wake_at(at, self.id);
            self.follow_avoidance(turn);
        }
    }

    /// Avoids the blades that any group of the pipeline has found late, so that no reader waits for each to find out.
    fn follow_avoidance(&mut self, turn: &Turn<'_, impl Io<Mail>>) {
        for Replica { incarnation, punctuality, .. } in &mut self.replicas {
            if punctuality.health != Health::Silent {
                let is_avoided = turn.shared.blades.is_avoided(*incarnation, turn.now);
                punctuality.health = if is_avoided { Health::Late } else { Health::Prompt };
            }
        }
    }

    /// Whether new writes wait because a replica is silent while another could answer reads.
    pub(super) fn holds_writes(&self) -> bool {
        let is_silent = |replica: &Replica| replica.punctuality.health == Health::Silent;
        self.replicas.iter().any(is_silent) && self.replicas.iter().any(|it| it.whole && !is_silent(it))
    }

    /// How each member of a volume has lagged since the last call. The source of a rebuild has reason to.
    pub(super) fn take_lags(&mut self) -> Vec<(Incarnation, Lag)> {
        let counts = self.durable() && self.rebuild.is_none();
        let lags =
            self.replicas.iter_mut().map(|replica| (replica.incarnation, std::mem::take(&mut replica.punctuality.lag)));
        lags.filter(|_| counts).collect()
    }

    /// Notes that a replica has sent an answer, even one that nobody waits for any more.
    pub(super) fn heard(&mut self, from: Incarnation) {
        if let Some(replica) = self.replicas.iter_mut().find(|replica| replica.incarnation == from) {
            replica.punctuality.answered();
        }
    }

    /// Judges each replica if a check is due, and sends the reads of those that are late to better ones.
    pub(super) fn check_lateness(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(delay) = self.checks.next.take_if(|at| *at <= turn.now).map(|at| turn.now.since(at)) else { return };
        if delay > CHECK_INTERVAL {
            turn.shared.blades.no_check_before = turn.now + CROWDED_INTERVAL_MAX.min(delay * CROWDED_DELAYS);
        }
        let stream = &self.stream;
        let [due, last] = self.checks.asked;
        let present = Asked { ticket: turn.serial(), sequenced: stream.sequenced, syncing: stream.syncing };
        self.checks.asked = [last, present];
        for replica in &mut self.replicas {
            let oldest_read = stream.oldest_read_at(replica.incarnation);
            let [owes, is_late] = [present, due].map(|asked| {
                replica.applied < asked.sequenced
                    || replica.synced < asked.syncing
                    || oldest_read.is_some_and(|ticket| ticket < asked.ticket)
            });
            if replica.punctuality.judge(owes, is_late) {
                turn.shared.blades.avoid(replica.incarnation, turn.now + AVOIDANCE);
            }
        }
        self.follow_avoidance(turn);
        if self.replicas.iter().any(|replica| replica.punctuality.health != Health::Prompt) {
            self.hedge_reads(turn);
        }
        if self.stream.callers().next().is_some() || !self.backlog.is_empty() {
            self.schedule_check(turn);
        }
    }
}
