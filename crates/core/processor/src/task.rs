//! The processor's own record of one task.

use crate::host::{ClientId, Host, Signal};
use crate::resize::CapState;
use fatewire_wire::class::FailsOn;
use fatewire_wire::command::{Attachment, TaskKind};
use fatewire_wire::control_page::{Cell, ControlPage, Gauge, MAPPINGS_PER_TASK_MAX};
use fatewire_wire::domain::{Edge, Touch};
use fatewire_wire::view::Extent;
use fatewire_wire::{Generation, LinkId, MapId, RegionId, Time};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// The stage of a task's life, as its processor sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Running,
    /// The task has failed by itself and has not been declared dead yet, so its touches are still reported to the
    /// switch.
    Crashed,
    /// The task's clean end has been proposed. A declaration of its death may still commit first.
    Closing,
    /// The task has had its failure notice, with this cause.
    Failed(String),
    /// The task's clean end has been committed.
    Ended,
}

pub(crate) struct Task {
    /// The task's connection, or `None` once that has ended.
    pub client: Option<ClientId>,
    pub name: String,
    pub tenant: String,
    pub kind: TaskKind,
    /// The time from the signal for the task's failure until SIGKILL.
    pub grace: Duration,
    pub fails_on: FailsOn,
    pub control_page: ControlPage,
    /// The mapping in each cell of the control page.
    pub cells: Vec<Option<MapId>>,
    /// The region of each mapping in `cells`.
    pub regions: BTreeMap<MapId, RegionId>,
    /// Whether the task was admitted with a private region. If so, `Grow` needs no further cell.
    pub has_private: bool,
    /// The extents that the task relies on, as of its last `Grow` or `Shrink`.
    pub grown: Vec<Extent>,
    pub stage: Stage,
    /// How many times the task has been held. This is also the number of its latest hold.
    pub holds: u32,
    /// Whether the controller has deleted the task's row.
    pub forgotten: bool,
    /// The signal that the task's process will get, and when, unless it first obeys its hold, notice or stop.
    pub pending_signal: Option<(Time, Signal)>,
    /// The time from a stop request until the task is killed. It comes from the task's class, unless a caller overrides
    /// it.
    pub stop_timeout: Duration,
    /// When the task's stop timeout ends, once it has been asked to stop.
    pub stop_at: Option<Time>,
    /// Whether it has only been asked to make way for its service's next start. It is then never killed.
    pub is_leaving: bool,
    /// Why the task did not stop cleanly after it was asked to. The text is a phrase that can follow the word "it".
    pub killed: Option<String>,
    /// The links that are waiting for the task to stop.
    pub stop_waiters: Vec<LinkId>,
    pub cap_state: CapState,
}

impl Task {
    /// When the task will be killed, unless it has ended.
    pub fn kill_at(&self) -> Option<Time> {
        self.stop_at.filter(|_| !self.is_leaving)
    }

    /// Whether the task is leaving, and still runs after its stop timeout.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.is_leaving && self.stage == Stage::Running && self.stop_at.is_some_and(|at| at <= now)
    }

    /// Whether this is a `run` task, which has a program to freeze and to signal.
    pub fn runs_program(&self) -> bool {
        self.kind == TaskKind::Run
    }

    /// See [`Gauge::Dozing`].
    pub fn is_dozing(&self) -> bool {
        self.control_page.gauge(Gauge::Dozing).load(SeqCst) != 0
    }

    /// Whether the task can act without the switch: a program on its local memory, and a mount on its cache. A
    /// failed one keeps its last lease, which shows whether it was frozen in time.
    pub fn needs_lease(&self) -> bool {
        matches!(self.kind, TaskKind::Run | TaskKind::Mount) && !matches!(self.stage, Stage::Failed(_))
    }

    /// Whether the task was asked to stop, and has neither missed its timeout nor been killed.
    pub fn obeyed_stop(&self) -> bool {
        self.stop_at.is_some() && self.killed.is_none()
    }

    /// Whether the task has crashed or may be crashing, and has had no notice yet.
    pub fn is_failing(&self, host: &impl Host) -> bool {
        match self.stage {
            Stage::Running => {
                self.control_page.gauge(Gauge::Failing).load(SeqCst) != 0 || host.is_exiting(&self.control_page)
            }
            Stage::Crashed => true,
            Stage::Closing | Stage::Failed(_) | Stage::Ended => false,
        }
    }

    pub fn has_free_cell(&self) -> bool {
        self.cells.len() < MAPPINGS_PER_TASK_MAX || self.cells.contains(&None)
    }

    /// Gives a mapping a cell, unless it has one.
    pub fn attach(&mut self, &Attachment { mapping, region, .. }: &Attachment) {
        if self.regions.insert(mapping, region).is_some() {
            return;
        }
        let index = self.cells.iter().position(Option::is_none).unwrap_or_else(|| {
            self.cells.push(None);
            self.cells.len() - 1
        });
        self.cells[index] = Some(mapping);
        self.control_page.assign(Cell { index, mapping });
    }

    /// Frees a mapping's cell, and says whether it had one.
    pub fn detach(&mut self, mapping: MapId) -> bool {
        self.regions.remove(&mapping);
        self.cells.iter_mut().any(|cell| cell.take_if(|it| *it == mapping).is_some())
    }

    /// Tells the task's ports that a mapping's region has been reset, so that their next writes do not seem to predate that.
    pub fn advance(&self, mapping: MapId, generation: Generation) {
        if let Some(index) = self.cells.iter().position(|cell| *cell == Some(mapping)) {
            self.control_page.record(Cell { index, mapping }, generation, Edge::NONE);
        }
    }

    /// The touches that the task's ports have recorded in its control page.
    pub fn touches(&self) -> impl Iterator<Item = Touch> {
        self.cells.iter().enumerate().filter_map(|(index, mapping)| {
            let mapping = (*mapping)?;
            let (generation, edge) = self.control_page.touch(Cell { index, mapping });
            (edge != Edge::NONE).then_some(Touch { mapping, generation, edge })
        })
    }
}
