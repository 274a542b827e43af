//! A discrete-event simulation of sites, processes, threads and links. It knows nothing of Fatewire's protocol.
//!
//! One seeded generator makes every random choice, and one queue of events orders every step, so a seed determines the
//! whole run.

mod clock;
mod faults;
mod net;
mod program;
mod revival;

pub use clock::Clock;
pub use net::{Latency, Sent};
pub use program::{Program, Shared, share};

use fatewire_check::record::{NEVER, Nanos};
use fatewire_wire::machine::Exit;
use fatewire_wire::{Closure, Identity, Lane, LinkId, PipelineId};
use net::{Net, pipe_of};
use program::SimulatedIo;
use rand::prelude::*;
use std::any::Any;
use std::cell::Cell;
use std::cmp::Reverse;
use std::net::SocketAddr;
use std::rc::Rc;

/// A site, where one part and its client processes run. Partitions and power failures act on sites, and a host is a set
/// of sites.
pub type SiteId = usize;

/// One process. A part that restarts gets a new id.
pub type ProcessId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Thread {
    process: ProcessId,
    lane: Lane,
}

/// An [`fatewire_wire::Event`] that owns its contents.
pub enum Arrival {
    Accepted(LinkId, Identity),
    Frame(LinkId, Vec<u8>),
    Closed { link: LinkId, closure: Closure },
    Mail(Box<dyn Any>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Deliver(usize),
    DialTimeout(usize),
    Turn(Thread),
    Probe(usize),
}

/// Lets code that runs inside a machine's turn, and so cannot borrow the [`World`], read the true time and post mail to
/// any process.
#[derive(Clone, Default)]
pub struct WorldHandle {
    now: Rc<Cell<Nanos>>,
    mail: Shared<Vec<(ProcessId, Box<dyn Any>)>>,
}

impl WorldHandle {
    pub fn now(&self) -> Nanos {
        self.now.get()
    }

    /// Posts `mail` to the control lane of process `to`. Mail to one process arrives in order.
    pub fn post(&self, to: ProcessId, mail: impl Any) {
        self.mail.borrow_mut().push((to, Box::new(mail)));
    }
}

/// Creates the machine for a data lane when the lane is first used. Only switches and blades have one.
pub type Lanes = Option<Box<dyn Fn(PipelineId) -> Box<dyn Program>>>;

/// The parameters for starting a process.
pub struct Launch {
    pub name: String,
    pub site: SiteId,
    /// The identity that the process presents on the links that it dials.
    pub identity: Shared<Identity>,
    pub address: Option<SocketAddr>,
    pub control: Box<dyn Program>,
    pub lanes: Lanes,
}

struct Runner {
    program: Box<dyn Program>,
    inbox: Vec<(usize, Arrival)>,
    /// The time of this thread's next turn on the agenda. Its other entries on the agenda are ignored.
    wake: Nanos,
    /// The time at which the machine has asked to be ticked next.
    deadline: Nanos,
    started: bool,
}

struct Process {
    name: String,
    site: SiteId,
    identity: Shared<Identity>,
    address: Option<SocketAddr>,
    lanes: Lanes,
    /// The process's threads: the control lane, and then one for each pipeline. It is empty once the process has ended.
    runners: Vec<Option<Runner>>,
    paused: bool,
    /// Whether its data lanes get no core.
    is_starved: bool,
    /// Whether the process was paused in mid-turn, so that the frames which it has sent are held until it resumes.
    output_held: bool,
}

struct Site {
    clock: Clock,
    powered: bool,
}

/// The result of [`World::step`].
pub enum Step {
    /// No event was due, and the time has advanced to the limit.
    Idle,
    /// An event was processed.
    Busy,
    /// A process exited of its own accord.
    Exited(ProcessId, Exit),
}

pub struct World {
    net: Net,
    sites: Vec<Site>,
    processes: Vec<Process>,
    world_handle: WorldHandle,
    /// The total number of turns that all threads have taken.
    pub turns: u64,
    pub replaced_links: u64,
}

fn slot(lane: Lane) -> usize {
    match lane {
        Lane::Control => 0,
        Lane::Data(pipeline) => 1 + usize::from(pipeline.0),
    }
}

impl World {
    pub fn new(random: SmallRng) -> Self {
        Self {
            net: Net::new(random),
            sites: Vec::new(),
            processes: Vec::new(),
            world_handle: WorldHandle::default(),
            turns: 0,
            replaced_links: 0,
        }
    }

    pub fn now(&self) -> Nanos {
        self.net.now
    }

    pub fn world_handle(&self) -> WorldHandle {
        self.world_handle.clone()
    }

    pub fn add_site(&mut self) -> SiteId {
        self.sites.push(Site { clock: Clock::random(&mut self.net.random), powered: true });
        self.sites.len() - 1
    }

    pub fn clock(&self, site: SiteId) -> Clock {
        self.sites[site].clock
    }

    /// The id that the next process will get.
    pub fn next_process(&self) -> ProcessId {
        self.processes.len()
    }

    pub fn spawn(&mut self, launch: Launch) -> ProcessId {
        let Launch { name, site, identity, address, control, lanes } = launch;
        let process = Process {
            name,
            site,
            identity,
            address,
            lanes,
            runners: Vec::new(),
            paused: false,
            is_starved: false,
            output_held: false,
        };
        self.processes.push(process);
        self.net.sites.push(site);
        self.sites[site].powered = true;
        self.net.retry_stuck(faults::RETRANSMIT);
        let thread = Thread { process: self.processes.len() - 1, lane: Lane::Control };
        self.start(thread, control);
        thread.process
    }

    pub fn name(&self, process: ProcessId) -> &str {
        &self.processes[process].name
    }

    pub fn is_alive(&self, process: ProcessId) -> bool {
        !self.processes[process].runners.is_empty()
    }

    /// The live processes of a site.
    pub fn processes_at(&self, site: SiteId) -> Vec<ProcessId> {
        (0..self.processes.len()).filter(|id| self.processes[*id].site == site && self.is_alive(*id)).collect()
    }

    pub fn is_running(&self, process: ProcessId) -> bool {
        self.is_alive(process) && !self.processes[process].paused
    }

    /// Whether frames can pass between the two sites in both directions.
    pub fn connected(&self, a: SiteId, b: SiteId) -> bool {
        !self.net.cuts.iter().any(|cut| *cut == (a, b) || *cut == (b, a))
    }

    /// Starts or stops keeping copies of the frames that are sent.
    pub fn watch(&mut self, on: bool) {
        self.net.sent = on.then(Vec::new);
    }

    /// The frames sent since the last call.
    pub fn take_sent(&mut self) -> Vec<Sent> {
        self.net.sent.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Describes one end of a link: whether this end dialled, the lane that was dialled, and the name of the process at
    /// the other end.
    pub fn link(&self, link: LinkId) -> (bool, Lane, &str) {
        let pipe = &self.net.pipes[pipe_of(link)];
        let dialled = || pipe.dialling.as_ref().map_or("", |endpoint| &endpoint.name);
        let peer = pipe.to.map_or_else(dialled, |to| self.name(to.process));
        (link.0 & 1 == 0, self.net.lane_dialled(link), peer)
    }

    /// Processes the next event, if it is due by `until`.
    pub fn step(&mut self, until: Nanos) -> Step {
        for (process, mail) in self.world_handle.mail.take() {
            let thread = Thread { process, lane: Lane::Control };
            self.net.post(thread, thread, mail);
        }
        let next = self.net.agenda.peek().map(|Reverse(next)| *next).filter(|(at, _)| *at <= until);
        self.net.now = next.map_or(until, |(at, _)| at).max(self.net.now);
        self.world_handle.now.set(self.net.now);
        crate::trace::set_time(self.net.now);
        let Some((at, due)) = next else { return Step::Idle };
        self.net.agenda.pop();
        match due {
            Due::Deliver(pipe) => self.deliver(pipe),
            Due::DialTimeout(pipe) if self.net.pipes[pipe].to.is_none() => self.fail_dial(pipe, Closure::Broken),
            Due::DialTimeout(_) => {}
            Due::Probe(pipe) => self.probe(pipe),
            Due::Turn(thread) => {
                if let Some(exit) = self.turn(thread, at) {
                    self.end(thread.process, faults::Ending::Exit);
                    return Step::Exited(thread.process, exit);
                }
            }
        }
        Step::Busy
    }

    fn runner(&mut self, thread: Thread) -> Option<&mut Runner> {
        self.processes[thread.process].runners.get_mut(slot(thread.lane))?.as_mut()
    }

    fn start(&mut self, thread: Thread, program: Box<dyn Program>) {
        let (runners, slot) = (&mut self.processes[thread.process].runners, slot(thread.lane));
        runners.resize_with(runners.len().max(slot + 1), || None);
        runners[slot] = Some(Runner { program, inbox: Vec::new(), wake: NEVER, deadline: 0, started: false });
        self.wake(thread, self.net.now);
    }

    /// Schedules a turn for `thread` at a random delay after `at`, unless it already has an earlier one.
    fn wake(&mut self, thread: Thread, at: Nanos) {
        if self.runner(thread).is_some_and(|runner| at < runner.wake) {
            let at = at.max(self.net.now) + self.net.delay();
            let runner = self.runner(thread).expect("just seen");
            // Keep a turn that is already scheduled sooner than the new, delayed time.
            if at < runner.wake {
                runner.wake = at;
                self.net.plan(at, Due::Turn(thread));
            }
        }
    }

    fn deliver(&mut self, index: usize) {
        let pipe = &self.net.pipes[index];
        if pipe.queue.is_empty() {
            return;
        }
        let Some(to) = pipe.to.or_else(|| self.answer_dial(index)) else { return };
        let pipe = &self.net.pipes[index];
        let (sender, receiver) = (&self.processes[pipe.from.process], &self.processes[to.process]);
        let cut = sender.output_held
            || !self.sites[receiver.site].powered
            || self.net.cuts.contains(&(sender.site, receiver.site))
            || (self.net.small_mtus.contains(&(sender.site, receiver.site))
                && pipe
                    .queue
                    .iter()
                    .any(|(_, it)| matches!(it, Arrival::Frame(_, frame) if frame.len() >= fatewire_wire::PAGE_SIZE)))
            || (self.net.page_cuts.contains(&(sender.site, receiver.site))
                && self.net.lane_dialled(net::link_of(index)) != Lane::Control);
        let is_rejected = self.net.rejects.contains(&(sender.site, receiver.site)) && !pipe.local;
        if is_rejected && matches!(pipe.queue.front(), Some((_, Arrival::Frame(..)))) {
            self.net.pipes[index].queue.clear();
            return self.net.hang_up(index ^ 1, Closure::Broken);
        }
        if (cut || is_rejected) && !pipe.local {
            self.hold_up(index);
            return self.net.stuck.push(index);
        }
        let is_deaf = receiver.runners.is_empty();
        self.net.pipes[index].is_held_up &= self.net.pipes[index].severed;
        if is_deaf {
            self.net.pipes[index].queue.clear();
            return self.net.hang_up(index ^ 1, Closure::Broken);
        }
        if let (None, Lane::Data(pipeline)) = (self.runner(to), to.lane) {
            let lanes = self.processes[to.process].lanes.as_ref().expect("only switches and blades have data lanes");
            self.start(to, lanes(pipeline));
        }
        let runner = self.processes[to.process].runners[slot(to.lane)].as_mut().expect("just started");
        let (queue, idle) = (&mut self.net.pipes[index].queue, runner.inbox.is_empty());
        while let Some((_, arrival)) = queue.pop_front_if(|(at, _)| *at <= self.net.now) {
            runner.inbox.push((index, arrival));
        }
        if let Some((at, _)) = queue.front() {
            self.net.agenda.push(Reverse((*at, Due::Deliver(index))));
        }
        if idle {
            self.wake(to, self.net.now);
        }
    }

    /// Tries to connect the dial on pipe `index`, and returns the thread that accepts it. If none does, the dial is
    /// refused, or stays stuck while its target is unreachable.
    fn answer_dial(&mut self, index: usize) -> Option<Thread> {
        let pipe = &self.net.pipes[index];
        let (endpoint, dialler) = (pipe.dialling.as_ref()?, &self.processes[pipe.from.process]);
        let is_there = |address: SocketAddr| address.ip() == endpoint.address.ip();
        let process =
            self.processes.iter().rposition(|it| it.name == endpoint.name && it.address.is_some_and(is_there));
        let target = process.map(|process| &self.processes[process]);
        let listens = target.is_some_and(|it| !it.runners.is_empty() && it.address == Some(endpoint.address));
        let listens = listens && !target.is_some_and(|it| self.net.rejects.contains(&(dialler.site, it.site)));
        let silent = target.is_some_and(|it| {
            let is_dropped = self.net.dropped_dials.contains(&(dialler.site, it.site));
            !self.sites[it.site].powered || !self.connected(it.site, dialler.site) || is_dropped || listens && it.paused
        });
        if silent || dialler.paused {
            self.net.stuck.push(index);
        } else if listens && !dialler.runners.is_empty() {
            let thread = Thread { process: process?, lane: endpoint.lane };
            (self.net.pipes[index].to, self.net.pipes[index + 1].from) = (Some(thread), thread);
            return Some(thread);
        } else {
            self.fail_dial(index, Closure::Refused);
        }
        None
    }

    fn fail_dial(&mut self, index: usize, closure: Closure) {
        self.net.pipes[index].queue.clear();
        self.net.pipes[index].severed = true;
        self.net.pipes[index + 1].local = true;
        self.net.hang_up(index + 1, closure);
    }

    fn turn(&mut self, thread: Thread, at: Nanos) -> Option<Exit> {
        let Process { runners, paused, is_starved, identity, site, name, .. } = &mut self.processes[thread.process];
        let runner = runners.get_mut(slot(thread.lane))?.as_mut().filter(|runner| runner.wake == at)?;
        runner.wake = NEVER;
        if *paused || *is_starved && thread.lane != Lane::Control {
            return None;
        }
        self.turns += 1;
        let _speaker = crate::trace::speaking(name, thread.lane);
        let clock = self.sites[*site].clock;
        let now = clock.read(self.net.now);
        let mut io = SimulatedIo { net: &mut self.net, thread, identity };
        if std::mem::replace(&mut runner.started, true) {
            // A real thread reads its links in no particular order, and may leave some for its next turn. So shuffle
            // the inbox by pipe, and sometimes take only part of it.
            let mut taken = runner.inbox.len();
            if taken > 1 {
                let salt = io.net.random.random::<u64>() | 1;
                runner.inbox.sort_by_key(|(pipe, _)| (*pipe as u64 + 1).wrapping_mul(salt));
                if io.net.random.random_ratio(1, 4) {
                    taken = io.net.random.random_range(1..=taken);
                }
            }
            for (pipe, arrival) in runner.inbox.drain(..taken) {
                let end = &mut io.net.pipes[pipe ^ 1];
                if !end.ended {
                    end.ended = matches!(arrival, Arrival::Closed { .. });
                    end.severed |= end.ended;
                    runner.program.handle(now, arrival, &mut io);
                }
            }
        }
        runner.deadline = clock.reaches(runner.program.tick(now, &mut io));
        let (next, exit) = (if runner.inbox.is_empty() { runner.deadline } else { 0 }, runner.program.exit());
        self.wake(thread, next);
        exit
    }
}
