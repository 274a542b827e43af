//! Tests the state machine by sending it the commands that a switch, processor blades and an operator would send.

mod balance;
mod deaths;
mod departures;
mod derived;
mod hosts;
mod ids;
mod incarnations;
mod keys;
mod local_memory;
mod locks;
mod mounts;
mod old;
mod placement;
mod policy;
mod rebuilds;
mod replay;
mod restores;
mod retries;
mod rig;
mod services;
mod shares;
mod shrinking;
mod spreading;
mod stored;
mod timelines;
mod walk;
