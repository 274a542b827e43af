//! Keeps a program's sockets open while it moves within one network.
//!
//! The source packs them into a *parcel*, which is one socket that has them all in its queue. It leaves that in two *lockers*,
//! one at its own processor blade and one at the heir's, so either blade may fail or restart. The next attempt on that host
//! asks both for it.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer};
use rustix::net::{SendAncillaryMessage, SendFlags, SocketFlags, SocketType};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The most descriptors in one message.
const BATCH: usize = 250;
/// The longest that one end waits for the other's message.
const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// How long a locker waits for a parcel.
const FILLING_WAIT: Duration = Duration::from_secs(3600);
/// How long it keeps one once the source has ended, which that does only when the rack has placed its heir.
const CLAIMING_WAIT: Duration = Duration::from_secs(30);

fn send(to: impl AsFd, files: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(BATCH))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(files));
    Ok(net::sendmsg(to, &[IoSlice::new(&[0])], &mut control, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).map(drop)?)
}

/// The descriptors in the next message, if there is one.
fn receive(from: impl AsFd) -> Option<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(BATCH))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(from, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
        .ok()
        .filter(|it| it.bytes > 0)?;
    let batches =
        control.drain().filter_map(|it| if let RecvAncillaryMessage::ScmRights(it) = it { Some(it) } else { None });
    Some(batches.flatten().collect())
}

/// Gives `act` a path that is short enough for a socket.
fn at<T>(path: &Path, act: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let folder = File::open(path.parent().ok_or(io::ErrorKind::InvalidInput)?)?;
    act(Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(path.file_name().unwrap_or_default()))
}

/// The start of the paths of a service's lockers.
#[derive(Clone)]
pub struct Lockers(pub PathBuf);

/// What the lockers have handed out.
pub struct Parcels(Vec<OwnedFd>);

impl Lockers {
    /// Those of a service, in a folder that only root can change.
    pub fn of(folder: &Path, tenant: &str, name: &str) -> Self {
        let hash = ring::digest::digest(&ring::digest::SHA256, format!("{tenant} {name}").as_bytes());
        Self(
            folder
                .join(format!("locker {:x}", u128::from_le_bytes(*hash.as_ref().first_chunk().expect("it is longer")))),
        )
    }

    /// The source's and the heir's.
    fn paths(&self) -> [PathBuf; 2] {
        [" source", " heir"].map(|it| OsString::from_iter([self.0.as_os_str(), it.as_ref()]).into())
    }

    /// Opens the source's, and forgets the heir's of an earlier trial.
    pub fn open_for_source(&self) -> io::Result<()> {
        let [own, heirs] = self.paths();
        let _ = fs::remove_file(heirs);
        open(own)
    }

    /// Opens the heir's.
    pub fn open_for_heir(&self) -> io::Result<()> {
        let [_, own] = self.paths();
        open(own)
    }

    /// Whether the last trial has chosen a processor blade in this network.
    pub fn is_heir_here(&self) -> bool {
        self.paths()[1].exists()
    }

    fn tell(&self, files: &[BorrowedFd<'_>]) -> Vec<UnixStream> {
        let streams = self.paths().into_iter().filter_map(|it| at(&it, UnixStream::connect).ok());
        streams.filter(|it| send(it, files).and_then(|()| it.set_read_timeout(Some(ANSWER_WAIT))).is_ok()).collect()
    }

    /// Leaves sockets in them, which wait for as long as this process lives, and then a while longer.
    pub fn fill(&self, sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
        let (packer, parcel) = net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        sockets.chunks(BATCH).try_for_each(|batch| send(&packer, batch))?;
        let streams = self.tell(&[parcel.as_fd()]);
        let is_kept = !streams.is_empty();
        std::mem::forget(streams);
        if is_kept { Ok(()) } else { Err(io::Error::other("both processor blades have restarted")) }
    }

    /// Asks for what has been left in them.
    pub fn claim(&self) -> Parcels {
        Parcels(self.tell(&[]).iter().find_map(|it| receive(it).filter(|it| !it.is_empty())).unwrap_or_default())
    }
}

impl Parcels {
    /// Takes out all that waits in them, by inode.
    pub fn empty(&self) -> BTreeMap<u64, OwnedFd> {
        let sockets = self.0.iter().flat_map(|parcel| std::iter::from_fn(move || receive(parcel))).flatten();
        sockets.filter_map(|it| Some((rustix::fs::fstat(&it).ok()?.st_ino, it))).collect()
    }
}

/// Opens a locker in place of any earlier one, and serves it on a thread of its own.
fn open(path: PathBuf) -> io::Result<()> {
    let _ = fs::remove_file(&path);
    let listener = at(&path, UnixListener::bind)?;
    fs::set_permissions(&path, Permissions::from_mode(0o600))?;
    let own = fs::metadata(&path)?.ino();
    let serve = move || {
        let (mut parcel, mut source, mut due) = (None::<OwnedFd>, None, Instant::now() + FILLING_WAIT);
        loop {
            if poll(&mut [PollFd::new(&listener, PollFlags::IN)], Some(&Timespec { tv_sec: 1, tv_nsec: 0 })) == Ok(1)
                && let Ok((stream, _)) = listener.accept()
            {
                match stream.set_read_timeout(Some(ANSWER_WAIT)).ok().and_then(|()| receive(&stream)?.pop()) {
                    Some(new) => (parcel, source) = (Some(new), Some(stream)),
                    None => _ = send(&stream, Vec::from_iter(parcel.as_ref().map(AsFd::as_fd)).as_slice()),
                }
            }
            due = if source.is_some() { Instant::now() + CLAIMING_WAIT } else { due };
            source.take_if(|it| crate::sockets::readiness(it).is_ok_and(|it| it.contains(PollFlags::HUP)));
            if Instant::now() > due || !fs::metadata(&path).is_ok_and(|it| it.ino() == own) {
                return;
            }
        }
    };
    std::thread::Builder::new().name("locker".into()).spawn(serve).map(drop)
}
