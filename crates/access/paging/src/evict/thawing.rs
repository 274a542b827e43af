//! Keeps an evictor answering while its program's cgroup is frozen, since the reclaimers that all of the task's processes need would
//! wait for it.
//!
//! It leaves the first version's freezer for good. It leaves a unified cgroup only while that is frozen, because that also has the
//! program's limits, and the program can overwrite its code. An ordinary user may not be allowed to move it.

use std::os::fd::AsFd;
use std::sync::mpsc;

use fatewire_sys::cgroup::{self, Apart};
use fatewire_sys::thread::Tid;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// How long an evictor may be silent before its cgroup is looked at.
const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

/// An evictor that has another unified cgroup than the pager.
pub struct Freezable(Tid);

fn start(work: impl FnOnce() + Send + 'static) {
    let _ = std::thread::Builder::new().name("cgroup".into()).spawn(work);
}

impl Freezable {
    /// Call it once for each new evictor.
    pub fn find(process: Tid) -> Option<Self> {
        if let Some(apart) = Apart::in_freezer(process) {
            start(move || drop(apart.move_here()));
        }
        cgroup::is_apart(process).then_some(Self(process))
    }

    /// Waits until its `channel` is readable.
    pub fn await_answer(&self, channel: &impl AsFd) {
        while poll(&mut [PollFd::new(channel, PollFlags::IN)], Some(&PATIENCE)).is_ok_and(|ready| ready == 0) {
            if let Some(apart) = Apart::in_unified(self.0).filter(Apart::is_frozen) {
                // The thread that will move it back exists before it leaves.
                let (done, wait) = mpsc::channel::<()>();
                start(move || {
                    let moved = apart.move_here();
                    drop(done);
                    drop(moved.and_then(|()| apart.move_back_when_thawed()));
                });
                let _ = wait.recv();
            }
        }
    }
}
