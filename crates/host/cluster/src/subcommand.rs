//! Runs another subcommand of this program as a child process.

use anyhow::{Context, ensure};
use std::path::Path;
use std::process::{Command, Stdio};

/// A `fatewire` command for the cluster in `dir`.
pub fn fatewire(dir: &Path) -> Command {
    // This names the running program even after an upgrade has replaced its file.
    let mut command = Command::new(std::env::current_exe().ok().filter(|it| it.exists()).unwrap_or_else(this_program));
    command.arg("--dir").arg(dir).stdin(Stdio::null());
    command
}

/// This program, as any process on the host can name it.
pub fn this_program() -> std::path::PathBuf {
    format!("/proc/{}/exe", std::process::id()).into()
}

/// What a command prints if it succeeds, or else its complaint.
pub fn output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().trim_start_matches("fatewire: ").to_owned();
    ensure!(output.status.success(), "{} {}", text(&output.stderr), text(&output.stdout));
    Ok(text(&output.stdout))
}
