//! The slower fabric that a rack emulates for its pages.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// The most latency in one setting. A request meets three settings at most, and must not look like a silent blade.
pub const LATENCY_MAX: Duration = Duration::from_millis(500);

/// The least bandwidth, in bytes a second. A rebuild's chunk must still cross a link in well under a second.
pub const BANDWIDTH_MIN: u64 = 1_000_000;

/// How slow a link is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// The time that is added to each round trip.
    pub latency_ns: u64,
    /// The most that passes in each direction.
    pub bandwidth_bytes_per_s: Option<u64>,
}

/// A rack's settings. Along a request's path, latencies add up and the lowest bandwidth holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fabric {
    /// Its latency is added once to each request of a task, and its bandwidth is that of each blade's link.
    pub all: Setting,
    /// The links of single processor, memory and storage blades.
    pub parts: BTreeMap<String, Setting>,
}

/// A change to a rack's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FabricChange {
    /// Changes one setting. A value that is absent stays as it is, and zero removes it.
    Set {
        /// The blade, or none for the whole rack.
        part: Option<String>,
        /// See [`Setting::latency_ns`].
        latency_ns: Option<u64>,
        /// See [`Setting::bandwidth_bytes_per_s`].
        bandwidth_bytes_per_s: Option<u64>,
    },
    /// Removes every setting.
    Clear,
}

impl Setting {
    /// Whether it slows anything.
    pub fn is_set(&self) -> bool {
        *self != Self::default()
    }
}

impl Fabric {
    /// Whether it slows anything.
    pub fn is_set(&self) -> bool {
        self.all.is_set() || !self.parts.is_empty()
    }
}

/// A number of millions or billions, to two decimal places.
fn with_prefix(number: f64) -> String {
    let (unit, prefix) = if number < 1e9 { (1e6, 'M') } else { (1e9, 'G') };
    format!("{}{prefix}", (number / unit * 100.0).round() / 100.0)
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let latency = (self.latency_ns > 0).then(|| format!("latency {:?}", Duration::from_nanos(self.latency_ns)));
        let bandwidth = self.bandwidth_bytes_per_s.map(|rate| {
            let [bits, bytes] = [rate as f64 * 8.0, rate as f64].map(with_prefix);
            format!("bandwidth {bits}bit/s ({bytes}B/s)")
        });
        f.write_str(&latency.into_iter().chain(bandwidth).collect::<Vec<_>>().join(" and "))
    }
}

impl fmt::Display for Fabric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.is_set() {
            return f.write_str("no added latency or limit on bandwidth");
        }
        let all = self.all.is_set().then(|| self.all.to_string());
        let parts = self.parts.iter().map(|(name, setting)| format!("{setting} on the link of {name}"));
        f.write_str(&all.into_iter().chain(parts).collect::<Vec<_>>().join(", "))
    }
}
