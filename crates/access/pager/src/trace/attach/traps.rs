//! Follows a thread through the stub, which traps whenever it needs the tracer or has finished its job.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use fatewire_paging::abi::{TOOK_ERROR, TRAP_CALL, job, trap};
use fatewire_paging::{Backing, Failure, Origin, STUB, pages};
use fatewire_sys::keep_alive::KeepAliveRing;
use fatewire_sys::proc::{self, Layout};
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use fatewire_sys::uffd::{MemoryKind, Uffd};
use rustix::process::Rlimit;

use super::evictor::{hold_closes, keep_exec_from_launch};
use super::inject::WIDEN;
use super::injection::{Injection, Step};
use super::jobs::entering;
use super::restore::set_files;
use crate::calls::obstacle::Obstacle;
use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::passing::{receive_descriptor, send_descriptor, take_descriptor};
use crate::calls::registers::span;
use crate::trace::Tracer;
use crate::trace::census::{Image, is_full};
use crate::trace::file_io::references;
use crate::trace::gate::Gate;
use crate::trace::memory::kept::join_image;
use crate::trace::thread::{Phase, Thread};

/// Receives the userfaultfd from a stub that has finished attaching, or returns why attaching failed. `result` is the
/// error number that the stub reported.
pub fn conclude_attaching(
    handover: Option<io::Result<(OwnedFd, KeepAliveRing)>>,
    result: u64,
) -> Result<(Uffd, KeepAliveRing), Obstacle> {
    let step = |error| Obstacle::Step("make a userfaultfd there", error);
    let handover = handover.transpose().map_err(step)?;
    succeeded(result & !trap::FROM_IO_URING).map_err(|error| match error.raw_os_error() {
        Some(libc::EMFILE | libc::ETOOMANYREFS) => Obstacle::FewDescriptors,
        _ if result & trap::FROM_IO_URING != 0 => Obstacle::NoIoUring(error),
        _ => step(error),
    })?;
    let (socket, keep_alive) = handover.ok_or_else(|| step(io::ErrorKind::InvalidData.into()))?;
    Ok((receive_descriptor(&socket).map_err(step)?.into(), keep_alive))
}

/// Raises the limit on open files so that the stub can open its descriptors. Exceeding the hard limit needs privilege.
/// Returns the old and the new limit.
pub fn lift_limit_on_files(id: Tid) -> Option<[Rlimit; 2]> {
    let [soft, hard] = proc::limits(id, ["Max open files"])[0]?;
    let most = Some(hard.max(soft.saturating_add(3)));
    let lifted = Rlimit { current: most, maximum: most };
    Some([set_files(id, lifted).ok()?, lifted])
}

pub fn succeeded(error_number: u64) -> io::Result<()> {
    match i32::try_from(error_number) {
        Ok(error @ 1..4096) => Err(io::Error::from_raw_os_error(error)),
        _ => Ok(()),
    }
}

impl Tracer {
    pub(in crate::trace) fn follow_stub(&mut self, id: Tid, stop: Stop) -> Handled {
        let place = self.census.thread(id).image;
        let Phase::InStub(injection) = &mut self.census.thread(id).phase else { return Ok(()) };
        match stop {
            Stop::CallEntry => return self.follow_trap(id),
            Stop::Spawned => {
                let launcher = id.other()?;
                if launcher.exists() {
                    self.census.threads.insert(launcher, Thread::new(launcher, Phase::Launcher));
                    self.helpers.add_launcher(launcher);
                    if let Some(place) = place {
                        join_image(&mut self.census, &self.control, launcher, place);
                        hold_closes(&mut self.census, &self.control, id);
                    }
                }
            }
            Stop::Paused if matches!(injection.step, Step::StartEvictor(_)) => {
                self.census
                    .has_exec_in_space(id)
                    .then(|| keep_exec_from_launch(&self.census, &self.control, id))
                    .transpose()?;
            }
            Stop::GroupStop(_) => injection.group_stopped = true,
            Stop::Signal(libc::SIGSTOP) => return self.resume(id, Resume::Run(libc::SIGSTOP)),
            // All other signals are blocked, so this one comes from a fault in the stub, or from a seccomp filter that
            // the pager itself inherited.
            Stop::Signal(signal) => return self.end_job(id, Some(Obstacle::Signal(signal))),
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }

    pub(in crate::trace) fn follow_trap(&mut self, id: Tid) -> Handled {
        let now = id.registers()?;
        let Phase::InStub(injection) = &mut self.census.threads.get_mut(&id).expect("it has stopped").phase else {
            return Ok(());
        };
        match &mut injection.step {
            Step::Bootstrap { code, layout } => {
                let stub = now.rbx;
                let copy =
                    |()| File::options().write(true).open(format!("/proc/{}/mem", id.0))?.write_all_at(STUB, stub);
                if let Err(error) = succeeded(stub.wrapping_neg()).and_then(copy) {
                    return self.end_job(id, Some(Obstacle::Step("place its code there", error)));
                }
                id.swap_word(layout.vdso, *code)?;
                let start = entering(stub, job::ATTACH, injection.registers);
                injection.step = Step::Attach { stub, layout: std::mem::take(layout), handover: None };
                self.redirect(id, start)
            }
            // If this fails, the stub finds its channel closed and gives up.
            Step::Attach { handover, .. } if now.rdi == trap::CHANNEL => {
                let keep_alive =
                    take_descriptor(id, now.rdx).and_then(|ring| KeepAliveRing::new(ring, 2 * self.pager.places + 1));
                *handover = Some(keep_alive.and_then(|keep_alive| {
                    keep_alive.set(2 * self.pager.places, self.control.gate.as_ref().map(Gate::anchor))?;
                    let socket = take_descriptor(id, now.rsi)?;
                    send_descriptor(&socket, self.privilege.device()).map(|()| (socket, keep_alive))
                }));
                self.resume(id, Resume::Run(0))
            }
            Step::Attach { stub, layout, handover } => match conclude_attaching(handover.take(), now.rsi) {
                Ok((uffd, keep_alive)) => {
                    let (origin, layout) = (Origin { stub: *stub, keep_alive }, std::mem::take(layout));
                    injection.step = Step::Enable { uffd, origin, layout, asked: false };
                    self.follow_trap(id)
                }
                Err(Obstacle::FewDescriptors) if injection.files.is_none() => {
                    injection.files = lift_limit_on_files(id);
                    let start = entering(*stub, job::ATTACH, injection.registers);
                    match injection.files {
                        Some(_) => self.redirect(id, start),
                        None => self.end_job(id, Some(Obstacle::FewDescriptors)),
                    }
                }
                Err(obstacle) => self.end_job(id, Some(obstacle)),
            },
            Step::Enable { uffd, asked, .. } => {
                *asked = *asked || self.privilege.enable(uffd, MemoryKind::Private).map_err(Unhandled::Fatal)?;
                if !uffd.is_enabled() {
                    return Err(Unhandled::Wait);
                }
                // The thread's space does not have a place yet, so forks may have taken the last one since attaching
                // began.
                if is_full(&self.census, &self.pager) {
                    return self.end_job(id, Some(Obstacle::TooManyProcesses(self.pager.places)));
                }
                let Phase::InStub(injection) = &mut self.census.thread(id).phase else { return Ok(()) };
                if let Step::Enable { uffd, origin, layout, .. } = std::mem::replace(&mut injection.step, Step::Done) {
                    self.attach(id, uffd, origin, layout)?;
                }
                self.restore_thread(id, true)
            }
            Step::Done => Ok(()),
            Step::Widen { .. } => self.follow_widening(id, now),
            Step::MapShared => self.follow_mapping(id, now),
            Step::FindRefusal(pages) => {
                let pages = pages.clone();
                if let Some(Image { space, .. }) = self.census.image(id) {
                    let end = (now.rdx & !trap::UNSURE).clamp(pages.start, pages.end);
                    if now.rdx & trap::UNSURE != 0 && space.uses(end..pages.end).1 {
                        return Err(Unhandled::Fatal(Failure::UnknownDiscard));
                    }
                    space.update()?.discarded_up_to(end, pages);
                }
                self.restore_thread(id, true)
            }
            Step::InstallFilter => {
                succeeded(now.rsi).map_err(to("begin to trace a process"))?;
                self.finish_handover(id);
                self.restore_thread(id, false)
            }
            Step::MapAnonymous => {
                succeeded(now.rsi).map_err(to("replace a mapping of /dev/zero"))?;
                let mapping = span(injection.registers.rax, injection.registers.rsi);
                if let Some(Image { space, .. }) = self.census.image(id) {
                    space.update()?.mapped(mapping, Backing::MaybeLocked)?;
                }
                self.restore_thread(id, true)
            }
            Step::Copy(wanted) => {
                let wanted = wanted.clone();
                succeeded(now.rsi).map_err(to("copy a program's tables"))?;
                if now.rdx != 0 {
                    self.adopt_table(id, wanted)?;
                }
                self.copy_next(id)
            }
            Step::EnableRing | Step::Unmap => self.restore_thread(id, false),
            Step::StartEvictor(_) if now.rsi == TOOK_ERROR => Err(Unhandled::Fatal(Failure::TookWriteError)),
            Step::StartEvictor(_) => {
                let has_evictor = self.census.image(id).is_some_and(|image| image.space.has_evictor());
                let obstacle = match succeeded(now.rsi) {
                    Ok(()) => (!has_evictor).then_some(Obstacle::Uninspectable),
                    Err(error) => Some(match error.raw_os_error() {
                        Some(libc::EAGAIN) => Obstacle::FewProcesses,
                        Some(libc::EMFILE) => Obstacle::FewDescriptors,
                        _ => Obstacle::Step("start an evictor", error),
                    }),
                };
                self.end_job(id, obstacle)
            }
        }
    }

    /// Handles a stop at which a thread that is widening its filter has the registers `now`.
    pub(in crate::trace) fn follow_widening(&mut self, id: Tid, now: Registers) -> Handled {
        let is_paged = self.census.image(id).is_some();
        let Phase::InStub(injection) = &mut self.census.thread(id).phase else { return Ok(()) };
        let &mut Injection { registers, step: Step::Widen { ref mut widening, attaches }, .. } = &mut **injection
        else {
            return Ok(());
        };
        if now.orig_rax != u64::from(TRAP_CALL) {
            return self.resume(id, Resume::Run(0));
        }
        match widening.note_result(succeeded(now.rbx.wrapping_neg())).map(|()| widening.next_call(registers)) {
            Ok(Some(call)) => return self.redirect(id, call),
            Ok(None) => widening.restore_memory(id)?,
            Err(error) if is_paged || widening.has_raised_capability() => return Err(to(WIDEN)(error)),
            Err(error) => {
                self.census.thread(id).confinement.give_up_widening();
                return self.end_job(id, Some(Obstacle::Step(WIDEN, error)));
            }
        }
        self.census.thread(id).confinement.width = widening.to;
        self.end_injection(id)?;
        if attaches && self.begin_attaching(id, registers)? { Ok(()) } else { self.resume(id, Resume::Run(0)) }
    }

    pub(in crate::trace) fn attach(&mut self, id: Tid, uffd: Uffd, origin: Origin, layout: Layout) -> Handled {
        let heap_end = layout.heap_end.map_or_else(|| proc::heap_start(id), Ok).map_err(to("find a program's heap"))?;
        let space = self.pager.attach(uffd, origin).map_err(Unhandled::Fatal)?;
        let image = self.census.add_image(space, heap_end);
        image.keep_title(id);
        let place = image.space.place;
        if references::has_writer(id) {
            // The space has no evictor yet, so there is no need to wait.
            let _ = self.scans.keep_space_local(&self.census, place);
        }
        if self.scans.watches_arrivals {
            // Any eviction in progress is in another address space, so there is no need to wait for it.
            let _ = self.scans.check_all_descriptors(&mut self.census, &self.pager, id);
        }
        let has_run = self.census.thread(id).small.is_some();
        self.outgrow(id, place);
        if self.census.is_alone(id) {
            self.choose_tables(id, layout.tables);
        }
        let mappings = layout.segments.into_iter().map(pages);
        self.census.images[&place].space.adopt(id, mappings, has_run).map_err(to("register a program's memory"))?;
        self.inherit_table(id).map_err(to("take over a program's remote pages"))
    }
}
