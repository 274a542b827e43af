//! A run in words: each frame decoded, among the parts' own log lines, on the simulator's clock.

use crate::consensus::Commit;
use crate::world::{Sent, World};
use fatewire_check::record::{Clock, Nanos};
use fatewire_wire::blade::{Apply, Fetch, Fetched, Inbound, Mark, Outbound};
use fatewire_wire::command::Command;
use fatewire_wire::controller::{FromController, ToController};
use fatewire_wire::page::{Greeting, Reply, Request};
use fatewire_wire::processor;
use fatewire_wire::switch::{Answer, ToProcessor, ToSwitch};
use fatewire_wire::{Lane, Malformed, decode};
use std::cell::Cell;
use std::fmt::{self, Write};
use tracing::span::EnteredSpan;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static NOW: Cell<Nanos> = const { Cell::new(0) };
}

/// Frames that only keep things alive, and would drown the rest.
const CHATTER: [&str; 7] = ["Ping", "Pong", "Beat", "Lease", "Grant", "Renew", "Attach"];

/// The most that a trace shows of one frame.
const LINE_BYTES_MAX: usize = 900;

/// Prints what this thread's simulation does from now on: at `INFO` faults and commits, at `DEBUG` frames too, and at
/// `TRACE` heartbeats and leases too.
pub fn print(level: tracing::Level) -> tracing::subscriber::DefaultGuard {
    let timer: fn(&mut Writer<'_>) -> fmt::Result = |line| write!(line, "{}", Clock(NOW.get()));
    let lines = tracing_subscriber::fmt().with_max_level(level).with_timer(timer).with_test_writer();
    tracing::subscriber::set_default(lines.with_ansi(false).with_target(false).with_level(false).finish())
}

pub(crate) fn set_time(now: Nanos) {
    NOW.set(now);
}

/// Puts a thread's name on what it logs.
pub(crate) fn speaking(name: &str, lane: Lane) -> EnteredSpan {
    tracing::info_span!("in", "{}", Speaker(name, lane)).entered()
}

struct Speaker<'a>(&'a str, Lane);

impl fmt::Display for Speaker<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.1 {
            Lane::Control => f.write_str(self.0),
            Lane::Data(pipeline) => write!(f, "{}/{pipeline}", self.0),
        }
    }
}

pub(crate) fn log(world: &World, sent: &Sent) {
    let text = describe(world, sent, LINE_BYTES_MAX);
    let (from, (_, lane, to)) = (world.name(sent.from), world.link(sent.link));
    if CHATTER.iter().any(|word| text.starts_with(word)) {
        tracing::trace!("  {from} > {}: {text}", Speaker(to, lane));
    } else {
        tracing::debug!("  {from} > {}: {text}", Speaker(to, lane));
    }
}

/// Takes text until it has enough.
struct Clipped(String, usize);

impl Write for Clipped {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(text);
        if self.0.len() < self.1 { Ok(()) } else { Err(fmt::Error) }
    }
}

/// About the first `bytes` of a frame in words. The first word is the message's name, or for a proposal its command's.
pub(crate) fn describe(world: &World, sent: &Sent, bytes: usize) -> String {
    let (dialled, lane, peer) = world.link(sent.link);
    let acceptor = if dialled { peer } else { world.name(sent.from) };
    let mut text = Clipped(String::new(), bytes);
    let _ = write_frame(&mut text, acceptor, lane, dialled, &sent.frame).map_err(|error| write!(text, "{error}"));
    text.0
}

fn write_frame(out: &mut Clipped, acceptor: &str, lane: Lane, dialled: bool, frame: &[u8]) -> Result<(), Malformed> {
    let value = |body: &[u8]| body.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
    let _ = match (acceptor.trim_end_matches(|it: char| it.is_ascii_digit()), lane, dialled) {
        ("ctl", _, true) => match decode(frame)? {
            ToController::Propose(_, command) => write!(out, "{command:?}"),
            other => write!(out, "{other:?}"),
        },
        ("ctl", _, false) => match decode(frame)? {
            FromController::Update(update) => write!(out, "Update {}", update.version),
            FromController::Snapshot(view) => write!(out, "Snapshot {}", view.version),
            other => write!(out, "{other:?}"),
        },
        ("switch", Lane::Control, true) => write!(out, "{:?}", decode::<ToSwitch>(frame)?),
        ("switch", Lane::Control, false) => match (decode::<ToProcessor>(frame), decode::<ToSwitch>(frame)) {
            (Ok(message), _) => write!(out, "{message:?}"),
            (_, Ok(message)) => write!(out, "{message:?}"),
            _ => write!(out, "{:?}", decode::<Answer>(frame)?),
        },
        ("switch", _, true) => {
            let (Request { op, slot, mapping, page, arg, .. }, body) = Request::parse(frame)?;
            write!(out, "Request {op:?} slot {slot} mapping {mapping} page {page}+{arg} value {}", value(body))
        }
        ("switch", _, false) => match Reply::parse(frame) {
            Ok((Reply { status, slot, .. }, body)) => write!(out, "Reply {status:?} slot {slot} value {}", value(body)),
            Err(_) => write!(out, "{:?}", decode::<Greeting>(frame)?),
        },
        ("proc", _, true) => write!(out, "{:?}", decode::<processor::Question>(frame)?),
        ("proc", _, false) => write!(out, "{:?}", decode::<processor::Answer>(frame)?),
        (.., true) => match Inbound::parse(frame)? {
            Inbound::Apply(Apply { tag, group, seq, page, arg, task, .. }, body) => {
                write!(out, "{tag:?} group {group} #{seq} page {page}+{arg} task {task} value {}", value(body))
            }
            Inbound::Fetch(Fetch { tag, group, ticket, page, .. }) => {
                write!(out, "{tag:?} group {group} page {page} ticket {ticket}")
            }
            Inbound::Sync(Mark { tag, group, seq }) => write!(out, "{tag:?} group {group} #{seq}"),
            Inbound::Control(message) => write!(out, "{message:?}"),
        },
        (.., false) => match Outbound::parse(frame)? {
            Outbound::Fetched(Fetched { tag, group, ticket }, body) => {
                write!(out, "{tag:?} group {group} ticket {ticket} value {}", value(body))
            }
            Outbound::Mark(Mark { tag, group, seq }) => write!(out, "{tag:?} group {group} #{seq}"),
            Outbound::Control(message) => write!(out, "{message:?}"),
        },
    };
    Ok(())
}

pub(crate) fn log_commit(Commit { command, outcome, update, .. }: &Commit) {
    if !tracing::enabled!(tracing::Level::INFO) || matches!(command, Command::Tick) && update.changes.is_empty() {
        return;
    }
    let mut text = Clipped(String::new(), LINE_BYTES_MAX);
    let _ = write!(text, "{command:?}");
    match outcome {
        Ok(_) => tracing::info!("commit {}: {}", update.version, text.0),
        Err(refusal) => tracing::info!("refused ({refusal:?}): {}", text.0),
    }
    update.changes.iter().for_each(|change| tracing::debug!("    {change:?}"));
}
