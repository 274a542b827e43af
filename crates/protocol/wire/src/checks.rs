//! The word of the control page through which a service from a tenant's file reports on its checks, and is asked to run its
//! `before_stop` command. A movable service is also asked to move through it.

use crate::control_page::{ControlPage, Gauge};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// The longest that one run of a check of readiness takes. A `before_stop` command may take at least as long.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// The status of a command that was killed, as at its timeout.
pub const KILLED: u8 = 137;

/// How the reason begins for which a service stays, if `stop --force` would get round it.
pub const COMMAND_FAILED: &str = "its `before_stop` command";

/// What the checks have found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// No check has passed, and the service still has time.
    Unknown,
    /// The last check passed.
    Ready,
    /// They have passed for the service's `min_uptime`.
    Steady,
    /// The last check failed, and the service has been ready before or has had its `ready_timeout`.
    Failing,
}

/// The number of a request to run `before_stop`.
pub type Serial = u8;

// The bytes of the word.
const FINDING: usize = 0;
const ASKED: usize = 1;
const ANSWERED: usize = 2;
const STATUS: usize = 3;
const MOVE: usize = 4;
/// The last three bytes are one more than the pause in milliseconds, or zero.
const PAUSE: usize = 5;

/// A view of that word.
#[derive(Clone, Copy)]
pub struct Checks<'a>(&'a AtomicU64);

impl<'a> Checks<'a> {
    /// The word of this page.
    pub fn of(page: &'a ControlPage) -> Self {
        Self(page.gauge(Gauge::Ready))
    }

    fn read(self) -> [u8; 8] {
        self.0.load(SeqCst).to_le_bytes()
    }

    /// It gives up if the other side keeps writing, since a task may be hostile.
    fn edit(self, edit: impl Fn(&mut [u8; 8])) {
        (0..8).any(|_| {
            let old = self.read();
            let mut new = old;
            edit(&mut new);
            self.0.compare_exchange(u64::from_le_bytes(old), u64::from_le_bytes(new), SeqCst, SeqCst).is_ok()
        });
    }

    /// What the task last reported.
    pub fn finding(self) -> Finding {
        let all = [Finding::Ready, Finding::Steady, Finding::Failing];
        all.into_iter().find(|it| *it as u8 == self.read()[FINDING]).unwrap_or(Finding::Unknown)
    }

    /// Sets [`Checks::finding`].
    pub fn report(self, finding: Finding) {
        self.edit(|word| word[FINDING] = finding as u8);
    }

    /// Turns [`Finding::Ready`] into [`Finding::Steady`], unless it has been put in doubt.
    pub fn mature(self) {
        self.edit(|word| {
            if word[FINDING] == Finding::Ready as u8 {
                word[FINDING] = Finding::Steady as u8;
            }
        });
    }

    /// Has a task that is ready pass its check anew.
    pub fn doubt(self) {
        self.edit(|word| {
            if word[FINDING] != Finding::Failing as u8 {
                word[FINDING] = Finding::Unknown as u8;
            }
        });
    }

    /// Asks for a run of `before_stop` that begins after this call.
    pub fn ask(self) -> Serial {
        let serial = self.read()[ASKED].wrapping_add(1);
        self.edit(|word| word[ASKED] = serial);
        serial
    }

    /// The request that the task has yet to answer.
    pub fn request(self) -> Option<Serial> {
        let word = self.read();
        (word[ASKED] != word[ANSWERED]).then_some(word[ASKED])
    }

    /// Answers a request with the command's exit status.
    pub fn answer(self, serial: Serial, status: u8) {
        self.edit(|word| (word[ANSWERED], word[STATUS]) = (serial, status));
    }

    /// Asks the task to move.
    pub fn ask_to_move(self) -> Serial {
        let serial = self.move_request().checked_add(1).unwrap_or(1);
        self.edit(|word| word[MOVE] = serial);
        serial
    }

    /// The last request to move, or zero if there has been none.
    pub fn move_request(self) -> Serial {
        self.read()[MOVE]
    }

    /// For an heir, how long its program ran on no host.
    pub fn pause(self) -> Option<Duration> {
        (self.0.load(SeqCst) >> (8 * PAUSE)).checked_sub(1).map(Duration::from_millis)
    }

    /// Sets [`Checks::pause`].
    pub fn set_pause(self, pause: Duration) {
        let bytes = (pause.as_millis() + 1).min(0xFF_FFFF).to_le_bytes();
        self.edit(|word| word[PAUSE..].copy_from_slice(&bytes[..3]));
    }

    /// The status with which the task has answered this request.
    pub fn status(self, serial: Serial) -> Option<u8> {
        let word = self.read();
        (word[ANSWERED] == serial).then_some(word[STATUS])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_does_not_count_for_the_next_request() {
        let page = ControlPage::on_heap(&[]);
        let checks = Checks::of(&page);
        checks.report(Finding::Failing);
        let (first, second) = (checks.ask(), checks.ask());
        checks.answer(first, 0);
        assert_eq!((checks.status(second), checks.request()), (None, Some(second)));
        checks.answer(second, 3);
        checks.doubt();
        assert_eq!((checks.status(second), checks.request(), checks.finding()), (Some(3), None, Finding::Failing));
    }
}
