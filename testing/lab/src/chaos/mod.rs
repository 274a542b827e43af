//! `fatewire chaos`, which runs real clients under random faults, records what they see, and checks the record against
//! the promises.

mod faults;
mod hosts;
mod library;
mod links;
mod nbd;
mod notices;
mod pool;
mod program;
mod test_rack;
mod trial;
mod watch;
mod worker;

use fatewire_check::record::{NEVER, Nanos, Outage, Span};
use fatewire_check::{Finding, Limits, Promise, PromiseStatus, Verdict, judge};
use fatewire_cluster::cli::{Global, complain};
use fatewire_cluster::units::show_size;
use serde::Serialize;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use test_rack::TestRack;
use trial::Trial;

/// Put a rack under load and random faults, and give a verdict on each promise
///
/// It kills, pauses and wipes parts, and slows and cuts links. So it uses the running cluster only if that holds no task,
/// region or volume. Otherwise it starts a rack of its own, spread over three emulated hosts that it also takes down whole, and removes it
/// afterwards. The status is 1 if a promise was broken.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire chaos
  fatewire chaos --seed 7 --seconds 600 --json
  fatewire chaos --only-hosts
  fatewire chaos --only-links
  fatewire chaos --only-pool
  fatewire chaos --no-faults --seconds 300      # while something else breaks the running cluster")]
pub struct Args {
    /// Chooses the load and the order of faults [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How long the load and the faults go on
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Only load, record and check the running cluster. Whoever injects faults must end them in time for it to heal
    #[arg(long)]
    no_faults: bool,
    /// Start a scratch rack even if an empty cluster is running, and only take whole hosts down
    #[arg(long, conflicts_with = "no_faults")]
    only_hosts: bool,
    /// Start a scratch rack even if an empty cluster is running, and only slow and cut links
    #[arg(long, conflicts_with_all = ["no_faults", "only_hosts"])]
    only_links: bool,
    /// Start a scratch rack even if an empty cluster is running, run only programs, in a short pool of local memory, and check its total
    #[arg(long, conflicts_with_all = ["no_faults", "only_hosts", "only_links"])]
    only_pool: bool,
    /// Write mostly pages that compress
    #[arg(long)]
    compressible: bool,
    /// The longest wait from a declaration to a notice; a machine with no core to spare needs more
    #[arg(long, value_name = "TIME", default_value = "50ms", value_parser = fatewire_cluster::units::time)]
    notice_within: Duration,
    /// Be the self-checking program that `run` clients start, with these mapped files
    #[arg(long, hide = true, num_args = 0..)]
    program: Option<Vec<std::path::PathBuf>>,
}

#[derive(Serialize)]
struct Report<'a> {
    seed: u64,
    seconds: u32,
    broken: usize,
    promises: Vec<Line<'a>>,
    operations: usize,
    tasks: usize,
    declarations: usize,
    /// `None` if the clocks or the faults are not known well enough to time a notice.
    longest_notice_ms: Option<f64>,
    /// Each notice that a running task received, slowest first. The list is empty if notices cannot be timed.
    notices: Vec<notices::Notice>,
    /// `None` without `--only-pool`.
    pool: Option<pool::Total>,
    /// Faults injected, and other things of note, by kind.
    counts: BTreeMap<&'static str, u64>,
}

#[derive(Serialize)]
struct Line<'a> {
    promise: usize,
    text: &'static str,
    verdict: PromiseStatus,
    #[serde(flatten)]
    finding: &'a Finding,
}

/// The recorder's clock, which every process on this host shares.
fn now() -> Nanos {
    fatewire_net::now().0
}

fn nanos(span: Duration) -> Nanos {
    span.as_nanos().try_into().unwrap_or(Nanos::MAX)
}

/// Runs `fatewire chaos`.
pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    if let Some(files) = &args.program {
        return program::serve(files);
    }
    let interrupted = fatewire_cluster::catch_interrupts()?;
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let test_rack = TestRack::choose(global, args.no_faults, args.only_hosts || args.only_links || args.only_pool)?;
    let mut trial = Trial::new(&test_rack, seed, args.seconds)?;
    (trial.has_packable_values, trial.is_only_pool) = (args.compressible, args.only_pool);
    let trial = Arc::new(trial);
    complain(&format!("seed {seed}: {} s on the cluster in {:?}", args.seconds, test_rack.config.folder.root()));

    let watcher = watch::start(trial.clone())?;
    let sampler = args.only_pool.then(|| pool::watch(trial.clone())).transpose()?;
    let workers = worker::start(&trial)?;
    let end = Instant::now() + Duration::from_secs(args.seconds.into());
    let goes_on = || Instant::now() < end && !interrupted.load(Relaxed);
    if args.no_faults {
        // The faults come from outside, so any part may have one at any time.
        trial::lock(&trial.faulted).extend(trial.config.parts.iter().map(|part| (part.name.clone(), NEVER)));
        while goes_on() {
            std::thread::sleep(Duration::from_millis(100));
        }
    } else {
        faults::inject(&trial, &faults::plans(&trial, args.only_hosts, args.only_links), goes_on)?;
    }
    trial.finish(workers, !args.no_faults)?;
    let timed = watcher.finish() && !args.no_faults;

    let mut record = trial.record();
    notices::note_deliveries(&trial, &mut record);
    if args.no_faults {
        // The faults came from outside, so any processor blade may have been cut off at any time.
        let always = |name: &String| Outage { processor: Some(name.clone()), during: Span::open(0) };
        record.outages.extend(trial.processors.iter().map(always));
    }
    let answer = nanos(test_rack.config.timing.request_deadline() + Duration::from_secs(10));
    let Verdict { tally, longest_notice } = judge(&record, Limits { notice: nanos(args.notice_within), answer });
    let line = |(promise, finding): (Promise, _)| Line {
        promise: promise as usize,
        text: promise.text(),
        verdict: Finding::status(finding),
        finding,
    };
    let pool = sampler.map(|it| it.join().expect("a panic ends the process"));
    let report = Report {
        seed,
        seconds: args.seconds,
        broken: tally.broken().len() + usize::from(pool.is_some_and(|it| it.is_passed())),
        promises: tally.findings().map(line).collect(),
        operations: record.ops.len(),
        tasks: record.tasks.len(),
        declarations: record.deaths.len(),
        longest_notice_ms: timed.then(|| Duration::from_nanos(longest_notice).as_secs_f64() * 1e3),
        notices: if timed { notices::list(&record) } else { Vec::new() },
        pool,
        counts: trial.counts(),
    };
    drop(record);
    test_rack.leave(&trial, report.broken > 0);
    global.print(&report, || format!("{tally}\n{}", summary(&report)))?;
    Ok(ExitCode::from(u8::from(report.broken > 0)))
}

fn summary(report: &Report<'_>) -> String {
    let Report { seed, operations, tasks, declarations, longest_notice_ms, pool, counts, .. } = report;
    let notice = longest_notice_ms.map_or("notices not timed".to_owned(), |ms| format!("longest notice {ms:.1} ms"));
    let counts: Vec<_> = counts.iter().map(|(what, count)| format!("{count:>7}  {what}\n")).collect();
    let pool = pool.map_or_else(String::new, |it| {
        let ([size, peak], verdict) =
            ([it.size_bytes, it.peak_bytes].map(show_size), if it.is_passed() { "broken" } else { "kept" });
        format!("the pool's total was {verdict}: the programs had at most {peak} of {size}\n")
    });
    format!(
        "{}\n{pool}seed {seed}: {operations} operations, {tasks} tasks, {declarations} declarations, {notice}",
        counts.concat()
    )
}
