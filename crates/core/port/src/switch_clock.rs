//! What a port knows of its switch's clock, by which a write expires.
//!
//! A write that has timed out may still be in a socket, or wait in the switch. It must not start later, when it could
//! land on a newer write. So each sending says until when the switch may start it.

use fatewire_wire::Time;

/// The last reading of the switch's clock, and when it reached the port.
#[derive(Clone, Copy, Default)]
pub struct SwitchClock(Option<(Time, Time)>);

impl SwitchClock {
    pub fn heard(now: Time, reading: Time) -> Self {
        Self(Some((reading, now)))
    }

    /// A time that the switch's clock has reached by the port's `deadline`, even if it runs a tenth slower. With no
    /// reading, it is one that has already passed, so that the switch refuses the write and gives one.
    #[inline]
    pub fn reached_by(self, deadline: Time) -> Time {
        self.0
            .filter(|(_, heard_at)| *heard_at < deadline)
            .map_or(Time(0), |(reading, heard_at)| Time(reading.0.saturating_add((deadline.0 - heard_at.0) / 10 * 9)))
    }
}
