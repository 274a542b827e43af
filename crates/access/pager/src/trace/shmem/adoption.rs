//! Obtains the file behind a new shared mapping, and starts to page it.
//!
//! The stub makes the mapping in the program's place, from a descriptor that the pager sends it. For anonymous memory
//! the pager sends a new memfd, which the program can reach only through mappings.
//!
//! That descriptor takes the lowest free number, which another thread could want or use. So in a process with several threads
//! the evictor makes the mapping, since it has a table of its own.
//!
//! The program's own memfds are not paged. A descriptor would read zeros for an evicted page, and nothing proves that
//! none is left.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Instant;

use fatewire_paging::abi::{PAGE, trap};
use fatewire_paging::shmem::Object;
use fatewire_paging::{Backing, Pager, Space};
use fatewire_sys::maps::Maps;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::segment::Attachment;
use fatewire_sys::thread::Tid;
use fatewire_sys::uffd::MemoryKind;
use rustix::fs::{MemfdFlags, OFlags};
use rustix::process::{Resource, getrlimit};

use super::job::{Asking, ByEvictor, Handover, Job, MEMFD_NAME, Purpose, Segment};
use super::{Reason, Shared, allows_huge_pages};
use crate::calls::filter::PAGED_BYTES_MIN;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::passing::{receive_descriptor, send_descriptor, take_descriptor};
use crate::calls::registers::{again, has, int, span};
use crate::calls::signals::SignalSets;
use crate::trace::Tracer;
use crate::trace::attach::evictor::may_start_evictor;

impl Tracer {
    /// Handles the entry of a shared `mmap` of anonymous memory or of a memfd. Returns `None` for any other file.
    /// A memfd only has to be counted.
    pub(super) fn enter_shared_memory(&mut self, id: Tid, call: Registers) -> Option<Handled> {
        let name = || fs::read_link(format!("/proc/{}/fd/{}", id.0, int(call.r8)));
        let is_anonymous = has(call.r10, libc::MAP_ANONYMOUS) || proc::is_zero_device(id, call.r8);
        if !is_anonymous && !name().is_ok_and(|name| name.to_string_lossy().starts_with("/memfd:")) {
            return None;
        }
        self.shared.review.begin();
        let is_plain = int(call.r10) & (libc::MAP_TYPE | libc::MAP_HUGETLB) == libc::MAP_SHARED;
        let is_retry = self.shared.jobs.remove(&id).is_some();
        // An untraced thread gets here only with /dev/zero, and its call cannot be changed.
        if is_retry
            || self.control.is_untraced(id)
            || !is_anonymous
            || !is_plain
            || call.rsi < PAGED_BYTES_MIN
            || call.r9 != 0
        {
            return Some(self.resume(id, Resume::Run(0)));
        } else if self.census.thread(id).small.is_some() {
            return Some(self.attach_before(id, call));
        } else if let Err(unhandled) = self.census.wait_for_owner(id) {
            return Some(Err(unhandled));
        }
        // Drop `MAP_POPULATE`. The kernel would otherwise allocate the whole mapping, however large, before the pager
        // could register it.
        let unwanted = libc::MAP_ANONYMOUS | libc::MAP_POPULATE;
        let map = Registers { r10: call.r10 & !u64::from(unwanted.cast_unsigned()), ..call };
        Some(match self.file_to_map(id, &call) {
            Ok((file, purpose)) => self.begin_job(id, call, map, file, purpose),
            Err(reason) => {
                self.shared.refusal = Some(reason);
                self.resume(id, Resume::Run(0))
            }
        })
    }

    pub(super) fn begin_job(
        &mut self,
        id: Tid,
        call: Registers,
        map: Registers,
        file: Arc<File>,
        purpose: Purpose,
    ) -> Handled {
        let job = Job { call, map, file, purpose, handover: Handover::None, evictor: None };
        if SignalSets::of(id).is_alone {
            self.shared.jobs.insert(id, job);
            return self.begin_mapping(id, again(call));
        } else if may_start_evictor(&mut self.census, id)? {
            return self.start_evictor(id, again(call), false);
        }
        let Some(asked) = self.ask_evictor(id, &job) else {
            self.shared.refusal = Some(Reason::Threads);
            return if job.object().is_some() { self.run_shmat(id, &call) } else { self.resume(id, Resume::Run(0)) };
        };
        self.census.own(id);
        self.shared.jobs.insert(id, Job { evictor: Some(ByEvictor::Asked(asked)), ..job });
        Err(Unhandled::Wait)
    }

    fn ask_evictor(&mut self, id: Tid, job: &Job) -> Option<Asking> {
        let space = Arc::clone(&self.census.image(id).filter(|image| image.space.has_evictor())?.space);
        // The evictor has limits of its own, so a mapping that would pass the program's is left to the kernel.
        let limit = proc::limits(id, ["Max address space"])[0].map(|[soft, _]| soft)?;
        let kib: u64 = proc::status_field(id, "VmSize")?.parse().ok()?;
        (kib * 1024).checked_add(job.map.rsi).filter(|bytes| *bytes <= limit)?;
        let device =
            (!space.has_shared_uffd()).then(|| self.privilege.device().try_clone_to_owned()).transpose().ok()?;
        let (file, Registers { rdi, rsi, rdx, r10, .. }) = (Arc::clone(&job.file), job.map);
        let ask = move || space.map_by_evictor(device.as_ref().map(AsFd::as_fd), file.as_fd(), [rdi, rsi, rdx, r10]);
        std::thread::Builder::new().name("mapping".into()).spawn(ask).ok()
    }

    /// Handles the entry to a call for which the evictor has been asked to make a mapping.
    pub(super) fn follow_evictor(&mut self, id: Tid) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        let Some(job) = self.shared.jobs.get_mut(&id) else { return Ok(()) };
        let is_done = |it: &mut ByEvictor| matches!(it, ByEvictor::Asked(thread) if thread.is_finished());
        if let Some(ByEvictor::Asked(thread)) = job.evictor.take_if(is_done) {
            let (uffd, result) =
                thread.join().ok().and_then(Result::ok).unwrap_or((None, i64::from(-libc::ENOMEM).cast_unsigned()));
            job.handover =
                uffd.map_or(Handover::None, |uffd| Handover::Received { uffd: uffd.into(), is_asked: false });
            job.evictor =
                Some(ByEvictor::Answered(if result.cast_signed() < 0 { Err(-int(result)) } else { Ok(result) }));
        }
        let Some(ByEvictor::Answered(result)) = job.evictor else { return Err(Unhandled::Wait) };
        self.adopt_shared_uffd(id, &space)?;
        let after = self.conclude_job(id, &space, result)?;
        self.shared.jobs.entry(id).and_modify(|job| job.evictor = None);
        self.release(id);
        id.set_registers(&Registers { orig_rax: u64::MAX, ..after })?;
        self.resume(id, Resume::Run(0))
    }

    /// Checks that a new shared mapping of this thread's could be paged.
    pub(super) fn prepare_mapping(&mut self, id: Tid) -> Result<(), Reason> {
        let may_run_stub = self.census.thread(id).confinement.against_attaching().is_none();
        let image = self.census.image(id).filter(|_| may_run_stub).ok_or(Reason::UnpagedProcess)?;
        if image.locks_new_mappings {
            return Err(Reason::Locked);
        }
        let space = Arc::clone(&image.space);
        self.check_obstacles()?;
        if self.pager.objects.all().len() >= self.pager.spare_descriptors() {
            return Err(io::Error::from_raw_os_error(libc::EMFILE).into());
        }
        if space.maps.get().is_none() {
            let maps = Maps::open(id.0)?;
            maps.at(0)?;
            let _ = space.maps.set(maps);
        }
        if self.census.may_lend_device(id) { Ok(()) } else { Err(Reason::Threads) }
    }

    fn file_to_map(&mut self, id: Tid, call: &Registers) -> Result<(Arc<File>, Purpose), Reason> {
        if has(call.r10, libc::MAP_LOCKED) {
            return Err(Reason::Locked);
        }
        self.prepare_mapping(id)?;
        // The pager's descriptor must allow no more than the program's descriptor of `/dev/zero`.
        if !has(call.r10, libc::MAP_ANONYMOUS) {
            let given = take_descriptor(id, int(call.r8).cast_unsigned().into())?;
            if !rustix::fs::fcntl_getfl(given).is_ok_and(|it| it & OFlags::RWMODE == OFlags::RDWR) {
                return Err(io::Error::other("its descriptor is not open for writing").into());
            }
        }
        let file = new_file(call.rsi)?;
        let object = new_object(&self.pager, &file, id_of(&file)?)?;
        Ok((file.into(), Purpose::Anonymous(object)))
    }

    /// Fails if something keeps all of the task's shared memory from being paged.
    fn check_obstacles(&self) -> Result<(), Reason> {
        if let Some(reason) = self.shared.inhibitor.clone() {
            Err(reason)
        } else if allows_huge_pages() {
            Err(Reason::HugePages)
        } else if !self.mapped.devices.is_empty() {
            Err(Reason::MappedVolume)
        } else {
            Ok(())
        }
    }

    /// Handles a trap of the stub while it makes a mapping. The stub traps to get its descriptors, to make the `mmap`,
    /// and to report the result.
    pub(in crate::trace) fn follow_mapping(&mut self, id: Tid, now: Registers) -> Handled {
        let Some((map, file)) = self.shared.jobs.get(&id).map(|job| (job.map, Arc::clone(&job.file))) else {
            return Ok(());
        };
        let Some(space) = self.census.space(id) else { return Ok(()) };
        if now.rdi == trap::CHANNEL {
            // If this fails, the stub finds its channel closed and gives up.
            let _ = self.send_descriptors(id, &space, now.rsi, &file);
            return self.resume(id, Resume::Run(0));
        } else if now.rdi == trap::MAP {
            self.adopt_shared_uffd(id, &space)?;
            if !space.has_shared_uffd() {
                // The trap then runs as a system call and fails, so the stub gives up.
                return self.resume(id, Resume::Run(0));
            }
            let Registers { orig_rax, rdi, rsi, rdx, r10, r9, .. } = map;
            id.set_registers(&Registers { orig_rax, rdi, rsi, rdx, r10, r8: now.rsi, r9, ..now })?;
            return self.resume(id, Resume::Run(0));
        }
        let after = self.conclude_job(id, &space, if now.rsi == 0 { Ok(now.rdx) } else { Err(int(now.rsi)) })?;
        self.end_mapping(id, after)
    }

    /// Starts to page the mapping that the thread's job has made at an address, unless it failed with an error number.
    /// Returns the registers with which the thread goes on. The job stays if the thread is to repeat its call.
    fn conclude_job(&mut self, id: Tid, space: &Arc<Space>, result: Result<u64, i32>) -> Result<Registers, Unhandled> {
        let Job { call, map, ref file, ref purpose, .. } = self.shared.jobs[&id];
        let (file, purpose) = (Arc::clone(file), purpose.clone());
        let address = match result {
            Ok(address) => address,
            Err(error) if matches!(purpose, Purpose::Attach(_)) => {
                self.shared.jobs.remove(&id);
                let error = if error == libc::EEXIST { libc::EINVAL } else { error };
                return Ok(Registers { rax: i64::from(-error).cast_unsigned(), ..call });
            }
            Err(error) => {
                self.shared.refusal = Some(io::Error::from_raw_os_error(error).into());
                return Ok(again(call));
            }
        };
        let new = span(address, map.rsi);
        space.update()?.mapped(new.clone(), Backing::Shared)?;
        match purpose {
            Purpose::Anonymous(object) => {
                object.set_address(new);
                if self.shared.adopt_shared(&self.pager, &object, space) {
                    object.allow_eviction();
                }
            }
            Purpose::Replace(object, attachment) => {
                self.shared.adopt_shared(&self.pager, &object, space);
                self.shared.add_segment(id, object, file, attachment);
                return Ok(again(call));
            }
            Purpose::Attach(_) => {}
        }
        self.shared.jobs.remove(&id);
        Ok(Registers { rax: address, ..call })
    }

    /// Sends the stub `file` on its socket `fd`, after `/dev/userfaultfd` if the space has no userfaultfd for shared memory.
    fn send_descriptors(&mut self, id: Tid, space: &Space, fd: u64, file: &File) -> io::Result<()> {
        let (socket, needs_uffd) = (take_descriptor(id, fd)?, !space.has_shared_uffd());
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
    fn adopt_shared_uffd(&mut self, id: Tid, space: &Arc<Space>) -> Handled {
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
        // If this fails, the mapping stays local.
        if space.prepare_shared_uffd(&uffd) {
            self.pager.add_shared_uffd(space, uffd).map_err(to("add a userfaultfd for shared memory"))?;
        }
        Ok(())
    }
}

fn id_of(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|about| (about.dev(), about.ino()))
}

/// Creates the memfd that replaces a shared anonymous mapping of this length.
pub(super) fn new_file(bytes: u64) -> io::Result<File> {
    // Exceeding `RLIMIT_FSIZE` would raise `SIGXFSZ`.
    let fits = |bytes: &u64| getrlimit(Resource::Fsize).current.is_none_or(|most| *bytes <= most);
    let bytes = bytes.checked_next_multiple_of(PAGE).filter(fits).ok_or(rustix::io::Errno::FBIG)?;
    let memfd = File::from(rustix::fs::memfd_create(MEMFD_NAME, MemfdFlags::CLOEXEC)?);
    memfd.set_len(bytes)?;
    // Only a file that was opened by name can have a lease.
    File::options().read(true).write(true).open(format!("/proc/self/fd/{}", memfd.as_raw_fd()))
}

impl Shared {
    /// Records a segment whose attachment the thread `marker` has replaced. It stays local until its id has been freed.
    fn add_segment(&mut self, marker: Tid, object: Arc<Object>, file: Arc<File>, attachment: Arc<Attachment>) {
        let (id, marked, users) = (attachment.id(), Instant::now(), proc::users(marker));
        self.segments.push(Segment {
            object,
            id,
            file,
            marked,
            users,
            attachment: Some(attachment),
            is_forgotten: false,
        });
    }

    /// Registers the mappings of `object` in `space`, so that the pager serves their faults. Returns whether the object
    /// may be evicted.
    fn adopt_shared(&mut self, pager: &Pager, object: &Arc<Object>, space: &Space) -> bool {
        pager.objects.add(object);
        let adopted = space.register_object(object).and_then(|()| object.find_pages());
        let reason = adopted.err().map(Reason::from).or(self.inhibitor.clone());
        let Some(reason) = reason else { return true };
        self.reasons.insert(object.file, reason);
        false
    }
}

pub(super) fn new_object(pager: &Arc<Pager>, file: &File, id: (u64, u64)) -> io::Result<Arc<Object>> {
    if pager.objects.has(id) {
        return Err(io::ErrorKind::AlreadyExists.into());
    }
    Object::new(pager, file.try_clone()?, id)
}
