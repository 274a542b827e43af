//! Obtains the file behind a new shared mapping, and starts to page it.
//!
//! The stub makes the mapping in the program's place, from a descriptor that the pager sends it. For anonymous memory
//! the pager sends a new memfd, which the program can reach only through mappings.
//!
//! For the program's own memfd, the pager sends a second open file description of it. The mapping then holds no
//! reference to the program's description, so the kernel releases that one when its last descriptor is closed, in
//! whichever process. Until then the memfd is only a [`Candidate`] and stays local, because `read` would return zeros
//! for an evicted page.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use fatewire_sys::maps::Maps;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::segment::Attachment;
use fatewire_sys::shmem;
use fatewire_sys::uffd::{FillError, MemoryKind, Uffd};
use rustix::fs::{FlockOperation, MemfdFlags, OFlags, SealFlags};
use rustix::process::{Resource, getrlimit};

use super::{PAGED_BYTES_MIN, Reason, allows_huge_pages, survey};
use crate::abi::{PAGE, area, trap};
use crate::memory::space::Space;
use crate::shmem::{EvictionGuard, Object, file_of, shared_mappings};
use crate::trace::attach::inject::{receive_descriptor, send_descriptor, take_descriptor};
use crate::trace::blocking::signals::again;
use crate::trace::entry::int;
use crate::trace::memory::calls::{has, is_evicting, span};
use crate::trace::{Handled, Tracer, Unhandled, to};
use crate::{PAGE_BYTES, ZEROS, proc};

/// The name of a memfd that replaces a shared anonymous mapping.
pub const MEMFD_NAME: &str = "fatewire-shared";

/// An `mmap` that the stub is making for a thread. If the stub gives up, the thread repeats its original call, and the
/// tracer lets that one run unchanged.
pub struct Job {
    /// The program's original call, and the `mmap` that replaces it.
    call: Registers,
    map: Registers,
    file: Arc<File>,
    purpose: Purpose,
    handover: Handover,
}

/// The progress of a job in obtaining a userfaultfd for shared memory, if its address space has none yet.
enum Handover {
    None,
    /// The stub will send one on this socket.
    Awaited(OwnedFd),
    /// The pager has received the userfaultfd. `is_asked` says that it has asked to have it enabled, which the
    /// processor blade may have yet to do.
    Received {
        uffd: Uffd,
        is_asked: bool,
    },
}

impl Job {
    /// The existing object that this job is about to map again, if any.
    pub fn object(&self) -> Option<&Object> {
        if let Purpose::Attach(object) = &self.purpose { Some(object) } else { None }
    }
}

/// What a job maps.
#[derive(Clone)]
pub enum Purpose {
    /// New anonymous memory.
    Anonymous(Arc<Object>),
    /// The program's own memfd, which is not paged yet.
    Candidate,
    /// The file behind a System V segment that is about to be marked for removal, in place of its attachment.
    Replace(Arc<Object>, Arc<Attachment>),
    /// A segment that is already marked, to emulate `shmat`.
    Attach(Arc<Object>),
}

/// A memfd that the program has mapped. It may be paged once all of its descriptors have been closed.
pub struct Candidate {
    file: Arc<File>,
    /// The file's device and inode numbers.
    pub id: (u64, u64),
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

impl Tracer {
    /// Handles the entry of a shared `mmap` of anonymous memory or of a memfd. Returns `None` for any other file.
    pub(super) fn enter_shared_memory(&mut self, id: Tracee, call: Registers) -> Option<Handled> {
        let name = || fs::read_link(format!("/proc/{}/fd/{}", id.0, int(call.r8)));
        let is_anonymous = has(call.r10, libc::MAP_ANONYMOUS) || proc::is_zero_device(id, call.r8);
        if !is_anonymous && !name().is_ok_and(|name| name.to_string_lossy().starts_with("/memfd:")) {
            return None;
        }
        self.shared.review.begin();
        let is_plain = int(call.r10) & (libc::MAP_TYPE | libc::MAP_HUGETLB) == libc::MAP_SHARED;
        let is_retry = self.shared.jobs.remove(&id).is_some();
        if is_retry || !is_plain || call.rsi < PAGED_BYTES_MIN || (is_anonymous && call.r9 != 0) {
            return Some(self.resume(id, Resume::Run(0)));
        } else if self.thread(id).small.is_some() {
            return Some(self.attach_before(id, call));
        } else if let Err(unhandled) = self.wait_for_owner(id) {
            return Some(Err(unhandled));
        }
        // Drop `MAP_POPULATE` for anonymous memory. The kernel would otherwise allocate the whole mapping, however
        // large, before the pager could register it.
        let unwanted = libc::MAP_ANONYMOUS | if is_anonymous { libc::MAP_POPULATE } else { 0 };
        let map = Registers { r10: call.r10 & !u64::from(unwanted.cast_unsigned()), ..call };
        Some(match self.file_to_map(id, &call, is_anonymous) {
            Ok((file, purpose)) => self.begin_job(id, call, map, file, purpose),
            Err(reason) => {
                self.shared.refusal = is_anonymous.then_some(reason).or(self.shared.refusal.take());
                self.resume(id, Resume::Run(0))
            }
        })
    }

    pub(super) fn begin_job(
        &mut self,
        id: Tracee,
        call: Registers,
        map: Registers,
        file: Arc<File>,
        purpose: Purpose,
    ) -> Handled {
        self.shared.jobs.insert(id, Job { call, map, file, purpose, handover: Handover::None });
        self.begin_mapping(id, again(call))
    }

    /// Checks that a new shared mapping of this thread's could be paged.
    pub(super) fn prepare_mapping(&mut self, id: Tracee) -> Result<(), Reason> {
        let may_run_stub = self.thread(id).confinement.against_attaching().is_none();
        let image = self.image(id).filter(|_| may_run_stub).ok_or(Reason::UnpagedProcess)?;
        if image.locks_new_mappings {
            return Err(Reason::Locked);
        }
        let space = Arc::clone(&image.space);
        self.check_obstacles()?;
        if self.pager.objects.all().len() + self.shared.candidates.len() >= self.pager.spare_descriptors() {
            return Err(io::Error::from_raw_os_error(libc::EMFILE).into());
        }
        if space.maps.get().is_none() {
            let maps = Maps::open(id.0)?;
            maps.at(0)?;
            let _ = space.maps.set(maps);
        }
        Ok(())
    }

    fn file_to_map(
        &mut self,
        id: Tracee,
        call: &Registers,
        is_anonymous: bool,
    ) -> Result<(Arc<File>, Purpose), Reason> {
        if has(call.r10, libc::MAP_LOCKED) {
            return Err(Reason::Locked);
        }
        self.prepare_mapping(id)?;
        let given =
            (!has(call.r10, libc::MAP_ANONYMOUS)).then(|| take_descriptor(id, int(call.r8).cast_unsigned().into()));
        let given = given.transpose()?;
        // The pager's descriptor must allow no more than the program's.
        if given
            .as_ref()
            .is_some_and(|fd| !rustix::fs::fcntl_getfl(fd).is_ok_and(|it| it & OFlags::RWMODE == OFlags::RDWR))
        {
            return Err(io::Error::other("its descriptor is not open for writing").into());
        }
        if let Some(memfd) = given.filter(|_| !is_anonymous) {
            return Ok((self.add_candidate(id, call.r8, memfd.into())?, Purpose::Candidate));
        }
        let file = new_file(call.rsi)?;
        let object = self.new_object(&file, id_of(&file)?)?;
        Ok((file.into(), Purpose::Anonymous(object)))
    }

    pub(super) fn new_object(&self, file: &File, id: (u64, u64)) -> io::Result<Arc<Object>> {
        if self.pager.objects.has(id) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        Object::new(&self.pager, file.try_clone()?, id)
    }

    /// Fails if something keeps all of the task's shared memory from being paged.
    fn check_obstacles(&self) -> Result<(), Reason> {
        if let Some(reason) = self.shared.inhibitor.clone() {
            Err(reason)
        } else if allows_huge_pages() {
            Err(Reason::HugePages)
        } else if !self.mapped_devices.is_empty() {
            Err(Reason::MappedVolume)
        } else {
            Ok(())
        }
    }

    /// Records the program's memfd as a [`Candidate`], and returns the pager's own open file description of it. It puts
    /// a shared `flock` on the program's description, so that the lock's release shows when the last descriptor is
    /// closed.
    fn add_candidate(&mut self, id: Tracee, fd: u64, memfd: File) -> Result<Arc<File>, Reason> {
        let file_id = id_of(&memfd)?;
        if let Some(known) = self.shared.candidates.iter().find(|known| known.id == file_id) {
            return Ok(Arc::clone(&known.file));
        }
        let is_locked = proc::read(id, &format!("fdinfo/{}", int(fd)))?.contains("lock:");
        if is_locked || self.pager.objects.has(file_id) || memfd.metadata()?.blksize() != PAGE || !allows_holes(&memfd)
        {
            return Err(Reason::Memfd);
        }
        // The kernel refuses a lease while the file has another open description, except for the one that
        // `memfd_create` returned. So a granted lease proves that `memfd` is that description, and that there is no
        // other.
        let file = reopen(&memfd)?;
        shmem::take_lease(&file)?;
        shmem::end_lease(&file);
        rustix::fs::flock(&memfd, FlockOperation::NonBlockingLockShared).map_err(io::Error::from)?;
        let file = Arc::new(file);
        self.shared.candidates.push(Candidate { file: Arc::clone(&file), id: file_id });
        Ok(file)
    }

    /// Handles a trap of the stub while it makes a mapping. The stub traps to get its descriptors, to make the `mmap`,
    /// and to report the result.
    pub(in crate::trace) fn follow_mapping(&mut self, id: Tracee, now: Registers) -> Handled {
        let Some(Job { call, map, file, purpose, .. }) = self.shared.jobs.get(&id) else { return Ok(()) };
        let (call, map, file, purpose) = (*call, *map, Arc::clone(file), purpose.clone());
        let Some(space) = self.image(id).map(|image| Arc::clone(&image.space)) else { return Ok(()) };
        if now.rdi == trap::CHANNEL {
            // If this fails, the stub finds its channel closed and gives up.
            let _ = self.send_descriptors(id, &space, now.rsi, &file);
            return self.resume(id, Resume::Run(0));
        } else if now.rdi == trap::MAP {
            self.adopt_shared_uffd(id, &space)?;
            if space.shared_uffd.get().is_none() {
                // The trap then runs as a system call and fails, so the stub gives up.
                return self.resume(id, Resume::Run(0));
            }
            let Registers { orig_rax, rdi, rsi, rdx, r10, r9, .. } = map;
            id.set_registers(&Registers { orig_rax, rdi, rsi, rdx, r10, r8: now.rsi, r9, ..now })?;
            return self.resume(id, Resume::Run(0));
        } else if now.rsi != 0 && matches!(purpose, Purpose::Attach(_)) {
            self.shared.jobs.remove(&id);
            let error = if int(now.rsi) == libc::EEXIST { libc::EINVAL } else { int(now.rsi) };
            return self.end_mapping(id, Registers { rax: i64::from(-error).cast_unsigned(), ..call });
        } else if now.rsi != 0 {
            self.shared.refusal = Some(io::Error::from_raw_os_error(int(now.rsi)).into());
            return self.end_mapping(id, again(call));
        }
        let new = span(now.rdx, map.rsi);
        // Wait for any eviction that is under way, because it has not write-protected the new mapping.
        self.guard_shared(id, new.clone(), |object, _| EvictionGuard::for_remapping(object))?;
        let events = space.caught_up().filter(|_| !is_evicting(&space, new.clone())).ok_or(Unhandled::Wait)?;
        space.table().unmap(new.clone());
        drop(events);
        match purpose {
            Purpose::Anonymous(object) => {
                object.set_address(new);
                if self.adopt_shared(&object, &[space]) {
                    object.allow_eviction();
                }
            }
            Purpose::Candidate => {}
            Purpose::Replace(object, attachment) => {
                self.adopt_shared(&object, &[space]);
                self.add_segment(id, object, file, attachment);
                return self.end_mapping(id, again(call));
            }
            Purpose::Attach(object) => register(&space, &object).map_err(to("register a segment"))?,
        }
        self.shared.jobs.remove(&id);
        self.end_mapping(id, Registers { rax: now.rdx, ..call })
    }

    /// Sends the stub `file` on its socket `fd`, after `/dev/userfaultfd` if the space has no userfaultfd for shared memory.
    fn send_descriptors(&mut self, id: Tracee, space: &Space, fd: u64, file: &File) -> io::Result<()> {
        let (socket, needs_uffd) = (take_descriptor(id, fd)?, space.shared_uffd.get().is_none());
        if needs_uffd {
            send_descriptor(&socket, self.privilege.device())?;
        }
        send_descriptor(&socket, file.as_fd())?;
        if needs_uffd && let Some(job) = self.shared.jobs.get_mut(&id) {
            job.handover = Handover::Awaited(socket);
        }
        Ok(())
    }

    /// Takes the userfaultfd that the stub has sent, if any, and gives it to the space once it is enabled.
    fn adopt_shared_uffd(&mut self, id: Tracee, space: &Arc<Space>) -> Handled {
        let Some(job) = self.shared.jobs.get_mut(&id) else { return Ok(()) };
        let (uffd, is_asked) = match std::mem::replace(&mut job.handover, Handover::None) {
            Handover::Awaited(socket) if let Ok(uffd) = receive_descriptor(&socket) => (uffd.into(), false),
            Handover::Received { uffd, is_asked } => (uffd, is_asked),
            Handover::Awaited(_) | Handover::None => return Ok(()),
        };
        let is_asked = is_asked || self.privilege.enable(&uffd, MemoryKind::Shared).map_err(Unhandled::Fatal)?;
        if !uffd.is_enabled() {
            job.handover = Handover::Received { uffd, is_asked };
            return Err(Unhandled::Wait);
        }
        // The sentinel is filled, so that no reader of it ever waits. If a step fails, the mapping stays local.
        let sentinel = space.origin.stub + area::SHARED_SENTINEL;
        if uffd.register(sentinel..sentinel + PAGE).is_ok()
            && matches!(uffd.fill(sentinel, &ZEROS[..PAGE_BYTES]), Ok(_) | Err(FillError::Present))
        {
            self.pager.add_shared_uffd(space, uffd).map_err(to("add a userfaultfd for shared memory"))?;
        }
        Ok(())
    }

    /// Registers the mappings of `object` in `spaces`, so that the pager serves their faults. Returns whether the
    /// object may be evicted. None of the spaces may be copying or moving a mapping.
    fn adopt_shared(&mut self, object: &Arc<Object>, spaces: &[Arc<Space>]) -> bool {
        self.pager.objects.add(object);
        let adopted = spaces.iter().try_for_each(|space| register(space, object)).and_then(|()| object.find_pages());
        let reason = adopted.err().map(Reason::from).or(self.shared.inhibitor.clone());
        let Some(reason) = reason else { return true };
        self.shared.reasons.insert(object.file, reason);
        false
    }

    /// Begins to page the memfds that have lost their last descriptors.
    pub(super) fn adopt_closed_memfds(&mut self) {
        let sharing = || self.images.values().filter(|image| image.space.maps.get().is_some());
        if self.shared.candidates.is_empty() || sharing().any(|image| image.owner.is_some()) {
            return;
        }
        let spaces: Vec<_> = sharing().map(|image| Arc::clone(&image.space)).collect();
        let is_closed =
            |it: &mut Candidate| rustix::fs::flock(&it.file, FlockOperation::NonBlockingLockExclusive).is_ok();
        for candidate in self.shared.candidates.extract_if(.., is_closed).collect::<Vec<_>>() {
            let leaders = self.program_threads().filter(|(_, thread)| thread.leads_process);
            let processes: Vec<Tracee> = leaders.map(|(id, _)| *id).filter(|id| !self.is_helper(*id)).collect();
            // Look for descriptors too, because the program may have released the `flock` itself.
            let is_unfit = |id: &Tracee| survey::has_descriptor_of(*id, candidate.id) || has_locked(*id, &candidate);
            let is_fit = !self.shared.has_collapsed && allows_holes(&candidate.file) && !processes.iter().any(is_unfit);
            if is_fit
                && self.check_obstacles().is_ok()
                && let Ok(object) = self.new_object(&candidate.file, candidate.id)
                && self.adopt_shared(&object, &spaces)
            {
                self.guard_last_futexes();
                object.allow_eviction();
            }
        }
    }
}

/// Registers each of an address space's mappings of an object.
fn register(space: &Space, object: &Object) -> io::Result<()> {
    let Some(maps) = space.maps.get() else { return Ok(()) };
    for mapping in shared_mappings(maps, 0..u64::MAX)?.into_iter().filter(|mapping| file_of(mapping) == object.file) {
        space.shared_uffd.get().ok_or(io::ErrorKind::NotFound)?.register(mapping.addresses)?;
    }
    Ok(())
}

fn id_of(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|about| (about.dev(), about.ino()))
}

/// Whether the process has locked any mapping of the candidate into memory, as with `mlock`.
fn has_locked(id: Tracee, candidate: &Candidate) -> bool {
    let is_locked = |flags: &str| flags.split(' ').any(|flag| flag == "lo");
    let maps_it = |start| {
        Maps::open(id.0).and_then(|maps| maps.at(start)).is_ok_and(|it| it.is_some_and(|it| it.file == candidate.id))
    };
    proc::status_field(id, "VmLck").is_some_and(|size| size != "0")
        && proc::mapping_flags(id).into_iter().flatten().any(|(at, flags)| is_locked(&flags) && maps_it(at.start))
}

/// Whether the memfd's seals let its pages be evicted. A seal against writing makes the kernel refuse to punch holes. A
/// seal against shrinking suggests that a device will pin the pages, since drivers require that seal first.
fn allows_holes(memfd: &File) -> bool {
    let forbidding = SealFlags::WRITE | SealFlags::FUTURE_WRITE | SealFlags::SHRINK;
    rustix::fs::fcntl_get_seals(memfd).is_ok_and(|seals| !seals.intersects(forbidding))
}

/// Creates the memfd that replaces a shared anonymous mapping of this length.
fn new_file(bytes: u64) -> io::Result<File> {
    // Exceeding `RLIMIT_FSIZE` would raise `SIGXFSZ`.
    let fits = |bytes: &u64| getrlimit(Resource::Fsize).current.is_none_or(|most| *bytes <= most);
    let bytes = bytes.checked_next_multiple_of(PAGE).filter(fits).ok_or(rustix::io::Errno::FBIG)?;
    let memfd = File::from(rustix::fs::memfd_create(MEMFD_NAME, MemfdFlags::CLOEXEC)?);
    memfd.set_len(bytes)?;
    reopen(&memfd)
}

/// Opens a memfd again through `/proc`, because only a file that was opened by name can have a lease.
fn reopen(memfd: &File) -> io::Result<File> {
    File::options().read(true).write(true).open(format!("/proc/self/fd/{}", memfd.as_raw_fd()))
}
