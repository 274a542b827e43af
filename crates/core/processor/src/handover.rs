//! Carries a processor over to the next program of the same process, as for an upgrade, while its tasks run on.
//!
//! The successor is the same incarnation. To the rest of the rack, the blade has paused for a moment and lost its links,
//! so holds, notices and fences need no rule of their own. Only the switch's patience differs: see [`Beat::hands_over`].
//!
//! The handover waits for a moment at which nothing is under way, so that only settled state needs a format. That format
//! is [stored](fatewire_wire::stored), since a later release reads it.
//!
//! [`Beat::hands_over`]: fatewire_wire::switch::Beat::hands_over

use crate::Processor;
use crate::holds::Holds;
use crate::host::{ClientId, Host};
use crate::resize::CapState;
use crate::services::SuspendedServices;
use crate::task::{Stage, Task};
use crate::volumes::SuspendedMapping;
use fatewire_uplink::SuspendedUplink;
use fatewire_wire::class::FailsOn;
use fatewire_wire::command::{Join, TaskKind};
use fatewire_wire::control_page::{ControlPage, Switch, Words};
use fatewire_wire::view::{Extent, PartState};
use fatewire_wire::{EraId, Malformed, MapId, RegionId, SwitchEpoch, TaskId, Time, Version};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// Why a processor cannot be handed over yet.
#[derive(Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// It waits for the controller's answers to calls. Those end unless the host lets new calls in.
    Calls,
    /// Something else is under way, as the text says. It may need further calls to end.
    Other(String),
}

/// A processor's settled state. Shared memory appears in it by the numbers that the host gives.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub struct Suspended {
    #[n(0)]
    uplink: SuspendedUplink,
    #[n(1)]
    switch: Option<(SwitchEpoch, String, SocketAddr)>,
    #[n(2)]
    leased: Time,
    #[n(3)]
    lease: Time,
    #[n(4)]
    tasks: BTreeMap<TaskId, SuspendedTask>,
    #[n(5)]
    volumes: Vec<SuspendedMapping>,
    #[n(6)]
    services: SuspendedServices,
}

impl Suspended {
    /// What the incarnation joined with.
    pub fn join(&self) -> &Join {
        &self.uplink.join
    }
}

/// A task that runs, or whose end is committed while its process is still connected. See [`Task`] for the fields.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
struct SuspendedTask {
    #[n(0)]
    client: Option<u64>,
    #[n(1)]
    name: String,
    #[n(2)]
    tenant: String,
    #[n(3)]
    kind: TaskKind,
    #[n(4)]
    grace: Duration,
    #[n(5)]
    fails_on: FailsOn,
    #[n(6)]
    control_page: u32,
    #[n(7)]
    cells: Vec<Option<MapId>>,
    #[n(8)]
    regions: BTreeMap<MapId, RegionId>,
    #[n(9)]
    has_private: bool,
    #[n(10)]
    grown: Vec<Extent>,
    #[n(11)]
    forgotten: bool,
    /// The cause, if the task is forgotten because it failed.
    #[n(12)]
    failure: Option<String>,
    #[n(13)]
    holds: u32,
    #[n(14)]
    stop_timeout: Duration,
    #[n(15)]
    killed: Option<String>,
    #[n(16)]
    cap_state: CapState,
    /// Only earlier releases fill in this and the next two, which nothing reads.
    #[cbor(n(120), default)]
    mounts: Vec<TaskId>,
    #[cbor(n(17), default)]
    uses_locks: bool,
    #[cbor(n(300), default)]
    last_change: Option<(EraId, Version)>,
}

impl SuspendedTask {
    fn of(task: &Task, control_page: u32) -> Self {
        // Naming every field makes the author of a new one decide whether it is handed over.
        let Task {
            client,
            name,
            tenant,
            kind,
            grace,
            fails_on,
            control_page: _,
            cells,
            regions,
            has_private,
            grown,
            stage,
            holds,
            forgotten,
            pending_signal: _,
            stop_timeout,
            stop_at: _,
            is_leaving: _,
            killed,
            stop_waiters: _,
            cap_state,
        } = task;
        Self {
            client: client.map(|client| client.0),
            name: name.clone(),
            tenant: tenant.clone(),
            kind: *kind,
            grace: *grace,
            fails_on: *fails_on,
            control_page,
            cells: cells.clone(),
            regions: regions.clone(),
            has_private: *has_private,
            uses_locks: false,
            last_change: None,
            grown: grown.clone(),
            mounts: Vec::new(),
            forgotten: *forgotten,
            failure: if let Stage::Failed(cause) = stage { Some(cause.clone()) } else { None },
            holds: *holds,
            stop_timeout: *stop_timeout,
            killed: killed.clone(),
            cap_state: cap_state.clone(),
        }
    }

    fn resume(self, memory: Words) -> Task {
        Task {
            client: self.client.map(ClientId),
            name: self.name,
            tenant: self.tenant,
            kind: self.kind,
            grace: self.grace,
            fails_on: self.fails_on,
            control_page: ControlPage::new(memory, &[]),
            cells: self.cells,
            regions: self.regions,
            has_private: self.has_private,
            grown: self.grown,
            stage: if self.forgotten { self.failure.map_or(Stage::Ended, Stage::Failed) } else { Stage::Running },
            holds: self.holds,
            forgotten: self.forgotten,
            pending_signal: None,
            stop_timeout: self.stop_timeout,
            stop_at: None,
            is_leaving: false,
            killed: self.killed,
            stop_waiters: Vec::new(),
            cap_state: self.cap_state,
        }
    }
}

impl<H: Host> Processor<H> {
    /// Starts or stops telling the switch that a handover is about to begin.
    pub fn announce_handover(&mut self, now: Time, hands_over: bool) {
        self.link.announce_handover(now, hands_over);
    }

    /// Whether the switch has answered a heartbeat that was sent at `since` or later, with a lease that still lasts.
    pub fn has_lease_since(&self, now: Time, since: Time) -> bool {
        self.link.leased() >= since && self.holds.lease() > now
    }

    /// Why [`Processor::suspend`] would lose something now, if it would. Call it between turns.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let other = |text: &str| Some(Obstacle::Other(text.into()));
        let is_live = self.own_row().is_some_and(|(_, row)| row.state == PartState::Live);
        if self.shutdown.is_some() {
            return other("it is shutting down");
        } else if !is_live || self.departure.is_some() {
            return other("it is not live");
        }
        for (id, task) in &self.tasks {
            let doing = match task.stage {
                Stage::Running if self.holds.is_held(*id) => "is held",
                Stage::Running if task.stop_at.is_some() => "is stopping",
                Stage::Running if self.services.is_departing(*id) => "is moving",
                Stage::Running => continue,
                _ if task.forgotten && task.pending_signal.is_none() && task.stop_waiters.is_empty() => continue,
                _ => "is ending",
            };
            return other(&format!("task {} {doing}", task.name));
        }
        let batches = [self.crashes.due(), self.ends.due(), self.pending.due(), self.services.over.due()];
        let is_idle = self.uplink.is_idle()
            && self.clients.are_all_answered()
            && self.unclaimed_rows.is_empty()
            && self.blocking_jobs.is_empty()
            && self.to_ring.is_empty()
            && batches == [Time::NEVER; 4];
        (!is_idle).then_some(Obstacle::Calls)
    }

    /// Describes the processor. `number` names a piece of shared memory, or says why it cannot be handed over.
    pub fn suspend<E>(&self, mut number: impl FnMut(&Words) -> Result<u32, E>) -> Result<Suspended, E> {
        let task =
            |(id, task): (&TaskId, &Task)| Ok((*id, SuspendedTask::of(task, number(task.control_page.memory())?)));
        Ok(Suspended {
            uplink: self.uplink.suspend(),
            switch: self.link.switch().map(|it| (it.switch_epoch, it.name.clone(), it.address)),
            leased: self.link.leased(),
            lease: self.holds.lease(),
            tasks: self.tasks.iter().map(task).collect::<Result<_, E>>()?,
            volumes: self.volumes.suspend(number)?,
            services: self.services.suspend(),
        })
    }

    /// Makes a new processor, which has had no turn yet, go on where another was suspended. It must have been made with
    /// [`Suspended::join`]. `memories` has the shared memory by its numbers.
    pub fn resume(&mut self, suspended: Suspended, memories: &BTreeMap<u32, Words>) -> Result<(), Malformed> {
        let Suspended { uplink, switch, leased, lease, tasks, volumes, services } = suspended;
        let memory = |number| memories.get(&number).cloned().ok_or(Malformed);
        self.uplink.resume(uplink);
        let switch = switch.map(|(switch_epoch, name, address)| Switch { switch_epoch, name, address });
        self.link.resume(switch, leased);
        self.holds = Holds::with_lease(lease);
        for (id, task) in tasks {
            task.client.into_iter().for_each(|client| self.clients.admit(ClientId(client), id));
            let control_page = memory(task.control_page)?;
            self.tasks.insert(id, task.resume(control_page));
            self.seat(id);
        }
        for (tenant, bytes) in &self.uplink.view().local_quotas {
            self.host.limit_loans(*tenant, Some(*bytes));
        }
        self.volumes.resume(volumes, memory)?;
        self.services.resume(services);
        Ok(())
    }
}
