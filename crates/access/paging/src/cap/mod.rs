//! The cap on local memory: what counts against it, and the figures that the pager publishes about it.

pub mod budget;
mod contents;
pub mod departed;
pub mod gauges;
pub mod loan;
pub mod overhead;
pub mod usage;
pub mod whole;
pub mod worth;
