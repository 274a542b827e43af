//! The task's mapped files (`run --map`), as far as the tracer must know them.

use std::sync::Arc;
use std::{fmt, io};

/// The files through which a task's programs reach its regions and volumes.
#[derive(Clone, Default)]
pub struct MappedFiles {
    /// Their device numbers.
    pub devices: Vec<u64>,
    /// How many of the task's ports the pager must leave to them.
    pub ports: usize,
    /// Flushes them all, and may block. It is `None` if none is a volume.
    pub flush: Option<Arc<dyn Fn() -> io::Result<()> + Send + Sync>>,
    /// It is there if the task's namespace can miss a mount of the host's. It never blocks, and says whether the folders
    /// beneath all such mounts have been made read-only. Until then, calls that name a path wait.
    pub is_fenced: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl fmt::Debug for MappedFiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.devices.fmt(f)
    }
}
