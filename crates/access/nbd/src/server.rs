//! Accepts NBD connections, and spreads them over worker threads.

use crate::Catalog;
use crate::barrier::{Barrier, Entry};
use crate::claims::Claims;
use crate::connection::Server;
use crate::outage;
use crate::worker::{self, Accepted, CONNECTIONS_MAX};
use fatewire_client::{Error, Event, Task};
use fatewire_net::Mailbox;
use fatewire_wire::cut::VolumeNews;
use fatewire_wire::page::PORTS_PER_TASK_MAX;
use fatewire_wire::permit::Permits;
use rustix::event::{PollFd, PollFlags};
use rustix::process::Pid;
use socket2::Socket;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::Scope;
use std::time::Duration;

/// Each worker needs a port of its own, so the limit on a task's ports also limits the workers.
const WORKERS_MAX: usize = PORTS_PER_TASK_MAX as usize;

/// The kernel lowers this to its own limit. A TCP client that overflows the queue may take itself for connected, and wait for ever.
const BACKLOG: i32 = i32::MAX;

/// The pause after an `accept` fails for want of descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The send buffer of a Unix socket. It is large so that a deep queue of replies leaves in one system call. The kernel
/// may grant less.
const SEND_BUFFER_BYTES: usize = 4 << 20;

/// The accepting thread's handle on a worker thread. Dropping it makes the worker close its connections and exit.
struct Worker {
    accepted: Option<mpsc::Sender<Accepted>>,
    waker: Mailbox<()>,
    permits: Permits,
    thread: Arc<OnceLock<Pid>>,
}

impl Worker {
    fn start<'a>(
        scope: &'a Scope<'a, '_>,
        task: &'a Task,
        server: Server<'a>,
        connection_counts: &'a [AtomicUsize],
    ) -> Result<Self, Error> {
        let mut port = task.port()?;
        server.catalog.exports.iter().try_for_each(|export| port.pipelined().attach(&export.attachment))?;
        let (waker, (accepted, queue)) = (port.pipelined().waker(), mpsc::channel());
        let thread = Arc::new(OnceLock::new());
        let own = thread.clone();
        let work = move || {
            own.get_or_init(rustix::thread::gettid);
            worker::work(port.pipelined(), &server, connection_counts, &queue);
        };
        std::thread::Builder::new().name("nbd".into()).spawn_scoped(scope, work)?;
        Ok(Self { accepted: Some(accepted), waker, permits: Permits::default(), thread })
    }

    fn connections(&self) -> usize {
        self.permits.held()
    }

    fn give(&self, socket: Socket, entry: Entry) {
        if let Some(queue) = &self.accepted {
            let _ = queue.send((socket, entry, self.permits.take()));
        }
        self.waker.wake();
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.accepted = None;
        self.waker.wake();
    }
}

/// Serves `catalog` on a listening socket, until the task fails or is asked to stop, or `interrupt` becomes readable.
///
/// At a stop it finishes the commands in progress, flushes the volumes and closes the task.
pub fn serve(task: &Task, catalog: &Catalog, listener: OwnedFd, interrupt: impl AsFd) -> Result<(), Error> {
    let (listener, mut events) = (Socket::from(listener), task.events()?);
    listener.set_nonblocking(true)?;
    listener.listen(BACKLOG)?;
    let connection_counts: Vec<_> = catalog.exports.iter().map(|_| AtomicUsize::new(0)).collect();
    let (barrier, mut accepted) = (Barrier::new()?, 0);
    let (claims, has_dropped) =
        (Vec::from_iter(catalog.exports.iter().map(|_| Claims::default())), AtomicBool::new(false));
    let (control_page, deadline) = (task.control_page(), task.port_options().deadline);
    let server =
        Server { control_page, catalog, barrier: &barrier, claims: &claims, has_dropped: &has_dropped, deadline };
    std::thread::scope(|scope| {
        // The first worker starts at once, so that a connection can be served even if starting more workers fails.
        let mut workers = vec![Worker::start(scope, task, server, &connection_counts)?];
        let listener = listener;
        fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
        loop {
            while let Some(event) = events.try_next() {
                match event {
                    Event::Failed(cause) => {
                        // The workers must now fail their clients' commands. Their priority is raised, since on a busy
                        // machine each could otherwise wait long for a core.
                        for thread in workers.iter().filter_map(|worker| worker.thread.get()) {
                            fatewire_sys::scheduling::prioritize_notices(*thread);
                        }
                        fatewire_sys::scheduling::run_ordinarily();
                        return Err(Error::Failed(cause));
                    }
                    Event::Ended => return Err(Error::Ended),
                    Event::Stop => return Ok(()),
                    Event::Advice(_) | Event::Held(_) | Event::Released => {}
                }
            }
            follow_growth(task, catalog);
            let mut sources = [listener.as_fd(), events.as_fd(), interrupt.as_fd()]
                .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut sources, None)).map_err(io::Error::from)?;
            if !sources[2].revents().is_empty() {
                return Ok(());
            }
            match accept(&listener) {
                Ok(socket) => {
                    if workers.len() < WORKERS_MAX
                        && workers.iter().all(|worker| worker.connections() > 0)
                        && let Ok(worker) = Worker::start(scope, task, server, &connection_counts)
                    {
                        workers.push(worker);
                    }
                    // If every worker is full, `socket` is dropped, and the client sees its connection close.
                    let idlest = workers.iter().min_by_key(|worker| worker.connections());
                    accepted += 1;
                    if let Some(worker) = idlest.filter(|worker| worker.connections() < CONNECTIONS_MAX)
                        && barrier.add(&socket, Entry::new(accepted)).is_ok()
                    {
                        worker.give(socket, Entry::new(accepted));
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => std::thread::sleep(ACCEPT_PAUSE),
            }
        }
    })?;
    let mut port = task.port()?;
    let mut volumes = catalog.exports.iter().map(|export| export.current()).filter(|it| it.durable);
    let mut flushed = volumes.try_for_each(|volume| port.flush(&volume));
    if has_dropped.into_inner() {
        flushed = flushed.and(Err(io::Error::other("a command of a client that had disconnected has failed").into()));
    }
    task.close(i32::from(flushed.is_err())).and(flushed)
}

/// Maps each volume that has grown again, for the connections to come.
fn follow_growth(task: &Task, catalog: &Catalog) {
    for news in task.volume_news() {
        let VolumeNews::Grown(region, bytes) = news else { continue };
        for export in catalog.exports.iter().filter(|it| it.attachment.region == region && it.current().bytes < bytes) {
            // Without room for another mapping, the export goes on at its old size.
            let _ = task.map(&export.source).map(|attachment| export.grow(attachment));
        }
    }
}

fn accept(listener: &Socket) -> io::Result<Socket> {
    let (socket, peer) = listener.accept()?;
    socket.set_nonblocking(true)?;
    // The connection works without these options, so a refusal is ignored.
    if peer.as_socket().is_some() {
        let _ = socket.set_tcp_nodelay(true);
        let _ = socket.set_tcp_keepalive(&outage::PROBES);
    } else {
        let _ = socket.set_send_buffer_size(SEND_BUFFER_BYTES);
    }
    Ok(socket)
}
