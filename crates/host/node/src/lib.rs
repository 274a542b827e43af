//! Runs a part on a real host.
//!
//! The crates under `crates/core` are state machines that do no I/O. This crate gives them their sockets, threads and
//! stores, and handles their shutdown. The simulator runs the same state machines without this crate.

mod fabric;
pub mod log;
mod processor;
mod roaming;

use fatewire_config::{Config, Part};
use fatewire_net::emulation::Emulator;
use fatewire_wire::machine::Exit;
use fatewire_wire::view::PartKind;
use std::sync::Arc;

/// Runs one incarnation of `part`, and returns why it ended. `emulator` applies delays and cuts to the part's links.
pub fn run(config: &Config, part: &Part, emulator: Arc<Emulator>) -> anyhow::Result<Exit> {
    match part.kind {
        PartKind::Controller => Ok(fatewire_controller::run(config, &part.name, &emulator)?),
        PartKind::Processor => processor::run(config, &part.name, &emulator),
        PartKind::Switch => fabric::switch(config, part, emulator),
        PartKind::Memory => fabric::memory_blade(config, part, emulator),
        PartKind::Storage => fabric::storage_blade(config, part, emulator),
    }
}
