//! Runs a service's check of readiness, beside its program and as the same user.

use fatewire_wire::control_page::{ControlPage, Gauge, State};
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const PAUSE_WHEN_READY: Duration = Duration::from_millis(250);

/// Repeats `check` in the background until it succeeds, and then marks the task as ready. It does so again whenever the mark
/// is cleared. An empty check succeeds as soon as the program has started.
pub fn watch(page: ControlPage, check: Vec<String>) -> std::io::Result<()> {
    let mut began = Instant::now();
    let repeat = move || {
        while !matches!(page.state(), State::Failed | State::Ended) && !page.stop_asked() {
            if page.gauge(Gauge::Ready).load(Relaxed) != 0 {
                if check.is_empty() {
                    return;
                }
                std::thread::sleep(PAUSE_WHEN_READY);
                began = Instant::now();
            } else if page.gauge(Gauge::Pid).load(Relaxed) != 0 && (check.is_empty() || succeeds(&check)) {
                page.gauge(Gauge::Ready).store(1, Relaxed);
            } else {
                std::thread::sleep((began.elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX));
            }
        }
    };
    fatewire_sys::child::without_signals(|| std::thread::Builder::new().spawn(repeat)).map(drop)
}

fn succeeds(check: &[String]) -> bool {
    // `env` also unblocks the signals, which this thread has all blocked.
    let mut command = Command::new("/usr/bin/env");
    command.args(["--default-signal", "/usr/bin/timeout", "--signal=KILL", "10"]).args(check);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).status().is_ok_and(|it| it.success())
}
