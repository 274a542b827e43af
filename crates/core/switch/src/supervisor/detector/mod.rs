//! The failure detector, which decides which parts the switch proposes to declare dead.
//!
//! - [`watch`] sends heartbeats, and records how long each part has been quiet. It measures silence on [`clock`], and
//!   learns of a crash at once through a [`liveness_link`].
//! - [`suspects`] turns that evidence into verdicts.
//! - [`second_opinion`], [`stalls`] and [`isolation`] delay a verdict while the fault may lie with this switch.
//! - [`congestion`] keeps a full network from passing for such a fault.
//! - [`call_back`] shows a standby whether a processor could dial it.
//! - [`probation`] holds out the blades of a host whose link keeps failing.
//! - [`slowness`] finds the memory blades that should be left, though they are alive.
//! - [`diagnosis`] describes what is wrong, for operators and for requests that wait.

mod call_back;
mod clock;
pub mod congestion;
pub mod diagnosis;
pub mod isolation;
mod liveness_link;
pub mod probation;
pub mod second_opinion;
pub mod slowness;
pub mod stalls;
pub mod suspects;
pub mod watch;
