//! Requests that wait their turn. Ports' credits bound how many there are.
//!
//! Thousands of tasks may wait at once, for a blade that lags or for a hold. So a pipeline keeps only so many of their
//! pages. A write beyond that waits without its data, which its port still has, and is asked for again in its turn.

use crate::mail::Origin;
use fatewire_wire::page::Request;
use fatewire_wire::view::TableSizes;
use std::sync::Arc;

/// A pipeline keeps one page for so many rows of the admission table: 1 MiB by default.
const TASKS_PER_PAGE: u32 = 64;

#[derive(Debug)]
pub struct Parked {
    pub origin: Origin,
    pub request: Request,
    pub rounds: u32,
    body: Option<Vec<u8>>,
    _counted: Option<Arc<()>>,
}

impl Parked {
    /// What follows its head, unless that was not kept.
    pub fn body(&self) -> Option<&[u8]> {
        self.body.as_deref()
    }
}

/// Counts the pages that one pipeline's waiting requests keep.
pub struct BodyQuota {
    kept: Arc<()>,
    kept_max: usize,
}

impl BodyQuota {
    pub fn new(sizes: TableSizes) -> Self {
        Self { kept: Arc::default(), kept_max: (sizes.tasks / TASKS_PER_PAGE) as usize }
    }

    /// With `must_keep`, the body is kept and takes none of the room.
    pub fn park(&self, origin: Origin, request: Request, body: &[u8], must_keep: bool) -> Parked {
        let free = body.is_empty() || must_keep;
        let counted = (!free && Arc::strong_count(&self.kept) <= self.kept_max).then(|| self.kept.clone());
        let body = (free || counted.is_some()).then(|| body.to_vec());
        Parked { origin, request, rounds: 0, body, _counted: counted }
    }
}
