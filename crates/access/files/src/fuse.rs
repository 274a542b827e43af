//! A FUSE file system whose root is one regular file.

mod locks;

use self::locks::{Arbiter, Claim, Locks};
use crate::call::may_be_in_truncate;
use crate::mount_point::path_of;
use crate::on_behalf::open_file_for;
use crate::whole_pages::{Unserved, WholePages};
use crate::{Device, Error};
use fatewire_client::lock::{Lock, Owner};
use fatewire_sys::mount::device_number;
use fatewire_sys::workers::Workers;
use fatewire_wire::service::Account;
use fuser::{
    Config, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, InitFlags,
    KernelConfig, LockOwner, LockType, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyLock, ReplyOpen, ReplyStatfs,
    ReplyWrite, Request, RequestId, Session, SessionACL, SetAttr, TimeOrNow, WriteFlags,
};
use rustix::mount::{MountFlags, mount};
use rustix::process::{getegid, geteuid};
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

/// The type under which the file system is listed.
pub const TYPE: &str = "fuse.fatewire";

/// How many requests one file serves at a time. The kernel queues the rest.
pub(crate) const THREADS_PER_FILE: usize = 4;

/// The same under a file system, whose reads may each wait for a disk.
const THREADS_PER_FILE_SYSTEM: u16 = 32;

/// Each file has one more thread, for the writes that are cut in mid-page.
static CUT_WRITERS: Workers<usize> = Workers::new("files");

const BLOCK_BYTES: u32 = 4096;

/// Nothing checks this mode, since only the task sees the file. SQLite gives it to the journal, which others could see.
const PERMISSIONS: u16 = 0o600;

/// Who uses a file.
pub enum Users<'a> {
    /// A task's programs, each of whose calls must be atomic within a page, and whose locks the rack keeps. They may run as another
    /// user than this process.
    Programs(Arbiter, Option<&'a Account>),
    /// A loop device under a mounted file system. Nothing else uses the volume, so a page's pieces need not be written
    /// atomically.
    FileSystem,
}

/// Shows the device at `path`, in this process's mount namespace, until it is unmounted or the process ends.
///
/// An existing file at `path` is covered by the mount and left unchanged. Otherwise an empty file is created as the
/// mount point, and is not removed later. The returned thread ends once the file has been unmounted and closed.
pub fn show(device: Arc<impl Device>, path: &Path, users: Users<'_>) -> Result<JoinHandle<io::Result<()>>, Error> {
    if let Users::Programs(_, Some(user)) = users {
        let file = open_file_for(user, path)?;
        return start(device, (path, path_of(&file).as_ref()), users).map_err(Error::Fuse);
    }
    match File::create_new(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(Error::Path(path.into(), error)),
        _ if !fs::metadata(path).is_ok_and(|found| found.is_file()) => return Err(Error::NotAFile(path.into())),
        _ => {}
    }
    start(device, (path, path), users).map_err(Error::Fuse)
}

/// Mounts the file on `target`, which is where `path` leads.
fn start(
    device: Arc<impl Device>,
    (path, target): (&Path, &Path),
    users: Users<'_>,
) -> io::Result<JoinHandle<io::Result<()>>> {
    let fuse = File::options().read(true).write(true).open("/dev/fuse")?;
    let (fd, user, group) = (fuse.as_raw_fd(), geteuid().as_raw(), getegid().as_raw());
    // `allow_other` lets any user who can reach the path use the file, since a program may change its user after it
    // starts.
    let options = CString::new(format!("fd={fd},rootmode=100000,user_id={user},group_id={group},allow_other"))?;
    mount("fatewire", target, TYPE, MountFlags::NOSUID | MountFlags::NODEV, options.as_c_str())?;
    let owner = if let Users::Programs(_, Some(account)) = users { (account.uid, account.gid) } else { (user, group) };
    let locks = if let Users::Programs(arbiter, _) = users { Some(Locks::start(arbiter)?) } else { None };
    let pages = Arc::new(WholePages::new(locks.is_some().then(|| device_number(path)).transpose()?));
    let threads = if locks.is_some() { THREADS_PER_FILE } else { THREADS_PER_FILE_SYSTEM.into() };
    let file = OneFile { device, pages, locks, owner, opens: AtomicU64::default() };
    let mut config = Config::default();
    config.n_threads = Some(threads);
    let session = Session::from_fd(file, fuse.into(), SessionACL::All, config)?;
    thread::Builder::new().name("files".into()).spawn(|| session.run())
}

struct OneFile<D> {
    device: Arc<D>,
    pages: Arc<WholePages>,
    /// It is `None` for [`Users::FileSystem`].
    locks: Option<Locks>,
    /// The ids of its user and its group.
    owner: (u32, u32),
    opens: AtomicU64,
}

impl<D: Device> OneFile<D> {
    /// Replies with the current time as the file's modification time, because another task may write to the device at
    /// any moment.
    fn reply_attributes(&self, reply: ReplyAttr) {
        let (now, size) = (SystemTime::now(), self.device.bytes());
        let attributes = FileAttr {
            ino: INodeNo::ROOT,
            size,
            blocks: size / 512,
            atime: now,
            mtime: now,
            ctime: now,
            crtime: now,
            kind: FileType::RegularFile,
            perm: PERMISSIONS,
            nlink: 1,
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: BLOCK_BYTES,
            flags: 0,
        };
        // `losetup` and `mount -o loop` ask for the attributes of every loop device's file. Cached ones keep them from
        // waiting for a mount that is paused.
        let valid_for = if self.locks.is_none() { Duration::from_secs(u32::MAX.into()) } else { Duration::ZERO };
        reply.attr(&valid_for, &attributes);
    }

    fn locks(&self) -> &Locks {
        self.locks.as_ref().expect("the kernel sends lock calls and closes only if it was asked to")
    }

    /// Returns how many of the `bytes` at `offset` lie within the file.
    fn fit(&self, offset: u64, bytes: usize) -> usize {
        usize::try_from(self.device.bytes().saturating_sub(offset)).map_or(bytes, |room| room.min(bytes))
    }
}

fn errno(cause: &Unserved) -> Errno {
    match cause {
        Unserved::MayTear => Errno::EINVAL,
        Unserved::Device => Errno::EIO,
        Unserved::Full => Errno::ENOSPC,
    }
}

/// Whether the file has the owner, mode and times that `changes` asks for. Nothing stores others.
fn keeps_attributes(changes: &SetAttr, owner: (u32, u32)) -> bool {
    changes.mode.is_none_or(|mode| mode.bits() & 0o7777 == PERMISSIONS)
        && changes.uid.is_none_or(|user| user == owner.0)
        && changes.gid.is_none_or(|group| group == owner.1)
        && [changes.atime, changes.mtime].iter().flatten().all(|time| *time == TimeOrNow::Now)
}

fn reply_done(reply: ReplyEmpty, outcome: io::Result<()>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(errno(&error.into())),
    }
}

impl<D: Device> Filesystem for OneFile<D> {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config.set_max_background(2 * THREADS_PER_FILE_SYSTEM).expect("it is not zero");
        let locks = self.locks.as_ref().map(|_| InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS);
        config.add_capabilities(locks.unwrap_or(InitFlags::empty())).map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn getattr(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.reply_attributes(reply);
    }

    /// The size is fixed, so `truncate` and `ftruncate` are refused, and `O_TRUNC` leaves zeros. The kernel sends the same
    /// request, with no handle, for `O_TRUNC` as for `truncate` to zero.
    fn setattr(
        &self,
        request: &Request,
        _: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let outcome = match (changes.size, handle) {
            _ if !keeps_attributes(&changes, self.owner) => Err(Errno::EPERM),
            (Some(0), None) if !may_be_in_truncate(request.pid()) => {
                self.device.zero(0, self.device.bytes()).map_err(|error| errno(&error.into()))
            }
            (Some(size), _) if size != self.device.bytes() => Err(Errno::EINVAL),
            _ => Ok(()),
        };
        match outcome {
            Ok(()) => self.reply_attributes(reply),
            Err(error) => reply.error(error),
        }
    }

    /// Direct I/O sends every read and write here, and makes the kernel refuse a shared `mmap`.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let mut flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        flags.set(FopenFlags::FOPEN_NOFLUSH, self.locks.is_none());
        reply.opened(FileHandle(self.opens.fetch_add(1, Relaxed)), flags);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, process: LockOwner, reply: ReplyEmpty) {
        self.locks().flush(Owner { id: process.0, is_flock: false }, reply);
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        file: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        match &self.locks {
            Some(locks) => locks.release(file, reply),
            None => reply.ok(),
        }
    }

    fn getlk(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let (owner, is_exclusive) = (Owner { id: owner.0, is_flock: false }, kind == LockType::Write);
        self.locks().test(Lock { owner, first, last, is_exclusive, pid: 0 }, reply);
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = Lock {
            owner: Owner { id: owner.0, is_flock: false },
            first,
            last,
            is_exclusive: kind == LockType::Write,
            pid,
        };
        self.locks().set(Claim { id: request.request_id(), file, lock, waits, reply }, kind);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = Lock {
            is_exclusive: kind == LockType::Write,
            pid,
            ..locks::everything(Owner { id: owner.0, is_flock: true })
        };
        self.locks().set(Claim { id: request.request_id(), file, lock, waits, reply }, kind);
    }

    /// Only a wait for a lock ends early.
    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.locks.as_ref().map(|locks| locks.interrupt(request)).ok_or(Errno::ENOSYS)
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self.pages.read(&*self.device, request.pid(), offset, self.fit(offset, size as usize)) {
            Ok(data) => reply.data(&data),
            Err(cause) => reply.error(errno(&cause)),
        }
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let data = &data[..self.fit(offset, data.len())];
        if data.is_empty() {
            return reply.error(Errno::ENOSPC);
        }
        let (device, bytes) = (self.device.clone(), data.len().try_into().expect("a request's length is a u32"));
        // Under direct I/O the kernel sends no `fsync` for a synchronous write. It sets `O_DSYNC` for every kind of one.
        let flush = move |()| if flags.0 & libc::O_DSYNC == 0 { Ok(()) } else { Ok(device.flush()?) };
        let finish = move |written: Result<(), Unserved>| match written.and_then(flush) {
            Ok(()) => reply.written(bytes),
            Err(cause) => reply.error(errno(&cause)),
        };
        match self.pages.write(&*self.device, request.pid(), offset, data) {
            Ok(Some(cut)) => {
                let (device, pages) = (self.device.clone(), self.pages.clone());
                CUT_WRITERS
                    .run(Arc::as_ptr(&pages).addr(), move || finish(pages.complete(&*device, cut).map_err(Into::into)));
            }
            other => finish(other.map(drop)),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply_done(reply, self.device.flush());
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let within = length.min(self.device.bytes().saturating_sub(offset));
        if within < length && !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) {
            reply.error(Errno::ENOSPC);
        } else if !mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            // Only a write takes room on the blades, so none can be promised.
            reply.error(Errno::EOPNOTSUPP);
        } else if within > 0 {
            reply_done(reply, self.device.zero(offset, within));
        } else {
            reply.ok();
        }
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.statfs(self.device.bytes() / u64::from(BLOCK_BYTES), 0, 0, 1, 0, BLOCK_BYTES, 255, BLOCK_BYTES);
    }
}
