//! Describes in words what the active switch finds wrong. The text names the part at fault, or says that this is not
//! known. `fatewire status` shows it, and so do the replies to requests that wait.

use super::second_opinion::SecondOpinion;
use super::stalls::Stalls;
use crate::supervisor::Base;
use crate::supervisor::failover::lease::Lease;
use fatewire_wire::Time;
use std::sync::Arc;

/// Stores the current diagnosis in the tables, where the pipelines read it.
pub fn publish(now: Time, base: &Base, lease: &Lease, second_opinion: &SecondOpinion, stalls: &Stalls) {
    let diagnosis = describe(now, base, lease, second_opinion, stalls);
    if base.tables.diagnosis.load().as_deref() != diagnosis.as_ref() {
        base.tables.diagnosis.store(diagnosis.map(Arc::new));
    }
}

fn describe(now: Time, base: &Base, lease: &Lease, second_opinion: &SecondOpinion, stalls: &Stalls) -> Option<String> {
    let view = base.uplink.view();
    let (_, me) = view.active_switch()?;
    let missed = if me.drained { second_opinion.missed_by_standby(base) } else { Default::default() };
    let missed: Vec<_> = missed.iter().map(|it| &*view.parts[&it.part].name).collect();
    let (me, findings): (_, Vec<_>) = (&me.name, second_opinion.findings(base).collect());
    let names = |wanted| {
        let found = findings.iter().filter(|(_, heard)| *heard == wanted);
        let names: Vec<_> = found.filter_map(|(part, _)| Some(&*view.parts.get(part)?.name)).collect();
        (!names.is_empty()).then(|| names.join(", "))
    };
    let pageless = |wanted| {
        let missed = stalls.missed_by_pages(now).filter(|(_, cannot_dial)| *cannot_dial == wanted);
        let names: Vec<_> = missed.filter_map(|(it, _)| Some(&*view.alive(it)?.name)).collect();
        (!names.is_empty()).then(|| names.join(", "))
    };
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
        (!missed.is_empty())
            .then(|| format!("{me} is drained, but serves on while the standby does not hear {}", missed.join(", "))),
        pageless(false)
            .map(|parts| format!("large packets are lost between {me} and {parts}, whose tasks wait; check the MTU")),
        pageless(true)
            .map(|parts| format!("{parts} can make no new connection to {me}, so new tasks wait; check the firewalls")),
        names(Some(true)).map(|parts| format!("{me} is cut off from {parts}, which the standby hears")),
        names(Some(false)).map(|parts| format!("neither switch hears {parts}")),
        names(None).map(|parts| format!("{me} does not hear {parts}, and it is not known which end is at fault")),
    ];
    let sentences: Vec<_> = sentences.into_iter().flatten().chain(held_out).collect();
    (!sentences.is_empty()).then(|| sentences.join("; "))
}
