//! The role of the active switch, from its promotion on.
//!
//! After a takeover the switch opens every mirror group at once. That is safe, because raising the epoch on the blades
//! only fences the old switch sooner. Requests wait until the switch has a lease.
//!
//! Declarations also wait until the switch has rebuilt the edges, which say which task has read or written which
//! region. Each processor reports what its tasks touched, and each blade reports which tasks wrote its regions. If
//! neither end of an edge can report, the mapping counts as both read and written.

use super::Base;
use super::balance::Balancer;
use super::cuts::Cuts;
use super::declaration::{Declaration, Untold};
use super::departures::Departures;
use super::detector::diagnosis;
use super::detector::reach::Reach;
use super::detector::slowness::Load;
use super::detector::suspects::Suspects;
use super::detector::trials::Trials;
use super::failover::announcer::Announcer;
use super::failover::confirmation::Confirmation;
use super::failover::lease::Lease;
use super::failover::standby::Standby;
use super::failover::vouching::Vouching;
use super::groups::Groups;
use super::marks::MarkKeeper;
use super::processors::Processors;
use super::scrub::Scrubs;
use super::surveys::{Known, Surveys};
use super::vetting::Vetting;
use super::watermark_query::WatermarkQuery;
use super::what_ifs::WhatIfs;
use crate::mail::{Mail, Message, Report};
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::{Cause, Edge, Seeds, Touch};
use fatewire_wire::switch::{Answer, Health, Opinion, Question, ToProcessor, ToSwitch};
use fatewire_wire::view::{Change, Detect, MappingRow, PartKind, RegionState, TaskRow, TaskState, Update, View};
use fatewire_wire::{Event, Incarnation, Io, Lane, LinkId, Malformed, PipelineId, SwitchEpoch, TaskId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Rebuilds pause for this long whenever a heartbeat is late, in case their traffic has saturated the link that carries
/// it.
const REBUILD_PAUSE: Duration = Duration::from_millis(50);

pub struct ActiveRole {
    epoch: SwitchEpoch,
    began: Time,
    lease: Lease,
    reach: Reach,
    processors: Processors,
    groups: Groups,
    marks: MarkKeeper,
    declaration: Declaration,
    scrubs: Scrubs,
    vetting: Vetting,
    cuts: Cuts,
    what_ifs: WhatIfs,
    announcer: Announcer,
    confirmation: Confirmation,
    vouching: Vouching,
    watermark_query: WatermarkQuery,
    departures: Departures,
    surveys: Surveys,
    balancer: Balancer,
    /// The tasks that the controller has condemned. The switch must hold them, and then propose their declaration.
    condemned: BTreeMap<TaskId, Cause>,
    doubted: BTreeSet<Incarnation>,
    unlinked: BTreeSet<Incarnation>,
    reports: BTreeMap<PipelineId, Report>,
}

fn condemnation(row: &TaskRow) -> Option<Cause> {
    match &row.state {
        TaskState::Condemned(cause) => Some(cause.clone()),
        TaskState::Running | TaskState::Failed(_) => None,
    }
}

fn has_tasks(view: &View, processor: Incarnation) -> bool {
    view.tasks.values().any(|task| task.processor == processor.part)
}

impl ActiveRole {
    /// Takes over, with what this switch has learned about its predecessor as the `standby`.
    pub fn begin(now: Time, base: &mut Base, epoch: SwitchEpoch, standby: &Standby, io: &mut impl Io<Mail>) -> Self {
        tracing::info!(switch_epoch = epoch.number(), "promoted");
        let view = base.uplink.view();
        base.tables.begin_switch_epoch(epoch);
        base.watch.begin_switch_epoch(view, epoch, io);
        Self {
            epoch,
            began: now,
            lease: Lease::new(now, base, epoch, standby),
            reach: Reach::new(base, standby.last_report()),
            processors: Processors::inherit(now, view, standby.timing(base).slack(), standby.excused()),
            groups: Groups::inherit(view, epoch, io),
            marks: MarkKeeper::inherit(view),
            declaration: Declaration::default(),
            scrubs: Scrubs::default(),
            vetting: Vetting::default(),
            cuts: Cuts::inherit(view),
            what_ifs: WhatIfs::default(),
            announcer: Announcer::new(now),
            confirmation: Confirmation::default(),
            vouching: Vouching::default(),
            watermark_query: WatermarkQuery::default(),
            departures: Departures::inherit(view),
            surveys: Surveys::default(),
            balancer: Balancer::new(now, epoch, base.balancing),
            condemned: view.tasks.iter().filter_map(|(id, row)| Some((*id, condemnation(row)?))).collect(),
            doubted: BTreeSet::new(),
            unlinked: BTreeSet::new(),
            reports: BTreeMap::new(),
        }
    }

    /// Sends the failure notices in `update`. They are urgent, so call this before anything else handles the update.
    pub fn notify(&mut self, view: &View, update: &Update, io: &mut impl Io<Mail>) {
        self.processors.notify(view, update, io);
    }

    /// Handles `update`, after the loader has applied it to the tables.
    pub fn update(&mut self, now: Time, base: &mut Base, update: &Update, io: &mut impl Io<Mail>) {
        self.processors.pass_on_resets(base.uplink.view(), update, io);
        self.processors.pass_on_growth(base.uplink.view(), update, io);
        self.vetting.update(base.uplink.view(), update);
        let mut lost_writes = false;
        for change in &update.changes {
            match change {
                Change::Part(_, Some(row)) if row.kind == PartKind::Processor => self.announcer.expect(now),
                Change::Part(part, Some(row)) if base.uplink.me().is_some_and(|me| me.part == *part) => {
                    self.lease.stands_in &= row.drained;
                }
                Change::Task(id, row) => {
                    let cause = row.as_ref().and_then(condemnation);
                    lost_writes |= matches!(cause, Some(Cause::LostWrites(_)));
                    match cause {
                        Some(cause) => self.condemned.insert(*id, cause),
                        None => self.condemned.remove(id),
                    };
                }
                _ => {}
            }
        }
        // Tasks that lost writes must be held before their volume serves again. Other condemned tasks wait for the next
        // tick, so that a burst of crashes costs only one computation of the domain in each turn.
        if lost_writes {
            self.hold(now, base, io);
        }
        self.groups.update(now, base, update, io);
        self.marks.update(base.uplink.view(), update, &self.groups, io);
        self.departures.update(base.uplink.view(), update);
    }

    pub fn answered(&mut self, now: Time, view: &View, id: RequestId, outcome: &Outcome, io: &mut impl Io<Mail>) {
        if self.declaration.answered(now, view.version, id, outcome) {
            self.groups.go_on_without(view, &self.declaration.proposed_parts().collect(), io);
        }
        self.groups.answered(id, outcome, io);
        self.lease.answered(id, outcome);
        self.confirmation.answered(id, outcome);
        self.vouching.answered(id);
        self.departures.answered(id, outcome);
        self.cuts.answered(id, outcome);
        self.surveys.answered(now, id, outcome);
    }

    pub fn granted_by_controller(&mut self, now: Time, base: &Base, switch_epoch: SwitchEpoch, asked: Time) {
        self.lease.granted_by_controller(now, base, switch_epoch, asked);
    }

    /// Handles an opinion that a controller replica has relayed from the part called `name`.
    pub fn opinion_relayed(
        &mut self,
        base: &mut Base,
        name: &str,
        switch_epoch: SwitchEpoch,
        opinion: Option<Opinion>,
    ) {
        let sender = base.uplink.view().part_named(name);
        if let Some((standby, _)) = sender.filter(|(_, row)| row.kind == PartKind::Switch && switch_epoch == self.epoch)
        {
            base.watch.heard_of(standby);
            self.reach.received(base, opinion);
        }
    }

    /// Handles `event` if it is on a link that the active role has dialled, and returns whether it was.
    pub fn handle_dialled(
        &mut self,
        now: Time,
        base: &mut Base,
        event: &Event<'_, Mail>,
        io: &mut impl Io<Mail>,
    ) -> bool {
        self.lease.handle(now, base, event, &mut self.reach, io)
            || self.announcer.handle(base, event, io)
            || self.reach.trials.handle(base, event, io)
    }

    pub fn trials(&mut self) -> &mut Trials {
        &mut self.reach.trials
    }

    pub fn accepted_link_closed(&mut self, base: &Base, link: LinkId) {
        self.processors.closed(link, |part| base.watch.is_silent(part));
        self.what_ifs.closed(link);
    }

    pub fn processor_said(
        &mut self,
        base: &mut Base,
        link: LinkId,
        name: &str,
        message: ToSwitch,
        io: &mut impl Io<Mail>,
    ) -> Result<(), Malformed> {
        let view = base.uplink.view();
        let incarnation = match message {
            ToSwitch::Report { processor, .. } => processor,
            _ => self.processors.on_link(link).ok_or(Malformed)?,
        };
        let row = view.parts.get(&incarnation.part).filter(|row| row.kind == PartKind::Processor && row.name == name);
        row.filter(|row| row.epoch >= incarnation.epoch).ok_or(Malformed)?;
        if view.alive(incarnation).is_none() {
            io.say(link, &ToProcessor::Fenced);
            return Err(Malformed);
        }
        match message {
            ToSwitch::Report { switch, touches, .. } if switch == self.epoch => {
                let processor_of = |touch: &Touch| Some(view.tasks[&view.mappings.get(&touch.mapping)?.task].processor);
                for touch in touches.iter().filter(|it| processor_of(it) == Some(incarnation.part)) {
                    base.loader.restore(touch);
                }
                self.declaration.invalidate();
                if let Some(old) = self.processors.report(view, incarnation, link, io) {
                    io.close(old);
                }
                self.processors.tell_of_growth(view, |row| view.tasks[&row.task].processor == incarnation.part, io);
            }
            ToSwitch::Beat(beat) => self.processors.beat(incarnation, beat),
            ToSwitch::Watermarks(watermarks) => self.watermark_query.answered(incarnation, link, watermarks),
            ToSwitch::CacheWritten(task, cut) => self.cuts.cache_written(task, cut),
            ToSwitch::Held(serial) => self.processors.confirmed(incarnation, serial),
            _ => return Err(Malformed),
        }
        base.watch.heard(incarnation.part);
        Ok(())
    }

    pub fn mail(&mut self, now: Time, base: &mut Base, message: Message, io: &mut impl Io<Mail>) {
        let view = base.uplink.view();
        match message {
            Message::Marks(group, marks) => {
                marks.touches().for_each(|touch| base.loader.restore(&touch));
                self.declaration.invalidate();
                self.marks.found(group, marks);
            }
            Message::Cleared(group, mappings) => {
                self.marks.cleared(group, mappings);
                self.surveys.wake();
            }
            Message::Released(group, served) => {
                self.marks.released(view, group);
                self.groups.released(view, group, served, io);
                self.departures.ask(view, group, &self.groups, io);
            }
            Message::Flushed(group, version) => self.departures.flushed(view, group, version),
            Message::QueryWatermarks(group) => self.watermark_query.request(group),
            Message::Scrubbed(result) => self.scrubs.scrubbed(result, &self.groups),
            Message::CutStep(group, attempt, step) => self.cuts.step(now, (group, attempt), step, &self.groups, io),
            Message::Vet(volume, blade) => self.vetting.ask(now, view, (volume, blade), &self.groups, io),
            Message::Harmless(group, blade) => self.vetting.harmless(view, group, blade, &self.groups, io),
            Message::Commit(group, epoch, commit) => self.groups.commit(group, epoch, commit),
            Message::Report(pipeline, report) => {
                self.balancer.count(&report.requests);
                for (name, at) in &report.relays_heard {
                    if let Some(processor) = view.part_named(name).and_then(|(part, _)| view.incarnation(part)) {
                        base.watch.heard_by_pipeline(processor, now.since(*at));
                    }
                }
                // A rebuild loads its blades unevenly, and an emulated delay is no fault.
                if report.rebuilding.is_empty() && !view.fabric.is_set() {
                    base.watch.slowness.lanes_answered(now, &report.round_trips);
                }
                let earlier = self.reports.get(&pipeline).map_or(&[][..], |it| &it.blade_operations);
                base.watch.slowness.count(earlier, &report.blade_operations);
                self.reports.insert(pipeline, *report);
            }
            Message::Looked(pipeline) => base.lanes.looked(pipeline),
            Message::Writers(group, writers) => {
                for touch in &writers {
                    base.loader.restore(touch);
                }
                self.groups.unheard.remove(&group);
                self.declaration.invalidate();
            }
            other => unreachable!("a pipeline's mail came to the supervisor: {other:?}"),
        }
    }

    pub fn ask(&mut self, now: Time, base: &Base, link: LinkId, question: Question, io: &mut impl Io<Mail>) {
        let view = base.uplink.view();
        let answer = match question {
            Question::Health => Answer::Health(self.health(now, base)),
            Question::WhatIf(seeds) => return self.what_ifs.ask(link, seeds),
            Question::Touches => {
                let touches = view.mappings.keys().filter_map(|id| base.loader.touch(*id));
                Answer::Touches(touches.filter(|touch| touch.edge != Edge::NONE).collect())
            }
            Question::Scrub => return self.scrubs.ask(link, None),
            Question::ScrubMirrorsOf(blade) => return self.scrubs.ask(link, Some(blade)),
        };
        io.say(link, &answer);
    }

    fn health(&self, now: Time, base: &Base) -> Health {
        let mut health = Health {
            serving: base.tables.leased(now),
            trouble: base.tables.diagnosis.load().as_deref().cloned(),
            suspects: self.doubted.iter().map(|incarnation| incarnation.part).collect(),
            unlinked: self.unlinked.iter().map(|incarnation| incarnation.part).collect(),
            held: self.declaration.held_tasks().collect(),
            forgotten: base.watch.forgotten(base.uplink.view()),
            ..base.health()
        };
        let mut operations = BTreeMap::new();
        for (pipeline, report) in &self.reports {
            health.pipelines.resize(usize::from(pipeline.0), Default::default());
            health.pipelines.push(report.counters);
            health.stalled.extend_from_slice(&report.stalled);
            health.flaws.extend_from_slice(&report.flaws);
            health.rebuilding.extend_from_slice(&report.rebuilding);
            for (part, count) in &report.blade_operations {
                *operations.entry(*part).or_default() += count;
            }
        }
        Health { blade_operations: operations.into_iter().collect(), ..health }
    }

    /// The first step in handling a failure: decides which parts are suspects, and holds their domain in the tables and
    /// at the processors.
    fn hold(&mut self, now: Time, base: &mut Base, io: &mut impl Io<Mail>) {
        self.lease.measure_congestion(now, base);
        for (pipeline, report) in &self.reports {
            for (incarnation, at) in &report.heard {
                base.watch.heard_by_pipeline(*incarnation, now.since(*at));
            }
            for (incarnation, _) in &report.unanswered {
                if base.watch.returned.contains(incarnation) {
                    io.post(Lane::Data(*pipeline), Mail(Message::Redial(*incarnation)));
                }
            }
        }
        let sound_for = self.lease.isolation.sound_for(base);
        self.reach.weigh(now, base, &self.processors, &self.reports, (&mut self.lease.congestion, sound_for));
        let (view, proposed) = (base.uplink.view(), self.declaration.proposed_parts());
        let suspects = Suspects::weigh(&self.reach.table, &self.reach.judge, view, proposed, |blade, is_doubted| {
            base.watch.may_hide_last_copy(view, blade, is_doubted)
        });
        (self.doubted, self.unlinked) = (suspects.doubted, suspects.unlinked);
        let mut seeds = Seeds {
            parts: suspects.verdicts,
            tasks: self.condemned.clone(),
            regions: self.marks.seeds(base.uplink.view()),
        };
        seeds.regions.extend(self.groups.missing.seeds(base.uplink.view()));
        // While processors are still confirming the current hold, newly condemned tasks are left for the next
        // declaration, unless they lost writes. Each could add a program that takes a whole lease to freeze, so a
        // stream of crashes could otherwise delay the declaration for ever.
        if self.processors.are_awaited() && self.declaration.is_unproposed() {
            let known = &self.declaration.seeds().tasks;
            seeds.tasks.retain(|id, cause| known.contains_key(id) || matches!(cause, Cause::LostWrites(_)));
        }

        let view = base.uplink.view();
        base.loader.hold_doubted(now, self.groups.doubted_regions(view), self.declaration.held());
        let processors = self.processors.owing_touches().map(|incarnation| incarnation.part).collect();
        let untold = Untold { processors, groups: &self.groups.unheard, inherited: self.groups.inherited };
        let unreported = &untold.processors;
        let unheard: BTreeSet<_> = self.groups.unheard.values().take_while(|_| !unreported.is_empty()).collect();
        // A lost region has no blades left to report.
        let is_unheard = |id| unheard.contains(&id) || matches!(view.regions[&id].state, RegionState::Lost(_));
        let unknowable =
            |row: &MappingRow| unreported.contains(&view.tasks[&row.task].processor) && is_unheard(row.region);
        if self.declaration.hold(now, view, &mut base.loader, seeds, &untold, unknowable) {
            self.processors.hold(view, self.declaration.held_tasks(), io);
        }
        self.marks.accept(view, &self.groups, |task| self.declaration.holds(task), io);
        self.what_ifs.answer(base, &untold, io);
    }

    /// Whether the switch knows enough about the edges from before its promotion. If a report could change the domain,
    /// every processor with tasks must have reported or be among the seeds. So must a member of each taintable group,
    /// unless the silence timeout has passed, or a last copy's grace if the domain assumes a write that it could rule out.
    fn knows_edges(&self, now: Time, base: &Base) -> bool {
        let (view, dead) = (base.uplink.view(), &self.declaration.seeds().parts);
        if self.awaits_roll_call(view) {
            return false;
        }
        let may_speak = |group| view.groups[group].members.iter().any(|member| !dead.contains_key(member));
        let Detect { silence, last_copy_grace, .. } = Detect::default();
        let wait = if self.declaration.needs_writers() { last_copy_grace } else { silence };
        let patience = self.began + wait + base.timing.slack();
        let is_awaited = |incarnation| !dead.contains_key(&incarnation) && has_tasks(view, incarnation);
        !(self.declaration.needs_reports() && self.processors.owing_touches().any(is_awaited))
            && (patience <= now || !self.groups.unheard.keys().any(may_speak))
    }

    /// Whether the domain has a task whose processor has missed the roll call, and has not certainly ended. Switches that the log
    /// has forgotten may still serve that task.
    fn awaits_roll_call(&self, view: &View) -> bool {
        let is_seed = |part| self.declaration.seeds().parts.keys().any(|it| it.part == part);
        let processors = self.declaration.held_tasks().filter_map(|task| Some(view.tasks.get(&task)?.processor));
        processors
            .take_while(|_| !view.era.absent.is_empty())
            .any(|part| view.era.absent.contains(&part) && !is_seed(part))
    }

    /// The second step: proposes the held domain, once the hold is in force everywhere. Returns the time at which to
    /// call again.
    fn declare(&mut self, now: Time, base: &mut Base) -> Time {
        // A proposal cannot be withdrawn, and a silent part may recover before an unreachable controller does. So a
        // silence is proposed only while the controller answers.
        let answerable = !self.declaration.rests_on_silence() || self.lease.hears_controller(now, base);
        if *self.declaration.seeds() == Seeds::default() || !answerable || !self.knows_edges(now, base) {
            return Time::NEVER;
        }
        let binds_at = self.processors.hold_binds_at().max(base.loader.holds_bind_at());
        if binds_at <= now { self.declaration.propose(now, base, self.epoch) } else { binds_at }
    }

    /// Reports the edges that the controller's pending steps need. After a takeover, the edges of a region are unknown
    /// until its blades have named its writers, and each processor that maps it has reported or been declared dead.
    fn survey(&mut self, now: Time, base: &mut Base) -> Time {
        let view = base.uplink.view();
        if view.pending.is_empty() {
            return Time::NEVER;
        }
        let unreported: BTreeSet<_> = self.processors.owing_touches().map(|incarnation| incarnation.part).collect();
        let mappings = view.mappings.values().take_while(|_| !unreported.is_empty());
        let owed = mappings.filter(|row| unreported.contains(&view.tasks[&row.task].processor)).map(|row| row.region);
        let unknown = owed.chain(self.groups.unheard.values().copied()).chain(self.marks.unjudged()).collect();
        let known = Known { processors: &self.processors, declaration: &self.declaration, marks: &self.marks, unknown };
        self.surveys.propose(now, base, &known, self.epoch)
    }

    pub fn tick(&mut self, now: Time, base: &mut Base, io: &mut impl Io<Mail>) -> Time {
        self.hold(now, base, io);
        self.reach.try_parts(base, &self.processors, io);
        self.lease.pass_on_excuses(now, self.processors.excuses(now));
        let probe = self.declaration.rests_on_silence();
        let mut due = self.lease.tick(now, base, probe, &self.reach, io);
        if let Some(at) = self.lease.started(now) {
            self.processors.switch_epoch_started(at);
            self.groups.propose(now, base);
            due = due.min(self.cuts.tick(now, base, self.epoch, (&self.groups, &self.processors), io));
            due = due.min(self.declare(now, base)).min(self.survey(now, base));
            self.departures.propose(now, base, self.epoch);
            self.confirmation.tick(now, base, self.epoch);
            self.vouching.tick(now, base, self.epoch);
            // The old switch's lease is over, so even a task that was admitted just before the failover has its watermarks
            // by now.
            self.watermark_query.tick(base.uplink.view(), &self.processors, &self.groups, io);
        }
        if base.tables.leased(now) {
            self.processors.grant(now, base.uplink.view(), base.timing.slack(), io);
        }
        if base.watch.misses_a_heartbeat(base.uplink.view()) {
            base.tables.pause_rebuilds(now + REBUILD_PAUSE);
        }
        diagnosis::publish(now, base, &self.lease, &self.reach);
        for (group, blade) in base.watch.strays.drain(..) {
            self.groups.stray_listed(base.uplink.view(), group, blade, io);
        }
        self.scrubs.tick(base.uplink.view(), &self.groups, io);
        let is_rebuilding = self.reports.values().any(|report| !report.rebuilding.is_empty());
        self.balancer.tick(now, base, self.doubted.is_empty() && !is_rebuilding);
        let load = match self.lease.congestion.is_loaded() {
            _ if is_rebuilding => Load::Rebuild,
            true => Load::Requests,
            false => Load::Light,
        };
        if let Some((blade, by)) = base.watch.slowness.tick(now, self.reach.table.host, base.timing, load) {
            base.uplink.propose(now, Command::ReportSlowness { switch: self.epoch, blade, by });
        }
        let view = base.uplink.view();
        self.departures.start(view, &self.groups, io);
        due.min(self.announcer.tick(now, view, self.processors.unreported(view), io))
    }
}
