//! Serves the [windows](crate::window) of a lane's links.

use super::Server;
use crate::Mail;
use crate::blade::{ReplicaSlot, lock};
use crate::replica::Fault;
use crate::store::Store;
use crate::window::{Inbox, SharedInbox};
use fatewire_wire::blade::FromBlade;
use fatewire_wire::{GroupId, Io, LinkId, Time};
use zerocopy::IntoBytes;

pub struct LinkWindow<P> {
    pub inbox: SharedInbox<P>,
    /// The link's frames that have been handled, counting from the one that asked for the window.
    handled: u64,
}

impl<S: Store> Server<S> {
    pub(super) fn open_window(&mut self, link: LinkId, io: &mut impl Io<Mail>) -> Result<(), Fault> {
        self.close_window(link, io)?;
        if let Some(window) = self.blade.window() {
            io.send(link, window.offer().as_bytes(), &[]);
            self.windows.insert(link, LinkWindow { inbox: Inbox::new(window), handled: 0 });
        }
        Ok(())
    }

    pub(super) fn close_window(&mut self, link: LinkId, io: &mut impl Io<Mail>) -> Result<(), Fault> {
        let Some(LinkWindow { inbox, .. }) = self.windows.remove(&link) else { return Ok(()) };
        let end = lock(&inbox).recall();
        self.apply_posted(link, &inbox, end, io)
    }

    /// Forgets a link that has closed, and keeps the writes that its pipeline counts as applied.
    pub(super) fn forget_link(&mut self, link: LinkId, io: &mut impl Io<Mail>) {
        self.links.remove(&link);
        self.targets.forget(link);
        if let Err(Fault::Store(error)) = self.close_window(link, io) {
            self.fail(error, io);
        }
    }

    /// Applies the writes that were posted before the link's next frame was sent.
    #[inline]
    pub(super) fn collect(&mut self, link: LinkId, io: &mut impl Io<Mail>) -> Result<(), Fault> {
        let Some(LinkWindow { inbox, handled }) = self.windows.get(&link) else { return Ok(()) };
        let end = lock(inbox).end_of(|write| write.after <= *handled);
        self.apply_posted(link, &inbox.clone(), end, io)
    }

    /// Settles every write before `end`, even after a fault.
    fn apply_posted(
        &mut self,
        link: LinkId,
        inbox: &SharedInbox<S::Pages>,
        end: u64,
        io: &mut impl Io<Mail>,
    ) -> Result<(), Fault> {
        let (mut outcome, lacks_room) = (Ok(()), !self.supply.takes_copies);
        let next_group = || lock(inbox).next_group(end);
        while let Some(group) = next_group() {
            self.room_due = Time::default();
            let (mut is_awaited, mut has_replica) = (false, false);
            let visit = self.with(link, group, |copy| {
                has_replica = true;
                let mut inbox = lock(inbox);
                while let Some(write) = inbox.pop(group, end) {
                    is_awaited |= !write.is_acknowledged;
                    if lacks_room && copy.is_built_further_by([write.apply.page.get()].into_iter(), true) {
                        inbox.window.settle(&write, None);
                        return Err(Fault::Full(group));
                    }
                    inbox.apply(&write, copy)?;
                }
                Ok(())
            });
            match visit {
                Ok(Some(visit)) if has_replica => {
                    visit.applied |= is_awaited;
                    continue;
                }
                Ok(_) => {}
                Err(Fault::Full(_)) => io.say(link, &FromBlade::Full(group)),
                Err(fault) => outcome = outcome.and(Err(fault)),
            }
            let mut inbox = lock(inbox);
            while let Some(write) = inbox.pop(group, end) {
                inbox.window.settle(&write, None);
            }
        }
        outcome
    }

    /// Tells the link's window that a frame has been handled. If that was a request for a group, the next can take the window.
    #[inline]
    pub(super) fn count_frame(&mut self, link: LinkId, group: Option<GroupId>, io: &mut impl Io<Mail>) {
        let Some(LinkWindow { inbox, handled }) = self.windows.get_mut(&link) else { return };
        if let Some(group) = group
            && let Some(visit) = self.visits.get(&(link, group))
            && let ReplicaSlot { replica: Some(replica), owner, exposure, .. } = &mut *lock(&visit.slot)
            && *owner == Some((self.pipeline, link))
            && let Some(exposed) = exposure.renew(inbox, group, replica)
        {
            io.send(link, exposed.as_bytes(), &[]);
        }
        *handled += 1;
        lock(inbox).window.report(*handled);
    }
}
