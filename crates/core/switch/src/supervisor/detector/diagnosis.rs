//! Describes in words what the active switch finds wrong. The text names the part at fault, or says that this is not
//! known. `fatewire status` shows it, and so do the replies to requests that wait.

use super::reach::Reach;
use super::table::{Row, Standby};
use crate::supervisor::Base;
use crate::supervisor::failover::lease::Lease;
use fatewire_wire::Time;
use fatewire_wire::switch::{Lack, Proof};
use std::sync::Arc;
use std::time::Duration;

/// A processor is named once its trials have been failing for this long.
const FAILING_MIN: Duration = Duration::from_secs(1);

/// Stores the current diagnosis in the tables, where the pipelines read it.
pub fn publish(now: Time, base: &Base, lease: &Lease, reach: &Reach) {
    let diagnosis = describe(now, base, lease, reach);
    if base.tables.diagnosis.load().as_deref() != diagnosis.as_ref() {
        base.tables.diagnosis.store(diagnosis.map(Arc::new));
    }
}

fn describe(now: Time, base: &Base, lease: &Lease, reach: &Reach) -> Option<String> {
    let view = base.uplink.view();
    let (_, me) = view.active_switch()?;
    let (table, is_drained, me) = (&reach.table, me.drained, &me.name);
    let is_known = matches!(table.standby, Standby::Known { .. });
    let list = |wanted: &dyn Fn(&Row) -> bool| {
        let names: Vec<_> =
            table.served().filter(|row| wanted(row)).map(|row| &*view.parts[&row.part.part].name).collect();
        (!names.is_empty()).then(|| names.join(", "))
    };
    let missed = list(&|row| is_drained && is_known && !table.is_unheard(row) && row.standby.is_none());
    let names = |heard| list(&|row| table.is_unheard(row) && is_known.then_some(row.standby.is_some()) == heard);
    let has_lasted =
        |row: &Row| reach.trials.failures(row.part).is_some_and(|(first, last)| last.since(first) >= FAILING_MIN);
    let lacking = |lack| list(&|row| !row.is_blade() && row.proof == Proof::Failed(lack) && has_lasted(row));
    let held_out = base.probation.held(base.watch.clock()).filter_map(|(dead, deaths, steady)| {
        let name = &view.parts.get(&dead.part).filter(|row| row.epoch == dead.epoch)?.name;
        Some(format!(
            "the link between {me} and {name} keeps failing, so after {deaths} deaths that blade is held out until the \
             link has been steady for {} s",
            steady.as_secs()
        ))
    });
    let sentences = [
        lease.started(now).is_none().then(|| {
            format!("{me} is taking over, and waits until the lease of the switch that failed must have ended")
        }),
        lease.is_slow(base).then(|| {
            format!(
                "neither a standby nor a controller majority answers {me} in time, and it is not known whose fault that is"
            )
        }),
        (lease.isolation.lacks_majority(base) && !lease.is_slow(base))
            .then(|| format!("no controller majority answers {me}")),
        base.lanes.are_starved(base.watch.clock()).then(|| format!("{me} cannot start a thread for a pipeline, or one has stopped")),
        lease.stands_in.then(|| {
            format!(
                "{me} is drained, but serves because the other switch could not serve pages or reach the controller; \
                 mend that, and drain {me} again to hand back"
            )
        }),
        missed.map(|parts| format!("{me} is drained, but serves on while the standby does not hear {parts}")),
        lacking(Lack::Pages)
            .map(|parts| format!("large packets are lost between {me} and {parts}, whose tasks wait; check the MTU")),
        lacking(Lack::Call)
            .map(|parts| format!("{parts} can make no new connection to {me}, so new tasks wait; check the firewalls")),
        names(Some(true)).map(|parts| format!("{me} is cut off from {parts}, which the standby hears")),
        names(Some(false)).map(|parts| format!("neither switch hears {parts}")),
        names(None).map(|parts| format!("{me} does not hear {parts}, and it is not known which end is at fault")),
    ];
    let sentences: Vec<_> = sentences.into_iter().flatten().chain(held_out).collect();
    (!sentences.is_empty()).then(|| sentences.join("; "))
}
