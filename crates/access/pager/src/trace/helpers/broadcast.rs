//! The record of a `kill(-1, SIGKILL)`. See [`super::kill`].

use foldhash::HashSet;

/// A `kill(-1, SIGKILL)` that the tracer has turned into one `kill` for each process, so as to skip the helpers. The
/// program's thread makes those calls, so the kernel still checks its permissions.
#[derive(Default)]
pub struct Broadcast {
    /// The processes that have been found, by their ids in the caller's namespace.
    pub(super) found: HashSet<u32>,
    /// The processes in `found` that have not been killed yet.
    pub(super) left: Vec<u32>,
}
