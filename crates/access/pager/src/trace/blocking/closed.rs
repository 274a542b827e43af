//! Ends an interrupted call whose descriptor has been closed in a way that [`super::closing`] does not see, as through an
//! io_uring, or that could not be moved to an alias. The [lookout](fatewire_gate::Lookout) knows the files with which a call
//! began. For one that began untraced or on a host without BPF, the tracer goes by what it has noted or sampled.
//!
//! A blocked call keeps its file, but a restart or a remainder looks up the descriptor's number again, and would reach
//! whatever has that number by then. The call's own file has gone with the interruption, so the call cannot go on.
#![allow(non_upper_case_globals, reason = "libc names the calls so")]

use fatewire_gate::calls::descriptor_places;
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use libc::*;

use super::state::{CallsFile, NotedFiles};
use crate::calls::descriptor::{file_id, has_lost};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::int;
use crate::calls::remainder::{Cursor, INTERRUPTED, is_interruption};
use crate::trace::Tracer;

pub fn waits_for_lock(call: &Registers) -> bool {
    call.orig_rax.cast_signed() == SYS_flock || matches!(int(call.rsi), F_SETLKW | F_OFD_SETLKW)
}

/// The descriptors of a call whose files are noted.
fn descriptors(call: &Registers) -> [Option<u64>; 2] {
    let second = match call.orig_rax.cast_signed() {
        SYS_sendfile => Some(call.rsi),
        SYS_splice | SYS_copy_file_range => Some(call.rdx),
        _ => None,
    };
    [Some(call.rdi), second]
}

impl Tracer {
    pub(in crate::trace) fn note_files(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let files = descriptors(&call).map(|fd| file_id(id, fd?));
        let noted = NotedFiles { call: (call.orig_rax, [call.rdi, call.rsi, call.rdx]), files };
        self.blocking.has_copied |= noted.copies(int(call.rdi).cast_unsigned());
        self.census.thread(id).noted_files = Some(noted);
        Ok(())
    }

    /// If the call's descriptors no longer refer to the files that were noted, or else to `file`, returns the registers
    /// with which the call ends.
    pub(super) fn end_if_closed(
        &mut self,
        id: Tid,
        call: Registers,
        file: Option<CallsFile>,
    ) -> Result<Option<Registers>, Unhandled> {
        let (arguments, places) = ([call.rdi, call.rsi, call.rdx], descriptor_places(call.orig_rax.cast_signed()));
        let is_its = |noted: &NotedFiles| (noted.call.0, noted.call.1[1]) == (call.orig_rax, call.rsi);
        if !places.is_empty()
            && let Some(unfinished) = self.control.unfinished_call(id)
            && places.iter().any(|place| unfinished.has_lost(int(arguments[*place]).cast_unsigned()))
        {
            return self.cut_off(id, call, true).map(Some);
        } else if let Some(noted) = self.census.thread(id).noted_files.filter(is_its) {
            let mut files = descriptors(&call).into_iter().zip(noted.files).filter_map(|(fd, file)| fd.zip(file));
            return files.any(|(fd, file)| has_lost(id, fd, file)).then(|| self.cut_off(id, call, true)).transpose();
        }
        file.filter(|file| file.is_lost(id, call.rdi)).map(|file| self.cut_off(id, call, file.is_sure)).transpose()
    }

    /// The registers with which a call ends that has lost its file.
    ///
    /// It fails with `EBADF` unless it has received something, so that the program does not send the rest to that number
    /// itself. If the loss is not sure, the call ends as a signal would end it.
    pub(super) fn cut_off(&mut self, id: Tid, call: Registers, is_sure: bool) -> Result<Registers, Unhandled> {
        let has_more = self.examine(id, call, Cursor::default(), |call| call.has_more_to_send())? == Some(true);
        let result = match call.rax.cast_signed() {
            result if is_sure && (has_more || is_interruption(result)) => -i64::from(EBADF),
            result if is_interruption(result) => INTERRUPTED,
            result => result,
        };
        Ok(Registers { orig_rax: u64::MAX, rax: result.cast_unsigned(), ..call })
    }
}
