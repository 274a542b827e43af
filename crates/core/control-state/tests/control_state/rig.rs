//! The test rig: a rack's state machine, with helpers that play the switch, the blades and the operator.

use fatewire_control_state::query::{Event, EventKind};
use fatewire_control_state::status::{RegionStatus, Status, TaskHealth};
use fatewire_control_state::{Notices, Rack, Settings};
use fatewire_wire::command::*;
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::{Cause, Domain, Edge, Seeds, Touch, Verdict};
use fatewire_wire::view::{Change, GroupRow, PartKind, TableSizes, TaskRow, TaskState, View};
use fatewire_wire::*;

pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;
pub const TIB: u64 = 1 << 40;

/// The shape of a rack. Its parts are `p0..`, `m0..`, `d0..`, `s0` and `s1`, and `s0` is active.
#[derive(Clone, Copy)]
pub struct Shape {
    pub processors: usize,
    pub memory: usize,
    pub storage: usize,
    /// The number of consecutive blades that share one host.
    pub blades_per_host: usize,
    pub blade_bytes: u64,
    pub pipelines: u16,
    pub tables: TableSizes,
}

impl Default for Shape {
    fn default() -> Self {
        let tables = TableSizes::default();
        Self { processors: 2, memory: 4, storage: 3, blades_per_host: 99, blade_bytes: TIB, pipelines: 4, tables }
    }
}

pub struct Rig {
    pub rack: Rack,
    /// The rows of a subscriber that has applied every update.
    pub follower: View,
    pub touches: Vec<Touch>,
    /// The notices that the last command sent again for tasks that had failed earlier.
    pub repeated: Vec<(TaskId, String)>,
    shape: Shape,
    serial: u64,
}

pub fn named(name: &str) -> RegionName {
    NewRegion::new(name, 0).name
}

pub fn task(name: &str, class: &str, maps: &[&str]) -> NewTask {
    NewTask {
        name: Some(name.to_owned()),
        tenant: DEFAULT_TENANT.to_owned(),
        class: Some(class.to_owned()),
        group: None,
        kind: TaskKind::Library,
        private_pages: 0,
        memory_on: Vec::new(),
        maps: maps.iter().map(|name| (*name).to_owned()).collect(),
        ..NewTask::default()
    }
}

pub fn region(name: &str, class: &str, on: &[&str]) -> NewRegion {
    let on = on.iter().map(|name| (*name).to_owned()).collect();
    NewRegion { class: Some(class.to_owned()), on, ..NewRegion::new(name, MIB) }
}

impl Rig {
    pub fn new() -> Self {
        Self::shaped(Shape::default())
    }

    pub fn shaped(shape: Shape) -> Self {
        Self::made_by(Rack::new, shape)
    }

    /// A rack in the state that a protocol 1 log leaves, after its replicas have joined with these rules.
    pub fn of_old_log(shape: Shape, rules: &[u64]) -> Self {
        let mut rig = Self::made_by(Rack::before_log, shape);
        for (number, rules) in rules.iter().enumerate() {
            rig.ok(Command::Join(Join { capacity: rules * PAGE_SIZE as u64, ..rig.joining(&format!("c{number}")) }));
        }
        rig
    }

    fn made_by(make: fn(Settings) -> Rack, shape: Shape) -> Self {
        let rack = make(Settings { rack: RackId(0), pipelines: shape.pipelines, tables: shape.tables });
        let mut rig = Self { shape, serial: 0, ..Self::around(rack) };
        for (letter, count) in [("s", 2), ("p", shape.processors), ("m", shape.memory), ("d", shape.storage)] {
            for number in 0..count {
                rig.join(&format!("{letter}{number}")).unwrap();
            }
        }
        rig.ok(Command::Promote { switch: rig.incarnation("s0"), replacing: SwitchEpoch(0), urgent: false });
        rig
    }

    /// Creates a rig around an existing rack.
    pub fn around(rack: Rack) -> Self {
        let (follower, (touches, repeated)) = (rack.view().clone(), Default::default());
        Self { follower, rack, touches, repeated, shape: Shape::default(), serial: 1 << 32 }
    }

    pub fn send_as(&mut self, sender: &Identity, command: Command) -> Outcome {
        self.serial += 1;
        let (id, mut notices) = (RequestId { client: 1, serial: self.serial }, Notices::new());
        let mut declared = None;
        let hear = |early_verdict: fatewire_control_state::EarlyVerdict| {
            (notices, declared) = (early_verdict.notices, early_verdict.declared)
        };
        let (outcome, update) = self.rack.apply_notifying(self.serial, id, sender, command, hear);
        assert!(declared.is_none_or(|(early, version)| early == id && outcome == Ok(Reply::Done(version))));
        for change in &update.changes {
            if let Change::Task(id, Some(TaskRow { processor, state: TaskState::Failed(cause), .. })) = change {
                assert_eq!(notices.get_mut(processor).unwrap().remove(0), (*id, cause.clone()));
            }
        }
        for (task, _) in notices.values().flatten() {
            let failed = self.status().tasks.iter().any(|it| it.id == *task && it.state == TaskHealth::Failed);
            assert!(failed, "a notice has no failure behind it");
        }
        self.repeated = notices.into_values().flatten().collect();
        assert_eq!(update.version.0, self.follower.version.0 + u64::from(!update.changes.is_empty()));
        self.follower.apply(&update);
        outcome
    }

    pub fn send(&mut self, command: Command) -> Outcome {
        self.send_as(&Identity::Operator, command)
    }

    #[track_caller]
    pub fn ok(&mut self, command: Command) -> Reply {
        self.send(command).unwrap()
    }

    /// Checks that a command is refused with `text` in its reason, and changes no row.
    #[track_caller]
    pub fn refused(&mut self, command: Command, text: &str) -> Refusal {
        let before = self.rack.view().clone();
        let refusal = self.send(command).unwrap_err();
        assert!(refusal.to_string().contains(text), "{refusal}");
        assert_eq!(*self.rack.view(), before);
        refusal
    }

    /// The request with which a new process would join as the part `name`. Those named `k0..` are disk-memory blades.
    pub fn joining(&self, name: &str) -> Join {
        let kind = match &name[..1] {
            "s" => PartKind::Switch,
            "p" => PartKind::Processor,
            "m" | "k" => PartKind::Memory,
            "c" => PartKind::Controller,
            _ => PartKind::Storage,
        };
        let host = format!("h{}", name[1..].parse::<usize>().unwrap() / self.shape.blades_per_host);
        let (boot, address, capacity) = (Boot(self.serial), ([127, 0, 0, 1], 1).into(), self.shape.blade_bytes);
        Join {
            stamp: None,
            name: name.to_owned(),
            kind,
            boot,
            host,
            address,
            pid: 1,
            data_dir: String::new(),
            capacity,
            overcommits: false,
            pool: None,
            is_on_disk: name.starts_with('k'),
        }
    }

    pub fn join(&mut self, name: &str) -> Outcome {
        self.send_as(&Identity::Part(name.to_owned()), Command::Join(self.joining(name)))
    }

    pub fn incarnation(&self, name: &str) -> Incarnation {
        let (part, row) = self.rack.view().part_named(name).unwrap();
        Incarnation { part, epoch: row.epoch }
    }

    pub fn switch_epoch(&self) -> SwitchEpoch {
        self.rack.view().active.unwrap().epoch
    }

    #[track_caller]
    pub fn create(&mut self, region: NewRegion) {
        self.ok(Command::Create(region));
    }

    pub fn adding(&self, task: NewTask) -> Command {
        Command::AddTask { processor: self.incarnation("p0"), task }
    }

    #[track_caller]
    pub fn add(&mut self, task: NewTask) -> Admission {
        let Reply::Admitted(admission) = self.ok(self.adding(task)) else { panic!("another reply") };
        admission
    }

    pub fn touch(&mut self, attachment: &Attachment, edge: Edge) {
        let generation = self.rack.view().regions[&attachment.region].generation;
        self.touches.push(Touch { mapping: attachment.mapping, generation, edge });
    }

    pub fn seeds(&self, parts: &[&str]) -> Seeds {
        Seeds {
            regions: Default::default(),
            parts: parts.iter().map(|name| (self.incarnation(name), Verdict::LinkClosed)).collect(),
            ..Seeds::default()
        }
    }

    /// The declaration that the switch would propose now.
    pub fn declaring(&self, seeds: Seeds) -> Command {
        let view = self.rack.view();
        let current = |touch: &&Touch| {
            view.mappings
                .get(&touch.mapping)
                .is_some_and(|row| view.regions[&row.region].generation == touch.generation)
        };
        let mut edges = std::collections::BTreeMap::new();
        for touch in self.touches.iter().filter(current) {
            *edges.entry(touch.mapping).or_insert(0) |= touch.edge.0;
        }
        let held = Domain::of(view, &seeds, |id, _| Edge(edges.get(&id).copied().unwrap_or(0)));
        let proposal = Proposal { seeds, held, touches: self.touches.clone(), silent_for: Default::default() };
        Command::Declare { switch: self.switch_epoch(), proposal }
    }

    #[track_caller]
    pub fn kill(&mut self, parts: &[&str]) {
        self.ok(self.declaring(self.seeds(parts)));
    }

    #[track_caller]
    pub fn crash(&mut self, task: TaskId) {
        self.ok(self.declaring(Seeds { tasks: [(task, Cause::Crashed("SIGSEGV".into()))].into(), ..Seeds::default() }));
    }

    pub fn cause(&self, task: TaskId) -> Option<&str> {
        match &self.rack.view().tasks[&task].state {
            TaskState::Failed(cause) => Some(cause),
            _ => None,
        }
    }

    pub fn rebuilding(&self) -> Vec<(GroupId, GroupRow)> {
        let groups = self.rack.view().groups.iter().filter(|(_, row)| row.rebuild_target.is_some());
        groups.map(|(id, row)| (*id, row.clone())).collect()
    }

    #[track_caller]
    pub fn finish_rebuilds(&mut self) {
        while let Some((group, row)) = self.rebuilding().pop() {
            self.ok(Command::FinishRebuild {
                switch: self.switch_epoch(),
                group,
                epoch: row.epoch,
                floor: Position::default(),
                copied: 0,
            });
        }
    }

    pub fn pass_time(&mut self) {
        while self.rack.wants_tick() {
            self.ok(Command::Tick);
        }
    }

    pub fn status(&self) -> Status {
        self.rack.status(&Identity::Operator, true)
    }

    pub fn shown(&self, name: &str) -> RegionStatus {
        let status = self.status();
        let mut region = status.regions.into_iter().chain(status.volumes).find(|region| region.name == name).unwrap();
        region.blades.sort();
        region
    }

    pub fn events(&self, kind: EventKind) -> Vec<Event> {
        self.rack.events(&Identity::Operator, 0).into_iter().filter(|event| event.event == kind).collect()
    }
}
