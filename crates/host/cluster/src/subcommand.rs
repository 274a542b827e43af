//! Runs another subcommand of this program as a child process.

use anyhow::{Context, ensure};
use std::path::Path;
use std::process::{Command, Stdio};

/// Builds a `fatewire` command for the cluster in `dir`.
pub fn fatewire(dir: &Path) -> Command {
    // If an upgrade has replaced the program's file, `current_exe` no longer exists, but the path in /proc still works.
    let mut command = Command::new(std::env::current_exe().ok().filter(|it| it.exists()).unwrap_or_else(this_program));
    command.arg("--dir").arg(dir).stdin(Stdio::null());
    command
}

/// Returns a path to this program's executable that other processes can use too, unlike `/proc/self/exe`.
pub fn this_program() -> std::path::PathBuf {
    format!("/proc/{}/exe", std::process::id()).into()
}

/// Runs a command and returns its stdout. If the command fails, the error holds its stderr and stdout.
pub fn output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().trim_start_matches("fatewire: ").to_owned();
    ensure!(output.status.success(), "{} {}", text(&output.stderr), text(&output.stdout));
    Ok(text(&output.stdout))
}
