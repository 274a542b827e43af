//! Looks at another process's descriptors.

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

/// One descriptor of one process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    /// The process.
    pub process: i32,
    /// The descriptor.
    pub descriptor: u32,
    /// Whether an `exec` closes it.
    pub closes_on_exec: bool,
}

pub(crate) fn copy(process: Tid, descriptor: i32) -> io::Result<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(process.0).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    Ok(pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?)
}

pub(crate) fn info(file: &OwnedFd) -> io::Result<String> {
    std::fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))
}

pub(crate) fn number(text: &str, label: &str, radix: u32) -> io::Result<u64> {
    let number = proc::word_after(text, label).and_then(|it| u64::from_str_radix(it, radix).ok());
    number.ok_or_else(|| io::Error::other(format!("the kernel does not show a file's {label:?}")))
}
