//! How a command leaves a task behind, and returns once that task serves.
//!
//! The command runs itself again, with the same arguments and output. So whatever the second process prints before it
//! is ready, an error included, is the command's own output.

use anyhow::Context;
use std::fs::File;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

/// Set in the process that stays behind. Its stdin is the *writing* end of a pipe to the one that waits.
const MARK: &str = "FATEWIRE_IN_BACKGROUND";

/// The means to let the waiting command return.
pub struct Caller(());

/// Whether this is the process that stays behind.
pub fn is_behind() -> bool {
    std::env::var_os(MARK).is_some()
}

/// Runs `serve` in a process that outlives this command. If `serve` ends before it calls [`Caller::release`], the
/// command ends as it did.
pub fn detach(serve: impl FnOnce(Caller) -> anyhow::Result<()>) -> anyhow::Result<ExitCode> {
    if is_behind() {
        return serve(Caller(())).map(|()| ExitCode::SUCCESS);
    }
    fatewire_sys::inherit::withhold_descriptors()?;
    let (mut ready, announcer) = std::io::pipe()?;
    let mut child = Command::new("/proc/self/exe")
        .arg0("fatewire")
        .args(std::env::args_os().skip(1))
        .env(MARK, "1")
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
    /// Lets go of the command's output and folder, and lets it return with success. This fails if it was interrupted.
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
