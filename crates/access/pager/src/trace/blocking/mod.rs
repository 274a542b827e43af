//! Hiding ptrace stops from blocking system calls, which a stop would otherwise end early.

mod alias;
pub mod closed;
pub mod closing;
pub mod finish;
pub mod ignored;
pub mod shield;
pub mod signals;
pub mod sleepers;
