//! `fatewire bench pages`: checked page load from every processor blade.

mod client;
mod ledger;

use crate::cli::{FateArgs, Global};
use crate::units;
use anyhow::{Context, ensure};
use client::{Client, Load, Tally};
use fatewire_client::{Options, Task};
use fatewire_config::Config;
use fatewire_wire::command::{Command, NewRegion, RegionName};
use fatewire_wire::page::SLOTS_PER_PORT;
use fatewire_wire::{PAGE_SIZE, RackId};
use ledger::Ledger;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Duration;

/// Checked page load on the running cluster, from every processor blade
///
/// Each client is a library task. The pages are written once, and then every read is checked: all of its bytes, and
/// that it is no older than a write that had been acknowledged. Exits non-zero on a wrong read or an error.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire bench pages
  fatewire bench pages --scattered --seconds 10
  fatewire bench pages --rate 2000000 --json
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
    wrong: u64,
    errors: u64,
    clients: usize,
    bytes: u64,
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
        clients as u64 * args.depth <= ledger::IN_FLIGHT_MAX,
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
    let shared = args.scattered.then(|| SharedRegion::create(global, &config, rack, &args, bytes)).transpose()?;
    let options = Options {
        tenant: global.tenant.clone(),
        class: args.fate.class.clone(),
        private_bytes: if args.scattered { 0 } else { share * PAGE_SIZE as u64 },
        maps: shared.iter().map(|region| region.name.name.clone()).collect(),
        ..Options::default()
    };
    let open = |on: &String| Task::open_in(&config, &Options { on: Some(on.clone()), ..options.clone() }).map(Closing);
    let tasks = processors.iter().cycle().take(clients).map(open).collect::<Result<Vec<_>, _>>()?;

    let (tally, measured) = drive(&tasks, share, &args, &stop)?;
    let micros = |quantile| tally.latencies.value_at_quantile(quantile) as f64 / 1e3;
    let report = Report {
        ops_per_s: u64::try_from(u128::from(tally.in_time) * 1_000_000_000 / measured.as_nanos().max(1))?,
        p50_us: micros(0.5),
        p99_us: micros(0.99),
        p999_us: micros(0.999),
        longest_stall_ms: tally.latencies.max() as f64 / 1e6,
        wrong: tally.wrong,
        errors: tally.errors,
        clients,
        bytes,
    };
    global.print(&report, || describe(&report))?;
    tally.first_trouble.inspect(|trouble| crate::cli::complain(trouble));
    Ok(if report.wrong + report.errors == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Fills the pages and runs the load, with a thread for each task. Returns what happened, and over how long.
fn drive(tasks: &[Closing], share: u64, args: &Args, stop: &AtomicBool) -> anyhow::Result<(Tally, Duration)> {
    let count = tasks.len() as u64;
    let ledger = Ledger::new(share * count);
    let mut clients = Vec::new();
    for (index, Closing(task)) in (0..).zip(tasks) {
        let own = index * share..(index + 1) * share;
        let places = if args.scattered { 0..count * share } else { own.clone() };
        clients.push((index, own, Client::new(task, &ledger, places, args.depth, stop)?));
    }
    let filled = on_threads(&mut clients, |(_, own, client)| client.fill(own.clone()))?;
    ensure!(filled.errors == 0, "cannot fill the pages: {}", filled.first_trouble.unwrap_or_default());

    eprintln!("measuring for {:?}, after {:?} of warm-up", args.seconds, args.warm_up);
    let begin = fatewire_net::now();
    let (start, end) = (begin + args.warm_up, begin + args.warm_up + args.seconds);
    let tally = on_threads(&mut clients, |(index, _, client)| {
        // Clients take turns, so that the offered load is even.
        let pace = args.rate.map(|rate| client::Pace { begin, rate: rate.into(), next: *index, step: count });
        client.load(&Load { uniform: args.uniform, start, end }, pace)
    })?;
    Ok((tally, fatewire_net::now().min(end).since(start)))
}

fn on_threads<T: Send>(items: &mut [T], work: impl Fn(&mut T) -> Tally + Sync) -> anyhow::Result<Tally> {
    thread::scope(|scope| {
        let spawn = |item| thread::Builder::new().name("bench".into()).spawn_scoped(scope, || work(item));
        let threads = items.iter_mut().map(spawn).collect::<Result<Vec<_>, _>>().context("cannot start a client")?;
        Ok(threads.into_iter().map(|thread| thread.join().expect("a panic aborts")).fold(Tally::new(), Tally::merge))
    })
}

fn host_memory() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram * u64::from(system.mem_unit)
}

/// Two copies of it take at most a quarter of the host's memory.
fn default_size(config: &Config) -> u64 {
    (config.cores.len() as u64 * (256 << 20)).min(8 << 30).min(host_memory() / 8)
}

fn describe(report: &Report) -> String {
    let Report { ops_per_s, p50_us, p99_us, p999_us, longest_stall_ms, wrong, errors, clients, bytes } = report;
    format!(
        "{ops_per_s} operations a second, from {clients} clients on {}\n\
         latency: p50 {p50_us:.0} µs, p99 {p99_us:.0} µs, p99.9 {p999_us:.0} µs, longest {longest_stall_ms:.1} ms\n\
         {wrong} wrong, {errors} errors",
        units::show_size(*bytes)
    )
}

/// A task that ends cleanly however the benchmark does.
struct Closing(Task);

impl Drop for Closing {
    fn drop(&mut self) {
        // A task that failed has been counted among the errors.
        let _ = self.0.close(0);
    }
}

/// The region of a scattered run, which is deleted afterwards.
struct SharedRegion {
    controller: fatewire_controller::Client,
    rack: RackId,
    name: RegionName,
}

impl SharedRegion {
    fn create(global: &Global, config: &Config, rack: RackId, args: &Args, bytes: u64) -> anyhow::Result<Self> {
        let (tenant, credentials) = config.tenant(global.tenant.as_deref())?;
        let mut controller = fatewire_controller::Client::new(config, &credentials)?;
        let name = RegionName { tenant, name: format!("bench-pages-{:08x}", rand::random::<u32>()) };
        let class = args.fate.class.clone();
        let region = NewRegion { name: name.clone(), class, bytes, durable: false, on: Vec::new(), spread: true };
        controller.propose(rack, Command::Create(region))?;
        Ok(Self { controller, rack, name })
    }
}

impl Drop for SharedRegion {
    fn drop(&mut self) {
        let delete = Command::Delete { name: self.name.clone(), durable: false };
        if let Err(refusal) = self.controller.propose(self.rack, delete) {
            crate::cli::complain(&format!("{refusal}; use `fatewire region delete {}` later", self.name.name));
        }
    }
}
