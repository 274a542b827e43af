//! What a host does so that a program can [move](fatewire_wire::moving), apart from paging.

pub mod clocks;
mod criu;
mod descriptors;
mod files;
mod inspect;
pub mod locker;
mod nest;
mod options;
mod sockets;
pub mod survey;
mod timer_files;
mod watches;

pub use self::criu::{CRIU_VARIABLE, Criu, Images, Run};
pub use self::descriptors::{Descriptors, Table};
pub use self::inspect::Place;
pub use self::nest::{Nest, PARKING_PLACE, free_pid, kill_parked, own_mounts};
pub use self::watches::Watch;

/// Raise it with each change to what a source stores for its heir, or to what either assumes of the other. A service keeps the
/// pager that it started with, so this is compared before it is paused.
pub const STATE_VERSION: u32 = 2;
