//! Remembers which signals were sent to the pager, because the program's death by one of those is no crash.

#[derive(Default)]
pub struct Forwarded {
    /// A bit for each signal that the pager has received, and that nobody has sent to the program alone since.
    received: u128,
    /// A bit for each of those that the program has yet to take.
    undelivered: u128,
}

impl Forwarded {
    pub fn contains(&self, signal: i32) -> bool {
        self.received >> signal & 1 == 1
    }

    /// Records that the pager has received `signal`.
    pub fn received(&mut self, signal: i32) {
        self.received |= 1 << signal;
        self.undelivered |= 1 << signal;
    }

    /// Records that the first process takes `signal`. A program may handle a signal and raise it again much later, so
    /// only one that came `from_outside`, and of which the pager has had no copy, ends the excuse.
    pub fn delivered(&mut self, signal: i32, from_outside: bool) {
        if from_outside && self.undelivered >> signal & 1 == 0 {
            self.received &= !(1 << signal);
        }
        self.undelivered &= !(1 << signal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_further_signal_from_outside_ends_an_excuse() {
        let mut forwarded = Forwarded::default();
        forwarded.received(libc::SIGTERM);
        // The program's own copy of a signal to its process group, and then the one that its handler raises.
        for from_outside in [true, false] {
            forwarded.delivered(libc::SIGTERM, from_outside);
            assert!(forwarded.contains(libc::SIGTERM));
        }
        forwarded.delivered(libc::SIGTERM, true);
        assert!(!forwarded.contains(libc::SIGTERM));
    }
}
