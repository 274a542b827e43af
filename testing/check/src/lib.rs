//! Holds what clients saw against Fatewire's promises.
//!
//! The simulator and `fatewire chaos` each fill a [`Record`], and [`judge`] turns it into a [`Verdict`].
//! This crate depends on no other crate of Fatewire, so that a mistake there cannot excuse itself here.

mod derived;
mod durable;
mod fence;
mod linear;
pub mod online;
pub mod oracle;
pub mod query;
pub mod record;
pub mod stamp;
mod verdict;

pub use record::Record;
pub use verdict::{Finding, Limits, Promise, Standing, Tally, Verdict, judge};
