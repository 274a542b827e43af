//! Decides how far a program's local memory is evicted before it moves.
//!
//! A page adds about twice as much to the pause in CRIU's image as in an eviction. So the little that a serving program needs
//! is evicted too, once it is held.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_paging::Pager;

/// Local memory must fall by this much to count as falling.
const PROGRESS_BYTES: u64 = 128 << 10;

/// About what a MiB that stays local adds to the pause. Emptying waits as long as giving up would cost.
const PAUSE_PER_MIB: Duration = Duration::from_millis(20);

pub struct Aim {
    /// The paged memory that may stay local.
    bytes: u64,
    /// Emptying lasts at least this long, unless the aim is reached, since an evictor may have to start.
    least: Duration,
    /// It then ends once local memory has not fallen for this long.
    stalemate: Duration,
    /// The most that it waits beyond that, for the rack or because much is left. What stays local is copied twice, beyond the cap.
    patience: Duration,
    /// It ends after this long in any case.
    most: Duration,
}

pub const WHILE_SERVING: Aim = Aim {
    bytes: 4 << 20,
    least: Duration::from_millis(300),
    stalemate: Duration::from_millis(100),
    patience: Duration::from_secs(30),
    most: Duration::MAX,
};
pub const WHILE_HELD: Aim = Aim {
    bytes: 256 << 10,
    least: Duration::from_millis(20),
    stalemate: Duration::from_millis(10),
    patience: Duration::from_secs(1),
    most: Duration::from_millis(2500),
};

pub struct Emptying {
    aim: &'static Aim,
    /// The least local memory so far, and when that counts as final.
    least: u64,
    due: Instant,
    began: Instant,
}

impl Emptying {
    pub fn begin(pager: &Arc<Pager>, aim: &'static Aim) -> Self {
        pager.empty_to(Some(aim.bytes));
        let began = Instant::now();
        Self { aim, least: u64::MAX, due: began + aim.least, began }
    }

    /// Returns `None` once it has ended.
    pub fn go_on(self, pager: &Pager, local_bytes: u64) -> Option<Self> {
        let (&Self { aim, least, due, began }, now) = (&self, Instant::now());
        let at_stake = PAUSE_PER_MIB.saturating_mul(u32::try_from(local_bytes >> 20).unwrap_or(u32::MAX));
        let later = (began + aim.least).max(now + aim.stalemate + at_stake.min(aim.patience));
        match local_bytes {
            bytes if bytes <= aim.bytes + PROGRESS_BYTES => None,
            _ if now - began > aim.most => None,
            bytes if bytes + PROGRESS_BYTES <= least => Some(Self { least: bytes, due: later, ..self }),
            _ if now < began + aim.patience && pager.has_late_writes() => Some(Self { due: later, ..self }),
            _ if now < due => Some(self),
            _ => None,
        }
    }
}
