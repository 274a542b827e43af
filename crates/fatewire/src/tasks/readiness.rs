//! Runs a service's `ready` and `before_stop` commands, beside its program and as the same user.

use crate::cli::{self, Global};
use fatewire_client::Task;
use fatewire_wire::checks::{CHECK_TIMEOUT, Checks, Finding};
use fatewire_wire::control_page::{ControlPage, Gauge, State};
use fatewire_wire::decode;
use fatewire_wire::service::{Account, Declared, MIN_UPTIME};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::io::{self, Read};
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const PAUSE_WHEN_READY: Duration = Duration::from_millis(250);

/// One run of a service's `ready` or `before_stop` command
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// How long it may take
    #[arg(long, value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// The program and its arguments
    #[arg(required = true)]
    check: Vec<String>,
}

pub fn run(_: &Global, args: Args) -> anyhow::Result<ExitCode> {
    Ok(fatewire_service::check::run(&args.check, args.timeout)?.into())
}

/// Print what this user lacks for the service whose launch is on stdin
#[derive(clap::Args)]
#[command(hide = true)]
pub struct CheckStart;

pub fn check_start(global: &Global, _: CheckStart) -> anyhow::Result<ExitCode> {
    let mut launch = Vec::new();
    io::stdin().read_to_end(&mut launch)?;
    let Some(lack) = fatewire_service::files::lack(&decode(&launch)?) else {
        return Ok(ExitCode::SUCCESS);
    };
    global.print(&(), || lack.to_string()).map(|()| ExitCode::FAILURE)
}

/// The service's log. This process has given its standard output to the program.
fn log() -> Stdio {
    io::stderr().into()
}

/// Runs the commands of one attempt, and reports on them in its control page.
pub struct Watch {
    page: ControlPage,
    declared: Box<Declared>,
    amendments: UnixDatagram,
    account: Option<Account>,
    stop_timeout: Duration,
}

impl Watch {
    /// The commands run as `account`, if the program has one that is not this process's.
    pub fn start(
        task: &Task,
        declared: Box<Declared>,
        amendments: &UnixDatagram,
        account: Option<&Account>,
    ) -> io::Result<()> {
        let (page, stop_timeout) = (task.control_page().clone(), task.admission().mitigation.stop_timeout);
        let watch =
            Self { page, declared, amendments: amendments.try_clone()?, account: account.cloned(), stop_timeout };
        watch.amendments.set_nonblocking(true)?;
        fatewire_sys::child::without_signals(|| std::thread::Builder::new().spawn(|| watch.follow())).map(drop)
    }

    /// Repeats the check until it passes, and again whenever that is due or in doubt. An empty check passes as soon as the
    /// program has started.
    fn follow(mut self) {
        let page = self.page.clone();
        let (checks, began) = (Checks::of(&page), Instant::now());
        let (mut passed_at, mut ready_since) = (None::<Instant>, None::<Instant>);
        while !matches!(page.state(), State::Failed | State::Ended) && !page.stop_asked() {
            // A request that follows a change of the file must find the new command.
            let (request, finding) = (checks.request(), checks.finding());
            self.take_amendments();
            let Declared { ready, ready_timeout, ready_every, min_uptime, before_stop, .. } = &*self.declared;
            if let Some(serial) = request {
                // One that has never been ready has nothing to save, and may need the very restart that this would bar.
                let (timeout, is_needed) = (self.stop_timeout.max(CHECK_TIMEOUT), passed_at.is_some());
                checks.answer(serial, if is_needed { self.status_of(before_stop, timeout, log, || false) } else { 0 });
                continue;
            }
            let is_due = !matches!(finding, Finding::Ready | Finding::Steady)
                || ready_every.zip(passed_at).is_some_and(|(every, at)| at.elapsed() >= every);
            let has_started = page.gauge(Gauge::Pid).load(Relaxed) != 0;
            // A slow check must not use up the time of `before_stop`.
            let is_asked = || checks.request().is_some();
            if is_due && !(has_started && self.status_of(ready, CHECK_TIMEOUT, Stdio::null, is_asked) == 0) {
                if is_asked() {
                    continue;
                }
                ready_since = None;
                if passed_at.is_some() || began.elapsed() >= *ready_timeout {
                    checks.report(Finding::Failing);
                }
                std::thread::sleep((passed_at.unwrap_or(began).elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX));
                continue;
            }
            let is_steady = ready_since.get_or_insert_with(Instant::now).elapsed() >= min_uptime.unwrap_or(MIN_UPTIME);
            if is_due {
                passed_at = Some(Instant::now());
                checks.report(if is_steady { Finding::Steady } else { Finding::Ready });
            } else if is_steady {
                checks.mature();
            } else if finding == Finding::Steady {
                // Its `min_uptime` has been raised.
                checks.doubt();
            }
            std::thread::sleep(PAUSE_WHEN_READY);
        }
    }

    fn take_amendments(&mut self) {
        while let Ok(bytes @ 1..) = rustix::io::ioctl_fionread(&self.amendments) {
            let mut packet = vec![0; usize::try_from(bytes).unwrap_or(0)];
            if let Some(declared) = self.amendments.recv(&mut packet).ok().and_then(|_| decode(&packet).ok()?) {
                self.declared = declared;
            }
        }
    }

    fn status_of(
        &self,
        words: &[String],
        timeout: Duration,
        output: fn() -> Stdio,
        is_cut_short: impl Fn() -> bool,
    ) -> u8 {
        if words.is_empty() {
            return 0;
        }
        let mut command = Command::new("/proc/self/exe");
        command.arg0("fatewire").args(["check-ready", &format!("--timeout={}ms", timeout.as_millis()), "--"]);
        command.args(words).stdin(Stdio::piped()).stdout(output()).stderr(output());
        let confined = self.account.clone().map_or(Ok(()), |it| super::unprivileged::confine(&mut command, it));
        let mut run = || {
            let mut child = command.spawn()?;
            let (end, mut input) = (pidfd_open(Pid::from_child(&child), PidfdFlags::empty()), child.stdin.take());
            let interval = PAUSE_MIN.try_into().expect("it is short");
            while end.as_ref().is_ok_and(|end| poll(&mut [PollFd::new(end, PollFlags::IN)], Some(&interval)) != Ok(1)) {
                input.take_if(|_| is_cut_short());
            }
            child.wait()
        };
        let status = confined.and_then(|()| run()).ok();
        status.and_then(|it| it.code()?.try_into().ok()).unwrap_or(cli::CANNOT_START)
    }
}
