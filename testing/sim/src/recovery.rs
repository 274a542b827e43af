//! The end of every run: with all faults lifted, the rack must heal, serve everything, and keep nothing it should not.

use crate::client::{Order, Verb};
use crate::rig::{PATIENCE, TaskSpec};
use crate::world::{Latency, Launch, share};
use crate::{Layout, MILLISECOND, Rig, SECOND};
use fatewire_blade::Store;
use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, Nanos, Outcome, RegionIndex};
use fatewire_check::{Limits, Promise, Tally, judge};
use fatewire_wire::command::Command;
use fatewire_wire::switch::{Answer, Question, ToSwitch};
use fatewire_wire::view::{GroupRow, PartKind, PartState, RegionState, TaskState};
use fatewire_wire::{Endpoint, Event, Identity, Io, Lane, Machine, Time, decode};
use rand::Rng;
use std::collections::BTreeMap;

/// How often slow conditions are looked at.
const POLL: Nanos = 20 * MILLISECOND;

/// What a run came to.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The checks of each promise.
    pub tally: Tally,
    /// How often each thing of interest happened.
    pub coverage: BTreeMap<&'static str, u64>,
}

impl Report {
    /// Adds another run.
    pub fn add(&mut self, other: Self) {
        self.tally.add(other.tally);
        other.coverage.into_iter().for_each(|(what, count)| *self.coverage.entry(what).or_default() += count);
    }
}

/// The operator, with one question for a switch.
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
    /// The first thing that keeps the rack from being whole, if anything does.
    pub fn unwell(&self) -> Option<String> {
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
        if let Some((id, row)) = view.groups.iter().find(|(_, row)| !self.is_whole(row)) {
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

    /// Asks the active switch.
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

    /// Waits until `trouble` has found nothing for `steady`.
    fn wait_out(&mut self, steady: Nanos, trouble: impl Fn(&Self) -> Option<String>) -> Result<(), String> {
        let (deadline, mut last_trouble) = (self.now() + PATIENCE, self.now());
        loop {
            match trouble(self) {
                None if self.now() - last_trouble >= steady => return Ok(()),
                None => {}
                Some(trouble) if self.now() > deadline => return Err(trouble),
                Some(_) => last_trouble = self.now(),
            }
            self.run_for(POLL);
        }
    }

    fn busy_task(&self) -> Option<String> {
        (0..self.tasks.len()).find(|task| !self.task_idle(*task)).map(|task| format!("t{task} still waits"))
    }

    pub(crate) fn order_all(&mut self, order: fn() -> Order) -> Result<(), String> {
        (0..self.tasks.len()).for_each(|task| self.order(task, order()));
        self.wait_out(0, Self::busy_task)
    }

    /// Requires recovery, reads everything back, and judges the run. Every fault must have been lifted.
    pub fn finish(mut self) -> Report {
        let slowest = self.world.latency().stall.max(self.world.latency().hop).max(self.consensus.lag);
        let recovery = self.recover();
        self.history.borrow_mut().record.expect(Promise::Resumes, recovery.is_ok(), || recovery.unwrap_err());

        let record = &self.history.borrow().record;
        // A paused client cannot see its deadline pass, so that is left to the wait for recovery.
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
        (self.stir, self.consensus.lag) = (0, MILLISECOND);
        self.world.set_latency(Latency::CALM);
        (0..self.tasks.len()).for_each(|task| self.order(task, Order::Rest));
        // A verdict that was reached during a fault may still be on its way to the controller.
        self.run_for(SECOND / 5);
        (0..self.parts.len()).for_each(|part| self.revive(part));
        self.wait_out(SECOND / 5, |rig| rig.unwell().or_else(|| rig.busy_task()))?;
        if self.shape.layout != Layout::PartPerHost {
            self.check_copies_apart();
            self.lose_a_host();
            self.wait_out(SECOND / 5, |rig| rig.unwell().or_else(|| rig.busy_task()))?;
            self.check_copies_apart();
        }
        if self.random.random_ratio(1, 4) {
            self.ride_out_a_half_fault()?;
            self.wait_out(SECOND / 5, |rig| rig.unwell().or_else(|| rig.busy_task()))?;
        }

        tracing::info!("READ-BACK");
        self.order_all(|| Order::ReadAll)?;
        self.order_all(|| Order::Close(0))?;
        self.wait_out(0, |rig| rig.view().tasks.keys().next().map(|id| format!("task {id} outlives its process")))?;
        self.named_regions().into_iter().try_for_each(|region| self.read_back(region))?;
        self.wait_out(0, Self::unwell)?;
        self.compare_copies()?;
        self.wait_out(0, Self::leak)
    }

    pub(crate) fn named_regions(&self) -> Vec<RegionIndex> {
        let regions = &self.history.borrow().record.regions;
        self.observer.regions.keys().copied().filter(|region| regions[*region].name.starts_with('r')).collect()
    }

    /// The command that makes a broken region usable again.
    pub fn remedy(&self, region: RegionIndex) -> Option<Command> {
        match self.view().regions[&self.observer.regions[&region]].state {
            RegionState::Sound => None,
            RegionState::Tainted(_) => Some(Command::Untaint(self.region_name(region))),
            RegionState::Lost(_) => Some(Command::Reset(self.region_name(region))),
        }
    }

    /// Has a new task read all of a region, and then write to it.
    fn read_back(&mut self, region: RegionIndex) -> Result<(), String> {
        if let Some(remedy) = self.remedy(region) {
            self.command(remedy).map_err(|refusal| format!("r{region} cannot be healed: {refusal}"))?;
        }
        let (first, page) = (self.history.borrow().record.ops.len(), self.history.borrow().pages[region][0]);
        let processor = self.parts(PartKind::Processor)[0];
        let task =
            self.start_task(TaskSpec { class: Class::INDEPENDENT, depth: 1, ..TaskSpec::on(processor, &[region]) });
        self.order(task, Order::ReadAll);
        [Verb::Write, Verb::Flush].into_iter().for_each(|verb| self.request(task, verb, region, page));
        self.run_until(PATIENCE, |rig| rig.task_idle(task));
        self.close_task(task);
        self.run_until(PATIENCE, |rig| !rig.task_lives(task));

        let record = &self.history.borrow().record;
        // A page that rots on one copy is gone if the other is dropped before a repair.
        let excused = record.regions[region].durable && self.observer.rotted && self.observer.storage_faults.0 > 0;
        let ops = &record.ops[first..];
        let served = !ops.is_empty() && ops.iter().all(|op| op.outcome == Outcome::Done || excused);
        if served { Ok(()) } else { Err(format!("t{task} was not served from r{region}")) }
    }

    /// Has the switch scrub, and then looks at the disks too.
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

    /// Something that a part keeps although all tasks have gone.
    fn leak(&self) -> Option<String> {
        self.parts.iter().find_map(|part| {
            let placed = |row: &GroupRow| {
                row.members.iter().any(|incarnation| self.view().parts[&incarnation.part].name == part.name)
            };
            let stray = part.disk.groups().into_iter().find(|group| !self.view().groups.get(group).is_some_and(placed));
            let tasks = part.processor.as_ref().map_or(0, |processor| processor.borrow().task_count());
            (stray.is_some() || tasks > 0).then(|| format!("{} still has {tasks} tasks, or group {stray:?}", part.name))
        })
    }
}
