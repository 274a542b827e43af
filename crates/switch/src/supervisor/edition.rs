//! Whether the controller knows about marks. During an upgrade, an older replica hangs up at a command that is new to it.

use super::Base;
use fatewire_wire::Time;
use fatewire_wire::command::{Command, Outcome, Reply};
use fatewire_wire::controller::RequestId;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Edition {
    #[default]
    Unknown,
    Asking(RequestId),
    Earlier,
    Current,
}

impl Edition {
    /// `None` until the controller has said. This asks it, if need be.
    pub fn has_marks(&mut self, now: Time, base: &mut Base) -> Option<bool> {
        if *self == Self::Unknown {
            *self = Self::Asking(base.uplink.propose(now, Command::ASK_EDITION));
        }
        matches!(self, Self::Earlier | Self::Current).then_some(*self == Self::Current)
    }

    pub fn answered(&mut self, id: RequestId, outcome: &Outcome) {
        if *self == Self::Asking(id) {
            *self = match outcome {
                Ok(Reply::Edition(_)) => Self::Current,
                Ok(_) => Self::Earlier,
                Err(_) => Self::Unknown,
            };
        }
    }

    /// A replica has come or gone, which may have ended an upgrade.
    pub fn replicas_changed(&mut self) {
        if *self != Self::Current {
            *self = Self::Unknown;
        }
    }
}
