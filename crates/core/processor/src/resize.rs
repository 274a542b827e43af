//! Changes to a task's cap on local memory. A user or the task's pager asks for one, and the controller decides.
//!
//! Each task has at most one change in flight, so that the processor and the controller apply changes in the same
//! order.

use crate::Processor;
use crate::calls::refusal_in;
use crate::host::Host;
use crate::proposals::Proposal;
use crate::task::Stage;
use fatewire_wire::cap::Cap;
use fatewire_wire::command::{Command, Outcome, Refusal, Reply};
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::processor::Answer;
use fatewire_wire::usage::Paging;
use fatewire_wire::{LinkId, TaskId, Time};
use minicbor::{Decode, Encode};

/// The cap that a user has asked for, and the link that waits for the answer, unless it has been answered already.
pub(crate) type ResizeRequest = (Cap, Option<LinkId>);

/// A processor's record of one task's cap. It is handed over while no change is in flight.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(map)]
pub(crate) struct CapState {
    /// The cap, if it is not the one that the task was started with.
    #[n(0)]
    cap: Option<Cap>,
    /// The bytes of local memory that the task may use. The controller charges the task for at least as many.
    #[n(1)]
    reserved_bytes: u64,
    #[cbor(skip)]
    is_with_controller: bool,
    /// A user's request that waits for the change in flight.
    #[cbor(skip)]
    next: Option<ResizeRequest>,
    /// Whether the task has been told that its cap cannot grow, and has had no request granted in full since.
    #[n(2)]
    knows_of_shortfall: bool,
}

impl CapState {
    /// The record of a new task that asked for `asked_bytes`. If its service has a `cap`, that applies instead.
    pub fn new(control_page: &ControlPage, asked_bytes: u64, cap: Option<Cap>) -> Self {
        let cap_state = Self { cap, reserved_bytes: cap.map_or(asked_bytes, Cap::first_bytes), ..Self::default() };
        cap_state.publish(control_page);
        cap_state
    }

    fn publish(&self, control_page: &ControlPage) {
        control_page.set_cap(self.cap, self.reserved_bytes);
    }

    /// Returns the pager's figures, corrected for a change of cap that the pager may not have seen yet.
    pub fn amend(&self, paging: Paging) -> Paging {
        match self.cap {
            Some(Cap::Fixed(cap_bytes)) => Paging { cap_bytes, stall_budget: Default::default(), ..paging },
            Some(Cap::Auto(stall_budget)) => Paging { stall_budget, ..paging },
            None => paging,
        }
    }
}

impl<H: Host> Processor<H> {
    /// Handles a user's request to resize a running task. The user is answered when the controller has decided.
    pub(crate) fn resize(&mut self, now: Time, id: TaskId, order: ResizeRequest) {
        let cap_state = &mut self.task(id).cap_state;
        if !std::mem::replace(&mut cap_state.is_with_controller, true) {
            self.propose(now, Command::Resize { task: id, cap: order.0 }, Proposal::Resize(id, order));
        } else if cap_state.next.is_none() {
            cap_state.next = Some(order);
        } else {
            self.tell(order, Answer::Refused("other changes to its cap are waiting for the controller".into()));
        }
    }

    /// Handles a request for more or less memory from a pager with an automatic cap. The request may be ignored, since
    /// the pager repeats it.
    pub(crate) fn reserve_local(&mut self, now: Time, id: TaskId, bytes: u64) {
        let task = self.task(id);
        let cap_state = &mut task.cap_state;
        if task.stage == Stage::Running
            && !cap_state.is_with_controller
            && !matches!(cap_state.cap, Some(Cap::Fixed(_)))
        {
            // The command may commit even if its answer is lost, so a reduction applies to the task before it is
            // proposed.
            cap_state.is_with_controller = true;
            cap_state.reserved_bytes = cap_state.reserved_bytes.min(bytes);
            cap_state.publish(&task.control_page);
            self.propose(now, Command::ReserveLocal { task: id, bytes }, Proposal::ReserveLocal(id));
        }
    }

    pub(crate) fn resize_answered(&mut self, now: Time, id: TaskId, order @ (cap, _): ResizeRequest, outcome: Outcome) {
        match outcome {
            Ok(Reply::Done(_)) => {
                self.tell(order, Answer::Resized);
                let Some(task) = self.tasks.get_mut(&id) else { return };
                task.cap_state.cap = Some(cap);
                if let Cap::Fixed(bytes) = cap {
                    task.cap_state.reserved_bytes = bytes;
                }
            }
            // The command may still commit, so it is repeated until the processor knows its outcome.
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
            task.cap_state.reserved_bytes = bytes;
            let knew = std::mem::replace(&mut task.cap_state.knows_of_shortfall, shortfall.is_some());
            if let Some(why) = shortfall.filter(|_| !knew) {
                let text = format!("task {} needs more local memory to keep to its stall budget, but {why}", task.name);
                self.on_advice(&[id], &text);
            }
        }
        self.finish_change(now, id);
    }

    fn finish_change(&mut self, now: Time, id: TaskId) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        task.cap_state.is_with_controller = false;
        task.cap_state.publish(&task.control_page);
        let next = task.cap_state.next.take();
        self.to_ring.push(id);
        if let Some(order) = next {
            self.resize(now, id, order);
        }
    }

    fn tell(&mut self, (_, peer): ResizeRequest, answer: Answer) {
        if let Some(link) = peer {
            self.replies.push((link, answer));
        }
    }
}
