//! Scripted scenarios for the simulator, and a sample of its random storms.
//!
//! Some scenarios replay the shortest counterexample that an exhaustive model of the page path found when one rule was
//! left out. Every scenario ends with recovery and a check of every promise.

mod bad_disks;
mod balance;
mod corruption;
mod derived;
mod disk_memory;
mod failover;
mod fate;
mod folders;
mod forks;
mod greedy;
mod hosts;
mod lateness;
mod lineage;
mod marks;
mod moves;
mod path;
mod pushes;
mod rebuild;
mod scene;
mod seeds;
mod shortage;
mod slow_blades;
mod snapshots;
mod storms;
mod takeovers;
mod timeouts;
mod volumes;
mod watermarks;
