//! The stall probe: a thread that checks that every core of this host can still run a thread.
//!
//! A hypervisor, or a kernel that does not preempt itself, can stall one core for seconds. A part whose thread sleeps on
//! that core then misses its heartbeats at any priority, because its timers and wake-ups need the same core. The switch
//! runs this probe before it treats a part's silence as a failure.

use crate::scheduling::{pin_to_core, run_urgently};
use fatewire_wire::machine::StallProbe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{io, thread};

/// A thread that runs on each core in turn after every [`StallProbe::begin`], at the priority of a part's control thread.
pub struct StallProbeThread {
    thread: thread::Thread,
    under_way: Arc<AtomicBool>,
}

impl StallProbeThread {
    /// Starts the thread for these `cores`. It ends only with the process.
    pub fn start(cores: Vec<usize>) -> io::Result<Self> {
        let under_way = Arc::new(AtomicBool::new(false));
        let asked = under_way.clone();
        let visit = move || {
            run_urgently();
            loop {
                thread::park();
                if asked.load(SeqCst) {
                    for core in &cores {
                        // The call returns only once this thread runs on the core. If the kernel refuses, no part can run there either.
                        let _ = pin_to_core(*core);
                    }
                    asked.store(false, SeqCst);
                }
            }
        };
        Ok(Self { thread: thread::Builder::new().name("stall probe".into()).spawn(visit)?.thread().clone(), under_way })
    }
}

impl StallProbe for StallProbeThread {
    fn begin(&self) {
        self.under_way.store(true, SeqCst);
        self.thread.unpark();
    }

    fn is_under_way(&self) -> bool {
        self.under_way.load(SeqCst)
    }
}
