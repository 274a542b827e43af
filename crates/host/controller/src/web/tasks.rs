//! The web page's list of tasks. The replica filters and paginates it, so that a browser never needs the whole list.

use super::pools::PoolView;
use fatewire_control_state::status::{PartHealth, RegionStatus, Status, TaskHealth, TaskStatus};
use fatewire_net::Credentials;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROWS_PER_PAGE: usize = 10;

/// A task that has lately waited for pages for this share of its time is marked.
const STALLED_SHARE: f64 = 0.5;

/// Which tasks the viewer wants.
#[derive(Default)]
pub struct Selection {
    /// The text to search for, in lower case.
    filter: String,
    page: usize,
}

impl Selection {
    /// Parses the query string of a URL.
    pub fn parse(query: &str) -> Self {
        let field =
            |name: &str| form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name).map(|(_, it)| it);
        let page = field("page").and_then(|number| number.parse().ok()).unwrap_or(0);
        Self { filter: field("filter").unwrap_or_default().to_lowercase(), page }
    }

    pub fn is_filtered(&self) -> bool {
        !self.filter.is_empty()
    }

    pub fn matches(&self, task: &TaskStatus) -> bool {
        let has = |name: &String| name.to_lowercase().contains(&self.filter);
        let own = [&task.name, &task.tenant, &task.class, &task.processor].into_iter().chain(&task.cause);
        !self.is_filtered()
            || own.chain(&task.blades).chain(task.maps.iter().map(|(_, region)| region)).any(has)
            || has(&pattern(&task.name))
            || format!("{:?}", task.state).eq_ignore_ascii_case(&self.filter)
    }
}

/// Replaces each run of digits in `name` with `*`.
pub fn pattern(name: &str) -> String {
    let mut letters: Vec<_> = name.chars().map(|letter| if letter.is_ascii_digit() { '*' } else { letter }).collect();
    letters.dedup_by(|one, other| one == other && *one == '*');
    letters.into_iter().collect()
}

/// One page of the tasks that pass the filter.
#[derive(Serialize)]
pub struct TaskList {
    /// The number of tasks that pass the filter, on all pages.
    total: usize,
    page: usize,
    per_page: usize,
    rows: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    task: TaskStatus,
    /// The names of the task's regions in which the worst-off page has exactly one reachable copy.
    one_copy: Vec<String>,
    /// The names of the task's regions in which some page has no reachable copy.
    no_copy: Vec<String>,
    is_stalled: bool,
}

/// Counts the copies of a region's pages that are on live blades.
struct Copies<'a> {
    suspects: BTreeSet<&'a str>,
    /// For each named region and volume, by tenant and name, the fewest reachable copies that any of its pages has.
    named: BTreeMap<(&'a str, &'a str), usize>,
}

impl<'a> Copies<'a> {
    fn new(status: &'a Status) -> Self {
        let suspects = status.parts.iter().filter(|part| part.state != PartHealth::Live).map(|part| &*part.name);
        let mut copies = Self { suspects: suspects.collect(), named: BTreeMap::new() };
        let named = status.regions.iter().chain(&status.volumes);
        copies.named = named.map(|region| ((&*region.tenant, &*region.name), copies.fewest(region))).collect();
        copies
    }

    fn fewest(&self, region: &RegionStatus) -> usize {
        let answering = |blades: &[String]| blades.iter().filter(|blade| !self.suspects.contains(&***blade)).count();
        region.extents.iter().map(|extent| answering(&extent.blades)).min().unwrap_or(0)
    }

    /// The names of the task's regions in which the worst-off page has exactly `copies` reachable copies.
    fn used_with(&self, task: &TaskStatus, copies: usize) -> Vec<String> {
        let private = task.private.iter().filter(|region| self.fewest(region) == copies).map(|_| "its private memory");
        let maps = task.maps.iter().map(|(_, name)| &**name);
        let maps = maps.filter(|name| self.named.get(&(&*task.tenant, name)) == Some(&copies));
        private.chain(maps).map(str::to_owned).collect()
    }
}

/// Takes the tasks out of `status`, and returns the wanted page of them and the view of their pools. It asks their processor blades for their
/// usage, which blocks for at most `time_limit`.
///
/// A task whose name equals the filter comes first. Those that are held, short of a copy or stalled follow, and ended
/// tasks come last.
pub fn list(
    credentials: &Credentials,
    status: &mut Status,
    wanted: &Selection,
    time_limit: Duration,
) -> (TaskList, PoolView) {
    let mut asked =
        Status { parts: status.parts.clone(), tasks: std::mem::take(&mut status.tasks), ..Status::default() };
    // A task whose blade does not answer has no pid, which tells the page that its figures are missing.
    let pools = crate::add_usage_and_pools(credentials, &mut asked, time_limit)
        .inspect_err(|error| tracing::warn!(%error, "cannot ask the processor blades about their tasks"));
    let pools = PoolView::of(&asked.tasks, pools.unwrap_or_default());
    let (mut tasks, is_stalled) = (asked.tasks, |task: &TaskStatus| task.stall_share >= STALLED_SHARE);
    let (copies, total) = (Copies::new(status), tasks.len());
    tasks.sort_by_cached_key(|task| {
        let is_safe = copies.used_with(task, 0).is_empty() && copies.used_with(task, 1).is_empty();
        let has_ended = task.state != TaskHealth::Running;
        // Ended tasks are not sorted by name, so they stay in order with the newest first.
        let name = (!has_ended).then(|| (pattern(&task.name), task.name.len(), task.name.clone()));
        (task.name.to_lowercase() != wanted.filter, has_ended, !task.held, is_safe, !is_stalled(task), name)
    });
    let page = wanted.page.min(total.saturating_sub(1) / ROWS_PER_PAGE);
    let row = |task| Row {
        one_copy: copies.used_with(&task, 1),
        no_copy: copies.used_with(&task, 0),
        is_stalled: is_stalled(&task),
        task,
    };
    let rows = tasks.into_iter().skip(page * ROWS_PER_PAGE).take(ROWS_PER_PAGE).map(row).collect();
    (TaskList { total, page, per_page: ROWS_PER_PAGE, rows }, pools)
}

#[cfg(test)]
mod tests {
    #[test]
    fn numbered_tasks_share_a_pattern() {
        assert_eq!(["web-12", "web-3", "a1b22", "book"].map(super::pattern), ["web-*", "web-*", "a*b*", "book"]);
    }
}
