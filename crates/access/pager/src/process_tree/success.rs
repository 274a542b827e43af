//! The steps by which a container's init comes to exit with 0, or is kept from that. Its manager reaps it, so nothing else can say
//! that its task has failed.

use super::ProcessTree;
use crate::trace::Success;

impl ProcessTree {
    /// Makes init exit with the status that a shell gives to a death by `signal`.
    pub(crate) fn deny_success(&mut self, signal: i32) {
        self.tracer.init.forced_status = Some(128 | signal.to_le_bytes()[0]);
    }

    /// How far init's exit with 0 has come. One that is held does not count before runc has finished starting the container.
    pub(crate) fn success(&self) -> Option<Success> {
        self.tracer.init.success().filter(|_| self.first.has_ended())
    }

    /// Whether a frozen container can end without another page.
    pub(crate) fn is_parked(&self) -> bool {
        self.tracer.init.is_rest_parked(&self.tracer.census)
    }

    pub(crate) fn allow_success(&mut self) {
        self.tracer.init.allow_success();
    }

    /// Kills what is left of a container whose task is over. The runc of an `exec` has yet to report its command's end.
    pub(crate) fn end_container(&mut self) {
        self.tracer.census.contained_processes().for_each(|id| drop(id.signal_process(libc::SIGKILL)));
        self.dismiss_guard(None);
        self.tracer.thaw();
    }
}
