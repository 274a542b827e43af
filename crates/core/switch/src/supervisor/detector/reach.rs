//! The active switch's side of the detector. It fills the [`Table`] from the heartbeats, the pipelines' reports, its own trials
//! and the standby's opinion, and hands that to the [`Judge`].

use super::congestion::Congestion;
use super::judge::Judge;
use super::loss::Harm;
use super::table::{Row, Standby, Table, Waits};
use super::trials::Trials;
use crate::Mail;
use crate::mail::Report;
use crate::supervisor::Base;
use crate::supervisor::processors::Processors;
use fatewire_wire::domain::{Domain, Seeds, Verdict};
use fatewire_wire::switch::{Condition, Opinion};
use fatewire_wire::view::{PartKind, PartState};
use fatewire_wire::{Incarnation, Io, Lane, PipelineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

/// How long the standby's opinion stays valid. The active switch also stops waiting for a standby that has been quiet
/// for this long.
const FRESH_FOR: Duration = Duration::from_millis(200);

pub struct Reach {
    pub table: Table,
    pub judge: Judge,
    pub trials: Trials,
    /// The lanes that both switches try, while the judge wants that.
    pub asked: Vec<(Incarnation, Lane)>,
    /// The lanes for which a pipeline has been waiting.
    waited_for: BTreeSet<(Incarnation, Lane)>,
    /// The standby's latest opinion, and when it arrived on the detector's clock.
    opinion: Option<(Time, Opinion)>,
}

impl Reach {
    /// `condition` is the last that the previous switch reported.
    pub fn new(base: &Base, condition: Option<Condition>) -> Self {
        let (clock, slack) = (base.watch.clock(), base.timing.slack());
        let host = base.uplink.view().active_switch().map_or(Ipv4Addr::LOCALHOST.into(), |(_, me)| me.address.ip());
        Self {
            table: Table { clock, slack, host, sound_for: Duration::MAX, standby: Standby::Absent, rows: Vec::new() },
            judge: Judge::new(clock, condition),
            trials: Trials::default(),
            asked: Vec::new(),
            waited_for: BTreeSet::new(),
            opinion: None,
        }
    }

    pub fn received(&mut self, base: &Base, opinion: Option<Opinion>) {
        if let Some(opinion) = opinion
            && self.opinion.as_ref().is_none_or(|(_, latest)| latest.asked < opinion.asked)
        {
            self.opinion = Some((base.watch.clock(), opinion));
        }
    }

    /// Returns each blade's waits, divided by `patience`.
    fn read_reports(
        &mut self,
        now: Time,
        reports: &BTreeMap<PipelineId, Report>,
        patience: u32,
    ) -> BTreeMap<Incarnation, Waits> {
        let mut all = BTreeMap::<_, Waits>::new();
        for (pipeline, report) in reports {
            let mut add = |waits: &[(Incarnation, Duration)], field: fn(&mut Waits) -> &mut Duration| {
                for (blade, wait) in waits.iter().filter(|(_, wait)| !wait.is_zero()) {
                    let longest = field(all.entry(*blade).or_default());
                    *longest = (*wait / patience).max(*longest);
                    self.waited_for.insert((*blade, Lane::Data(*pipeline)));
                }
            };
            add(&report.unanswered, |it| &mut it.answer);
            add(&report.turned_away, |it| &mut it.link);
            add(&report.flapping, |it| &mut it.calm);
        }
        // While some lanes fill a slow link, TCP can starve another for many seconds.
        for (blade, at) in reports.values().flat_map(|report| &report.crawled) {
            all.entry(*blade).and_modify(|waits| waits.answer = waits.answer.min(now.since(*at)));
        }
        self.waited_for.retain(|(blade, _)| all.contains_key(blade));
        all
    }

    /// Measures everything again, and has the judge weigh it. `sound_for` is how long this switch's own links have been sound.
    pub fn weigh(
        &mut self,
        now: Time,
        base: &Base,
        processors: &Processors,
        reports: &BTreeMap<PipelineId, Report>,
        (congestion, sound_for): (&mut Congestion, Duration),
    ) {
        let waits = self.read_reports(now, reports, congestion.patience());
        let (view, clock, fresh_for) = (base.uplink.view(), base.watch.clock(), FRESH_FOR + base.timing.slack());
        let mut switches = base.watch.peers(view).filter(|(_, row, _)| row.kind == PartKind::Switch);
        let standby = switches.find(|(peer, _, quiet)| !peer.has_crashed() && *quiet < fresh_for);
        let opinion = self.opinion.as_ref().filter(|(at, _)| standby.is_some() && clock.since(*at) < fresh_for);
        let (table, opinion) = (&mut self.table, opinion.map(|(_, opinion)| opinion));
        (table.clock, table.sound_for) = (clock, sound_for);
        table.standby = match (standby, opinion) {
            (None, _) => Standby::Absent,
            (Some(_), None) => Standby::Awaited,
            (Some((_, row, _)), Some(it)) => Standby::Known { host: row.address.ip(), can_serve: it.can_serve },
        };
        table.rows.clear();
        for (peer, row, quiet) in base.watch.peers(view) {
            let (part, lag) = (peer.incarnation, processors.lag(peer.incarnation));
            // Leases that keep arriving late, while pages flow, are in a queue with them.
            let is_queued = congestion.is_loaded() && base.watch.is_overdue(row, lag.standing);
            if is_queued {
                congestion.suspect();
            }
            table.rows.push(Row {
                part,
                kind: row.kind,
                host: row.address.ip(),
                detect: row.detect,
                certain: match (&row.state, &peer.failed) {
                    (_, Some(reason)) => Some(Verdict::Failed(reason.clone())),
                    (PartState::Condemned(verdict), _) => Some(verdict.clone()),
                    _ => (peer.has_crashed() && peer.refused).then_some(Verdict::LinkClosed),
                },
                has_crashed: peer.has_crashed(),
                has_left: processors.has_left(now, part),
                is_excused: processors.is_excused(now, part),
                quiet,
                gap: quiet.max(if is_queued { lag.latest.saturating_sub(lag.standing) } else { lag.latest }),
                pages_quiet: base.watch.quiet_to_pipelines(peer),
                waits: waits.get(&part).copied().unwrap_or_default(),
                proof: self.trials.proof(part),
                failed_at: self.trials.failures(part).map_or(Time(0), |(_, last)| last),
                standby: opinion.and_then(|it| it.heard.get(&part).copied()),
            });
        }
        let domain = |seeds: &Seeds| Domain::of(view, seeds, |id, _| base.loader.edge(id));
        self.judge.weigh(table, congestion, |lost| Harm::of(lost, view, domain, |it| processors.has_been_served(it)));
    }

    /// Runs this switch's trials. Pages that miss a processor's host are seen only by its tasks, which must not be able to cause
    /// takeovers. So processors on other hosts are always tried, and everything else when the judge wants that.
    pub fn try_parts(&mut self, base: &Base, processors: &Processors, io: &mut impl Io<Mail>) {
        let table = &self.table;
        let lane = |row: &Row| (row.part, if row.is_blade() { Lane::Data(PipelineId(0)) } else { Lane::Control });
        if !self.judge.wants_trials() {
            self.asked.clear();
        } else {
            if self.asked.is_empty() {
                self.trials.doubt_passes();
            }
            let lanes: BTreeSet<_> = table.served().map(lane).chain(self.waited_for.iter().copied()).collect();
            self.asked = lanes.into_iter().collect();
        }
        let is_distant = |row: &&Row| row.host != table.host && processors.link(row.part).is_some();
        let mut wanted = self.asked.clone();
        wanted.extend(table.served().filter(is_distant).map(lane));
        wanted.retain(|(part, _)| table.row(*part).is_some_and(|row| !table.is_unheard(row) && !row.is_excused));
        self.trials.tick(base, &wanted, io);
    }
}
