//! Runs a whole part: its control lane, its data lanes, which start when they are first needed, and its acceptor.

use crate::acceptor::{Acceptor, Listener};
use crate::credentials::Credentials;
use crate::driver::Driver;
use crate::mail::Mailbox;
use crate::migration::Migration;
use fatewire_sys::scheduling::pin_to_core;
use fatewire_wire::machine::Exit;
use fatewire_wire::{Lane, Machine, PipelineId, Time};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{io, thread};

/// How long a data lane polls before it sleeps. This covers a tenant's usual time between two page faults on one lane,
/// when its memory is spread over several lanes.
const LANE_SPIN: Duration = Duration::from_millis(1);

/// The same for a memory blade's lane whose switch is on another host. It covers a few round trips.
const DISTANT_SPIN: Duration = Duration::from_micros(200);

/// One thread completes about 12,000 handshakes a second. A part that may get thousands of links at once therefore has
/// one accept thread for each so many descriptors, but no more than one for each so many pipelines.
const DESCRIPTORS_PER_ACCEPT_THREAD: u64 = 4096;
const PIPELINES_PER_ACCEPT_THREAD: usize = 4;

/// How soon mail is offered again to a lane that could not start.
const RESTART_DELAY: Duration = Duration::from_millis(10);

/// How a part runs its data lanes.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// One entry for each pipeline of the rack: the core that its lane is pinned to, if any.
    pub lane_cores: Vec<Option<usize>>,
    /// Whether lanes poll briefly before they sleep. Set it for only one thread on each core: one poller keeps the core
    /// awake, and a second would compete with it. Such lanes also start to send a long burst before their turn ends.
    pub spin: bool,
    /// The cores to which a busy lane that does not spin may move in order to poll, while they are idle.
    pub polling_cores: Vec<usize>,
    /// Whether busy links from this host to the data lanes switch to shared memory.
    pub shared_memory: bool,
    /// Whether a frame may keep a data lane waiting for a disk. Such lanes send their answers before a long batch has ended.
    pub waits_for_disk: bool,
    /// The most descriptors that the part may need at once. They are reserved at the start, which costs the kernel 8
    /// bytes each.
    pub descriptors: u64,
}

/// Lets the process open as many descriptors as its hard limit allows.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!("the limit on open files stays at {:?}: {error}", limit.current);
    }
}

/// Grows the process's descriptor table to hold `count` descriptors now. Once a process has several threads, each
/// doubling of the table blocks the thread that causes it for an RCU grace period. That is tens of milliseconds, and
/// longer on a busy host.
pub fn reserve_descriptors(count: u64, any: impl AsFd) {
    let last = count.min(getrlimit(Resource::Nofile).current.unwrap_or(count)).saturating_sub(1);
    // The table never shrinks, so the duplicate can be closed at once. If the call fails, the table grows on demand.
    let _ = rustix::io::fcntl_dupfd_cloexec(any, last.try_into().unwrap_or(0));
}

/// Runs a part, with its `control` machine on the calling thread, until that machine exits. Returns the reason.
///
/// `make_lane` is called on a new thread when a data lane gets its first link or mail. Those threads end only with the
/// process, so the caller must exit or exec once this returns.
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
        let ports_turned_away = Arc::new(AtomicU64::new(0));
        let turned_away = ports_turned_away.clone();
        let lanes = Arc::new(Lanes {
            credentials: credentials.clone(),
            control: driver.mailbox(),
            data: (0..pipelines).map(|_| OnceLock::new()).collect(),
            is_starved: Mutex::new(false),
            run: Box::new(move |pipeline, mut driver| {
                if let Some(core) = options.lane_cores[usize::from(pipeline.0)]
                    && let Err(error) = pin_to_core(core)
                {
                    tracing::warn!("a lane cannot use core {core}, and will be slower: {error}");
                }
                driver.offers_rings = options.shared_memory;
                driver.writes_early = options.spin;
                driver.waits_for_disk = options.waits_for_disk;
                driver.preview = Data::preview;
                driver.idle.boost();
                if options.spin {
                    driver.spin(LANE_SPIN);
                } else if !options.polling_cores.is_empty() {
                    driver.idle.distant_window = DISTANT_SPIN;
                }
                driver.idle.migration =
                    Migration::new(options.lane_cores[usize::from(pipeline.0)], &options.polling_cores);
                let (mut machine, mut seen) = (make_lane(pipeline), 0);
                loop {
                    driver.turn(&mut machine, Time::NEVER);
                    let count = turned_away.load(Relaxed);
                    if std::mem::replace(&mut seen, count) != count {
                        machine.make_room(crate::now(), &mut driver);
                    }
                }
            }),
        });
        driver.outbox = Some(Outbox::new(lanes.clone()));
        let accept_threads =
            usize::try_from(options.descriptors.div_ceil(DESCRIPTORS_PER_ACCEPT_THREAD)).unwrap_or(usize::MAX);
        let accept_threads = accept_threads.min(usize::from(pipelines) / PIPELINES_PER_ACCEPT_THREAD).max(1);
        let all_lanes = lanes.clone();
        let make_room = move || {
            ports_turned_away.fetch_add(1, Relaxed);
            all_lanes.data.iter().filter_map(OnceLock::get).for_each(Mailbox::wake);
        };
        let admit = move |lane, peer, stream| {
            if let Some(mailbox) = lanes.mailbox(lane) {
                mailbox.hand_over(peer, stream);
            }
        };
        let acceptor = Acceptor::open(listener, credentials, pipelines, accept_threads, admit, make_room)?;
        io::Result::Ok((driver, acceptor))
    };
    let (mut driver, _acceptor) = match start() {
        Ok(started) => started,
        Err(error) => return Exit::Failed(format!("cannot start to serve: {error}")),
    };
    driver.take_control();
    loop {
        driver.turn(&mut control, Time::NEVER);
        if let Some(exit) = control.exit() {
            return exit;
        }
    }
}

type RunLane<Mail> = dyn Fn(PipelineId, Driver<Mail>) + Send + Sync;

struct Lanes<Mail> {
    credentials: Credentials,
    control: Mailbox<Mail>,
    data: Vec<OnceLock<Mailbox<Mail>>>,
    /// Whether the last attempt to start a lane failed. It is locked while a lane starts.
    is_starved: Mutex<bool>,
    run: Box<RunLane<Mail>>,
}

impl<Mail: Send + 'static> Lanes<Mail> {
    /// Returns the mailbox of `lane`, and starts the lane first if necessary. That fails while the process can get no
    /// thread or descriptor. The lane's links are then closed and its mail waits, and the other lanes carry on.
    fn mailbox(self: &Arc<Self>, lane: Lane) -> Option<&Mailbox<Mail>> {
        let Lane::Data(pipeline) = lane else { return Some(&self.control) };
        let slot = &self.data[usize::from(pipeline.0)];
        if slot.get().is_none() {
            let mut is_starved = self.is_starved.lock().expect("nothing panics under the lock");
            if slot.get().is_none() {
                match self.start(pipeline) {
                    Ok(mailbox) => _ = slot.set(mailbox),
                    Err(_) if *is_starved => {}
                    Err(error) => tracing::warn!("cannot start lane {pipeline}, so its requests wait: {error}"),
                }
                *is_starved = slot.get().is_none();
            }
        }
        slot.get()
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

/// Collects the mail that one lane posts in a turn, so that each receiver's mailbox is locked and woken only once.
pub(crate) struct Outbox<Mail> {
    /// One batch for each receiver: first the control lane, and then each pipeline.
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
        let deliver = move |lane, batch: &mut Vec<Mail>| {
            if let Some(mailbox) = lanes.mailbox(lane) {
                mailbox.post_all(batch);
            }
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

    /// Delivers the batches, and keeps those whose lanes cannot start.
    pub fn deliver(&mut self) {
        self.addressed.retain(|lane| {
            let batch = &mut self.batches[position(*lane)];
            (self.deliver)(*lane, batch);
            !batch.is_empty()
        });
    }

    /// When [`Outbox::deliver`] should be called again for the batches that it has kept.
    pub fn retry_at(&self) -> Option<Time> {
        (!self.addressed.is_empty()).then(|| crate::now() + RESTART_DELAY)
    }
}
