//! Commands that look at a running cluster, or change it through the controller.

pub mod capacity;
mod copies;
pub mod domain;
pub mod events;
pub mod fabric;
pub mod fate;
mod hosts;
pub mod mount;
mod outdated;
pub mod paging;
pub mod parts;
pub mod pool;
pub mod region;
pub mod revocation;
pub mod roll_call;
pub mod scrub;
mod session;
pub mod snapshots;
pub mod status;
mod table;
pub mod tenant;
pub mod top;
pub mod volume;

pub use session::{Session, check_known};
