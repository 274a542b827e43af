//! Turns a write to part of a volume's page into a write of the whole page (read-modify-write).
//!
//! A disk may find the page corrupt. It could then neither apply the write nor keep the checksum by which a good image
//! on an absent disk is recognised. So the write waits in the backlog until some member has supplied the page, which is
//! its *base*. If none can, the write is refused before it has any effect.

use super::Group;
use super::sequence::no_good_copy;
use crate::Map;
use crate::mail::Mail;
use crate::pipeline::Turn;
use crate::pipeline::scheduler::Direction;
use fatewire_wire::page::{Op, Request};
use fatewire_wire::{Io, PAGE_SIZE, Page, PortId};
use std::collections::BTreeSet;
use std::ops::Range;

enum State {
    Wanted,
    /// What the page holds after the last write that has been sequenced.
    Image(Box<Page>),
    Corrupt,
}

struct Base {
    /// The page's number in the region, as requests give it.
    address: u64,
    state: State,
}

/// The bases of the writes in a group's backlog.
#[derive(Default)]
pub struct Bases(Map<u32, Base>);

impl Bases {
    /// Notes that `page` holds `body` from now on. An empty one stands for a hole.
    pub fn set(&mut self, page: u32, body: &[u8]) {
        if let Some(base) = self.0.get_mut(&page) {
            base.state = State::Image(Box::new(body.try_into().unwrap_or([0; PAGE_SIZE])));
        }
    }

    pub fn set_corrupt(&mut self, page: u32) {
        if let Some(base) = self.0.get_mut(&page) {
            base.state = State::Corrupt;
        }
    }

    pub fn discard(&mut self, pages: &Range<u32>) {
        for (_, base) in self.0.iter_mut().filter(|(page, _)| pages.contains(page)) {
            base.state = State::Image(Box::new([0; PAGE_SIZE]));
        }
    }
}

impl Group {
    /// Whether the request is a write to part of a volume's page.
    pub fn needs_base(&self, request: &Request, body: &[u8]) -> bool {
        self.durable() && request.op == Op::Write && body.len() < PAGE_SIZE
    }

    /// Whether a write that [needs a base](Self::needs_base) can start. If not, this fetches the base.
    pub fn has_base(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, port: PortId, request: &Request, page: u32) -> bool {
        if self.retry_table.has(port, request.slot.get(), request.serial.get()) {
            return true;
        }
        let base =
            self.stream.bases.0.entry(page).or_insert(Base { address: request.page.get(), state: State::Wanted });
        let is_known = !matches!(base.state, State::Wanted);
        if !is_known {
            self.prefetch(turn, page);
        }
        is_known
    }

    /// The whole page as the write leaves it, or the reason why the write is refused.
    pub(super) fn merge(&mut self, request: &Request, page: u32, body: &[u8]) -> Result<Page, String> {
        let image = match &self.stream.bases.0[&page].state {
            State::Image(base) => {
                let mut image = **base;
                image[request.arg.get() as usize..][..body.len()].copy_from_slice(body);
                Ok(image)
            }
            State::Wanted | State::Corrupt => Err(no_good_copy(self.id, page)),
        };
        if self.backlog.queue(Direction::Write).requests.iter().all(|it| it.request.page != request.page) {
            self.stream.bases.0.remove(&page);
        }
        image
    }

    /// Drops the bases of writes that have left the backlog without starting.
    pub(super) fn sweep_bases(&mut self) {
        let bases = &mut self.stream.bases.0;
        if !bases.is_empty() {
            let waiting = &self.backlog.queue(Direction::Write).requests;
            let wanted: BTreeSet<_> = waiting.iter().map(|it| it.request.page.get()).collect();
            bases.retain(|_, base| wanted.contains(&base.address));
        }
        bases.shrink_to_fit();
    }
}
