//! The test fixture: one pipeline, whose tables, ports and blades the test controls.

use crate::mail::{Assignment, Holder, KnownBlade, Mail, Message};
use crate::tables::{MappingEntry, RegionEntry, Slot, TaskKey};
use crate::{Pipeline, Tables};
use arc_swap::ArcSwap;
use fatewire_wire::blade::{FromBlade, Inbound, ToBlade};
use fatewire_wire::lineage::{Form, Pedigree, Term};
use fatewire_wire::page::{Op, Reply, Request, Status};
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::view::{Extent, GroupRow, RegionRow, RegionState, TableSizes};
use fatewire_wire::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use zerocopy::IntoBytes;

/// The number of pages in every extent.
pub const PAGES: u32 = 1 << 17;

/// The term in which every group starts, with only its empty first record.
pub const TERM: u64 = u64::MAX;

/// Ports' links are numbered from here, and blades' links from one.
const FIRST_PORT_LINK: u64 = 1 << 32;

/// An [`Io`] that records what the pipeline sends. Frames to blades count as unread until [`Rig::take_frames`].
#[derive(Default)]
pub struct RecordingIo {
    dialled: u64,
    pub crosses_hosts: bool,
    /// The open link to each blade.
    pub links: BTreeMap<u16, LinkId>,
    pub to_blades: Vec<(LinkId, Vec<u8>)>,
    pub unread_bytes: BTreeMap<LinkId, usize>,
    pub replies: Vec<(Status, String)>,
    /// The port and slot of each request that got `Retry`. Ports are numbered in the order of their first use.
    pub retries: Vec<(u16, u16)>,
    pub messages: Vec<Message>,
}

impl Io<Mail> for RecordingIo {
    fn dial(&mut self, to: &Endpoint) -> LinkId {
        self.dialled += 1;
        self.links.insert(to.address.port(), LinkId(self.dialled));
        LinkId(self.dialled)
    }

    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        if link.0 < FIRST_PORT_LINK {
            *self.unread_bytes.entry(link).or_default() += head.len() + body.len();
            self.to_blades.push((link, head.to_vec()));
        } else if let Ok((reply, _)) = Reply::parse(head) {
            if reply.status == Status::Retry {
                self.retries.push(((link.0 - FIRST_PORT_LINK).try_into().unwrap(), reply.slot.get()));
            }
            self.replies.push((reply.status, String::from_utf8_lossy(body).into()));
        }
    }

    fn crosses_hosts(&self, _: LinkId) -> bool {
        self.crosses_hosts
    }

    fn close(&mut self, link: LinkId) {
        self.links.retain(|_, open| *open != link);
    }

    fn post(&mut self, _: Lane, Mail(message): Mail) {
        self.messages.push(message);
    }
}

pub struct Rig {
    pub now: Time,
    pub tables: Arc<Tables>,
    pub pipeline: Pipeline,
    pub io: RecordingIo,
    ports: BTreeMap<PortId, LinkId>,
    serial: u64,
}

pub fn holder(blade: u16) -> Holder {
    let (name, address) = (format!("blade{blade}"), ([127, 0, 0, 1], blade).into());
    let endpoint = Endpoint { name, address, lane: Lane::Data(PipelineId(0)) };
    Holder {
        incarnation: Incarnation { part: PartId(blade), epoch: Epoch(1) },
        boot: Boot(1),
        endpoint,
        is_on_disk: false,
    }
}

/// Returns the assignment for a group of `region`, with a replica on each of `blades`. Each region has its own tenant.
pub fn assignment(region: u16, durable: bool, blades: &[u16]) -> Assignment {
    let members: Vec<_> = blades.iter().copied().map(holder).collect();
    let row = GroupRow {
        keeps_marks: false,
        expendable: None,
        region: RegionId(region.into()),
        tenant: TenantId(region.into()),
        pages: PAGES,
        pipeline: PipelineId(0),
        epoch: Epoch(1),
        replicas: 2,
        members: members.iter().map(|holder| holder.incarnation).collect(),
        rebuild_target: None,
        former: Vec::new(),
        floor: durable.then_some(Position { term: TERM, seq: 0 }),
        rebuild_rate: 1 << 30,
        inherited: false,
        fork: None,
        sides: None,
        chosen: None,
        choice_step: None,
        aside: Vec::new(),
    };
    let known = |it: &Holder| KnownBlade {
        part: it.incarnation.part,
        name: it.endpoint.name.clone(),
        holder: Some(it.clone()),
    };
    let (version, inherited) = (Version(1), MapId(0));
    Assignment {
        is_held: false,
        row,
        version,
        switch: Boot(1),
        blades: members.iter().map(known).collect(),
        members,
        rebuild_target: None,
        inherited,
        wants_writers: false,
        has_siblings: false,
        is_read_only: false,
        served: None,
    }
}

/// The pedigree of a copy whose group has been on these blades up to `seq`.
pub fn pedigree(blades: &[String], seq: u64) -> Pedigree {
    let lineage = vec![Term { members: blades.to_vec(), ..Term::numbered(TERM) }];
    Pedigree { lineage, position: Position { term: TERM, seq }, form: Form::Whole }
}

/// The id of one of a region's extents.
pub fn group(region: u16, extent: u32) -> GroupId {
    GroupId(u64::from(region) << 16 | u64::from(extent))
}

pub fn mapping(task: u16) -> MapId {
    MapId(1 << 32 | u64::from(task))
}

impl Rig {
    pub fn new() -> Self {
        let tables = Tables::new(TableSizes { tasks: 1024, ..TableSizes::default() });
        tables.begin_switch_epoch(SwitchEpoch(1));
        tables.set_lease(Time::NEVER);
        let pipeline = Pipeline::new(RackId(0), PipelineId(0), tables.clone());
        Self { now: Time(1), tables, pipeline, io: RecordingIo::default(), ports: BTreeMap::new(), serial: 0 }
    }

    /// Admits `task`, with one mapping of `region`, which has the given number of extents.
    pub fn admit(&mut self, task: u16, region: u16, extents: u32) {
        let extent = |nth: u32| {
            let first = u64::from(nth) * u64::from(PAGES);
            Extent { first, pages: PAGES, group: group(region, nth), pipeline: PipelineId(0) }
        };
        let extents = (0..extents).map(extent).collect();
        let row = ArcSwap::from_pointee(RegionRow {
            state: RegionState::Sound,
            generation: Generation(0),
            is_read_only: false,
            extents,
        });
        let region = Arc::new(RegionEntry { slot: Slot(region.into()), row });
        let key = TaskKey { id: TaskId(task.into()), slot: Slot(task.into()) };
        self.tables.admitted[key.slot.0].store(key.id.0, SeqCst);
        let mut index = self.tables.index_mut();
        index.tasks.insert(key.id, key);
        index.mappings.insert(mapping(task), Arc::new(MappingEntry::new(key, region, false)));
        index.complete_through = u64::MAX;
    }

    pub fn end(&mut self, task: u16) {
        let mut index = self.tables.index_mut();
        index.tasks.remove(&TaskId(task.into()));
        index.mappings.remove(&mapping(task));
        self.tables.changed();
    }

    /// Assigns the pipeline the given number of empty extents of a region, and opens their groups.
    pub fn serve(&mut self, extents: u32, assignment: &Assignment) {
        let region = assignment.row.region.0.try_into().unwrap();
        self.mail(Message::Assign((0..extents).map(|nth| (group(region, nth), assignment.clone())).collect()));
        self.open_copies(assignment);
    }

    /// Answers every `Open` that has been sent, with a copy that has had no write.
    pub fn open_copies(&mut self, assignment: &Assignment) {
        let names: Vec<_> = assignment.members.iter().map(|it| it.endpoint.name.clone()).collect();
        for (link, frame) in self.take_frames() {
            if let Ok(Inbound::Control(ToBlade::Open { call, .. })) = Inbound::parse(&frame) {
                let (pedigree, retry_table) = (pedigree(&names, 1), RetryTable::default());
                self.hear(
                    link,
                    &encode(&FromBlade::Opened { call, pedigree, retry_table, clean_shutdowns: Vec::new() }),
                );
            }
        }
    }

    /// Takes the headers of the frames that the pipeline has sent to blades since the last call.
    pub fn take_frames(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        self.io.unread_bytes.clear();
        std::mem::take(&mut self.io.to_blades)
    }

    pub fn mail(&mut self, message: Message) {
        self.pipeline.handle(self.now, Event::Mail(Mail(message)), &mut self.io);
    }

    pub fn hear(&mut self, link: LinkId, frame: &[u8]) {
        self.pipeline.handle(self.now, Event::Frame(link, frame), &mut self.io);
    }

    pub fn pass(&mut self, millis: u64) {
        self.now = self.now + Duration::from_millis(millis);
        self.pipeline.tick(self.now, &mut self.io);
    }

    /// Sends a request from the given task, port index and slot. A write carries a whole page.
    pub fn request(&mut self, (task, index, slot): (u16, u16, u16), op: Op, extent: u32, page: u32) {
        let (port, fresh) = (PortId { task: TaskId(task.into()), index }, FIRST_PORT_LINK + self.ports.len() as u64);
        let link = *self.ports.entry(port).or_insert_with(|| {
            let accepted = Event::Accepted(LinkId(fresh), Identity::Port(RackId(0), port));
            self.pipeline.handle(self.now, accepted, &mut self.io);
            LinkId(fresh)
        });
        self.serial += 1;
        let request = Request {
            op,
            slot: slot.into(),
            serial: self.serial.into(),
            generation: 0.into(),
            mapping: mapping(task).0.into(),
            page: (u64::from(extent) * u64::from(PAGES) + u64::from(page)).into(),
            arg: u32::from(matches!(op, Op::Probe | Op::Discard)).into(),
            expiry: u64::MAX.into(),
        };
        let body: &[u8] = if op == Op::Write { &[1; PAGE_SIZE] } else { &[] };
        self.hear(link, &[request.as_bytes(), body].concat());
    }

    /// Returns the number of replies with `status`.
    pub fn count(&self, status: Status) -> usize {
        self.io.replies.iter().filter(|(it, _)| *it == status).count()
    }
}
