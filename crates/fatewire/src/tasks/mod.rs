//! Commands and helpers for individual tasks: `run --detach`, `logs`, `resize` and `stop`, and `run`'s cap, summary and
//! exit.

pub mod attempt;
pub mod cap;
pub mod detach;
pub mod ending;
pub mod limits;
pub mod logs;
pub mod moving;
pub mod readiness;
pub mod resize;
pub mod stop;
pub mod summary;
pub mod unprivileged;

use crate::cli::Global;
use anyhow::{Context, bail};
pub use fatewire_cluster::processor::Processor;
use fatewire_config::Config;
use fatewire_control_state::query::Listing;
use fatewire_control_state::status::{Status, TaskHealth, TaskStatus};
use fatewire_controller::Client;
use fatewire_net::Credentials;
use fatewire_wire::{Identity, RackId};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const LOOKUP_RETRY: Duration = Duration::from_millis(50);

/// The cluster's status as the caller may see it, with the credentials to ask further questions.
struct ClusterSnapshot {
    config: Config,
    credentials: Credentials,
    client: Client,
    status: Status,
}

/// What a name on the command line stands for.
struct Target {
    tenant: String,
    rack: RackId,
    /// The latest task of that name, if the controller remembers one.
    task: Option<TaskStatus>,
}

/// The tenant and the rack of the task that `name` means.
pub fn place_of(global: &Global, name: &str) -> anyhow::Result<(String, RackId)> {
    ClusterSnapshot::locate(global, name).map(|(_, target)| (target.tenant, target.rack))
}

impl ClusterSnapshot {
    fn take(global: &Global, listing: impl Into<Listing>) -> anyhow::Result<Self> {
        let config = global.config()?;
        let credentials = config.caller(global.tenant.as_deref())?;
        let mut client = Client::new(&config, &credentials)?;
        let status = client.status(&config.near_racks(global.rack)?, listing)?;
        Ok(Self { config, credentials, client, status })
    }

    /// Fetches the cluster's status, and finds the task called `name` in it.
    ///
    /// A status that no majority confirms may lack the task that is meant, and list a namesake. So this asks again until
    /// the command deadline, and then fails with the reason.
    fn locate(global: &Global, name: &str) -> anyhow::Result<(Self, Target)> {
        let start = Instant::now();
        loop {
            let snapshot = Self::take(global, name)?;
            match snapshot.status.racks.iter().find_map(|rack| rack.stale.as_ref()) {
                None => return snapshot.find(global, name).map(|target| (snapshot, target)),
                Some(why) if start.elapsed() > snapshot.config.timing.command_deadline() => {
                    bail!("cannot look up a task named {name:?}: {why}")
                }
                Some(_) => std::thread::sleep(LOOKUP_RETRY),
            }
        }
    }

    /// Finds the task called `name`, and prefers one that runs or waits to restart to one that has ended. If the name
    /// could mean several, this fails and asks for `--tenant` or `--rack`.
    fn find(&self, global: &Global, name: &str) -> anyhow::Result<Target> {
        let caller = self.credentials.identity();
        let own = match &caller {
            Identity::Tenant(tenant) => tenant,
            _ => global.tenant(),
        };
        let named = || self.status.tasks.iter().filter(|task| task.name == name);
        let running = || named().filter(|task| task.state == TaskHealth::Running);
        let waiting = self.status.racks.iter().flat_map(|rack| {
            rack.services_down.iter().filter(|it| it.name == name).map(|it| (it.tenant.as_str(), rack.rack))
        });
        let mut places: BTreeSet<_> = running().map(|task| (task.tenant.as_str(), task.rack)).chain(waiting).collect();
        // A caller whose own task has just ended still means that one, and not another tenant's.
        if places.iter().all(|(tenant, _)| *tenant != own) {
            let ended = named().find(|task| task.tenant == own).or(named().next().filter(|_| places.is_empty()));
            places.extend(ended.map(|task| (task.tenant.as_str(), task.rack)));
        }
        let (tenant, rack) = match Vec::from_iter(places)[..] {
            [] => (own, self.config.rack(global.rack)?),
            [only] => only,
            [one, other, ..] => {
                let flags = |(tenant, rack)| format!("--tenant {tenant} --rack {rack}");
                bail!("several tasks are named {name}; say which, as with {} or {}", flags(one), flags(other));
            }
        };
        let task = running().chain(named()).find(|task| task.tenant == tenant && task.rack == rack).cloned();
        Ok(Target { tenant: tenant.to_owned(), rack, task })
    }

    fn dial(&self, processor: &str) -> anyhow::Result<Processor> {
        let part = self.status.parts.iter().find(|part| part.name == processor);
        Processor::dial(&self.credentials, part.with_context(|| format!("{processor} has left the cluster"))?)
    }
}
