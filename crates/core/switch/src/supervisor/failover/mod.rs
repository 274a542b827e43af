//! Failover between the two switches. At most one of them serves requests at any time.
//!
//! - The active switch serves only while it holds a [`lease`], whose duration [`lease_length`] chooses.
//! - The [`standby`] grants that lease, and asks the controller for promotion when the active switch fails.
//! - After a promotion, the [`announcer`] tells the processors that have not heard of it from the controller.
//! - The [`confirmation`] of the other switch's death lets a spare machine take its place.

pub mod announcer;
pub mod confirmation;
pub mod lease;
mod lease_length;
pub mod standby;
pub mod vouching;
