//! Handles the system calls that create or change shared memory, and decides when that memory must stay local.
//! [`fatewire_paging::shmem`] does the paging itself.

mod adoption;
mod futexes;
mod removal;
mod review;
mod segments;
mod survey;

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use fatewire_gate::calls::FUTEX2_CALLS;
use fatewire_paging::shmem::{EvictionGuard, Object, Window};
use fatewire_paging::{Failure, Space};
use fatewire_sys::maps::Maps;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::{HashMap, HashSet};

use super::Tracer;
use crate::calls::filter::MADV_GUARD_INSTALL;
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{has, int, span};

const EVERYTHING: Range<u64> = 0..u64::MAX;

/// Why shared memory stays local.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Reason {
    #[error("it is in mappings of under 256 KiB")]
    Small,
    #[error("it is in System V segments, which stay local while a process outside the task could attach them")]
    SystemV,
    #[error("it is in System V segments that were attached after they were marked for removal")]
    AttachedAgain,
    #[error("it is in memfds, which are not paged")]
    Memfd,
    #[error(
        "a process with several threads mapped it, and has no evictor or a seccomp filter that forbids userfaultfd"
    )]
    Threads,
    #[error("the program has locked it")]
    Locked,
    #[error("the host allows huge pages in it (/sys/kernel/mm/transparent_hugepage/shmem_enabled)")]
    HugePages,
    #[error("the program has called {0}")]
    Call(&'static str),
    #[error("the task has --map")]
    MappedVolume,
    #[error("a process that is not paged, or that forbids inspection, maps it")]
    UnpagedProcess,
    #[error("a process has opened its file in /proc, or holds on to the memory of one that has ended")]
    Outsider,
    #[error("checking it for pins needs a kernel with NUMA support, and root with CAP_SYS_NICE and CAP_SYS_ADMIN")]
    NoPinCheck,
    #[error("paging it needs Linux 6.11")]
    OldKernel,
    #[error("the pager could not follow it: {0}")]
    Failed(String),
}

/// What the tracer knows of the task's shared memory.
#[derive(Default)]
pub struct Shared {
    /// If set, why none of the task's shared memory may be evicted any more.
    inhibitor: Option<Reason>,
    /// The latest reason for which a mapping that was large enough to page was left unpaged.
    refusal: Option<Reason>,
    /// Why each object that stays local for good does so, by [`Object::file`].
    reasons: HashMap<(u64, u64), Reason>,
    /// The guards for each thread's current call, each with the page of the address space at which its range begins.
    guards: HashMap<Tid, Vec<(u64, EvictionGuard)>>,
    /// The guards for each thread's last call on a shared futex. They outlast the call, because a wait that a signal
    /// interrupts restarts without the tracer seeing it.
    futexes: HashMap<Tid, Vec<EvictionGuard>>,
    jobs: HashMap<Tid, adoption::Job>,
    segments: Vec<segments::Segment>,
    has_replaced_segment: bool,
    /// For each thread that is repeating a `shmdt`, the call's address and the end of the pieces that it has dealt with.
    detached_up_to: HashMap<Tid, (u64, u64)>,
    /// The ids that have been attached in other IPC namespaces. A mapping does not show its segment's namespace, so
    /// segments with these ids are not paged.
    foreign_segments: HashSet<i32>,
    review: review::Review,
}

impl Tracer {
    /// Handles the entry of a system call that affects shared memory. Returns `None` if the caller must go on to handle
    /// the call.
    pub(super) fn enter_shared_call(&mut self, id: Tid, number: i64) -> Option<Handled> {
        if self.shared.jobs.get(&id).is_some_and(adoption::Job::is_with_evictor) {
            return Some(self.follow_evictor(id));
        }
        let is_candidate = [libc::SYS_mmap, libc::SYS_madvise, libc::SYS_process_madvise].contains(&number);
        let entered = match number {
            libc::SYS_futex => return self.enter_shared_futex(id),
            libc::SYS_shmat => return Some(self.enter_segment_attachment(id)),
            libc::SYS_shmdt => return Some(self.enter_segment_detachment(id)),
            libc::SYS_shmctl => return Some(self.enter_segment_removal(id)),
            libc::SYS_memfd_create => {
                self.shared.review.begin();
                Ok(())
            }
            libc::SYS_mlock | libc::SYS_mlock2 | libc::SYS_remap_file_pages => self.enter_keeping_call(id),
            _ if FUTEX2_CALLS.contains(&number) => {
                self.inhibit_shared_eviction(Reason::Call("futex_waitv or one of its kin"))
            }
            _ if is_candidate => return self.enter_by_arguments(id, &id.registers().ok()?),
            // The next three calls also affect private memory, so they return `None` unless they must wait or have
            // failed.
            libc::SYS_io_uring_setup => {
                return self.inhibit_shared_eviction(Reason::Call("io_uring_setup")).err().map(Err);
            }
            libc::SYS_fork | libc::SYS_clone if self.maps_objects(id) && !may_inspect(id) => {
                let is_fork = number == libc::SYS_fork || !has(id.registers().ok()?.rdi, libc::CLONE_VM);
                return is_fork.then(|| self.share_with_unpaged_child(id))?.err().map(Err);
            }
            libc::SYS_mlockall => return self.keep_shared(id, EVERYTHING, &Reason::Locked).err().map(Err),
            _ => return None,
        };
        Some(entered.and_then(|()| self.resume(id, Resume::Run(0))))
    }

    /// Handles the entry of `mmap`, `madvise` or `process_madvise`, if its flags or advice affect shared memory.
    fn enter_by_arguments(&mut self, id: Tid, call: &Registers) -> Option<Handled> {
        let number = call.orig_rax.cast_signed();
        let entered = match (number, int(if number == libc::SYS_madvise { call.rdx } else { call.r10 })) {
            (libc::SYS_mmap, flags) if flags & libc::MAP_SHARED != 0 => return self.enter_shared_memory(id, *call),
            (libc::SYS_mmap, _) => return None,
            (libc::SYS_madvise, libc::MADV_REMOVE) => return Some(self.enter_removal(id, call)),
            (libc::SYS_madvise, libc::MADV_COLLAPSE) => self.enter_keeping_call(id),
            // Write protection skips a guard page, so a write could pin its page unseen once the guard has been removed.
            (libc::SYS_madvise, MADV_GUARD_INSTALL) if self.maps_objects(id) => {
                let reason = Reason::Call("madvise with MADV_GUARD_INSTALL");
                return self.keep_shared(id, span(call.rdi, call.rsi), &reason).err().map(Err);
            }
            (libc::SYS_madvise, _) => return None,
            // This is `process_madvise`, whose ranges are in the program's memory and not in registers. Refuse it with
            // `EINVAL`, as Linux did before 6.13.
            (_, libc::MADV_REMOVE) if self.maps_objects(id) => return Some(self.answer(id, *call, -libc::EINVAL)),
            (_, libc::MADV_REMOVE) => Ok(()),
            (_, libc::MADV_COLLAPSE) => {
                self.inhibit_shared_eviction(Reason::Call("process_madvise with MADV_COLLAPSE"))
            }
            _ => return None,
        };
        Some(entered.and_then(|()| self.resume(id, Resume::Run(0))))
    }

    /// Gives a forked child's space the userfaultfd for shared memory that the fork created. Opens the child's
    /// `/proc/PID/maps` if it may have inherited an object.
    pub(super) fn inherit_shared(&mut self, parent: Tid, child: Tid, place: u32) -> Handled {
        let uffd = self.census.image(parent).and_then(|image| image.space.take_child_shared_uffd());
        if self.maps_objects(parent) {
            match Maps::open(child.0) {
                Ok(maps) => drop(self.census.images[&place].space.maps.set(maps)),
                // The child's faults could not be served. Closing its userfaultfd leaves them to the kernel.
                Err(_) if self.has_nothing_to_page(parent) => return Ok(()),
                Err(_) if proc::is_dying(child) => {}
                Err(error) => return Err(Unhandled::Fatal(Failure::step("read a child's mappings")(error))),
            }
        }
        let Some(uffd) = uffd else { return Ok(()) };
        self.pager
            .add_shared_uffd(&self.census.images[&place].space, uffd)
            .map_err(to("add a userfaultfd for shared memory"))
    }

    /// Whether all the shared memory that the thread maps is local for good.
    fn has_nothing_to_page(&mut self, id: Tid) -> bool {
        let Ok(windows) = self.windows(id, EVERYTHING) else { return false };
        let is_kept = |it: &Window| self.shared.reasons.contains_key(&it.object.file) && it.object.remote_pages() == 0;
        windows.iter().all(is_kept)
    }

    /// Whether the thread's address space may map an object.
    fn maps_objects(&mut self, id: Tid) -> bool {
        self.pager.objects.is_any() && self.census.image(id).is_some_and(|image| image.space.maps.get().is_some())
    }

    /// The parts of objects that the thread's address space maps within `pages`.
    pub(super) fn windows(&mut self, id: Tid, pages: Range<u64>) -> Result<Vec<Window>, Unhandled> {
        let Some(space) = self.census.space(id) else { return Ok(Vec::new()) };
        self.pager.objects.within(&space, pages).map_err(to("read a program's mappings"))
    }

    /// Guards the shared memory that is mapped at `pages` until the thread's call ends. `guard` creates the guard for
    /// each mapping. Returns [`Unhandled::Wait`] until all of the guards are ready.
    pub(super) fn guard_shared(
        &mut self,
        id: Tid,
        pages: Range<u64>,
        guard: impl Fn(Arc<Object>, Range<u64>) -> EvictionGuard,
    ) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        self.guard_shared_of(id, &space, pages, guard)
    }

    /// Works like [`Tracer::guard_shared`], for `pages` of `space`, which need not be the thread's own.
    pub(super) fn guard_shared_of(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        pages: Range<u64>,
        guard: impl Fn(Arc<Object>, Range<u64>) -> EvictionGuard,
    ) -> Handled {
        let mut is_ready = true;
        for Window { object, pages, first } in self.pager.objects.within(space, pages).unwrap_or_default() {
            let guards = self.shared.guards.entry(id).or_default();
            let wanted = guard(object, pages);
            let index = guards.iter().position(|(at, old)| *at == first && old.covers(&wanted)).unwrap_or_else(|| {
                guards.push((first, wanted));
                guards.len() - 1
            });
            is_ready &= guards[index].1.is_ready(space);
        }
        if is_ready { Ok(()) } else { Err(Unhandled::Wait) }
    }

    /// Pauses eviction of all the shared memory that the thread maps until its call ends, and waits for the evictions
    /// that are under way.
    pub(super) fn pause_shared_eviction(&mut self, id: Tid) -> Handled {
        self.guard_shared(id, EVERYTHING, |object, _| EvictionGuard::for_remapping(object))
    }

    /// Fetches all the shared memory that the thread maps, and keeps it local until the thread's call ends.
    pub(super) fn guard_all_shared(&mut self, id: Tid) -> Handled {
        self.guard_shared(id, EVERYTHING, |object, _| EvictionGuard::whole(object))
    }

    /// The number of remote pages in the objects that the thread maps.
    pub(super) fn remote_shared_pages(&mut self, id: Tid) -> usize {
        let mut objects: Vec<_> = self.windows(id, EVERYTHING).into_iter().flatten().map(|it| it.object).collect();
        objects.sort_by_key(|object| object.file);
        objects.dedup_by_key(|object| object.file);
        objects.iter().map(|object| object.remote_pages()).sum()
    }

    pub(super) fn release_shared(&mut self, id: Tid) {
        self.shared.guards.remove(&id);
    }

    /// Drops the guards that keep single pages local for the thread. Those on whole objects last until its call ends.
    pub(super) fn release_shared_pages(&mut self, id: Tid) {
        if let Some(guards) = self.shared.guards.get_mut(&id) {
            guards.retain(|(_, guard)| guard.pauses_eviction());
        }
    }

    /// Makes the thread's shared memory local for good, before it forks a child whose faults the pager cannot serve.
    pub(super) fn share_with_unpaged_child(&mut self, id: Tid) -> Handled {
        self.keep_shared(id, EVERYTHING, &Reason::UnpagedProcess)?;
        self.guard_all_shared(id)
    }

    /// Handles the entry of `mlock`, `mlock2`, `remap_file_pages` or `MADV_COLLAPSE`. The objects in the call's range
    /// must never be evicted again.
    fn enter_keeping_call(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let pages = span(call.rdi, call.rsi);
        match call.orig_rax.cast_signed() {
            libc::SYS_madvise => self.keep_shared(id, pages, &Reason::Call("madvise with MADV_COLLAPSE")),
            // This call replaces the mapping with one that has no userfaultfd, so every page must come back first.
            libc::SYS_remap_file_pages => {
                self.keep_shared(id, pages.clone(), &Reason::Call("remap_file_pages"))?;
                self.guard_shared(id, pages, |object, _| EvictionGuard::whole(object))?;
                self.release_shared(id);
                Ok(())
            }
            _ => self.keep_shared(id, pages, &Reason::Locked),
        }
    }

    /// Stops evicting the objects that are mapped at `pages` for good, and waits for the evictions that are under way.
    fn keep_shared(&mut self, id: Tid, pages: Range<u64>, reason: &Reason) -> Handled {
        let objects = self.windows(id, pages)?.into_iter().map(|window| window.object).collect();
        self.keep_objects(objects, reason)
    }

    /// Works like [`Tracer::keep_shared`], for all of the task's shared memory, including any that it creates later.
    pub(super) fn inhibit_shared_eviction(&mut self, reason: Reason) -> Handled {
        let reason = self.shared.inhibitor.get_or_insert(reason).clone();
        self.keep_objects(self.pager.objects.all(), &reason)
    }

    fn keep_objects(&mut self, objects: Vec<Arc<Object>>, reason: &Reason) -> Handled {
        let mut is_settled = true;
        for object in objects {
            self.shared.reasons.entry(object.file).or_insert_with(|| reason.clone());
            is_settled &= object.keep_local();
        }
        if is_settled { Ok(()) } else { Err(Unhandled::Wait) }
    }
}

/// Whether the kernel may back shared memory with huge pages. Eviction is then unsafe, because punching a hole in a
/// huge page zeroes that part in place.
fn allows_huge_pages() -> bool {
    const FOLDER: &str = "/sys/kernel/mm/transparent_hugepage";
    let sizes = fs::read_dir(FOLDER).into_iter().flatten().flatten().map(|entry| entry.path());
    let settings = sizes.chain([FOLDER.into()]).filter_map(|it| fs::read_to_string(it.join("shmem_enabled")).ok());
    settings.into_iter().any(|setting| !["[never]", "[deny]", "[inherit]"].iter().any(|off| setting.contains(off)))
}
