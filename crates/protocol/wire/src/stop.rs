//! The time limits of a stop, from a program's timeout outwards. Each outlasts the one inside it.
//!
//! Only a task's processor blade counts down its timeout. Whoever waits for the task is told how long that may take.

use std::time::Duration;

/// The stop timeout of a class that sets none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(90);

/// The longest stop timeout that a class or a caller can set.
pub const TIMEOUT_MAX: Duration = Duration::from_secs(24 * 3600);

/// The time that a task's own process has to kill its program and leave, once the timeout has run out.
pub const LEAVE_WAIT: Duration = Duration::from_secs(1);

/// How long a shutdown waits, after its tasks have ended, for their processes to go and their ends to be committed.
pub const END_WAIT: Duration = LEAVE_WAIT.saturating_add(Duration::from_secs(4));

/// How long a part may stay after SIGTERM, or after the time that it asked for, before it is killed.
pub const PART_WAIT: Duration = END_WAIT.saturating_add(Duration::from_secs(10));

/// The exit status of a task that was killed during a stop, as a shell gives it for SIGKILL.
pub const KILLED_STATUS: i32 = 128 + 9;

const _: () = assert!(DEFAULT_TIMEOUT.as_secs() <= TIMEOUT_MAX.as_secs());
