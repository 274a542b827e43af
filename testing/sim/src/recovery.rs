//! The last phase of every run. With all faults lifted, the rack must recover, serve every region, and free everything
//! that is no longer in use.

use crate::client::{Order, Verb};
use crate::rig::{PATIENCE, TaskSpec};
use crate::world::{Latency, Launch, share};
use crate::{Layout, MILLISECOND, Rig, SECOND};
use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, Nanos, Outcome, RegionIndex};
use fatewire_check::{Limits, Promise, Tally, judge};
use fatewire_wire::command::Command;
use fatewire_wire::switch::{Answer, Question, ToSwitch};
use fatewire_wire::view::{GroupRow, PartKind, PartState, RegionState, TaskState};
use fatewire_wire::{Endpoint, Event, Identity, Io, Lane, Machine, Time, decode};
use rand::Rng;
use std::collections::BTreeMap;

/// How often [`Rig::wait_out`] evaluates its condition, which is too costly to check at every step.
const POLL: Nanos = 20 * MILLISECOND;

/// The result of one or more runs.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The checks that passed and failed, for each promise.
    pub tally: Tally,
    /// How often each thing of interest happened.
    pub coverage: BTreeMap<&'static str, u64>,
}

impl Report {
    /// Adds the results of `other` to this report.
    pub fn add(&mut self, other: Self) {
        self.tally.add(other.tally);
        for (what, count) in other.coverage {
            *self.coverage.entry(what).or_default() += count;
        }
    }
}

/// A machine that acts as the operator, and asks a switch one question.
struct Asker {
    question: Option<(Endpoint, Question)>,
    answer: Option<Answer>,
}

impl Machine for Asker {
    type Mail = ();

    fn handle(&mut self, _: Time, event: Event<'_, ()>, _: &mut impl Io<()>) {
        let answer = if let Event::Frame(_, frame) = event { decode(frame).ok() } else { None };
        self.answer.get_or_insert(answer.unwrap_or(Answer::NotActive));
    }

    fn tick(&mut self, _: Time, io: &mut impl Io<()>) -> Time {
        if let Some((switch, question)) = self.question.take() {
            let link = io.dial(&switch);
            io.say(link, &ToSwitch::Ask(question));
        }
        Time::NEVER
    }
}

impl Rig {
    /// Describes the first problem that keeps the rack from being fully healthy and idle, or returns `None` if there is
    /// none.
    pub fn first_problem(&self) -> Option<String> {
        let view = self.view();
        let joined = |name: &str| {
            let (id, row) = view.part_named(name)?;
            self.holder(view, view.incarnation(id)?).filter(|_| row.state == PartState::Live && !row.drained)
        };
        if let Some(part) =
            self.parts.iter().find(|part| part.kind != PartKind::Controller && joined(&part.name).is_none())
        {
            return Some(format!("{} is not live", part.name));
        }
        if view.era.is_held() {
            return Some(format!("the rack is held: {:?}", view.era));
        }
        let is_given_up =
            |row: &GroupRow| row.is_missing() && matches!(view.regions[&row.region].state, RegionState::Lost(_));
        if let Some((id, row)) = view.groups.iter().find(|(_, row)| !self.is_whole(row) && !is_given_up(row)) {
            return Some(format!("group {id} is not whole: {row:?}"));
        }
        if let Some((id, row)) = view.tasks.iter().find(|(_, row)| row.state != TaskState::Running) {
            return Some(format!("task {id} is still {:?}", row.state));
        }
        let idle = view.active_switch().is_some() && self.consensus.leader().is_some() && self.consensus.is_quiet();
        (!idle).then(|| "there is no active switch or no leader, or commands wait".to_owned())
    }

    pub(crate) fn is_whole(&self, row: &GroupRow) -> bool {
        let current = row.members.iter().all(|incarnation| self.holder(self.view(), *incarnation).is_some());
        current && row.rebuild_target.is_none() && row.members.len() == usize::from(row.replicas)
    }

    /// Sends `question` to the active switch, and waits for the answer.
    pub fn ask(&mut self, question: Question) -> Option<Answer> {
        let switch = self.view().active_switch()?.1.endpoint(Lane::Control);
        let asker = share(Asker { question: Some((switch, question)), answer: None });
        let (site, identity, control) = (self.world.add_site(), share(Identity::Operator), Box::new(asker.clone()));
        let process =
            self.world.spawn(Launch { name: "operator".into(), site, identity, address: None, control, lanes: None });
        self.run_until(PATIENCE, |_| asker.borrow().answer.is_some());
        self.world.kill(process);
        asker.borrow_mut().answer.take()
    }

    /// Runs until `problem` has returned `None` for a period of `steady`. Fails with the last problem if that takes
    /// longer than [`PATIENCE`].
    fn wait_out(&mut self, steady: Nanos, problem: impl Fn(&Self) -> Option<String>) -> Result<(), String> {
        let (deadline, mut last_problem) = (self.now() + PATIENCE, self.now());
        loop {
            match problem(self) {
                None if self.now() - last_problem >= steady => return Ok(()),
                None => {}
                Some(problem) if self.now() > deadline => return Err(problem),
                Some(_) => last_problem = self.now(),
            }
            self.run_for(POLL);
        }
    }

    fn busy_task(&self) -> Option<String> {
        (0..self.tasks.len()).find(|task| !self.task_idle(*task)).map(|task| format!("t{task} still waits"))
    }

    pub(crate) fn order_all(&mut self, order: fn() -> Order) -> Result<(), String> {
        for task in 0..self.tasks.len() {
            self.order(task, order());
        }
        self.wait_out(0, Self::busy_task)
    }

    /// Waits for the rack to recover, reads all data back, and checks the run's history. Every fault must have been
    /// lifted.
    pub fn finish(mut self) -> Report {
        let slowest = self.world.latency().stall.max(self.world.latency().hop).max(self.consensus.lag);
        let recovery = self.recover();
        self.history.borrow_mut().record.expect(Promise::Resumes, recovery.is_ok(), || recovery.unwrap_err());

        let record = &self.history.borrow().record;
        // A paused client cannot notice its deadline, so the time to answer is not limited here. The wait for recovery
        // catches requests that never end.
        let limits = Limits { notice: 10 * MILLISECOND + 8 * slowest, answer: NEVER };
        let mut coverage = self.observer.coverage;
        let acknowledged = record.ops.iter().filter(|op| op.outcome == Outcome::Done).count();
        coverage.extend([
            ("half-page operations acknowledged", acknowledged as u64),
            ("turns", self.world.turns),
            ("simulated milliseconds", self.world.now() / MILLISECOND),
        ]);
        Report { tally: judge(record, limits).tally, coverage }
    }

    fn recover(&mut self) -> Result<(), String> {
        tracing::info!("RECOVERY");
        self.burst_after_commit = 0;
        self.consensus.lag = MILLISECOND;
        self.world.set_latency(Latency::CALM);
        for task in 0..self.tasks.len() {
            self.order(task, Order::Rest);
        }
        // A declaration that was proposed during a fault may still be on its way to the controller.
        self.run_for(SECOND / 5);
        for part in 0..self.parts.len() {
            self.revive(part);
        }
        self.wait_out(SECOND / 5, |rig| rig.first_problem().or_else(|| rig.busy_task()))?;
        if self.shape.layout != Layout::PartPerHost {
            self.check_copies_apart();
            self.lose_a_host();
            self.wait_out(SECOND / 5, |rig| rig.first_problem().or_else(|| rig.busy_task()))?;
            self.check_copies_apart();
        }
        if self.random.random_ratio(1, 4) {
            self.survive_partial_switch_fault()?;
            self.wait_out(SECOND / 5, |rig| rig.first_problem().or_else(|| rig.busy_task()))?;
        }

        tracing::info!("READ-BACK");
        self.order_all(|| Order::ReadAll)?;
        self.order_all(|| Order::Close(0))?;
        self.wait_out(0, |rig| rig.view().tasks.keys().next().map(|id| format!("task {id} outlives its process")))?;
        for region in self.named_regions() {
            self.read_back(region)?;
        }
        self.wait_out(0, Self::first_problem)?;
        self.compare_copies()?;
        self.wait_out(0, Self::leak)
    }

    pub(crate) fn named_regions(&self) -> Vec<RegionIndex> {
        let regions = &self.history.borrow().record.regions;
        self.observer.regions.keys().copied().filter(|region| regions[*region].name.starts_with('r')).collect()
    }

    /// The command that makes a broken region usable again. The checkers cannot judge contents that have gone back.
    pub fn remedy(&self, region: RegionIndex) -> Option<Command> {
        let id = self.observer.regions[&region];
        let row = &self.view().regions[&id];
        match row.state {
            RegionState::Sound => None,
            RegionState::Tainted(_) if !self.observer.stale.contains(&(id, row.generation)) => {
                Some(Command::Untaint(self.region_name(region)))
            }
            RegionState::Tainted(_) | RegionState::Lost(_) => Some(Command::Reset(self.region_name(region))),
        }
    }

    /// Starts a task that reads all of `region` and then writes to it, and checks that the task is served.
    fn read_back(&mut self, region: RegionIndex) -> Result<(), String> {
        if let Some(remedy) = self.remedy(region) {
            self.command(remedy).map_err(|refusal| format!("r{region} cannot be healed: {refusal}"))?;
        }
        let (first, page) = (self.history.borrow().record.ops.len(), self.history.borrow().pages[region][0]);
        let processor = self.parts(PartKind::Processor)[0];
        let task =
            self.start_task(TaskSpec { class: Class::INDEPENDENT, depth: 1, ..TaskSpec::on(processor, &[region]) });
        self.order(task, Order::ReadAll);
        self.request(task, Verb::Write, region, page);
        self.request(task, Verb::Flush, region, page);
        self.run_until(PATIENCE, |rig| rig.task_idle(task));
        self.close_task(task);
        self.run_until(PATIENCE, |rig| !rig.task_lives(task));

        let record = &self.history.borrow().record;
        // A page that is corrupt on one copy is lost if the other copy is dropped before the page is repaired.
        let excused = record.regions[region].durable && self.observer.rotted && self.observer.storage_faults.0 > 0;
        let ops = &record.ops[first..];
        let served = !ops.is_empty() && ops.iter().all(|op| op.outcome == Outcome::Done || excused);
        if served { Ok(()) } else { Err(format!("t{task} was not served from r{region}")) }
    }

    /// Has the switch scrub every group, and checks its result against the blades' actual contents.
    fn compare_copies(&mut self) -> Result<(), String> {
        let Some(Answer::Scrub(scrubbed)) = self.ask(Question::Scrub) else { return Err("the scrub failed".into()) };
        let view = self.view();
        for (id, row) in &view.groups {
            let holders = row.members.iter().filter_map(|incarnation| self.holder(view, *incarnation));
            let copies: Vec<_> = holders.map(|part| part.disk.copy(*id).unwrap_or_default().pages).collect();
            let rotten = copies.iter().flat_map(BTreeMap::values).any(Option::is_none);
            let scrub = scrubbed.iter().find(|it| it.group == *id);
            let agreed = scrub.is_some_and(|it| it.copies == row.replicas && (it.differing > 0) == rotten);
            let promise = match (row.floor, self.observer.disk_damaged) {
                (None, _) => Promise::WritesSurvive,
                (Some(_), false) => Promise::FlushesSurvive,
                (Some(_), true) => Promise::OldDisksCatchUp,
            };
            let equal = copies.iter().all(|copy| *copy == copies[0]);
            let complaint = || format!("group {id}'s copies are equal: {equal}; the scrub found {scrub:?}");
            self.history.borrow_mut().record.expect(promise, equal && agreed, complaint);
        }
        Ok(())
    }

    /// Describes a task or a group that some part still holds although it should have freed it, if there is one.
    fn leak(&self) -> Option<String> {
        self.parts.iter().find_map(|part| {
            let placed = |row: &GroupRow| {
                row.members.iter().any(|incarnation| self.view().parts[&incarnation.part].name == part.name)
            };
            let stray = part.disk.copies().into_iter().find(|group| !self.view().groups.get(group).is_some_and(placed));
            let tasks = part.processor.as_ref().map_or(0, |processor| processor.borrow().task_count());
            (stray.is_some() || tasks > 0).then(|| format!("{} still has {tasks} tasks, or group {stray:?}", part.name))
        })
    }
}
