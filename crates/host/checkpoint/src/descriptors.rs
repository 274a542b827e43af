//! Carries the files that CRIU would change: sockets, eventfds, timerfds and epoll instances.
//!
//! The pager takes them out of the parked program, so CRIU never sees them. Within one network the sockets themselves go to the
//! heir, through a [locker](crate::locker), and the kernel goes on taking their data. All else is made anew from a description.

use crate::clocks::Pair;
use crate::inspect::{Place, copy, info, number};
use crate::sockets::{self, Socket};
use crate::timer_files::TimerFile;
use crate::watches::{self, Watch};
use anyhow::{bail, ensure};
use fatewire_sys::thread::Tid;
use fatewire_sys::{carry, proc};
use procfs::process::{FDInfo, FDTarget, Process};
use rustix::event::{EventfdFlags, PollFlags, epoll, eventfd};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::net::{AddressFamily, SocketType, sockopt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::time::Duration;

/// The kinds of file without a name that are carried here, and those that CRIU keeps as they are.
pub(crate) const KNOWN_KINDS: [&str; 5] = ["[eventfd]", "[timerfd]", "[eventpoll]", "[signalfd]", "[pidfd]"];

#[derive(Serialize, Deserialize)]
enum Form {
    Socket(Socket),
    Counter { count: u64, is_semaphore: bool },
    Timer(TimerFile),
    Epoll(Vec<Watch>),
}

/// One open file.
#[derive(Serialize, Deserialize)]
struct Item {
    form: Form,
    /// The inode of a socket that goes through the locker.
    lives_as: Option<u64>,
    flags: u32,
    owner: [i32; 3],
    places: Vec<Place>,
}

/// The description of a program's [`Descriptors`].
#[derive(Default, Serialize, Deserialize)]
pub struct Table(Vec<Item>);

/// The files of a parked program that the pager carries.
#[derive(Default)]
pub struct Descriptors {
    /// What they are.
    pub table: Table,
    /// The pager's own descriptor of each.
    files: Vec<OwnedFd>,
}

impl Descriptors {
    /// Finds those of these processes, or says why one cannot move. If the program `stays`, its heir is in this network.
    pub fn find(processes: &[Tid], volumes: &[PathBuf], stays: bool) -> anyhow::Result<Self> {
        let volumes = Vec::from_iter(volumes.iter().filter_map(|it| it.canonicalize().ok()));
        let (mut this, mut sockets) = (Self::default(), BTreeMap::new());
        let (mut by_inode, mut nameless) = (BTreeMap::new(), Vec::<usize>::new());
        let mut holders = BTreeMap::new();
        for &id in processes {
            for entry in Process::new(id.0)?.fd()? {
                if let FDInfo { fd, target: FDTarget::Socket(inode), .. } = entry? {
                    holders.insert(inode, (id, fd));
                }
            }
        }
        for &id in processes {
            for entry in Process::new(id.0)?.fd()? {
                let FDInfo { fd, target, .. } = entry?;
                let at = match target {
                    FDTarget::Socket(inode) => {
                        sockets.insert((id.0, fd.cast_unsigned()), inode);
                        match by_inode.get(&inode) {
                            Some(at) => *at,
                            None => *by_inode.entry(inode).or_insert(this.add_socket(
                                copy(id, fd)?,
                                inode,
                                &holders,
                                &volumes,
                                stays,
                            )?),
                        }
                    }
                    FDTarget::AnonInode(kind) if KNOWN_KINDS[..3].contains(&&*kind) => {
                        let file = copy(id, fd)?;
                        let known = nameless.iter().copied().find(|at| carry::is_same_file(&this.files[*at], &file));
                        nameless.extend(known.is_none().then_some(this.files.len()));
                        Some(known.map_or_else(|| this.add(describe(&kind, &file)?, None, file), Ok)?)
                    }
                    _ => None,
                };
                if let Some(at) = at {
                    let flags = number(&proc::read(id, &format!("fdinfo/{fd}"))?, "flags:", 8)?;
                    let closes_on_exec = flags & u64::from(OFlags::CLOEXEC.bits()) != 0;
                    this.table.0[at].places.push(Place {
                        process: id.0,
                        descriptor: fd.cast_unsigned(),
                        closes_on_exec,
                    });
                }
            }
        }
        for (Item { form, places, .. }, file) in this.table.0.iter_mut().zip(&this.files) {
            if let Form::Epoll(all) = form {
                *all = watches::list(file, places, &sockets)?;
            }
        }
        this.check_quiet().map(|()| this)
    }

    fn add(&mut self, form: Form, lives_as: Option<u64>, file: OwnedFd) -> io::Result<usize> {
        let (flags, owner) = (fcntl_getfl(&file)?.bits(), carry::owner(&file)?);
        self.table.0.push(Item { form, lives_as, flags, owner, places: Vec::new() });
        self.files.push(file);
        Ok(self.files.len() - 1)
    }

    fn add_socket(
        &mut self,
        file: OwnedFd,
        inode: u64,
        holders: &BTreeMap<u64, (Tid, i32)>,
        volumes: &[PathBuf],
        stays: bool,
    ) -> anyhow::Result<Option<usize>> {
        let Some(socket) = Socket::of(&file)? else { return Ok(None) };
        let is_unix_connection =
            matches!(socket, Socket::Connection { family, .. } if family == AddressFamily::UNIX.as_raw());
        let peer = is_unix_connection.then(|| sockets::peer_inode(inode)).transpose()?.flatten();
        let own_peer = peer.and_then(|it| holders.get(&it)).map(|(id, fd)| copy(*id, *fd)).transpose()?;
        // Both ends must go the same way.
        let mut paths = [&file].into_iter().chain(&own_peer).flat_map(sockets::paths);
        let lives = stays && !paths.any(|path| volumes.iter().any(|it| path.starts_with(it)));
        drop(paths);
        match &socket {
            // CRIU keeps a Unix connection whose two ends it has.
            Socket::Connection { .. } if !lives && own_peer.is_some() => return Ok(None),
            Socket::Unique(what) if !lives => bail!("it has {what}"),
            _ => {}
        }
        Ok(Some(self.add(Form::Socket(socket), lives.then_some(inode), file)?))
    }

    fn all(&self) -> impl Iterator<Item = (&Item, &OwnedFd)> {
        self.table.0.iter().zip(&self.files)
    }

    /// Fails if a Unix socket holds what would be lost: descriptors, or datagrams unless it goes to the heir itself.
    pub fn check_quiet(&self) -> anyhow::Result<()> {
        for (item, file) in self.all().filter(|(_, file)| sockopt::socket_domain(file) == Ok(AddressFamily::UNIX)) {
            ensure!(number(&info(file)?, "scm_fds:", 10)? == 0, "a descriptor is on its way to it");
            let has_datagram =
                sockopt::socket_type(file)? == SocketType::DGRAM && sockets::readiness(file)?.contains(PollFlags::IN);
            ensure!(item.lives_as.is_some() || !has_datagram, "a Unix datagram waits for it");
        }
        Ok(())
    }

    /// Each place of `process` with its file, in the order of their numbers.
    pub fn places(&self, process: Tid) -> Vec<(Place, BorrowedFd<'_>)> {
        let all = self.all().flat_map(|(item, file)| item.places.iter().map(|it| (*it, file.as_fd())));
        let mut own = Vec::from_iter(all.filter(|(it, _)| it.process == process.0));
        own.sort_by_key(|(it, _)| it.descriptor);
        own
    }

    /// The watches that new epoll instances lack, each with its instance.
    pub fn watches(&self) -> impl Iterator<Item = (&Watch, BorrowedFd<'_>)> {
        self.all().flat_map(|(item, file)| {
            let all = if let Form::Epoll(all) = &item.form { &all[..] } else { &[] };
            all.iter().map(|it| (it, file.as_fd()))
        })
    }

    /// The sockets that are to go through the locker.
    pub fn living(&self) -> Vec<BorrowedFd<'_>> {
        self.all().filter(|(item, _)| item.lives_as.is_some()).map(|(_, file)| file.as_fd()).collect()
    }

    /// Has each connection that no heir takes end with a reset, so that its peer does not take half of a stream for all.
    pub fn abandon(&self) {
        for (_, file) in self.all().filter(|(item, _)| matches!(item.form, Form::Socket(Socket::Connection { .. }))) {
            let _ = sockopt::set_socket_linger(file, Some(Duration::ZERO));
        }
    }
}

fn describe(kind: &str, file: &OwnedFd) -> io::Result<Form> {
    Ok(match kind {
        "[eventfd]" => {
            let text = info(file)?;
            Form::Counter {
                count: number(&text, "eventfd-count:", 16)?,
                is_semaphore: number(&text, "eventfd-semaphore:", 10)? != 0,
            }
        }
        "[timerfd]" => Form::Timer(TimerFile::of(file)?),
        _ => Form::Epoll(Vec::new()),
    })
}

impl Table {
    /// Makes the files for processes that have been restored, or takes them from the `sockets` that have lived on.
    pub fn rebuild(self, mut sockets: BTreeMap<u64, OwnedFd>, skew: Pair) -> anyhow::Result<Descriptors> {
        let (mut files, mut made) = (Vec::new(), Vec::new());
        for Item { form, lives_as, flags, owner, .. } in &self.0 {
            let file = match (form, lives_as.and_then(|it| sockets.remove(&it))) {
                (Form::Socket(Socket::Connection { linger, .. }), Some(file)) => {
                    sockopt::set_socket_linger(&file, *linger).map(|()| file)?
                }
                (_, Some(file)) => file,
                (Form::Socket(socket), None) => {
                    made.push((files.len(), socket));
                    socket.rebuild()?
                }
                (Form::Counter { count, is_semaphore }, None) => {
                    let kind = if *is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() };
                    let file = eventfd(0, EventfdFlags::CLOEXEC | kind)?;
                    rustix::io::write(&file, &count.to_ne_bytes()).map(|_| file)?
                }
                (Form::Timer(timer), None) => timer.rebuild(skew)?,
                (Form::Epoll(_), None) => epoll::create(epoll::CreateFlags::CLOEXEC)?,
            };
            let flags = OFlags::from_bits_retain(*flags);
            fcntl_setfl(&file, flags)?;
            if let [kind, id @ (1..), signal] = *owner {
                carry::set_owner(&file, *owner)?;
                // What has arrived in the pause was announced to the source.
                if flags.contains(OFlags::ASYNC) && sockets::readiness(&file)?.contains(PollFlags::IN) {
                    const GROUP: i32 = 2;
                    let signal = if signal == 0 { libc::SIGIO } else { signal };
                    if kind == GROUP { Tid(id).signal_group(signal) } else { Tid(id).signal_process(signal) }?;
                }
            }
            files.push(file);
        }
        made.into_iter().for_each(|(at, socket)| socket.connect(&files[at]));
        Ok(Descriptors { table: self, files })
    }
}
