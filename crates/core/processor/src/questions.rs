//! Answers the questions that parts, the operator and tenants ask on the processor's control lane.

use crate::Processor;
use crate::host::{BlockingJob, Host, HostEvent};
use crate::task::{Stage, Task};
use fatewire_wire::command::TaskKind;
use fatewire_wire::control_page::{Gauge, Switch};
use fatewire_wire::processor::{Answer, Question, Usage};
use fatewire_wire::switch::ToSwitch;
use fatewire_wire::view::PartKind;
use fatewire_wire::{Endpoint, Identity, Io, Lane, LinkId, TaskId, Time, encode, pass};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

impl<H: Host> Processor<H> {
    /// Answers the tenants' questions whose turn has come, and sends every answer that is ready.
    pub(crate) fn answer_questions(&mut self, now: Time, io: &mut impl Io<HostEvent>) {
        for (link, question) in self.question_queue.take_due(now, self.tasks.len()) {
            self.on_question(now, link, question, io);
        }
        for (link, answer) in self.replies.drain(..) {
            let frame = encode(&answer);
            self.question_queue.answered(now, link, frame.len());
            io.send(link, &frame, &[]);
        }
    }

    pub(crate) fn on_question(&mut self, now: Time, link: LinkId, question: Question, io: &mut impl Io<HostEvent>) {
        let Some(claim) = self.question_queue.identity(link) else { return };
        let view = self.uplink.view();
        let peer =
            &match pass::admit(claim, [view].into_iter()).and_then(|it| pass::check_roll(claim, view).map(|()| it)) {
                Ok(peer) => peer,
                Err(why) => return self.replies.push((link, Answer::Refused(why.into()))),
            };
        let left = |task: &Task| task.stop_at.map_or(Duration::ZERO, |at| at.since(now));
        let answer = match question {
            Question::Tasks => Answer::Tasks(self.usages(now, peer)),
            Question::Borrowers => {
                let with_history = |usage: Usage| (self.histories.of(usage.task), usage);
                let tasks =
                    self.usages(now, peer).into_iter().map(with_history).map(|(history, usage)| (usage, history));
                Answer::Borrowers(tasks.collect(), self.host.pool())
            }
            Question::Ping => Answer::Pong(self.boot),
            Question::Echo(bytes) => Answer::Echo(bytes),
            Question::Progress(service) => Answer::Progress(self.progress(service, peer)),
            Question::CheckAgain(service) => {
                self.check_again(service, peer);
                Answer::Progress(self.progress(service, peer))
            }
            Question::HasSecrets(service, digest) => match self.services.row(service, peer) {
                Some(row) => {
                    return self.blocking_jobs.push(BlockingJob::CompareSecrets(link, row.clone(), digest));
                }
                None => Answer::Same(false),
            },
            Question::BeforeStop(service) => self.before_stop(now, service, peer, true),
            Question::AwaitBeforeStop(service) => self.before_stop(now, service, peer, false),
            Question::TryStart(trial) if *peer == Identity::Operator => {
                return self.blocking_jobs.push(BlockingJob::TryStart(link, trial));
            }
            Question::Clocks if *peer == Identity::Operator => {
                return self.blocking_jobs.push(BlockingJob::ReadClocks(link));
            }
            Question::Survey(service, clocks) if *peer == Identity::Operator => {
                match self.survey(link, service, clocks) {
                    Some(answer) => answer,
                    None => return,
                }
            }
            Question::Pause(service) => self.pause(service, peer),
            Question::Log(range) if acts_for(peer, &range.tenant) => {
                return self.blocking_jobs.push(BlockingJob::ReadLog(link, range));
            }
            Question::Holders(volume) if acts_for(peer, &volume.tenant) => {
                return self.blocking_jobs.push(BlockingJob::FindHolders(link, volume));
            }
            Question::LastSignal if *peer == Identity::Operator => Answer::LastSignal(self.holds.last_signal()),
            Question::HasGeneration(tenant, generation) if *peer == Identity::Operator => {
                Answer::Same(self.uplink.view().generation(&tenant) >= generation)
            }
            Question::SizePool(bytes) if *peer == Identity::Operator => {
                self.host.size_pool(bytes);
                Answer::Pool(self.host.pool())
            }
            Question::Follow { .. } if is_part(peer) && self.own_row().is_none() => Answer::Joining(self.boot),
            Question::Follow { switch_epoch, address } if let Some(name) = self.switch_name(peer) => {
                return self.follow(Switch { switch_epoch, name: name.into(), address }, io);
            }
            Question::CallBack(address) if let Identity::Part(name) = peer => {
                let link = io.dial(&Endpoint { name: name.clone(), address, lane: Lane::Control });
                return io.say(link, &ToSwitch::CalledBack);
            }
            Question::Log(_)
            | Question::Holders(_)
            | Question::TryStart(_)
            | Question::SizePool(_)
            | Question::Survey(..)
            | Question::Clocks
            | Question::LastSignal
            | Question::HasGeneration(..)
            | Question::Follow { .. }
            | Question::CallBack(_) => Answer::Refused("these credentials may not ask that".into()),
            Question::Resize(id, cap) => match self.tasks.get(&id).filter(|task| acts_for(peer, &task.tenant)) {
                Some(task) if task.stage == Stage::Running => return self.resize(now, id, (cap, Some(link))),
                _ => Answer::Refused("the task has ended, and only a running task can be resized".into()),
            },
            // Another tenant's task gets the same answer as one that has gone.
            Question::Stop(id, _) | Question::AwaitStop(id) | Question::Move(id)
                if !self.tasks.get(&id).is_some_and(|task| acts_for(peer, &task.tenant) && !task.forgotten) =>
            {
                Answer::Stopped
            }
            // A shutdown has already told its caller how long it will take, so during one a stop may only shorten the
            // timeout.
            Question::Stop(id, timeout) => {
                let allowed = |timeout: &Duration| self.shutdown.is_none() || *timeout < left(&self.tasks[&id]);
                self.stop(now, id, timeout.filter(allowed));
                Answer::Stopping(left(&self.tasks[&id]))
            }
            Question::Move(id) if self.tasks[&id].stop_at.is_none() && self.services.must_prepare(id) => {
                Answer::Preparing
            }
            Question::Move(id) => {
                self.leave(now, id);
                Answer::Stopping(left(&self.tasks[&id]))
            }
            Question::AwaitStop(id) if self.tasks[&id].is_overdue(now) => Answer::Overdue(self.tasks[&id].stop_timeout),
            Question::AwaitStop(id) => {
                let stop_waiters = &mut self.tasks.get_mut(&id).expect("it was just looked up").stop_waiters;
                stop_waiters.retain(|stop_waiter| self.question_queue.identity(*stop_waiter).is_some());
                return stop_waiters.push(link);
            }
        };
        self.replies.push((link, answer));
    }

    fn switch_name<'a>(&self, peer: &'a Identity) -> Option<&'a str> {
        let Identity::Part(name) = peer else { return None };
        self.uplink.view().part_named(name).filter(|(_, row)| row.kind == PartKind::Switch).map(|_| name.as_str())
    }

    fn usages(&self, now: Time, peer: &Identity) -> Vec<Usage> {
        let visible = self.tasks.iter().filter(|(_, task)| acts_for(peer, &task.tenant) || is_part(peer));
        let unready = self.services.unready(&self.tasks);
        visible.filter_map(|(id, task)| self.usage(now, *id, task, !unready.contains(id))).collect()
    }

    fn usage(&self, now: Time, id: TaskId, task: &Task, passes_check: bool) -> Option<Usage> {
        let opener = self.host.pid(task.client?);
        let waiting = if task.stage == Stage::Closing {
            Some("it has stopped, and a controller majority has yet to record its end".into())
        } else if task.stage != Stage::Running {
            None
        } else if self.holds.is_held(id) {
            Some("it is held until the controller decides on a death".into())
        } else if task.runs_program() && self.holds.lease() <= now {
            Some(self.link.switch().map_or("it is frozen until the rack has an active switch".into(), |switch| {
                format!(
                    "it is frozen until {} gets a lease from {}, and it is not known which is at fault",
                    self.name, switch.name
                )
            }))
        } else if task.is_overdue(now) {
            Some(format!("it was asked to end over {:?} ago, and starts again once it has", task.stop_timeout))
        } else {
            task.control_page.waiting().map(|text| text.replace(char::is_control, " "))
        };
        let program = u32::try_from(task.control_page.gauge(Gauge::Pid).load(Relaxed))
            .ok()
            .filter(|_| task.stage == Stage::Running);
        let pid = if task.runs_program() { program.unwrap_or(0) } else { opener };
        Some(Usage {
            task: id,
            pid,
            keeper: (task.kind != TaskKind::Library).then_some(opener),
            is_ready: pid != 0 && task.stage == Stage::Running && task.stop_at.is_none() && passes_check,
            paging: task.cap_state.amend(task.control_page.paging()),
            standing: task.runs_program().then(|| task.cap_state.standing(task.control_page.seat())),
            waiting,
        })
    }
}

pub(crate) fn acts_for(peer: &Identity, tenant: &str) -> bool {
    matches!(peer, Identity::Operator) || matches!(peer, Identity::Tenant(name) if name == tenant)
}

fn is_part(peer: &Identity) -> bool {
    matches!(peer, Identity::Part(_))
}
