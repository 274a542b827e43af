//! The failure detector, which decides which parts the switch proposes to declare dead.
//!
//! - [`watch`] sends heartbeats, and records how long each part has been quiet. It measures silence on [`clock`], and
//!   learns of a crash at once through a [`liveness_link`].
//! - [`trials`] show whether pages and new connections pass too, and [`isolation`] whether this switch was cut off itself.
//! - [`reach`] enters all that, and the standby's opinion, in the [`table`] of who reaches whom.
//! - From the table alone, [`suspects`] finds the parts that have failed, and the [`judge`] decides whether a takeover should save
//!   them instead. It ranks the switches by their [`loss`].
//! - [`congestion`] keeps a full network from passing for a fault.
//! - [`call_back`] shows a standby whether a processor could dial it.
//! - [`probation`] holds out the blades of a host whose link keeps failing.
//! - [`slowness`] finds the memory blades that should be left, though they are alive.
//! - [`diagnosis`] describes what is wrong, for operators and for requests that wait.

mod call_back;
mod clock;
pub mod congestion;
pub mod diagnosis;
pub mod isolation;
mod judge;
mod liveness_link;
mod loss;
pub mod probation;
pub mod reach;
pub mod slowness;
pub mod suspects;
mod table;
pub mod trials;
pub mod watch;
