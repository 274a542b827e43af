//! Checks the consequences of each declaration: its tasks are notified in time and get no more acknowledgements, and
//! its broken regions serve no more requests.

use crate::record::{Action, Clock, NEVER, Nanos, Op, Outcome, Record, Span};
use crate::{Limits, Promise, Tally};

/// When each task was declared dead, if it was.
pub(crate) fn declarations(record: &Record) -> Vec<Span> {
    let mut declared = vec![Span::NEVER; record.tasks.len()];
    for death in &record.deaths {
        for task in &death.tasks {
            declared[*task] = death.declared;
        }
    }
    declared
}

/// Whether `processor` had an outage that overlaps `during`.
fn out(record: &Record, processor: &String, during: Span) -> bool {
    record.outages.iter().any(|outage| outage.processor.as_ref() == Some(processor) && outage.during.overlaps(during))
}

/// The longest part of `waiting` in which neither `processor` nor the controller had an outage.
fn longest_unexcused(record: &Record, processor: &str, waiting: Span) -> Nanos {
    let mut excuses: Vec<_> = record.outages_of(processor).filter(|during| during.overlaps(waiting)).collect();
    excuses.sort_by_key(|during| during.start);
    let (mut longest, mut from) = (0, waiting.start);
    for during in excuses {
        longest = longest.max(during.start.saturating_sub(from));
        from = from.max(during.end);
    }
    longest.max(waiting.end.saturating_sub(from))
}

/// Checks that each failed task got its notice in time. An outage excuses only the time that it lasts. Returns the
/// longest delay that no outage excuses.
pub(crate) fn check_notices(record: &Record, declared: &[Span], limits: Limits, tally: &mut Tally) -> u64 {
    let mut longest = 0;
    for (task, declared) in record.tasks.iter().zip(declared) {
        if declared.end == NEVER || task.admitted.end > declared.start || task.crashed.min(task.closed.start) != NEVER {
            continue;
        }
        let wait = longest_unexcused(record, &task.processor, Span { start: declared.end, end: task.noticed });
        tally.expect(Promise::PromptNotice, task.noticed != NEVER && wait <= limits.notice, || {
            let [declared, delivered, heard] = [declared.end, task.delivered, task.noticed].map(Clock);
            format!(
                "{} was declared dead at {declared}, and heard at {heard}; the rack delivered the notice at {delivered}, \
                 and the task waited {} ms for a core",
                task.name,
                task.core_wait / 1_000_000
            )
        });
        if task.noticed != NEVER {
            longest = longest.max(wait);
        }
    }
    longest
}

/// Checks each answer against the declarations that came before it.
pub(crate) fn check_answers(record: &Record, declared: &[Span], limits: Limits, tally: &mut Tally) {
    let mut broke = vec![Vec::new(); record.regions.len()];
    for death in &record.deaths {
        for region in &death.regions {
            broke[*region].push(death.declared);
        }
    }
    let cut_off: Vec<_> =
        record.tasks.iter().zip(declared).map(|(task, at)| out(record, &task.processor, *at)).collect();
    for op in &record.ops {
        let declared = declared[op.task].end;
        if declared != NEVER && op.end > declared {
            let handed = if cut_off[op.task] { op.start } else { op.pending };
            tally.expect(Promise::PromptNotice, op.outcome != Outcome::Done || handed <= declared, || {
                format!("{} was acknowledged after the declaration at {}", record.describe(op), Clock(declared))
            });
        }
        tally.expect(Promise::Resumes, op.pending - op.start <= limits.answer, || {
            format!("{} was still waiting at {}", record.describe(op), Clock(op.pending))
        });
        if op.outcome == Outcome::Broken {
            let known = broke[op.region].iter().any(|at| at.start <= op.end);
            tally.expect(Promise::ExactDomain, known, || {
                format!("{} met a region that never broke", record.describe(op))
            });
        } else if op.outcome == Outcome::Done && op.action != Action::Flush && is_broken(record, &broke[op.region], op)
        {
            tally.expect(Promise::ExactDomain, false, || {
                format!("{} went through a broken region", record.describe(op))
            });
        }
    }
}

/// Whether the region was certainly broken for the whole of an operation.
fn is_broken(record: &Record, broke: &[Span], op: &Op) -> bool {
    broke[..broke.partition_point(|at| at.end < op.start)].last().is_some_and(|at| {
        !record.regions[op.region].healed.iter().any(|heal| heal.overlaps(Span { start: at.start, end: op.end }))
    })
}
