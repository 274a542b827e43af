//! Times commits on rack 0 of the running cluster: `cargo run --release --example commits -- CLIENTS COMMANDS`.
//!
//! Each client creates and deletes a small region, one command at a time. The example also subscribes to every replica,
//! and measures how long after the first replica each other one sends the same update.

use fatewire_config::{Config, Folder};
use fatewire_controller::Client;
use fatewire_net::{Driver, now};
use fatewire_wire::command::{Command, NewRegion};
use fatewire_wire::controller::{FromController, Interest, ToController};
use fatewire_wire::{Event, Io, RackId, decode};
use std::collections::BTreeMap;
use std::error::Error;
use std::thread;
use std::time::{Duration, Instant};

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Outcome<()> {
    let argument = |index, usual: usize| std::env::args().nth(index).map_or(Ok(usual), |text| text.parse());
    let (clients, commands) = (argument(1, 1)?, argument(2, 10_000)?);
    let config = Config::load(&Folder::default_dir())?;
    let mut feeds = Driver::<()>::new(&config.authority()?.part("commit-timer"))?;
    for replica in config.controllers() {
        let link = feeds.dial(&replica);
        feeds.say(link, &ToController::Attach(RackId(0)));
        feeds.say(link, &ToController::Subscribe(Interest::Everything));
    }

    let start = Instant::now();
    let (mut first_fed, mut lags) = (BTreeMap::new(), Vec::new());
    let spawn = |client| {
        let config = config.clone();
        thread::spawn(move || propose(&config, &format!("commit-timer-{client}"), commands / clients / 2))
    };
    let threads: Vec<_> = (0..clients).map(spawn).collect();
    while !threads.iter().all(thread::JoinHandle::is_finished) {
        feeds.poll(now() + Duration::from_millis(10), |at, event, _| {
            if let Event::Frame(_, frame) = event
                && let Ok(FromController::Update(update)) = decode(frame)
            {
                first_fed.entry(update.version).and_modify(|first| lags.push(at.since(*first))).or_insert(at);
            }
        });
    }
    let times = threads.into_iter().map(|thread| thread.join().expect("a panic ends the process"));
    let times = times.collect::<Outcome<Vec<_>>>()?.concat();
    println!("{:.0} commands/s", times.len() as f64 / start.elapsed().as_secs_f64());
    summarise("command to outcome", times);
    summarise("first replica to each other", lags);
    Ok(())
}

fn propose(config: &Config, name: &str, pairs: usize) -> Outcome<Vec<Duration>> {
    let mut client = Client::new(config, &config.authority()?.operator())?;
    let region = NewRegion::new(name, 1 << 20);
    let pair = [Command::Create(region.clone()), Command::Delete { name: region.name, durable: false }];
    let time = |command: &Command| {
        let start = Instant::now();
        client.propose(RackId(0), command.clone())?;
        Ok(start.elapsed())
    };
    pair.iter().cycle().take(pairs * 2).map(time).collect()
}

fn summarise(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let Some(worst) = times.last() else { return };
    let at = |percent: usize| times[times.len() * percent / 100];
    println!("{what}: p50 {:.2?}, p99 {:.2?}, worst {worst:.2?}", at(50), at(99));
}
