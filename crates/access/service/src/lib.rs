//! The process that stands over each attempt of a detached task.
//!
//! It waits for its turn and for the [mounts that the service needs](needs), runs the workload as its child, copies that
//! child's output to the log, and [outlives all its descendants](reaper).

pub mod check;
pub mod files;
pub mod needs;
mod output;
pub mod reaper;
