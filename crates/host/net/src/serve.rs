//! A whole part: a control lane, data lanes that start when first needed, and a door.

use crate::credentials::Credentials;
use crate::door::{Door, Listener};
use crate::driver::Driver;
use crate::mail::Mailbox;
use crate::spare::SpareCore;
use fatewire_sys::priority::{self, Priority};
use fatewire_wire::machine::Exit;
use fatewire_wire::{Lane, Machine, PipelineId, Time};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_setaffinity};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

/// How long a data lane polls before it sleeps. It covers a tenant's usual time from one fault to the next on
/// that lane, given that its memory is spread over several.
const LANE_SPIN: Duration = Duration::from_millis(1);

/// One thread finishes about 12,000 handshakes a second. A part that may get thousands of links at once has a thread
/// for each so many of them, if it has the cores.
const DESCRIPTORS_PER_KEEPER: u64 = 4096;
const PIPELINES_PER_KEEPER: usize = 4;

/// How a part runs its data lanes.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// One entry for each pipeline of the rack: the core that its lane is pinned to, if any.
    pub lane_cores: Vec<Option<usize>>,
    /// Lanes poll briefly before they sleep. One such thread keeps a core awake, and a second only gets in its way.
    /// Such lanes also start to send a long burst before their turn ends.
    pub spin: bool,
    /// The cores on which a lane that does not spin may poll, while it is busy and they are idle.
    pub spare_cores: Vec<usize>,
    /// Busy links from this host to the data lanes move to shared memory.
    pub shared_memory: bool,
    /// The descriptors that it may need all at once. Each costs the kernel 8 bytes until then.
    pub descriptors: u64,
}

/// Lets the process open as many descriptors as its hard limit allows.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!("the limit on open files stays at {:?}: {error}", limit.current);
    }
}

/// Makes room for `count` descriptors now. Once a process has threads, each doubling of its table stops whoever opens
/// one for an RCU grace period, which is tens of milliseconds, and longer on a crowded host.
pub fn reserve_descriptors(count: u64, any: impl AsFd) {
    let last = count.min(getrlimit(Resource::Nofile).current.unwrap_or(count)).saturating_sub(1);
    // The table never shrinks, and without this it grows when it must.
    let _ = rustix::io::fcntl_dupfd_cloexec(any, last.try_into().unwrap_or(0));
}

/// Runs the calling thread ahead of ordinary ones, where permitted, so that a busy machine does not delay its
/// leases and heartbeats. Threads and processes that it starts are ordinary.
pub fn run_urgently() {
    raise(rustix::thread::gettid(), Priority::RealTime);
}

/// Makes the calling thread an ordinary one again.
pub fn run_ordinarily() {
    // Giving up priority needs no privilege.
    let _ = priority::set(Priority::Prompt(Duration::ZERO));
}

/// Lets ordinary threads share the calling one's core, of which it keeps the greater part. It needs the same privilege
/// as [`run_urgently`], which undoes it.
pub fn run_favoured() {
    let _ = priority::set(Priority::Nice(-crate::idle::FAVOUR));
}

/// Runs a task's thread that hands over notices ahead of ordinary ones, where permitted, and behind those of parts.
pub fn hasten(thread: Pid) {
    raise(thread, Priority::Notice);
}

fn raise(thread: Pid, to: Priority) {
    if let Err(error) = priority::set_for(thread, to) {
        tracing::debug!("no real-time priority: {error}");
        // Short slices need no privilege. They are only a hint, so a refusal changes nothing.
        let _ = priority::set_for(thread, Priority::Prompt(Duration::from_micros(100)));
    }
}

/// Runs a part until its control machine, on the calling thread, says why it must end.
///
/// `make_lane` is called on a new thread when a data lane gets its first link or mail. Those threads end only with
/// the process, so the caller must exit or exec once this returns.
pub fn serve<Control, Data>(
    listener: Listener,
    credentials: &Credentials,
    mut control: Control,
    make_lane: impl Fn(PipelineId) -> Data + Send + Sync + 'static,
    options: Options,
) -> Exit
where
    Control: Machine<Mail: Send + 'static>,
    Data: Machine<Mail = Control::Mail>,
{
    raise_descriptor_limit();
    let start = || {
        let pipelines = u16::try_from(options.lane_cores.len()).map_err(io::Error::other)?;
        let mut driver = Driver::new(credentials)?;
        reserve_descriptors(options.descriptors, &driver);
        let lanes = Arc::new(Lanes {
            credentials: credentials.clone(),
            control: driver.mailbox(),
            data: (0..pipelines).map(|_| OnceLock::new()).collect(),
            failure: OnceLock::new(),
            run: Box::new(move |pipeline, mut driver| {
                if let Some(core) = options.lane_cores[usize::from(pipeline.0)]
                    && let Err(error) = settle(core)
                {
                    tracing::warn!("a lane cannot use core {core}, and will be slower: {error}");
                }
                driver.offers_rings = options.shared_memory;
                driver.writes_early = options.spin;
                driver.preview = Data::preview;
                driver.idle.favour();
                if options.spin {
                    driver.spin(LANE_SPIN);
                }
                driver.idle.spare = SpareCore::new(options.lane_cores[usize::from(pipeline.0)], &options.spare_cores);
                let mut machine = make_lane(pipeline);
                loop {
                    driver.turn(&mut machine, Time::NEVER);
                }
            }),
        });
        driver.outbox = Some(Outbox::new(lanes.clone()));
        let routes = lanes.clone();
        let keepers = usize::try_from(options.descriptors.div_ceil(DESCRIPTORS_PER_KEEPER)).unwrap_or(usize::MAX);
        let keepers = keepers.min(usize::from(pipelines) / PIPELINES_PER_KEEPER).max(1);
        let door = Door::open(listener, credentials, pipelines, keepers, move |lane, peer, stream| {
            if let Some(mailbox) = routes.mailbox(lane) {
                mailbox.hand_over(peer, stream);
            }
        })?;
        io::Result::Ok((driver, lanes, door))
    };
    let (mut driver, lanes, _door) = match start() {
        Ok(started) => started,
        Err(error) => return Exit::Failed(format!("cannot start to serve: {error}")),
    };
    driver.take_control();
    loop {
        driver.turn(&mut control, Time::NEVER);
        if let Some(exit) = control.exit().or_else(|| lanes.failure.get().cloned()) {
            return exit;
        }
    }
}

/// Moves the calling thread to a core, and keeps it there.
pub(crate) fn settle(core: usize) -> io::Result<()> {
    let mut cores = CpuSet::new();
    if core < CpuSet::MAX_CPU {
        cores.set(core);
    }
    Ok(sched_setaffinity(None, &cores)?)
}

type RunLane<Mail> = dyn Fn(PipelineId, Driver<Mail>) + Send + Sync;

struct Lanes<Mail> {
    credentials: Credentials,
    control: Mailbox<Mail>,
    data: Vec<OnceLock<Option<Mailbox<Mail>>>>,
    failure: OnceLock<Exit>,
    run: Box<RunLane<Mail>>,
}

impl<Mail: Send + 'static> Lanes<Mail> {
    /// Starts the lane if need be. If that fails, the part ends: it could not keep its word without the lane.
    fn mailbox(self: &Arc<Self>, lane: Lane) -> Option<&Mailbox<Mail>> {
        let Lane::Data(pipeline) = lane else { return Some(&self.control) };
        let start = || {
            let fail = |error: &io::Error| {
                self.failure.get_or_init(|| Exit::Failed(format!("cannot start lane {pipeline}: {error}")));
                self.control.wake();
            };
            self.start(pipeline).inspect_err(fail).ok()
        };
        self.data[usize::from(pipeline.0)].get_or_init(start).as_ref()
    }

    fn start(self: &Arc<Self>, pipeline: PipelineId) -> io::Result<Mailbox<Mail>> {
        let mut driver = Driver::new(&self.credentials)?;
        driver.outbox = Some(Outbox::new(self.clone()));
        let (lanes, mailbox) = (self.clone(), driver.mailbox());
        thread::Builder::new().name(format!("lane-{pipeline}")).spawn(move || (lanes.run)(pipeline, driver))?;
        Ok(mailbox)
    }
}

type Deliver<Mail> = dyn Fn(Lane, &mut Vec<Mail>) + Send;

/// What one lane posts in one turn, so that each receiver is locked and woken once.
pub(crate) struct Outbox<Mail> {
    /// The control lane's first, and then each pipeline's.
    batches: Vec<Vec<Mail>>,
    addressed: Vec<Lane>,
    deliver: Box<Deliver<Mail>>,
}

fn position(lane: Lane) -> usize {
    match lane {
        Lane::Control => 0,
        Lane::Data(pipeline) => usize::from(pipeline.0) + 1,
    }
}

impl<Mail> Outbox<Mail> {
    fn new(lanes: Arc<Lanes<Mail>>) -> Self
    where
        Mail: Send + 'static,
    {
        let batches = (0..=lanes.data.len()).map(|_| Vec::new()).collect();
        let deliver = move |lane, batch: &mut Vec<Mail>| match lanes.mailbox(lane) {
            Some(mailbox) => mailbox.post_all(batch),
            None => batch.clear(),
        };
        Self { batches, addressed: Vec::new(), deliver: Box::new(deliver) }
    }

    #[inline]
    pub fn post(&mut self, to: Lane, mail: Mail) {
        let batch = &mut self.batches[position(to)];
        if batch.is_empty() {
            self.addressed.push(to);
        }
        batch.push(mail);
    }

    pub fn deliver(&mut self) {
        for lane in self.addressed.drain(..) {
            (self.deliver)(lane, &mut self.batches[position(lane)]);
        }
    }
}
