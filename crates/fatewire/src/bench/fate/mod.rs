//! `fatewire bench fate`: the blade that dies with thousands of processes mapped to it.

mod board;
mod bystander;
pub mod member;
mod report;
mod scene;

use crate::cli::Global;
use crate::part::lock;
use crate::{launch, tasks};
use anyhow::{Context, bail, ensure};
use board::{Board, Field, MEMBERS_MAX};
use clap::builder::RangedU64ValueParser;
use fatewire_controller::Client;
use fatewire_net::now;
use fatewire_rack::query::{self, Event, EventKind, Query};
use fatewire_rack::status::PartHealth;
use fatewire_wire::Time;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::view::PartKind;
use report::{Figures, Report, milliseconds};
use rustix::process::{Signal, kill_process};
use scene::{Cast, Scene};
use std::collections::BTreeSet;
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
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    let config = global.config()?;
    let rack = config.rack(global.rack)?;
    let mut client = Client::new(&config, &config.authority()?.operator())?;
    let mut runs = Vec::new();
    for run in 1..=args.runs {
        let mut scene = Scene::plan(config.clone(), rack, &client.status(&[rack], true)?, &args)?;
        let played = scene.create_regions(&mut client).and_then(|()| play(&scene, &mut client));
        let cleared = wait("the scene's regions to be deleted", || Ok(scene.delete_regions(&mut client)));
        if lock::holder(&config.folder, &scene.victim.name)?.is_none() {
            launch::start::revive(&config, &scene.victim.name, PATIENCE)?;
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

/// The moments of one run.
struct Timeline {
    killed: Time,
    /// The wall clock at `killed`, in nanoseconds.
    killed_unix: u64,
    last_exit: Time,
    writes_per_s: u64,
}

fn play(scene: &Scene, client: &mut Client) -> anyhow::Result<Figures> {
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
        let timeline = strike(scene, &mut cast);
        done.store(true, SeqCst);
        (timeline, threads.into_iter().map(|thread| thread.join().expect("panics abort")).collect::<Vec<_>>())
    });
    let timeline = timeline?;

    let mut figures = judge(scene, &board, &timeline, &events(scene, client, after)?, last_signal(scene, client)?)?;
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
fn strike(scene: &Scene, cast: &mut Cast<'_>) -> anyhow::Result<Timeline> {
    let pid = lock::holder(&scene.config.folder, &scene.victim.name)?.context("the chosen blade has exited")?;
    let writes = || (0..scene.writers).map(|row| cast.board.word(row, Field::Writes).load(SeqCst)).sum::<u64>();
    let (start, before) = (now(), writes());
    thread::sleep(STEADY);
    let writes_per_s = (writes() - before) * 1_000_000 / u64::try_from(now().since(start).as_micros())?;

    // The two clocks are read together, and the kill follows at once, however busy the machine is.
    let kill = || {
        fatewire_net::run_urgently();
        let clocks = (now(), SystemTime::UNIX_EPOCH.elapsed());
        kill_process(pid, Signal::KILL).map(|()| clocks)
    };
    let (killed, unix) = thread::scope(|scope| scope.spawn(kill).join().expect("panics abort"))?;
    // Those that are still there after this have been missed.
    let _ = wait("the domain to exit", || {
        while cast.children.last_mut().map(|child| child.try_wait()).transpose()?.flatten().is_some() {
            cast.children.pop();
        }
        Ok(cast.children.is_empty())
    });
    Ok(Timeline { killed, killed_unix: unix?.as_nanos().try_into()?, last_exit: now(), writes_per_s })
}

/// When a processor blade of this host last heard that a program had had its signal.
fn last_signal(scene: &Scene, client: &mut Client) -> anyhow::Result<Time> {
    let (credentials, mut last) = (scene.config.authority()?.operator(), Time(0));
    let parts = if scene.programs > 0 { client.status(&[scene.rack], false)?.parts } else { Vec::new() };
    for part in parts.iter().filter(|part| part.kind == PartKind::Processor && part.host == scene.config.host) {
        if part.state == PartHealth::Live
            && let Answer::LastSignal(at) = tasks::Processor::dial(&credentials, part)?.ask(&Question::LastSignal)?
        {
            last = last.max(at);
        }
    }
    Ok(last)
}

/// Holds the members' own records, and the controller's declarations, against the scene.
fn judge(scene: &Scene, board: &Board, timeline: &Timeline, events: &[Event], signal: Time) -> anyhow::Result<Figures> {
    let declarations = || events.iter().filter(|event| event.event == EventKind::Declared);
    let death = declarations().find(|event| event.part.as_ref() == Some(&scene.victim.name));
    let death = death.context("the blade was killed and never declared dead; see `fatewire status`")?;
    ensure!(death.unix_ns >= timeline.killed_unix, "the controller's wall clock is behind this host's; set both");
    let declared = timeline.killed + Duration::from_nanos(death.unix_ns - timeline.killed_unix);

    let rows = || 0..scene.members();
    let mut strangers: BTreeSet<_> =
        declarations().flat_map(|event| event.tasks.iter().chain(&event.regions)).collect();
    let noticed = |row| row >= scene.writers || board.time(row, Field::Notice).is_some();
    let missed = rows().filter(|row| !(strangers.remove(&scene.member_name(*row)) && noticed(*row))).count()
        + scene.doomed_regions().iter().filter(|name| !strangers.remove(*name)).count();
    let notices = || rows().filter_map(|row| board.time(row, Field::Notice));
    let last_notice = notices().fold(signal, Time::max);
    Ok(Figures {
        missed,
        extra: strangers.len(),
        late_acks: rows().filter(|row| board.time(*row, Field::Alive) > Some(declared)).count(),
        kill_to_declared_ms: milliseconds(declared.since(timeline.killed)),
        declared_to_first_notice_ms: milliseconds(notices().min().unwrap_or(declared).since(declared)),
        declared_to_last_notice_ms: milliseconds(last_notice.since(declared)),
        kill_to_last_notice_ms: milliseconds(last_notice.since(timeline.killed)),
        kill_to_last_exit_ms: milliseconds(timeline.last_exit.since(timeline.killed)),
        writes_per_s: timeline.writes_per_s,
        ..Figures::default()
    })
}

fn events(scene: &Scene, client: &mut Client, after: u64) -> anyhow::Result<Vec<Event>> {
    match client.query(scene.rack, Query::Events { after })?.answer {
        query::Answer::Events(events) => Ok(events),
        other => bail!("the controller answered {other:?}"),
    }
}

fn wait(what: &str, mut holds: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let start = now();
    while !holds()? {
        ensure!(now().since(start) < PATIENCE, "waited {PATIENCE:?} for {what}; see `fatewire status`");
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}
