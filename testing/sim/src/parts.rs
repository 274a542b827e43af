//! The parts of a simulated rack, and how each is assembled from the product's state machines.

use crate::client::{Order, SimulatedHost};
use crate::disk::{Contents, Disk};
use crate::reports::Watched;
use crate::world::{Lanes, Launch, ProcessId, Program, Shared, SiteId, share};
use crate::{Layout, RACK, Rig};
use fatewire_blade::{Blade, ControlLane, Server};
use fatewire_check::record::Nanos;
use fatewire_controller::front::Front;
use fatewire_processor::Processor;
use fatewire_switch::{Balancing, Pipeline, Supervisor, Tables};
use fatewire_uplink::Uplink;
use fatewire_wire::command::Join;
use fatewire_wire::machine::StallProbe;
use fatewire_wire::view::{Detect, PartKind, TableSizes};
use fatewire_wire::{Boot, Endpoint, Identity, Lane, Timing};
use rand::Rng;
use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// The stem of a disk-memory blade's name.
const ON_DISK: &str = "memdisk";

/// The index of a part in its [`Rig`].
pub type PartIndex = usize;

/// The size and settings of a simulated rack. Its parts are `ctl0…`, `switch0…`, `proc0…`, `mem0…`, `memdisk0…` and `disk0…`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the counts explain themselves")]
pub struct Shape {
    pub controllers: usize,
    pub processors: usize,
    pub memory: usize,
    /// How many more memory blades are on disks. If any is, each class has its second copy there.
    pub disk_memory: usize,
    pub storage: usize,
    pub layout: Layout,
    pub pipelines: u16,
    pub tables: TableSizes,
    pub timing: Timing,
    /// The timeouts of every fate class.
    pub detect: Detect,
    /// The rebuild rate of every fate class, in bytes a second.
    pub rebuild_rate: u64,
    /// Whether a restarted part listens at the same address as before.
    pub fixed_addresses: bool,
    /// Whether the balancer's thresholds are so low that it moves regions at a few requests a second.
    pub eager_balancing: bool,
    /// Whether the switch takes the blades to be on other hosts, and so has them push a rebuild's chunks to each other.
    pub pushes: bool,
    /// Whether every class has `compress`, and most pages that tasks write can be packed.
    pub compress: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            controllers: 3,
            processors: 2,
            memory: 3,
            disk_memory: 0,
            storage: 0,
            layout: Layout::PartPerHost,
            pipelines: 2,
            tables: TableSizes { tasks: 64, regions: 128, mappings: 512, groups: 512, ..TableSizes::default() },
            timing: Timing::LOOPBACK,
            detect: Detect::default(),
            rebuild_rate: 1 << 30,
            fixed_addresses: false,
            eager_balancing: false,
            pushes: false,
            compress: false,
        }
    }
}

impl Shape {
    /// Each part's name, kind and host.
    pub(crate) fn parts(&self) -> impl Iterator<Item = (String, PartKind, String)> + use<> {
        let counts = [
            ("ctl", PartKind::Controller, self.controllers),
            ("switch", PartKind::Switch, 2),
            ("proc", PartKind::Processor, self.processors),
            ("mem", PartKind::Memory, self.memory),
            (ON_DISK, PartKind::Memory, self.disk_memory),
            ("disk", PartKind::Storage, self.storage),
        ];
        let layout = self.layout;
        let part = move |stem, kind, number| {
            let name = format!("{stem}{number}");
            (name.clone(), kind, layout.host(&name, kind, number))
        };
        counts.into_iter().flat_map(move |(stem, kind, count)| (0..count).map(move |number| part(stem, kind, number)))
    }
}

pub(crate) struct Part {
    pub name: String,
    pub kind: PartKind,
    pub host: String,
    pub site: SiteId,
    /// The site that the part left behind when [`crate::Fault::Replace`] began, while that lasts.
    pub replaced: Option<SiteId>,
    /// How often the part has been moved to a spare machine.
    pub moves: u32,
    /// The part's latest process, which may have ended.
    pub process: ProcessId,
    pub boot: Boot,
    pub blade: Option<Arc<Blade<Disk>>>,
    pub disk: Disk,
    pub backup: Option<Contents>,
    pub processor: Option<Shared<Processor<SimulatedHost>>>,
    /// The number of faults that currently affect the part.
    pub faults: usize,
    /// Whether a fault has affected the part's latest process. If none has, declaring the part dead is an error.
    pub had_fault: bool,
}

impl Part {
    pub fn new(name: String, kind: PartKind, host: String, site: SiteId) -> Self {
        let (disk, boot) = (Disk::new(kind == PartKind::Storage), Boot(0));
        let (replaced, moves, process, blade, backup, processor, faults, had_fault) = Default::default();
        Self {
            name,
            kind,
            host,
            site,
            replaced,
            moves,
            process,
            boot,
            blade,
            disk,
            backup,
            processor,
            faults,
            had_fault,
        }
    }

    /// Returns an address for the part. Parts on the same host share an IP address, which is a hash of the host's name.
    /// A spare machine has another.
    fn address(&self, port: u16) -> SocketAddr {
        let number = self.host.bytes().fold(self.moves, |sum, byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
        SocketAddr::from((number.to_be_bytes(), port))
    }
}

/// A simulated [`StallProbe`] for the switches' hosts. A probe does not finish while a core is stalled.
#[derive(Clone, Default)]
pub(crate) struct Cores {
    stalled: Rc<Cell<bool>>,
    probing: Cell<bool>,
}

impl StallProbe for Cores {
    fn begin(&self) {
        self.probing.set(self.stalled.get());
    }

    fn is_under_way(&self) -> bool {
        self.probing.update(|probing| probing && self.stalled.get());
        self.probing.get()
    }
}

impl Rig {
    /// Returns the simulated time that passes while the clock of `part` advances by `span`.
    pub fn timed_by(&self, part: PartIndex, span: Nanos) -> Nanos {
        let clock = self.world.clock(self.parts[part].site);
        clock.reaches(fatewire_wire::Time(clock.read(0).0 + span))
    }

    /// Stalls a core of the switches' hosts, or ends the stall. The caller must also pause any part that runs on that
    /// core.
    pub fn set_core_stalled(&mut self, stalled: bool) {
        self.cores.stalled.set(stalled);
    }

    /// Makes links stay stalled for `span` after the fault that blocked them is lifted, as TCP's back-off does. New
    /// links work at once.
    pub fn set_back_off(&mut self, span: Nanos) {
        self.world.set_back_off(span);
    }

    /// Sets the timeouts of the processes that start from now on.
    pub fn set_timing(&mut self, timing: Timing) {
        self.shape.timing = timing;
    }

    pub(crate) fn controllers(&self) -> Vec<Endpoint> {
        let controllers = self.parts.iter().filter(|part| part.kind == PartKind::Controller);
        controllers
            .map(|part| Endpoint { name: part.name.clone(), address: part.address(1), lane: Lane::Control })
            .collect()
    }

    /// Starts a new process for a part.
    pub(crate) fn launch(&mut self, index: PartIndex) {
        let Shape { timing, tables, fixed_addresses, pipelines, eager_balancing, .. } = self.shape;
        let usual = Balancing::of(pipelines, u64::from(u32::MAX));
        let balancing = if eager_balancing {
            Balancing { window: Duration::from_millis(250), busy: 1, patience: 1, ..usual }
        } else {
            usual
        };
        let controllers = self.controllers();

        let part = &mut self.parts[index];
        part.process = self.world.next_process();
        part.boot = Boot(self.random.random());
        part.had_fault = part.faults > 0;
        if part.kind == PartKind::Memory {
            part.disk = part.disk.fresh_memory();
        }
        let fixed = fixed_addresses || part.kind == PartKind::Controller;
        let address = part.address(if fixed { 1 } else { self.random.random() });
        let (name, kind, boot, site) = (part.name.clone(), part.kind, part.boot, part.site);
        let join = Join {
            name: name.clone(),
            kind,
            boot,
            host: part.host.clone(),
            address,
            pid: 0,
            data_dir: String::new(),
            capacity: 1 << 40,
            overcommits: false,
            pool: None,
            is_on_disk: name.starts_with(ON_DISK),
            stamp: None,
        };

        let (control, lanes): (Box<dyn Program>, Lanes) = match kind {
            PartKind::Controller => {
                (Box::new(share(Front::new(self.consensus.register_replica(site, part.process), timing, []))), None)
            }
            PartKind::Processor => {
                let host = SimulatedHost {
                    world_handle: self.world.world_handle(),
                    control_pages: Default::default(),
                    watermarks: None,
                };
                let processor = part.processor.insert(share(Processor::new(RACK, controllers, timing, join, host)));
                (Box::new(processor.clone()), None)
            }
            PartKind::Switch => {
                let tables = Tables::new(tables);
                let supervisor = Supervisor::new(
                    Uplink::new(RACK, controllers, timing, join),
                    timing,
                    balancing,
                    tables.clone(),
                    self.cores.clone(),
                );
                let pipeline = move |id| Box::new(share(Pipeline::new(RACK, id, tables.clone()))) as Box<dyn Program>;
                (Box::new(share(Watched::new(supervisor, self.observer.unreported.clone()))), Some(Box::new(pipeline)))
            }
            PartKind::Memory | PartKind::Storage => {
                let blade = Blade::new(part.disk.clone(), boot);
                part.blade = Some(blade.clone());
                let control_lane = ControlLane::new(blade.clone(), Uplink::new(RACK, controllers, timing, join));
                let server = move |id| Box::new(share(Server::new(blade.clone(), id))) as Box<dyn Program>;
                (Box::new(share(control_lane)), Some(Box::new(server)))
            }
        };
        let identity = share(Identity::Part(name.clone()));
        self.world.spawn(Launch { name, site, identity, address: Some(address), control, lanes });
        self.consensus.disturb();
    }

    /// Takes note of the memory blades that have begun a new incarnation in their old process.
    pub(crate) fn follow_fresh_starts(&mut self) {
        for part in &mut self.parts {
            if let Some(boot) = part.blade.as_ref().map(|blade| blade.boot()).filter(|boot| *boot != part.boot) {
                (part.boot, part.had_fault) = (boot, part.faults > 0);
                self.consensus.disturb();
            }
        }
    }

    /// Returns the `Join` of the leading controller replica. Every real replica joins the rack, but in the simulator
    /// one is enough.
    pub(crate) fn replica_joining(&self) -> Join {
        let part = &self.parts[self.leader()];
        let (name, host) = (part.name.clone(), part.host.clone());
        let (kind, boot, address, capacity) = (part.kind, part.boot, part.address(1), 0);
        Join {
            name,
            kind,
            boot,
            host,
            address,
            pid: 0,
            data_dir: String::new(),
            capacity,
            is_on_disk: false,
            overcommits: false,
            pool: None,
            stamp: None,
        }
    }

    /// Tells a processor's clients that its process has gone.
    pub(crate) fn orphan_clients(&mut self, processor: ProcessId) {
        for task in self.tasks.iter().filter(|task| task.client.borrow().setup.processor == processor) {
            self.world.world_handle().post(task.process, Order::ProcessorGone);
        }
    }
}
