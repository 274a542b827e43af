//! The tasks, regions and exports that a benchmark creates. Each is removed again when it is dropped.

use anyhow::ensure;
use fatewire_client::Task;
use fatewire_cluster::cli::Global;
use fatewire_config::Config;
use fatewire_nbd_client as nbd_client;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, NewRegion, RegionName};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Signal, pidfd_send_signal};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use tempfile::TempDir;

/// A task that is closed cleanly when dropped.
pub struct Closing(pub Task);

impl Drop for Closing {
    fn drop(&mut self) {
        // The error is ignored, because a failed task's requests have already been counted as errors.
        let _ = self.0.close(0);
    }
}

/// Named regions of one size.
pub struct Regions {
    controller: fatewire_controller::Client,
    rack: RackId,
    tenant: String,
    pub names: Vec<String>,
}

impl Regions {
    /// Creates an empty set.
    pub fn new(global: &Global, config: &Config, rack: RackId) -> anyhow::Result<Self> {
        let (tenant, credentials) = config.tenant(global.tenant.as_deref())?;
        Ok(Self {
            controller: fatewire_controller::Client::new(config, &credentials)?,
            rack,
            tenant,
            names: Vec::new(),
        })
    }

    pub fn add(&mut self, class: Option<&str>, bytes: u64, spread: bool) -> anyhow::Result<()> {
        let own = format!("bench-pages-{:08x}", rand::random::<u32>());
        let name = RegionName { tenant: self.tenant.clone(), name: own.clone() };
        let region = NewRegion { name, class: class.map(Into::into), bytes, durable: false, on: Vec::new(), spread };
        self.controller.propose(self.rack, Command::Create(region))?;
        self.names.push(own);
        Ok(())
    }
}

impl Drop for Regions {
    fn drop(&mut self) {
        for own in &self.names {
            let name = RegionName { tenant: self.tenant.clone(), name: own.clone() };
            if let Err(refusal) = self.controller.propose(self.rack, Command::Delete { name, durable: false }) {
                fatewire_cluster::cli::complain(&format!("{refusal}; use `fatewire region delete {own}` later"));
            }
        }
    }
}

/// The process of a `fatewire export`.
pub struct Export {
    folder: TempDir,
    server: OwnedFd,
}

impl Export {
    pub fn start(config: &Config, class: Option<&str>, regions: &Regions) -> anyhow::Result<Self> {
        let folder = tempfile::tempdir()?;
        let (socket, mut command) = (folder.path().join("nbd"), std::process::Command::new(std::env::current_exe()?));
        command.args(["export", "--json", "--tenant", &regions.tenant]).args(&regions.names);
        command.args(["--rack", &regions.rack.to_string(), "--dir"]).arg(config.folder.root());
        command.args(class.into_iter().flat_map(|class| ["--fate", class]));
        let output = command.arg("--socket").arg(&socket).output()?;
        ensure!(output.status.success(), "cannot export: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(Self { server: nbd_client::server(&nbd_client::connect(&socket, &regions.names[0])?)?, folder })
    }

    pub fn connect(&self, name: &str) -> io::Result<UnixStream> {
        nbd_client::connect(&self.folder.path().join("nbd"), name)
    }
}

impl Drop for Export {
    /// Stops the export and waits until it has exited, so that its regions can be deleted.
    fn drop(&mut self) {
        if pidfd_send_signal(&self.server, Signal::TERM).is_ok() {
            let _ = poll(&mut [PollFd::new(&self.server, PollFlags::IN)], None);
        }
    }
}
