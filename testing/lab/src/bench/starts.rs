//! `fatewire bench tasks`: how many tasks a rack starts in a second.

use anyhow::ensure;
use fatewire_client::{Options, Task};
use fatewire_cluster::cli::Global;
use fatewire_cluster::units;
use fatewire_config::Config;
use std::time::{Duration, Instant};

/// Each task's private region.
const PRIVATE_BYTES: u64 = 1 << 20;

/// Start and close library tasks as fast as the rack admits them
///
/// Each task gets a mirrored private region, writes to it, reads that back, and closes.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire bench tasks
  fatewire bench tasks --clients 1 --seconds 2")]
pub struct Args {
    /// How long to run
    #[arg(long, value_name = "N", default_value = "5", value_parser = units::time)]
    seconds: Duration,
    /// How many tasks are under way at once
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=1024))]
    clients: u16,
}

#[derive(serde::Serialize)]
struct Report {
    tasks: usize,
    tasks_per_s: f64,
    open_p50_us: u128,
    open_p99_us: u128,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let config = global.config()?;
    let options = Options {
        tenant: global.tenant.clone(),
        rack: global.rack,
        private_bytes: PRIVATE_BYTES,
        ..Options::default()
    };
    fatewire_net::raise_descriptor_limit();
    let start = Instant::now();
    let client = || {
        let more = |round: &u64| *round == 1 || start.elapsed() < args.seconds;
        (1..).take_while(more).map(|round| live_once(&config, &options, round)).collect::<anyhow::Result<Vec<_>>>()
    };
    let opens = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.clients).map(|_| scope.spawn(client)).collect();
        threads.into_iter().map(|thread| thread.join().expect("panics abort")).collect::<anyhow::Result<Vec<_>>>()
    });
    let (elapsed, mut opens) = (start.elapsed(), opens?.concat());
    opens.sort_unstable();
    let Report { tasks, tasks_per_s, open_p50_us, open_p99_us } = Report {
        tasks: opens.len(),
        tasks_per_s: (opens.len() as f64 / elapsed.as_secs_f64()).round(),
        open_p50_us: opens[opens.len() / 2].as_micros(),
        open_p99_us: opens[opens.len() * 99 / 100].as_micros(),
    };
    global.print(&Report { tasks, tasks_per_s, open_p50_us, open_p99_us }, || {
        format!("{tasks} tasks, {tasks_per_s} a second; opening took {open_p50_us} µs at p50, {open_p99_us} µs at p99")
    })
}

/// Opens one task, writes and reads its private region, and closes it. Returns how long the opening took.
fn live_once(config: &Config, options: &Options, value: u64) -> anyhow::Result<Duration> {
    let start = Instant::now();
    let task = Task::open_in(config, options)?;
    let opening = start.elapsed();
    let (mut port, mut read) = (task.port()?, [0xff; 16]);
    let private = task.private().expect("it asked for one");
    port.write(private, 8, &value.to_le_bytes())?;
    port.read(private, 0, &mut read)?;
    ensure!(
        read == (u128::from(value) << 64).to_le_bytes(),
        "{} read back {read:?}, which it never wrote",
        task.name()
    );
    task.close(0)?;
    Ok(opening)
}
