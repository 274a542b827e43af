//! What a host does so that a program can [move](fatewire_wire::moving), apart from paging.

mod clocks;
mod criu;
mod files;
mod nest;
mod sockets;
pub mod survey;

pub use self::criu::{CRIU_VARIABLE, Criu, Images, Run};
pub use self::nest::{Nest, PARKING_PLACE, free_pid, own_mounts};
pub use self::sockets::{Connections, Hold, Locker, Way};
