//! Runs every checker over a record, and sums up by promise.

use crate::linear::{self, Access, Kind};
use crate::record::{Action, NEVER, Nanos, Op, Outcome, Record, Region, Span};
use crate::{durable, fence, oracle};
use serde::Serialize;
use std::fmt;

/// The most violations that are described for one promise. Further violations are only counted.
const COMPLAINTS_MAX: usize = 8;

/// One of Fatewire's promises, with its number in `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "see Promise::text")]
pub enum Promise {
    WritesSurvive = 1,
    FlushesSurvive,
    Linearizable,
    PromptNotice,
    Fenced,
    MinorityRefuses,
    ExactDomain,
    ProgramsSeeTheirMemory,
    OldDisksCatchUp,
    Resumes,
}

impl Promise {
    /// All the promises, in the order of their numbers.
    pub const ALL: [Self; 10] = [
        Self::WritesSurvive,
        Self::FlushesSurvive,
        Self::Linearizable,
        Self::PromptNotice,
        Self::Fenced,
        Self::MinorityRefuses,
        Self::ExactDomain,
        Self::ProgramsSeeTheirMemory,
        Self::OldDisksCatchUp,
        Self::Resumes,
    ];

    /// The promise in a few words.
    pub fn text(self) -> &'static str {
        match self {
            Self::WritesSurvive => "acknowledged writes survive",
            Self::FlushesSurvive => "acknowledged flushes survive",
            Self::Linearizable => "reads are never stale or torn",
            Self::PromptNotice => "prompt notice, no late acknowledgement",
            Self::Fenced => "the declared dead are fenced",
            Self::MinorityRefuses => "a minority refuses to guess",
            Self::ExactDomain => "the domain is exact",
            Self::ProgramsSeeTheirMemory => "programs never run on a wrong page",
            Self::OldDisksCatchUp => "old disks catch up first",
            Self::Resumes => "service resumes by itself",
        }
    }
}

/// The checks made for one promise.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Finding {
    /// The number of checks made.
    pub checks: u64,
    /// The number of checks that failed.
    pub violations: u64,
    /// The first few failures, in words.
    pub complaints: Vec<String>,
}

/// What a run says about a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PromiseStatus {
    /// Every check passed.
    Kept,
    /// A check failed.
    Broken,
    /// Nothing in the run put it to the test.
    Untested,
}

impl Finding {
    /// Whether the promise was kept, broken or untested.
    pub fn status(&self) -> PromiseStatus {
        match (self.checks, self.violations) {
            (0, _) => PromiseStatus::Untested,
            (_, 0) => PromiseStatus::Kept,
            _ => PromiseStatus::Broken,
        }
    }
}

/// The checks made for every promise.
#[derive(Clone, Debug, Default)]
pub struct Tally([Finding; Promise::ALL.len()]);

impl Tally {
    /// Counts one check, which `complaint` describes if it failed.
    pub fn expect(&mut self, promise: Promise, holds: bool, complaint: impl FnOnce() -> String) {
        let finding = &mut self.0[promise as usize - 1];
        finding.checks += 1;
        finding.violations += u64::from(!holds);
        if !holds && finding.complaints.len() < COMPLAINTS_MAX {
            finding.complaints.push(complaint());
        }
    }

    /// Adds another tally's checks.
    pub fn add(&mut self, other: Self) {
        for (mine, other) in self.0.iter_mut().zip(other.0) {
            mine.checks += other.checks;
            mine.violations += other.violations;
            mine.complaints.extend(other.complaints);
            mine.complaints.truncate(COMPLAINTS_MAX);
        }
    }

    /// Each promise with its checks.
    pub fn findings(&self) -> impl Iterator<Item = (Promise, &Finding)> {
        Promise::ALL.into_iter().zip(&self.0)
    }

    /// One line on the first promise that is broken, if any is.
    pub fn first_complaint(&self) -> Option<String> {
        self.findings()
            .find_map(|(promise, it)| Some(format!("promise {}: {}", promise as usize, it.complaints.first()?)))
    }

    /// The promises that a check found broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.findings().filter(|(_, finding)| finding.violations > 0).map(|(promise, _)| promise).collect()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, finding) in self.findings() {
            let status = match finding.status() {
                PromiseStatus::Kept => format!("kept      {} checks", finding.checks),
                PromiseStatus::Broken => format!("BROKEN    {} of {} checks", finding.violations, finding.checks),
                PromiseStatus::Untested => "untested".to_owned(),
            };
            writeln!(f, "{:>2}  {:<40}{status}", promise as usize, promise.text())?;
            for complaint in &finding.complaints {
                writeln!(f, "      {complaint}")?;
            }
        }
        Ok(())
    }
}

/// The times that the promises allow.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The time allowed from a declaration to its last notice.
    pub notice: Nanos,
    /// The time allowed from a request to its answer or error.
    pub answer: Nanos,
}

/// What a record says about the promises.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// The checks.
    pub tally: Tally,
    /// The longest time from a declaration to a task's notice, leaving out delays that an outage excuses.
    pub longest_notice: Nanos,
}

/// Checks a record against every promise.
pub fn judge(record: &Record, limits: Limits) -> Verdict {
    let mut tally = record.tally.clone();
    let declared = fence::declarations(record);
    let longest_notice = fence::check_notices(record, &declared, limits, &mut tally);
    fence::check_answers(record, &declared, limits, &mut tally);

    let ops = record.ops_by_start();
    oracle::check(record, &ops, &mut tally);
    check_pages(record, ops, &declared, &mut tally);
    Verdict { tally, longest_notice }
}

/// Checks each page's history for durability, linearizability and fencing. `ops` are sorted by their start.
pub(crate) fn check_pages(record: &Record, mut ops: Vec<&Op>, declared: &[Span], tally: &mut Tally) {
    ops.sort_by_key(|op| (op.region, op.page));
    for page in ops.chunk_by(|a, b| (a.region, a.page) == (b.region, b.page)) {
        let region = &record.regions[page[0].region];
        durable::check(record, region, page, tally);
        check_order(region, page, declared, tally);
    }
}

/// Checks that a page is linearizable, and stays so if no failed task's write may take effect after its declaration.
fn check_order(region: &Region, ops: &[&Op], declared: &[Span], tally: &mut Tally) {
    let mut check = |promise, deadline: &dyn Fn(&Op) -> Nanos| {
        let complaint = segments(region, ops, deadline).find_map(|segment| linear::check(&segment).err());
        let holds = complaint.is_none();
        tally.expect(promise, holds, || {
            format!("{} page {}: {}", region.name, ops[0].page, complaint.unwrap_or_default())
        });
        holds
    };
    let cut_short = |op: &&Op| op.outcome != Outcome::Done && declared[op.task].end != NEVER;
    if check(Promise::Linearizable, &|_| NEVER) && ops.iter().any(cut_short) {
        check(Promise::Fenced, &|op| declared[op.task].end);
    }
}

/// Splits a page's history at each rollback of its volume. After a rollback, the page may hold any one of its earlier
/// values.
///
/// An operation that overlaps a rollback may belong to either segment. So such a read is ignored, and such a write may
/// take effect in both.
fn segments(region: &Region, ops: &[&Op], deadline: &dyn Fn(&Op) -> Nanos) -> impl Iterator<Item = Vec<Access>> {
    let began = |op: &Op| region.rollbacks.iter().map(|at| at.end).filter(|end| *end <= op.start).max();
    let mut earlier: Vec<Access> = Vec::new();
    ops.chunk_by(move |a, b| began(a) == began(b)).map(move |ops| {
        let start = began(ops[0]).unwrap_or(0).saturating_sub(1);
        let end = region.rollbacks.iter().filter(|at| at.end > ops[0].start).map(|at| at.start).min().unwrap_or(NEVER);
        let revived = |old: &Access| Access {
            kind: Kind::MaybeWrite,
            span: Span { start, end: old.span.end.max(start) },
            ..*old
        };
        let mut accesses: Vec<_> =
            earlier.iter().filter(|old| old.value != 0 || old.span.end > start).map(revived).collect();
        for access in ops.iter().filter_map(|op| access(op, deadline(op))) {
            match (access.kind, access.span.end > end) {
                (Kind::Read, true) => {}
                (_, true) => accesses.push(Access { kind: Kind::MaybeWrite, ..access }),
                (_, false) => accesses.push(access),
            }
            if end != NEVER && access.kind != Kind::Read {
                earlier.push(access);
            }
        }
        accesses.extend(region.emptied.iter().map(|span| Access { value: 0, kind: Kind::Write, span: *span }));
        accesses
    })
}

fn access(op: &Op, deadline: Nanos) -> Option<Access> {
    let value = match op.action {
        Action::Read(value) | Action::Write(value) => value,
        Action::Discard => 0,
        Action::Flush => return None,
    };
    let (kind, end) = match (op.action, op.outcome) {
        (Action::Read(_), Outcome::Done) => (Kind::Read, op.end),
        (Action::Read(_), _) => return None,
        (_, Outcome::Done) => (Kind::Write, op.end),
        _ => (Kind::MaybeWrite, deadline),
    };
    (op.start <= end).then_some(Access { value, kind, span: Span { start: op.start, end } })
}
