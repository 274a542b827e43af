//! The cluster that a run uses: the user's, or a scratch rack.

use super::hosts;
use super::scene::Scene;
use crate::cli::{Global, complain};
use crate::launch::{down, ready};
use anyhow::{Context, ensure};
use fatewire_config::{Config, Folder};
use fatewire_control_state::status::TaskHealth;
use fatewire_wire::RackId;
use std::path::Path;
use std::process::{Command, Stdio};
use tempfile::TempDir;

pub(super) struct Stage {
    /// The cluster as the clients' host sees it.
    pub config: Config,
    /// The cluster as each host on this machine sees it, the clients' host included.
    pub hosts: Vec<Config>,
    pub rack: RackId,
    pub tenant: String,
    scratch: Option<Scratch>,
}

/// The folder of a scratch rack, whose parts are stopped when this is dropped.
struct Scratch(TempDir);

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

/// Whether the cluster serves, is all on this host, and holds nothing that a fault could destroy.
fn is_expendable(config: &Config) -> bool {
    let empty = ready::status(config, true).is_ok_and(|status| {
        let idle = status.tasks.iter().all(|task| task.state != TaskHealth::Running);
        idle && !status.stale && status.regions.is_empty() && status.volumes.is_empty()
    });
    empty && config.local().count() == config.parts.len()
}

impl Stage {
    pub fn choose(global: &Global, no_faults: bool, needs_hosts: bool) -> anyhow::Result<Self> {
        let tenant = global.tenant().to_owned();
        if no_faults || !needs_hosts && global.config().is_ok_and(|config| is_expendable(&config)) {
            let config = global.config()?;
            return Ok(Self {
                rack: config.rack(global.rack)?,
                hosts: vec![config.clone()],
                config,
                tenant,
                scratch: None,
            });
        }
        if !needs_hosts {
            let dir = &global.dir;
            complain(&format!("{dir:?} has no empty cluster running on this host alone, so this uses a scratch rack"));
        }
        let scratch = Scratch(tempfile::Builder::new().prefix("fatewire-chaos-").tempdir()?);
        let hosts = hosts::start(scratch.0.path())?;
        Ok(Self { config: hosts[0].clone(), hosts, rack: RackId(0), tenant, scratch: Some(scratch) })
    }

    /// Removes what the run made, unless it is evidence.
    pub fn leave(mut self, scene: &Scene, keep: bool) {
        match &mut self.scratch {
            Some(scratch) => scratch.0.disable_cleanup(keep),
            None if keep => {}
            None => scene.delete_regions(),
        }
        if keep {
            let root = self.scratch.as_ref().map_or(self.config.folder.root(), |scratch| scratch.0.path());
            complain(&format!("the parts' logs and data stay in {root:?}"));
        }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let stop = |dir: &Path| down::stop_everything(&Folder::at(dir)?);
        for dir in hosts::folders(self.0.path()) {
            if let Err(error) = stop(&dir) {
                complain(&format!("cannot stop the scratch rack: {error:#}"));
            }
        }
    }
}
