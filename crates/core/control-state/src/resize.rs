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
            Cap::Fixed(bytes) if bytes < CAP_BYTES_MIN => {
                return invalid(format!("a program needs at least {}", ByteSize(CAP_BYTES_MIN)));
            }
            Cap::Fixed(bytes) => {
                self.check_local(&info.tenant, part, info.local_bytes, bytes)?;
                self.set_local_bytes(task, bytes);
            }
            // An automatic cap starts at the task's present size, so the charge does not change.
            // A service's next attempt starts at the size of a new task, though.
            Cap::Auto(_) if self.has(Feature::ServicesTakeTurns) && self.state.services.restarts(task) => {
                self.check_local(&info.tenant, part, info.local_bytes, cap.first_bytes())?;
            }
            Cap::Auto(_) => {}
        }
        self.state.services.keep_cap(task, cap);
        if self.has(Feature::WitnessedTasks) {
            self.record(Change::Unlisted);
        }
        Ok(())
    }

    /// Charges a task whose cap is automatic for as much of `wanted` bytes as there is room for.
    pub(crate) fn reserve_local(&mut self, task: TaskId, wanted: u64) -> CommandResult<Reply> {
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
