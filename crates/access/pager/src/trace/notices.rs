//! The lines that tell the user what the pager could not do.

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use crate::calls::obstacle::Obstacle;

#[derive(Default)]
pub struct Notices {
    /// The reasons that have been reported. Each is reported once, because a build may hit the same one in thousands of
    /// processes.
    given: HashSet<String>,
    lines: Vec<String>,
}

impl Notices {
    pub fn take(&mut self) -> Vec<String> {
        std::mem::take(&mut self.lines)
    }

    /// Tells the user why a process keeps its memory local.
    pub fn explain(&mut self, id: Tid, obstacle: &Obstacle) {
        if !proc::is_dying(id) {
            let subject = format!("{} (pid {}) keeps its memory local, past the cap: ", proc::name(id), id.0);
            self.say_once(obstacle.to_string(), &subject);
        }
    }

    pub fn say_once(&mut self, reason: String, subject: &str) {
        let notice = format!("{subject}{reason}");
        if self.given.insert(reason) {
            self.lines.push(notice);
        }
    }
}
