//! Where the time of each notice went: in the rack, or in a task that had no core.

use super::scene::Scene;
use super::{nanos, watch};
use fatewire_check::Record;
use fatewire_check::record::{NEVER, Nanos};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// One task's notice. The first two times count from the declaration.
#[derive(Serialize)]
pub struct Notice {
    task: String,
    /// Absent if the processor blade died before it could log that.
    delivered_ms: Option<f64>,
    heard_ms: f64,
    core_wait_ms: f64,
}

/// The line that a processor blade logs once it has woken some failed tasks.
#[derive(Deserialize)]
struct Delivery {
    timestamp: String,
    message: String,
    tasks: String,
}

/// Each task that a log says has had its notice, with the time on the wall clock.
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

/// Adds to the record what the processor blades have logged.
pub fn note_deliveries(scene: &Scene, record: &mut Record) {
    let log = |name: &String| std::fs::read_to_string(scene.folder_of(name)?.log(name)).ok();
    let times: BTreeMap<_, _> = scene.processors.iter().filter_map(log).flat_map(|log| deliveries(&log)).collect();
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
            notices.push(Notice {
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
