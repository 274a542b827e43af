//! Sends a rebuild's chunks to another blade, and takes those that others send, as the switch orders.
//!
//! The source dials the target's lane for the same pipeline, and claims no switch's epoch there. The target answers only the switch.

use super::Server;
use crate::Mail;
use crate::blade::lock;
use crate::replica::{Fault, Replica};
use crate::store::Store;
use fatewire_wire::blade::{Attempt, Call, FromBlade, Patch, Receipt, ToBlade};
use fatewire_wire::lineage::Form;
use fatewire_wire::timeouts::PUSH_LINK_KEPT;
use fatewire_wire::{Endpoint, Io, LinkId, Time};
use std::ops::Range;

struct Target {
    endpoint: Endpoint,
    link: LinkId,
    /// When the link is closed. It is `None` after a push, until the turn ends.
    kept_until: Option<Time>,
}

/// The links that a lane has dialled to other blades.
#[derive(Default)]
pub struct Targets(Vec<Target>);

impl Targets {
    fn link(&mut self, endpoint: Endpoint, io: &mut impl Io<Mail>) -> LinkId {
        let target = match self.0.iter().position(|it| it.endpoint == endpoint) {
            Some(at) => &mut self.0[at],
            None => self.0.push_mut(Target { link: io.dial(&endpoint), endpoint, kept_until: None }),
        };
        target.kept_until = None;
        target.link
    }

    pub fn forget(&mut self, link: LinkId) {
        self.0.retain(|it| it.link != link);
    }

    /// Closes the idle links, and returns when the next will be idle.
    #[inline]
    pub fn close_idle(&mut self, now: Time, io: &mut impl Io<Mail>) -> Time {
        let is_idle = |it: &mut Target| *it.kept_until.get_or_insert(now + PUSH_LINK_KEPT) <= now;
        self.0.extract_if(.., is_idle).for_each(|it| io.close(it.link));
        self.0.iter().filter_map(|it| it.kept_until).min().unwrap_or(Time::NEVER)
    }
}

impl<S: Store> Server<S> {
    pub(super) fn push(
        &mut self,
        link: LinkId,
        (call, attempt): (Call, Attempt),
        range: Range<u32>,
        to: Endpoint,
        io: &mut impl Io<Mail>,
    ) -> Result<(), Fault> {
        let target = self.targets.link(to, io);
        let work = |copy: &mut Replica<S::Pages>| {
            let (export, next) = copy.export(range.clone(), &[])?;
            let (whole, end, next_end) = (export.patch(), next.start, next.end);
            let patch = Patch { data: &[], ..whole };
            io.say_with(target, &ToBlade::Deliver { call, attempt, range, end, next_end, patch }, whole.data);
            Ok(())
        };
        self.with(link, call.group, work).map(drop)
    }

    /// Imports a chunk from another blade, unless its attempt is over.
    pub(super) fn take_delivery(
        &mut self,
        (call, attempt): (Call, Attempt),
        (range, next): (Range<u32>, Range<u32>),
        mut patch: Patch<'_>,
        io: &mut impl Io<Mail>,
    ) -> Result<(), Fault> {
        let owner = self.blade.slot(call.group).and_then(|slot| lock(&slot).owner);
        let Some((_, switch)) = owner.filter(|(pipeline, _)| *pipeline == self.pipeline) else { return Ok(()) };
        // Another member may still be able to read these.
        let unread = patch.corrupt.drain(..).map(|it| it.page).collect();
        let (space, mut is_taken) = (self.space_for(call.group), false);
        let work = |copy: &mut Replica<S::Pages>| {
            is_taken = copy.form() == Form::Partial && copy.enlistment.is_in(attempt);
            if is_taken { space.admit(copy, &patch).and_then(|()| copy.import(&patch)) } else { Ok(()) }
        };
        match self.with(switch, call.group, work).map(drop) {
            Ok(()) if is_taken => {
                let pages = patch.pages.len().try_into().unwrap_or(u32::MAX);
                let receipt = Receipt { range, end: next.start, next_end: next.end, pages, unread };
                io.say(switch, &FromBlade::Delivered { call, receipt });
                self.room_due = Time::default();
            }
            Err(Fault::Full(group)) => io.say(switch, &FromBlade::Full(group)),
            outcome => return outcome,
        }
        Ok(())
    }
}
