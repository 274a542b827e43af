//! What the operator does about a roll call or a seal, once the log has gone back.

use crate::{Rig, SECOND};
use fatewire_check::Promise;
use fatewire_check::record::{NEVER, Nanos, RegionIndex};
use fatewire_wire::command::Command;
use fatewire_wire::view::TaskState;

/// How long the operator waits for absent parts.
const PATIENCE: Nanos = 2 * SECOND;

impl Rig {
    /// Keeps the operator from going on by itself after [`Rig::recover_controller`].
    pub fn keep_operator_away(&mut self) {
        self.observer.is_operator_away = true;
    }

    /// Waits until the operator has lifted a seal, and then untaints `region` unless it is lost.
    pub fn accept_contents(&mut self, region: RegionIndex) {
        self.require("the operator", |rig| !rig.view().era.is_held() && !rig.view().era.is_in_doubt);
        self.require("the tasks' ends", |rig| rig.view().tasks.values().all(|row| row.state == TaskState::Running));
        if let Some(untaint @ Command::Untaint(_)) = self.remedy(region) {
            self.command(untaint).expect("the region is tainted");
        }
    }

    /// Checks that only a log that went back seals the rack, and sets the time at which the operator proceeds.
    pub(crate) fn observe_hold(&mut self) {
        let era = self.view().era.clone();
        if let Some(witness) = &era.seal {
            let complaint = || format!("{witness} has sealed the rack, and the log never went back");
            self.history.borrow_mut().record.expect(Promise::Resumes, self.observer.log_went_back, complaint);
        }
        let wait = if era.absent.is_empty() { 0 } else { PATIENCE };
        let proceeds = era.is_held() && self.observer.log_went_back && !self.observer.is_operator_away;
        self.consensus.proceed_at = if proceeds { self.consensus.proceed_at.min(self.now() + wait) } else { NEVER };
        self.consensus.disturb();
    }
}

impl crate::consensus::Consensus {
    /// Gives up the absent parts and accepts the loss, if that is due.
    pub(crate) fn proceed(&mut self, now: Nanos) {
        if self.proceed_at <= now {
            self.proceed_at = NEVER;
            self.order(Command::Proceed { accepts_loss: Some(0) });
        }
    }
}
