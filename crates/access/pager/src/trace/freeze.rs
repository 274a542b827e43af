//! Freezes, thaws and signals the whole program.

use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use super::Tracer;
use super::blocking::interrupt;
use super::thread::Phase;

impl Tracer {
    /// Ensures that no thread runs any more user code until [`Tracer::thaw`].
    pub fn freeze(&mut self) {
        if !std::mem::replace(&mut self.control.frozen, true) {
            self.hold_newcomers(None);
            // An interrupt fails only for a thread that has gone.
            for (id, _) in
                self.census.program_threads().filter(|(_, thread)| !matches!(thread.phase, Phase::Shielded(_)))
            {
                let _ = interrupt(&self.census, *id);
            }
        }
        self.control.guard.iter().for_each(|guard| guard.set_frozen(true));
    }

    pub fn thaw(&mut self) {
        if std::mem::replace(&mut self.control.frozen, false) {
            self.control.guard.iter().for_each(|guard| guard.set_frozen(false));
            self.keep_tally();
            for (id, thread) in &mut self.census.threads {
                if let Some(how) = thread.parked.take() {
                    let _ = id.resume_unless_killed(how);
                }
            }
        }
    }

    /// Sends a signal to every process, and to any that is being created.
    pub fn signal_all(&mut self, signal: i32) {
        self.signal_all_from(None, signal);
    }

    /// Like [`Tracer::signal_all`], and the process `first` gets it before any other.
    pub fn signal_all_from(&mut self, first: Option<Tid>, signal: i32) {
        self.hold_newcomers(Some(signal));
        let is_first = |id: Tid| first.is_some_and(|first| id.belongs_to(first));
        self.signal_those(signal, None, is_first);
        self.signal_those(signal, None, |id| !is_first(id));
    }

    /// Call [`Tracer::meet_newcomers`] first.
    pub fn signal_those(&mut self, signal: i32, value: Option<usize>, is_wanted: impl Fn(Tid) -> bool) {
        self.control.dying |= signal == libc::SIGKILL;
        for (id, thread) in &mut self.census.threads {
            // An unclaimed process gets the signal through its parent's record.
            let is_known = signal == libc::SIGKILL || !matches!(thread.phase, Phase::Unclaimed(_));
            if is_known && !matches!(thread.phase, Phase::Evictor(_)) && is_wanted(*id) {
                if thread.leads_process {
                    let _ = thread.process.signal_process_with(signal, value);
                }
                if signal != libc::SIGKILL && !thread.signalled.contains(&signal) {
                    thread.signalled.push(signal);
                }
            }
        }
    }
}
