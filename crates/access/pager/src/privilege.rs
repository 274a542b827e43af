//! The steps of paging that need privilege. The pager does them itself if it can, and otherwise asks the task's
//! processor blade.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use fatewire_client::{Error, Task};
use fatewire_paging::Failure;
use fatewire_paging::shmem::PinCheck;
use fatewire_sys::pins;
use fatewire_sys::uffd::{self, MemoryKind, Uffd};

/// A source of userfaultfds that also handle faults in kernel mode and report forks, which needs privilege.
pub trait Privilege {
    /// An open `/dev/userfaultfd`.
    fn device(&self) -> BorrowedFd<'_>;

    /// Arranges for [`Uffd::enable`] to be called, now or soon, without blocking. Returns false if the caller must ask
    /// again.
    fn enable(&self, uffd: &Uffd, kind: MemoryKind) -> Result<bool, Failure>;

    /// Returns the function that checks shared pages for pins.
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
    /// Fails if this process cannot open `/dev/userfaultfd` or lacks `CAP_SYS_PTRACE`.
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
