//! Checks whether one page's history is linearizable, in O(n log n) and without a search.
//!
//! Each written value is unique, so a write and the reads of its value form a cluster that is contiguous in any linear
//! order (Gibbons and Korach, 1997). If one operation of a cluster ends before another starts, the page must hold that
//! value throughout the gap, which is called a *forward zone*. Otherwise the whole cluster can happen at any one
//! instant of its *backward zone*.
//!
//! A hole is the only value that repeats, so holes need a sweep over time. The sweep places each discard and each
//! backward zone as late as possible. When a read of a hole is about to end unexplained, it uses the pending discard
//! that expires first. The tests compare the result with an exhaustive search.

use crate::record::{Clock, NEVER, Nanos, Span};
use std::collections::{BTreeSet, HashMap};

/// One operation on the page.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Access {
    /// The value read or written. Zero stands for a hole.
    pub value: u64,
    pub kind: Kind,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Read,
    Write,
    /// A write that took effect within its span, or not at all.
    MaybeWrite,
}

/// A write with its reads.
struct Cluster {
    write: Access,
    first_end: Nanos,
    last_start: Nanos,
    read: bool,
}

/// An operation or a cluster for which [`sweep`] must choose an instant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Discard,
    MaybeDiscard,
    BackwardZone(u64),
    HoleRead,
    ForwardZone(u64),
}

/// Checks the history of a page that starts as a hole.
pub(crate) fn check(accesses: &[Access]) -> Result<(), String> {
    let (mut zones, mut items) = (Vec::new(), Vec::new());
    for Cluster { write, first_end, last_start, read } in clusters(accesses)? {
        if first_end < last_start {
            zones.push((Span { start: first_end, end: last_start }, write.value));
        } else if read || write.kind == Kind::Write {
            items.push((Span { start: last_start, end: first_end }, Item::BackwardZone(write.value)));
        }
    }
    items.extend(accesses.iter().filter(|access| access.value == 0).map(|access| match access.kind {
        Kind::Read => (access.span, Item::HoleRead),
        Kind::Write => (access.span, Item::Discard),
        Kind::MaybeWrite => (access.span, Item::MaybeDiscard),
    }));

    zones.sort_unstable_by_key(|(span, value)| (span.start, *value));
    if let Some([(_, first), (span, second)]) = zones.array_windows().find(|[(a, _), (b, _)]| b.start < a.end) {
        return Err(format!("it must hold both {first} and {second} just after {}", Clock(span.start)));
    }
    let mut placed: Vec<_> =
        zones.iter().map(|(span, value)| (Span::at(span.start), Item::ForwardZone(*value))).collect();
    for (span, item) in items {
        match (outside(&zones, span), item) {
            (Ok(span), _) => placed.push((span, item)),
            (Err(_), Item::MaybeDiscard) => {}
            (Err(held), _) => {
                let other = if let Item::BackwardZone(value) = item { value } else { 0 };
                let (start, end) = (Clock(span.start), Clock(span.end));
                return Err(format!("it held {other} within {start}..{end}, yet {held} both before and after"));
            }
        }
    }
    sweep(&placed)
}

fn clusters(accesses: &[Access]) -> Result<Vec<Cluster>, String> {
    let stamped = || accesses.iter().filter(|access| access.value != 0);
    let mut clusters: Vec<_> = (stamped().filter(|access| access.kind != Kind::Read))
        .map(|&write| Cluster { write, first_end: write.span.end, last_start: write.span.start, read: false })
        .collect();
    let index: HashMap<_, _> = clusters.iter().enumerate().map(|(at, cluster)| (cluster.write.value, at)).collect();
    assert_eq!(index.len(), clusters.len(), "the recorder wrote one value twice");
    for read in stamped().filter(|access| access.kind == Kind::Read) {
        let written = index.get(&read.value).filter(|at| clusters[**at].write.span.start <= read.span.end);
        let Some(&at) = written else {
            return Err(format!(
                "a read returned {} at {}, which nobody had written",
                read.value,
                Clock(read.span.end)
            ));
        };
        let cluster = &mut clusters[at];
        cluster.first_end = cluster.first_end.min(read.span.end);
        cluster.last_start = cluster.last_start.max(read.span.start);
        cluster.read = true;
    }
    Ok(clusters)
}

/// Shrinks `span` so that neither end lies inside a forward zone. If one zone contains the whole span, returns that
/// zone's value as the error.
fn outside(zones: &[(Span, u64)], span: Span) -> Result<Span, u64> {
    let around = |time| zones[..zones.partition_point(|(zone, _)| zone.start < time)].last().filter(|r| time < r.0.end);
    match (around(span.start), around(span.end)) {
        (Some(first), Some(last)) if first == last => Err(first.1),
        (first, last) => {
            Ok(Span { start: first.map_or(span.start, |r| r.0.end), end: last.map_or(span.end, |r| r.0.start) })
        }
    }
}

/// Finds a discard for every read of a hole.
fn sweep(items: &[(Span, Item)]) -> Result<(), String> {
    // Among events at the same instant, all starts come first, with rank 0. The ends follow in the order that gives
    // reads the best chance of finding a hole.
    let rank = |item| match item {
        Item::HoleRead => 3,
        Item::Discard | Item::MaybeDiscard => 2,
        Item::BackwardZone(_) => 4,
        Item::ForwardZone(_) => 5,
    };
    let mut steps: Vec<_> = (items.iter().enumerate())
        .flat_map(|(at, (span, item))| [(span.start, 0, at), (span.end, rank(*item), at)])
        .collect();
    steps.sort_unstable();

    let mut hole = true;
    let mut discards = BTreeSet::new();
    // A backward zone can be placed just before any change that happens while it is pending, and then has no effect. A
    // pending read of a hole is explained by any discard. So the sweep keeps the step of the last change, and of the
    // last discard.
    let (mut last_change, mut last_discard) = (0, 0);
    let mut started = vec![0; items.len()];
    for (step, (time, rank, at)) in (1_usize..).zip(steps) {
        let (span, item) = items[at];
        let discard = match (item, rank) {
            (Item::Discard | Item::MaybeDiscard, 0) => !discards.insert((span.end, at)),
            (Item::HoleRead, 0) if hole => false,
            (_, 0) => {
                started[at] = step;
                false
            }
            (Item::Discard | Item::MaybeDiscard, _) => discards.remove(&(span.end, at)),
            (Item::HoleRead, _) if started[at] <= last_discard => false,
            (Item::HoleRead, _) if discards.pop_first().is_some() => true,
            (Item::HoleRead, _) => {
                return Err(format!(
                    "a read at {}..{} found a hole that no discard made",
                    Clock(span.start),
                    Clock(time)
                ));
            }
            (Item::BackwardZone(_), _) if started[at] < last_change || time == NEVER => false,
            (Item::BackwardZone(_) | Item::ForwardZone(_), _) => {
                hole = false;
                last_change = step;
                false
            }
        };
        if discard {
            hole = true;
            last_change = step;
            last_discard = step;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    /// Decides linearizability by trying every order of the operations that are `left`, starting from `value`.
    fn search(left: &[Access], value: u64) -> bool {
        let deadline = left.iter().map(|access| access.span.end).min();
        deadline.is_none_or(|deadline| {
            left.iter().enumerate().filter(|(_, access)| access.span.start <= deadline).any(|(at, access)| {
                let rest = [&left[..at], &left[at + 1..]].concat();
                match access.kind {
                    Kind::Read => access.value == value && search(&rest, value),
                    Kind::Write => search(&rest, access.value),
                    Kind::MaybeWrite => search(&rest, access.value) || search(&rest, value),
                }
            })
        })
    }

    fn random_history(random: &mut StdRng) -> Vec<Access> {
        let (length, horizon) = (random.random_range(1..=9), *[6, 20, 200].choose(random).unwrap());
        let mut values = vec![0, 0];
        let mut access = |fresh| {
            let kind = *[Kind::Read, Kind::Read, Kind::Write, Kind::Write, Kind::MaybeWrite].choose(random).unwrap();
            let value = match kind {
                Kind::Read => *values.choose(random).unwrap(),
                _ if random.random_bool(0.4) => 0,
                _ => *values.push_mut(fresh),
            };
            let start = random.random_range(0..horizon);
            let endless = kind == Kind::MaybeWrite && random.random();
            let end = if endless { NEVER } else { start + random.random_range(0..horizon / 2) };
            Access { value, kind, span: Span { start, end } }
        };
        (1..=length).map(&mut access).collect()
    }

    #[test]
    fn agrees_with_an_exhaustive_search() {
        let mut random = StdRng::seed_from_u64(1);
        let mut counts = [0, 0];
        for _ in 0..300_000 {
            let history = random_history(&mut random);
            let linearizable = search(&history, 0);
            assert_eq!(check(&history).is_ok(), linearizable, "{history:#?}");
            counts[usize::from(linearizable)] += 1;
        }
        assert!(counts.iter().all(|count| *count > 50_000), "both answers must be common: {counts:?}");
    }

    #[test]
    fn finds_one_stale_read_among_two_million_overlapping_operations() {
        let mut random = StdRng::seed_from_u64(2);
        let mut value = 0;
        let mut access = |step: u64| {
            let kind = if random.random_bool(0.6) { Kind::Read } else { Kind::Write };
            if kind == Kind::Write {
                value = if random.random_bool(0.2) { 0 } else { step };
            }
            let span = Span { start: step - random.random_range(0..64), end: step + random.random_range(0..64) };
            Access { value, kind, span }
        };
        let mut history: Vec<_> = (100..2_000_100).map(&mut access).collect();
        assert_eq!(check(&history), Ok(()));
        let old = history[1_000_000..].iter().find(|access| access.value != 0).unwrap().value;
        history.push(Access { value: old, kind: Kind::Read, span: Span::at(1_001_000) });
        assert!(check(&history).is_err());
    }
}
