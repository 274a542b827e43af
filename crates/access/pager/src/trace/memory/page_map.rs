//! Keeps pages from leaving while a program asks about them through `/proc/PID/pagemap`. [`Inquiry`] says why.
//!
//! Each `PAGEMAP_SCAN` stops, and so do the reads and seeks that give an offset. The gate picks those by their file. The seccomp
//! filter cannot, and stops those whose offset would be that of an address from 64 TiB on. The plain reads that follow a seek do not stop, so the space then
//! stays local until the descriptor has been closed.

use std::ops::Range;

use fatewire_paging::{Inquiry, pages};
use fatewire_sys::page_map::{ENTRY_BYTES, Query};
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::call::Call;
use super::memory_file::{ADDRESS_MIN, BYTES_MAX};
use crate::calls::inspect::{page_map_owner, read_if_present};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::span;
use crate::trace::Tracer;
use crate::trace::thread::Phase;

impl Tracer {
    /// Handles the entry to a call that has stopped because it may be on a `pagemap`. Returns `None` for any other.
    pub(in crate::trace) fn enter_inquiry(&mut self, id: Tid, number: i64) -> Option<Handled> {
        let may_ask = [libc::SYS_ioctl, libc::SYS_lseek, libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];
        let call = may_ask.contains(&number).then(|| id.registers().ok())??;
        let offset = match number {
            libc::SYS_ioctl => 0,
            libc::SYS_lseek => call.rsi,
            _ => call.r10,
        };
        (offset < ADDRESS_MIN).then(|| self.inquire(id, &call, offset / ENTRY_BYTES))
    }

    fn inquire(&mut self, id: Tid, call: &Registers, first: u64) -> Handled {
        let spaces = page_map_owner(id, call.rdi).map(|owner| self.census.spaces_named(id, owner)).unwrap_or_default();
        if spaces.is_empty() {
            return self.resume(id, Resume::Run(0));
        }
        let (asked, needs_presence) = match call.orig_rax.cast_signed() {
            libc::SYS_ioctl => self.read_query(id, call.rdx)?,
            libc::SYS_pread64 => {
                // A fault finds little room while eviction waits.
                if let Some(own) = self.census.space(id) {
                    self.bring_in(id, own, span(call.rsi, call.rdx.min(BYTES_MAX)))?;
                }
                (first..first + call.rdx / ENTRY_BYTES, false)
            }
            libc::SYS_lseek => {
                self.scans.has_sought = true;
                spaces.iter().try_for_each(|space| self.scans.keep_space_local(&self.census, space.place))?;
                (first..u64::MAX, false)
            }
            _ => (first..u64::MAX, false),
        };
        // Those of an earlier attempt stay, or pages could leave between attempts.
        let inquiries = &mut self.census.thread(id).keeping.inquiries;
        if !inquiries.iter().map(Inquiry::place).eq(spaces.iter().map(|space| space.place)) {
            *inquiries = spaces.iter().map(Inquiry::new).collect();
        }
        inquiries.iter().try_for_each(|inquiry| inquiry.prepare(asked.clone(), needs_presence))?;
        self.census.thread(id).phase = Phase::Calling(Call::Inquiry);
        self.resume(id, Resume::UntilCallExit)
    }

    /// The pages that a `PAGEMAP_SCAN` asks about, and its [`Query::needs_presence`].
    fn read_query(&mut self, id: Tid, address: u64) -> Result<(Range<u64>, bool), Unhandled> {
        let (mut query, own) = (Query::default(), self.census.space(id));
        for (word, offset) in query.0.iter_mut().zip((0..).step_by(8)) {
            let address = address.saturating_add(offset);
            let read =
                if let Some(own) = &own { self.read_kept(id, own, address)? } else { read_if_present(id, address) };
            *word = read.unwrap_or(0);
        }
        self.keep_only_exit_word(id);
        Ok((pages(query.addresses()), query.needs_presence()))
    }
}
