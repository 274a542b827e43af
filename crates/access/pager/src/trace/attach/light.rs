//! The *light* filter, under which a traced process stops only at the calls that matter while it is [small](super::small).
//!
//! A filter can be added but never removed. So a task starts with the light one, and a process *widens* it, for itself and its
//! later children, by adding the rest. It does so before it is paged, and before anything after which it could need the rest
//! unseen, or could no longer add it. See `journal/decisions/a-tracer-that-stops-less.md`.

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use rustix::net::{AddressFamily, sockopt};

use super::widening::LightFilter;
use crate::calls::confinement::evaluate_call;
use crate::calls::descriptor::Closable;
use crate::calls::filter;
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

impl Tracer {
    /// Records that the first process has been given the light filter.
    pub fn begin_light(&mut self, first: Tid, filter: LightFilter) {
        self.census.thread(first).confinement.is_light = true;
        self.control.light = Some(filter);
    }

    /// Handles the entry to a call before which a light filter is widened. Returns `None` if the usual handler must.
    pub(in crate::trace) fn enter_widening_call(&mut self, id: Tid, number: i64) -> Option<Handled> {
        let light = self.control.light.as_ref().filter(|_| filter::may_widen(number))?;
        let call = id.registers().ok()?;
        let selects = |filter| evaluate_call(filter, &call) == libc::SECCOMP_RET_TRACE;
        let (widens, has_handler) = (selects(&light.widening), selects(&light.whole));
        if widens && self.census.thread(id).confinement.is_light && self.census.thread(id).small.is_some() {
            return Some(self.widen_before(id, call));
        }
        (!has_handler).then(|| self.resume(id, Resume::Run(0)))
    }

    /// Has a small process widen its filter, and then make its call again.
    pub(super) fn widen_before(&mut self, id: Tid, call: Registers) -> Handled {
        if self.begin_widening(id, again(call), false)? { Ok(()) } else { Err(Unhandled::Reroute) }
    }

    /// Has such a thread widen its filter, if it can at this stop.
    pub(in crate::trace) fn widen_if_due(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        (self.census.must_widen(id) && matches!(stop, Stop::Paused | Stop::GroupStop(_))).then(|| {
            self.census.wait_for_owner(id)?;
            if stop != Stop::Paused {
                // It then reports its group stop again.
                id.interrupt()?;
            }
            self.begin_widening(id, id.registers()?, false).map(drop)
        })
    }
}
