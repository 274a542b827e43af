//! A world of sites, processes, threads and links that knows nothing of Fatewire's protocol.
//!
//! One seeded generator makes every choice, and one agenda orders every step, so a seed is a whole run.

mod clock;
mod faults;
mod net;
mod program;

pub use clock::Clock;
pub use net::{Latency, Sent};
pub use program::{Program, Shared, share};

use fatewire_check::record::{NEVER, Nanos};
use fatewire_wire::machine::Exit;
use fatewire_wire::{Identity, Lane, LinkId, PipelineId};
use net::{Net, pipe_of};
use program::Wires;
use rand::prelude::*;
use std::any::Any;
use std::cell::Cell;
use std::cmp::Reverse;
use std::net::SocketAddr;
use std::rc::Rc;

/// The place of one part and its clients. Partitions and power act on these, and a host is a set of them.
pub type SiteId = usize;

/// One run of one program. A restart makes a new one.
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
    Closed { link: LinkId, refused: bool },
    Mail(Box<dyn Any>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Deliver(usize),
    DialTimeout(usize),
    Turn(Thread),
}

/// The world's time, and a way to post to any process, for code that runs inside a turn.
#[derive(Clone, Default)]
pub struct WorldHandle {
    now: Rc<Cell<Nanos>>,
    mail: Shared<Vec<(ProcessId, Box<dyn Any>)>>,
}

impl WorldHandle {
    pub fn now(&self) -> Nanos {
        self.now.get()
    }

    /// Posts to a process's control lane. Letters to one process keep their order.
    pub fn post(&self, to: ProcessId, mail: impl Any) {
        self.mail.borrow_mut().push((to, Box::new(mail)));
    }
}

/// For a switch or a blade: makes the machine of a data lane when it is first needed.
pub type Lanes = Option<Box<dyn Fn(PipelineId) -> Box<dyn Program>>>;

/// What it takes to start a process.
pub struct Launch {
    pub name: String,
    pub site: SiteId,
    /// Whom its links speak for.
    pub identity: Shared<Identity>,
    pub address: Option<SocketAddr>,
    pub control: Box<dyn Program>,
    pub lanes: Lanes,
}

struct Runner {
    program: Box<dyn Program>,
    inbox: Vec<(usize, Arrival)>,
    /// The next turn on the agenda. Later entries for this thread are void.
    wake: Nanos,
    /// When the machine wants its next turn.
    deadline: Nanos,
    started: bool,
}

struct Process {
    name: String,
    site: SiteId,
    identity: Shared<Identity>,
    address: Option<SocketAddr>,
    lanes: Lanes,
    /// The control lane, and then one for each pipeline. Empty once the process has ended.
    runners: Vec<Option<Runner>>,
    paused: bool,
    /// It was paused with output that it had yet to write.
    output_held: bool,
}

struct Site {
    clock: Clock,
    powered: bool,
}

/// What a step of the world came to.
pub enum Step {
    /// Nothing more is due by the time asked for, which has now come.
    Idle,
    /// Something moved.
    Busy,
    /// A process ended by its own spec.
    Exited(ProcessId, Exit),
}

pub struct World {
    net: Net,
    sites: Vec<Site>,
    processes: Vec<Process>,
    world_handle: WorldHandle,
    /// Turns taken so far.
    pub turns: u64,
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
        let process =
            Process { name, site, identity, address, lanes, runners: Vec::new(), paused: false, output_held: false };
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

    /// Whether each of two sites hears the other.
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

    /// For one end of a link: whether it dialled, the lane that was dialled, and the name at the other end.
    pub fn link(&self, link: LinkId) -> (bool, Lane, &str) {
        let pipe = &self.net.pipes[pipe_of(link)];
        let dialled = || pipe.dialling.as_ref().map_or("", |endpoint| &endpoint.name);
        let peer = pipe.to.map_or_else(dialled, |to| self.name(to.process));
        (link.0 & 1 == 0, self.net.lane_dialled(link), peer)
    }

    /// Does the next thing that is due by `until`.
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
            Due::DialTimeout(pipe) if self.net.pipes[pipe].to.is_none() => self.fail_dial(pipe, false),
            Due::DialTimeout(_) => {}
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

    /// Gives a thread a turn a little after `at`, unless it has an earlier one coming.
    fn wake(&mut self, thread: Thread, at: Nanos) {
        if self.runner(thread).is_some_and(|runner| at < runner.wake) {
            let at = at.max(self.net.now) + self.net.delay();
            let runner = self.runner(thread).expect("just seen");
            // A thread that has work and has not been scheduled is not hurried by more work.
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
            || self.net.cuts.contains(&(sender.site, receiver.site));
        if cut && !pipe.local {
            return self.net.stuck.push(index);
        }
        if receiver.runners.is_empty() {
            self.net.pipes[index].queue.clear();
            return self.net.hang_up(index ^ 1, false);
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

    /// Finds who takes a dial. If nobody does, it fails or stays stuck.
    fn answer_dial(&mut self, index: usize) -> Option<Thread> {
        let pipe = &self.net.pipes[index];
        let (endpoint, dialler) = (pipe.dialling.as_ref()?, &self.processes[pipe.from.process]);
        let process = self.processes.iter().rposition(|process| process.name == endpoint.name);
        let target = process.map(|process| &self.processes[process]);
        let listens = target.is_some_and(|it| !it.runners.is_empty() && it.address == Some(endpoint.address));
        let silent = target.is_some_and(|it| {
            !self.sites[it.site].powered || !self.connected(it.site, dialler.site) || (listens && it.paused)
        });
        if silent || dialler.paused {
            self.net.stuck.push(index);
        } else if listens && !dialler.runners.is_empty() {
            let thread = Thread { process: process?, lane: endpoint.lane };
            (self.net.pipes[index].to, self.net.pipes[index + 1].from) = (Some(thread), thread);
            return Some(thread);
        } else {
            self.fail_dial(index, true);
        }
        None
    }

    fn fail_dial(&mut self, index: usize, refused: bool) {
        self.net.pipes[index].queue.clear();
        self.net.pipes[index].severed = true;
        self.net.pipes[index + 1].local = true;
        self.net.hang_up(index + 1, refused);
    }

    fn turn(&mut self, thread: Thread, at: Nanos) -> Option<Exit> {
        let Process { runners, paused, identity, site, name, .. } = &mut self.processes[thread.process];
        let runner = runners.get_mut(slot(thread.lane))?.as_mut().filter(|runner| runner.wake == at)?;
        runner.wake = NEVER;
        if *paused {
            return None;
        }
        self.turns += 1;
        let _speaker = crate::trace::speaking(name, thread.lane);
        let clock = self.sites[*site].clock;
        let now = clock.read(self.net.now);
        let mut io = Wires { net: &mut self.net, thread, identity };
        if std::mem::replace(&mut runner.started, true) {
            // A real thread reads its links one after another, in no particular order, and may leave some for later.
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
