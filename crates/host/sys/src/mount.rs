//! Mount namespaces, and identifying or stopping a mounted file system.

use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
use rustix::ioctl::{NoArg, Setter, ioctl, opcode};
use rustix::mount::{MountPropagationFlags, OpenTreeFlags, mount_change, open_tree};
use rustix::process::{Pid, WaitOptions, getegid, geteuid, waitpid};
use rustix::thread::{ThreadNameSpaceType, UnshareFlags, move_into_thread_name_spaces, unshare_unsafe};
use std::ffi::CString;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io, thread};

/// The device number of a file's file system. The kernel answers without asking that file system's server.
pub fn device_number(path: impl AsRef<Path>) -> io::Result<u64> {
    let file = statx(CWD, path.as_ref(), AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok(makedev(file.stx_dev_major, file.stx_dev_minor))
}

/// Calls `stat` in a child process that holds no descriptors, so that it can wait for a FUSE file of this process without
/// keeping that alive. The child sends no SIGCHLD, so it does not matter whether that is ignored.
pub fn stat_in_child(path: &Path) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: without flags, `clone` copies the process as `fork` does. The child makes only system calls, on its own
    // copy of the memory, and never returns.
    let child = unsafe {
        let child = libc::syscall(libc::SYS_clone, 0_usize, 0_usize, 0_usize, 0_usize, 0_usize);
        if child == 0 {
            let mut found = std::mem::MaybeUninit::uninit();
            let is_done = libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) == 0
                && libc::stat(path.as_ptr(), found.as_mut_ptr()) == 0;
            libc::_exit(if is_done { 0 } else { *libc::__errno_location() });
        }
        child
    };
    let child = i32::try_from(child).ok().filter(|id| *id > 0).ok_or_else(io::Error::last_os_error)?;
    let any_kind = WaitOptions::from_bits_retain(libc::__WALL.cast_unsigned());
    let ended = rustix::io::retry_on_intr(|| waitpid(Pid::from_raw(child), any_kind))?;
    match ended.and_then(|(_, status)| status.exit_status()) {
        Some(0) => Ok(()),
        Some(errno) => Err(io::Error::from_raw_os_error(errno)),
        None => Err(io::Error::other("the process that looked at it was killed")),
    }
}

/// Moves this process into its own mount namespace, into which the host's later mounts propagate if they are shared. Call it before
/// starting any thread.
///
/// A user other than root also needs a user namespace for that, in which it keeps its own ids.
pub fn isolate() -> io::Result<()> {
    let (user, group) = (geteuid(), getegid());
    let flags = if user.is_root() { UnshareFlags::NEWNS } else { UnshareFlags::NEWNS | UnshareFlags::NEWUSER };
    // SAFETY: only unsharing the descriptor table can invalidate what other threads hold, and these flags do not.
    unsafe { unshare_unsafe(flags) }?;
    if !user.is_root() {
        // No setuid file gains anything in such a namespace, and the gate takes only root's threads without this.
        rustix::thread::set_no_new_privs(true)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{0} {0} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("{0} {0} 1", group.as_raw()))?;
    }
    Ok(mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}

/// Runs `work` on a thread that has entered the mount namespace of the process behind a pidfd.
pub fn in_namespace_of<T: Send>(process: BorrowedFd<'_>, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let enter = || {
        // SAFETY: only unsharing the descriptor table can invalidate what other threads hold, and this flag does not.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        move_into_thread_name_spaces(process, ThreadNameSpaceType::MOUNT)?;
        work()
    };
    thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, enter)?.join().expect("a panic ends the process"))
}

/// Moves the calling thread for good into a mount namespace, in which `root` becomes its root and working folder.
pub fn move_thread_into(namespace: BorrowedFd<'_>, root: BorrowedFd<'_>) -> io::Result<()> {
    // SAFETY: only unsharing the descriptor table can invalidate what other threads hold, and this flag does not.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    rustix::thread::move_into_link_name_space(namespace, Some(rustix::thread::LinkNameSpaceType::Mount))?;
    Ok(rustix::process::fchdir(root).and_then(|()| rustix::process::chroot("."))?)
}

/// Copies the mount at `root`, with those inside it. No unmount of the originals spreads to the copy.
pub fn copy_tree(root: impl AsFd) -> io::Result<OwnedFd> {
    copy(root, OpenTreeFlags::AT_RECURSIVE, libc::MS_PRIVATE)
}

/// Copies the mount at `root` alone. If it is shared, later mounts and unmounts on it spread to the copy, but not back.
pub fn copy_downstream(root: impl AsFd) -> io::Result<OwnedFd> {
    copy(root, OpenTreeFlags::empty(), libc::MS_SLAVE)
}

/// Like [`copy_tree`], but the copy of the outermost mount is read-only.
pub fn copy_read_only(root: impl AsFd) -> io::Result<OwnedFd> {
    make_read_only(copy_tree(root)?)
}

/// Makes the mount at `root` read-only, but no other of its file system. It fails while a file is open for writing there.
pub fn make_read_only(root: OwnedFd) -> io::Result<OwnedFd> {
    let change = libc::mount_attr { attr_set: libc::MOUNT_ATTR_RDONLY, attr_clr: 0, propagation: 0, userns_fd: 0 };
    set_attributes(root, OpenTreeFlags::AT_EMPTY_PATH, change)
}

fn copy(root: impl AsFd, extent: OpenTreeFlags, propagation: u64) -> io::Result<OwnedFd> {
    let whole = OpenTreeFlags::AT_EMPTY_PATH | extent;
    let copy = open_tree(root, "", whole | OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    set_attributes(copy, whole, libc::mount_attr { attr_set: 0, attr_clr: 0, propagation, userns_fd: 0 })
}

fn set_attributes(copy: OwnedFd, whole: OpenTreeFlags, change: libc::mount_attr) -> io::Result<OwnedFd> {
    // SAFETY: the call reads the path and the struct, whose size it is given, and writes nothing.
    let result = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            copy.as_raw_fd(),
            c"".as_ptr(),
            whole.bits(),
            &change,
            size_of_val(&change),
        )
    };
    if result == 0 { Ok(copy) } else { Err(io::Error::last_os_error()) }
}

/// What becomes of cached writes when a file system is shut down.
#[derive(Clone, Copy, Debug)]
pub enum Cached {
    /// They are written first.
    Flush = 0,
    /// They are lost, as in a power cut.
    Drop = 2,
}

/// Makes the ext4 file system that holds `file` refuse to open, read or change files, with an I/O error. It still answers
/// listings, `stat` and mapped pages from its cache.
pub fn shut_down(file: impl AsFd, cached: Cached) -> io::Result<()> {
    // SAFETY: this is FS_IOC_SHUTDOWN, which reads one `u32` of flags and writes nothing.
    Ok(unsafe { ioctl(file, Setter::<{ opcode::read::<u32>(b'X', 125) }, u32>::new(cached as u32)) }?)
}

/// Ends an `fsfreeze` of the file system that holds `file`. It fails if there is none.
pub fn thaw(file: impl AsFd) -> io::Result<()> {
    // SAFETY: this is FITHAW, which ignores its argument.
    Ok(unsafe { ioctl(file, NoArg::<{ opcode::read_write::<i32>(b'X', 120) }>::new()) }?)
}
