//! Changes to a task's cap, which its user or its pager asks for and the controller admits.
//!
//! A task has one change with the controller at a time, so that both apply them in the same order.

use crate::Processor;
use crate::calls::refusal_in;
use crate::host::Host;
use crate::machine::Proposal;
use crate::task::Stage;
use fatewire_wire::cap::Cap;
use fatewire_wire::command::{Command, Outcome, Refusal, Reply};
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::processor::Answer;
use fatewire_wire::usage::Paging;
use fatewire_wire::{LinkId, TaskId, Time};

/// A user's choice of a cap, and the link that waits for the answer, if one still does.
pub(crate) type ResizeRequest = (Cap, Option<LinkId>);

/// What a processor keeps of one task's cap.
#[derive(Default)]
pub(crate) struct Sizing {
    /// The cap, if it is not the one that the task was started with.
    cap: Option<Cap>,
    /// What the task may have, which is no more than what the controller charges it for.
    reserved_bytes: u64,
    is_with_controller: bool,
    /// An order that waits for the change before it.
    next: Option<ResizeRequest>,
    /// The task has been told that it cannot grow, and has not grown since.
    knows_of_shortfall: bool,
}

impl Sizing {
    /// For a task that asked for `asked_bytes`, and was admitted with that or with its service's `cap`.
    pub fn new(control_page: &ControlPage, asked_bytes: u64, cap: Option<Cap>) -> Self {
        let sizing = Self { cap, reserved_bytes: cap.map_or(asked_bytes, Cap::first_bytes), ..Self::default() };
        sizing.publish(control_page);
        sizing
    }

    fn publish(&self, control_page: &ControlPage) {
        control_page.set_cap(self.cap, self.reserved_bytes);
    }

    /// The task's own figures, with a change that its pager may not have seen yet.
    pub fn amend(&self, paging: Paging) -> Paging {
        match self.cap {
            Some(Cap::Fixed(cap_bytes)) => Paging { cap_bytes, stall_budget: Default::default(), ..paging },
            Some(Cap::Auto(stall_budget)) => Paging { stall_budget, ..paging },
            None => paging,
        }
    }
}

impl<H: Host> Processor<H> {
    /// Takes a user's order for a running task. It is answered when the controller has decided.
    pub(crate) fn resize(&mut self, now: Time, id: TaskId, order: ResizeRequest) {
        let sizing = &mut self.task(id).sizing;
        if !std::mem::replace(&mut sizing.is_with_controller, true) {
            self.propose(now, Command::Resize { task: id, cap: order.0 }, Proposal::Resize(id, order));
        } else if sizing.next.is_none() {
            sizing.next = Some(order);
        } else {
            self.tell(order, Answer::Refused("other changes to its cap are waiting for the controller".into()));
        }
    }

    /// Takes the request of a pager whose cap is automatic. A pager asks again if nothing comes of it.
    pub(crate) fn reserve_local(&mut self, now: Time, id: TaskId, bytes: u64) {
        let task = self.task(id);
        let sizing = &mut task.sizing;
        if task.stage == Stage::Running && !sizing.is_with_controller && !matches!(sizing.cap, Some(Cap::Fixed(_))) {
            // The command may take effect without an answer, so the task gives memory up first.
            (sizing.is_with_controller, sizing.reserved_bytes) = (true, sizing.reserved_bytes.min(bytes));
            sizing.publish(&task.control_page);
            self.propose(now, Command::ReserveLocal { task: id, bytes }, Proposal::ReserveLocal(id));
        }
    }

    pub(crate) fn resize_answered(&mut self, now: Time, id: TaskId, order @ (cap, _): ResizeRequest, outcome: Outcome) {
        match outcome {
            Ok(Reply::Done(_)) => {
                self.tell(order, Answer::Resized);
                let Some(task) = self.tasks.get_mut(&id) else { return };
                task.sizing.cap = Some(cap);
                if let Cap::Fixed(bytes) = cap {
                    task.sizing.reserved_bytes = bytes;
                }
            }
            // The command may yet take effect, so it is sent until both sides know that it has.
            Err(refusal @ Refusal::NoMajority(_)) => {
                self.tell(order, Answer::Refused(format!("{refusal}; the cap will change once there is one")));
                if self.tasks.get(&id).is_some_and(|task| task.stage == Stage::Running) {
                    return self.propose(now, Command::Resize { task: id, cap }, Proposal::Resize(id, (cap, None)));
                }
            }
            other => self.tell(order, Answer::Refused(refusal_in(other).to_string())),
        }
        self.finish_change(now, id);
    }

    pub(crate) fn reserve_answered(&mut self, now: Time, id: TaskId, outcome: Outcome) {
        if let (Some(task), Ok(Reply::Reserved { bytes, shortfall })) = (self.tasks.get_mut(&id), outcome) {
            task.sizing.reserved_bytes = bytes;
            let knew = std::mem::replace(&mut task.sizing.knows_of_shortfall, shortfall.is_some());
            if let Some(why) = shortfall.filter(|_| !knew) {
                let text = format!("task {} needs more local memory to keep to its stall budget, but {why}", task.name);
                self.on_advice(&[id], &text);
            }
        }
        self.finish_change(now, id);
    }

    fn finish_change(&mut self, now: Time, id: TaskId) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        task.sizing.is_with_controller = false;
        task.sizing.publish(&task.control_page);
        let next = task.sizing.next.take();
        self.to_ring.push(id);
        if let Some(order) = next {
            self.resize(now, id, order);
        }
    }

    fn tell(&mut self, (_, peer): ResizeRequest, answer: Answer) {
        self.replies.extend(peer.map(|link| (link, answer)));
    }
}
