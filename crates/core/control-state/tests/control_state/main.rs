//! The state machine, driven as its switch, its processors and its operator drive it.

mod balance;
mod deaths;
mod departures;
mod derived;
mod hosts;
mod ids;
mod incarnations;
mod local_memory;
mod mounts;
mod placement;
mod policy;
mod rebuilds;
mod replay;
mod retries;
mod rig;
mod services;
mod shares;
mod shrinking;
mod stored;
mod timelines;
mod walk;
