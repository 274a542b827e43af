//! Performs the steps that need root, for pagers that run without it, starts porters and wardens, and lends the lookout. See
//! [`FromTask::PrivilegedChannel`].
//!
//! A tenant chooses the descriptors that arrive here, and can make any call on one of them block. So each task gets its
//! own helper thread.
//!
//! [`FromTask::PrivilegedChannel`]: fatewire_wire::local::FromTask::PrivilegedChannel

use super::handover::Pass;
use fatewire_gate::{Gate, Lookout, porter};
use fatewire_processor::ClientId;
use fatewire_sys::control_page;
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_sys::pins::find_unpinned;
use fatewire_sys::uffd::{MemoryKind, Uffd, open_device};
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::local::{FromProcessor, PrivilegedStep, STEP_BYTES_MAX, Unpinned};
use fatewire_wire::{Malformed, Time, decode, encode};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// The most helper threads of one user that may remain after their tasks have gone. At this limit, the user's new tasks
/// get no helper.
const BLOCKED_PER_USER_MAX: usize = 64;

/// The channels on which helper threads wait for steps. It changes only under a [`Pass`].
static CHANNELS: Mutex<BTreeMap<ClientId, Arc<PacketSocket>>> = Mutex::new(BTreeMap::new());

pub(super) fn channels() -> MutexGuard<'static, BTreeMap<ClientId, Arc<PacketSocket>>> {
    CHANNELS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// How often porters that have ended are reaped.
const REAPING_PERIOD: Duration = Duration::from_secs(1);

/// A thread, and then the process that it has left behind, if any.
struct Helper {
    user: u32,
    thread: Option<JoinHandle<Option<Child>>>,
    process: Option<Child>,
}

impl Helper {
    fn is_alive(&mut self) -> bool {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            self.process = thread.join().ok().flatten();
        }
        self.thread.is_some() || self.process.as_mut().is_some_and(|it| matches!(it.try_wait(), Ok(None)))
    }
}

/// Each client's helper.
#[derive(Default)]
pub(super) struct PrivilegedHelpers {
    helpers: BTreeMap<ClientId, Helper>,
    reaped: Time,
}

impl PrivilegedHelpers {
    /// Forgets the helpers that have ended, if that is due.
    pub fn reap(&mut self, now: Time) {
        if now.since(self.reaped) >= REAPING_PERIOD {
            self.reaped = now;
            self.helpers.retain(|_, helper| helper.is_alive());
        }
    }

    /// Whether a client's helper still runs.
    pub fn is_alive(&mut self, client: ClientId) -> bool {
        self.helpers.get_mut(&client).is_some_and(Helper::is_alive)
    }

    /// Starts a client's helper thread, which answers with `serve`. `is_connected` says whether a client is
    /// still connected.
    pub fn start(
        &mut self,
        client: ClientId,
        user: u32,
        connection: &Arc<PacketSocket>,
        is_connected: impl Fn(ClientId) -> bool,
        serve: impl FnOnce(&PacketSocket, Pass) -> io::Result<Option<Child>> + Send + 'static,
    ) {
        self.helpers.retain(|id, helper| (*id != client && is_connected(*id)) || helper.is_alive());
        let blocked = self.helpers.iter().filter(|(id, helper)| helper.user == user && !is_connected(**id));
        let started = if self.helpers.contains_key(&client) {
            Err(io::Error::other("the task has that channel already"))
        } else if blocked.count() >= BLOCKED_PER_USER_MAX {
            Err(io::Error::other("descriptors from this user's earlier tasks have yet to close"))
        } else {
            let (connection, pass) = (connection.clone(), Pass::take());
            let work = move || serve(&connection, pass).inspect_err(|error| refuse(&connection, error)).ok()?;
            thread::Builder::new().name("privileged_helpers".into()).spawn(work)
        };
        match started {
            Ok(thread) => drop(self.helpers.insert(client, Helper { user, thread: Some(thread), process: None })),
            Err(error) => refuse(connection, &error),
        }
    }
}

fn refuse(connection: &PacketSocket, error: &io::Error) {
    // If the client's socket is full, the refusal is lost and the client times out.
    let _ = connection.send(&encode(&FromProcessor::PrivilegedChannel(Err(error.to_string()))), None);
}

fn hand_over(connection: &PacketSocket, channel: PacketSocket) -> io::Result<()> {
    connection.send(&encode(&FromProcessor::PrivilegedChannel(Ok(()))), Some(channel.as_fd()))
}

/// BPF programs that this process keeps in place, or why it could not load them, and when.
type Held<T> = Mutex<Option<Result<Arc<T>, (String, Instant)>>>;
static GATE: Held<Gate> = Mutex::new(None);
static LOOKOUT: Held<Lookout> = Mutex::new(None);

/// Keeps programs in place from now on, or says why not. An attempt to load them takes a third of a second, so a failure stands
/// for a while.
fn hold<T>(held: &Held<T>, open: fn() -> io::Result<T>) -> Result<Arc<T>, String> {
    const FAILURE_STANDS: Duration = Duration::from_secs(600);
    let mut outcome = held.lock().unwrap_or_else(PoisonError::into_inner);
    outcome.take_if(|it| it.as_ref().is_err_and(|(_, when)| when.elapsed() > FAILURE_STANDS));
    let open = || open().map(Arc::new).map_err(|error| (error.to_string(), Instant::now()));
    outcome.get_or_insert_with(open).clone().map_err(|(why, _)| why)
}

/// Sends the client a channel, and on that the lookout.
pub(super) fn serve_lookout(connection: &PacketSocket) -> io::Result<()> {
    let (channel, far_end) = PacketSocket::pair()?;
    hand_over(connection, far_end)?;
    match hold(&LOOKOUT, Lookout::open) {
        Ok(lookout) => lookout.send(&channel),
        Err(why) => porter::excuse(&channel, why),
    }
    Ok(())
}

/// Starts a porter for the pager with this process id. The porter needs nothing more of this
/// process, and outlives it.
pub(super) fn serve_porter(
    connection: &PacketSocket,
    pager: Pid,
    page: &ControlPage,
    pass: Pass,
) -> io::Result<Option<Child>> {
    let page = control_page::file_of(page)?;
    let (channel, far_end) = PacketSocket::pair()?;
    hand_over(connection, far_end)?;
    if let Err(why) = hold(&GATE, Gate::open) {
        porter::excuse(&channel, why);
        return Ok(None);
    }
    // The porter inherits the pager's cores from this thread. If that fails, it runs on the blade's.
    let _ = sched_getaffinity(Some(pager)).and_then(|cores| sched_setaffinity(None, &cores));
    // The client has had its answer, and sees the channel close if there is no porter.
    let porter = porter::spawn(channel, page);
    drop(pass);
    Ok(porter.inspect_err(|error| tracing::warn!(%error, "cannot start a porter")).ok())
}

/// Starts `fatewire warden` for the pager that has this pidfd and user. Like a porter, it outlives this process.
pub(super) fn serve_warden(connection: &PacketSocket, pager: Option<OwnedFd>, user: u32) -> io::Result<Child> {
    let pager = pager.ok_or_else(|| io::Error::other("its processor blade has no descriptor for the pager"))?;
    let (channel, far_end) = PacketSocket::pair()?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0("fatewire").args(["warden", &user.to_string()]).env_clear().current_dir("/").process_group(0);
    let warden = command.stdin(channel.as_fd().try_clone_to_owned()?).stdout(pager).stderr(Stdio::null()).spawn()?;
    // Without its channel the warden only waits for the pager's end, and must still be reaped.
    let _ = hand_over(connection, far_end);
    Ok(warden)
}

/// Sends the client a channel, and serves it.
pub(super) fn offer_steps(client: ClientId, connection: &PacketSocket, pass: Pass) -> io::Result<()> {
    let (channel, far_end) = PacketSocket::pair()?;
    channel.send(&[0], Some(open_device()?.as_fd()))?;
    hand_over(connection, far_end)?;
    serve_steps(client, connection, channel, pass)
}

/// Performs each step that the client requests on `channel`, until that or the connection closes.
pub(super) fn serve_steps(
    client: ClientId,
    connection: &PacketSocket,
    channel: PacketSocket,
    mut pass: Pass,
) -> io::Result<()> {
    let channel = Arc::new(channel);
    channels().insert(client, channel.clone());
    let mut goes_on = Ok(true);
    while goes_on == Ok(true) {
        drop(pass);
        let mut sources = [PollFd::new(&channel, PollFlags::IN), PollFd::new(connection, PollFlags::HUP)];
        let polled = rustix::io::retry_on_intr(|| poll(&mut sources, None));
        pass = Pass::take();
        goes_on = polled.map(|_| sources[1].revents().is_empty() && perform_step(connection, &channel));
    }
    channels().remove(&client);
    // The close may block, and so would an `exec` that met it.
    drop(channel);
    drop(pass);
    Ok(goes_on.map(drop)?)
}

/// Returns whether the channel is still of use.
fn perform_step(connection: &PacketSocket, channel: &PacketSocket) -> bool {
    let mut packet = [0; STEP_BYTES_MAX];
    let Received::Packet(length, Some(file)) = channel.receive(&mut packet) else { return false };
    match decode(&packet[..length]) {
        Ok(PrivilegedStep::Enable { is_for_shared }) => {
            // The pager learns whether this worked by using the userfaultfd. The ring only shortens its wait.
            let _ = Uffd::from(file).enable(if is_for_shared { MemoryKind::Shared } else { MemoryKind::Private });
            let _ = connection.send(&encode(&FromProcessor::Ring), None);
            true
        }
        Ok(PrivilegedStep::FindUnpinned(pages)) => {
            let found: Unpinned = find_unpinned(file.as_fd(), &pages).map_err(|it| it.raw_os_error().unwrap_or(0));
            channel.send(&encode(&found), None).is_ok()
        }
        Err(Malformed) => false,
    }
}
