//! The *light* filter, under which a traced process stops only at the calls that matter while it is [small](super::small).
//!
//! A filter can be added but never removed. So a task starts with the light one, and a process *widens* it, for itself and its
//! later children, in up to two [steps](Width). It adds the stops that paging needs before it is paged. It adds the rest
//! before anything after which it could need them unseen, or could no longer add them. See `journal/decisions/a-tracer-that-stops-less.md`.

use fatewire_gate::calls::{CLONES, EXECS, OPENS};
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use rustix::net::{AddressFamily, sockopt};

use super::state::Cloning;
use super::widening::LightFilter;
use crate::calls::confinement::evaluate_call;
use crate::calls::descriptor::Closable;
use crate::calls::filter::{self, Width};
use crate::calls::inspect::descriptors;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::passing::take_descriptor;
use crate::calls::registers::again;
use crate::trace::Tracer;

/// Whether the process has a socket whose `close` could linger.
pub(super) fn has_network_socket(id: Tid) -> bool {
    let family = |fd: u64| sockopt::socket_domain(take_descriptor(id, fd).ok()?).ok();
    let is_socket = |fd: &u64| Closable::of(id, *fd) == Some(Closable::Socket);
    descriptors(id).filter_map(|fd| fd.parse().ok()).filter(is_socket).any(|fd| family(fd) != Some(AddressFamily::UNIX))
}

/// Whether a call with this number leaves a process as alone with its descriptors and signals as it was.
fn is_routine(number: i64) -> bool {
    use libc::*;
    let on_memory = [SYS_mmap, SYS_brk, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_futex, SYS_set_tid_address];
    let others = [SYS_wait4, SYS_waitid, SYS_kill, SYS_exit, SYS_exit_group, SYS_fcntl, SYS_socket, SYS_socketpair];
    [&on_memory[..], &others, &EXECS, &OPENS].iter().any(|numbers| numbers.contains(&number))
}

impl Tracer {
    /// Records that the first process has been given the light filter.
    pub fn begin_light(&mut self, first: Tid, filter: LightFilter) {
        self.census.thread(first).confinement.width = Width::Light;
        self.control.light = Some(filter);
    }

    /// Handles the entry to a call before which a filter becomes whole. Returns `None` if the usual handler must.
    pub(in crate::trace) fn enter_widening_call(&mut self, id: Tid, number: i64) -> Option<Handled> {
        let (light, thread) = (self.control.light.as_ref()?, &self.census.threads[&id]);
        let (width, is_small, may_widen) =
            (thread.confinement.width, thread.small.is_some(), filter::may_widen(number));
        let is_narrow = (width == Width::Lone || (width == Width::Light && is_small)) && !thread.confinement.is_any();
        if !may_widen && (!is_narrow || is_routine(number)) {
            return None;
        }
        let call = id.registers().ok()?;
        let selects = |filter| evaluate_call(filter, &call) == libc::SECCOMP_RET_TRACE;
        let widens = match number {
            _ if !is_narrow => false,
            _ if may_widen && selects(&light.widening) => true,
            _ if CLONES.contains(&number) => Cloning::of(id, &call).is_none_or(Cloning::needs_whole_filter),
            // A small process is paged before any other call that matters, and then makes it again.
            _ => !is_small && !is_routine(number),
        };
        if widens {
            return Some(self.widen_before(id, call));
        }
        (may_widen && !selects(&light.whole)).then(|| self.resume(id, Resume::Run(0)))
    }

    /// Has a process add the whole filter, and then make its call again.
    fn widen_before(&mut self, id: Tid, call: Registers) -> Handled {
        self.census.wait_for_owner(id)?;
        if self.begin_widening(id, again(call), Width::Whole, false)? { Ok(()) } else { Err(Unhandled::Reroute) }
    }

    /// Has such a thread widen its filter, if it can at this stop.
    pub(in crate::trace) fn widen_if_due(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        (self.census.must_widen(id) && matches!(stop, Stop::Paused | Stop::GroupStop(_))).then(|| {
            self.census.wait_for_owner(id)?;
            if stop != Stop::Paused {
                // It then reports its group stop again.
                id.interrupt()?;
            }
            self.begin_widening(id, id.registers()?, Width::Lone, false).map(drop)
        })
    }
}
