//! `fatewire top`.

use super::table::{cell, table};
use super::{Session, paging, status};
use crate::cli::Global;
use crate::units::{self, show_size};
use fatewire_control_state::status::{Status, TaskStatus};
use fatewire_controller::{History, Pools, add_usage_and_pools};
use fatewire_wire::{RackId, TaskId};
use serde::Serialize;
use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

/// The shortest `--interval`. It has a minimum because each listing queries every processor blade.
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// The terminal's codes to go to the top left, to erase the rest of a line, and to erase the rest of the screen.
const HOME: &str = "\x1b[H";
const ERASE_LINE: &str = "\x1b[K";
const ERASE_BELOW: &str = "\x1b[J";

/// Show programs by how much they wait for their memory
///
/// On a terminal the list is redrawn until Ctrl-C. Otherwise, and with --json, it is printed once, after one interval.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire top
  fatewire top --count 10 --interval 5s
  fatewire top --json --follow")]
pub struct Args {
    /// The time between listings, over which rates are taken
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = interval)]
    interval: Duration,
    /// End after this many listings
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<NonZeroU64>,
    /// Keep listing, also when the output is not a terminal
    #[arg(long, conflicts_with = "count")]
    follow: bool,
}

fn interval(text: &str) -> Result<Duration, String> {
    let too_short = || format!("an interval is at least {}", humantime::format_duration(INTERVAL_MIN));
    Some(units::time(text)?).filter(|interval| *interval >= INTERVAL_MIN).ok_or_else(too_short)
}

/// One listing, which is one line of JSON.
#[derive(Serialize)]
struct Listing<'a> {
    /// Why the listing may be incomplete or out of date.
    warnings: Vec<String>,
    tasks: Vec<Row<'a>>,
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    task: &'a TaskStatus,
    /// A task that was not in the last listing has no rates yet.
    faults_per_second: Option<f64>,
    remote_faults_per_second: Option<f64>,
    history: History,
}

/// The counts of faults in the last listing, and its time.
struct Counts(Instant, BTreeMap<(RackId, TaskId), [u64; 2]>);

impl Counts {
    fn of(status: &Status) -> Self {
        let count = |task: &TaskStatus| ((task.rack, task.id), [task.faults, task.remote_faults]);
        Self(Instant::now(), paging::by_stall(&status.tasks).into_iter().map(count).collect())
    }

    fn listing<'a>(&self, status: &'a Status, pools: &Pools) -> Listing<'a> {
        let seconds = self.0.elapsed().as_secs_f64();
        let row = |task: &'a TaskStatus| {
            let before = self.1.get(&(task.rack, task.id));
            let rate = |now: u64, index: usize| before.map(|before| now.saturating_sub(before[index]) as f64 / seconds);
            Row {
                task,
                faults_per_second: rate(task.faults, 0),
                remote_faults_per_second: rate(task.remote_faults, 1),
                history: pools.history_of(task),
            }
        };
        let stale =
            status.racks.iter().filter_map(|rack| Some(format!("rack {}: {}", rack.rack, rack.stale.as_ref()?)));
        let busy = status.parts.iter().filter(|part| part.tasks > 0);
        let silent = busy.filter_map(|part| Some(format!("{}: {}", part.name, part.cause.as_ref()?)));
        let tasks = paging::by_stall(&status.tasks).into_iter().map(row).collect();
        Listing { warnings: stale.chain(silent).collect(), tasks }
    }
}

pub fn run(global: &Global, Args { interval, count, follow }: Args) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    let is_live = std::io::stdout().is_terminal() && !global.json;
    let count = count.map_or(if is_live || follow { u64::MAX } else { 1 }, NonZeroU64::get);
    let (first, pools) = status::read(global, &mut session, add_usage_and_pools)?;
    if is_live {
        draw(&show(&Counts::of(&Status::default()).listing(&first, &pools)))?;
    }
    let mut counts = Counts::of(&first);
    for _ in 0..count {
        std::thread::sleep(interval);
        match status::read(global, &mut session, add_usage_and_pools) {
            Ok((status, pools)) => {
                let listing = std::mem::replace(&mut counts, Counts::of(&status)).listing(&status, &pools);
                if is_live { draw(&show(&listing))? } else { global.print(&listing, || show(&listing))? }
            }
            // On a terminal an error is shown and `top` keeps running, since users watch it most when a rack is in
            // trouble.
            Err(error) if is_live => draw(&format!("{error:#}"))?,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn show(Listing { warnings, tasks }: &Listing<'_>) -> String {
    let row = |Row { task, faults_per_second, remote_faults_per_second, history }: &Row<'_>| {
        let [faults, remote_faults] = [faults_per_second, remote_faults_per_second].map(|it| cell(it.map(f64::round)));
        let [local, loan, remote] = [task.local_bytes, task.loan_bytes, task.remote_bytes].map(show_size);
        let (stall, cap, why) = (paging::percent(task.stall_share), paging::cap(task), paging::reasons(&task.local));
        let [loans, stalls] = paging::charts(history);
        [
            task.name.clone(),
            task.tenant.clone(),
            stall,
            stalls,
            faults,
            remote_faults,
            local,
            cap,
            loan,
            loans,
            remote,
            why,
        ]
    };
    let rows = table(
        "TASK,TENANT,STALL,LAST 3 MIN,FAULTS/S,REMOTE/S,LOCAL,CAP,LOAN,LAST 3 MIN,REMOTE,LOCAL MEMORY",
        tasks.iter().map(row),
    );
    let warnings: String = warnings.iter().map(|warning| format!("{warning}\n")).collect();
    warnings + if rows.is_empty() { "no program is running" } else { &rows }
}

/// Replaces the screen with as much of `text` as fits.
fn draw(text: &str) -> std::io::Result<()> {
    let size = rustix::termios::tcgetwinsize(std::io::stdout())?;
    // A terminal that does not know its size reports zeros.
    let [rows, columns] = [size.ws_row, size.ws_col].map(|most| usize::from(most).wrapping_sub(1));
    let fit = |line: &str| line.chars().take(columns).collect::<String>() + ERASE_LINE + "\n";
    let mut out = std::io::stdout();
    write!(out, "{HOME}{}{ERASE_BELOW}", text.lines().take(rows).map(fit).collect::<String>())?;
    out.flush()
}
