//! The *census*: the task's threads and address spaces, and the questions that every handler asks about them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_paging::{Backing, Kept, Pager, Space};
use fatewire_sys::proc;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;
use foldhash::HashMap;

use super::attach::state::{Runtime, Small};
use super::blocking::state::KeptAlias;
use super::clock::Moment;
use super::memory::call::Call;
use super::thread::{Phase, Thread};
use crate::calls::filter::Width;
use crate::calls::inspect::shares_ids;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::CODE_SEGMENT_64_BIT;

/// What the tracer knows of an address space.
pub struct Image {
    pub space: Arc<Space>,
    pub users: usize,
    /// How many of the users have finished with it.
    pub finished: usize,
    /// The thread that is in an exclusive traced call or in the stub. The traced calls of other threads wait for it.
    pub owner: Option<Tid>,
    /// The program break.
    pub heap_end: u64,
    pub has_had_evictor: bool,
    /// Whether the first process is failing in it. Its evictor then goes last, so that the end is known before the kernel has
    /// freed the memory. Nobody but the pager waits for that process.
    pub has_crashed: bool,
    /// When the evictor's launcher started, until it has dropped the program's descriptors.
    pub launched: Option<Moment>,
    /// This space's part of [`Census::unevictable`].
    pub unevictable: u64,
    /// Whether the space has used `MADV_DONTFORK` or `MADV_WIPEONFORK`, so that a fork may leave out some memory.
    pub hides_from_forks: bool,
    /// Whether `mlockall` may make the kernel fill a mapping before it is registered.
    pub locks_new_mappings: bool,
    pub kept_aliases: Vec<KeptAlias>,
    /// See [`Image::keep_title`].
    pub title: Vec<Kept>,
}

impl Image {
    /// What is behind its next anonymous mapping.
    pub fn backing(&self) -> Backing {
        if self.locks_new_mappings { Backing::MaybeLocked } else { Backing::Anonymous }
    }
}

#[derive(Default)]
pub struct Census {
    pub threads: HashMap<Tid, Thread>,
    /// The address spaces, keyed by [`Space::place`].
    pub images: HashMap<u32, Image>,
    /// The threads that may be inside an exec, each with the first thread of its process.
    pub execing: HashMap<Tid, Tid>,
    /// The mapped pages of the spaces that have no evictor.
    pub unevictable: u64,
    /// How many programs have begun, in a task that is traced for life.
    pub programs: u64,
}

impl Census {
    pub fn new(first: Tid) -> Self {
        Self { threads: [(first, Thread::new(first, Phase::Running))].into_iter().collect(), ..Self::default() }
    }

    /// The address space of a paged thread.
    pub fn space(&self, id: Tid) -> Option<Arc<Space>> {
        Some(Arc::clone(&self.images.get(&self.threads.get(&id)?.image?)?.space))
    }

    /// The address spaces that the thread may mean by the id `named`. If it is in another pid namespace, that is any of them.
    pub fn spaces_named(&self, id: Tid, named: Tid) -> Vec<Arc<Space>> {
        if shares_ids(id) {
            // The first thread of a process may have ended.
            let other = || self.threads.iter().find(|(_, it)| it.process == named).and_then(|(id, _)| self.space(*id));
            self.space(named).or_else(other).into_iter().collect()
        } else {
            self.images.values().map(|image| Arc::clone(&image.space)).collect()
        }
    }

    /// Whether the thread is known, and is in no call or job that the tracer follows.
    pub fn is_running(&self, id: Tid) -> bool {
        self.threads.get(&id).is_some_and(|it| matches!(it.phase, Phase::Running))
    }

    pub fn thread(&mut self, id: Tid) -> &mut Thread {
        self.threads.get_mut(&id).expect("a thread is known before its stop is dealt with")
    }

    pub fn image(&mut self, id: Tid) -> Option<&mut Image> {
        self.images.get_mut(&self.threads.get(&id)?.image?)
    }

    pub fn add_image(&mut self, space: Arc<Space>, heap_end: u64) -> &mut Image {
        let (owner, hides_from_forks, locks_new_mappings) = (None, false, false);
        let image = Image {
            space,
            users: 0,
            finished: 0,
            owner,
            heap_end,
            has_had_evictor: false,
            has_crashed: false,
            launched: None,
            unevictable: 0,
            hides_from_forks,
            locks_new_mappings,
            kept_aliases: Vec::new(),
            title: Vec::new(),
        };
        self.images.entry(image.space.place).insert_entry(image).into_mut()
    }

    pub fn program_threads(&self) -> impl Iterator<Item = (&Tid, &Thread)> {
        self.threads.iter().filter(|(_, thread)| !matches!(thread.phase, Phase::Evictor(_)))
    }

    pub fn processes(&self) -> impl Iterator<Item = Tid> {
        self.program_threads().filter(|(_, thread)| thread.leads_process).map(|(id, _)| *id)
    }

    /// Whether the thread is known to be the only one of its process.
    pub fn is_alone(&mut self, id: Tid) -> bool {
        self.thread(id).small.is_some() || self.image(id).is_some_and(|image| image.users == 1)
    }

    /// How many of the program's processes use the thread's address space.
    pub fn processes_sharing(&self, id: Tid) -> usize {
        let place = self.threads[&id].image;
        let users = self.threads.values().filter(|thread| thread.image == place && thread.leads_process);
        users.filter(|thread| !matches!(thread.phase, Phase::Launcher)).count()
    }

    /// The known threads that have this memory.
    pub fn sharers(&self, small: &Arc<Small>) -> Vec<Tid> {
        let shares = |thread: &Thread| thread.small.as_ref().is_some_and(|other| Arc::ptr_eq(small, other));
        self.threads.iter().filter(|(_, thread)| shares(thread)).map(|(id, _)| *id).collect()
    }

    /// Whether another thread is having this one's small process paged.
    pub fn is_beside_attaching(&self, id: Tid) -> bool {
        let Some(small) = self.threads.get(&id).and_then(|thread| thread.small.as_ref()) else { return false };
        let attacher = Tid(small.attacher.load(Relaxed));
        let shares = |thread: &Thread| thread.small.as_ref().is_some_and(|other| Arc::ptr_eq(small, other));
        attacher != id && self.threads.get(&attacher).is_some_and(shares)
    }

    /// Takes note that a thread is about to begin an exec. The note lasts until its next stop.
    pub fn note_exec(&mut self, id: Tid) {
        let leader = if self.thread(id).leads_process { id } else { proc::process_of(id) };
        self.execing.insert(id, leader);
    }

    /// Whether `id` may belong to a thread that is inside an exec. Reading its `stat`, `io` or `syscall` in `/proc`
    /// could then block.
    pub fn is_execing(&self, id: Tid) -> bool {
        self.execing.iter().any(|(thread, leader)| [*thread, *leader].contains(&id))
    }

    /// Whether the thread is dying, or may be leaving its address space by an exec.
    pub fn is_leaving(&self, id: Tid) -> bool {
        self.is_execing(id) || proc::is_dying(id)
    }

    /// Records that a thread needs no more pages of its address space.
    pub fn note_finished(&mut self, id: Tid) {
        let is_news = self.threads.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.has_finished, true));
        if is_news && let Some(image) = self.image(id) {
            image.finished += 1;
        }
    }

    pub fn own(&mut self, id: Tid) {
        if let Some(image) = self.image(id) {
            image.owner = Some(id);
        }
    }

    /// Returns [`Unhandled::Wait`] while another thread of the same address space is in an exclusive traced call or in
    /// the stub.
    pub fn wait_for_owner(&mut self, id: Tid) -> Handled {
        let is_taken = self.image(id).is_some_and(|image| image.owner.is_some_and(|owner| owner != id));
        if is_taken { Err(Unhandled::Wait) } else { Ok(()) }
    }

    /// Stops evictions in the space until `Tracer::release`, and waits for those in progress to finish.
    pub fn pause_eviction(&mut self, id: Tid, space: &Space) -> Handled {
        self.own(id);
        Ok(space.pause_eviction()?)
    }

    /// Whether another thread of this one's address space is about to dump core.
    pub fn waits_for_dump(&self, id: Tid) -> bool {
        let owner = self.threads[&id].image.and_then(|place| self.images.get(&place)?.owner);
        owner.is_some_and(|owner| {
            owner != id && self.threads.get(&owner).is_some_and(|thread| matches!(thread.phase, Phase::Dumping))
        })
    }

    /// Whether another thread of this one's space is starting an evictor.
    pub fn is_launching(&self, id: Tid) -> bool {
        self.launching_since(id).is_some()
    }

    pub fn launching_since(&self, id: Tid) -> Option<Moment> {
        self.phases_in_space(id).find_map(|phase| match phase {
            Phase::InStub(injection) => injection.launching_since(),
            _ => None,
        })
    }

    fn phases_in_space(&self, id: Tid) -> impl Iterator<Item = &Phase> {
        let place = self.threads[&id].image;
        self.threads.values().filter(move |thread| thread.image == place).map(|thread| &thread.phase)
    }

    pub fn has_exec_in_space(&self, id: Tid) -> bool {
        self.phases_in_space(id).any(|phase| matches!(phase, Phase::Calling(Call::Exec)))
    }

    /// Whether a paged process needs stops that the gate does not make: at the signal before a core dump, or at the waits of
    /// a reaper of evictors.
    pub fn needs_tracer(&self, id: Tid) -> bool {
        self.threads.get(&id).is_some_and(|it| it.image.is_some())
            && (proc::core_limit(id) > 0 || proc::leads_namespace(id))
    }

    /// Whether a thread may not run its own code before it has widened its filter. That happens to the parent of a `vfork`,
    /// if the child has had their memory paged.
    pub fn must_widen(&self, id: Tid) -> bool {
        let thread = self.threads.get(&id);
        thread.is_some_and(|it| {
            it.confinement.width == Width::Light && it.image.is_some() && matches!(it.phase, Phase::Running)
        })
    }

    /// Whether the thread runs 32-bit code, whose calls have other numbers than the tracer knows.
    pub fn is_32_bit(&self, id: Tid) -> bool {
        self.threads.get(&id).is_some_and(Thread::is_unpaged)
            && id.registers().is_ok_and(|now| now.cs != CODE_SEGMENT_64_BIT)
    }

    /// The processes that are not the runtime's.
    pub fn contained_processes(&self) -> impl Iterator<Item = Tid> {
        self.processes().filter(|id| self.threads[id].runtime.is_none())
    }

    /// Declares that this process's next program is runc.
    pub fn expect_runtime(&mut self, id: Tid) {
        self.thread(id).runtime = Some(Runtime::Starting);
    }

    /// Whether the stub may be given `/dev/userfaultfd` on this thread, if a job should need it.
    pub fn may_lend_device(&self, id: Tid) -> bool {
        let shares = |other: &Tid| *other != id && proc::may_share_descriptors(id, *other);
        let thread = &self.threads[&id];
        let needs_none = thread.image.is_some_and(|place| self.images[&place].space.has_shared_uffd());
        !thread.confinement.has_permits || needs_none || !self.threads.keys().any(shares)
    }

    /// Every known thread, including those of the helpers, and of killed evictors for which another thread waits.
    pub fn all_threads(&self) -> impl Iterator<Item = Tid> {
        self.threads.iter().flat_map(|(id, thread)| thread.outlasts.iter().chain([id])).copied()
    }
}

/// Whether the task may have no place for another address space. It assumes that every space with a call in
/// progress is forking.
pub fn is_full(census: &Census, pager: &Pager) -> bool {
    // A space with shared memory has two more descriptors, so it counts as one and a half.
    let spaces = census.images.len() + pager.objects.mapper_count().div_ceil(2);
    let places = pager.places as usize;
    2 * spaces >= places && spaces + census.images.values().filter(|image| image.owner.is_some()).count() >= places
}
