//! The checks on a request that only read the tables: its expiry, the switch's lease, the task's admission, holds, the region's
//! state, and the translation of the page to an extent.

use crate::tables::{Access, MappingEntry};
use crate::{Map, Tables};
use fatewire_wire::page::{Op, Request, Status};
use fatewire_wire::view::{Extent, RegionState};
use fatewire_wire::{Generation, MapId, TaskId, Time};
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

pub const HELD: &str = "the switch holds this task or region until the controller has decided on a death; \
    which part is at fault is not known here, and `fatewire status` names it";
const UNLEASED: &str = "the switch has a lease from neither its standby nor a controller majority; \
    it is not known whether they, it or the network is at fault";
const UNKNOWN: &str = "the switch has yet to hear of this mapping from the controller; \
    it is not known whether either or the network is at fault";
const UNGROWN: &str = "the page lies past the end of the region, as far as the switch has heard from the controller; \
    it is not known whether either or the network is at fault";

/// The reason why [`Stages::route`] did not let a request through.
pub enum Stop {
    Wait(&'static str),
    /// The request names a mapping or a page that the switch does not know. The row may be on its way from the
    /// controller, or a hostile port may have invented it.
    UnknownRow(&'static str),
    Refuse(Status, String),
    /// The request was first sent before the region was reset, and the region's retry records from that time are gone.
    /// The value is the region's current generation.
    Outdated(Generation),
    /// The port may have given the request up, and told its caller so. The value is the region's generation, if the
    /// request began in an earlier one, and otherwise zero.
    Expired(Generation),
    /// Only this many of the request's pages lie in its extent.
    TooLong(u32),
}

fn fenced() -> Stop {
    Stop::Refuse(Status::Fenced, "the task has failed or ended, and is fenced".into())
}

fn unmapped(tables: &Tables, task: TaskId, mapping: MapId) -> Stop {
    match tables.index().tasks.get(&task).map(|key| tables.access(*key)) {
        Some(Access::Admitted | Access::Held) => {
            Stop::Refuse(Status::Invalid, format!("the task has no mapping {mapping}"))
        }
        Some(Access::Fenced) | None => fenced(),
    }
}

pub struct Stages {
    tables: Arc<Tables>,
    /// A cache of the mappings that this pipeline has used, so that a request usually takes no lock.
    mappings: Map<MapId, Arc<MappingEntry>>,
}

impl Stages {
    pub fn new(tables: Arc<Tables>) -> Self {
        Self { tables, mappings: Map::default() }
    }

    /// Checks a request from `task`, and returns its mapping, the extent that contains its page, and the generation of
    /// the region to which that extent belongs.
    pub fn route(
        &mut self,
        now: Time,
        task: TaskId,
        request: &Request,
    ) -> Result<(&MappingEntry, Extent, Generation), Stop> {
        let (tables, id) = (&*self.tables, MapId(request.mapping.get()));
        if now.0 >= request.expiry.get() {
            return Err(Stop::Expired(Generation(0)));
        }
        if !tables.leased(now) {
            return Err(Stop::Wait(UNLEASED));
        }
        let mapping = match self.mappings.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(vacant) => {
                let index = tables.index();
                let (found, complete_through) = (index.mappings.get(&id).cloned(), index.complete_through);
                drop(index);
                match found {
                    Some(mapping) => vacant.insert(mapping),
                    None if id.0 > complete_through => return Err(Stop::UnknownRow(UNKNOWN)),
                    None => return Err(unmapped(tables, task, id)),
                }
            }
        };
        if mapping.task.id != task || mapping.gone.load(SeqCst) {
            return Err(unmapped(tables, task, id));
        }
        // The hold must be checked before the region's row is read. The supervisor updates the row before it lifts the
        // hold, so a request that sees no hold also sees whether the region broke.
        if tables.holds(mapping) {
            return Err(if tables.access(mapping.task) == Access::Fenced { fenced() } else { Stop::Wait(HELD) });
        }
        let region = mapping.region.row.load();
        if let RegionState::Tainted(cause) | RegionState::Lost(cause) = &region.state {
            return Err(Stop::Refuse(Status::Broken, cause.clone()));
        }
        if region.is_read_only && request.writes() {
            return Err(Stop::Refuse(Status::Invalid, "a snapshot cannot be written".into()));
        }
        let (page, pages) = (request.page.get(), request.pages());
        let flushes_past =
            |extent| request.op == Op::Flush && request.arg.get() > 0 && region.extents.last() != Some(extent);
        match Extent::find(&region.extents, page) {
            // Ids are allocated in rising order, so a group is newer than the mapping only after a reset, or after a
            // private region has grown.
            Some(extent) if extent.group.0 > id.0 && request.predates(region.generation) => {
                Err(Stop::Outdated(region.generation))
            }
            // The region was untainted since. Another sending of this write may have been refused meanwhile.
            Some(_) if request.writes() && request.generation.get() < region.generation.0 => {
                Err(Stop::Expired(region.generation))
            }
            Some(extent) if u64::from(pages) <= extent.end() - page && !flushes_past(extent) => {
                Ok((mapping, *extent, region.generation))
            }
            Some(extent) => Err(Stop::TooLong(u32::try_from(extent.end() - page).expect("they lie in one extent"))),
            // A correct port checks its bounds, so the region must have grown, and the new extent has not reached this
            // switch yet.
            None => Err(Stop::UnknownRow(UNGROWN)),
        }
    }

    pub fn trim(&mut self) {
        self.mappings.retain(|_, mapping| !mapping.gone.load(SeqCst));
    }
}
