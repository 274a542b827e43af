//! Lets a command such as `export` leave its task running in the background, and return once the task is ready.
//!
//! The command starts a copy of itself with the same arguments, stdout and stderr. So whatever that background process
//! prints before it is ready, errors included, appears as the command's own output.

use anyhow::Context;
use std::fs::File;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

/// The environment variable that marks the background process. That process's stdin is the *writing* end of a pipe, on
/// which it tells the waiting command that it is ready.
const BACKGROUND_VARIABLE: &str = "FATEWIRE_IN_BACKGROUND";

/// The background process's handle on the command that waits for it.
pub struct Caller(());

/// Whether this is the background process.
pub fn is_background_process() -> bool {
    std::env::var_os(BACKGROUND_VARIABLE).is_some()
}

/// Runs `serve` in a background process that outlives this command. If that process exits before it calls
/// [`Caller::release`], the command exits with the same status.
pub fn detach(serve: impl FnOnce(Caller) -> anyhow::Result<()>) -> anyhow::Result<ExitCode> {
    if is_background_process() {
        return serve(Caller(())).map(|()| ExitCode::SUCCESS);
    }
    fatewire_sys::inherit::withhold_descriptors()?;
    let (mut ready, announcer) = std::io::pipe()?;
    let mut child = Command::new("/proc/self/exe")
        .arg0("fatewire")
        .args(std::env::args_os().skip(1))
        .env(BACKGROUND_VARIABLE, "1")
        .stdin(announcer)
        .process_group(0)
        .spawn()
        .context("cannot start the background process")?;
    if ready.read_exact(&mut [0]).is_ok() {
        return Ok(ExitCode::SUCCESS);
    }
    let status = child.wait()?;
    let code = status.code().and_then(|code| u8::try_from(code).ok());
    code.map(ExitCode::from).with_context(|| format!("the background process ended with {status}"))
}

impl Caller {
    /// Redirects this process's stdio to `/dev/null`, leaves the working folder, and lets the waiting command exit with
    /// success. It fails if that command has been interrupted.
    pub fn release(self) -> anyhow::Result<()> {
        std::io::Write::flush(&mut std::io::stdout())?;
        std::env::set_current_dir("/")?;
        let null = File::options().read(true).write(true).open("/dev/null")?;
        rustix::stdio::dup2_stdout(&null)?;
        rustix::stdio::dup2_stderr(&null)?;
        rustix::io::write(std::io::stdin(), b"!").context("the command was interrupted")?;
        Ok(rustix::stdio::dup2_stdin(&null)?)
    }
}
