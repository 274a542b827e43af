//! A task's path to the switch.
//!
//! A [`Port`] belongs to one thread. It takes [`Op`]s without blocking, and later hands back one [`Completion`] for
//! each. Failovers, lost links and holds show only as delay. [`Core`] is the same logic with no I/O.

pub mod control_page;
mod core;
mod links;
mod op;
mod shell;
pub mod split;
mod watermarks;

pub use self::core::{Core, Options};
pub use op::{Completion, Error, Op};
pub use shell::Port;
pub use watermarks::Watermarks;
