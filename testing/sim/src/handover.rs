//! Replaces a simulated processor blade's state machine by one that takes over from it, as at an upgrade.

use crate::client::SimulatedHost;
use crate::parts::PartIndex;
use crate::{Fault, RACK, Rig};
use fatewire_processor::{Processor, Suspended};
use fatewire_wire::stored;
use std::collections::BTreeMap;

impl Rig {
    /// Waits until the processor can be handed over, and then does that through the stored format. The successor is
    /// paused, as if its program were still loading, until the returned fault is lifted.
    #[track_caller]
    pub fn hand_over(&mut self, index: PartIndex) -> Fault {
        let (site, shared) = (self.parts[index].site, self.parts[index].processor.clone().expect("it is a processor"));
        let clock = self.world.clock(site);
        let since = clock.read(self.now());
        shared.borrow_mut().announce_handover(since, true);
        self.require("a quiet moment", |rig| {
            let processor = shared.borrow();
            processor.has_lease_since(clock.read(rig.now()), since) && processor.obstacle().is_none()
        });

        let mut memories = BTreeMap::new();
        let Ok(suspended) = shared.borrow().suspend(|words| {
            let number = u32::try_from(memories.len()).expect("a scenario has few tasks");
            memories.insert(number, words.clone());
            Ok::<_, std::convert::Infallible>(number)
        });
        let suspended: Suspended = stored::decode(&stored::encode(&suspended)).expect("it was just encoded");
        let host =
            SimulatedHost { world_handle: self.world.world_handle(), control_pages: BTreeMap::new(), watermarks: None };
        let mut next = Processor::new(RACK, self.controllers(), self.shape.timing, suspended.join().clone(), host);
        next.resume(suspended, &memories).expect("all its memory is there");
        *shared.borrow_mut() = next;

        let pause = Fault::Pause(index);
        self.inject(&pause);
        for other in self.parts.iter().map(|part| part.site).filter(|other| *other != site) {
            self.world.reset_links(site, other, |lane, _| lane == fatewire_wire::Lane::Control, 1.0);
        }
        pause
    }
}
