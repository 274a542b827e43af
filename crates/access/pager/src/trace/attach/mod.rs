//! Deciding when a process becomes paged, and injecting the stub that makes it so.

pub mod inject;
pub mod light;
pub mod lower_cap;
pub mod runtime;
pub mod small;
pub mod unpaged;
