//! The processor's state, and the routing of its events.

mod rejoin;

use crate::clients::Clients;
use crate::endings::Batch;
use crate::history::Histories;
use crate::holds::Holds;
use crate::host::{BlockingJob, Host, HostEvent};
use crate::pending::Pending;
use crate::proposals::{Proposal, Proposals};
use crate::question_queue::QuestionQueue;
use crate::services::Services;
use crate::shutdown::Shutdown;
use crate::switch_link::SwitchLink;
use crate::task::Task;
use crate::unclaimed_rows::UnclaimedRows;
use crate::volumes::Volumes;
use crate::wakers::Wakers;
use fatewire_uplink::{Departure, Heard, Uplink};
use fatewire_wire::command::{Command, Join, Outcome, Refusal, TaskEnd};
use fatewire_wire::control_page::Switch;
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::Cause;
use fatewire_wire::era::Succession;
use fatewire_wire::machine::Exit;
use fatewire_wire::processor::Answer;
use fatewire_wire::switch::{ToProcessor, ToSwitch};
use fatewire_wire::view::{Change, Detect, PartRow, TaskState, Update};
use fatewire_wire::{
    Boot, Endpoint, Event, Identity, Incarnation, Io, LinkId, Machine, RackId, TaskId, Time, Timing, decode,
};
use std::collections::BTreeMap;

/// One incarnation of a processor blade.
pub struct Processor<H> {
    pub(crate) host: H,
    pub(crate) name: String,
    pub(crate) boot: Boot,
    pub(crate) rack: RackId,
    pub(crate) timing: Timing,
    /// The number of processor blades on this host for each core, rounded up.
    pub(crate) processors_per_core: u32,
    /// The shutdown in progress, once one has been requested.
    pub(crate) shutdown: Option<Shutdown>,
    /// Whether a switch has ever answered this incarnation.
    was_reached: bool,
    /// Set while a dead incarnation that has nothing to end waits for a switch before it restarts.
    pub(crate) departure: Option<Departure>,
    exit: Option<Exit>,

    pub(crate) uplink: Uplink,
    pub(crate) proposals: Proposals,
    pub(crate) unclaimed_rows: UnclaimedRows,
    pub(crate) crashes: Batch<(TaskId, Cause)>,
    /// Whether a batch from `crashes` is waiting for the controller's answer.
    pub(crate) condemning: bool,
    pub(crate) ends: Batch<(TaskId, TaskEnd)>,
    pub(crate) pending: Pending,

    pub(crate) link: SwitchLink,
    pub(crate) holds: Holds,

    pub(crate) tasks: BTreeMap<TaskId, Task>,
    /// See [`Processor::judge_generations`].
    ahead_of_rows: Vec<TaskId>,
    pub(crate) volumes: Volumes,
    pub(crate) wakers: Wakers,
    pub(crate) histories: Histories,
    /// No task's timer runs out before this.
    pub(crate) tasks_due: Time,
    pub(crate) to_ring: Vec<TaskId>,
    /// For the log: the names of the tasks whose notices the next ring delivers, each followed by a space.
    pub(crate) notified: String,
    pub(crate) clients: Clients,

    pub(crate) services: Services,
    pub(crate) blocking_jobs: Vec<BlockingJob>,

    pub(crate) question_queue: QuestionQueue,
    pub(crate) replies: Vec<(LinkId, Answer)>,
}

impl<H: Host> Processor<H> {
    /// A processor that starts to join at its first tick.
    pub fn new(rack: RackId, controllers: Vec<Endpoint>, timing: Timing, join: Join, host: H) -> Self {
        Self {
            host,
            name: join.name.clone(),
            boot: join.boot,
            rack,
            timing,
            processors_per_core: 1,
            shutdown: None,
            was_reached: false,
            departure: None,
            exit: None,
            uplink: Uplink::new(rack, controllers, timing, join),
            proposals: Proposals::default(),
            unclaimed_rows: UnclaimedRows::default(),
            crashes: Batch::new(),
            condemning: false,
            ends: Batch::new(),
            pending: Pending::new(),
            link: SwitchLink::default(),
            holds: Holds::default(),
            tasks: BTreeMap::new(),
            ahead_of_rows: Vec::new(),
            volumes: Volumes::default(),
            wakers: Wakers::default(),
            histories: Histories::default(),
            tasks_due: Time::NEVER,
            to_ring: Vec::new(),
            notified: String::new(),
            clients: Clients::default(),
            services: Services::new(),
            blocking_jobs: Vec::new(),
            question_queue: QuestionQueue::default(),
            replies: Vec::new(),
        }
    }

    /// Tells the processor that its host has `processors` processor blades and `cores` cores.
    pub fn share_host(&mut self, processors: usize, cores: usize) {
        self.processors_per_core = u32::try_from(processors.div_ceil(cores)).unwrap_or(u32::MAX).max(1);
        self.wakers.share_host(processors, cores);
    }

    /// The host that was passed to [`Processor::new`].
    pub fn host(&mut self) -> &mut H {
        &mut self.host
    }

    /// The switch that the tasks' control pages name.
    pub fn switch(&self) -> Option<&Switch> {
        self.link.switch()
    }

    /// Takes the jobs that the host must start. Call it after each turn.
    pub fn take_blocking_jobs(&mut self) -> Vec<BlockingJob> {
        std::mem::take(&mut self.blocking_jobs)
    }

    /// The number of tasks that the processor has a record of, including those whose end is not yet committed.
    pub fn task_count(&self) -> usize {
        self.tasks.len()
    }

    pub(crate) fn task(&mut self, id: TaskId) -> &mut Task {
        self.tasks.get_mut(&id).expect("a task's record outlasts its client")
    }

    pub(crate) fn propose(&mut self, now: Time, command: Command, proposal: Proposal) {
        self.proposals.insert(self.uplink.propose(now, command), proposal);
    }

    fn hear_controller(&mut self, now: Time, io: &mut impl Io<HostEvent>) {
        while let Some(heard) = self.uplink.poll() {
            match heard {
                Heard::Joined(me) => tracing::info!(epoch = me.epoch.0, "joined"),
                // The log has forgotten this incarnation's death.
                Heard::Rejoined { .. } if self.departure.is_some() => self.exit = Some(Exit::Fenced),
                Heard::Rejoined { is_whole } => self.rejoin(now, is_whole),
                Heard::Update(update) => self.on_update(now, update, io),
                Heard::Outcome(request, outcome) => self.on_outcome(now, request, outcome),
                Heard::Notices(notices) => self.notify_all(now, notices),
                Heard::Fenced => self.fence(now),
                Heard::Rejected(reason) => self.exit = Some(Exit::Failed(reason)),
                Heard::Lease(..) | Heard::Relayed(..) => {}
            }
        }
    }

    fn on_update(&mut self, now: Time, update: Update, io: &mut impl Io<HostEvent>) {
        let mut notices = Vec::new();
        for change in update.changes {
            match change {
                Change::Task(id, Some(row)) => match row.state {
                    TaskState::Failed(cause) => notices.push((id, cause)),
                    TaskState::Running if self.tasks.contains_key(&id) => {}
                    TaskState::Running => self.unclaimed_rows.saw(id, None),
                    // A condemned task ends only by a declaration, which will change its row again.
                    TaskState::Condemned(_) => {}
                },
                Change::Service(id, row) => self.on_service_row(now, id, row),
                Change::LocalQuota(tenant, bytes) => self.host.limit_loans(tenant, bytes),
                _ => {}
            }
        }
        self.notify_all(now, notices);
        self.judge_generations(now);
        self.uplink.forget_tasks();

        let Some((active, row)) = self.uplink.view().active_switch() else { return };
        self.follow(Switch { switch_epoch: active.epoch, name: row.name.clone(), address: row.address }, io);
    }

    /// Moves the processor and all its tasks to `switch`, unless that is of another era, or no later than the one that
    /// they follow.
    pub(crate) fn follow(&mut self, switch: Switch, io: &mut impl Io<HostEvent>) {
        let known = self.link.switch().map(|known| known.switch_epoch).unwrap_or_default();
        if Succession::of(self.uplink.view()).prefers(switch.switch_epoch, known) {
            for task in self.tasks.values() {
                task.control_page.set_switch(&switch);
            }
            self.to_ring.extend(self.tasks.iter().filter(|(_, task)| !task.is_dozing()).map(|(id, _)| id));
            self.link.follow(switch, io);
        }
    }

    fn on_outcome(&mut self, now: Time, request: RequestId, outcome: Outcome) {
        match self.proposals.remove(&request) {
            Some(Proposal::Admit(admitting)) => {
                self.admission_answered(now, *admitting, outcome);
                self.unclaimed_rows.admission_answered(request.serial);
            }
            Some(Proposal::Call(client)) => self.answer(client, outcome.map(fatewire_wire::local::Answer::of)),
            Some(Proposal::Attach(id)) => self.mapping_answered(id, None, outcome),
            Some(Proposal::Growth(id)) => self.growth_answered(now, id, outcome),
            Some(Proposal::Unmap(id, mapping)) => self.unmap_answered(now, id, mapping, outcome),
            Some(Proposal::Condemn(tasks)) => {
                self.condemning = false;
                self.crashes.retry(now, tasks.into_iter().filter(|_| outcome.is_err()));
            }
            Some(Proposal::EndAttempts(attempts)) if outcome.is_err() => self.services.over.retry(now, attempts),
            Some(Proposal::Detach(client, _)) => self.detach_answered(client, outcome),
            Some(Proposal::Resize(id, order)) => self.resize_answered(now, id, order, outcome),
            Some(Proposal::End(tasks)) => self.ends_answered(now, tasks, &outcome),
            Some(Proposal::EndAttempts(_)) | None => {}
        }
    }

    fn hear_switch(&mut self, now: Time, link: LinkId, message: ToProcessor, io: &mut impl Io<HostEvent>) {
        self.link.heard(&message);
        self.was_reached = true;
        match message {
            ToProcessor::Lease { asked, length } => self.on_lease(now, asked, length),
            ToProcessor::Hold { serial, tasks } => self.on_hold(now, serial, tasks),
            ToProcessor::Notice(notices) => self.notify_all(now, notices),
            ToProcessor::Advise { tasks, text } => self.on_advice(&tasks, &text),
            ToProcessor::VolumeNews(task, news) => {
                if let Some(client) = self.tasks.get(&task).and_then(|task| task.client) {
                    self.host.send(client, fatewire_wire::local::FromProcessor::VolumeNews(news));
                }
            }
            ToProcessor::ReportWatermarks(groups) => {
                io.say(link, &ToSwitch::Watermarks(self.volumes.report(&groups.into_iter().collect())));
            }
            ToProcessor::Generations(generations) => {
                for (task, mapping, generation) in generations {
                    if let Some(task) = self.tasks.get(&task) {
                        task.advance(mapping, generation);
                    }
                }
            }
            ToProcessor::Fenced => self.fence(now),
        }
    }

    fn fence(&mut self, now: Time) {
        // A successor would die as this one did. But only an exit ends tasks, attempts and calls, and that must not wait.
        let is_idle = self.tasks.is_empty() && self.proposals.is_empty() && !self.services.has_attempts();
        if is_idle && !self.was_reached {
            tracing::warn!("declared dead before any switch answered; waiting for one before joining again");
            self.departure.get_or_insert_with(|| Departure::new(now));
            return;
        }
        self.fail_all(now);
        let cause = format!("{} was declared dead before a controller majority answered it", self.name);
        // `Fenced` would send the caller to another blade, though the controller may have added its service.
        for client in self.proposals.detaching() {
            self.clients.end_call(client);
        }
        for client in self.clients.unadmitted() {
            self.answer(client, Err(Refusal::Fenced(cause.clone())));
        }
        self.exit = Some(Exit::Fenced);
    }

    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8], io: &mut impl Io<HostEvent>) {
        if self.link.is(link) {
            if let Ok(message) = decode(frame) {
                return self.hear_switch(now, link, message, io);
            }
        } else if self.question_queue.may_ask(link, frame.len(), io.queued(link))
            && let Ok(question) = decode(frame)
        {
            if let Some(question) = self.question_queue.queue(link, question) {
                self.on_question(now, link, question, io);
            }
            return;
        }
        tracing::debug!("closing a link after a frame that is malformed or out of turn");
        io.close(link);
        self.on_closed(now, link);
    }

    fn on_closed(&mut self, now: Time, link: LinkId) {
        self.question_queue.remove(link);
        if self.link.is(link) {
            self.link.lost(now);
        }
    }

    /// This incarnation and its row, once the controller has sent both.
    pub(crate) fn own_row(&self) -> Option<(Incarnation, &PartRow)> {
        self.uplink.me().and_then(|me| Some((me, self.uplink.view().alive(me)?)))
    }

    fn keep_switch_link(&mut self, now: Time, io: &mut impl Io<HostEvent>) -> Time {
        if self.link.is_in_doubt(now) {
            self.uplink.ping_now(now);
        }
        let Some((me, row)) = self.own_row() else { return Time::NEVER };
        // No lease is longer than the default class's, so no class's heartbeats may be rarer.
        let heartbeat = row.detect.heartbeat.min(Detect::default().heartbeat);
        // A processor of a stricter class has been declared dead by the time that its link is stale.
        if row.detect.silence > self.timing.stale_link() {
            self.link.replace_if_stale(now, self.timing.stale_link(), io);
        }
        self.link.report_caches(io);
        if self.holds.are_all_frozen() {
            self.link.confirm(io);
        }
        self.link.tick(now, me, heartbeat, &self.tasks, &self.host, io)
    }
}

impl<H: Host> Machine for Processor<H> {
    type Mail = HostEvent;

    fn handle(&mut self, now: Time, event: Event<'_, HostEvent>, io: &mut impl Io<HostEvent>) {
        if self.exit.is_some() || self.departure.as_mut().is_some_and(|it| it.handle(&event)) {
            return;
        }
        if self.uplink.handle(now, &event, io) {
            self.hear_controller(now, io);
        } else {
            match event {
                Event::Mail(local) => self.on_local(now, local),
                Event::Frame(link, frame) => self.on_frame(now, link, frame, io),
                Event::Closed { link, .. } => self.on_closed(now, link),
                Event::Accepted(link, Identity::Port(..)) => io.close(link),
                Event::Accepted(link, peer) => self.question_queue.add(link, peer),
            }
        }
        self.ring();
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<HostEvent>) -> Time {
        self.hear_controller(now, io);
        let departure_due =
            self.departure.as_mut().map_or(Some(Time::NEVER), |it| it.tick(now, self.uplink.view(), io));
        if departure_due.is_none() {
            self.exit.get_or_insert(Exit::Fenced);
        }
        let (Some(departure_due), None) = (departure_due, &self.exit) else {
            return Time::NEVER;
        };
        if self.tasks_due <= now {
            self.tasks_due = self.force_stops(now).min(self.signal_late_tasks(now));
        }
        self.histories.tick(now, &self.tasks);
        self.answer_questions(now, io);
        if self.advance_shutdown(now) {
            self.exit = Some(Exit::Stopped);
        }
        let turn_due = self.give_turns(now).min(self.follow_checks(now));
        self.ring();
        let due = self
            .propose_endings(now)
            .min(self.repeat_unmaps(now))
            .min(self.keep_services(now))
            .min(self.keep_switch_link(now, io));
        let due = due.min(self.uplink.tick(now, io)).min(self.tasks_due).min(self.question_queue.due());
        due.min(turn_due).min(departure_due).min(self.shutdown.as_ref().map_or(Time::NEVER, Shutdown::due))
    }

    fn exit(&self) -> Option<Exit> {
        self.exit.clone()
    }
}
