//! Accepting connections, and sharing them among workers.

use crate::Catalog;
use crate::worker::{self, Arrival, CONNECTIONS_MAX};
use fatewire_client::{Error, Event, Task};
use fatewire_net::Mailbox;
use fatewire_wire::page::PORTS_PER_TASK_MAX;
use rustix::event::{PollFd, PollFlags};
use rustix::process::Pid;
use socket2::Socket;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::Scope;
use std::time::Duration;

/// A worker has a port, so there can be no more of them than a task has ports.
const WORKERS_MAX: usize = PORTS_PER_TASK_MAX as usize;

/// The pause after an `accept` fails for want of descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Room for a deep queue of replies, so that a batch leaves in one call. The kernel caps it.
const SEND_BUFFER_BYTES: usize = 4 << 20;

/// The server's end of a worker. Dropping it makes the worker close its connections and end.
struct Worker {
    arrivals: Option<mpsc::Sender<Arrival>>,
    waker: Mailbox<()>,
    token: Arc<()>,
    thread: Arc<OnceLock<Pid>>,
}

impl Worker {
    fn start<'a>(
        scope: &'a Scope<'a, '_>,
        task: &'a Task,
        catalog: &'a Catalog,
        crowds: &'a [AtomicUsize],
    ) -> Result<Self, Error> {
        let mut port = task.port()?;
        catalog.exports.iter().try_for_each(|export| port.pipelined().attach(&export.attachment))?;
        let (waker, (arrivals, queue)) = (port.pipelined().waker(), mpsc::channel());
        let thread = Arc::new(OnceLock::new());
        let own = thread.clone();
        let work = move || {
            own.get_or_init(rustix::thread::gettid);
            worker::work(port.pipelined(), task.control_page(), catalog, crowds, &queue);
        };
        std::thread::Builder::new().name("nbd".into()).spawn_scoped(scope, work)?;
        Ok(Self { arrivals: Some(arrivals), waker, token: Arc::default(), thread })
    }

    fn connections(&self) -> usize {
        Arc::strong_count(&self.token) - 1
    }

    fn give(&self, socket: Socket) {
        self.arrivals.iter().zip([socket]).for_each(|(queue, socket)| drop(queue.send((socket, self.token.clone()))));
        self.waker.wake();
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.arrivals = None;
        self.waker.wake();
    }
}

/// Serves `catalog` on a listening socket, until the task fails, is asked to stop, or `interrupt` becomes readable.
///
/// At a stop it finishes the commands in progress, flushes the volumes and closes the task.
pub fn serve(task: &Task, catalog: &Catalog, listener: OwnedFd, interrupt: impl AsFd) -> Result<(), Error> {
    let (listener, mut events) = (Socket::from(listener), task.events()?);
    listener.set_nonblocking(true)?;
    let crowds: Vec<_> = catalog.exports.iter().map(|_| AtomicUsize::new(0)).collect();
    std::thread::scope(|scope| {
        // One worker always exists, so that a connection has a place even if no other can be started.
        let mut workers = vec![Worker::start(scope, task, catalog, &crowds)?];
        let listener = listener;
        fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
        loop {
            while let Some(event) = events.try_next() {
                match event {
                    Event::Failed(cause) => {
                        // The workers give the notice, and on a busy machine each might wait long for a core.
                        workers
                            .iter()
                            .filter_map(|worker| worker.thread.get().copied())
                            .for_each(fatewire_sys::scheduling::prioritize_notices);
                        fatewire_sys::scheduling::run_ordinarily();
                        return Err(Error::Failed(cause));
                    }
                    Event::Ended => return Err(Error::Ended),
                    Event::Stop => return Ok(()),
                    Event::Advice(_) | Event::Held(_) | Event::Released => {}
                }
            }
            let mut sources = [listener.as_fd(), events.as_fd(), interrupt.as_fd()]
                .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut sources, None)).map_err(io::Error::from)?;
            if !sources[2].revents().is_empty() {
                return Ok(());
            }
            match accept(&listener) {
                Ok(socket) => {
                    if workers.len() < WORKERS_MAX && workers.iter().all(|worker| worker.connections() > 0) {
                        workers.extend(Worker::start(scope, task, catalog, &crowds));
                    }
                    // With every seat taken, the client sees its connection close.
                    let idlest = workers.iter().min_by_key(|worker| worker.connections());
                    if let Some(worker) = idlest.filter(|worker| worker.connections() < CONNECTIONS_MAX) {
                        worker.give(socket);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => std::thread::sleep(ACCEPT_PAUSE),
            }
        }
    })?;
    let mut port = task.port()?;
    let flushed = catalog.exports.iter().try_for_each(|export| port.flush(&export.attachment));
    task.close(i32::from(flushed.is_err())).and(flushed)
}

fn accept(listener: &Socket) -> io::Result<Socket> {
    let (socket, peer) = listener.accept()?;
    socket.set_nonblocking(true)?;
    // The connection works without these options, so a refusal is ignored.
    if peer.as_socket().is_some() {
        let _ = socket.set_tcp_nodelay(true);
        let _ = socket.set_keepalive(true);
    } else {
        let _ = socket.set_send_buffer_size(SEND_BUFFER_BYTES);
    }
    Ok(socket)
}
