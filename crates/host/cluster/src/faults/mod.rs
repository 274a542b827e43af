//! Applies faults to the parts of a host and undoes them, for both `inject` and `chaos`.

pub mod agent;
mod host;
pub mod link_file;

pub use host::Host;

use fatewire_net::emulation::LinkFault;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// The names of some parts.
pub type Parts = BTreeSet<String>;

/// A fault. It may name parts on several hosts, and each host applies it to its own parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Sends SIGKILL to the parts.
    Kill {
        /// The parts to kill.
        parts: Parts,
        /// Whether to start them again when the fault ends.
        restart: bool,
    },
    /// Starts the parts that are not running.
    Start(Parts),
    /// Pauses the parts with SIGSTOP until the fault ends.
    Pause(Parts),
    /// Delays or cuts links until the fault ends.
    Links(Vec<LinkFault>),
}

impl Fault {
    /// Builds a fault that delays the traffic from `from` to `to`, or cuts it if `delay` is `None`. With `both_ways`,
    /// it affects the opposite direction too.
    pub fn links(from: &Parts, to: &Parts, delay: Option<Duration>, both_ways: bool) -> Self {
        let ways = [(from, to)].into_iter().chain(both_ways.then_some((to, from)));
        Self::Links(ways.map(|(from, to)| LinkFault { from: from.clone(), to: to.clone(), delay }).collect())
    }
}
