//! The processor's own record of one task.

use crate::host::{ClientId, Signal};
use crate::resize::Sizing;
use fatewire_wire::class::FailsOn;
use fatewire_wire::command::TaskKind;
use fatewire_wire::control_page::{Cell, ControlPage, MAPPINGS_PER_TASK_MAX};
use fatewire_wire::domain::{Edge, Touch};
use fatewire_wire::{LinkId, MapId, Time};
use std::time::Duration;

/// How far a task has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Running,
    /// It failed by itself and has yet to be declared, so its touches still count.
    Crashed,
    /// Its clean end has been proposed. A declaration may still get there first.
    Closing,
    /// It has had its notice, with this cause.
    Failed(String),
    /// Its clean end has been committed.
    Ended,
}

pub(crate) struct Task {
    /// `None` once its connection has ended.
    pub client: Option<ClientId>,
    pub name: String,
    pub tenant: String,
    pub kind: TaskKind,
    /// The time from its signal to SIGKILL.
    pub grace: Duration,
    pub fails_on: FailsOn,
    pub control_page: ControlPage,
    /// The mapping in each cell of the control page.
    pub cells: Vec<Option<MapId>>,
    /// It was admitted with a private region, so growing takes no further cell.
    pub has_private: bool,
    pub stage: Stage,
    /// How many times it has been held, which numbers its holds.
    pub holds: u32,
    /// The controller has dropped its row.
    pub forgotten: bool,
    /// What its process gets, and when, unless it does as it was told.
    pub pending_signal: Option<(Time, Signal)>,
    /// The time from a stop to its kill: its class's, until a caller gives another.
    pub stop_timeout: Duration,
    /// When it is killed, once it has been asked to stop.
    pub stop_at: Option<Time>,
    /// What happened to it, as words that follow "it", if it was asked to stop and did not end by itself in time.
    pub killed: Option<String>,
    /// Who waits for it to stop.
    pub stop_waiters: Vec<LinkId>,
    pub sizing: Sizing,
}

impl Task {
    /// Whether it has a program to freeze and to signal.
    pub fn runs_program(&self) -> bool {
        self.kind == TaskKind::Run
    }

    /// Whether it was asked to stop, and has been neither late nor killed.
    pub fn obeyed_stop(&self) -> bool {
        self.stop_at.is_some() && self.killed.is_none()
    }

    pub fn has_free_cell(&self) -> bool {
        self.cells.len() < MAPPINGS_PER_TASK_MAX || self.cells.contains(&None)
    }

    /// Gives a mapping a cell, unless it has one.
    pub fn attach(&mut self, mapping: MapId) {
        if self.cells.contains(&Some(mapping)) {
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
        self.cells.iter_mut().any(|cell| cell.take_if(|it| *it == mapping).is_some())
    }

    /// What its ports have recorded.
    pub fn touches(&self) -> impl Iterator<Item = Touch> {
        self.cells.iter().enumerate().filter_map(|(index, mapping)| {
            let mapping = (*mapping)?;
            let (generation, edge) = self.control_page.touch(Cell { index, mapping });
            (edge != Edge::NONE).then_some(Touch { mapping, generation, edge })
        })
    }
}
