//! Pages System V shared memory segments.
//!
//! The kernel refuses to register an attached segment with a userfaultfd, and the pager cannot make a process outside
//! the task wait at `shmat`. So a segment is paged only once its id no longer exists. When the program marks a segment
//! for removal, the stub replaces its attachment with an ordinary mapping of the file behind the segment. The kernel
//! then frees the id when the last real attachment ends.
//!
//! Linux lets a process attach a marked segment, and some programs rely on that. For processes outside the task, the
//! pager keeps the id alive for a while. For the task's own processes, it emulates `shmat` and `shmdt`.
//! A segment that they attach again stays local, since a thread could touch the new mapping before it is registered.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;

use fatewire_paging::abi::PAGE;
use fatewire_paging::shmem::{EvictionGuard, file_of, segment_of, shared_mappings};
use fatewire_sys::maps::{Mapping, Maps};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::segment::{self, Attachment};
use fatewire_sys::thread::Tid;

use super::Reason;
use super::adoption::new_object;
use super::job::Purpose;
use crate::calls::filter::PAGED_BYTES_MIN;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{again, has, int};
use crate::trace::Tracer;

impl Tracer {
    /// Handles the entry of `shmctl` with `IPC_RMID`. If the segment can be paged, the stub first replaces its
    /// attachment, and the thread then repeats the call.
    pub(super) fn enter_segment_removal(&mut self, id: Tid) -> Handled {
        let (call, is_retry) = (id.registers()?, self.shared.jobs.remove(&id).is_some());
        // Opening the file of a segment that the pager already has would break its own lease.
        let is_new = |mapping: &Mapping| !self.pager.objects.has(file_of(mapping));
        let is_fit = !is_retry && !self.shared.foreign_segments.contains(&int(call.rdi));
        let Some(mapping) = sole_attachment(id, int(call.rdi)).filter(|mapping| is_fit && is_new(mapping)) else {
            return self.resume(id, Resume::Run(0));
        };
        if self.census.thread(id).small.is_some() {
            return self.attach_before(id, call);
        }
        self.census.wait_for_owner(id)?;
        // Only a lone thread is safe. Another could detach the segment meanwhile, and reuse its addresses.
        let is_alone = self.census.image(id).is_some_and(|image| image.users == 1);
        let open = |pager| {
            let path = format!("/proc/{}/map_files/{:x}-{:x}", id.0, mapping.addresses.start, mapping.addresses.end);
            let file = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path)?;
            let object = new_object(pager, &file, file_of(&mapping))?;
            io::Result::Ok((file, Purpose::Replace(object, Attachment::new(int(call.rdi))?.into())))
        };
        let Some(Ok((file, purpose))) = (is_alone && self.prepare_mapping(id).is_ok()).then(|| open(&self.pager))
        else {
            return self.resume(id, Resume::Run(0));
        };
        self.shared.has_replaced_segment = true;
        let (start, bytes) = (mapping.addresses.start, mapping.addresses.end - mapping.addresses.start);
        let map = mapping_call(call, start, bytes, libc::PROT_READ | libc::PROT_WRITE, libc::MAP_FIXED);
        self.begin_job(id, call, map, file.into(), purpose)
    }

    /// Handles the entry of `shmat`. For a segment that the pager has taken over, the stub emulates the call with
    /// `mmap`.
    pub(super) fn enter_segment_attachment(&mut self, id: Tid) -> Handled {
        self.shared.review.begin();
        let call = id.registers()?;
        if !proc::shares_ipc_namespace(id) {
            self.shared.foreign_segments.insert(int(call.rdi));
        }
        let Some(segment) = self.shared.segments.iter().find(|segment| segment.id == int(call.rdi)) else {
            return self.run_shmat(id, &call);
        };
        let (object, file, has_id) =
            (Arc::clone(&segment.object), Arc::clone(&segment.file), segment.attachment.is_some());
        let is_same = proc::shares_ipc_namespace(id) && !(segment.is_forgotten && segment::exists(segment.id));
        // If the caller has other user ids, leave the call to the kernel, which checks its permission.
        let is_same = is_same && proc::users(id) == segment.users;
        if is_same && self.census.thread(id).small.is_some() {
            return self.attach_before(id, call);
        }
        self.census.wait_for_owner(id)?;
        // This holds for a different segment with the same id too, whose mapping would be mistaken for the object.
        self.shared.keep_objects(vec![Arc::clone(&object)], &Reason::AttachedAgain)?;
        let space = self.census.images.values().next().map(|image| Arc::clone(&image.space));
        if space.is_some_and(|space| !EvictionGuard::whole(Arc::clone(&object)).is_ready(&space)) {
            return Err(Unhandled::Wait);
        }
        let may_run_stub =
            self.census.thread(id).confinement.against_attaching().is_none() && self.census.may_lend_device(id);
        let Some(image) = self.census.image(id).filter(|_| !has_id && is_same && may_run_stub) else {
            return self.run_shmat(id, &call);
        };
        // The object is remembered for as long as some space is seen to map it.
        if let Ok(maps) = Maps::open(id.0) {
            let _ = image.space.maps.set(maps);
        }
        let file = if has(call.rdx, libc::SHM_RDONLY) {
            object.memory.open_for_reading().map_err(to("open a segment for reading"))?.into()
        } else {
            file
        };
        let flag = |given, then, otherwise| if has(call.rdx, given) { then } else { otherwise };
        let protection =
            libc::PROT_READ | flag(libc::SHM_RDONLY, 0, libc::PROT_WRITE) | flag(libc::SHM_EXEC, libc::PROT_EXEC, 0);
        let place = if call.rsi == 0 { 0 } else { flag(libc::SHM_REMAP, libc::MAP_FIXED, libc::MAP_FIXED_NOREPLACE) };
        let start = if has(call.rdx, libc::SHM_RND) { call.rsi / PAGE * PAGE } else { call.rsi };
        self.begin_job(
            id,
            call,
            mapping_call(call, start, object.bytes(), protection, place),
            file,
            Purpose::Attach(object),
        )
    }

    /// Handles the entry of `shmdt`. The kernel would refuse it for an attachment that was replaced, so it becomes
    /// `munmap`. Other mappings may lie in the attachment's holes, so the thread repeats the call for each piece.
    pub(super) fn enter_segment_detachment(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        // A real attachment looks the same here, and `munmap` detaches it just as `shmdt` would.
        let pieces = self.shared.has_replaced_segment.then(|| pieces_of_attachment(id, call.rdi)).flatten();
        let done = self.shared.detached_up_to.remove(&id).filter(|(address, _)| *address == call.rdi);
        // A piece that is sealed stays mapped, and must not be tried for ever.
        let mut left = pieces.into_iter().flatten().filter(|it| done.is_none_or(|(_, end)| it.end > end));
        let Some(piece) = left.next() else { return self.resume(id, Resume::Run(0)) };
        let mut after = Registers { orig_rax: u64::MAX, rax: 0, ..call };
        if left.next().is_some() {
            self.shared.detached_up_to.insert(id, (call.rdi, piece.end));
            after = again(call);
        }
        let (rdi, rsi) = (piece.start, piece.end - piece.start);
        self.substitute(id, Registers { orig_rax: libc::SYS_munmap.cast_unsigned(), rdi, rsi, ..call }, after)
    }
}

/// The unbroken ranges that are left of the segment that was attached at `address`, in order.
fn pieces_of_attachment(id: Tid, address: u64) -> Option<Vec<Range<u64>>> {
    let all = Maps::open(id.0).and_then(|maps| shared_mappings(&maps, address..u64::MAX)).ok()?;
    let is_in_place = |it: &&Mapping| it.addresses.start.checked_sub(address) == Some(it.offset);
    let file = file_of(all.iter().filter(is_in_place).find(|it| segment_of(it).is_some())?);
    let mut pieces: Vec<Range<u64>> = Vec::new();
    for Mapping { addresses, .. } in all.iter().filter(is_in_place).filter(|it| file_of(it) == file) {
        match pieces.last_mut().filter(|last| last.end == addresses.start) {
            Some(last) => last.end = addresses.end,
            None => pieces.push(addresses.clone()),
        }
    }
    Some(pieces)
}

/// The registers of the `mmap` that replaces `call`, a call on a segment.
fn mapping_call(call: Registers, start: u64, bytes: u64, protection: i32, flags: i32) -> Registers {
    let [rdx, r10] = [protection, flags | libc::MAP_SHARED].map(|bits| bits.cast_unsigned().into());
    Registers { orig_rax: libc::SYS_mmap.cast_unsigned(), rdi: start, rsi: bytes, rdx, r10, r9: 0, ..call }
}

/// The thread's attachment of `segment`, if it has exactly one, which is large enough to page, is readable and
/// writable, and has no flags that a new mapping would lose.
fn sole_attachment(id: Tid, segment: i32) -> Option<Mapping> {
    let all = Maps::open(id.0).and_then(|maps| shared_mappings(&maps, 0..u64::MAX));
    let mut found = all.ok()?.into_iter().filter(|mapping| segment_of(mapping) == Some(segment));
    let mapping =
        found.next().filter(|it| it.offset == 0 && found.next().is_none() && proc::shares_ipc_namespace(id))?;
    let flags = |all: io::Result<Vec<_>>| all.ok()?.into_iter().find(|(at, _): &(_, String)| *at == mapping.addresses);
    let is_large = mapping.addresses.end - mapping.addresses.start >= PAGED_BYTES_MIN;
    let (_, flags) = is_large.then(|| flags(proc::mapping_flags(id)))??;
    let is_plain =
        flags.split_whitespace().all(|flag| ["rd", "wr", "sh", "mr", "mw", "me", "ms", "sd"].contains(&flag));
    (is_plain && flags.contains("rd wr")).then_some(mapping)
}
