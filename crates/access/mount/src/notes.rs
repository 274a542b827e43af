//! Carries a mount's note to the `run` process of a task that uses it, through a socket that is named after that process.

use fatewire_cluster::cli::complain;
use fatewire_wire::{decode, encode};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Display;
use std::fs;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::{Arc, Mutex, PoisonError};

/// The inode of the kernel's first pid namespace.
const FIRST_NAMESPACE: u64 = 0xEFFF_FFFC;

/// The address of the process that has this entry in `/proc`, and the id `pid`. It is the same in every pid namespace.
fn address(entry: impl Display, pid: u32) -> String {
    let inner = || {
        let namespace = fs::metadata(format!("/proc/{entry}/ns/pid")).ok().filter(|it| it.ino() != FIRST_NAMESPACE)?;
        let status = fs::read(format!("/proc/{entry}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let id = status.lines().find_map(|line| line.strip_prefix("NStgid:"))?.split_whitespace().last()?;
        Some(format!("fatewire-run-{id}-{}", namespace.ino()))
    };
    inner().unwrap_or_else(|| format!("fatewire-run-{pid}"))
}

/// Sends a note, and returns the connection on which the answer comes. The calling thread moves for good into the network
/// namespace of the process, where its address is.
pub fn send(pid: u32, note: &impl Serialize) -> io::Result<UnixStream> {
    let network = fs::File::open(format!("/proc/{pid}/ns/net"))?;
    if network.metadata()?.ino() != fs::metadata("/proc/thread-self/ns/net")?.ino() {
        move_into_link_name_space(network.as_fd(), Some(LinkNameSpaceType::Network))?;
    }
    let mut link = UnixStream::connect_addr(&SocketAddr::from_abstract_name(address(pid, pid))?)?;
    if fatewire_sys::peer::of(&link)?.pid.as_raw_pid().cast_unsigned() != pid {
        return Err(io::ErrorKind::AddrInUse.into());
    }
    let note = encode(note);
    link.write_all(&[&note.len().to_ne_bytes()[..], &note].concat()).map(|()| link)
}

/// The socket on which notes arrive. Most programs never get one, so its thread starts only with [`Listener::start`].
pub struct Listener {
    socket: Arc<UnixListener>,
    receive: Arc<Mutex<dyn FnMut(UnixStream) -> io::Result<()> + Send>>,
}

impl Listener {
    /// Has another thread take the notes from now on.
    pub fn start(&self) -> io::Result<()> {
        let (socket, receive) = (self.socket.clone(), self.receive.clone());
        let serve = move || {
            let mut receive = receive.lock().unwrap_or_else(PoisonError::into_inner);
            for error in socket.incoming().flatten().filter_map(|link| receive(link).err()) {
                complain(&format!("cannot record that the task uses a mount: {error}"));
            }
        };
        fatewire_sys::child::without_signals(|| std::thread::Builder::new().name("notes".into()).spawn(serve)).map(drop)
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Makes a listener that passes each note that root sends to `hear`.
pub fn listen<T: DeserializeOwned>(
    mut hear: impl FnMut(T, UnixStream) -> io::Result<()> + Send + 'static,
) -> io::Result<Listener> {
    let socket = UnixListener::bind_addr(&SocketAddr::from_abstract_name(address("self", std::process::id()))?)?;
    let receive = move |mut link: UnixStream| {
        if !fatewire_sys::peer::of(&link)?.uid.is_root() {
            return Ok(());
        }
        let (mut length, mut note) = ([0; size_of::<usize>()], Vec::new());
        link.read_exact(&mut length)?;
        (&link).take(usize::from_ne_bytes(length) as u64).read_to_end(&mut note)?;
        decode(&note).map_or(Ok(()), |note| hear(note, link))
    };
    Ok(Listener { socket: socket.into(), receive: Arc::new(Mutex::new(receive)) })
}
