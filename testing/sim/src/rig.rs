//! The [`Rig`]: a simulated rack with its client tasks, which a random storm or a scripted scenario controls.

use crate::client::{Client, Order, Setup, Verb};
use crate::consensus::{Commit, Consensus};
use crate::history::History;
use crate::observer::Observer;
use crate::parts::{Cores, Part, PartIndex, Shape};
use crate::world::{Launch, ProcessId, Shared, SiteId, Step, World, share};
use crate::{Fault, MILLISECOND, RACK, SECOND, trace};
use fatewire_check::Promise;
use fatewire_check::oracle::{Class, DependsOn};
use fatewire_check::record::{Mapping, Nanos, Region, RegionIndex, Span, Task, TaskIndex};
use fatewire_control_state::{Rack, Settings};
use fatewire_processor::{ClientId, HostEvent};
use fatewire_wire::command::{
    Command, DEFAULT_TENANT, Destination, NewRegion, NewTask, Outcome, Refusal, RegionName, TaskKind,
};
use fatewire_wire::controller::RequestId;
use fatewire_wire::machine::Exit;
use fatewire_wire::view::{Detect, PartKind, View};
use fatewire_wire::{Identity, PAGE_SIZE, PipelineId, class};
use rand::prelude::*;
use std::collections::BTreeMap;

/// An extra class for tests, whose tasks depend only on the regions that they have read.
pub(crate) const READER: Class = Class { name: "reader", depends_on: DependsOn::Read, ..Class::PROCESS };

/// An extra class for tests, whose regions are taintable and have three copies.
pub(crate) const TRIPLE: Class = Class { name: "triple", taintable: true, ..Class::MIRRORED };

/// An extra class for tests, whose regions are taintable and have one copy.
pub const SINGLE: Class = Class { name: "single", ..TRIPLE };

/// An extra class for volumes with three copies. A volume cannot be taintable.
pub(crate) const TRIPLE_VOLUME: Class = Class { name: "triple-volume", ..Class::MIRRORED };

/// The timeout for anything that a healthy rack must do. Only a hang reaches it.
pub(crate) const PATIENCE: Nanos = 60 * SECOND;

/// The limit on turns in one run. Only a machine that spins reaches it.
const TURNS_MAX: u64 = 20_000_000;

/// The parameters for starting a simulated task.
#[derive(Clone, Debug)]
pub struct TaskSpec {
    /// The processor blade on which the task runs.
    pub processor: PartIndex,
    /// The task's fate class.
    pub class: Class,
    /// The name of the task's task group, if it has one.
    pub group: Option<String>,
    /// Whether it is a `run` task, which has a private region. Otherwise it is a library task.
    pub program: bool,
    /// The regions that the task maps when it starts.
    pub maps: Vec<RegionIndex>,
    /// The most requests that the task keeps in flight.
    pub depth: usize,
    /// If set, the task makes random background requests, with at most this time between them.
    pub trickle: Option<Nanos>,
}

impl TaskSpec {
    /// Describes a library task of the class `mirrored`, which makes only the requests that the test orders.
    pub fn on(processor: PartIndex, maps: &[RegionIndex]) -> Self {
        Self {
            processor,
            class: Class::MIRRORED,
            group: None,
            program: false,
            maps: maps.into(),
            depth: 8,
            trickle: None,
        }
    }
}

pub(crate) struct TaskProcess {
    pub process: ProcessId,
    pub client: Shared<Client>,
}

/// A simulated rack.
pub struct Rig {
    pub(crate) shape: Shape,
    pub(crate) world: World,
    pub(crate) consensus: Consensus,
    pub(crate) random: SmallRng,
    pub(crate) parts: Vec<Part>,
    /// The tasks, in the same order as in the history's record.
    pub(crate) tasks: Vec<TaskProcess>,
    /// The attempts of the movable service, in a run that has one.
    pub(crate) attempts: Option<crate::moves::Attempts>,
    pub(crate) history: Shared<History>,
    pub(crate) observer: Observer,
    pub(crate) cores: Cores,
    /// The most requests in the burst that follows each commit, to race with whatever the commit starts. Zero disables
    /// the bursts.
    pub(crate) burst_after_commit: u32,
    /// The faults in force, each with the site that every part had when it began.
    pub(crate) fault_sites: Vec<(Fault, Vec<SiteId>)>,
    outcomes: BTreeMap<RequestId, Outcome>,
    /// The prefix of the frame description for which [`Rig::run_until_sent`] is waiting.
    awaited: Option<String>,
    /// The names of the sender and the receiver of the awaited frame, once it has been sent.
    sighted: Option<(String, String)>,
}

impl Rig {
    /// Creates a rack, and runs it until all of its parts have joined.
    pub fn new(shape: Shape, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut world = World::new(SmallRng::from_rng(&mut random));
        world.watch(tracing::enabled!(tracing::Level::DEBUG));
        world.set_parts_apart(shape.pushes);
        let rack = Rack::new(Settings { rack: RACK, pipelines: shape.pipelines, tables: shape.tables });
        let mut rig = Self {
            shape,
            consensus: Consensus::new(rack, world.world_handle(), SmallRng::from_rng(&mut random)),
            parts: shape.parts().map(|(name, kind, host)| Part::new(name, kind, host, world.add_site())).collect(),
            world,
            random,
            tasks: Vec::new(),
            attempts: None,
            history: Shared::default(),
            observer: Observer::default(),
            cores: Cores::default(),
            burst_after_commit: 0,
            fault_sites: Vec::new(),
            outcomes: BTreeMap::new(),
            awaited: None,
            sighted: None,
        };
        rig.history.borrow_mut().has_packable_values = shape.compress;
        for part in 0..rig.parts.len() {
            rig.launch(part);
        }
        rig.command(Command::ApplySpec { spec: rig.spec(), dry_run: false }).expect("the specification is valid");
        rig.command(Command::Join(rig.replica_joining())).expect("a replica has no earlier incarnation");
        rig.require("the rack to come up", |rig| rig.first_problem().is_none());
        // Processors admit no task until they have heard of their own join.
        rig.run_for(SECOND / 200);
        rig
    }

    fn spec(&self) -> class::Spec {
        let mut spec = self.consensus.rack.rules(&Identity::Operator).spec;
        let reader = class::Class { depends_on: class::DependsOn::Read, ..spec.classes["process"] };
        let triple = class::Class { replicas: 3, taintable: true, ..spec.classes["mirrored"] };
        spec.classes.extend([(READER.name.into(), reader), (TRIPLE.name.into(), triple)]);
        spec.classes.insert(TRIPLE_VOLUME.name.into(), class::Class { taintable: false, ..triple });
        spec.classes.insert(SINGLE.name.into(), class::Class { replicas: 1, ..triple });
        for class in spec.classes.values_mut() {
            class.detect = self.shape.detect;
            class.compress = self.shape.compress;
            class.rebuild_rate = self.shape.rebuild_rate;
            if self.shape.disk_memory > 0 {
                class.second_copy = class::SecondCopy::Disk;
            }
        }
        class::Spec { floor: self.shape.detect, ..spec }
    }

    /// Applies a specification in which every class has these timeouts, and waits until it is committed.
    pub fn change_timeouts(&mut self, detect: Detect) {
        let id = self.order_timeouts(detect);
        self.require("the new timeouts", |rig| rig.outcomes.get(&id).is_some_and(Result::is_ok));
    }

    pub(crate) fn order_timeouts(&mut self, detect: Detect) -> RequestId {
        tracing::info!("the timeouts change to {detect:?}");
        self.shape.detect = detect;
        self.consensus.order(Command::ApplySpec { spec: self.spec(), dry_run: false })
    }

    /// The simulator's time.
    pub fn now(&self) -> Nanos {
        self.world.now()
    }

    /// The committed rows.
    pub fn view(&self) -> &View {
        self.consensus.rack.view()
    }

    /// Returns the part called `name`.
    pub fn part(&self, name: &str) -> PartIndex {
        self.parts.iter().position(|part| part.name == name).expect("the rack has that part")
    }

    /// The parts of one kind.
    pub fn parts(&self, kind: PartKind) -> Vec<PartIndex> {
        (0..self.parts.len()).filter(|part| self.parts[*part].kind == kind).collect()
    }

    /// Whether the part's first incarnation has been declared dead.
    pub fn has_died(&self, part: PartIndex) -> bool {
        let (id, _) = self.view().part_named(&self.parts[part].name).expect("every part has joined");
        self.view().incarnation(id).is_none_or(|incarnation| incarnation.epoch.0 > 1)
    }

    /// The switch that was promoted last.
    pub fn active_switch(&self) -> PartIndex {
        let active = self.view().active.and_then(|active| self.view().parts.get(&active.switch.part));
        self.part(active.map_or("switch0", |row| &row.name))
    }

    /// The controller replica that is the leader, or the first replica if there is no leader.
    pub fn leader(&self) -> PartIndex {
        self.parts.iter().position(|part| Some(part.process) == self.consensus.leader()).unwrap_or(0)
    }

    /// Makes a restarted part listen at the same address each time, as it does under a topology file.
    pub fn fix_addresses(&mut self) {
        self.shape.fixed_addresses = true;
    }

    /// Runs until `done` is true, for at most `limit`. Returns whether `done` became true.
    pub fn run_until(&mut self, limit: Nanos, mut done: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now() + limit;
        while !done(self) {
            assert!(self.world.turns < TURNS_MAX, "a machine spins");
            if self.consensus.due() <= self.now() {
                if let Some(commit) = self.consensus.advance(&self.world) {
                    self.committed(commit);
                }
                continue;
            }
            match self.world.step(deadline.min(self.consensus.due())) {
                Step::Idle if self.now() >= deadline => return done(self),
                Step::Idle | Step::Busy => {}
                Step::Exited(process, exit) => self.exited(process, exit),
            }
            self.follow_fresh_starts();
            self.host_attempts();
            self.look_at_frames();
            self.audit_copies();
        }
        true
    }

    /// Runs for `span` of simulated time.
    pub fn run_for(&mut self, span: Nanos) {
        self.run_until(span, |_| false);
    }

    /// Runs until `done` is true, and panics if that takes longer than a healthy rack could.
    #[track_caller]
    pub fn require(&mut self, what: &str, done: impl FnMut(&Self) -> bool) {
        assert!(
            self.run_until(PATIENCE, done),
            "waited in vain for {what}; {}",
            self.first_problem().unwrap_or_default()
        );
    }

    /// Runs for at most `limit`, until a frame is sent whose description in the trace starts with `words`. Returns the
    /// names of its sender and its receiver.
    pub fn run_until_sent(&mut self, limit: Nanos, words: &str) -> Option<(String, String)> {
        self.world.watch(true);
        self.awaited = Some(words.to_owned());
        self.run_until(limit, |rig| rig.sighted.is_some());
        self.awaited = None;
        self.world.watch(tracing::enabled!(tracing::Level::DEBUG));
        self.sighted.take()
    }

    fn look_at_frames(&mut self) {
        for sent in self.world.take_sent() {
            if tracing::enabled!(tracing::Level::DEBUG) {
                trace::log(&self.world, &sent);
            }
            if self
                .awaited
                .take_if(|words| trace::describe(&self.world, &sent, words.len()).starts_with(&**words))
                .is_some()
            {
                self.sighted = Some((self.world.name(sent.from).into(), self.world.link(sent.link).2.into()));
            }
        }
    }

    fn committed(&mut self, commit: Commit) {
        self.observe_commit(&commit);
        if !commit.update.changes.is_empty() && self.burst_after_commit > 0 {
            self.burst(self.burst_after_commit);
        }
        if commit.id.client == 0 {
            self.outcomes.insert(commit.id, commit.outcome);
        }
    }

    fn exited(&mut self, process: ProcessId, exit: Exit) {
        let Some(index) = self.parts.iter().position(|part| part.process == process) else { return };
        let part = &self.parts[index];
        tracing::info!("{} exits: {exit:?}", part.name);
        if part.moves > 0 && matches!(&exit, Exit::Failed(reason) if reason.contains("declare-dead")) {
            // The operator does as the refusal says, but only once the old machine is off.
            if part.replaced.is_none() {
                self.declare_dead(index);
                self.launch(index);
            }
            return;
        }
        let expected = exit == Exit::Fenced || part.had_fault && part.kind == PartKind::Storage;
        self.history
            .borrow_mut()
            .record
            .expect(Promise::Resumes, expected, || format!("{} gave up: {exit:?}", part.name));
        self.orphan_clients(process);
        if exit == Exit::Fenced {
            let part = &mut self.parts[index];
            if let Some(blade) = part.blade.take().filter(|_| part.kind == PartKind::Storage) {
                // If the disk is failing, the blade restarts without a clean-shutdown record.
                let _ = blade.shut_down();
            }
            self.launch(index);
        }
    }

    /// Submits a command as the operator, and waits for its outcome.
    ///
    /// A reset is refused as `Busy` while it waits for a survey. It is then repeated, for as long as the real client
    /// would repeat it.
    pub fn command(&mut self, command: Command) -> Outcome {
        let (id, began) = (self.consensus.order(command.clone()), self.now());
        loop {
            self.require("a command", |rig| rig.outcomes.contains_key(&id));
            let outcome = self.outcomes.remove(&id).expect("just seen");
            let waits = matches!((&command, &outcome), (Command::Reset(_), Err(Refusal::Busy(_))));
            if !waits || std::time::Duration::from_nanos(self.now() - began) > self.shape.timing.command_deadline() {
                return outcome;
            }
            self.run_for(15 * MILLISECOND);
            self.consensus.order_again(id, command.clone());
        }
    }

    /// Creates a region or a volume, of which clients will use `pages`. `adjust` may change the request first. Returns
    /// `None` if the controller refuses.
    pub fn create(
        &mut self,
        class: Class,
        pages: Vec<u64>,
        adjust: impl FnOnce(&mut NewRegion),
    ) -> Option<RegionIndex> {
        let name = format!("r{}", self.history.borrow().pages.len());
        let bytes = (pages.iter().max().expect("some page is used") + 1) * PAGE_SIZE as u64;
        let mut spec = NewRegion { class: Some(class.name.into()), ..NewRegion::new(&name, bytes) };
        adjust(&mut spec);
        let region = self.history.borrow_mut().add_region(Region::new(name, class, spec.durable), pages);
        self.command(Command::Create(spec)).is_ok().then_some(region)
    }

    /// The name by which commands know a region.
    pub fn region_name(&self, region: RegionIndex) -> RegionName {
        RegionName { tenant: DEFAULT_TENANT.into(), name: self.history.borrow().record.regions[region].name.clone() }
    }

    /// Starts a task, which then asks to be admitted.
    pub fn start_task(&mut self, spec: TaskSpec) -> TaskIndex {
        let TaskSpec { processor, class, group, program, maps, depth, trickle } = spec;
        let (index, now, part) = (self.tasks.len(), self.now(), &self.parts[processor]);
        let name = format!("t{index}");
        tracing::info!(
            "{name} starts on {}: {}, group {group:?}, program {program}, maps {maps:?}",
            part.name,
            class.name
        );
        let spec = NewTask {
            name: Some(name.clone()),
            tenant: DEFAULT_TENANT.into(),
            class: Some(class.name.into()),
            group: group.clone(),
            kind: if program { TaskKind::Run } else { TaskKind::Library },
            private_pages: if program { 2 } else { 0 },
            memory_on: Vec::new(),
            maps: maps.iter().map(|region| self.region_name(*region).name).collect(),
            ..NewTask::default()
        };
        let mut history = self.history.borrow_mut();
        let private = program.then(|| history.add_region(Region::new(name.clone(), class, false), vec![0, 1]));
        let mapping = |region| Mapping { region, attached: Span::open(now), detached: Span::NEVER };
        let mappings = private.into_iter().chain(maps).map(mapping).collect();
        history.record.tasks.push(Task {
            group,
            private,
            mappings,
            ..Task::new(name.clone(), part.name.clone(), class, now)
        });
        drop(history);

        let (process, identity) = (self.world.next_process(), share(Identity::Operator));
        let setup = Setup {
            task: index,
            id: ClientId(process as u64),
            processor: part.process,
            spec,
            clock: self.world.clock(part.site),
            identity: identity.clone(),
            depth,
            trickle,
        };
        let client = share(Client::new(
            setup,
            self.world.world_handle(),
            self.history.clone(),
            SmallRng::from_rng(&mut self.random),
        ));
        let control = Box::new(client.clone());
        self.world.spawn(Launch { name, site: part.site, identity, address: None, control, lanes: None });
        self.tasks.push(TaskProcess { process, client });
        index
    }

    /// Returns the task's entry in the history's record.
    pub fn task(&self, task: TaskIndex) -> Task {
        self.history.borrow().record.tasks[task].clone()
    }

    /// Whether the task's process is still there.
    pub fn task_lives(&self, task: TaskIndex) -> bool {
        self.world.is_alive(self.tasks[task].process)
    }

    /// Whether the threads of the task's program may be running.
    pub fn program_runs(&self, task: TaskIndex) -> bool {
        self.tasks[task].client.borrow().program_runs()
    }

    /// Whether the task has carried out all of its orders, or has ended.
    pub fn task_idle(&self, task: TaskIndex) -> bool {
        !self.task_lives(task) || self.tasks[task].client.borrow().is_idle()
    }

    /// Submits the operator's command to move the region's first extent to the next pipeline.
    pub fn move_to_next_pipeline(&mut self, region: RegionIndex) {
        let extent = self.view().regions[&self.observer.regions[&region]].extents[0];
        let to = Destination::Pipeline(PipelineId((extent.pipeline.0 + 1) % self.shape.pipelines));
        self.consensus.order(Command::Move { group: extent.group, to });
    }

    /// Whether every request of the task has been acknowledged.
    pub fn task_was_served(&self, task: TaskIndex) -> bool {
        self.history
            .borrow()
            .record
            .ops
            .iter()
            .all(|op| op.task != task || op.outcome == fatewire_check::record::Outcome::Done)
    }

    /// The record of the task's requests so far.
    pub fn requests_of(&self, task: TaskIndex) -> Vec<fatewire_check::record::Op> {
        self.history.borrow().record.ops.iter().filter(|op| op.task == task).copied().collect()
    }

    /// Whether the task's last request has been acknowledged.
    pub fn last_was_served(&self, task: TaskIndex) -> bool {
        let history = self.history.borrow();
        let last = history.record.ops.iter().rfind(|op| op.task == task);
        last.is_some_and(|op| op.outcome == fatewire_check::record::Outcome::Done)
    }

    /// What the task's last request asked, with the value that it wrote or read.
    pub fn last_action(&self, task: TaskIndex) -> Option<fatewire_check::record::Action> {
        self.history.borrow().record.ops.iter().rfind(|op| op.task == task).map(|op| op.action)
    }

    pub(crate) fn order(&mut self, task: TaskIndex, order: Order) {
        self.tasks[task].client.borrow_mut().expect_order();
        self.world.world_handle().post(self.tasks[task].process, order);
    }

    /// Orders a task to make one request, and returns without waiting for it.
    pub fn request(&mut self, task: TaskIndex, verb: Verb, region: RegionIndex, page: u64) {
        self.order(task, Order::Request(verb, region, page));
    }

    /// Orders some randomly chosen tasks to make up to `count` random requests each.
    pub fn burst(&mut self, count: u32) {
        for task in 0..self.tasks.len() {
            if self.task_lives(task) && self.random.random_range(0..self.tasks.len()) < 4 {
                let count = self.random.random_range(1..=count);
                self.order(task, Order::Burst(count));
            }
        }
    }

    /// Orders a task to unmap `region` if it has it mapped, and otherwise to map it.
    pub fn toggle(&mut self, task: TaskIndex, region: RegionIndex) {
        self.order(task, Order::Toggle(region));
    }

    /// Orders a task to exit with status 0.
    pub fn close_task(&mut self, task: TaskIndex) {
        self.exit_task(task, 0);
    }

    /// Orders a task to exit with `status`.
    pub fn exit_task(&mut self, task: TaskIndex, status: i32) {
        self.order(task, Order::Close(status));
    }

    /// Kills a task's process.
    pub fn crash_task(&mut self, task: TaskIndex) {
        if self.task_lives(task) {
            tracing::info!("t{task} crashes");
            let TaskProcess { process, client } = &self.tasks[task];
            let Setup { id, processor, .. } = client.borrow().setup;
            self.world.kill(*process);
            self.world.world_handle().post(processor, HostEvent::Gone(id));
            let crashed = &mut self.history.borrow_mut().record.tasks[task].crashed;
            *crashed = self.now().min(*crashed);
        }
    }
}
