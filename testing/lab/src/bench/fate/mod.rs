//! `fatewire bench fate`: the blade that dies with thousands of processes mapped to it.

mod board;
mod bystander;
mod clocks;
mod judge;
pub mod member;
mod persist;
mod report;
mod scene;

use anyhow::{Context, bail, ensure};
use board::{Board, Field, MEMBERS_MAX};
use clap::builder::RangedU64ValueParser;
use fatewire_cluster::cli::Global;
use fatewire_cluster::foreground;
use fatewire_cluster::lock;
use fatewire_controller::Client;
use fatewire_net::now;
use judge::{Timeline, events, judge};
use report::{Figures, Report, milliseconds};
use rustix::process::{Signal, kill_process};
use scene::{Cast, Scene};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, SystemTime};

/// How long any one step may go without progress.
const PATIENCE: Duration = Duration::from_secs(30);

/// How long the whole cast works before the blade dies.
const STEADY: Duration = Duration::from_millis(500);

/// Members that may be starting at once.
const STARTING_MAX: usize = 128;

/// Kill a memory blade that thousands of processes map, and time their notices
///
/// Taint spreads over three more hops, writes are in flight, and another tenant works beside them. The blade is
/// started again afterwards. The exit status is 1 unless exactly the domain died.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire bench fate
  fatewire bench fate --tasks 3000 --runs 100 --json
  fatewire bench fate --tasks 3000 --programs")]
pub struct Args {
    /// The processes that map the blade
    #[arg(long, value_name = "N", default_value_t = 3000)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MEMBERS_MAX as u64 * 3 / 4))]
    tasks: usize,
    /// Make them programs under `fatewire run`, with a tenth as many library tasks beside them for writes and taint
    #[arg(long)]
    programs: bool,
    /// Their writes a second, all together
    #[arg(long, value_name = "N", default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// How many times to do it
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Kill the blade at this time, such as 2030-01-31T12:00:00Z, so that several racks can fail together
    #[arg(long, value_name = "TIME", conflicts_with = "runs", value_parser = humantime::parse_rfc3339)]
    at: Option<SystemTime>,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    let config = global.config()?;
    let rack = config.rack(global.rack)?;
    let mut client = Client::new(&config, &config.authority()?.operator())?;
    let mut runs = Vec::new();
    for run in 1..=args.runs {
        let mut scene = Scene::plan(config.clone(), rack, &client.status(&[rack], true)?, &args)?;
        let played = scene.create_regions(&mut client).and_then(|()| play(&scene, &mut client, args.at));
        let cleared = wait("the scene's regions to be deleted", || Ok(scene.delete_regions(&mut client)));
        if lock::holder(&config.folder, &scene.victim.name)?.is_none() {
            foreground::revive(&config, &scene.victim.name, PATIENCE)?;
        }
        let figures = played?;
        cleared?;
        if args.runs > 1 && !global.json {
            eprintln!("run {run}: {} ms from the kill to the last notice", figures.kill_to_last_notice_ms);
        }
        runs.push(figures);
    }
    let report = Report::new(args.tasks, runs);
    global.print(&report, || report.text())?;
    Ok(if report.is_exact() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn play(scene: &Scene, client: &mut Client, at: Option<SystemTime>) -> anyhow::Result<Figures> {
    let (board, file) = Board::create()?;
    let after = events(scene, client, 0)?.last().map_or(0, |event| event.seq);
    let mut cast = Cast { board: &board, children: Vec::new() };
    for row in 0..scene.members() {
        cast.children.push(scene.spawn(row, &file)?);
        row.checked_sub(STARTING_MAX).map_or(Ok(()), |earlier| await_ready(&mut cast, earlier))?;
    }
    (0..scene.members()).try_for_each(|row| await_ready(&mut cast, row))?;

    let (bystanders, done) = (scene.open_bystanders()?, &AtomicBool::new(false));
    let (timeline, witnesses) = thread::scope(|scope| {
        let watch = |(page, task)| scope.spawn(move || bystander::watch(task, page, done));
        let threads: Vec<_> = (scene::MEMBER_PAGES..).zip(&bystanders).map(watch).collect();
        let timeline = strike(scene, client, &mut cast, at);
        done.store(true, SeqCst);
        (timeline, threads.into_iter().map(|thread| thread.join().expect("panics abort")).collect::<Vec<_>>())
    });
    let timeline = timeline?;

    let mut figures = judge(scene, client, &board, &timeline, after)?;
    for witness in witnesses {
        let witness = match witness {
            Err(fatewire_client::Error::Failed(_)) if figures.extra > 0 => continue,
            other => other.context("a bystander had an error")?,
        };
        let stall = milliseconds(witness.longest_stall(timeline.killed, timeline.last_exit));
        figures.bystander_stall_ms = figures.bystander_stall_ms.max(stall);
        figures.wrong += witness.wrong;
    }
    Ok(figures)
}

fn await_ready(cast: &mut Cast<'_>, row: usize) -> anyhow::Result<()> {
    wait("the scene's processes to start", || {
        let ended = cast.children[row].try_wait()?;
        ended.map_or(Ok(cast.board.time(row, Field::Ready).is_some()), |status| {
            bail!("process {row} ended with {status}")
        })
    })
}

/// Lets the cast work, kills the blade, and waits for the cast to go.
fn strike(scene: &Scene, client: &mut Client, cast: &mut Cast<'_>, at: Option<SystemTime>) -> anyhow::Result<Timeline> {
    let pid = lock::holder(&scene.config.folder, &scene.victim.name)?.context("the chosen blade has exited")?;
    let writes = || (0..scene.writers).map(|row| cast.board.word(row, Field::Writes).load(SeqCst)).sum::<u64>();
    let clocks = clocks::read(scene, client, &[]);
    let steady = at.map_or(Ok(STEADY), |at| at.duration_since(SystemTime::now()));
    let (start, before) = (now(), writes());
    thread::sleep(steady.ok().context("the scene was not ready by the time of --at; name a later one")?);
    let writes_per_s = (writes() - before) * 1_000_000 / u64::try_from(now().since(start).as_micros())?.max(1);

    // The kill follows the reading of the clock at once, however busy the machine is.
    let kill = || {
        fatewire_sys::scheduling::run_urgently();
        let killed = now();
        kill_process(pid, Signal::KILL).map(|()| killed)
    };
    let killed = thread::scope(|scope| scope.spawn(kill).join().expect("panics abort"))?;
    // Those that are still there after this have been missed.
    let _ = wait("the domain to exit", || {
        while cast.children.last_mut().map(|child| child.try_wait()).transpose()?.flatten().is_some() {
            cast.children.pop();
        }
        Ok(cast.children.is_empty())
    });
    Ok(Timeline { killed, clocks, last_exit: now(), writes_per_s })
}

fn wait(what: &str, mut holds: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let start = now();
    while !holds()? {
        ensure!(now().since(start) < PATIENCE, "waited {PATIENCE:?} for {what}; see `fatewire status`");
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}
