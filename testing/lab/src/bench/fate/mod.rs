//! `fatewire bench fate`, which kills a memory blade that thousands of processes map, and times their failure notices.

mod bystander;
mod clocks;
mod judge;
pub mod member;
mod report;
mod retry;
mod scenario;
mod scoreboard;

use anyhow::{Context, bail, ensure};
use clap::builder::RangedU64ValueParser;
use fatewire_cluster::cli::Global;
use fatewire_cluster::foreground;
use fatewire_cluster::{lock, process};
use fatewire_controller::Client;
use fatewire_net::now;
use judge::{Timeline, events, judge};
use report::{Figures, Report, milliseconds};
use rustix::process::{Signal, kill_process};
use scenario::{Members, Scenario};
use scoreboard::{Field, MEMBERS_MAX, Scoreboard};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, SystemTime};

/// How long any one step may go without progress.
const TIMEOUT: Duration = Duration::from_secs(30);

/// How long all the processes work before the blade is killed.
const STEADY: Duration = Duration::from_millis(500);

/// The most processes that may be starting at the same time.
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
        let mut scenario = Scenario::plan(config.clone(), rack, &client.status(&[rack], true)?, &args)?;
        let played = scenario.create_regions(&mut client).and_then(|()| play(&scenario, &mut client, args.at));
        let cleared = wait("the benchmark's regions to be deleted", || Ok(scenario.delete_regions(&mut client)));
        // The killed blade may still be exiting.
        if process::settled_holder(&config.folder, &scenario.victim.name, std::time::Instant::now())?.is_none() {
            foreground::restart(&config, &scenario.victim.name, TIMEOUT)?;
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

fn play(scenario: &Scenario, client: &mut Client, at: Option<SystemTime>) -> anyhow::Result<Figures> {
    let (scoreboard, file) = Scoreboard::create()?;
    let after = events(scenario, client, 0)?.last().map_or(0, |event| event.seq);
    let mut members = Members { scoreboard: &scoreboard, children: Vec::new() };
    for row in 0..scenario.members() {
        members.children.push(scenario.spawn(row, &file)?);
        row.checked_sub(STARTING_MAX).map_or(Ok(()), |earlier| await_ready(&mut members, earlier))?;
    }
    for row in 0..scenario.members() {
        await_ready(&mut members, row)?;
    }

    let (bystanders, done) = (scenario.open_bystanders()?, &AtomicBool::new(false));
    let (timeline, observations) = thread::scope(|scope| {
        let watch = |(page, task)| scope.spawn(move || bystander::watch(task, page, done));
        let threads: Vec<_> = (scenario::MEMBER_PAGES..).zip(&bystanders).map(watch).collect();
        let timeline = kill_blade(scenario, client, &mut members, at);
        done.store(true, SeqCst);
        (timeline, threads.into_iter().map(|thread| thread.join().expect("panics abort")).collect::<Vec<_>>())
    });
    let timeline = timeline?;

    let mut figures = judge(scenario, client, &scoreboard, &timeline, after)?;
    for seen in observations {
        let seen = match seen {
            Err(fatewire_client::Error::Failed(_)) if figures.extra > 0 => continue,
            other => other.context("a bystander had an error")?,
        };
        let stall = milliseconds(seen.longest_stall(timeline.killed, timeline.last_exit));
        figures.bystander_stall_ms = figures.bystander_stall_ms.max(stall);
        figures.wrong += seen.wrong;
    }
    Ok(figures)
}

fn await_ready(members: &mut Members<'_>, row: usize) -> anyhow::Result<()> {
    wait("the benchmark's processes to start", || {
        let ended = members.children[row].try_wait()?;
        ended.map_or(Ok(members.scoreboard.time(row, Field::Ready).is_some()), |status| {
            bail!("process {row} ended with {status}")
        })
    })
}

/// Lets the processes work for a while, kills the blade, and waits for them to exit.
fn kill_blade(
    scenario: &Scenario,
    client: &mut Client,
    members: &mut Members<'_>,
    at: Option<SystemTime>,
) -> anyhow::Result<Timeline> {
    let pid = lock::holder(&scenario.config.folder, &scenario.victim.name)?.context("the chosen blade has exited")?;
    let writes =
        || (0..scenario.writers).map(|row| members.scoreboard.word(row, Field::Writes).load(SeqCst)).sum::<u64>();
    let clocks = clocks::read(scenario, client, &[]);
    let steady = at.map_or(Ok(STEADY), |at| at.duration_since(SystemTime::now()));
    let (start, before) = (now(), writes());
    thread::sleep(steady.ok().context("the processes were not ready by the time of --at; name a later one")?);
    let writes_per_s = (writes() - before) * 1_000_000 / u64::try_from(now().since(start).as_micros())?.max(1);

    // The kill runs on a high-priority thread, so that it follows the clock reading immediately even on a busy machine.
    let kill = || {
        fatewire_sys::scheduling::run_urgently();
        let killed = now();
        kill_process(pid, Signal::KILL).map(|()| killed)
    };
    let killed = thread::scope(|scope| scope.spawn(kill).join().expect("panics abort"))?;
    // A timeout is not an error here: `judge` counts the processes that survived as missed.
    let _ = wait("the domain to exit", || {
        while members.children.last_mut().map(|child| child.try_wait()).transpose()?.flatten().is_some() {
            members.children.pop();
        }
        Ok(members.children.is_empty())
    });
    Ok(Timeline { killed, clocks, last_exit: now(), writes_per_s })
}

fn wait(what: &str, mut holds: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let start = now();
    while !holds()? {
        ensure!(now().since(start) < TIMEOUT, "waited {TIMEOUT:?} for {what}; see `fatewire status`");
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}
