//! The fault path: receiving a page fault, choosing which pages to bring in, fetching them and mapping them.

pub mod events;
pub mod fetch;
pub mod fill;
pub mod linger;
pub mod overcommit;
pub mod polling;
pub mod queue;
pub mod readahead;
pub mod repeaters;
pub mod run;
pub mod server;
pub mod spin_wait;
pub mod stalls;
pub mod turns;
pub mod waits;
mod yielding;
