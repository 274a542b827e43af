//! Frames that cross between two pipelines together.

use crate::Map;
use fatewire_wire::{PAGE_SIZE, PipelineId};
use std::sync::Arc;

/// The emptied batches that a pipeline keeps to fill again, and the most room in one of them.
const SPARES_MAX: usize = 64;
const SPARE_BYTES_MAX: usize = 16 * PAGE_SIZE;

/// What follows a frame's head.
#[derive(Clone, Copy)]
pub enum Body<'a> {
    Own(&'a [u8]),
    /// An answer that many get. The pipeline of a hot page so copies it once, and not once for each reader.
    Common(&'a Arc<[u8]>),
}

impl<'a> Body<'a> {
    pub fn bytes(self) -> &'a [u8] {
        match self {
            Self::Own(bytes) => bytes,
            Self::Common(bytes) => bytes,
        }
    }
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
    pub fn iter(&self) -> impl Iterator<Item = (Head, &[u8])> {
        let mut rest = self.bodies.as_slice();
        self.heads.iter().map(move |(head, body)| match body {
            Stored::Within(length) => (*head, rest.split_off(..*length).expect("pushed together")),
            Stored::Common(bytes) => (*head, &**bytes),
        })
    }
}

/// The batches that one turn fills. A pipeline refills those that it was sent, since it is slow to free memory that
/// another thread allocated.
pub struct Batches<Head> {
    filling: Map<PipelineId, Batch<Head>>,
    spares: Vec<Batch<Head>>,
}

impl<Head> Default for Batches<Head> {
    fn default() -> Self {
        Self { filling: Map::default(), spares: Vec::new() }
    }
}

impl<Head> Batches<Head> {
    pub fn push(&mut self, to: PipelineId, head: Head, body: Body<'_>) {
        let fresh = || self.spares.pop().unwrap_or(Batch { heads: Vec::new(), bodies: Vec::new() });
        let batch = self.filling.entry(to).or_insert_with(fresh);
        match body {
            Body::Own(bytes) => {
                batch.heads.push((head, Stored::Within(bytes.len())));
                batch.bodies.extend_from_slice(bytes);
            }
            Body::Common(bytes) => batch.heads.push((head, Stored::Common(bytes.clone()))),
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (PipelineId, Batch<Head>)> {
        self.filling.drain()
    }

    /// Takes a batch that has been dealt with.
    pub fn recycle(&mut self, mut batch: Batch<Head>) {
        if self.spares.len() < SPARES_MAX && batch.bodies.capacity() <= SPARE_BYTES_MAX {
            batch.heads.clear();
            batch.bodies.clear();
            self.spares.push(batch);
        }
    }

    /// Frees the spares, so that an idle pipeline holds none.
    pub fn trim(&mut self) {
        self.spares.clear();
    }
}
