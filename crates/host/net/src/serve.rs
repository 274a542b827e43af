//! A whole part: a control lane, data lanes that start when first needed, and a acceptor.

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
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

/// How long a data lane polls before it sleeps. It covers a tenant's usual time from one fault to the next on
/// that lane, given that its memory is spread over several.
const LANE_SPIN: Duration = Duration::from_millis(1);

/// One thread finishes about 12,000 handshakes a second. A part that may get thousands of links at once has a thread
/// for each so many of them, if it has the cores.
const DESCRIPTORS_PER_ACCEPT_THREAD: u64 = 4096;
const PIPELINES_PER_ACCEPT_THREAD: usize = 4;

/// How a part runs its data lanes.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// One entry for each pipeline of the rack: the core that its lane is pinned to, if any.
    pub lane_cores: Vec<Option<usize>>,
    /// Lanes poll briefly before they sleep. One such thread keeps a core awake, and a second only gets in its way.
    /// Such lanes also start to send a long burst before their turn ends.
    pub spin: bool,
    /// The cores on which a lane that does not spin may poll, while it is busy and they are idle.
    pub polling_cores: Vec<usize>,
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
                    && let Err(error) = pin_to_core(core)
                {
                    tracing::warn!("a lane cannot use core {core}, and will be slower: {error}");
                }
                driver.offers_rings = options.shared_memory;
                driver.writes_early = options.spin;
                driver.preview = Data::preview;
                driver.idle.boost();
                if options.spin {
                    driver.spin(LANE_SPIN);
                }
                driver.idle.migration =
                    Migration::new(options.lane_cores[usize::from(pipeline.0)], &options.polling_cores);
                let mut machine = make_lane(pipeline);
                loop {
                    driver.turn(&mut machine, Time::NEVER);
                }
            }),
        });
        driver.outbox = Some(Outbox::new(lanes.clone()));
        let routes = lanes.clone();
        let accept_threads =
            usize::try_from(options.descriptors.div_ceil(DESCRIPTORS_PER_ACCEPT_THREAD)).unwrap_or(usize::MAX);
        let accept_threads = accept_threads.min(usize::from(pipelines) / PIPELINES_PER_ACCEPT_THREAD).max(1);
        let acceptor = Acceptor::open(listener, credentials, pipelines, accept_threads, move |lane, peer, stream| {
            if let Some(mailbox) = routes.mailbox(lane) {
                mailbox.hand_over(peer, stream);
            }
        })?;
        io::Result::Ok((driver, lanes, acceptor))
    };
    let (mut driver, lanes, _acceptor) = match start() {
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
