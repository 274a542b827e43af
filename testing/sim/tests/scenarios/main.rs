//! Named incidents, and a sample of random storms.
//!
//! A scenario named in backquotes replays the shortest trace with which an exhaustive model of the page path broke
//! when that rule was left out. Each ends with recovery and a check of every promise.

mod balance;
mod derived;
mod failover;
mod fate;
mod greedy;
mod hosts;
mod lateness;
mod marks;
mod path;
mod rebuild;
mod scene;
mod storms;
mod takeovers;
mod volumes;
