//! Follows discards: `MADV_DONTNEED`, through `madvise` or `process_madvise`.

use std::sync::Arc;

use fatewire_paging::{Failure, Space};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;

use super::call::{Call, Discard, has_stopped_partway, is_valid};
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{int, refuse, span};
use crate::trace::Tracer;
use crate::trace::census::Census;

/// The kernel refuses a longer vector.
const RANGES_MAX: u64 = 1024;
const RANGE_BYTES: u64 = 16;
/// The kernel cuts a vector short at this many bytes, as it does that of a `writev`.
const VECTOR_BYTES_MAX: u64 = 0x7FFF_F000;

impl Tracer {
    pub(in crate::trace) fn enter_discard(
        &mut self,
        id: Tid,
        space: &Space,
        call: &Registers,
    ) -> Result<Option<Call>, Unhandled> {
        self.begin_discard(
            id,
            space,
            Discard { ranges: vec![[call.rdi, call.rsi]], advice: call.rdx, is_vector: false },
        )
    }

    /// Handles the entry to a `process_madvise` that discards. The kernel allows that only on the caller's own memory.
    pub(in crate::trace) fn enter_discards(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        call: &Registers,
    ) -> Result<Option<Call>, Unhandled> {
        let (vector, count) = (call.rsi, call.rdx & u64::from(u32::MAX));
        // The kernel refuses these before it looks at any range, with errors that could also come from one.
        let target =
            proc::descriptor_field(id, &int(call.rdi).to_string(), "Pid:", 10).and_then(|it| it.try_into().ok());
        let is_foreign = |target| !self.census.spaces_named(id, Tid(target)).iter().any(|it| Arc::ptr_eq(it, space));
        if count > RANGES_MAX || int(call.r8) != 0 || target.is_some_and(is_foreign) {
            return Ok(None);
        }
        self.bring_in(id, Arc::clone(space), span(vector, count * RANGE_BYTES))?;
        let word = |offset: u64| id.read_word(vector.saturating_add(offset)).ok();
        let ranges = (0..count).map(|index| Some([word(index * RANGE_BYTES)?, word(index * RANGE_BYTES + 8)?]));
        let Some(mut ranges) = ranges.collect::<Option<Vec<_>>>() else {
            return refuse(id, call, libc::EFAULT).map(|()| None);
        };
        if ranges.iter().any(|[_, bytes]| bytes.cast_signed() < 0) {
            return Ok(None);
        }
        let mut left = VECTOR_BYTES_MAX;
        for [_, bytes] in &mut ranges {
            *bytes = left.min(*bytes);
            left -= *bytes;
        }
        self.begin_discard(id, space, Discard { ranges, advice: call.r10, is_vector: true })
    }

    /// Keeps the affected pages from being evicted, or filled with their remote contents, until the call ends.
    fn begin_discard(&mut self, id: Tid, space: &Space, discard: Discard) -> Result<Option<Call>, Unhandled> {
        let spans = discard.ranges.iter().map(|[address, bytes]| span(*address, *bytes));
        let all = spans.filter(|pages| !pages.is_empty()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let Some(pages) = all else { return Ok(None) };
        self.census.own(id);
        space.begin_discard(pages)?;
        Ok(Some(Call::Discard(discard)))
    }

    /// Handles the exit from a `madvise` that has stopped at a mapping which the tracer may not look up, and returns `None`
    /// for any other. The stub finds that mapping.
    pub(super) fn exit_hidden_discard(
        &mut self,
        id: Tid,
        space: &Space,
        discard: &Discard,
        call: Registers,
    ) -> Option<Handled> {
        let pages = span(call.rdi, call.rsi);
        let is_hidden = !discard.is_vector
            && is_valid(call.rdi, call.rsi)
            && has_stopped_partway(call.rax.cast_signed())
            && space.uses(pages.clone()).0
            && !may_inspect(id);
        if !is_hidden {
            return None;
        }
        if let Some(probe) = harmless_probe(&mut self.census, id, &call) {
            return Some(self.find_refusal(id, Registers { rdx: discard.advice, ..call }, pages, probe));
        }
        // The kernel says of each local page whether it has gone, so only remote ones are in doubt.
        let has_remote = space.uses(pages).1;
        has_remote.then_some(Err(Unhandled::Fatal(Failure::UnknownDiscard)))
    }
}

/// An advice that the stub may give, that fails where this discard did, and that cannot erase a later write.
fn harmless_probe(census: &mut Census, id: Tid, call: &Registers) -> Option<u64> {
    let probe = if census.image(id).is_some_and(|image| image.users == 1) {
        call.rdx
    } else if int(call.rdx) == libc::MADV_DONTNEED && call.rax.cast_signed() == -i64::from(libc::EINVAL) {
        // It too stops at locked and device mappings, but does not see seals.
        libc::MADV_COLD.cast_unsigned().into()
    } else {
        return None;
    };
    census.thread(id).confinement.allows_probing(probe).then_some(probe)
}
