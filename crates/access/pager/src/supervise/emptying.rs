//! Decides how far a program's local memory is evicted before it moves.
//!
//! A page adds about twice as much to the pause in CRIU's image as in an eviction. So the little that a serving program needs
//! is evicted too, once it is held.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_paging::Pager;

/// Local memory must fall by this much to count as falling.
const PROGRESS_BYTES: u64 = 128 << 10;

pub struct Aim {
    /// The paged memory that may stay local.
    bytes: u64,
    /// Emptying lasts at least this long, unless the aim is reached, since an evictor may have to start.
    least: Duration,
    /// It then ends once local memory has not fallen for this long.
    stalemate: Duration,
}

pub const WHILE_SERVING: Aim =
    Aim { bytes: 4 << 20, least: Duration::from_millis(300), stalemate: Duration::from_millis(100) };
pub const WHILE_HELD: Aim =
    Aim { bytes: 256 << 10, least: Duration::from_millis(20), stalemate: Duration::from_millis(10) };

pub struct Emptying {
    aim: &'static Aim,
    /// The least local memory so far, and when that counts as final.
    least: u64,
    due: Instant,
}

impl Emptying {
    pub fn begin(pager: &Arc<Pager>, aim: &'static Aim) -> Self {
        pager.empty_to(Some(aim.bytes));
        Self { aim, least: u64::MAX, due: Instant::now() + aim.least }
    }

    /// Returns `None` once it has ended.
    pub fn go_on(self, local_bytes: u64) -> Option<Self> {
        let (Self { aim, least, due }, now) = (self, Instant::now());
        match local_bytes {
            bytes if bytes <= aim.bytes + PROGRESS_BYTES => None,
            bytes if bytes + PROGRESS_BYTES <= least => {
                Some(Self { aim, least: bytes, due: due.max(now + aim.stalemate) })
            }
            _ => (now < due).then_some(Self { aim, least, due }),
        }
    }
}
