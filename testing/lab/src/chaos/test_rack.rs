//! Chooses the cluster for a `chaos` run: the user's running cluster, or a scratch rack.

use super::hosts;
use super::trial::Trial;
use fatewire_cluster::cli::{Global, complain};
use fatewire_cluster::{ready, stop};
use fatewire_config::{Config, Folder};
use fatewire_control_state::status::TaskHealth;
use fatewire_wire::RackId;
use std::path::Path;
use tempfile::TempDir;

pub(super) struct TestRack {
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

/// Whether the cluster serves, is all on this host, and holds nothing that a fault could destroy.
fn is_expendable(config: &Config) -> bool {
    let empty = ready::status(config, true).is_ok_and(|status| {
        let idle = status.tasks.iter().all(|task| task.state != TaskHealth::Running);
        idle && !status.stale && status.regions.is_empty() && status.volumes.is_empty()
    });
    empty && config.local().count() == config.parts.len()
}

impl TestRack {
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

    /// Removes the scratch rack, or the regions that the run created. With `keep`, leaves them for investigation.
    pub fn leave(mut self, trial: &Trial, keep: bool) {
        match &mut self.scratch {
            Some(scratch) => scratch.0.disable_cleanup(keep),
            None if keep => {}
            None => trial.delete_regions(),
        }
        if keep {
            let root = self.scratch.as_ref().map_or(self.config.folder.root(), |scratch| scratch.0.path());
            complain(&format!("the parts' logs and data stay in {root:?}"));
        }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let stop = |dir: &Path| stop::stop_everything(&Folder::at(dir)?);
        for dir in hosts::folders(self.0.path()) {
            if let Err(error) = stop(&dir) {
                complain(&format!("cannot stop the scratch rack: {error:#}"));
            }
        }
    }
}
