//! `fatewire up`, which creates, restarts or grows a cluster.

use super::loopback::{self, Counts};
use super::topology::Topology;
use super::{bundle, twin};
use crate::cli::{self, Global};
use crate::operate::{Session, pool};
use anyhow::bail;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use fatewire_cluster::process::{self, Children, by_pid, idle};
use fatewire_cluster::{catch_interrupts, foreground, lock, ready, stop};
use fatewire_config::{Config, Folder, Home, Links, ONLY_HOST, Part};
use fatewire_control_state::status::{PartHealth, RackStatus};
use fatewire_controller::Client;
use fatewire_wire::command::Command;
use fatewire_wire::view::PartKind;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// How long `up` waits for the other hosts of a topology. They may be started later, so after this time it reports that
/// the cluster is not serving yet, and leaves the parts running.
const OTHER_HOSTS_TIMEOUT: Duration = Duration::from_secs(15);
/// Once a part has exited during startup, `up` waits only this much longer for the cluster to serve without it.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Start a cluster, bring a stopped one back, or add parts to one
///
/// Each part is a process of its own. Counts are per rack; in a used folder, greater counts add parts and racks,
/// and with --rack they apply to that rack alone.
#[derive(Default, clap::Args)]
#[command(after_help = "Examples:
  fatewire up --detach
  fatewire up --processors 32 --memory 16 --storage 8
  fatewire up --memory 6 --detach                        # add blades to a running cluster
  fatewire up --topology topology.toml --host a")]
pub struct Args {
    #[command(flatten)]
    pub counts: Counts,
    /// What carries pages between this host's parts that start from now on [default: as last time, or shared]
    #[arg(long, value_name = "KIND", value_parser = PossibleValuesParser::new(["sockets", "shared"]).map(link_kind))]
    links: Option<Links>,
    /// The requests a second on a pipeline that make other regions move away [default: 20000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000_000))]
    busy_rate: Option<u64>,
    /// What the caps on each processor blade may add up to, from its next start; with `host`, each cap need only fit
    /// in this host's memory [default: as last time, or host]
    #[arg(long, value_name = "SIZE", conflicts_with = "topology", value_parser = super::local_capacity)]
    local_capacity: Option<u64>,
    /// The local memory that this host's tasks may have together; with `host`, what it can spare [default: as last time, or
    /// host]
    #[arg(long, value_name = "SIZE", value_parser = super::local_capacity)]
    local_pool: Option<u64>,
    /// Return once the cluster serves, and leave it running
    #[arg(long)]
    detach: bool,
    /// In the foreground, start a part again when its process has exited, as a service would
    #[arg(long, conflicts_with = "detach")]
    respawn: bool,
    /// With --detach, fail unless the cluster serves within this time [default: 60s; with --topology, other hosts may come later]
    #[arg(long, value_name = "TIME", value_parser = crate::units::time)]
    wait: Option<Duration>,
    /// Start this host's share of the cluster that FILE describes
    #[arg(long, value_name = "FILE", requires = "host")]
    topology: Option<PathBuf>,
    /// This host's name in the topology
    #[arg(long, value_name = "NAME", requires = "topology")]
    host: Option<String>,
    /// This host's bundle from `fatewire credentials` [default: credentials/NAME beside the topology]
    #[arg(long, value_name = "FILE", requires = "topology")]
    bundle: Option<PathBuf>,
}

fn link_kind(name: String) -> Links {
    if name == "shared" { Links::Shared } else { Links::Sockets }
}

/// What `up --json` prints.
#[derive(serde::Serialize)]
struct Summary<'a> {
    dir: std::borrow::Cow<'a, str>,
    serving: bool,
    started: Vec<&'a str>,
    failed: Vec<String>,
    web: Option<String>,
}

/// The result of [`bring_up`].
pub struct Launched {
    /// The cluster's configuration.
    pub config: Config,
    children: Children,
    /// Why the cluster does not serve yet.
    unmet: ready::Unmet,
    /// The parts that exited as they started.
    exited: Vec<String>,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let interrupted = catch_interrupts()?;
    let Launched { config, mut children, unmet, exited } = bring_up(global, &args, &interrupted)?;
    let web = config.local().find_map(|part| part.http).map(|address| format!("http://{address}/"));
    children.retain(|_, name| !exited.contains(name));
    let started = children.values().map(String::as_str).collect();
    let summary =
        Summary { dir: config.folder.root().to_string_lossy(), serving: unmet.is_none(), started, failed: exited, web };
    global.print(&summary, || {
        let state = unmet.map_or("serving".to_owned(), |unmet| format!("not serving yet: {unmet}"));
        let web = summary
            .web
            .as_ref()
            .map(|url| format!("web page  {url} (sign in with `fatewire page`)\n"))
            .unwrap_or_default();
        let stop = if args.detach { "`fatewire down`" } else { "Ctrl-C" };
        format!("{}: {state}\nfolder    {}\n{web}stop with {stop}", shape(&config), summary.dir)
    })?;
    if args.detach { Ok(()) } else { foreground::supervise(&config.folder, children, args.respawn, &interrupted) }
}

/// Starts this host's parts that are not running, and waits for them to join. If a part of a new cluster fails to
/// start, the others are stopped again.
pub fn bring_up(global: &Global, args: &Args, interrupted: &AtomicBool) -> anyhow::Result<Launched> {
    let folder = Folder::at(&global.dir)?;
    // The arguments are validated before the folder is created, so that a mistake leaves nothing behind.
    describe(global, args, &folder)?;
    folder.create()?;
    let folder_lock = super::lock_folder(&folder)?;
    let mut config = describe(global, args, &folder)?;
    config.links = args.links.unwrap_or(config.links);
    config.busy_rate = args.busy_rate.unwrap_or(config.busy_rate);
    config.local_pool = args.local_pool.or(config.local_pool).filter(|bytes| *bytes > 0);
    if args.topology.is_none() {
        let is_own_processor = |part: &Part| part.kind == PartKind::Processor && part.host == config.host;
        let usual = config.parts.iter().find(|part| is_own_processor(part)).map_or(0, |first| first.capacity);
        for processor in config.parts.iter_mut().filter(|part| is_own_processor(part)) {
            processor.capacity = args.local_capacity.unwrap_or(usual);
        }
    }
    let (idle, fresh) = (idle(&config)?, !folder.description().exists());
    let alone = config.local().count() == config.parts.len();
    let running = idle.len() < config.local().count();
    if !running {
        config.cores = fatewire_config::allowed_cores();
    }
    // A topology may have a host of that name too. Its copies then share any `data_dir`, and cannot be separated.
    let is_in_folder = config.is_standalone() && config.parts.iter().all(|part| part.data_dir.is_none());
    let movable = !running && is_in_folder && args.topology.is_none();
    let _reserved = movable.then(|| loopback::place_controllers(&mut config)).transpose()?;
    if !movable && !running {
        check_original_stopped(&config)?;
        twin::check_old_address(&config)?;
    }
    if movable && config.is_copy() && twin::has_original(&config) {
        twin::check_own_data(&config)?;
        twin::separate(&folder)?;
    }
    if !running {
        fatewire_cluster::twin::check_none_runs(&config)?;
    }
    config.home = Some(Home::of(&folder)?);
    let usual = args.topology.as_deref().map(|file| bundle::beside(file).join(&config.host));
    bundle::install(&config, args.bundle.as_deref(), usual.as_deref(), running)?;
    let has_pool = config.local().any(|part| part.kind == PartKind::Processor && !idle.contains(&part.name));
    // New processor blades change each rack's part of the pool too.
    let differs = |old: Config| old.racks().into_iter().any(|rack| old.pool_of(rack) != config.pool_of(rack));
    if has_pool && Config::load(folder.root()).is_ok_and(differs) {
        pool::resize(&mut Session::open_as_operator(global)?, &config)?;
    }
    // An unchanged description is not written again, so that a full disk does not keep the parts from starting.
    if Config::load(folder.root()).ok().as_ref() != Some(&config) {
        config.save()?;
    }
    stop::clear_marker(&folder)?;
    twin::remove_services(&config, &idle, args.wait.unwrap_or(ready::TIMEOUT))?;

    let mut parts = super::local_parts(&config, &idle)?;
    parts.sort_by_key(|part| std::cmp::Reverse(part.kind));
    let spawned = process::spawn_all(&config, &parts);
    drop(folder_lock);
    let timeout = args.wait.unwrap_or(if alone { ready::TIMEOUT } else { OTHER_HOSTS_TIMEOUT });
    let waited =
        spawned.and_then(|spawned| Ok((by_pid(spawned), await_service(&config, parts, timeout, interrupted)?)));
    // Parts that have joined others may hold data already, so they are stopped only along with all the rest.
    let (children, (unmet, exited)) = match waited {
        Err(error) if args.detach && (running || !alone) => {
            bail!("{error:#}; the parts that have started keep running")
        }
        Err(error) if running && !interrupted.load(Ordering::Relaxed) => return Err(error),
        waited => waited.inspect_err(|_| drop(stop::stop_everything(&folder)))?,
    };

    let why = |name: &String| format!("{name} stopped: {}", process::exit_reason(&folder, name));
    let trouble = exited.first().map(why).or(unmet.clone());
    if let Some(trouble) = trouble.filter(|_| fresh && (alone || !exited.is_empty())) {
        stop::stop_in_order(&folder, &idle, None, || Ok(()))?;
        bail!("the cluster did not start: {trouble}");
    }
    // An existing cluster has data to serve, so the parts that did start keep running while the operator repairs the
    // others.
    for name in exited.iter() {
        cli::complain(&why(name));
    }
    if let Some(unmet) = unmet.as_ref().filter(|_| args.detach && (alone || args.wait.is_some())) {
        bail!("the cluster does not serve: {unmet}; its parts keep trying until `fatewire down`");
    }
    Ok(Launched { config, children, unmet, exited })
}

/// A copy that has a topology's addresses takes the place of its original, which must not be running.
fn check_original_stopped(config: &Config) -> anyhow::Result<()> {
    let Some(original) = config.home.as_ref().filter(|_| config.is_copy()).and_then(Home::find) else { return Ok(()) };
    for name in lock::names(&original)? {
        if lock::holder(&original, &name)?.is_some() {
            bail!("this folder is a copy of {:?}, where {name} runs; `fatewire down` there first", original.root());
        }
    }
    Ok(())
}

/// Waits until each `started` part has joined or exited, and this host's racks are serving. Returns the condition that
/// is still unmet, if any, and the names of the parts that exited.
fn await_service(
    config: &Config,
    mut started: Vec<&Part>,
    timeout: Duration,
    interrupted: &AtomicBool,
) -> anyhow::Result<(ready::Unmet, Vec<String>)> {
    let (mut exited, mut first_exit, mut unmet) = (Vec::new(), None, None);
    ready::wait(timeout, || {
        anyhow::ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        let idle = idle(config)?;
        exited.extend(started.extract_if(.., |part| idle.contains(&part.name)).map(|part| part.name.clone()));
        // An error here means that a part has just exited. The next poll removes that part from `started`.
        // This is tried again at the next poll.
        drop(give_up_exited(config, &exited));
        let mut is_sealed = false;
        let seen = ready::joined_and(config, &started, |status| {
            ready::racks_serve(status, config.local()).or_else(|| {
                let is_local = |it: &&RackStatus| config.local().any(|part| part.rack == it.rack);
                let held =
                    status.racks.iter().filter(is_local).filter(|it| it.held.is_some()).min_by_key(|it| it.sealed)?;
                is_sealed = held.sealed;
                held.held.clone()
            })
        });
        unmet = seen.unwrap_or_else(|error| Some(error.to_string()));
        let hopeless = !exited.is_empty() && first_exit.get_or_insert_with(Instant::now).elapsed() > EXIT_TIMEOUT;
        Ok(unmet.clone().filter(|_| !hopeless && !is_sealed))
    })?;
    Ok((unmet, exited))
}

/// Has the roll call go on without the blades that `exited` as they started. Their knowledge has certainly gone, unless it is on a disk.
fn give_up_exited(config: &Config, exited: &[String]) -> anyhow::Result<()> {
    let is_volatile = |part: &&Part| matches!(part.kind, PartKind::Processor | PartKind::Memory);
    for part in config.local().filter(|part| exited.contains(&part.name)).filter(is_volatile) {
        let mut client = Client::new(config, &config.caller(None)?)?;
        let status = client.status(&[part.rack], false)?;
        let row = status.parts.iter().find(|it| it.name == part.name && it.state != PartHealth::Dead);
        if let Some(row) = row.filter(|_| status.racks.iter().any(|it| it.held.is_some())) {
            client.propose(part.rack, Command::DeclareDead { part: part.name.clone(), epoch: row.epoch })?;
        }
    }
    Ok(())
}

/// Computes the configuration that results from applying the arguments to the one in the folder, if there is one.
fn describe(global: &Global, args: &Args, folder: &Folder) -> anyhow::Result<Config> {
    let old = match Config::load(folder.root()) {
        Err(fatewire_config::Error::NoCluster(_)) => None,
        other => Some(other?),
    };
    if old.is_none() {
        folder.check_unused()?;
    }
    let mut config = match (&args.topology, &args.host, old) {
        (Some(file), Some(host), old) => {
            let config = Topology::read(file)?.config(folder.clone(), host, old.as_ref())?;
            let Config { home, cores, links, busy_rate, .. } = old.unwrap_or_else(|| config.clone());
            return Ok(Config { home, cores, links, busy_rate, ..config });
        }
        (_, _, Some(old)) if !old.is_standalone() && args.counts == Counts::default() => return Ok(old),
        (_, _, Some(old)) if !old.is_standalone() => bail!("change this cluster's shape in its topology file"),
        (_, _, old) => old.unwrap_or_else(|| Config::new(folder.clone(), ONLY_HOST)),
    };
    args.counts.grow(&mut config, global.rack)?;
    Ok(config)
}

/// Describes the cluster's size in words.
pub fn shape(config: &Config) -> String {
    let count = |kind| config.of_kind(kind).filter(|part| !part.is_on_disk).count();
    let on_disk = config.parts.iter().filter(|part| part.is_on_disk).count();
    let some = |count, one: &str, ending| format!("{count} {one}{}", if count == 1 { "" } else { ending });
    format!(
        "{} of {} processor, {} memory{} and {} storage blades{}, with {} and {}",
        some(config.racks().len(), "rack", "s"),
        count(PartKind::Processor),
        count(PartKind::Memory),
        if on_disk > 0 { format!(", {on_disk} disk-memory") } else { String::new() },
        count(PartKind::Storage),
        if config.racks().len() > 1 { " in all" } else { "" },
        some(count(PartKind::Switch), "switch", "es"),
        some(count(PartKind::Controller), "controller", "s"),
    )
}
