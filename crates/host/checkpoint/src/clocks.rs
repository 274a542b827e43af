//! Lets a program's monotonic and boot clocks run on through a move, so that its own leases do not last too long.
//!
//! They keep their distance from the clocks of the source's host. Another host knows those from the readings that the command
//! has taken of both, so no wall clock matters. The heir's time namespace is made here, since CRIU's would lag by its own start.

use fatewire_sys::thread::Tid;
use fatewire_wire::moving::Reading;
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use std::{array, fs, io};

/// The nanoseconds in a second.
pub const SECOND: i64 = 1_000_000_000;

/// Nanoseconds on the monotonic clock and on the boot clock.
pub type Pair = [i64; 2];

pub(crate) fn nanos(time: Timespec) -> i64 {
    time.tv_sec.saturating_mul(SECOND).saturating_add(time.tv_nsec)
}

pub(crate) fn timespec(nanos: i64) -> Timespec {
    Timespec { tv_sec: nanos.div_euclid(SECOND), tv_nsec: nanos.rem_euclid(SECOND) }
}

/// What this process's clocks show.
pub fn now() -> Pair {
    [ClockId::Monotonic, ClockId::Boottime].map(|it| nanos(clock_gettime(it)))
}

pub(crate) fn wall() -> i64 {
    nanos(clock_gettime(ClockId::Realtime))
}

/// How far a process's clocks are ahead of its kernel's.
fn offsets(process: &str) -> io::Result<Pair> {
    let text = fs::read_to_string(format!("/proc/{process}/timens_offsets"))?;
    match Vec::from_iter(text.split_whitespace().filter_map(|it| it.parse::<i64>().ok()))[..] {
        [seconds, nanos, boot_seconds, boot_nanos] => {
            Ok([seconds * SECOND + nanos, boot_seconds * SECOND + boot_nanos])
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// The id of this boot of the kernel.
pub(crate) fn boot() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

/// What this host's clocks show.
pub fn read() -> io::Result<Reading> {
    Ok(Reading { origin: format!("{} {:?}", boot()?.trim(), offsets("self")?), nanos: now() })
}

/// What a source tells its heir of the time.
#[derive(Serialize, Deserialize)]
pub struct Clocks {
    /// The source's monotonic clock when the pause began.
    paused: i64,
    /// The source's clocks, and its wall clock, once the program had stopped.
    left: (Reading, i64),
    /// How far the program's clocks are ahead of the source's.
    lead: Pair,
    readings: Vec<Reading>,
}

impl Clocks {
    /// Those of the parked program whose first process is `first`.
    pub fn of(first: Tid, paused: i64, readings: Vec<Reading>) -> io::Result<Self> {
        let (its, own) = (offsets(&first.0.to_string())?, offsets("self")?);
        Ok(Self { paused, left: (read()?, wall()), lead: array::from_fn(|at| its[at] - own[at]), readings })
    }

    /// How far the source's clocks are ahead of this host's.
    pub fn skew(&self) -> io::Result<Pair> {
        Ok(self.skew_at(&read()?, wall()))
    }

    fn skew_at(&self, own: &Reading, own_wall: i64) -> Pair {
        let (left, left_wall) = &self.left;
        let find = |host: &Reading| self.readings.iter().find(|it| it.origin == host.origin);
        array::from_fn(|at| {
            let least = left.nanos[at] - own.nanos[at];
            least.max(match find(left).zip(find(own)) {
                _ if left.origin == own.origin => 0,
                Some((there, here)) => there.nanos[at] - here.nanos[at],
                // Only a host that has joined since the move began has nothing better.
                None => least + (own_wall - left_wall),
            })
        })
    }

    /// How long ago the pause began.
    pub fn pause(&self, skew: Pair) -> Duration {
        Duration::from_nanos((now()[0] + skew[0] - self.paused).max(0).cast_unsigned())
    }

    /// The `timens_offsets` of the heir's program.
    pub fn offsets(&self, skew: Pair) -> io::Result<String> {
        let own = offsets("self")?;
        let line = |(at, name): (usize, &str)| {
            let Timespec { tv_sec, tv_nsec } = timespec(own[at] + skew[at] + self.lead[at]);
            format!("{name} {tv_sec} {tv_nsec}\n")
        };
        Ok(["monotonic", "boottime"].into_iter().enumerate().map(line).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_hosts_wall_clock_counts_only_without_a_reading_and_never_backwards() {
        let reading = |origin: &str, nanos| Reading { origin: origin.into(), nanos: [nanos; 2] };
        let readings = vec![reading("source", 1000), reading("heir", 70)];
        let clocks = Clocks { paused: 0, left: (reading("source", 1010), 500), lead: [0; 2], readings };
        let shown = |origin, now, wall| now + clocks.skew_at(&reading(origin, now), wall)[0];
        assert_eq!([shown("source", 1015, 0), shown("heir", 85, 0), shown("heir", 85, 9000)], [1015; 3]);
        assert_eq!([shown("heir", 75, 0), shown("new", 3, 400), shown("new", 3, 505)], [1010, 1010, 1015]);
    }
}
