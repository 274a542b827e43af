//! The privilege of a task's processor blade, for a caller who has none.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use fatewire_client::Task;
use fatewire_client::pipelined::now;
use fatewire_sys::uffd::{Uffd, Watch};

use crate::{Failure, OwnPrivilege, Privilege};

/// The least that the tracer waits for its processor.
const PATIENCE_MIN: Duration = Duration::from_millis(250);

/// The same before the program has begun, when there is nothing to freeze.
const PATIENCE_AT_START: Duration = Duration::from_secs(5);

struct Borrowed {
    task: Task,
    device: OwnedFd,
}

/// Root's own privilege, or else that of the task's processor blade.
pub(crate) fn privilege(task: &Task) -> Result<Box<dyn Privilege>, Failure> {
    if rustix::process::geteuid().is_root() {
        return Ok(Box::new(OwnPrivilege::new()?));
    }
    let device = task.favour(None, PATIENCE_AT_START).map_err(refused)?;
    let device = device.ok_or_else(|| Failure::NoPrivilege("this process is out of descriptors".into()))?;
    Ok(Box::new(Borrowed { task: task.clone(), device }))
}

impl Privilege for Borrowed {
    fn device(&mut self) -> Result<BorrowedFd<'_>, Failure> {
        Ok(self.device.as_fd())
    }

    /// The tracer freezes nobody while it waits here, so it gives up about when the lease runs out.
    fn enable(&mut self, uffd: &Uffd, _: Watch) -> Result<(), Failure> {
        let patience = self.task.gate().lease().since(now()).max(PATIENCE_MIN);
        self.task.favour(Some(uffd.as_fd()), patience).map(drop).map_err(refused)
    }
}

fn refused(error: fatewire_client::Error) -> Failure {
    match error {
        fatewire_client::Error::Refused(refusal) => Failure::NoPrivilege(refusal.to_string()),
        other => Failure::Remote(other.to_string()),
    }
}
