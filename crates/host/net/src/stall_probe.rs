//! A thread that finds out whether every core of this host can run one.
//!
//! A hypervisor, or a kernel that does not preempt itself, can keep one core for seconds. No priority helps a thread that
//! slept there, because its timer and its wake-ups wait for that core too.

use crate::serve::{run_urgently, settle};
use fatewire_wire::machine::StallProbe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{io, thread};

/// Visits each core in turn when it is asked to, with the priority of a part's control thread.
pub struct Visitor {
    thread: thread::Thread,
    under_way: Arc<AtomicBool>,
}

impl Visitor {
    /// Starts its thread, which ends only with the process.
    pub fn start(cores: Vec<usize>) -> io::Result<Self> {
        let under_way = Arc::new(AtomicBool::new(false));
        let asked = under_way.clone();
        let visit = move || {
            run_urgently();
            loop {
                thread::park();
                if asked.load(SeqCst) {
                    // The move returns only once the thread runs there. A core that is refused has no part on it.
                    cores.iter().for_each(|core| drop(settle(*core)));
                    asked.store(false, SeqCst);
                }
            }
        };
        Ok(Self { thread: thread::Builder::new().name("stall probe".into()).spawn(visit)?.thread().clone(), under_way })
    }
}

impl StallProbe for Visitor {
    fn begin(&self) {
        self.under_way.store(true, SeqCst);
        self.thread.unpark();
    }

    fn is_under_way(&self) -> bool {
        self.under_way.load(SeqCst)
    }
}
