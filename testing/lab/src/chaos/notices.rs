//! Breaks down the delay of each failure notice into time spent in the rack and time that the task waited for a core.

use super::trial::Trial;
use super::{nanos, watch};
use fatewire_check::Record;
use fatewire_check::record::{NEVER, Nanos, Span};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// One task's notice. The first two times count from the declaration.
#[derive(Serialize)]
pub struct Notice {
    task: String,
    /// `None` if the processor blade died before it logged the delivery.
    delivered_ms: Option<f64>,
    heard_ms: f64,
    core_wait_ms: f64,
    /// Whether the task's processor blade or the controller had an outage meanwhile.
    met_outage: bool,
}

/// The line that a processor blade logs once it has woken some failed tasks.
#[derive(Deserialize)]
struct Delivery {
    timestamp: String,
    message: String,
    tasks: String,
}

/// Parses a processor blade's log, and returns the wall-clock time at which each task's notice was delivered.
fn deliveries(log: &str) -> BTreeMap<String, Nanos> {
    let mut times = BTreeMap::new();
    for line in log.lines().filter_map(|line| serde_json::from_str::<Delivery>(line).ok()) {
        if let Ok(time) = humantime::parse_rfc3339(&line.timestamp)
            && line.message == "delivered notices"
        {
            let time = nanos(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default());
            times.extend(line.tasks.split(' ').map(|task| (task.to_owned(), time)));
        }
    }
    times
}

/// Fills in each task's `delivered` time from the processor blades' logs.
pub fn note_deliveries(trial: &Trial, record: &mut Record) {
    let log = |name: &String| std::fs::read_to_string(trial.folder_of(name)?.log(name)).ok();
    let times: BTreeMap<_, _> = trial.processors.iter().filter_map(log).flat_map(|log| deliveries(&log)).collect();
    let offset = watch::wall_offset();
    for task in &mut record.tasks {
        task.delivered = times.get(&task.name).map_or(NEVER, |time| time.wrapping_sub(offset));
    }
}

/// Every notice that a task heard, slowest first.
pub fn list(record: &Record) -> Vec<Notice> {
    let milliseconds = |span| Duration::from_nanos(span).as_secs_f64() * 1e3;
    let mut notices = Vec::new();
    for death in &record.deaths {
        let after = |time: Nanos| milliseconds(time.saturating_sub(death.declared.end));
        for task in death.tasks.iter().map(|task| &record.tasks[*task]).filter(|task| task.noticed != NEVER) {
            let waiting = Span { start: death.declared.start, end: task.noticed };
            notices.push(Notice {
                met_outage: record.outages_of(&task.processor).any(|during| during.overlaps(waiting)),
                task: task.name.clone(),
                delivered_ms: (task.delivered != NEVER).then(|| after(task.delivered)),
                heard_ms: after(task.noticed),
                core_wait_ms: milliseconds(task.core_wait),
            });
        }
    }
    notices.sort_by(|a, b| b.heard_ms.total_cmp(&a.heard_ms));
    notices
}
