//! Formats a task's paging statistics for `status`, `top` and `run --summary`.

use super::table::{cell, table};
use crate::units::show_size;
use fatewire_control_state::status::TaskStatus;
use fatewire_wire::usage::LocalMemory;

/// A share from 0 to 1, such as `4.2%`.
pub fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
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
