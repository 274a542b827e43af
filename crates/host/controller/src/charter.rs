//! The settings that all replicas of a cluster must share, for as long as it has a log.

use fatewire_config::Config;
use fatewire_control_state::{Rack, Settings};
use fatewire_wire::RackId;
use fatewire_wire::view::TableSizes;
use serde::{Deserialize, Serialize};

/// Who is who among the replicas, and the settings from which they replay their logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The replicas' names. A replica's place here is its id in votes and entries.
    pub controllers: Vec<String>,
    pub pipelines: u16,
    pub tables: TableSizes,
}

impl Charter {
    pub fn of(config: &Config) -> Self {
        let controllers = config.controllers().into_iter().map(|endpoint| endpoint.name).collect();
        Self { controllers, pipelines: config.pipelines, tables: config.tables }
    }

    /// A rack to which no entry has been applied.
    pub fn empty_rack(&self, rack: RackId) -> Rack {
        Rack::before_log(Settings { rack, pipelines: self.pipelines, tables: self.tables })
    }

    /// Each setting's name in a topology, and its value. The log's file stores these, so their text must not change.
    pub fn settings(&self) -> [(&'static str, String); 7] {
        let TableSizes { tasks, regions, mappings, groups, updates_per_second } = self.tables;
        [
            ("controllers", self.controllers.join(", ")),
            ("pipelines", self.pipelines.to_string()),
            ("tables.tasks", tasks.to_string()),
            ("tables.regions", regions.to_string()),
            ("tables.mappings", mappings.to_string()),
            ("tables.groups", groups.to_string()),
            ("tables.updates_per_second", updates_per_second.to_string()),
        ]
    }

    /// The first setting in which `theirs` differs.
    pub fn difference(&self, theirs: &Self) -> Option<Difference> {
        let mut pairs = self.settings().into_iter().zip(theirs.settings());
        let ((name, ours), (_, theirs)) = pairs.find(|(ours, theirs)| ours != theirs)?;
        Some(Difference { name, ours, theirs })
    }

    #[cfg(test)]
    pub fn sample(replicas: u64) -> Self {
        let controllers = (0..replicas).map(|id| format!("c{id}")).collect();
        Self { controllers, pipelines: 2, tables: TableSizes::default() }
    }
}

/// A setting in which another replica, or a log, differs from this host's description of the cluster.
#[derive(Clone, Debug, thiserror::Error)]
#[error("`{name}` is {theirs} there, and {ours} here")]
pub struct Difference {
    pub name: &'static str,
    pub ours: String,
    pub theirs: String,
}
