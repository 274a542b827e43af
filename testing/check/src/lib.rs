//! Checks a record of what clients saw against Fatewire's promises.
//!
//! The simulator and `fatewire chaos` each fill a [`Record`], and [`judge`] turns it into a [`Verdict`]. The audit's
//! scripts send their records as a [`query::Query`]. This crate depends on no other crate of Fatewire, so a mistake in
//! the product cannot be repeated here through shared code.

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
pub use verdict::{Finding, Limits, Promise, PromiseStatus, Tally, Verdict, judge};
