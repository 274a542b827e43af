//! `fatewire bench paging`: the traffic of a program that pages, without the program or its pager.

use super::client::{LoadClient, Next, Stats};
use super::fixtures::Closing;
use super::transport::Library;
use super::{host_memory, on_threads};
use anyhow::ensure;
use fatewire_check::online::OnlineChecker;
use fatewire_client::{Options, Task, pipelined};
use fatewire_cluster::cli::Global;
use fatewire_cluster::units;
use fatewire_net::now;
use fatewire_wire::{PAGE_SIZE, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const WARM_UP: Duration = Duration::from_millis(400);

/// A writer sleeps for this long before it looks again whether a batch is due.
const WRITER_PAUSE: Duration = Duration::from_micros(150);

/// Lone reads beside batches of writes, as a program that pages makes them
///
/// Each thread reads one random page at a time through a port of its own. Another port of the same task writes a batch
/// for each so many reads. Every read is checked, and the latencies are those of the reads.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire bench paging
  fatewire bench paging --threads 1 --batch 0")]
pub struct Args {
    /// How long to measure
    #[arg(long, value_name = "N", default_value = "3", value_parser = units::time)]
    seconds: Duration,
    /// How many tasks
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    tasks: u8,
    /// The threads of each task that read
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=32))]
    threads: u8,
    /// How long a thread computes between two reads, in microseconds
    #[arg(long, value_name = "N", default_value_t = 10)]
    think: u16,
    /// The writes in one batch; with 0, nothing is written
    #[arg(long, value_name = "N", default_value_t = 128)]
    batch: u8,
    /// The pipelines over which each task's memory is spread
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=8))]
    lanes: u16,
    /// Each task's memory
    #[arg(long, default_value = "256MiB", value_parser = units::size)]
    size: u64,
}

#[derive(serde::Serialize)]
struct Report {
    reads_per_s: u64,
    writes_per_s: u64,
    mean_us: f64,
    p50_us: f64,
    p99_us: f64,
    wrong: u64,
    errors: u64,
}

/// One port of a task, and the count of that task's reads.
struct PortWorker<'a> {
    client: LoadClient<'a, Library>,
    reads: &'a AtomicU64,
}

impl PortWorker<'_> {
    /// Reads one page at a time, and keeps the core busy in between.
    fn read(&mut self, measured: Range<Time>, think: Duration) -> Stats {
        let (places, reads, end) = (self.client.places.clone(), self.reads, measured.end);
        let mut random = SmallRng::from_os_rng();
        self.client.run(measured, |answered| {
            if answered >= end {
                return Next::Finished;
            }
            reads.fetch_add(1, Relaxed);
            while now() < answered + think {
                std::hint::spin_loop();
            }
            Next::Now { place: random.random_range(places.clone()), writes: false, due: now() }
        })
    }

    /// Writes as many pages as the task reads, in batches.
    fn write(&mut self, measured: Range<Time>, batch: u64) -> Stats {
        let (places, reads, end) = (self.client.places.clone(), self.reads, measured.end);
        let (mut random, mut written) = (SmallRng::from_os_rng(), 0);
        self.client.run(measured, |due| {
            if due >= end || batch == 0 {
                return Next::Finished;
            } else if written % batch == 0 && reads.load(Relaxed) < written + batch {
                return Next::At(due + WRITER_PAUSE);
            }
            written += 1;
            Next::Now { place: random.random_range(places.clone()), writes: true, due }
        })
    }
}

/// Runs the benchmark.
pub fn run(global: &Global, args: &Args) -> anyhow::Result<ExitCode> {
    ensure!(!args.seconds.is_zero(), "--seconds must be more than zero");
    ensure!(args.size > 0, "--size must be more than zero");
    let fits = args.size.saturating_mul(args.tasks.into()) <= host_memory();
    ensure!(fits, "the tasks' memory is more than this host's; lower --size or --tasks");
    fatewire_net::raise_descriptor_limit();
    let (config, pages) = (global.config()?, args.size.div_ceil(PAGE_SIZE as u64));
    let rack = config.rack(global.rack)?;
    let processors: Vec<_> = config.local_processors(rack).map(|part| part.name.clone()).collect();
    ensure!(!processors.is_empty(), "this host has no processor blade in rack {rack}; choose another with --rack");

    let (checker, stop) = (&OnlineChecker::new(pages * u64::from(args.tasks)), &AtomicBool::new(false));
    let counts: Vec<_> = (0..args.tasks).map(|_| AtomicU64::new(0)).collect();
    let (mut tasks, mut readers, mut writers) = (Vec::new(), Vec::new(), Vec::new());
    for ((index, reads), on) in (0..).zip(&counts).zip(processors.iter().cycle()) {
        let (tenant, private_bytes) = (global.tenant.clone(), PAGE_SIZE as u64);
        let options = Options { tenant, private_bytes, on: Some(on.clone()), ..Options::default() };
        let task = Closing(Task::open_in(&config, &options)?);
        let region = task.0.grow_across(pages, args.lanes)?;
        let options = pipelined::Options { links_max: args.lanes.into(), direct_after: 16, ..task.0.port_options() };
        let role = |depth| {
            let transport = Library::on(task.0.port_with(options)?, &region)?;
            let client =
                LoadClient { transport, checker, places: index * pages..(index + 1) * pages, depth, marks: 0, stop };
            anyhow::Ok(PortWorker { client, reads })
        };
        writers.push(role(args.batch.max(1).into())?);
        for _ in 0..args.threads {
            readers.push(role(1)?);
        }
        tasks.push(task);
    }
    let filled = on_threads(&mut writers, |role| role.client.fill(role.client.places.clone()))?;
    ensure!(filled.errors == 0, "cannot fill the pages: {}", filled.first_problem.unwrap_or_default());

    eprintln!("measuring for {:?}, after {WARM_UP:?} of warm-up", args.seconds);
    let start = now() + WARM_UP;
    let (measured, think) = (start..start + args.seconds, Duration::from_micros(args.think.into()));
    let (read, written) = std::thread::scope(|scope| {
        let written = scope.spawn(|| on_threads(&mut writers, |role| role.write(measured.clone(), args.batch.into())));
        let read = on_threads(&mut readers, |role| role.read(measured.clone(), think))?;
        anyhow::Ok((read, written.join().expect("a panic aborts")?))
    })?;
    let rate = |stats: &Stats| u64::try_from(u128::from(stats.in_time) * 1_000_000_000 / args.seconds.as_nanos());
    let micros = |quantile| read.latencies.value_at_quantile(quantile) as f64 / 1e3;
    let report = Report {
        reads_per_s: rate(&read)?,
        writes_per_s: rate(&written)?,
        mean_us: read.latencies.mean().round() / 1e3,
        p50_us: micros(0.5),
        p99_us: micros(0.99),
        wrong: read.wrong,
        errors: read.errors + written.errors,
    };
    global.print(&report, || describe(&report))?;
    if let Some(problem) = read.first_problem.or(written.first_problem) {
        fatewire_cluster::cli::complain(&problem);
    }
    Ok(if report.wrong + report.errors == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn describe(Report { reads_per_s, writes_per_s, mean_us, p50_us, p99_us, wrong, errors }: &Report) -> String {
    format!(
        "{reads_per_s} reads and {writes_per_s} writes a second\n\
         a read takes: mean {mean_us:.1} µs, p50 {p50_us:.1} µs, p99 {p99_us:.1} µs\n\
         {wrong} wrong, {errors} errors"
    )
}
