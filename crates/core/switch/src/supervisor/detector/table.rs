//! The table of who reaches whom. It has a row for each part, and a column for each switch. It holds only measurements.

use fatewire_wire::domain::Verdict;
use fatewire_wire::switch::Proof;
use fatewire_wire::view::{Detect, PartKind};
use fatewire_wire::{Incarnation, Time};
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

/// A blade whose heartbeats continue is declared dead when one of its data lanes has not answered for this many silence
/// timeouts. The limits are generous because a data lane shares its core with tenants, and on a storage blade it also
/// waits for the disk.
const LANE_SILENCES_MEMORY: u32 = 5;
const LANE_SILENCES_STORAGE: u32 = 20;

/// A processor's relay shows that its process runs, but not that its notices would be delivered. So it lengthens the silence
/// timeout by at most this factor.
const RELAYED_SILENCES: u32 = 5;

pub type Parts = BTreeSet<Incarnation>;

/// The longest that any pipeline has waited for a blade.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    /// For an answer on an open link.
    pub answer: Duration,
    /// For a link that it can use.
    pub link: Duration,
    /// For its links to stop breaking. That counts towards a death only while a group makes no progress, and is then in `link` too.
    pub calm: Duration,
}

impl Waits {
    pub fn longest(self) -> Duration {
        self.answer.max(self.link).max(self.calm)
    }
}

/// What the two switches have measured of one part.
#[derive(Clone)]
pub struct Row {
    pub part: Incarnation,
    pub kind: PartKind,
    pub host: IpAddr,
    pub detect: Detect,
    /// The part's death, if it has reported a failure, has been condemned, or has crashed and no longer listens.
    pub certain: Option<Verdict>,
    /// Whether it has closed its liveness link.
    pub has_crashed: bool,
    /// Whether it is a processor that has hung up and outlived its lease, or one that is in a handover.
    pub has_left: bool,
    pub is_excused: bool,
    /// The time since its last heartbeat. `gap` is the longer of that and the time for which a processor has missed its leases.
    pub quiet: Duration,
    pub gap: Duration,
    /// The time since any pipeline received a frame from it.
    pub pages_quiet: Duration,
    pub waits: Waits,
    /// This switch's trials of it, and when the last one that has failed began.
    pub proof: Proof,
    pub failed_at: Time,
    /// The standby's trials of it, if the standby has lately said that it hears it.
    pub standby: Option<Proof>,
}

impl Row {
    pub fn is_blade(&self) -> bool {
        matches!(self.kind, PartKind::Memory | PartKind::Storage)
    }

    /// The number of silence timeouts after which a quiet data lane is fatal.
    pub fn lane_silences(&self) -> u32 {
        if self.kind == PartKind::Storage { LANE_SILENCES_STORAGE } else { LANE_SILENCES_MEMORY }
    }

    /// What is left of a `quiet` on the link for heartbeats, given what the pipelines have heard. Pages can saturate a link so
    /// that heartbeats are lost.
    pub fn on_all_links(&self, quiet: Duration) -> Duration {
        self.pages_quiet.clamp(if self.is_blade() { Duration::ZERO } else { quiet / RELAYED_SILENCES }, quiet)
    }
}

/// What the active switch has of the standby's column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standby {
    /// There is no standby, or it has crashed or gone quiet.
    Absent,
    Awaited,
    Known {
        host: IpAddr,
        can_serve: bool,
    },
}

pub struct Table {
    /// The time on the detector's clock, and the allowance for the network's delay.
    pub clock: Time,
    pub slack: Duration,
    /// The active switch's host, and for how long its own links have been sound.
    pub host: IpAddr,
    pub sound_for: Duration,
    pub standby: Standby,
    /// In order, and with one for the standby.
    pub rows: Vec<Row>,
}

impl Table {
    pub fn row(&self, part: Incarnation) -> Option<&Row> {
        self.rows.binary_search_by_key(&part, |row| row.part).ok().map(|index| &self.rows[index])
    }

    /// The rows of the blades and processors.
    pub fn served(&self) -> impl Iterator<Item = &Row> + Clone {
        self.rows.iter().filter(|row| row.kind != PartKind::Switch)
    }

    pub fn is_unheard(&self, row: &Row) -> bool {
        row.gap >= overdue_after(row.detect, self.slack)
    }

    pub fn unheard(&self) -> impl Iterator<Item = &Row> + Clone {
        self.served().filter(|row| self.is_unheard(row))
    }

    /// Whether a wait of the pipelines is within one silence timeout of being fatal.
    pub fn is_stall(&self, row: &Row, wait: Duration) -> bool {
        wait >= row.detect.silence * (row.lane_silences() - 1) + self.slack
    }
}

/// The quiet after which a part has missed a heartbeat.
pub fn overdue_after(detect: Detect, slack: Duration) -> Duration {
    detect.heartbeat * 2 + slack
}
