//! Makes *relocated tables* pageable: the parts of a program or a library that its loader writes and then makes read-only.
//!
//! They are written pages of a private file mapping, where a userfaultfd hears of no missing page. So the stub puts an anonymous
//! copy in their place, while no other thread could change them. Pages that were not written still follow their file, and stay as
//! they are. `journal/decisions/relocated-tables.md` has the reasons.

use std::ops::Range;
use std::sync::Arc;

use fatewire_paging::abi::{PAGE, job};
use fatewire_paging::pages;
use fatewire_sys::page_map;
use fatewire_sys::proc::{self, Layout, RelocatedTable};
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;

use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{int, is_restarting, span};
use crate::trace::Tracer;
use crate::trace::attach::injection::Step;
use crate::trace::attach::jobs::entering;
use crate::trace::gate::Errand;
use crate::trace::thread::Phase;

/// A table is worth its copy if it has this many written pages, and either the task has had to evict, or the table takes
/// `1 / CAP_SHARE` of the cap.
const PAGES_MIN: u64 = 64;
const CAP_SHARE: u64 = 128;
/// A shorter run of written pages is not worth a mapping of its own.
const RUN_PAGES_MIN: u64 = 16;

impl Tracer {
    fn is_worth_copying(&self, pages: u64) -> bool {
        let budget = &self.pager.ledger.budget;
        // An heir would take a lost page of a copy for zeros.
        !self.moving.is_possible
            && pages >= PAGES_MIN
            && (budget.has_evicted() || pages >= budget.reach().cast_unsigned() / CAP_SHARE)
    }

    /// Chooses which of a process's `tables` it is to copy before it goes on.
    pub(in crate::trace) fn choose_tables(&mut self, id: Tid, mut tables: Vec<RelocatedTable>) {
        tables.retain(|it| {
            self.is_worth_copying(it.written_pages) && self.census.threads[&id].confinement.allows_copying()
        });
        let written = |table: RelocatedTable| page_map::written(&page_map::open(id)?, table.addresses);
        let runs = tables.into_iter().flat_map(written).flatten();
        self.census.thread(id).tables = runs.filter(|run| run.end - run.start >= RUN_PAGES_MIN * PAGE).collect();
    }

    /// Looks for tables after an `mprotect` that may have been a loader's.
    pub(super) fn find_tables(&mut self, id: Tid, call: &Registers) {
        let is_alone = self.census.is_alone(id);
        if int(call.rdx) == libc::PROT_READ
            && self.census.thread(id).tables.is_empty()
            && self.is_worth_copying(call.rsi / PAGE)
            && self.census.image(id).is_some_and(|it| !it.space.pages_any(&span(call.rdi, 1)))
            && (is_alone || proc::is_in_loader(id, call.rip))
            && let Ok(Layout { mut tables, .. }) = proc::layout(id)
        {
            // A library that is being loaded is its loader's alone. Another thread could unload or patch any other.
            tables.retain(|table| is_alone || table.addresses == (call.rdi..call.rdi.saturating_add(call.rsi)));
            self.choose_tables(id, tables);
        }
    }

    /// Has a thread that is between calls copy the chosen tables, and returns whether it does. It waits only if the space
    /// has other threads, or has an evictor and eviction has not been paused.
    pub(in crate::trace) fn copy_tables(&mut self, id: Tid, group_stopped: bool) -> Result<bool, Unhandled> {
        let has_tables = !self.census.thread(id).tables.is_empty();
        let image = self.census.image(id).filter(|it| has_tables && !it.locks_new_mappings);
        let Some(space) = image.map(|image| Arc::clone(&image.space)) else { return Ok(false) };
        let registers = id.registers()?;
        if is_restarting(&registers) {
            return Ok(false);
        } else if self.control.is_untraced(id) {
            self.release(id);
            return Ok(self.borrow(id, Errand::GoOn));
        }
        self.census.wait_for_owner(id)?;
        // A copy may land on addresses that an eviction has been ordered for.
        self.census.pause_eviction(id, &space)?;
        self.begin_copying(id, registers, group_stopped).map(|()| true)
    }

    /// Starts paging the copy that a thread has made.
    pub(in crate::trace) fn adopt_table(&mut self, id: Tid, addresses: Range<u64>) -> Handled {
        let Some(image) = self.census.image(id) else { return Ok(()) };
        let copied = image.space.update()?.copied(pages(addresses));
        self.pager.make_room();
        copied.map_err(to("page a copy of a program's tables"))
    }

    /// Has a thread copy each of its process's chosen tables, and then go on with `registers`.
    pub(in crate::trace) fn begin_copying(&mut self, id: Tid, registers: Registers, group_stopped: bool) -> Handled {
        self.begin_injection(id, registers, group_stopped, Step::Done)?;
        self.copy_next(id)
    }

    pub(in crate::trace) fn copy_next(&mut self, id: Tid) -> Handled {
        let next = self.census.image(id).map(|image| image.space.origin.stub).zip(self.census.thread(id).tables.pop());
        let (Some((stub, wanted)), Phase::InStub(injection)) = (next, &mut self.census.thread(id).phase) else {
            return self.restore_thread(id, true);
        };
        let (Range { start, end }, entry) = (wanted.clone(), entering(stub, job::COPY, injection.registers));
        injection.step = Step::Copy(wanted);
        self.redirect(id, Registers { rdx: start, rcx: end - start, ..entry })
    }
}
