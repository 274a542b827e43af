//! The *gate*: BPF programs that make the threads of an untraced program wait for its pager.
//!
//! A thread waits inside the kernel, at the entry to a call or on its way back to user mode. No signal is involved, so
//! no call is interrupted, and a debugger can still attach. The gate cannot change or skip a call.
//!
//! One copy of the programs serves the whole machine, whatever the number of racks ([`Gate`]). They ignore every thread
//! that has not joined a task, or descended from one that has.
//!
//! A sleeping BPF program delays work elsewhere in the kernel, so no tenant may decide how long it sleeps. Each task
//! therefore has a [`porter`]: a process of root's that wakes the task's threads when its pager says so, or when they
//! have slept for too long. The pager holds only a [`Pass`], which reaches the threads of its own task and no others.
//!
//! Nothing runs unwatched. A thread that wakes without an answer is killed, the porter ends with its pager, and the
//! kernel kills the whole task when the porter ends.
//!
//! Threads that are traced instead have the [`Lookout`], whose programs never sleep, and so run on older kernels too.

pub mod calls;
mod installed;
mod kernel;
mod lookout;
mod machine;
mod pagers;
mod pass;
pub mod porter;
mod probe;
mod programs;
mod protocol;
mod steering;
mod tally;

pub use lookout::{Lookout, Unfinished};
pub use machine::Gate;
pub use pagers::Pagers;
pub use pass::Pass;
pub use protocol::{Notice, Pace, Place, Stop, Ticket};
pub use steering::{SentSignal, Standing, Steering};
pub use tally::{Allowance, Holder, Newcomer, Tally};
