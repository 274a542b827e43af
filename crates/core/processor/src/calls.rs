//! Handles the calls of tasks: admission, changes to their mappings, and their own end.

use crate::Processor;
use crate::host::{ClientId, Host, HostEvent};
use crate::proposals::{Admitting, Proposal};
use crate::resize::CapState;
use crate::task::{Stage, Task};
use fatewire_wire::class::FailsOn;
use fatewire_wire::command::{Command, NewTask, Outcome, Refusal, Reply, TaskEnd};
use fatewire_wire::control_page::{Gauge, MAPPINGS_PER_TASK_MAX, State};
use fatewire_wire::domain::Cause;
use fatewire_wire::local::{Answer, Call, FromProcessor, FromTask, PACKET_BYTES_MAX, Welcome};
use fatewire_wire::service::Account;
use fatewire_wire::view::PartState;
use fatewire_wire::{Incarnation, MapId, ServiceId, TaskId, Time, encode};
use std::sync::atomic::Ordering::Relaxed;

/// The longest cause that a task may give for its own crash.
const CAUSE_CHARACTERS_MAX: usize = 300;

/// The most unanswered admissions of tasks and services that one tenant may have. Those whose clients have disconnected
/// count too.
const ADMISSIONS_PER_TENANT_MAX: usize = 256;

impl<H: Host> Processor<H> {
    pub(crate) fn on_local(&mut self, now: Time, local: HostEvent) {
        let (client, message) = match local {
            HostEvent::Message(client, message) => (client, message),
            HostEvent::Gone(client) => return self.on_gone(now, client),
            HostEvent::Shutdown => return self.on_sigterm(now),
            HostEvent::OperatorShutdown { client, timeout, unmount } => {
                return self.shut_down(now, Some(client), timeout, unmount);
            }
            HostEvent::Exited { service, attempt, status } => return self.services.on_exit(service, attempt, status),
            HostEvent::Reply(link, answer) => return self.replies.push((link, answer)),
            HostEvent::Checked(client, found) => {
                return self.answer(client, found.map(|()| Answer::Done).map_err(Refusal::Invalid));
            }
            HostEvent::Detach(client, caller, call) => return self.on_detach(now, client, caller, call),
        };
        match (message, self.clients.task(client)) {
            // A second call before the answer is ignored, which bounds what one client can have in flight.
            (FromTask::Call(call), id) if self.clients.begin_call(client) => {
                if let Err(refusal) = self.on_call(now, client, id, call) {
                    self.answer(client, Err(refusal));
                }
            }
            (FromTask::Frozen(hold), Some(id)) => self.on_frozen(id, hold),
            (FromTask::Waking(wants_turn), Some(id)) => self.on_waking(id, wants_turn),
            (FromTask::Signalled, Some(id)) => self.on_signalled(now, id),
            (FromTask::CacheWritten(cut), Some(id)) => _ = self.link.written_caches.insert(id, cut),
            (FromTask::Moved(serial, answer), Some(id)) => self.services.on_moved(id, serial, answer),
            (FromTask::Returned(bequest, why), Some(id)) => self.services.on_returned(id, bequest, &why),
            (FromTask::Crash(cause), Some(id)) => self.crash(now, id, cause),
            _ => {}
        }
    }

    fn on_gone(&mut self, now: Time, client: ClientId) {
        if let Some(shutdown) = &mut self.shutdown {
            shutdown.on_client_gone(client);
        }
        if let Some(request) = self.proposals.admission_of(client) {
            self.uplink.insist(request, false);
        }
        let Some(id) = self.clients.remove(client) else { return };
        self.task(id).client = None;
        self.seat(id);
        self.holds.excuse(id);
        self.on_waking(id, false);
        self.on_signalled(now, id);
        self.crash(now, id, Cause::Crashed("its connection ended without a close".into()));
        if self.tasks[&id].forgotten {
            self.answer_stop_waiters(id, None);
        }
        self.drop_if_done(id);
    }

    fn on_call(&mut self, now: Time, client: ClientId, id: Option<TaskId>, call: Call) -> Result<(), Refusal> {
        let id = match (id, &call) {
            (None, Call::Open { credential, task, service, .. }) => {
                let is_task = service.is_none() && !self.services.may_be_for_heir(task, None, &self.tasks);
                let processor = self.check_first_call(client, &task.tenant, credential, is_task)?;
                return self.open(now, client, processor, task, *service);
            }
            (None, _) => return Err(Refusal::Invalid("open a task first".into())),
            (Some(id), _) => id,
        };
        match (&self.tasks[&id].stage, &call) {
            (Stage::Running, _) | (Stage::Closing, Call::Close(_)) => {}
            (Stage::Ended, Call::Close(_)) => {
                self.answer(client, Ok(Answer::Done));
                return Ok(());
            }
            (Stage::Failed(cause), _) => return Err(Refusal::Fenced(cause.clone())),
            (Stage::Crashed, _) => return Err(Refusal::Fenced("the task has crashed".into())),
            (Stage::Closing | Stage::Ended, _) => return Err(Refusal::Fenced("the task has ended".into())),
        }
        match call {
            Call::Open { .. } | Call::Detach { .. } => {
                return Err(Refusal::Invalid("a connection carries one task".into()));
            }
            Call::Map(_) if !self.tasks[&id].has_free_cell() => return Err(too_many_mappings()),
            Call::Map(name) => self.propose(now, Command::Map { task: id, name }, Proposal::Attach(id)),
            Call::Grow { .. } if !self.tasks[&id].has_private && !self.tasks[&id].has_free_cell() => {
                return Err(too_many_mappings());
            }
            Call::Grow { pages, lanes } => {
                self.propose(now, Command::Grow { task: id, pages, lanes }, Proposal::Growth(id))
            }
            Call::Shrink(pages) => self.shrink(now, id, pages),
            Call::Unmap(mapping) => {
                self.propose(now, Command::Unmap { task: id, mapping }, Proposal::Unmap(id, mapping))
            }
            Call::SetMounted(mounted) => {
                self.propose(now, Command::SetMounted { task: id, mounted }, Proposal::Call(client))
            }
            Call::UseMount(pid) => self.propose(now, Command::UseMount { task: id, pid }, Proposal::Call(client)),
            Call::NeedMount(need) => self.propose(now, Command::NeedMount { task: id, need }, Proposal::Call(client)),
            Call::Lock { mapping, action, lock } => {
                self.propose(now, Command::Lock { task: id, mapping, action, lock }, Proposal::Call(client))
            }
            Call::CheckHolders(name) => {
                let volume = fatewire_wire::command::RegionName { tenant: self.tasks[&id].tenant.clone(), name };
                self.blocking_jobs.push(crate::BlockingJob::CheckHolders(client, volume));
            }
            Call::Close(status) => {
                self.clients.begin_close(client);
                self.close(now, id, status);
            }
        }
        Ok(())
    }

    /// Checks a client's first call, and returns this processor's incarnation. The refusals `Busy` and `Fenced` tell
    /// the client to try another processor. Whether a drained one may act for a service is left to the controller.
    fn check_first_call(
        &mut self,
        client: ClientId,
        tenant: &str,
        credential: &[u8],
        is_task: bool,
    ) -> Result<Incarnation, Refusal> {
        let name = &self.name;
        if self.departure.is_some() {
            return Err(Refusal::Fenced(format!("{name} is dead until it reaches a switch; see `fatewire status`")));
        }
        let Some((processor, row)) = self.uplink.me().and_then(|me| Some((me, self.uplink.view().alive(me)?))) else {
            return Err(Refusal::Busy(format!("{name} has yet to reach a controller majority; see `fatewire status`")));
        };
        self.host.authenticate(client, tenant, credential, self.uplink.view()).map_err(Refusal::Invalid)?;
        if row.state != PartState::Live {
            return Err(Refusal::Busy(format!("{name} is about to be declared dead; try again")));
        }
        if self.shutdown.is_some() {
            return Err(Refusal::Fenced(format!("{name} is shutting down; use another, or `fatewire up`")));
        }
        if row.drained && is_task && tenant != fatewire_wire::restore::BACKUP_TENANT {
            return Err(Refusal::Fenced(format!("{name} is drained; use another, or `fatewire undrain {name}`")));
        }
        if self.proposals.admissions_of(tenant) >= ADMISSIONS_PER_TENANT_MAX {
            return Err(Refusal::Busy(format!(
                "{name} is already starting {ADMISSIONS_PER_TENANT_MAX} tasks of tenant {tenant}; try again"
            )));
        }
        Ok(processor)
    }

    fn on_detach(&mut self, now: Time, client: ClientId, caller: Account, call: Call) {
        let Call::Detach { credential, mut service, expiry, .. } = call else { return };
        if self.clients.begin_call(client) {
            match self.check_first_call(client, &service.tenant, &credential, false) {
                Ok(_) if now >= expiry => self.answer(client, Ok(Answer::Expired(now))),
                Ok(processor) => {
                    let present = self.uplink.view().generation(&service.tenant);
                    service.launch.generation = service.launch.generation.min(present);
                    let proposal = Proposal::Detach(client, service.tenant.clone());
                    let command = Command::AddService { processor, caller, service };
                    self.proposals.insert(self.uplink.propose_before(now, expiry, command), proposal);
                }
                Err(refusal) => self.answer(client, Err(refusal)),
            }
        }
    }

    pub(crate) fn detach_answered(&mut self, client: ClientId, outcome: Outcome) {
        match outcome {
            Ok(Reply::Placed(placed)) => self.answer(client, Ok(Answer::Placed(placed))),
            other => self.answer(client, Err(refusal_in(other))),
        }
    }

    fn open(
        &mut self,
        now: Time,
        client: ClientId,
        processor: Incarnation,
        task: &NewTask,
        service: Option<ServiceId>,
    ) -> Result<(), Refusal> {
        if task.maps.len() >= MAPPINGS_PER_TASK_MAX {
            return Err(too_many_mappings());
        }
        if service.is_none() {
            self.services.check_name(task)?;
        }
        let task = NewTask { pid: self.host.pid(client), ..task.clone() };
        let command = match service {
            Some(service) => Command::AddAttempt { processor, task: task.clone(), service },
            None => Command::AddTask { processor, task: task.clone() },
        };
        let request = self.uplink.propose(now, command);
        if self.services.may_be_for_heir(&task, service, &self.tasks) {
            self.uplink.insist(request, true);
            self.host.send(client, FromProcessor::Insisting);
        }
        self.unclaimed_rows.admission_opened(request.serial);
        self.proposals.insert(request, Proposal::Admit(Box::new(Admitting { client, task, service })));
        Ok(())
    }

    pub(crate) fn admission_answered(&mut self, now: Time, admitting: Admitting, outcome: Outcome) {
        let Admitting { client, task: asked, service } = admitting;
        let admission = match outcome {
            Ok(Reply::Admitted(admission)) => admission,
            other => return self.answer(client, Err(refusal_in(other))),
        };
        let id = admission.task;
        let failure = self.unclaimed_rows.claim(id);
        if !self.clients.is_calling(client) {
            // The client disconnected before the task could touch any memory. The task therefore ends cleanly, and its
            // task group does not fail.
            return self.ends.add(now, (id, TaskEnd::Confirmed));
        }
        let (ticket, timing) = (self.host.ticket(id), self.timing);
        let welcome = Welcome { admission: admission.clone(), rack: self.rack, ticket, timing, clock: now };
        let welcome = Answer::Welcome(Box::new(welcome));
        self.volumes.drop_ended(|| self.host.can_keep_file());
        let new_control_page = |()| self.host.new_control_page(client, &admission.maps).map_err(Refusal::Fenced);
        let control_page = match check_size(&welcome, &admission.maps).and_then(new_control_page) {
            Ok(control_page) => control_page,
            Err(refusal) => {
                self.ends.add(now, (id, TaskEnd::Confirmed));
                return self.answer(client, Err(refusal));
            }
        };
        let withdrawn = service.is_some_and(|service| self.services.adopt(id, &asked, service));
        let mut task = Task {
            client: Some(client),
            name: admission.name.clone(),
            tenant: asked.tenant,
            kind: asked.kind,
            grace: admission.mitigation.grace,
            fails_on: admission.mitigation.fails_on,
            cap_state: CapState::new(&control_page, asked.local_bytes, admission.cap),
            control_page,
            cells: Vec::new(),
            regions: Default::default(),
            has_private: admission.private.is_some(),
            grown: Vec::new(),
            stage: Stage::Running,
            holds: 0,
            forgotten: false,
            pending_signal: None,
            stop_timeout: admission.mitigation.stop_timeout,
            stop_at: None,
            is_leaving: false,
            killed: None,
            stop_waiters: Vec::new(),
        };
        for attachment in admission.private.iter().chain(&admission.maps) {
            task.attach(attachment);
        }
        for attachment in &admission.maps {
            if let Some(watermarks) = task.control_page.watermarks(attachment.mapping) {
                self.volumes.attach(&task.tenant, attachment, watermarks);
            }
        }
        if let Some(switch) = self.link.switch() {
            task.control_page.set_switch(switch);
        }
        task.control_page.set_lease(self.holds.lease());
        self.tasks.insert(id, task);
        self.seat(id);
        self.clients.admit(client, id);
        if let Some(cause) = failure {
            self.notify_all(now, vec![(id, cause)]);
        } else if self.holds.is_held(id) {
            self.hold(now, id);
        }
        if withdrawn {
            self.stop(now, id, None);
        } else if self.shutdown.is_some() {
            self.stop_for_shutdown(now, id);
        }
        self.answer(client, Ok(welcome));
    }

    /// Answers a task's `Map`, `Grow` or `Shrink`, or its `Unmap` of the mapping `unmapped`.
    pub(crate) fn mapping_answered(&mut self, id: TaskId, unmapped: Option<MapId>, outcome: Outcome) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let answer = match (outcome, unmapped) {
            (Ok(Reply::Attached(attachment)), None) => {
                task.attach(&attachment);
                self.volumes.drop_ended(|| !attachment.durable || self.host.can_keep_file());
                if attachment.durable
                    && self.volumes.has_room(&task.tenant)
                    && let Some(client) = task.client
                    && let Ok(watermarks) = self.host.new_watermarks(client, attachment.extents.len())
                {
                    self.volumes.attach(&task.tenant, &attachment, watermarks);
                }
                Ok(Answer::Attached(attachment))
            }
            (Ok(Reply::Done(_)), Some(mapping)) => {
                if task.detach(mapping) {
                    self.volumes.end(&task.tenant, mapping);
                }
                Ok(Answer::Done)
            }
            (other, _) => Err(refusal_in(other)),
        };
        if let Some(client) = task.client {
            self.answer(client, answer);
        }
    }

    /// Ends a running task, or fails it if its class counts `status` as a failure. For a clean end, the control page is
    /// shut before the command is proposed, because the command removes the task's edges and later touches would not
    /// count.
    pub(crate) fn close(&mut self, now: Time, id: TaskId, status: i32) {
        if self.tasks[&id].control_page.gauge(Gauge::Pid).load(Relaxed) == 0 {
            self.services.task_closed_early(id, status);
        }
        self.note_failed_flush(id, status);
        let task = self.task(id);
        if task.stage == Stage::Running && task.fails_on == FailsOn::Error && status != 0 && !task.obeyed_stop() {
            task.stage = Stage::Crashed;
            let cause = task.killed.clone().unwrap_or_else(|| format!("ended with status {status}"));
            if let Some(closer) = task.client.filter(|client| self.clients.take_close(*client)) {
                self.answer(closer, Err(Refusal::Fenced(format!("it {cause}"))));
            }
            self.crashes.add(now, (id, Cause::Error(cause)));
        } else if task.stage == Stage::Running {
            task.stage = Stage::Closing;
            task.control_page.set_state(State::Ended);
            self.holds.excuse(id);
            self.to_ring.push(id);
            self.services.task_ended(id, self.shutdown.is_some());
            let end = match &self.tasks[&id].killed {
                None if let Some(end) = self.services.bequest_of(id).filter(|_| status == 0) => end,
                None if self.services.has_finished(id) => TaskEnd::Finished(status),
                killed => TaskEnd::Exited { status, cause: killed.as_ref().map(|what| format!("it {what}")) },
            };
            self.ends.add(now, (id, end));
        }
    }

    pub(crate) fn crash(&mut self, now: Time, id: TaskId, cause: Cause) {
        let task = self.task(id);
        if task.stage != Stage::Running {
            return;
        }
        // The task chose this text, and other tenants will see it as the cause of their failures, so it is sanitised.
        let plain = |text: &str| text.chars().filter(|it| !it.is_control()).take(CAUSE_CHARACTERS_MAX).collect();
        let cause = match cause {
            Cause::Quota(text) => Cause::Quota(plain(&text)),
            Cause::Crashed(text) => Cause::Crashed(plain(&text)),
            Cause::Error(text) => Cause::Error(plain(&text)),
            _ => Cause::Crashed("it gave up".into()),
        };
        if let (Some(_), Cause::Crashed(text)) = (task.stop_at, &cause) {
            return self.end_as_killed(now, id, format!("died while it was stopping ({text})"));
        }
        task.stage = Stage::Crashed;
        self.crashes.add(now, (id, cause));
    }

    pub(crate) fn answer(&mut self, client: ClientId, answer: Result<Answer, Refusal>) {
        if self.clients.end_call(client) {
            self.host.send(client, FromProcessor::Answer(answer));
        }
    }
}

/// Checks that `answer` fits in one packet if it has several `maps`. One alone always goes, since a volume cannot shrink.
fn check_size(answer: &Answer, maps: &[fatewire_wire::command::Attachment]) -> Result<(), Refusal> {
    if maps.len() > 1 && encode(&FromProcessor::Answer(Ok(answer.clone()))).len() > PACKET_BYTES_MAX {
        return Err(Refusal::Full("those regions have too many extents for one answer; map them one at a time".into()));
    }
    Ok(())
}

fn too_many_mappings() -> Refusal {
    Refusal::Full(format!("a task maps at most {MAPPINGS_PER_TASK_MAX} regions and volumes; unmap one first"))
}

/// Turns an outcome that is not the expected reply into a refusal.
pub(crate) fn refusal_in(outcome: Outcome) -> Refusal {
    outcome.map_or_else(|refusal| refusal, |reply| Refusal::Invalid(format!("the controller answered {reply:?}")))
}
