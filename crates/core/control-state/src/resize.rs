//! Applies the commands that change a running task's cap on local memory.

use crate::state::TaskInfo;
use crate::{CommandResult, Feature, Rack, invalid};
use bytesize::ByteSize;
use fatewire_wire::cap::{CAP_BYTES_MIN, Cap};
use fatewire_wire::command::{Reply, TaskKind};
use fatewire_wire::view::Change;
use fatewire_wire::{PartId, TaskId};

impl Rack {
    /// Gives a task the cap that its user asks for. A service keeps it for its later attempts.
    pub(crate) fn resize(&mut self, task: TaskId, cap: Cap) -> CommandResult {
        let (info, part) = self.resizable(task)?;
        match cap {
            _ if cap.floor_bytes() < CAP_BYTES_MIN => {
                return invalid(format!("a program needs at least {}", ByteSize(CAP_BYTES_MIN)));
            }
            _ if cap.max_bytes().is_some_and(|max| max < cap.floor_bytes()) => {
                return invalid("a cap's maximum cannot be below its floor");
            }
            // Before pools, an automatic cap kept the task's present charge, and only a service's next attempt had another.
            Cap::Auto(_) if !self.has(Feature::Pools) => {
                if self.has(Feature::ServicesTakeTurns) && self.state.services.restarts(task) {
                    self.check_local(&info.tenant, part, info.local_bytes, self.charge_for(cap))?;
                }
            }
            _ => {
                self.check_local(&info.tenant, part, info.local_bytes, cap.floor_bytes())?;
                if cap.is_range() {
                    self.check_floor(part, info.local_bytes, cap.floor_bytes())?;
                }
                self.set_local_bytes(task, cap.floor_bytes());
            }
        }
        self.state.services.keep_cap(task, cap);
        if self.has(Feature::WitnessedTasks) {
            self.record(Change::Unlisted);
        }
        Ok(())
    }

    /// See [`Retired::ReserveLocal`](fatewire_wire::command::Retired::ReserveLocal).
    pub(crate) fn replay_reserve_local(&mut self, task: TaskId, wanted: u64) -> CommandResult<Reply> {
        let (TaskInfo { tenant, local_bytes, .. }, part) = self.resizable(task)?;
        let wanted = wanted.max(CAP_BYTES_MIN);
        let shortfall = self.check_local(tenant, part, *local_bytes, wanted).err().map(|refusal| refusal.to_string());
        let bytes = if shortfall.is_some() { self.largest_cap(tenant, part, *local_bytes) } else { wanted };
        self.set_local_bytes(task, bytes);
        Ok(Reply::Reserved { bytes, shortfall })
    }

    fn resizable(&self, task: TaskId) -> CommandResult<(&TaskInfo, PartId)> {
        let info = self.running(task)?;
        if info.kind != TaskKind::Run {
            return invalid(format!("{} has no cap, since only a task of `fatewire run` is paged", info.name));
        }
        Ok((info, self.view().tasks[&task].processor))
    }
}
