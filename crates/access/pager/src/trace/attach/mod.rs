//! Deciding when a process becomes paged, and injecting the stub that makes it so.

pub mod evictor;
pub mod foreign;
pub mod inject;
pub mod injection;
pub mod jobs;
pub mod light;
pub mod lower_cap;
pub mod restore;
pub mod runtime;
pub mod share;
pub mod small;
pub mod state;
pub mod traps;
pub mod unpaged;
pub mod widening;
