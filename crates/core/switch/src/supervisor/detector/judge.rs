//! Decides from the [`Table`] which switch should serve, and which deaths must wait for that. It does no I/O.
//!
//! A takeover kills no task, so it comes before any death that it would prevent. The active switch gives way when
//!
//! 1. the standby would [lose less](super::loss),
//! 2. the standby has finished the trials that were asked of it, or those that are left cannot change that, and
//! 3. some part that the standby reaches is *due*: this switch has failed to reach it for too long to put that down to chance.
//!
//! Only the active switch's links carry pages, so on a full network the standby looks better whichever switch it is. While
//! [congestion](super::congestion) is suspected, parts become due later, and deaths wait longer.

use super::congestion::Congestion;
use super::loss::{Harm, Misses};
use super::table::{Parts, Row, Standby, Table, overdue_after};
use fatewire_wire::domain::Verdict;
use fatewire_wire::switch::{Condition, Lack, Path, Proof};
use fatewire_wire::{Incarnation, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After a part has been quiet for this many silence timeouts, the standby probably cannot take over, so the part's
/// declaration goes ahead.
const SILENCES_TO_WAIT: u32 = 4;

/// A switch that suspects congestion gives way only for a part that has been quiet for this many silence timeouts.
const SILENCES_IF_CONGESTED: u32 = 3;

/// The pipelines' reports can be this old, so a stall must outlast the standby's trial by as much.
const REPORTS_LAG: Duration = crate::pipeline::ROUND.saturating_mul(2);

/// How much longer a stalled blade lives if a takeover may save it.
const TAKEOVER_ALLOWANCE: Duration = Duration::from_secs(3);

/// A stall that begins this soon after a takeover for pages is the one that caused it, if trials do not show it. Only a switch
/// that serves meets it, so the other switch's trials prove nothing.
const SAME_STALL_WITHIN: Duration = Duration::from_secs(10);

/// A ranking takes several passes over the rack's rows, so it stands for this long.
const RANKING_LASTS: Duration = Duration::from_millis(100);

/// All of its times are on the detector's clock.
#[derive(Default)]
pub struct Judge {
    /// A stall that began before this was the last switch's too.
    shared_until: Time,
    /// The unheard parts, each with the number of silence timeouts that it has begun, and whether the standby hears it.
    unheard: BTreeMap<Incarnation, (u32, bool)>,
    own: Misses,
    /// Until when the last ranking stands, and whether the standby won it.
    ranked: (Time, bool),
    /// The same, if the standby failed the trials that it has yet to end.
    ranked_at_worst: (Time, bool),
    /// Since when the standby has been better, and since when its trials have all ended too.
    better_since: Option<Time>,
    proven_since: Option<Time>,
    /// [`Congestion::patience`], while congestion is suspected.
    patience: Option<u32>,
    wants_trials: bool,
    gives_way: Option<Path>,
}

/// Whether a processor answers this switch, but gets no page from it or cannot dial it.
pub fn is_starved(row: &Row) -> bool {
    !row.is_blade() && matches!(row.proof, Proof::Failed(Lack::Pages | Lack::Call))
}

impl Judge {
    /// The judge of a switch whose predecessor reported `condition` last.
    pub fn new(clock: Time, condition: Option<Condition>) -> Self {
        let follows_stall = condition == Some(Condition::CutOff(Path::Pages));
        Self { shared_until: if follows_stall { clock + SAME_STALL_WITHIN } else { Time(0) }, ..Self::default() }
    }

    pub fn weigh(&mut self, table: &mut Table, congestion: &mut Congestion, harm: impl Fn(&Parts) -> Harm) {
        self.note_returns(table, congestion);
        self.patience = congestion.is_suspected().then(|| congestion.patience());
        for index in 0..table.rows.len() {
            let (row, wait) = (&table.rows[index], table.rows[index].waits.longest());
            // A stall that fails this switch's trials would fail the standby's too, if they shared it.
            let eludes_trials = !matches!(row.proof, Proof::Failed(_));
            if eludes_trials && table.is_stall(row, wait) && table.clock < self.shared_until + wait {
                table.rows[index].standby = row.standby.map(|_| Proof::Failed(Lack::Pages));
            }
        }
        self.own = Misses::of_active(table);

        // Trials begin halfway through a stall, so that they do not put off the death of a blade that fails them.
        let is_slowing = |row: &Row| table.is_stall(row, 2 * row.waits.longest());
        let is_lost = |row: &Row| if table.is_unheard(row) { row.standby.is_some() } else { is_starved(row) };
        self.wants_trials = table.served().any(|row| is_slowing(row) || self.patience.is_none() && is_lost(row));

        let is_better = self.is_standby_better(table, Proof::Untried, &harm);
        let is_tried = |row: &Row| row.standby != Some(Proof::Untried);
        let have_trials_ended = !self.wants_trials || table.served().all(is_tried);
        // A fault of this switch's host also keeps the standby from the parts there, and their trials end only by running out.
        let is_near_and_well = |row: &Row| row.host == table.host && !is_slowing(row) && !is_lost(row);
        let may_end_early = table.served().all(|row| is_tried(row) || is_near_and_well(row));
        let is_proven = is_better
            && (have_trials_ended || may_end_early && self.is_standby_better(table, Proof::Failed(Lack::Pages), &harm));
        self.better_since = is_better.then(|| self.better_since.unwrap_or(table.clock));
        self.proven_since = is_proven.then(|| self.proven_since.unwrap_or(table.clock));
        let can_serve = matches!(table.standby, Standby::Known { can_serve: true, .. });
        self.gives_way = table.served().take_while(|_| can_serve).filter_map(|row| self.due(table, row)).min();
    }

    /// A part that has returned shows that the network was only full. One that was paused also returns, but to both switches at
    /// about the same time.
    fn note_returns(&mut self, table: &Table, congestion: &mut Congestion) {
        let silences = |row: &Row| row.gap.as_nanos().div_ceil(row.detect.silence.as_nanos());
        let entry = |row: &Row| (row.part, (silences(row).try_into().unwrap_or(u32::MAX), row.standby.is_some()));
        for (part, (silences, standby_heard)) in
            std::mem::replace(&mut self.unheard, table.unheard().map(entry).collect())
        {
            let Some(row) = table.row(part).filter(|row| !table.is_unheard(row)) else { continue };
            if standby_heard && self.better_since.is_some_and(|at| table.clock.since(at) >= row.detect.heartbeat / 2) {
                congestion.suspect();
            }
            congestion.part_returned(silences);
        }
    }

    fn is_standby_better(&mut self, table: &Table, untried: Proof, harm: impl Fn(&Parts) -> Harm) -> bool {
        let Standby::Known { host, .. } = table.standby else { return false };
        let standby = Misses::of_standby(table, host, untried);
        let ranked = if untried == Proof::Untried { &mut self.ranked } else { &mut self.ranked_at_worst };
        standby.plainly_beats(&self.own).unwrap_or_else(|| {
            if ranked.0 <= table.clock {
                *ranked = (table.clock + RANKING_LASTS, standby.beats(&self.own, harm));
            }
            ranked.1
        })
    }

    /// The path on which a part that the standby reaches is due, if it is.
    fn due(&self, table: &Table, row: &Row) -> Option<Path> {
        let (better_since, proven_since) = self.better_since.zip(self.proven_since)?;
        if !table.is_unheard(row) {
            // A fault that both switches shared may have ended, and only the standby have noticed.
            let outlasts_trial = match is_starved(row) {
                true => self.patience.is_none() && proven_since <= row.failed_at,
                false => table.is_stall(row, row.waits.longest()) && proven_since + REPORTS_LAG <= table.clock,
            };
            return (outlasts_trial && row.standby == Some(Proof::Passed)).then_some(Path::Pages);
        }
        // The two switches' news of a part can be one interval apart. Pipelines report less often than that.
        let confirmed_after = overdue_after(row.detect, table.slack);
        let is_heard = |it: &&Row| !table.is_unheard(it) || it.pages_quiet < 2 * confirmed_after;
        let heard_hosts = || table.served().filter(is_heard).map(|it| it.host).collect::<BTreeSet<_>>();
        let quiet = row.on_all_links(row.gap);
        let is_due = || match self.patience {
            Some(factor) => quiet >= row.detect.silence * SILENCES_IF_CONGESTED * factor,
            // A link that is full of pages loses some heartbeats, but not all of a host's.
            None => quiet >= row.detect.silence || !heard_hosts().contains(&row.host),
        };
        (row.standby.is_some() && table.clock.since(better_since) >= confirmed_after && is_due())
            .then_some(Path::Heartbeats)
    }

    /// The condition to report to the standby, provided that this switch's lease renewals are on time.
    pub fn condition(&self) -> Condition {
        match self.gives_way {
            Some(path) => Condition::CutOff(path),
            None if self.wants_trials || !self.unheard.is_empty() => Condition::InDoubt,
            None => Condition::Well,
        }
    }

    /// Whether both switches should try every part.
    pub fn wants_trials(&self) -> bool {
        self.wants_trials
    }

    /// Whether a death must wait, because the fault may be this switch's or the network's.
    pub fn spares(&self, table: &Table, row: &Row, verdict: &Verdict) -> bool {
        let may_give_way = table.standby == Standby::Awaited || self.better_since.is_some();
        let (silence, wait) = (row.detect.silence, row.waits.answer.max(row.waits.link));
        let is_silent = match verdict {
            Verdict::Silent => true,
            // A firewall that rejects this switch alone also closes a processor's link.
            Verdict::LinkClosed if !row.has_crashed => false,
            _ => return false,
        };
        let patience = self.patience.filter(|_| is_silent);
        let limit = silence * SILENCES_TO_WAIT * patience.unwrap_or(1) + table.slack;
        let is_own_fault = self.own.is_isolated && row.host != table.host;
        let fatal = silence * row.lane_silences() + table.slack;
        is_silent && table.sound_for < silence
            || match table.is_unheard(row) {
                true => (may_give_way || patience.is_some()) && row.on_all_links(row.quiet) < limit,
                false => is_silent && (may_give_way || is_own_fault) && wait < fatal + TAKEOVER_ALLOWANCE,
            }
    }
}
