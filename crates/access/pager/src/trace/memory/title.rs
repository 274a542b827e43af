//! Keeps a process's arguments and environment local after `prctl(PR_SET_MM)` has moved them off its first stack. The kernel
//! reads them for `/proc/PID/cmdline` and `environ` without waiting for a page.

use std::ops::Range;

use fatewire_paging::{Kept, pages};
use fatewire_sys::proc;
use fatewire_sys::ptrace::Resume;
use fatewire_sys::thread::Tid;

use super::memory_file::BYTES_MAX;
use crate::calls::outcome::{Handled, Unhandled};
use crate::trace::Tracer;
use crate::trace::census::Image;

// Fields of `/proc/PID/stat`. The end of each range follows its start.
const STACK_START: usize = 28;
const RANGE_STARTS: [usize; 2] = [48, 50];

impl Image {
    /// Keeps the pages where the thread's title is now, and returns them. No other thread of the space may be in an exec.
    pub fn keep_title(&mut self, id: Tid) -> Vec<Range<u64>> {
        let field = |number| proc::stat_field(id, number).unwrap_or(0_u64);
        let stack = field(STACK_START);
        let moved = RANGE_STARTS.into_iter().map(|it| (it, field(it))).filter(|(_, start)| *start < stack);
        let moved: Vec<_> = moved.map(|(it, start)| pages(start..field(it + 1).min(start + BYTES_MAX))).collect();
        self.title = moved.iter().map(|pages| Kept::new(&self.space, pages.clone())).collect();
        moved
    }
}

impl Tracer {
    /// Handles the exit from a `prctl(PR_SET_MM)`.
    pub(in crate::trace) fn exit_title(&mut self, id: Tid) -> Handled {
        if self.census.has_exec_in_space(id) {
            return Err(Unhandled::Wait);
        }
        if let Some(image) = self.census.image(id) {
            for page in image.keep_title(id).into_iter().flatten() {
                image.space.fetch(page)?;
            }
        }
        self.release(id);
        self.resume(id, Resume::Run(0))
    }
}
