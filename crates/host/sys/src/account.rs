//! Local users: who is at the other end of a socket, and starting a process as one.

use fatewire_wire::service::Account;
use std::ffi::CString;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

/// The kernel's `NGROUPS_MAX`.
const GROUPS_MAX: usize = 65_536;

/// The supplementary groups that the peer of a Unix socket had when it connected.
pub fn peer_groups(socket: impl AsFd) -> io::Result<Vec<u32>> {
    let mut groups = vec![0; GROUPS_MAX];
    let mut bytes = libc::socklen_t::try_from(size_of_val(&groups[..])).expect("a small buffer");
    let (socket, buffer) = (socket.as_fd().as_raw_fd(), groups.as_mut_ptr().cast());
    // SAFETY: rustix does not wrap this option. The kernel writes at most `bytes` to `buffer`, which has that many.
    check(unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, buffer, &raw mut bytes) })?;
    Ok(groups[..bytes as usize / size_of::<u32>()].to_vec())
}

/// A pidfd of the process that connected a Unix socket. It never names a later process with the same pid.
pub fn peer_process(socket: impl AsFd) -> io::Result<OwnedFd> {
    let (mut pidfd, socket): (libc::c_int, _) = (-1, socket.as_fd().as_raw_fd());
    let (mut bytes, buffer) =
        (libc::socklen_t::try_from(size_of_val(&pidfd)).expect("an int"), (&raw mut pidfd).cast());
    // SAFETY: rustix does not wrap this option. The kernel writes one new descriptor to `buffer`, which holds one.
    check(unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERPIDFD, buffer, &raw mut bytes) })?;
    // SAFETY: the kernel has just made this descriptor.
    unsafe { crate::raw::new_fd(pidfd) }
}

/// The account of this host's user `name`, if there is one.
pub fn look_up(name: &str) -> io::Result<Option<Account>> {
    let Some(found) = nix::unistd::User::from_name(name)? else { return Ok(None) };
    let groups =
        nix::unistd::getgrouplist(&CString::new(found.name)?, found.gid)?.into_iter().map(Into::into).collect();
    Ok(Some(Account { uid: found.uid.into(), gid: found.gid.into(), groups }))
}

/// The account that a task of user `uid` gets if it has `asked` for one by name, or `None` if it stays as it is. Only root may
/// become another.
pub fn in_place_of(uid: u32, asked: Option<&str>) -> io::Result<Option<Account>> {
    let Some(name) = asked else { return Ok(None) };
    match look_up(name)? {
        None => Err(io::Error::other(format!("its user {name:?} does not exist on its host; add it"))),
        Some(account) if account.uid == uid => Ok(None),
        Some(account) if uid == 0 => Ok(Some(account)),
        Some(_) => Err(io::Error::other(format!(
            "it runs as user {uid}, and only a task of root's may become {name:?}; the operator sets a tenant's user with \
             `fatewire tenant user`"
        ))),
    }
}

/// Makes `command` become this user for good, with exactly these groups. Only root can.
pub fn become_user(command: &mut Command, uid: u32, gid: u32, groups: Vec<u32>) {
    // SAFETY: `Command` cannot set supplementary groups. Between fork and exec the closure only makes three system
    // calls, on memory that it owns.
    unsafe {
        command.pre_exec(move || {
            check(libc::setgroups(groups.len(), groups.as_ptr()))?;
            check(libc::setgid(gid))?;
            check(libc::setuid(uid))
        });
    }
}

fn check(result: libc::c_int) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
