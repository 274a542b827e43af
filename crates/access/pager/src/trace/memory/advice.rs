//! Handles `madvise` advice that changes memory without any userfaultfd event.
//!
//! Such advice can come through `madvise` or `process_madvise`. The third route, io_uring, is blocked in
//! [`crate::trace::file_io::rings`].

use std::sync::Arc;

use fatewire_paging::Space;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;

use super::call::Call;
use crate::calls::filter::{MADV_GUARD_INSTALL, MADV_GUARD_REMOVE};
use crate::calls::outcome::Unhandled;
use crate::calls::registers::{int, refuse, span};
use crate::trace::Tracer;

impl Tracer {
    pub(in crate::trace) fn enter_madvise(
        &mut self,
        id: Tid,
        space: &Space,
        registers: &mut Registers,
    ) -> Result<Option<Call>, Unhandled> {
        let (pages, given) = (span(registers.rdi, registers.rsi), registers.rdx);
        match int(given) {
            libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => self.enter_discard(id, space, registers),
            libc::MADV_FREE if space.copies_any(&pages) => refuse(id, registers, libc::EINVAL).map(|()| None),
            // With `MADV_FREE` the kernel could drop the pages at any later time, unseen. Both discarding them now and
            // keeping them are valid results. So the advice becomes `MADV_DONTNEED` if the whole range is paged, and
            // `MADV_COLD` otherwise.
            libc::MADV_FREE => {
                if !space.may_page_any(&pages) {
                    return Ok(None);
                }
                if space.pages_all(&pages) {
                    let call = self.enter_discard(id, space, registers)?;
                    registers.rdx = libc::MADV_DONTNEED.cast_unsigned().into();
                    return Ok(call);
                }
                registers.rdx = libc::MADV_COLD.cast_unsigned().into();
                Ok(Some(Call::Advise { advice: given }))
            }
            MADV_GUARD_INSTALL => {
                self.census.pause_eviction(id, space)?;
                space.begin_discard(pages)?;
                Ok(Some(Call::Guard))
            }
            MADV_GUARD_REMOVE => Ok(Some(Call::Unguard)),
            _ => {
                self.note_hiding_from_forks(id);
                Ok(None)
            }
        }
    }

    /// Handles the entry to `process_madvise`. Its ranges are in memory that another thread could change, so they are
    /// read only for a discard.
    pub(in crate::trace) fn enter_process_madvise(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        registers: &mut Registers,
    ) -> Result<Option<Call>, Unhandled> {
        let given = registers.r10;
        match int(given) {
            libc::MADV_FREE => {
                registers.r10 = libc::MADV_COLD.cast_unsigned().into();
                return Ok(Some(Call::AdviseProcess { advice: given }));
            }
            libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => return self.enter_discards(id, space, registers),
            MADV_GUARD_INSTALL => refuse(id, registers, libc::EINVAL)?,
            MADV_GUARD_REMOVE => return Ok(Some(Call::Unguard)),
            _ => self.note_hiding_from_forks(id),
        }
        Ok(None)
    }

    fn note_hiding_from_forks(&mut self, id: Tid) {
        if let Some(image) = self.census.image(id) {
            image.hides_from_forks = true;
        }
    }
}
