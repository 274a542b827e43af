//! The calls that make, move or replace private mappings: `mmap`, `brk`, `mremap` and `shmat`.

use std::sync::Arc;

use fatewire_paging::{Move, Space};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume};
use fatewire_sys::thread::Tid;

use super::call::Call;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{has, span};
use crate::trace::Tracer;
use crate::trace::shmem::windows;
use crate::trace::thread::Phase;

impl Tracer {
    pub(in crate::trace) fn enter_mmap(
        &mut self,
        id: Tid,
        space: &Space,
        registers: &mut Registers,
    ) -> Result<Call, Unhandled> {
        let flags = registers.r10;
        if !has(flags, libc::MAP_ANONYMOUS) && !proc::is_zero_device(id, registers.r8) {
            return Ok(Call::MapUnpaged);
        }
        // A `MAP_GROWSDOWN` mapping grows without a system call or an event, so the table could not follow it. It is
        // not paged.
        // Nor is a mapping of /dev/zero by an untraced thread that could not be borrowed.
        let stays_on_device = self.control.is_untraced(id) && !has(flags, libc::MAP_ANONYMOUS);
        if stays_on_device {
            self.notices
                .say_once("a debugger had it as it mapped /dev/zero".into(), "a process keeps some memory local: ");
        }
        if has(flags, libc::MAP_GROWSDOWN) || stays_on_device {
            self.census.own(id);
            space.begin_unpaged_mapping()?;
            return Ok(Call::MapUnpaged);
        }
        // An untraced thread gets here with `MAP_POPULATE` only if a debugger has it, and the mapping is small.
        if self.control.is_untraced(id) {
            return Ok(Call::Map { flags });
        }
        // With `MAP_POPULATE`, the kernel would fill the whole mapping before it could be registered, however large it
        // is.
        registers.r10 &= !u64::from(libc::MAP_POPULATE.cast_unsigned());
        // Turn a mapping of /dev/zero into an anonymous one. The kernel would let the device's mapping be registered,
        // and then refuse to fill it.
        registers.r10 |= u64::from(libc::MAP_ANONYMOUS.cast_unsigned());
        Ok(Call::Map { flags })
    }

    /// Lets a thread make its `shmat`. With `SHM_REMAP` the call may replace paged memory, and sends no unmap event.
    pub(in crate::trace) fn run_shmat(&mut self, id: Tid, call: &Registers) -> Handled {
        if self.census.image(id).is_none() || !has(call.rdx, libc::SHM_REMAP) {
            return self.resume(id, Resume::Run(0));
        }
        self.census.wait_for_owner(id)?;
        self.census.own(id);
        self.census.thread(id).phase = Phase::Calling(Call::Replace);
        self.resume(id, Resume::UntilCallExit)
    }

    /// Handles the entry to `mremap`.
    pub(in crate::trace) fn enter_mremap(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        registers: &Registers,
    ) -> Result<Call, Unhandled> {
        let (source, in_place) = (span(registers.rdi, registers.rsi), span(registers.rdi, registers.rdx));
        self.census.pause_eviction(id, space)?;
        self.shared.pause_shared_eviction(&self.census, &self.pager, id)?;
        // A locked mapping can grow only once it has no remote page. It may have some if it had no access when it was locked.
        if in_place.end > source.end && space.remote_pages(source.clone(), 1) > 0 && proc::is_locked(id, registers.rdi)
        {
            space.fetch_remote(source.clone())?;
        }
        // With an old size of zero, the call copies the mapping that has the first address.
        for window in windows(&self.census, &self.pager, id, source.start..source.end.max(source.start + 1))? {
            window.object.forget_address();
        }
        let call = Move {
            in_place,
            fixed: has(registers.r10, libc::MREMAP_FIXED).then(|| span(registers.r8, registers.rdx)),
            keeps_source: has(registers.r10, libc::MREMAP_DONTUNMAP),
            has_other_process: self.census.image(id).is_some_and(|image| image.users > 1)
                && self.census.processes_sharing(id) > 1,
            is_object: !windows(&self.census, &self.pager, id, source.start..source.start + 1)?.is_empty(),
            source,
        };
        let update = space.update();
        if update.is_err() && self.control.is_overdue(id) {
            space.unblock_move(id, &call);
        }
        Ok(Call::Remap(update?.begin_move(call)))
    }
}
