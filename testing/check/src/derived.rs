//! Works out when one region was derived from another, so that taint must spread along that link.
//!
//! A region is *open* while a running task has written it, or while it is derived from an open region. A task that ends
//! cleanly links each open region that it depended on to each region that it wrote. The link lasts until its source
//! closes.
//!
//! The record gives times only as spans, so the links are computed twice. With `Support::Certain` every period is as
//! short as the record allows, and with `Support::Possible` it is as long.

use crate::oracle::Support;
use crate::record::{NEVER, Nanos, RegionIndex, Span, TaskIndex};
use std::collections::BTreeMap;

/// A task's clean exit, which links `source` to `derived` if `source` was open at that time.
pub(crate) struct Candidate {
    pub task: TaskIndex,
    pub source: RegionIndex,
    pub derived: RegionIndex,
    /// When the task ended.
    pub made: Span,
    /// The next `untaint` or `reset` of either region.
    pub cut: Nanos,
}

/// The periods in which each region was open. Each period names the task whose write, or whose clean exit, opened it.
pub(crate) type Openness = BTreeMap<RegionIndex, Vec<(TaskIndex, Span)>>;

/// For each source and derived region, the periods in which they were linked.
pub(crate) struct Links(BTreeMap<(RegionIndex, RegionIndex), Vec<Span>>);

/// Joins the periods that overlap, and drops the empty ones.
pub(crate) fn merge(periods: &mut Vec<Span>) {
    periods.retain(|period| period.start <= period.end);
    periods.sort_by_key(|period| period.start);
    periods.dedup_by(|next, last| {
        let joins = next.start <= last.end;
        if joins {
            last.end = last.end.max(next.end);
        }
        joins
    });
}

/// Whether a period certainly, or possibly, holds a moment that is known only to lie within `moment`.
fn holds(reading: Support, period: Span, moment: Span) -> bool {
    match reading {
        Support::Certain => period.start <= moment.start && moment.end <= period.end && moment.end != NEVER,
        Support::Possible | Support::No => period.overlaps(moment),
    }
}

impl Links {
    /// Works out the links, given the periods in which a running task had written each region.
    pub fn of(reading: Support, written: &Openness, candidates: &[Candidate]) -> Self {
        let mut open = written.clone();
        loop {
            let (mut links, mut wider) = (BTreeMap::<_, Vec<_>>::new(), written.clone());
            for &Candidate { task, source, derived, made, cut } in candidates {
                // Returns when the source closes, provided that it was open at the task's exit because of some task
                // other than `except`.
                let closes = |except: Option<TaskIndex>| {
                    let periods = open.get(&source).into_iter().flatten().filter(|(by, _)| Some(*by) != except);
                    let mut periods = periods.map(|(_, period)| *period).filter(|it| it.end >= made.start).collect();
                    merge(&mut periods);
                    periods.into_iter().filter(|period| holds(reading, *period, made)).map(|period| period.end).max()
                };
                if let Some(closes) = closes(Some(task)).and_then(|_| closes(None)) {
                    let period = Span { start: made.start, end: closes.min(cut) };
                    links.entry((source, derived)).or_default().push(period);
                    wider.entry(derived).or_default().push((task, period));
                }
            }
            if wider == open {
                return Self(links);
            }
            open = wider;
        }
    }

    /// Each pair of a source and a derived region that is certainly linked at `now`.
    pub fn in_force(&self, now: Span) -> Vec<(RegionIndex, RegionIndex)> {
        let holds_now = |periods: &[Span]| periods.iter().any(|period| holds(Support::Certain, *period, now));
        self.0.iter().filter(|(_, periods)| holds_now(periods)).map(|(pair, _)| *pair).collect()
    }

    /// The regions that are derived from `source` at `now`, through any number of links, and `source` itself.
    pub fn downstream(&self, reading: Support, source: RegionIndex, now: Span) -> Vec<RegionIndex> {
        let (mut found, mut next) = (vec![source], 0);
        while let Some(&from) = found.get(next) {
            for (&(_, derived), periods) in self.0.range((from, 0)..(from + 1, 0)) {
                if !found.contains(&derived) && periods.iter().any(|period| holds(reading, *period, now)) {
                    found.push(derived);
                }
            }
            next += 1;
        }
        found
    }
}
