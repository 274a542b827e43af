//! A simulated greedy tenant. It floods a processor blade with questions, and with requests to admit tasks that it
//! abandons at once.

use crate::Rig;
use crate::client::{Order, client_of};
use crate::parts::PartIndex;
use crate::world::{Launch, ProcessId, Shared, WorldHandle, share};
use fatewire_processor::HostEvent;
use fatewire_wire::command::{NewTask, Refusal, TaskKind};
use fatewire_wire::local::{Call, FromProcessor, FromTask};
use fatewire_wire::processor::Question;
use fatewire_wire::{Endpoint, Event, Identity, Io, Lane, LinkId, Machine, PROTOCOL_VERSION, Time};
use std::collections::BTreeMap;

const TENANT: &str = "greedy";

/// The tenant opens this many links that send a new question after each answer, and as many again that send [`BATCH`]
/// questions at once.
const LINKS: usize = 32;
const BATCH: usize = 50;

/// What a greedy tenant has obtained.
#[derive(Clone, Copy, Debug, Default)]
pub struct GreedyTotals {
    /// The total number of answers on the links that ask one question at a time.
    pub answers: u64,
    /// The largest number of answers on any one link that sent its questions all at once.
    pub longest_batch: u64,
    /// The number of requests for admission that the processor did not refuse as `Busy`.
    pub admissions: u32,
}

/// A handle to a greedy tenant.
pub struct Greedy(Shared<Process>);

struct Process {
    id: ProcessId,
    world_handle: WorldHandle,
    processor: (ProcessId, Endpoint),
    /// For each link that sent its questions all at once, the number of answers so far.
    batches: BTreeMap<LinkId, u64>,
    connections: u32,
    totals: GreedyTotals,
    ended: bool,
}

impl Greedy {
    /// Asks the processor to admit `count` tasks, each on a connection that is closed at once. The tasks map a region
    /// that does not exist.
    pub fn open_and_hang_up(&self, count: u32) {
        let process = &mut *self.0.borrow_mut();
        for _ in 0..count {
            process.connections += 1;
            process.totals.admissions += 1;
            let client = client_of(process.id, process.connections);
            let (name, class, group, private_pages, memory_on) = Default::default();
            let (tenant, kind, maps) = (TENANT.into(), TaskKind::Library, vec!["missing".into()]);
            let task =
                NewTask { name, tenant, class, group, kind, private_pages, memory_on, maps, ..NewTask::default() };
            let open = Call::Open { version: PROTOCOL_VERSION, credential: Vec::new(), task, service: None };
            process.world_handle.post(process.processor.0, HostEvent::Message(client, FromTask::Call(open)));
            process.world_handle.post(process.processor.0, HostEvent::Gone(client));
        }
    }

    /// Stops the tenant's questions, and returns what it has obtained.
    pub fn end(self) -> GreedyTotals {
        let process = &mut *self.0.borrow_mut();
        process.ended = true;
        process.totals
    }
}

impl Machine for Process {
    type Mail = Order;

    fn handle(&mut self, _: Time, event: Event<'_, Order>, io: &mut impl Io<Order>) {
        match event {
            Event::Frame(link, _) if let Some(answers) = self.batches.get_mut(&link) => {
                *answers += 1;
                self.totals.longest_batch = self.totals.longest_batch.max(*answers);
            }
            Event::Frame(link, _) if !self.ended => {
                self.totals.answers += 1;
                io.say(link, &Question::Tasks);
            }
            Event::Mail(Order::Processor(FromProcessor::Answer(Err(Refusal::Busy(_))), ..)) => {
                self.totals.admissions -= 1;
            }
            _ => {}
        }
    }

    fn tick(&mut self, _: Time, io: &mut impl Io<Order>) -> Time {
        while self.batches.len() < LINKS {
            let [patient, impatient] = [(); 2].map(|()| io.dial(&self.processor.1));
            io.say(patient, &Question::Tasks);
            for _ in 0..BATCH {
                io.say(impatient, &Question::Tasks);
            }
            self.batches.insert(impatient, 0);
        }
        Time::NEVER
    }
}

impl Rig {
    /// Starts a greedy tenant on a processor blade's host.
    pub fn start_greedy_tenant(&mut self, processor: PartIndex) -> Greedy {
        let part = &self.parts[processor];
        let (_, row) = self.view().part_named(&part.name).expect("every part has joined");
        let endpoint = Endpoint { name: part.name.clone(), address: row.address, lane: Lane::Control };
        let process = share(Process {
            id: self.world.next_process(),
            world_handle: self.world.world_handle(),
            processor: (part.process, endpoint),
            batches: BTreeMap::new(),
            connections: 0,
            totals: GreedyTotals::default(),
            ended: false,
        });
        let (identity, control) = (share(Identity::Tenant(TENANT.into())), Box::new(process.clone()));
        self.world.spawn(Launch {
            name: TENANT.into(),
            site: part.site,
            identity,
            address: None,
            control,
            lanes: None,
        });
        Greedy(process)
    }
}
