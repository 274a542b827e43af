//! Runs a service's check of readiness, beside its program and as the same user.

use crate::cli::Global;
use fatewire_wire::control_page::{ControlPage, Gauge, State};
use fatewire_wire::service::Account;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const PAUSE_WHEN_READY: Duration = Duration::from_millis(250);

/// One run of a service's check of readiness
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The program and its arguments
    #[arg(required = true)]
    check: Vec<String>,
}

pub fn run(_: &Global, args: Args) -> anyhow::Result<ExitCode> {
    Ok(if fatewire_service::check::run(&args.check)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Repeats `check` in the background until it succeeds, and then marks the task as ready. It does so again whenever the mark
/// is cleared. An empty check succeeds as soon as the program has started. The check runs as `account`, if the program has one
/// that is not this process's.
pub fn watch(page: ControlPage, check: Vec<String>, account: Option<Account>) -> std::io::Result<()> {
    let mut began = Instant::now();
    let repeat = move || {
        while !matches!(page.state(), State::Failed | State::Ended) && !page.stop_asked() {
            if page.gauge(Gauge::Ready).load(Relaxed) != 0 {
                if check.is_empty() {
                    return;
                }
                std::thread::sleep(PAUSE_WHEN_READY);
                began = Instant::now();
            } else if page.gauge(Gauge::Pid).load(Relaxed) != 0
                && (check.is_empty() || succeeds(&check, account.clone()))
            {
                page.gauge(Gauge::Ready).store(1, Relaxed);
            } else {
                std::thread::sleep((began.elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX));
            }
        }
    };
    fatewire_sys::child::without_signals(|| std::thread::Builder::new().spawn(repeat)).map(drop)
}

fn succeeds(check: &[String], account: Option<Account>) -> bool {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("fatewire").args(["check-ready", "--"]).args(check);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    let confined = account.map_or(Ok(()), |account| super::unprivileged::confine(&mut command, account));
    confined.and_then(|()| command.status()).is_ok_and(|it| it.success())
}
