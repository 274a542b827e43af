//! Handles the system calls that create or change shared memory, and decides when that memory must stay local.
//! [`fatewire_paging::shmem`] does the paging itself.

mod adoption;
pub mod entry;
mod futexes;
pub mod job;
mod removal;
mod review;
mod segments;
mod survey;

use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, io};

use fatewire_paging::shmem::{EvictionGuard, Object, Window};
use fatewire_paging::{Failure, Pager, Space};
use fatewire_sys::maps::Maps;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use foldhash::{HashMap, HashSet};

use self::job::{Job, Segment};
use self::survey::Survey;
use super::census::Census;
use crate::calls::outcome::{Handled, Unhandled, to};

pub const EVERYTHING: Range<u64> = 0..u64::MAX;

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
    jobs: HashMap<Tid, Job>,
    segments: Vec<Segment>,
    has_replaced_segment: bool,
    /// For each thread that is repeating a `shmdt`, the call's address and the end of the pieces that it has dealt with.
    detached_up_to: HashMap<Tid, (u64, u64)>,
    /// The ids that have been attached in other IPC namespaces. A mapping does not show its segment's namespace, so
    /// segments with these ids are not paged.
    foreign_segments: HashSet<i32>,
    review: Review,
}

/// Whether the kernel may back shared memory with huge pages. Eviction is then unsafe, because punching a hole in a
/// huge page zeroes that part in place.
fn allows_huge_pages() -> bool {
    const FOLDER: &str = "/sys/kernel/mm/transparent_hugepage";
    let sizes = fs::read_dir(FOLDER).into_iter().flatten().flatten().map(|entry| entry.path());
    let settings = sizes.chain([FOLDER.into()]).filter_map(|it| fs::read_to_string(it.join("shmem_enabled")).ok());
    settings.into_iter().any(|setting| !["[never]", "[deny]", "[inherit]"].iter().any(|off| setting.contains(off)))
}

impl From<io::Error> for Reason {
    fn from(error: io::Error) -> Self {
        match error.raw_os_error() {
            Some(libc::ENOTTY) => Self::OldKernel,
            Some(libc::EPERM | libc::EACCES) => Self::UnpagedProcess,
            _ => Self::Failed(error.to_string()),
        }
    }
}

#[derive(Default)]
pub struct Review {
    /// When the next review is due. It is `None` until the task first creates shared memory.
    pub(super) due: Option<Instant>,
    /// The survey under way. It runs on a thread of its own, since it may take long.
    pub(super) running: Option<JoinHandle<(Survey, Duration)>>,
    pub(super) survey_due: Option<Instant>,
    pub(super) survey: Survey,
    /// The guards of the objects whose pages are all being fetched, because an outsider is waiting for them.
    pub(super) returning: Vec<EvictionGuard>,
    /// The address spaces that still exist after their last thread has gone, and since when. Their userfaultfds must
    /// stay open, or an outsider's access to such a space would fill an object's holes with zeros.
    pub(super) lingering: Vec<(Arc<Space>, Instant)>,
}

impl Review {
    pub fn begin(&mut self) {
        self.due.get_or_insert_with(Instant::now);
    }
}

/// Whether the thread's address space may map an object.
fn maps_objects(census: &mut Census, pager: &Pager, id: Tid) -> bool {
    pager.objects.is_any() && census.image(id).is_some_and(|image| image.space.maps.get().is_some())
}

/// The parts of objects that the thread's address space maps within `pages`.
pub(super) fn windows(census: &Census, pager: &Pager, id: Tid, pages: Range<u64>) -> Result<Vec<Window>, Unhandled> {
    let Some(space) = census.space(id) else { return Ok(Vec::new()) };
    pager.objects.within(&space, pages).map_err(to("read a program's mappings"))
}

/// The number of remote pages in the objects that the thread maps.
pub(super) fn remote_shared_pages(census: &Census, pager: &Pager, id: Tid) -> usize {
    let mut objects: Vec<_> =
        windows(census, pager, id, EVERYTHING).into_iter().flatten().map(|it| it.object).collect();
    objects.sort_by_key(|object| object.file);
    objects.dedup_by_key(|object| object.file);
    objects.iter().map(|object| object.remote_pages()).sum()
}

impl Shared {
    /// Gives a forked child's space the userfaultfd for shared memory that the fork created. Opens the child's
    /// `/proc/PID/maps` if it may have inherited an object.
    pub(super) fn inherit_shared(
        &mut self,
        census: &mut Census,
        pager: &Pager,
        parent: Tid,
        child: Tid,
        place: u32,
    ) -> Handled {
        let uffd = census.image(parent).and_then(|image| image.space.take_child_shared_uffd());
        if maps_objects(census, pager, parent) {
            match Maps::open(child.0) {
                Ok(maps) => drop(census.images[&place].space.maps.set(maps)),
                // The child's faults could not be served. Closing its userfaultfd leaves them to the kernel.
                Err(_) if self.has_nothing_to_page(census, pager, parent) => return Ok(()),
                Err(_) if proc::is_dying(child) => {}
                Err(error) => return Err(Unhandled::Fatal(Failure::step("read a child's mappings")(error))),
            }
        }
        let Some(uffd) = uffd else { return Ok(()) };
        pager.add_shared_uffd(&census.images[&place].space, uffd).map_err(to("add a userfaultfd for shared memory"))
    }

    /// Whether all the shared memory that the thread maps is local for good.
    fn has_nothing_to_page(&mut self, census: &Census, pager: &Pager, id: Tid) -> bool {
        let Ok(windows) = windows(census, pager, id, EVERYTHING) else { return false };
        let is_kept = |it: &Window| self.reasons.contains_key(&it.object.file) && it.object.remote_pages() == 0;
        windows.iter().all(is_kept)
    }

    /// Guards the shared memory that is mapped at `pages` until the thread's call ends. `guard` creates the guard for
    /// each mapping. Returns [`Unhandled::Wait`] until all of the guards are ready.
    pub(super) fn guard_shared(
        &mut self,
        census: &Census,
        pager: &Pager,
        id: Tid,
        pages: Range<u64>,
        guard: impl Fn(Arc<Object>, Range<u64>) -> EvictionGuard,
    ) -> Handled {
        let Some(space) = census.space(id) else { return Ok(()) };
        self.guard_shared_of(pager, id, &space, pages, guard)
    }

    /// Works like [`Shared::guard_shared`], for `pages` of `space`, which need not be the thread's own.
    pub(super) fn guard_shared_of(
        &mut self,
        pager: &Pager,
        id: Tid,
        space: &Arc<Space>,
        pages: Range<u64>,
        guard: impl Fn(Arc<Object>, Range<u64>) -> EvictionGuard,
    ) -> Handled {
        let mut is_ready = true;
        for Window { object, pages, first } in pager.objects.within(space, pages).unwrap_or_default() {
            let guards = self.guards.entry(id).or_default();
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
    pub(super) fn pause_shared_eviction(&mut self, census: &Census, pager: &Pager, id: Tid) -> Handled {
        self.guard_shared(census, pager, id, EVERYTHING, |object, _| EvictionGuard::for_remapping(object))
    }

    /// Fetches all the shared memory that the thread maps, and keeps it local until the thread's call ends.
    pub(super) fn guard_all_shared(&mut self, census: &Census, pager: &Pager, id: Tid) -> Handled {
        self.guard_shared(census, pager, id, EVERYTHING, |object, _| EvictionGuard::whole(object))
    }

    pub(super) fn release_shared(&mut self, id: Tid) {
        self.guards.remove(&id);
    }

    /// Drops the guards that keep single pages local for the thread. Those on whole objects last until its call ends.
    pub(super) fn release_shared_pages(&mut self, id: Tid) {
        if let Some(guards) = self.guards.get_mut(&id) {
            guards.retain(|(_, guard)| guard.pauses_eviction());
        }
    }

    /// Makes the thread's shared memory local for good, before it forks a child whose faults the pager cannot serve.
    pub(super) fn share_with_unpaged_child(&mut self, census: &Census, pager: &Pager, id: Tid) -> Handled {
        self.keep_shared(census, pager, id, EVERYTHING, &Reason::UnpagedProcess)?;
        self.guard_all_shared(census, pager, id)
    }

    /// Stops evicting the objects that are mapped at `pages` for good, and waits for the evictions that are under way.
    fn keep_shared(&mut self, census: &Census, pager: &Pager, id: Tid, pages: Range<u64>, reason: &Reason) -> Handled {
        let objects = windows(census, pager, id, pages)?.into_iter().map(|window| window.object).collect();
        self.keep_objects(objects, reason)
    }

    /// Works like [`Shared::keep_shared`], for all of the task's shared memory, including any that it creates later.
    pub(super) fn inhibit_shared_eviction(&mut self, pager: &Pager, reason: Reason) -> Handled {
        let reason = self.inhibitor.get_or_insert(reason).clone();
        self.keep_objects(pager.objects.all(), &reason)
    }

    fn keep_objects(&mut self, objects: Vec<Arc<Object>>, reason: &Reason) -> Handled {
        let mut is_settled = true;
        for object in objects {
            self.reasons.entry(object.file).or_insert_with(|| reason.clone());
            is_settled &= object.keep_local();
        }
        if is_settled { Ok(()) } else { Err(Unhandled::Wait) }
    }

    /// Drops the guards and the mapping job of a thread that has left its address space.
    pub fn forget_shared_guards(&mut self, id: Tid) {
        self.release_shared(id);
        self.futexes.remove(&id);
        self.jobs.remove(&id);
        self.detached_up_to.remove(&id);
    }
}
