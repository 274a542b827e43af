//! System V semaphores.

use crate::proc::start_time;
use crate::thread::Tid;
use rustix::time::{ClockId, clock_gettime};

/// Whether a descendant of this process may hold any with `SEM_UNDO`. The kernel does not say who does, so every set counts that has
/// been used since this process started. The wall clock may have been set back, so its last user counts too, whose id shows
/// only within this process id namespace.
pub fn may_be_held() -> std::io::Result<bool> {
    let ticks = start_time(Tid(std::process::id().cast_signed()))?;
    let age = clock_gettime(ClockId::Boottime).tv_sec - (ticks / TICKS_PER_SECOND).cast_signed();
    let started = clock_gettime(ClockId::Realtime).tv_sec - age - 1;
    let table = std::fs::read_to_string("/proc/sysvipc/sem").unwrap_or_default();
    // SAFETY: `GETPID` takes no further argument, and touches no memory.
    let last_user = |set, index| unsafe { libc::semctl(set, index, libc::GETPID) };
    Ok(table.lines().any(|line| {
        let fields: Vec<i64> = line.split_whitespace().map_while(|it| it.parse().ok()).collect();
        let [_, set, _, size, .., used, _] = fields[..] else { return false };
        let (Ok(set), Ok(size)) = (i32::try_from(set), i32::try_from(size)) else { return true };
        used >= started || (0..size).any(|index| last_user(set, index) > 0)
    }))
}

const TICKS_PER_SECOND: u64 = 100;
