//! The task that keeps a file system on a volume.
//!
//! Its process serves the volume as a device, and a second process, its *guard*, makes every call on the file system.
//! That goes either on a folder of the whole host, for `volume mount`, or into the namespace of the one `run` task that
//! has [declared] it.

mod daemon;
pub mod declared;
mod guard;
pub mod guard_process;
mod notes;
mod predecessors;
mod reclaim;
mod register;
mod stalls;
pub mod users;

pub use daemon::keep;
pub use register::volume_on;
pub use register::{forget_held, refuse_held};
