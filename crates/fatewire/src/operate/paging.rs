//! Formats a task's paging statistics for `status`, `top`, `pool` and `run --summary`.

use super::table::{cell, table};
use crate::units::show_size;
use fatewire_control_state::status::TaskStatus;
use fatewire_controller::History;
use fatewire_wire::pool::HISTORY_SAMPLES;
use fatewire_wire::usage::LocalMemory;

/// A share from 0 to 1, such as `4.2%`.
pub fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

/// The samples for which one bar of a chart stands, which makes 15 seconds.
const SAMPLES_PER_BAR: usize = 3;
const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

/// Charts of a task's loan, against the highest that it had, and of its stalled share. The present is on the right.
pub fn charts(History { loan_bytes, stall_share }: &History) -> [String; 2] {
    let most = loan_bytes.iter().copied().fold(1, u64::max);
    [chart(&Vec::from_iter(loan_bytes.iter().map(|it| *it as f64 / most as f64))), chart(stall_share)]
}

/// Each bar shows the highest of its `shares`. `_` is none, and `.` a time before the task's first sample.
fn chart(shares: &[f64]) -> String {
    let bar = |shares: &[f64]| {
        let highest = shares.iter().copied().fold(0.0, f64::max);
        let reached = (0..).zip(BARS).take_while(|(level, _)| highest * BARS.len() as f64 > f64::from(*level));
        reached.last().map_or('_', |(_, bar)| bar)
    };
    let bars = shares.rchunks(SAMPLES_PER_BAR).map(bar).chain(std::iter::repeat('.'));
    Vec::from_iter(bars.take(HISTORY_SAMPLES / SAMPLES_PER_BAR)).into_iter().rev().collect()
}

/// The task's cap, with its `--local` if it may borrow.
pub fn cap(task: &TaskStatus) -> String {
    let range = task.limited_by.map(|_| format!(" ({})", range(task)));
    show_size(task.local_limit_bytes) + &range.unwrap_or_default()
}

/// The task's `--local`.
pub fn range(task: &TaskStatus) -> String {
    match (task.stall_budget, task.local_max_bytes) {
        (Some(budget), _) => format!("auto {}", percent(budget)),
        (None, Some(max)) if max == task.local_floor_bytes => show_size(max),
        (None, max) => format!("{}..{}", show_size(task.local_floor_bytes), max.map(show_size).unwrap_or_default()),
    }
}

/// Lists a task's local memory by the reason why it is local, largest first.
pub fn reasons(local: &LocalMemory) -> String {
    let mut reasons: Vec<_> = local.by_reason().into_iter().filter(|(_, bytes)| *bytes > 0).collect();
    reasons.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
    let words = |(reason, bytes): (&str, u64)| format!("{} {}", reason.replace('_', " "), show_size(bytes));
    cell(Some(reasons.into_iter().map(words).collect::<Vec<_>>().join(", ")))
}

/// The running tasks that have a pager, with those that stall most first.
pub fn by_stall(tasks: &[TaskStatus]) -> Vec<&TaskStatus> {
    let mut paged: Vec<_> = tasks.iter().filter(|task| task.local_limit_bytes > 0).collect();
    paged.sort_by(|a, b| b.stall_share.total_cmp(&a.stall_share).then(b.stall_seconds.total_cmp(&a.stall_seconds)));
    paged
}

/// Formats the table of paged tasks that `status` shows.
pub fn paging_table(tasks: Vec<&&TaskStatus>) -> String {
    let row = |task: &&TaskStatus| {
        let [faults, remote_faults] = [task.faults, task.remote_faults].map(|count| count.to_string());
        let (stall, stalled) = (percent(task.stall_share), format!("{:.2} s", task.stall_seconds));
        let (name, tenant, watch) = (task.name.clone(), task.tenant.clone(), cell(task.followed_by.clone()));
        [name, tenant, cap(task), stall, stalled, faults, remote_faults, watch, reasons(&task.local)]
    };
    table(
        "PAGED TASK,TENANT,CAP,STALL,STALLED,FAULTS,REMOTE FAULTS,FOLLOWED BY,LOCAL MEMORY",
        tasks.into_iter().map(row),
    )
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_chart_ends_at_the_present_and_hides_no_peak() {
        assert_eq!(super::chart(&[0.5, 0.0, 0.0, 0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 0.001]), "........▄_█▁");
    }
}
