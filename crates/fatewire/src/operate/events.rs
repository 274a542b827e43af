//! `fatewire events`.

use super::Session;
use super::table::{some_of, word};
use crate::cli::Global;
use fatewire_control_state::query::{Answer, Event, Query};
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

/// The most names that one line of text lists. The JSON output lists them all.
const NAMES_MAX: usize = 8;

/// Show recent declarations, notices, rejoins and rebuilds, one a line
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire events
  fatewire events --follow --json")]
pub struct Args {
    /// Keep printing events as they happen
    #[arg(long, short)]
    follow: bool,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    let mut seen: BTreeMap<_, _> = session.racks.iter().map(|rack| (*rack, None)).collect();
    let mut events = Vec::new();
    for answer in session.ask_all(&Query::Events { after: 0 })? {
        let Answer::Events(more) = answer else { continue };
        if let Some(last) = more.last() {
            seen.insert(last.rack, Some(last.clone()));
        }
        events.extend(more);
    }
    loop {
        interleave(events).iter().try_for_each(|event| global.print(event, || line(event)))?;
        if !args.follow {
            return Ok(());
        }
        events = session.client.next_events(&mut seen)?;
    }
}

/// Merges several racks' events by time. The events of one rack keep their order, even if its clock was set back.
fn interleave(events: Vec<Event>) -> Vec<Event> {
    let mut latest = BTreeMap::new();
    let stamp = |event: Event| {
        let time = latest.entry(event.rack).or_insert(0);
        *time = event.unix_ns.max(*time);
        (*time, event)
    };
    let mut stamped: Vec<_> = events.into_iter().map(stamp).collect();
    stamped.sort_by_key(|(time, _)| *time);
    stamped.into_iter().map(|(_, event)| event).collect()
}

fn line(event: &Event) -> String {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_nanos(event.unix_ns));
    let mut line = format!("{time}  rack {}  {:10}  {}", event.rack, word(&event.event), event.cause);
    if event.event == fatewire_control_state::query::EventKind::Declared {
        for (what, names) in [("tasks failed", &event.tasks), ("regions broken", &event.regions)] {
            if !names.is_empty() {
                line += &format!("; {what}: {}", some_of(names, NAMES_MAX));
            }
        }
    }
    line
}
