//! Keeps a program from changing a volume after its declaration, in the moment after its whole host has stood still.
//!
//! Nothing could freeze the program in time then, and its task may have been declared dead while the mount's was not. So a
//! mount that finds that it has stood still too writes nothing until each of its users is known to have outlived that.

use fatewire_wire::Time;
use fatewire_wire::control_page::{ControlPage, State};
use std::time::Duration;

/// How often a mount notes that it runs.
pub const TICK: Duration = Duration::from_millis(50);

/// A longer gap between two such notes is a stall.
pub const GAP_MAX: Duration = Duration::from_millis(150);

/// For how long a mount that has its own lease again waits for those of its users.
pub const DOUBT_MAX: Duration = Duration::from_secs(3);

/// What a stall has meant for a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// It has not run after any declaration.
    Harmless,
    /// Its lease has ended, and its processor blade has yet to hear whether it is dead.
    Unknown,
    /// It may have run after its declaration.
    Late,
}

/// Judges the user with this control page, for a stall that began at `began`.
pub fn judge(page: &ControlPage, began: Time, now: Time) -> Fate {
    let (state, lease) = (page.state(), page.lease());
    match state {
        // It was frozen before.
        _ if lease + GAP_MAX < began => Fate::Harmless,
        State::Ended => Fate::Harmless,
        // A blade that has its lease freezes a task before that is declared dead.
        State::Failed if page.notice() <= lease => Fate::Harmless,
        State::Failed => Fate::Late,
        _ if now < lease => Fate::Harmless,
        _ => Fate::Unknown,
    }
}
