//! Frames that cross between two pipelines together.

use crate::Map;
use fatewire_wire::{PAGE_SIZE, PipelineId};
use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;

/// The batches that a pipeline keeps to fill again, and the most room in one of them.
const LENT_MAX: usize = 256;
const LENT_BYTES_MAX: usize = 32 * PAGE_SIZE;

/// How many of them it looks at before it makes another.
const LOOKS_MAX: usize = 8;

/// What follows a frame's head.
#[derive(Clone, Copy)]
pub enum Body<'a> {
    Own(&'a [u8]),
    /// An answer that many get. The pipeline of a hot page so copies it once, and not once for each reader.
    Common(&'a Arc<[u8]>),
}

#[derive(Debug)]
enum Stored {
    /// This many of the batch's bytes.
    Within(usize),
    Common(Arc<[u8]>),
}

#[derive(Debug)]
pub struct Batch<Head> {
    heads: Vec<(Head, Stored)>,
    bodies: Vec<u8>,
}

impl<Head: Copy> Batch<Head> {
    /// Reads the start of its heads and of its bodies. Nothing waits for the result, so many such reads overlap.
    pub fn touch(&self) {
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

/// The batches that one turn fills.
///
/// A batch is only lent, and its sender empties and refills it once the receiver has let go. A thread that frees or
/// grows what another allocated takes that one's lock in the allocator, and may lose its core while it holds it.
pub struct Batches<Head> {
    filling: Map<PipelineId, Arc<Batch<Head>>>,
    /// The oldest is first.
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

    /// Gives up what is lent, so that an idle pipeline holds nothing.
    pub fn trim(&mut self) {
        self.lent.clear();
    }
}

/// One of the oldest batches, if it has come back, or else a new one.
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
