//! `fatewire bench pages`: checked page load from every processor blade.

mod client;
mod fixtures;
pub mod paging;
mod transport;

use anyhow::{Context, ensure};
use client::{Load, LoadClient, Stats};
use fatewire_check::online::{self, OnlineChecker};
use fatewire_client::{Options, Task};
use fatewire_cluster::cli::{FateArgs, Global};
use fatewire_cluster::units;
use fatewire_config::Config;
use fatewire_wire::PAGE_SIZE;
use fatewire_wire::page::SLOTS_PER_PORT;
use fixtures::{Closing, Export, Regions};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Duration;
use transport::{Library, Nbd, Transport};

/// The pages of each neighbour, and the operations that it offers in a second.
const NEIGHBOUR_PAGES: u64 = 256;
const NEIGHBOUR_RATE: u64 = 1000;

/// Checked page load on the running cluster, from every processor blade
///
/// Each client is a library task, or an NBD connection. The pages are written once, and then every read is checked: all of its bytes, and
/// that it is no older than a write that had been acknowledged. Exits non-zero on a wrong read or an error.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire bench pages
  fatewire bench pages --scattered --seconds 10
  fatewire bench pages --rate 2000000 --json
  fatewire bench pages --nbd --rate 500000
  fatewire bench pages --scattered --neighbours 32
  fatewire bench pages --clients 1 --depth 1 --size 64MiB")]
pub struct Args {
    /// How long to measure
    #[arg(long, value_name = "N", default_value = "5", value_parser = units::time)]
    seconds: Duration,
    /// How long the load runs before that, while links are dialled and threads find their cores
    #[arg(long, value_name = "TIME", default_value = "500ms", value_parser = units::time)]
    warm_up: Duration,
    /// All clients share one region that lies on every blade, in place of a private region each
    #[arg(long)]
    scattered: bool,
    /// Offer this many operations a second in all, and count latency from when each was due
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Half reads and half writes to any page alike, in place of 70% reads by Zipf 0.99
    #[arg(long)]
    uniform: bool,
    /// Write pages that compress to five eighths, in place of ones that do not compress
    #[arg(long)]
    compressible: bool,
    /// Go through NBD: one `fatewire export` serves a connection for each client
    #[arg(long)]
    nbd: bool,
    /// Also run N quiet tasks, each with 1,000 operations a second on a region of its own, and give their latency apart
    #[arg(long, value_name = "N", default_value_t = 0)]
    neighbours: u8,
    /// The memory under load, in all [default: 256MiB for each core, up to 8GiB]
    #[arg(long, value_parser = units::size)]
    size: Option<u64>,
    /// How many clients [default: one on each processor blade of this host]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    clients: Option<u16>,
    /// The most requests that a client has in flight
    #[arg(long, value_name = "N", default_value_t = 128, value_parser = clap::value_parser!(u64).range(1..=SLOTS_PER_PORT as u64))]
    depth: u64,
    #[command(flatten)]
    fate: FateArgs,
}

#[derive(serde::Serialize)]
struct Report {
    ops_per_s: u64,
    p50_us: f64,
    p99_us: f64,
    p999_us: f64,
    /// The longest that any one request took.
    longest_stall_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    neighbours: Option<Neighbours>,
    wrong: u64,
    errors: u64,
    clients: usize,
    bytes: u64,
}

/// The latency of the quiet tasks, measured from the time at which each request was due.
#[derive(serde::Serialize)]
struct Neighbours {
    p50_us: f64,
    p99_us: f64,
}

/// Runs the benchmark.
pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    ensure!(!args.seconds.is_zero(), "--seconds must be more than zero");
    fatewire_net::raise_descriptor_limit();
    let config = global.config()?;
    let rack = config.rack(global.rack)?;
    let processors: Vec<_> = config.local_processors(rack).map(|part| part.name.clone()).collect();
    ensure!(!processors.is_empty(), "this host has no processor blade in rack {rack}; choose another with --rack");
    let clients = args.clients.map_or(processors.len(), usize::from);
    ensure!(
        clients as u64 * args.depth <= online::IN_FLIGHT_MAX,
        "too many requests in flight; lower --clients or --depth"
    );
    let share = args.size.unwrap_or_else(|| default_size(&config)).div_ceil((clients * PAGE_SIZE) as u64);
    let bytes = share * (clients * PAGE_SIZE) as u64;
    ensure!(bytes <= host_memory(), "--size is more than this host's memory; choose a smaller one");

    // An interrupt ends the load early, so that the shared region is still deleted.
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let (class, share_bytes) = (args.fate.class.as_deref(), share * PAGE_SIZE as u64);
    let mut regions = Regions::new(global, &config, rack)?;
    if args.scattered {
        regions.add(class, bytes, true)?;
    } else if args.nbd {
        for _ in 0..clients {
            regions.add(class, share_bytes, false)?;
        }
    }
    let open = |count, private_bytes, maps: &[String]| {
        let (tenant, class, maps) = (global.tenant.clone(), class.map(Into::into), maps.to_vec());
        let options = Options { tenant, class, private_bytes, maps, ..Options::default() };
        let open = |on: &String| Task::open_in(&config, &Options { on: Some(on.clone()), ..options.clone() });
        processors.iter().cycle().take(count).map(|on| open(on).map(Closing)).collect::<Result<Vec<_>, _>>()
    };
    let ports = |tasks: &[Closing]| tasks.iter().map(|task| Library::new(&task.0)).collect::<anyhow::Result<Vec<_>>>();
    let neighbours = open(args.neighbours.into(), NEIGHBOUR_PAGES * PAGE_SIZE as u64, &[])?;
    let (stats, quiet, measured) = if args.nbd {
        let export = Export::start(&config, class, &regions)?;
        let transports = regions.names.iter().cycle().take(clients).map(|name| export.connect(name).and_then(Nbd::new));
        drive(transports.collect::<Result<_, _>>()?, ports(&neighbours)?, share, &args, &stop)?
    } else {
        let tasks = open(clients, if args.scattered { 0 } else { share_bytes }, &regions.names)?;
        drive(ports(&tasks)?, ports(&neighbours)?, share, &args, &stop)?
    };
    let micros = |stats: &Stats, quantile| stats.latencies.value_at_quantile(quantile) as f64 / 1e3;
    let report = Report {
        ops_per_s: u64::try_from(u128::from(stats.in_time) * 1_000_000_000 / measured.as_nanos().max(1))?,
        p50_us: micros(&stats, 0.5),
        p99_us: micros(&stats, 0.99),
        p999_us: micros(&stats, 0.999),
        longest_stall_ms: stats.latencies.max() as f64 / 1e6,
        neighbours: (args.neighbours > 0)
            .then(|| Neighbours { p50_us: micros(&quiet, 0.5), p99_us: micros(&quiet, 0.99) }),
        wrong: stats.wrong + quiet.wrong,
        errors: stats.errors + quiet.errors,
        clients,
        bytes,
    };
    global.print(&report, || describe(&report))?;
    if let Some(problem) = stats.first_problem.or(quiet.first_problem) {
        fatewire_cluster::cli::complain(&problem);
    }
    Ok(if report.wrong + report.errors == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Fills the pages and runs the load, with a thread for each client.
/// Returns what happened to the load and to its neighbours, and over how long.
fn drive(
    transports: Vec<impl Transport>,
    neighbours: Vec<Library>,
    share: u64,
    args: &Args,
    stop: &AtomicBool,
) -> anyhow::Result<(Stats, Stats, Duration)> {
    let (count, depth) = (transports.len() as u64, usize::try_from(args.depth)?);
    let marks = if args.compressible { fatewire_check::stamp::PACKABLE } else { 0 };
    let quiet_count = neighbours.len() as u64;
    let checker = &OnlineChecker::new(share * count + NEIGHBOUR_PAGES * quiet_count);
    let busy = (0..).zip(transports).map(|(index, transport)| {
        let own = index * share..(index + 1) * share;
        let places = if args.scattered { 0..count * share } else { own.clone() };
        (index, own, LoadClient { transport, checker, places, depth, marks, stop })
    });
    let quiet = (0..).zip(neighbours).map(|(index, transport)| {
        let first = count * share + index * NEIGHBOUR_PAGES;
        (index, LoadClient { transport, checker, places: first..first + NEIGHBOUR_PAGES, depth, marks, stop })
    });
    let (mut busy, mut quiet): (Vec<_>, Vec<_>) = (busy.collect(), quiet.collect());
    let filled = on_threads(&mut busy, |(_, own, client)| client.fill(own.clone()))?;
    let filled = filled.merge(on_threads(&mut quiet, |(_, client)| client.fill(client.places.clone()))?);
    ensure!(filled.errors == 0, "cannot fill the pages: {}", filled.first_problem.unwrap_or_default());

    eprintln!("measuring for {:?}, after {:?} of warm-up", args.seconds, args.warm_up);
    let begin = fatewire_net::now();
    let load = Load { uniform: args.uniform, start: begin + args.warm_up, end: begin + args.warm_up + args.seconds };
    // The clients' schedules are interleaved, so that the total rate is steady.
    let pace = |rate, next, step| client::Schedule { begin, rate, next, step };
    thread::scope(|scope| {
        let quiet_pace = |index| Some(pace(NEIGHBOUR_RATE * quiet_count, index, quiet_count));
        let (quiet, load) = (&mut quiet, &load);
        let quiet = scope.spawn(move || on_threads(quiet, |(index, client)| client.load(load, quiet_pace(*index))));
        let busy_pace = |index| args.rate.map(|rate| pace(rate.into(), index, count));
        let stats = on_threads(&mut busy, |(index, _, client)| client.load(load, busy_pace(*index)))?;
        let measured = fatewire_net::now().min(load.end).since(load.start);
        Ok((stats, quiet.join().expect("a panic aborts")?, measured))
    })
}

fn on_threads<T: Send>(items: &mut [T], work: impl Fn(&mut T) -> Stats + Sync) -> anyhow::Result<Stats> {
    thread::scope(|scope| {
        let spawn = |item| thread::Builder::new().name("bench".into()).spawn_scoped(scope, || work(item));
        let threads = items.iter_mut().map(spawn).collect::<Result<Vec<_>, _>>().context("cannot start a client")?;
        Ok(threads.into_iter().map(|thread| thread.join().expect("a panic aborts")).fold(Stats::new(), Stats::merge))
    })
}

fn host_memory() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram * u64::from(system.mem_unit)
}

/// Returns the default size of the load. With two copies, it takes at most a quarter of the host's memory.
fn default_size(config: &Config) -> u64 {
    (config.cores.len() as u64 * (256 << 20)).min(8 << 30).min(host_memory() / 8)
}

fn describe(report: &Report) -> String {
    let Report { ops_per_s, p50_us, p99_us, p999_us, longest_stall_ms, neighbours, wrong, errors, clients, bytes } =
        report;
    let neighbours =
        neighbours.as_ref().map(|it| format!("neighbours: p50 {:.0} µs, p99 {:.0} µs\n", it.p50_us, it.p99_us));
    format!(
        "{ops_per_s} operations a second, from {clients} clients on {}\n\
         latency: p50 {p50_us:.0} µs, p99 {p99_us:.0} µs, p99.9 {p999_us:.0} µs, longest {longest_stall_ms:.1} ms\n\
         {}{wrong} wrong, {errors} errors",
        units::show_size(*bytes),
        neighbours.unwrap_or_default()
    )
}
