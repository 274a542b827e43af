//! A blade's control lane: it joins the rack, answers heartbeats, and frees copies that have left.

use crate::blade::Blade;
use crate::replica::Fault;
use crate::store::{Store, StoreError};
use fatewire_uplink::{Heard, Uplink};
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::machine::Exit;
use fatewire_wire::{Event, GroupId, Identity, Io, LinkId, Machine, Malformed, SwitchEpoch, Time, Version, decode};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The machine on a blade's control lane.
pub struct Keeper<S: Store> {
    blade: Arc<Blade<S>>,
    uplink: Uplink,
    /// Links from switches, each with the reign that it has claimed.
    links: BTreeMap<LinkId, Option<SwitchEpoch>>,
    /// Copies to free, one a turn, so that heartbeats are answered in between.
    doomed: BTreeMap<GroupId, Version>,
    exit: Option<Exit>,
}

impl<S: Store> Keeper<S> {
    /// A keeper that joins through `uplink`, under the blade's boot.
    pub fn new(blade: Arc<Blade<S>>, uplink: Uplink) -> Self {
        Self { blade, uplink, links: BTreeMap::new(), doomed: BTreeMap::new(), exit: None }
    }

    fn frame(&mut self, link: LinkId, frame: &[u8], io: &mut impl Io<StoreError>) -> Result<(), Fault> {
        let claimed = self.links.get_mut(&link).ok_or(Malformed)?;
        let Some(reign) = *claimed else {
            *claimed = Some(self.blade.claim(frame)?);
            return Ok(());
        };
        match decode(frame)? {
            ToBlade::Ping => io.say(link, &FromBlade::Pong),
            ToBlade::List => io.say(link, &FromBlade::Groups(self.blade.groups())),
            ToBlade::Drop { groups, version } => {
                self.blade.obeys(reign)?;
                self.doomed.extend(groups.into_iter().map(|group| (group, version)));
            }
            _ => return Err(Malformed.into()),
        }
        Ok(())
    }

    fn fail(&mut self, StoreError(reason): StoreError, io: &mut impl Io<StoreError>) {
        for link in self.links.keys() {
            io.say(*link, &FromBlade::Failed(reason.clone()));
        }
        self.exit = Some(Exit::Failed(reason));
    }
}

impl<S: Store> Machine for Keeper<S> {
    type Mail = StoreError;

    fn handle(&mut self, now: Time, event: Event<'_, StoreError>, io: &mut impl Io<StoreError>) {
        if self.uplink.handle(now, &event, io) {
            return;
        }
        match event {
            Event::Accepted(link, Identity::Part(_)) => drop(self.links.insert(link, None)),
            Event::Accepted(link, _) => io.close(link),
            Event::Frame(link, frame) => {
                if self.frame(link, frame, io).is_err() {
                    self.links.remove(&link);
                    io.close(link);
                }
            }
            Event::Closed { link, .. } => drop(self.links.remove(&link)),
            Event::Mail(error) => self.fail(error, io),
        }
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<StoreError>) -> Time {
        while let Some(heard) = self.uplink.poll() {
            match heard {
                Heard::Joined(me) => tracing::info!(epoch = %me.epoch, "joined"),
                Heard::Fenced => self.exit = self.exit.take().or(Some(Exit::Fenced)),
                Heard::Rejected(reason) => self.exit = Some(Exit::Failed(reason)),
                Heard::Update(_) | Heard::Outcome(..) | Heard::Lease(..) => {}
            }
        }
        if let Some((group, version)) = self.doomed.pop_first()
            && let Err(error) = self.blade.drop_copy(group, version)
        {
            self.fail(error, io);
        }
        let due = self.uplink.tick(now, io);
        if self.doomed.is_empty() { due } else { now }
    }

    fn exit(&self) -> Option<Exit> {
        self.exit.clone()
    }
}
