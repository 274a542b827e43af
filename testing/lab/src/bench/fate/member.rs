//! The code of one member process of `bench fate`.

use super::retry::retry;
use super::scenario::{MEMBER_PAGES, TAINTED};
use super::scoreboard::{Field, Scoreboard};
use anyhow::{Context, bail};
use fatewire_client::pipelined::{Op, now};
use fatewire_client::{Error, Event, Options, PAGE_SIZE, Task};
use fatewire_cluster::cli::Global;
use fatewire_wire::Time;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// How often a member checks that the benchmark is still running.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// How often a program stamps the scoreboard to show that it is running.
const PROGRAM_INTERVAL: Duration = Duration::from_millis(100);

/// One process of `bench fate`
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// Its row on the scoreboard, which is its stdin
    row: usize,
    /// Its task's name. With none it is a plain program, for `fatewire run`
    name: Option<String>,
    /// The region on the doomed blade, the region that it reads, and the region that it writes
    #[arg(num_args = 3)]
    regions: Vec<String>,
    /// The time between its writes, in microseconds
    #[arg(long, default_value_t = 0)]
    interval: u64,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let scoreboard = Scoreboard::open(std::io::stdin()).context("only `fatewire bench fate` starts this")?;
    let Some(name) = &args.name else {
        scoreboard.stamp(args.row, Field::Ready, now());
        while !scoreboard.is_over() {
            scoreboard.stamp(args.row, Field::Alive, now());
            std::thread::sleep(PROGRAM_INTERVAL);
        }
        return Ok(());
    };
    let mut maps = args.regions.clone();
    maps.dedup();
    let (name, class, tenant) = (Some(name.clone()), Some(TAINTED.into()), global.tenant.clone());
    let options = Options { name, class, tenant, rack: global.rack, maps, ..Options::default() };
    let task = retry(|| Task::open(&global.dir, &options))?;
    match work(&task, &scoreboard, &args) {
        Ok(()) => Ok(task.close(0)?),
        Err(Error::Failed(_)) => Ok(()),
        Err(error) => bail!("{}: {error}", task.name()),
    }
}

/// Reads once, and then writes at its pace until its notice comes or the benchmark ends.
fn work(task: &Task, scoreboard: &Scoreboard, args: &Args) -> Result<(), Error> {
    let [.., input, output] = task.maps() else { return Err(Error::Invalid("a member maps two regions".into())) };
    let (mut port, mut events) = (task.port()?, task.events()?);
    let (page, mut data) = (args.row as u64 % MEMBER_PAGES, [0; PAGE_SIZE]);
    port.read(input, page * PAGE_SIZE as u64, &mut data)?;
    data.fill(0xa5);
    port.write(output, page * PAGE_SIZE as u64, &data)?;
    scoreboard.stamp(args.row, Field::Ready, now());

    let (port, interval) = (port.pipelined(), Duration::from_micros(args.interval));
    let (mut write_at, mut look_at) = (now() + interval.mul_f64(rand::random()), Time(0));
    // Half of a direct dependent's writes go to the doomed blade, so that some are in flight there when it dies.
    let targets = [output.mapping, if task.maps().len() == 2 { input.mapping } else { output.mapping }];
    let mut failure = None;
    for turn in 0.. {
        if port.outstanding() > 0 {
            port.poll(Time::NEVER, |completion| match completion.result {
                Ok(_) => {
                    scoreboard.stamp(args.row, Field::Alive, completion.at);
                    scoreboard.word(args.row, Field::Writes).fetch_add(1, SeqCst);
                }
                Err(error) => failure = Some(error.into()),
            });
        } else if let Some(Event::Failed(cause)) = events.next(Some(write_at.since(now()).min(POLL_INTERVAL))) {
            failure = Some(Error::Failed(cause));
        } else if look_at <= now() {
            look_at = now() + POLL_INTERVAL;
            if scoreboard.is_over() {
                break;
            }
        } else if write_at <= now() {
            write_at = write_at + interval;
            let target = targets[usize::from(rand::random::<bool>())];
            failure = port.submit(turn, target, Op::Write { page, offset: 0, data: &data }).err().map(Into::into);
        }
        if let Some(error) = failure {
            if matches!(error, Error::Failed(_)) {
                scoreboard.stamp(args.row, Field::Notice, now());
            }
            return Err(error);
        }
    }
    Ok(())
}
