//! The web page's view of the pools of local memory: each host's totals, and the programs that stall or borrow most.

use crate::Pools;
use fatewire_control_state::status::TaskStatus;
use fatewire_wire::pool::{Bound, HISTORY_PERIOD, HISTORY_SAMPLES, Totals};
use serde::Serialize;
use std::collections::BTreeMap;

const ROWS_MAX: usize = 8;

#[derive(Serialize)]
pub struct PoolView {
    hosts: BTreeMap<String, Totals>,
    /// The number of programs that pass the filter, of which `rows` has the first few.
    total: usize,
    rows: Vec<Row>,
    history_samples: usize,
    history_period_seconds: u64,
}

#[derive(Serialize)]
struct Row {
    name: String,
    tenant: String,
    floor_bytes: u64,
    loan_bytes: u64,
    stall_share: f64,
    limited_by: Option<Bound>,
    history: crate::History,
}

impl PoolView {
    pub fn of(tasks: &[TaskStatus], pools: Pools) -> Self {
        let mut paged = Vec::from_iter(tasks.iter().filter(|it| it.local_floor_bytes > 0));
        // The largest borrowers take up to half of the rows, and those who stall most get the rest.
        let by_stall = |a: &&TaskStatus, b: &&TaskStatus| {
            b.stall_share.total_cmp(&a.stall_share).then(b.loan_bytes.cmp(&a.loan_bytes))
        };
        paged.sort_by_key(|it| std::cmp::Reverse(it.loan_bytes));
        let borrowers = paged.iter().take(ROWS_MAX / 2).take_while(|it| it.loan_bytes > 0).count();
        paged[borrowers..].sort_by(by_stall);
        let total = paged.len();
        paged.truncate(ROWS_MAX);
        paged.sort_by(by_stall);
        let row = |task: &&TaskStatus| Row {
            name: task.name.clone(),
            tenant: task.tenant.clone(),
            floor_bytes: task.local_floor_bytes,
            loan_bytes: task.loan_bytes,
            stall_share: task.stall_share,
            limited_by: task.limited_by,
            history: pools.history_of(task),
        };
        Self {
            total,
            rows: paged.iter().map(row).collect(),
            hosts: pools.hosts,
            history_samples: HISTORY_SAMPLES + 1,
            history_period_seconds: HISTORY_PERIOD.as_secs(),
        }
    }
}
