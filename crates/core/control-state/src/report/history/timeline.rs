//! Builds the web page's timeline of each declaration and what followed it, with the same names and wording as the
//! events.

use super::Incident;
use super::follow_up::Rebuild;
use crate::Rack;
use crate::authority::may_see;
use crate::query::{Casualty, Description, Event, EventKind};
use crate::state::count;
use fatewire_wire::Identity;
use serde::Serialize;

/// The most timelines that are returned for deaths of parts, and separately for failures of tasks alone. With one
/// shared limit, crashing tasks would push a blade's death off the page.
const TIMELINES_MAX: usize = 20;
const EXAMPLES_MAX: usize = 4;

/// One declaration, and what followed from it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Timeline {
    /// The `seq` of the declaration's events. It is a string because JavaScript's numbers cannot hold every `u64`.
    pub seq: String,
    /// The time at which the leader proposed the declaration.
    pub unix_ms: u64,
    /// The parts that died. There are none if a task crashed.
    pub parts: Vec<String>,
    /// The `cause` of each of the declaration's events.
    pub causes: Vec<String>,
    /// How many tasks failed.
    pub tasks: usize,
    /// The names of the first few failed tasks.
    pub examples: Vec<String>,
    /// How many named regions broke.
    pub regions: usize,
    /// The steps in order, each with its time in milliseconds after the declaration, or `None` if it has not happened
    /// yet.
    pub steps: Vec<(&'static str, Option<f64>)>,
    /// Sentences that explain what the steps alone leave unclear.
    pub remarks: Vec<String>,
}

impl Rebuild {
    /// The name of the rebuild's step in the timeline. There is no step if a group was lost, or if the rebuild ended
    /// without building any copy.
    fn step(&self) -> Option<&'static str> {
        (self.lost == 0 && (self.rebuilt > 0 || self.ended_ns.is_none())).then_some("rebuilt")
    }

    fn remark(&self) -> String {
        let spared = self.groups - self.waiting.len() - self.rebuilt - self.lost;
        let outcomes = [
            (self.rebuilt, "got a new one"),
            (self.waiting.len(), "still without it"),
            (self.lost, "later lost the last one"),
            (spared, "needed no new one"),
        ];
        let told: Vec<_> = outcomes.iter().filter(|(n, _)| *n > 0).map(|(n, what)| format!("{n} {what}")).collect();
        format!("{} lost a copy: {}", count(self.groups, "mirror group"), told.join(", "))
    }
}

impl Rack {
    /// The latest declarations that `asker` may see, newest first.
    pub fn timelines(&self, asker: &Identity) -> Vec<Timeline> {
        let (mut told, mut timelines) = ([0; 2], Vec::new());
        for (seq, incident) in self.state.history.incidents.iter().rev() {
            let told = &mut told[usize::from(incident.deaths.is_empty())];
            if *told < TIMELINES_MAX
                && let Some(timeline) = self.timeline(asker, *seq, incident)
            {
                *told += 1;
                timelines.push(timeline);
            }
        }
        timelines
    }

    fn timeline(&self, asker: &Identity, seq: u64, incident: &Incident) -> Option<Timeline> {
        let (history, follow_up) = (&self.state.history, &incident.follow_up);
        let events = incident.events(asker, self.blank_event(EventKind::Declared, seq, incident.unix_ns));
        let Event { tasks, regions, silent_ns, .. } = events.first()?;
        let millis = |ns: u64| ns as f64 / 1e6;
        let after = |unix_ns: u64| millis(unix_ns.saturating_sub(incident.unix_ns));

        let (mut steps, mut remarks) = (Vec::new(), Vec::new());
        steps.extend(silent_ns.filter(|ns| *ns > 0).map(|ns| ("last heard", Some(-millis(ns)))));
        steps.push(("declared", Some(0.0)));
        let later = || history.logged.range(seq..).map(|(_, note)| note);
        let mut together = later().take_while(|note| note.unix_ns == incident.unix_ns);
        steps.extend(together.find(|note| note.kind == EventKind::Promoted).map(|_| ("standby promoted", Some(0.0))));

        let failed_tasks =
            || incident.failed_tasks.iter().map(|(task, _)| task).filter(|it| may_see(asker, &it.info.tenant));
        let unnotified = failed_tasks().filter(|task| follow_up.unnotified.contains(&task.id)).count();
        if failed_tasks().any(|task| history.awaited.contains_key(&task.id)) {
            steps.push(("notices confirmed", None));
        } else if unnotified < tasks.len() {
            steps.extend(follow_up.confirmed_ns.map(|ns| ("notices confirmed", Some(after(ns)))));
        }
        if unnotified > 0 {
            remarks.push(format!("{} died with a processor, which confirmed no notice", count(unnotified, "task")));
        }
        if let Some(rebuild) = &follow_up.rebuild {
            steps.extend(rebuild.step().map(|name| (name, rebuild.ended_ns.map(after))));
            remarks.push(rebuild.remark());
        }
        let rejoined = |name: &String| {
            let is_it = |note: &&super::LoggedEvent| note.part.as_ref().is_some_and(|(part, _)| part == name);
            later().filter(is_it).find(|note| note.kind == EventKind::Rejoined).map(|note| note.unix_ns)
        };
        let returns: Option<Vec<_>> = incident.deaths.iter().map(|death| rejoined(&death.part)).collect();
        steps.extend(returns.into_iter().flatten().max().map(|ns| ("rejoined", Some(after(ns)))));
        steps.sort_by(|one, other| one.1.unwrap_or(f64::MAX).total_cmp(&other.1.unwrap_or(f64::MAX)));

        Some(Timeline {
            seq: seq.to_string(),
            unix_ms: incident.unix_ns / 1_000_000,
            parts: events.iter().filter_map(|event| event.part.clone()).collect(),
            causes: events.iter().map(|event| event.cause.clone()).collect(),
            tasks: tasks.len(),
            examples: tasks.iter().take(EXAMPLES_MAX).cloned().collect(),
            regions: regions.len(),
            steps,
            remarks,
        })
    }

    /// The tasks and regions that the declaration `seq` ended and that `asker` may see, if the history still has it.
    pub fn casualties(&self, asker: &Identity, seq: u64) -> Option<Description> {
        let Incident { failed_tasks, broken, broken_links, chain, .. } = self.state.history.incidents.get(&seq)?;
        let casualty = |tenant: &String, name: &String, link: Option<&usize>| {
            let cause = || link.map(|link| chain.line("it", *link)).unwrap_or_default();
            may_see(asker, tenant).then(|| Casualty { name: name.clone(), tenant: tenant.clone(), cause: cause() })
        };
        let tasks =
            failed_tasks.iter().filter_map(|(task, link)| casualty(&task.info.tenant, &task.info.name, Some(link)));
        let regions = broken.iter().enumerate();
        let regions = regions.filter_map(|(index, (tenant, name))| casualty(tenant, name, broken_links.get(index)));
        Some(Description { tasks: tasks.collect(), regions: regions.collect(), ..Description::default() })
    }
}
