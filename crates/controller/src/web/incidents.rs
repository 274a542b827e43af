//! A rack's events, gathered into one story for each declaration.

use fatewire_rack::query::{Event, EventKind};
use serde::Serialize;

/// The most that are shown of each kind, so that crashing tasks do not push a blade's death off the page.
const INCIDENTS_MAX: usize = 20;
const NAMES_MAX: usize = 4;

/// One declaration, and what followed from it.
#[derive(Debug, Serialize)]
pub struct Incident {
    seq: u64,
    unix_ms: u64,
    /// Empty if a task crashed.
    parts: Vec<String>,
    cause: String,
    tasks: usize,
    examples: Vec<String>,
    regions: usize,
    /// In order, each with its milliseconds after the declaration, or none while it is still to come.
    steps: Vec<(&'static str, Option<f64>)>,
}

/// The latest incidents, newest first.
pub fn of(events: &[Event]) -> Vec<Incident> {
    let mut firsts: Vec<_> =
        events.iter().enumerate().rev().filter(|(_, it)| it.event == EventKind::Declared).collect();
    firsts.dedup_by(|earlier, later| {
        earlier.1.seq == later.1.seq && {
            *later = *earlier;
            true
        }
    });
    let mut shown = [0; 2];
    firsts.retain(|(_, event)| {
        let count = &mut shown[usize::from(event.part.is_some())];
        *count += 1;
        *count <= INCIDENTS_MAX
    });
    firsts.into_iter().map(|(index, _)| incident(&events[index..], &events[..index])).collect()
}

/// The incident whose declaration is the first of `events`.
fn incident(events: &[Event], earlier: &[Event]) -> Incident {
    let declared = &events[0];
    let parts: Vec<_> =
        events.iter().take_while(|it| it.seq == declared.seq).filter_map(|it| it.part.clone()).collect();
    let millis = |ns: u64| ns as f64 / 1e6;
    let next = |wanted: &dyn Fn(&Event) -> bool| {
        events.iter().find(|it| wanted(it)).map(|it| millis(it.unix_ns.saturating_sub(declared.unix_ns)))
    };
    let together = |kind| events.iter().any(|it| it.event == kind && it.unix_ns == declared.unix_ns);
    let pace = earlier.iter().rfind(|it| matches!(it.event, EventKind::Rebuilding | EventKind::Rebuilt));
    let already_rebuilding = !parts.is_empty() && pace.is_some_and(|it| it.event == EventKind::Rebuilding);

    let mut steps = Vec::new();
    steps.extend(declared.silent_ns.filter(|ns| *ns > 0).map(|ns| ("last heard", Some(-millis(ns)))));
    steps.push(("declared", Some(0.0)));
    if together(EventKind::Promoted) {
        steps.push(("standby promoted", Some(0.0)));
    }
    if !declared.tasks.is_empty() {
        steps.push(("notices confirmed", next(&|it| it.follows == Some(declared.seq))));
    }
    if together(EventKind::Rebuilding) || already_rebuilding {
        steps.push(("rebuilt", next(&|it| it.event == EventKind::Rebuilt)));
    }
    let back = next(&|it| it.event == EventKind::Rejoined && it.part.is_some() && it.part == declared.part);
    steps.extend(back.map(|after| ("rejoined", Some(after))));
    steps.sort_by(|one, other| one.1.unwrap_or(f64::MAX).total_cmp(&other.1.unwrap_or(f64::MAX)));
    Incident {
        seq: declared.seq,
        unix_ms: declared.unix_ns / 1_000_000,
        parts,
        cause: declared.cause.clone(),
        tasks: declared.tasks.len(),
        examples: declared.tasks.iter().take(NAMES_MAX).cloned().collect(),
        regions: declared.regions.len(),
        steps,
    }
}
