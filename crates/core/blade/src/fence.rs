//! Decides which switch a blade obeys.

use crate::blade::lock;
use fatewire_wire::era::Succession;
use fatewire_wire::{Malformed, SwitchEpoch};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// The latest active switch that has reached the blade, of those that the blade's era admits.
#[derive(Default)]
pub(crate) struct Fence {
    /// Zero if there is none. It changes only under the lock of `succession`.
    obeyed: AtomicU64,
    succession: Mutex<Succession>,
    was_claimed: AtomicBool,
}

impl Fence {
    /// Takes note of new rows. If the log has gone back, they may not know the switch that the blade has obeyed.
    pub fn follow(&self, succession: Succession) {
        let mut known = lock(&self.succession);
        *known = succession;
        if !succession.admits(self.obeyed()) {
            self.obeyed.store(0, SeqCst);
        }
    }

    /// Handles a switch's claim. A standby claims epoch zero. A switch of another era is refused: if that era is the
    /// present one, the blade will learn so from the controller.
    pub fn claim(&self, switch: SwitchEpoch) -> Result<(), Malformed> {
        if switch.0 == 0 {
            return Ok(());
        }
        let succession = lock(&self.succession);
        if !succession.admits(switch) {
            return Err(Malformed);
        }
        self.obeyed.fetch_max(switch.0, SeqCst);
        self.was_claimed.store(true, SeqCst);
        Ok(())
    }

    pub fn obeyed(&self) -> SwitchEpoch {
        SwitchEpoch(self.obeyed.load(SeqCst))
    }

    pub fn forget_claims(&self) {
        self.was_claimed.store(false, SeqCst);
    }

    /// Whether an active switch has ever reached this incarnation.
    pub fn was_claimed(&self) -> bool {
        self.was_claimed.load(SeqCst)
    }

    /// Fails unless the blade obeys `switch`.
    pub fn admit(&self, switch: SwitchEpoch) -> Result<(), Malformed> {
        if switch.0 != 0 && switch == self.obeyed() { Ok(()) } else { Err(Malformed) }
    }
}
