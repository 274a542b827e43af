//! Putting faults on the parts of a host and taking them off again, for `inject` and `chaos` alike.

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

/// Something that is done to parts. Each host that is given it does its own share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Sends SIGKILL to the parts.
    Kill {
        /// The parts to kill.
        parts: Parts,
        /// Whether to start them again when the fault ends.
        restart: bool,
    },
    /// Starts those that do not run.
    Start(Parts),
    /// Stops their processes until the fault ends.
    Pause(Parts),
    /// Delays or cuts links until the fault ends.
    Links(Vec<LinkFault>),
}

impl Fault {
    /// Delays what `from` sends to `to`, or with no delay cuts it. With `both_ways`, it does the same to the answers.
    pub fn links(from: &Parts, to: &Parts, delay: Option<Duration>, both_ways: bool) -> Self {
        let ways = [(from, to)].into_iter().chain(both_ways.then_some((to, from)));
        Self::Links(ways.map(|(from, to)| LinkFault { from: from.clone(), to: to.clone(), delay }).collect())
    }
}
