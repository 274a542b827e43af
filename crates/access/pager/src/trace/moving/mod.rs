//! Takes a program off this tracer so that it can [move](fatewire_wire::moving), and takes over one that has.
//!
//! Both begin or end with a *hold*, in which each thread waits at a [`Stop::Paused`](fatewire_sys::ptrace::Stop::Paused) with its
//! own registers. CRIU cannot seize a traced thread, so in between each is *parked*: its signals are blocked, and it runs a loop
//! around `pause`. Only a pager that has the tables and the keep-alive ring in place gives it its registers back. So neither an
//! orphan nor an image that is restored by hand can run the program.

mod arrival;
mod attributes;
pub mod departure;
mod descriptors;
mod hold;
mod injection;
pub mod state;
mod timers;
