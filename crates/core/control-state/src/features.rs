//! The flags that let a command change its behaviour while old logs still replay as they first ran.
//!
//! Later entries refer to the ids and placements that earlier ones produced. So code that changes what an existing
//! command does adds a [`Feature`], and keeps the old behaviour unless [`Rack::has`] it. A new command needs no flag.

use crate::Rack;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use strum::{EnumIter, IntoEnumIterator};

/// A change of behaviour. A leader commits an entry that enables all of them before it commits its first command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Feature {
    /// A task's output is derived from a region that it read and then unmapped.
    #[n(0)]
    UnmappedSources,
    /// The copies of a new taintable region keep marks of its writers.
    #[n(200)]
    Marks,
    /// A service's folders are recorded here. It is placed near its tenant's mounts, and those leave a dead host with it.
    #[n(140)]
    MountsFollowServices,
    /// After a cold start, a source that breaks before its marks are judged taints what was built on it.
    #[n(300)]
    JudgedSources,
    /// Terms have random ids, so the last one to be committed is the floor, and not the greatest.
    #[n(100)]
    Lineage,
    /// A choice goes to every extent of a volume, and a blade with a losing side takes no copy of any.
    #[n(240)]
    WholeForks,
    /// A private region that grows on one pipeline gets stripes on different blades too.
    #[n(340)]
    StripesOnOnePipeline,
    /// A memory blade has several mirrors, large rebuilds borrow idle pipelines, and a blade that joins is refilled.
    #[n(440)]
    RackWideRebuilds,
    /// No copy is built in room that a running program has given back, or moved to a host that is short. A drain that only just
    /// fits moves other copies, and a region whose tasks die with any copy is not moved off a slow blade.
    #[n(230)]
    RoomForThoseWhoRun,
    /// A pipeline rebuilds many small groups at once.
    #[n(610)]
    SmallRebuildsTogether,
    /// A service avoids the hosts on which its port or its mount's path is taken, and is not resized to a cap with which it could not start.
    #[n(800)]
    ServicesTakeTurns,
    /// The volumes of backups and restores are bound by no tenant's limits, and a cut that was refused or cancelled is over.
    #[n(760)]
    UnhinderedBackups,
    /// The users of a mount fail when it ends, also if it is no service.
    #[n(1200)]
    UsersEndWithMounts,
    /// The locks on a volume outlast its growth.
    #[n(740)]
    LocksOutlastGrowth,
    /// A blade that has caught up with only some extents of a volume is chosen only with `--mix`.
    #[n(741)]
    UnevenChoices,
    /// An unmap waits for the task's group and mounts as an end does, and neither passes a failure among those.
    #[n(780)]
    StepsAwaitFate,
    /// A failed task leaves no marks on a region whose class is no longer taintable.
    #[n(781)]
    HarmlessMarksGo,
    /// A new cap raises the version, and after a cold start a lock waits for the tasks whose own the log may have forgotten.
    #[n(761)]
    WitnessedTasks,
    /// A tenant's command is refused if its sender's credentials were revoked by an earlier entry.
    #[n(1500)]
    CheckedKeys,
    /// A tenant's locks are bounded over all its tasks.
    #[n(1501)]
    BoundedLocks,
    /// A restore's service leaves its record in the command that starts it, and starts only if it is in there.
    #[n(1300)]
    RestoredOnce,
    /// A cold start calls the roll, and every command that changes anything raises the version.
    #[n(1100)]
    RollCall,
    /// `delete-copy` also gives up a mirror's stale copy.
    #[n(1101)]
    KeptCopies,
    /// A drained processor blade still passes on new services, and admits backups and the first attempts that it was given.
    #[n(250)]
    ErrandsOnDrainedBlades,
    /// An automatic cap is charged only for its floor, and the rows have the quotas within which the rest is lent.
    #[n(210)]
    Pools,
    /// A service whose replacement no longer works in a mount depends on that only once it uses it.
    #[n(201)]
    LeftMounts,
    /// On many hosts, a memory blade that has more than its share gets no new region, even if it is far from full.
    #[n(3200)]
    EvenHosts,
    /// A group that still lacks the copy of a memory blade that went silent is rebuilt there, if that blade is back.
    #[n(3100)]
    Seeds,
    /// A volume that is kept for an heir is not deleted, replaced or cut, and a drained blade admits the heir's mount.
    #[n(4000)]
    KeptForHeirs,
    /// A term has no more members in a tier than that tier's share.
    #[n(4001)]
    TermsWithinTiers,
    /// A drained blade whose copy is kept for corrupt pages is rebuilt on, so that it can supply them.
    #[n(4100)]
    DrainedBladesSupplyPages,
    /// A choice without `--mix` takes every extent of a volume from one blade, or none.
    #[n(4101)]
    WholeChoices,
    /// Each restore has its own record. A backup's cut is stale if one of its volumes is gone, and its snapshots share tombstones.
    #[n(4300)]
    OwnRecords,
    /// A seal doubts the users of tenants that the log does not know, the mounts that services have used, and the journals of databases.
    /// A service that is
    /// restored or replaced may not come to share another tenant's user. A held rack moves nothing.
    #[n(4301)]
    WiderDoubts,
    /// A service that may need a mount does not leave that for lack of room.
    /// The host of a volume's last mount is recorded.
    #[n(4400)]
    OwnPlaces,
    /// An heir that cannot restore its program gives that back to the source's processor blade, with its volumes.
    #[n(4200)]
    ReturnedBequests,
}

impl Feature {
    /// The features of this release.
    pub fn all() -> BTreeSet<Self> {
        Self::iter().collect()
    }
}

impl Rack {
    /// Whether `feature` applies to the present command.
    pub fn has(&self, feature: Feature) -> bool {
        self.state.features.contains(&feature)
    }

    /// Whether the log has enabled every feature of this release.
    pub fn has_all_features(&self) -> bool {
        Feature::iter().all(|feature| self.has(feature))
    }

    /// Applies the log entry that enables `features`.
    pub fn enable(&mut self, features: &BTreeSet<Feature>) {
        self.state.features.extend(features);
        // A feature may change what a group needs.
        self.index = crate::index::Index::of(&self.state);
    }
}
