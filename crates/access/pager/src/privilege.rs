//! The steps of paging that an ordinary user may not take, and who takes them.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use fatewire_client::{Error, Task};
use fatewire_sys::pins;
use fatewire_sys::uffd::{self, MemoryKind, Uffd};

use crate::Failure;

/// Does what [`pins::find_unpinned`] does, from any thread. It may block.
pub type PinCheck = Box<dyn Fn(BorrowedFd<'_>, &[u64]) -> io::Result<Vec<bool>> + Send + Sync>;

/// A source of userfaultfds that serve system calls and follow forks.
pub trait Privilege {
    /// An open `/dev/userfaultfd`.
    fn device(&self) -> BorrowedFd<'_>;

    /// Has [`Uffd::enable`] called, now or soon, without blocking. Returns false if it must be asked again.
    fn enable(&self, uffd: &Uffd, kind: MemoryKind) -> Result<bool, Failure>;

    /// The way to check shared pages for pins.
    fn pin_check(&self) -> PinCheck;
}

/// This process's own privilege if it has any, and otherwise that of the task's processor blade.
pub fn find(task: &Task) -> Result<Box<dyn Privilege>, Failure> {
    if let Ok(own) = OwnPrivilege::new() {
        return Ok(Box::new(own));
    }
    let device = task.userfaultfd_device().map_err(|error| match error {
        Error::Refused(refusal) => Failure::NoPrivilege(refusal.to_string()),
        other => Failure::Remote(other.to_string()),
    })?;
    Ok(Box::new(LentPrivilege { device, task: task.clone() }))
}

/// The privilege that this process has itself.
#[derive(Debug)]
pub struct OwnPrivilege(OwnedFd);

impl OwnPrivilege {
    /// Fails if it has none.
    pub fn new() -> Result<Self, Failure> {
        uffd::open_device().map(Self).map_err(|error| Failure::NoPrivilege(error.to_string()))
    }
}

impl Privilege for OwnPrivilege {
    fn device(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    fn enable(&self, uffd: &Uffd, kind: MemoryKind) -> Result<bool, Failure> {
        uffd.enable(kind).map(|()| true).map_err(|error| Failure::NoPrivilege(error.to_string()))
    }

    fn pin_check(&self) -> PinCheck {
        Box::new(pins::find_unpinned)
    }
}

struct LentPrivilege {
    device: OwnedFd,
    task: Task,
}

impl Privilege for LentPrivilege {
    fn device(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }

    fn enable(&self, uffd: &Uffd, kind: MemoryKind) -> Result<bool, Failure> {
        Ok(self.task.enable_userfaultfd(uffd.as_fd(), kind == MemoryKind::Shared))
    }

    fn pin_check(&self) -> PinCheck {
        let task = self.task.clone();
        Box::new(move |file, pages| task.find_unpinned(file, pages))
    }
}
