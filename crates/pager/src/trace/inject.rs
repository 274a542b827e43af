//! Borrowing a stopped thread to run the stub: once after each exec, and once more if the space needs an evictor.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use fatewire_sys::anchor::Anchor;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::uffd::Uffd;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::calls::open_page_map;
use super::{Handled, Hitch, Phase, Thread, Tracer, to};
use crate::Failure;
use crate::abi::{TRAP_CALL, area, job, trap};
use crate::crew::lock;
use crate::evictor::Evictor;
use crate::proc;
use crate::space::{Origin, pages};
use crate::table::Table;

const STUB: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/stub.bin"));
const _: () = assert!(STUB.len() as u64 <= area::CODE_END);

/// `xchg eax, ebp; syscall; xchg rax, rbx; syscall`: makes the call in `ebp`, then traps with its result in `rbx`.
const BOOTSTRAP: u64 = u64::from_le_bytes([0x95, 0x0F, 0x05, 0x48, 0x93, 0x0F, 0x05, 0xCC]);
const CODE_SEGMENT_64_BIT: u64 = 0x33;
/// Spaces go without an evictor while together they map less than the cap divided by this. Most processes are small
/// and short-lived.
const UNEVICTABLE_SHARE: u64 = 8;

/// What a borrowed thread is owed, and how far its job has come.
pub struct Loan {
    registers: Registers,
    signal_mask: u64,
    /// Whether it has been let out of a group stop, to which it must return.
    group_stopped: bool,
    step: Step,
}

enum Step {
    /// It is mapping the stub's area, with a word of the program's code replaced.
    Bootstrap {
        code: u64,
        segments: Vec<Range<u64>>,
    },
    Attach {
        stub: u64,
        segments: Vec<Range<u64>>,
        handover: Option<(OwnedFd, Anchor)>,
    },
    /// The stub has finished, and the userfaultfd may be waiting for the processor blade to enable it.
    Enable {
        uffd: Uffd,
        origin: Origin,
        segments: Vec<Range<u64>>,
        asked: bool,
    },
    Done,
    StartEvictor,
    EnableRing,
}

impl Tracer {
    /// The thread has begun a new program, in a new address space.
    pub(super) fn begin_image(&mut self, id: Tracee) -> Handled {
        // A thread other than the first takes over the first one's id.
        let former = id.other()?;
        self.waiting.retain(|(waiter, _)| *waiter != former);
        for gone in [former, id] {
            self.leave_image(gone);
            self.threads.remove(&gone);
        }
        self.threads.insert(id, Thread::new(id, Phase::Running));

        let saved = Registers { rax: 0, ..id.registers()? };
        if saved.cs != CODE_SEGMENT_64_BIT {
            return Err(Hitch::Fatal(Failure::Not64Bit));
        }
        let segments = proc::zeroed_segments(id).map_err(to("read a program's mappings"))?;
        let code = id.swap_word(saved.rip & !7, BOOTSTRAP).map_err(to("write to a program's code"))?;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_DENYWRITE;
        let mapping = Registers {
            rip: saved.rip & !7,
            rbp: libc::SYS_mmap.cast_unsigned(),
            rbx: TRAP_CALL.into(),
            rdi: 0,
            rsi: area::BYTES,
            rdx: (libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC).cast_unsigned().into(),
            r10: flags.cast_unsigned().into(),
            r8: u64::MAX,
            r9: 0,
            ..saved
        };
        self.borrow(id, saved, false, Step::Bootstrap { code, segments })?;
        self.redirect(id, mapping)
    }

    /// Lets a thread go on from a stop at which no call is under way, after starting an evictor if one is due.
    pub(super) fn go_on(&mut self, id: Tracee, group_stopped: bool) -> Handled {
        let how = if group_stopped { Resume::Listen } else { Resume::Run(0) };
        let Some(image) = self.threads[&id].image.and_then(|place| self.images.get_mut(&place)) else {
            return self.resume(id, how);
        };
        // A call that is to be restarted has to return through the kernel's handling of signals.
        let registers = id.registers()?;
        let is_restarting = (-516..=-512).contains(&registers.rax.cast_signed());
        if image.has_had_evictor || image.owner.is_some() || is_restarting {
            return self.resume(id, how);
        }
        let mapped = image.space.table().mapped.iter().map(|range| range.end - range.start).sum();
        self.unevictable -= std::mem::take(&mut image.unevictable);
        if self.unevictable + mapped <= self.pager.budget.cap().cast_unsigned() / UNEVICTABLE_SHARE {
            image.unevictable = mapped;
            self.unevictable += mapped;
            return self.resume(id, how);
        }
        self.start_evictor(id, registers, group_stopped)
    }

    /// Has a thread start its space's evictor, and then go on with `registers`.
    pub(super) fn start_evictor(&mut self, id: Tracee, registers: Registers, group_stopped: bool) -> Handled {
        let Some(image) = self.threads[&id].image.and_then(|place| self.images.get_mut(&place)) else { return Ok(()) };
        self.unevictable -= std::mem::take(&mut image.unevictable);
        image.has_had_evictor = true;
        let stub = image.space.origin.stub;
        self.borrow(id, registers, group_stopped, Step::StartEvictor)?;
        self.redirect(id, entering(stub, job::START_EVICTOR, registers))
    }

    /// Has a thread enable the io_uring that its call is returning, and then go on with `registers`.
    pub(super) fn enable_ring(&mut self, id: Tracee, registers: Registers) -> Handled {
        let Some(stub) = self.image(id).map(|image| image.space.origin.stub) else { return Ok(()) };
        self.borrow(id, registers, false, Step::EnableRing)?;
        self.redirect(id, Registers { rdx: registers.rax, ..entering(stub, job::ENABLE_RING, registers) })
    }

    fn borrow(&mut self, id: Tracee, registers: Registers, group_stopped: bool, step: Step) -> Handled {
        let signal_mask = id.swap_signal_mask(u64::MAX)?;
        self.own(id);
        self.thread(id).phase = Phase::Borrowed(Box::new(Loan { registers, signal_mask, group_stopped, step }));
        Ok(())
    }

    /// Runs the thread with these registers, skipping the call at which it is stopped.
    fn redirect(&mut self, id: Tracee, registers: Registers) -> Handled {
        id.set_registers(&Registers { orig_rax: u64::MAX, ..registers })?;
        self.resume(id, Resume::Run(0))
    }

    pub(super) fn follow_stub(&mut self, id: Tracee, stop: Stop) -> Handled {
        let place = self.thread(id).image;
        let Phase::Borrowed(loan) = &mut self.thread(id).phase else { return Ok(()) };
        match stop {
            Stop::CallEntry => return self.follow_trap(id),
            Stop::Spawned => {
                let launcher = id.other()?;
                if launcher.exists() {
                    self.threads.insert(launcher, Thread::new(launcher, Phase::Launcher));
                    place.inspect(|place| self.join_image(launcher, *place));
                }
            }
            Stop::GroupStop(_) => loan.group_stopped = true,
            Stop::Signal(libc::SIGSTOP) => return self.resume(id, Resume::Run(libc::SIGSTOP)),
            // Every other signal is blocked, so this one comes from a fault or from the tenant's own seccomp filter.
            Stop::Signal(signal) => return Err(Hitch::Fatal(Failure::StubKilled(signal))),
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }

    fn follow_trap(&mut self, id: Tracee) -> Handled {
        let now = id.registers()?;
        let Phase::Borrowed(loan) = &mut self.threads.get_mut(&id).expect("it has stopped").phase else {
            return Ok(());
        };
        match &mut loan.step {
            Step::Bootstrap { code, segments } => {
                let stub = succeeded(now.rbx.wrapping_neg()).map(|()| now.rbx).map_err(to("map the stub"))?;
                id.write(stub, STUB).map_err(to("copy the stub"))?;
                id.swap_word(loan.registers.rip & !7, *code)?;
                let start = entering(stub, job::ATTACH, loan.registers);
                loan.step = Step::Attach { stub, segments: std::mem::take(segments), handover: None };
                self.redirect(id, start)
            }
            Step::Attach { handover, .. } if now.rdi == trap::CHANNEL => {
                let socket = take_descriptor(id, now.rsi).map_err(to("reach the stub"))?;

                send_descriptor(&socket, self.privilege.device()).map_err(to("reach the stub"))?;
                let anchor = take_descriptor(id, now.rdx).and_then(|ring| Anchor::new(ring, self.pager.places));
                *handover = Some((socket, anchor.map_err(to("make an anchor"))?));
                self.resume(id, Resume::Run(0))
            }
            Step::Attach { stub, segments, handover } => {
                let Some((socket, anchor)) = handover.take() else {
                    let error = succeeded(now.rsi).err().unwrap_or(io::ErrorKind::InvalidData.into());
                    return Err(Hitch::Fatal(Failure::NoAnchor(error)));
                };
                let uffd = succeeded(now.rsi).and_then(|()| receive_descriptor(&socket));
                let uffd = Uffd::from(uffd.map_err(to("make a userfaultfd in a new program"))?);
                let (origin, segments) = (Origin { stub: *stub, anchor }, std::mem::take(segments));
                loan.step = Step::Enable { uffd, origin, segments, asked: false };
                self.follow_trap(id)
            }
            Step::Enable { uffd, asked, .. } => {
                *asked = *asked || self.privilege.enable(uffd).map_err(Hitch::Fatal)?;
                if !uffd.is_enabled() {
                    return Err(Hitch::Wait);
                }
                if let Step::Enable { uffd, origin, segments, .. } = std::mem::replace(&mut loan.step, Step::Done) {
                    self.attach(id, uffd, origin, segments)?;
                }
                self.give_back(id, true)
            }
            Step::Done => Ok(()),
            Step::EnableRing => self.give_back(id, false),
            // Without an evictor, the clock counts the space's cold pages as pinned.
            Step::StartEvictor => {
                if let Some(image) = self.image(id) {
                    // A launcher may fail after it has handed over a channel, on which nobody would ever answer.
                    lock(&image.space.evictor).take_if(|evictor| !evictor.has_process());
                    image.space.under_clock.store(true, SeqCst);
                }
                self.pager.make_room();
                self.give_back(id, false)
            }
        }
    }

    fn attach(&mut self, id: Tracee, uffd: Uffd, origin: Origin, segments: Vec<Range<u64>>) -> Handled {
        let heap_end = proc::heap_start(id).map_err(to("find a program's heap"))?;
        let space = self.pager.add_space(uffd, origin.into(), Table::default()).map_err(Hitch::Fatal)?;
        let place = self.add_image(space, heap_end).space.place;
        self.join_image(id, place);
        let space = &self.images[&place].space;
        open_page_map(id, space);
        space.uffd.register(space.sentinel()).map_err(to("register a program's memory"))?;
        for segment in segments {
            space.uffd.register(segment.clone()).map_err(to("register a program's memory"))?;
            space.table().map(pages(segment));
        }
        if !std::mem::replace(&mut self.started, true) {
            self.check_inherited_descriptors(id);
        }
        Ok(())
    }

    fn give_back(&mut self, id: Tracee, may_need_evictor: bool) -> Handled {
        let Phase::Borrowed(loan) = &self.thread(id).phase else { return Ok(()) };
        id.set_registers(&Registers { orig_rax: u64::MAX, ..loan.registers })?;
        id.swap_signal_mask(loan.signal_mask)?;
        if loan.group_stopped {
            id.interrupt()?;
        }
        self.release(id);
        if may_need_evictor { self.go_on(id, false) } else { self.resume(id, Resume::Run(0)) }
    }

    /// Takes the evictor's channel from its launcher, and then the evictor itself.
    pub(super) fn follow_launcher(&mut self, id: Tracee, stop: Stop) -> Handled {
        match stop {
            // If this fails, as for a process that forbids inspection, the evictor finds its channel closed and exits.
            Stop::CallEntry => {
                if let (Ok(channel), Some(image)) = (take_descriptor(id, id.registers()?.rsi), self.image(id)) {
                    let evictor =
                        Evictor::new(channel.into(), Arc::clone(&image.has_registered), image.space.origin.stub);
                    *lock(&image.space.evictor) = Some(evictor.into());
                }
            }
            Stop::Spawned => {
                let evictor = id.other()?;
                if let Some(place) = self.thread(id).image.filter(|_| evictor.exists()) {
                    self.threads.insert(evictor, Thread::new(evictor, Phase::Evictor(place)));
                    lock(&self.images[&place].space.evictor).iter().for_each(|end| end.set_process(evictor));
                }
            }
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }
}

/// The registers with which the stub begins a job.
fn entering(stub: u64, job: u64, registers: Registers) -> Registers {
    const TRAP_AND_DIRECTION_FLAGS: u64 = 0x500;
    // As if it had been called, with a return address on the stack.
    let rsp = stub + area::BORROWED_STACK - 8;
    Registers { rip: stub, rsp, rdi: job, rsi: stub, eflags: registers.eflags & !TRAP_AND_DIRECTION_FLAGS, ..registers }
}

fn succeeded(error_number: u64) -> io::Result<()> {
    match i32::try_from(error_number) {
        Ok(error @ 1..4096) => Err(io::Error::from_raw_os_error(error)),
        _ => Ok(()),
    }
}

pub(super) fn take_descriptor(id: Tracee, fd: u64) -> io::Result<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(process_of(id).0).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    Ok(pidfd_getfd(process, i32::try_from(fd).map_err(io::Error::other)?, PidfdGetfdFlags::empty())?)
}

fn process_of(id: Tracee) -> Tracee {
    let status = std::fs::read(format!("/proc/{}/status", id.0)).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| line.strip_prefix("Tgid:")?.trim().parse().ok()).map_or(id, Tracee)
}

pub fn send_descriptor(socket: &OwnedFd, fd: BorrowedFd<'_>) -> io::Result<()> {
    let (fds, mut space) = ([fd], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&fds));
    Ok(rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}

pub(super) fn receive_descriptor(socket: &OwnedFd) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let mut received = control.drain().flat_map(|message| match message {
        RecvAncillaryMessage::ScmRights(fds) => fds.collect(),
        _ => Vec::new(),
    });
    received.next().ok_or_else(|| rustix::io::Errno::MFILE.into())
}
