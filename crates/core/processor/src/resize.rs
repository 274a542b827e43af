//! Changes to a task's cap on local memory. A user asks for one, and the controller decides.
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
use fatewire_wire::pool::{BYTES_MAX, Demand, Seat, Standing};
use fatewire_wire::processor::Answer;
use fatewire_wire::usage::Paging;
use fatewire_wire::{LinkId, TaskId, TenantId, Time};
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
    /// The local memory that the task is guaranteed.
    #[n(1)]
    floor_bytes: u64,
    #[cbor(skip)]
    is_with_controller: bool,
    /// A user's request that waits for the change in flight.
    #[cbor(skip)]
    next: Option<ResizeRequest>,
    /// Only earlier releases fill this in, and nothing reads it.
    #[n(2)]
    knows_of_shortfall: bool,
}

impl CapState {
    /// The record of a new task that asked for `asked_bytes`. If its service has a `cap`, that applies instead.
    pub fn new(control_page: &ControlPage, asked_bytes: u64, cap: Option<Cap>) -> Self {
        let cap_state = Self { cap, floor_bytes: cap.map_or(asked_bytes, Cap::floor_bytes), ..Self::default() };
        cap_state.publish(control_page);
        cap_state
    }

    fn publish(&self, control_page: &ControlPage) {
        self.cap.into_iter().for_each(|cap| control_page.set_cap(cap));
    }

    /// The task's place in the pool, corrected as by [`CapState::amend`].
    pub fn standing(&self, seat: Seat<'_>) -> Standing {
        let demand = seat.demand();
        let max = self.cap.map_or(demand.max, |cap| cap.max_bytes().unwrap_or(BYTES_MAX)).max(self.floor_bytes);
        Standing { floor: self.floor_bytes, grant: seat.grant(), demand: Demand { max, ..demand } }
    }

    /// Returns the pager's figures, corrected for a change of cap that the pager may not have seen yet.
    pub fn amend(&self, paging: Paging) -> Paging {
        match self.cap {
            Some(Cap::Fixed(cap_bytes)) => Paging { cap_bytes, stall_budget: Default::default(), ..paging },
            Some(Cap::Auto(stall_budget)) => Paging { stall_budget, ..paging },
            Some(Cap::Pooled { min, max }) => {
                let cap_bytes = paging.cap_bytes.max(min).min(max.unwrap_or(u64::MAX));
                Paging { cap_bytes, stall_budget: Default::default(), ..paging }
            }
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

    /// Brings a task's seat in the host's pool up to date.
    pub(crate) fn seat(&mut self, id: TaskId) {
        let Some(task) = self.tasks.get(&id).filter(|task| task.runs_program()) else { return };
        match task.client {
            Some(client) => self.host.seat(id, client, TenantId::of(&task.tenant), task.cap_state.floor_bytes),
            None => self.host.unseat(id),
        }
    }

    pub(crate) fn resize_answered(&mut self, now: Time, id: TaskId, order @ (cap, _): ResizeRequest, outcome: Outcome) {
        match outcome {
            Ok(Reply::Done(_)) => {
                self.tell(order, Answer::Resized);
                let Some(task) = self.tasks.get_mut(&id) else { return };
                task.cap_state.cap = Some(cap);
                task.cap_state.floor_bytes = cap.floor_bytes();
                self.seat(id);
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
