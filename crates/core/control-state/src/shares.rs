//! Limits each tenant's share of the switch's tables.
//!
//! A tenant may hold at most three times as many rows of a table as remain free. So a single tenant can take three
//! quarters of a table, and however many tenants take all they can, the next one still finds room. The default tenant
//! belongs to the operator, and has no such limit. Nor has that of backups.

use crate::{CommandResult, Rack};
use fatewire_wire::command::{DEFAULT_TENANT, Refusal};

const HELD_PER_FREE_MAX: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Table {
    Admission,
    Protection,
    Touch,
    Translation,
    Derivation,
}

impl Rack {
    /// The rows of the derivation table that are used or reserved.
    pub(crate) fn link_rows(&self) -> usize {
        usize::try_from(self.index.tenant_links.total()).expect("a table fits in memory")
    }

    /// Checks that `tenant` may have this many more rows.
    pub(crate) fn check_table(&self, table: Table, tenant: &str, more: usize) -> CommandResult {
        let (view, sizes, index) = (self.view(), self.state.settings.tables, &self.index);
        let (name, rows, size, tally) = match table {
            Table::Admission => ("admission", view.tasks.len(), sizes.tasks, &index.tenant_tasks),
            Table::Protection => ("protection", view.regions.len(), sizes.regions, &index.tenant_regions),
            Table::Touch => ("touch", view.mappings.len(), sizes.mappings, &index.tenant_mappings),
            Table::Translation => ("translation", view.groups.len(), sizes.groups, &index.tenant_groups),
            Table::Derivation => ("derivation", self.link_rows(), sizes.mappings, &index.tenant_links),
        };
        let fix = "end some tasks, delete some regions, or use another rack";
        let Some(free) = u64::from(size).checked_sub((rows + more) as u64) else {
            return Err(Refusal::Full(format!("the switch's {name} table is full at {size} rows; {fix}")));
        };
        let exempt = tenant == DEFAULT_TENANT
            || self.holds_copies(tenant)
            || (table == Table::Admission && self.quota(tenant).tasks.is_some());
        let held = tally.of(tenant);
        if exempt || held + more as u64 <= free * HELD_PER_FREE_MAX || !self.follows_rules_of_shares() {
            return Ok(());
        }
        Err(Refusal::Full(format!(
            "tenant {tenant} has its share of the switch's {name} table, with {held} of {size} rows; {fix}"
        )))
    }
}
