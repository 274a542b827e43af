//! The simulator's command line, which runs many seeds in parallel, or replays one with a trace.

use clap::Parser;
use fatewire_sim::{Report, bad_links, storm, storm_on_copies, storm_on_disks, trace};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// Drives Fatewire's state machines through seeded faults, and checks every promise.
#[derive(Parser)]
#[command(after_help = "Examples:\n  fatewire-sim --seeds 100000\n  fatewire-sim --seed 4711 --trace debug")]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Make only the link of one host bad, and require that no other host loses a part
    #[arg(long)]
    bad_links: bool,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// Threads to use [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Keep every second copy on a disk-memory blade
    #[arg(long, conflicts_with = "bad_links")]
    disk_memory: bool,
    /// Strike during rebuilds that go from blade to blade
    #[arg(long, conflicts_with_all = ["bad_links", "disk_memory"])]
    copies: bool,
    /// Print the run: `info` for faults and commits, `debug` for frames too, `trace` for heartbeats too
    #[arg(long, value_name = "LEVEL", conflicts_with = "seeds")]
    trace: Option<tracing::Level>,
}

thread_local! {
    static SEED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn main() -> ExitCode {
    let args = Args::parse();
    std::panic::set_hook(Box::new(|panic| {
        println!("seed {} fails: {}", SEED.get(), panic.to_string().replace('\n', " "))
    }));
    let (start, next, failed, total) =
        (Instant::now(), AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Report::default()));
    let play = if args.bad_links {
        bad_links
    } else if args.copies {
        storm_on_copies
    } else if args.disk_memory {
        storm_on_disks
    } else {
        storm
    };
    let work = || {
        let _printing = args.trace.map(trace::print);
        let claim = |run| (run < args.seeds && failed.load(Relaxed) < args.failures).then_some(run + 1);
        while let Ok(run) = next.fetch_update(Relaxed, Relaxed, claim) {
            SEED.set(args.seed.wrapping_add(run));
            let Ok(report) = std::panic::catch_unwind(|| play(SEED.get())) else {
                failed.fetch_add(1, Relaxed);
                continue;
            };
            if let Some(complaint) = report.tally.first_complaint() {
                failed.fetch_add(1, Relaxed);
                println!("seed {} fails: {complaint}", SEED.get());
            }
            total.lock().expect("a panic ends the process").add(report);
        }
    };
    let jobs = args.jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(work);
        }
    });

    let (Report { tally, coverage }, failed) =
        (total.into_inner().expect("a panic ends the process"), failed.into_inner());
    println!("{tally}");
    for (what, count) in &coverage {
        println!("{count:>14}  {what}");
    }
    println!("{} seeds in {:.1?}, {failed} failed", next.into_inner(), start.elapsed());
    ExitCode::from(u8::from(failed > 0))
}
