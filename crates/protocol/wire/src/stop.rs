//! The time limits on ending a task, after a stop request and after a failure.
//!
//! The limits nest: a program has its timeout, its pager has `LEAVE_WAIT` after that, its processor blade has `END_WAIT`,
//! and the launcher waits `PART_WAIT` for the blade. The assertions at the end of this file keep them in that order.
//! Only a task's processor blade counts down the stop timeout. It tells whoever waits for the task how long remains.

use crate::timeouts::{Timing, fits};
use std::time::Duration;

/// The stop timeout of a class that sets none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(90);

/// The longest stop timeout that a class or a caller can set.
pub const TIMEOUT_MAX: Duration = Duration::from_secs(24 * 3600);

/// The time that a task's own process has to kill its program and exit, once the stop timeout or the grace has run out.
pub const LEAVE_WAIT: Duration = Duration::from_secs(1);

/// How long a shutdown waits, after its tasks have ended, for their processes to exit and their ends to be committed.
pub const END_WAIT: Duration = LEAVE_WAIT.saturating_add(Duration::from_secs(4));

/// How long a part may keep running after SIGTERM, or after the time that it asked for, before it is killed.
pub const PART_WAIT: Duration = END_WAIT.saturating_add(Duration::from_secs(10));

/// The exit status of a task that was killed during a stop. It is the status that a shell reports for SIGKILL.
pub const KILLED_STATUS: i32 = 128 + 9;

/// When many tasks fail together, they exit in turn. This is the longest that a library task waits for its turn.
pub const TEARDOWN_WAIT_MAX: Duration = Duration::from_secs(1);

/// The turns of `run` tasks are this many times further apart, because a pager and an evictor exit with each program.
pub const TEARDOWN_STEPS_PER_PROGRAM: u32 = 3;

/// How long after the end of its class's grace a processor blade kills a pager that has not obeyed a hold or a notice.
pub const PAGER_KILL_WAIT: Duration = Duration::from_secs(5);

const _: () = {
    assert!(fits(&[DEFAULT_TIMEOUT], TIMEOUT_MAX), "the default stop timeout would be out of range");
    assert!(
        fits(&[LEAVE_WAIT, Timing::LOOPBACK.command_deadline()], END_WAIT),
        "on one host, a shutdown would give up before the controller had answered for the last task's end"
    );
    assert!(fits(&[END_WAIT], PART_WAIT), "the launcher would kill a processor blade during an orderly shutdown");
    assert!(
        fits(&[TEARDOWN_WAIT_MAX.saturating_mul(TEARDOWN_STEPS_PER_PROGRAM)], PAGER_KILL_WAIT),
        "a pager would be killed while it waited for its turn to exit"
    );
};
