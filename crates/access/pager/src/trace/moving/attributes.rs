//! Carries what CRIU leaves out of a thread's settings.

use std::{fs, io};

use fatewire_sys::carry;
use fatewire_sys::thread::Tid;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Attributes {
    /// The cores that the program has chosen for it, unless it has those of its task.
    cores: Option<Vec<usize>>,
    timer_slack: String,
    io_priority: i64,
}

fn slack_path(id: Tid) -> String {
    format!("/proc/{}/timerslack_ns", id.0)
}

impl Attributes {
    pub fn of(id: Tid) -> io::Result<Self> {
        // The nest's init has the cores with which the attempt began.
        let (own, given) = (sched_getaffinity(Pid::from_raw(id.0))?, sched_getaffinity(Some(Pid::INIT))?);
        let cores = (own != given).then(|| (0..CpuSet::MAX_CPU).filter(|it| own.is_set(*it)).collect());
        Ok(Self { cores, timer_slack: fs::read_to_string(slack_path(id))?, io_priority: carry::io_priority(id)? })
    }

    pub fn apply(&self, id: Tid) -> io::Result<()> {
        if let Some(cores) = &self.cores {
            let mut set = CpuSet::new();
            cores.iter().for_each(|it| set.set(*it));
            // If this host has none of them, it gets any, as it would if they had gone offline.
            let _ = sched_setaffinity(Pid::from_raw(id.0), &set);
        }
        fs::write(slack_path(id), &self.timer_slack)?;
        carry::set_io_priority(id, self.io_priority)
    }
}
