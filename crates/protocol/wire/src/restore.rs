//! A restore fills a rack's volumes under working names, and then gives them all their own in one step.

use crate::EraId;
use crate::command::RegionName;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The tenant that owns the snapshots of a backup, and the volumes that a restore is filling.
pub const BACKUP_TENANT: &str = "fatewire.backup";

/// How the working names of a restore's volumes begin.
pub const STAGED: &str = "restore.";

/// How the working names begin that are given out in `era`.
pub fn staged_in(era: EraId) -> String {
    format!("{STAGED}{:x}.", era.0)
}

/// A filled volume of [`BACKUP_TENANT`], and what it becomes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Staged {
    /// Its working name.
    #[n(0)]
    pub working_name: String,
    /// Its own name.
    #[n(1)]
    pub name: RegionName,
    /// Whether it is a snapshot.
    #[n(2)]
    pub is_read_only: bool,
}

/// How far a restore has come. It is written before the restore changes anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Record {
    /// The origin of its volumes, by which a repeated command finds this.
    #[n(0)]
    pub origin: String,
    /// The tenants and names of the services that it has to start. Whoever detaches or stops one has taken it over, so it
    /// leaves this set, and the command counts as ended with the last.
    #[n(1)]
    pub services: BTreeSet<(String, String)>,
    /// Whether the command has ended, and only those services are left.
    #[n(2)]
    pub has_ended: bool,
    /// Whether it has volumes to put in place. Until then no service leaves its set, since they are stopped to make way.
    #[cbor(n(4300), default)]
    pub is_filling: bool,
}

impl Record {
    /// The record of a restore that has nothing left to do.
    pub fn finished(origin: String) -> Self {
        Self { origin, services: BTreeSet::new(), has_ended: true, is_filling: false }
    }

    /// Whether the restore has nothing left to do.
    pub fn is_finished(&self) -> bool {
        self.has_ended && self.services.is_empty()
    }
}

/// What a restored service keeps from its earlier life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Past {
    /// The host on which it was detached, if the cluster has that.
    #[n(0)]
    pub host: Option<String>,
    /// Its tenant's volumes whose mounts it has used.
    #[n(1)]
    pub volumes: Vec<String>,
    /// The origin in the [`Record`] of its restore. Old logs lack this.
    #[n(4300)]
    pub restore: Option<String>,
    /// The other tenants whose services ran as the same user in the backup.
    #[cbor(n(4301), default)]
    pub neighbours: BTreeSet<String>,
}
