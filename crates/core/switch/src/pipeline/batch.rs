//! Batches of requests or replies that one pipeline forwards to another, and the pool that reuses their memory.

use crate::Map;
use fatewire_wire::{PAGE_SIZE, PipelineId};
use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;

/// The most batches that a pipeline keeps for reuse, and the largest body capacity of a batch that it keeps.
const LENT_MAX: usize = 256;
const LENT_BYTES_MAX: usize = 32 * PAGE_SIZE;

/// How many lent batches a pipeline checks for a free one before it allocates a new batch.
const LOOKS_MAX: usize = 8;

/// The bytes that follow a frame's header.
#[derive(Clone, Copy)]
pub enum Body<'a> {
    Own(&'a [u8]),
    /// A page that goes to many readers. Sharing it lets the pipeline of a hot page copy it once, and not once for each
    /// reader.
    Common(&'a Arc<[u8]>),
}

#[derive(Debug)]
enum Stored {
    /// The body is the next so many bytes of `Batch::bodies`.
    Within(usize),
    Common(Arc<[u8]>),
}

#[derive(Debug)]
pub struct Batch<Head> {
    heads: Vec<(Head, Stored)>,
    bodies: Vec<u8>,
}

impl<Head: Copy> Batch<Head> {
    /// Pulls the first header and the first body byte into the cache. Nothing depends on the loads, so the cache misses
    /// of many batches overlap.
    pub fn prefetch(&self) {
        black_box((self.heads.first().map(|(head, _)| *head), self.bodies.first().copied()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Head, &[u8])> {
        let mut rest = self.bodies.as_slice();
        self.heads.iter().map(move |(head, body)| match body {
            Stored::Within(length) => (*head, rest.split_off(..*length).expect("pushed together")),
            Stored::Common(bytes) => (*head, &**bytes),
        })
    }
}

/// The batches that a pipeline is filling, one for each destination, and those that it has sent.
///
/// A batch is lent, not given: the sender keeps a reference, and reuses the batch once the receiver has dropped its
/// own. If the receiver freed the memory, it would take the lock of the sender's allocator arena, and could be
/// preempted while it held that lock.
pub struct Batches<Head> {
    filling: Map<PipelineId, Arc<Batch<Head>>>,
    /// The batches that have been sent and are kept for reuse, oldest first.
    lent: VecDeque<Arc<Batch<Head>>>,
}

impl<Head> Default for Batches<Head> {
    fn default() -> Self {
        Self { filling: Map::default(), lent: VecDeque::new() }
    }
}

impl<Head> Batches<Head> {
    pub fn push(&mut self, to: PipelineId, head: Head, body: Body<'_>) {
        let batch = self.filling.entry(to).or_insert_with(|| empty(&mut self.lent));
        let batch = Arc::get_mut(batch).expect("it is not lent yet");
        match body {
            Body::Own(bytes) => {
                batch.heads.push((head, Stored::Within(bytes.len())));
                batch.bodies.extend_from_slice(bytes);
            }
            Body::Common(bytes) => batch.heads.push((head, Stored::Common(bytes.clone()))),
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (PipelineId, Arc<Batch<Head>>)> {
        self.filling.drain().inspect(|(_, batch)| {
            if self.lent.len() < LENT_MAX && batch.bodies.capacity() <= LENT_BYTES_MAX {
                self.lent.push_back(batch.clone());
            }
        })
    }

    /// Drops the batches that were kept for reuse, so that an idle pipeline holds no memory for them.
    pub fn trim(&mut self) {
        self.lent.clear();
    }
}

/// Returns an empty batch. It reuses one of the oldest in `lent` if its receiver has dropped it, and otherwise
/// allocates.
fn empty<Head>(lent: &mut VecDeque<Arc<Batch<Head>>>) -> Arc<Batch<Head>> {
    for _ in 0..lent.len().min(LOOKS_MAX) {
        if let Some(batch) = Arc::get_mut(&mut lent[0]) {
            batch.heads.clear();
            batch.bodies.clear();
            return lent.pop_front().expect("it was just emptied");
        }
        lent.rotate_left(1);
    }
    Arc::new(Batch { heads: Vec::new(), bodies: Vec::new() })
}
