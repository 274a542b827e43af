//! The rack's recent history: events, declarations, and tasks that have ended. Each list is bounded, and drops its
//! oldest entry when it is full.

pub(crate) mod follow_up;
pub(crate) mod timeline;

use self::follow_up::FollowUp;
use crate::Rack;
use crate::authority::may_see;
use crate::query::{Event, EventKind, Why};
use crate::report::explanation::Chain;
use crate::state::{RegionInfo, TaskInfo, count};
use fatewire_wire::*;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The most events that are kept, not counting declarations. Those have their own list, so that many routine events
/// cannot push out a rare incident.
const EVENTS_MAX: usize = 2048;
const INCIDENTS_MAX: usize = 2048;
/// The most failed tasks that are kept over all incidents. The newest incident is kept whole even if it has more.
const FAILED_TASKS_MAX: usize = 16_384;
const EXITED_MAX: usize = 2048;

/// What is remembered of a task that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Ended {
    #[n(0)]
    pub id: TaskId,
    #[n(1)]
    pub info: TaskInfo,
    #[n(2)]
    pub processor: PartId,
    #[n(3)]
    pub blades: Vec<PartId>,
}

/// A task that ended without failing.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Exit {
    #[n(0)]
    pub task: Ended,
    #[n(1)]
    pub status: i32,
    #[n(2)]
    pub cause: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Death {
    #[n(0)]
    pub part: String,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub cause: String,
}

/// The record of one declaration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Incident {
    #[n(0)]
    pub unix_ns: u64,
    #[n(1)]
    pub silent_for: Option<std::time::Duration>,
    #[n(2)]
    pub deaths: Vec<Death>,
    /// Each failed task with the index of its link in `chain`, sorted by task id.
    #[n(3)]
    pub failed_tasks: Vec<(Ended, usize)>,
    /// The tenant and name of each region that broke.
    #[n(4)]
    pub broken: Vec<(String, String)>,
    #[n(5)]
    pub chain: Chain,
    /// The number of notices that processor blades have not confirmed yet.
    #[n(6)]
    pub unconfirmed: usize,
    /// For each region in `broken`, the index of its link in `chain`.
    #[n(7)]
    pub broken_links: Vec<usize>,
    #[n(8)]
    pub follow_up: FollowUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
struct LoggedEvent {
    #[n(0)]
    kind: EventKind,
    #[n(1)]
    unix_ns: u64,
    #[n(2)]
    text: String,
    #[n(3)]
    part: Option<(String, Epoch)>,
    /// If the event is about one tenant's region or service, that tenant. No other tenant may see the event.
    #[n(4)]
    tenant: Option<String>,
    #[n(5)]
    region: Option<String>,
    #[n(6)]
    follows: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct History {
    #[n(0)]
    unix_ns: u64,
    #[n(1)]
    last_seq: u64,
    #[n(2)]
    logged: BTreeMap<u64, LoggedEvent>,
    #[n(3)]
    incidents: BTreeMap<u64, Incident>,
    #[n(4)]
    failed_tasks: usize,
    /// For each failed task whose notice has not been confirmed, the sequence number of its incident.
    #[n(5)]
    awaited: BTreeMap<TaskId, u64>,
    #[n(6)]
    exited: VecDeque<Exit>,
    /// The sequence numbers of the incidents that have left a mirror group still waiting for a new copy.
    #[n(7)]
    rebuilding: BTreeSet<u64>,
}

impl History {
    pub fn set_clock(&mut self, unix_ns: u64) {
        self.unix_ns = unix_ns;
    }

    pub fn skip(&mut self, seqs: u64) {
        self.last_seq += seqs;
    }

    fn note(&mut self, kind: EventKind, text: String) -> &mut LoggedEvent {
        if self.logged.len() == EVENTS_MAX {
            self.logged.pop_first();
        }
        self.last_seq += 1;
        let note =
            LoggedEvent { kind, unix_ns: self.unix_ns, text, part: None, tenant: None, region: None, follows: None };
        self.logged.entry(self.last_seq).or_insert(note)
    }

    pub fn exited(&mut self, exit: Exit) {
        self.exited.push_front(exit);
        self.exited.truncate(EXITED_MAX);
    }

    /// Records a declaration. `unconfirmed` lists the tasks whose processor blades are expected to confirm a notice.
    pub fn declared(&mut self, mut incident: Incident, unconfirmed: Vec<TaskId>) {
        self.last_seq += 1;
        self.failed_tasks += incident.failed_tasks.len();
        while (self.incidents.len() >= INCIDENTS_MAX || self.failed_tasks > FAILED_TASKS_MAX)
            && let Some((_, oldest)) = self.incidents.pop_first()
        {
            self.failed_tasks -= oldest.failed_tasks.len();
        }
        incident.unix_ns = self.unix_ns;
        incident.unconfirmed = unconfirmed.len();
        self.awaited.extend(unconfirmed.into_iter().map(|task| (task, self.last_seq)));
        self.incidents.insert(self.last_seq, incident);
    }

    /// The failed tasks, newest first, each with its incident and the index of its link in that incident's chain.
    pub fn failed(&self) -> impl Iterator<Item = (&Ended, &Incident, usize)> {
        let incidents = self.incidents.values().rev();
        incidents.flat_map(|incident| incident.failed_tasks.iter().map(move |(task, link)| (task, incident, *link)))
    }

    /// The processor blade of a failed task and the cause of its failure, if the history still has them.
    pub fn failure(&self, id: TaskId) -> Option<(PartId, String)> {
        self.incidents.values().rev().find_map(|Incident { failed_tasks, chain, .. }| {
            let (task, link) = &failed_tasks[failed_tasks.binary_search_by_key(&id, |(task, _)| task.id).ok()?];
            Some((task.processor, chain.line("it", *link)))
        })
    }

    /// Explains why `region` last broke, with one sentence for each step back to the initial death. It is `None` if the
    /// history no longer has that incident.
    pub fn break_chain(&self, region: &RegionInfo) -> Option<Vec<String>> {
        let is_it = |(tenant, name): &(String, String)| *tenant == region.tenant && *name == region.name;
        let (incident, at) =
            self.incidents.values().rev().find_map(|it| Some((it, it.broken.iter().position(is_it)?)))?;
        Some(incident.chain.sentences(&region.title(), *incident.broken_links.get(at)?))
    }

    /// Tasks that ended without failing, newest first.
    pub fn exits(&self) -> impl Iterator<Item = &Exit> {
        self.exited.iter()
    }
}

impl Incident {
    /// The events that `asker` sees for this incident. There is one for each dead part, or if no part died, a single
    /// one for the tasks that failed by themselves.
    fn events(&self, asker: &Identity, blank: Event) -> Vec<Event> {
        let failed_tasks: Vec<_> =
            self.failed_tasks.iter().filter(|(task, _)| may_see(asker, &task.info.tenant)).collect();
        let broken = self.broken.iter().filter(|(tenant, _)| may_see(asker, tenant));
        let event = Event {
            tasks: failed_tasks.iter().map(|(task, _)| task.info.name.clone()).collect(),
            regions: broken.map(|(_, name)| name.clone()).collect(),
            silent_ns: self.silent_for.and_then(|time| time.as_nanos().try_into().ok()),
            ..blank
        };
        if self.deaths.is_empty() {
            let mut first = failed_tasks.iter().filter(|(_, link)| self.chain.is_first_death(*link));
            let Some((task, link)) = first.next() else {
                // A region's own marks have tainted it.
                let mut regions = self.broken.iter().zip(&self.broken_links);
                let first =
                    regions.find(|((tenant, _), link)| may_see(asker, tenant) && self.chain.is_first_death(**link));
                let cause = first.map(|((_, name), link)| self.chain.line(&format!("region {name}"), *link));
                return cause.map(|cause| Event { cause, ..event }).into_iter().collect();
            };
            let cause = match (self.chain.line(&format!("task {}", task.info.name), *link), first.count()) {
                (line, 0) => line,
                (line, others) => format!("{line}, and {} failed alone", count(others, "other task")),
            };
            return vec![Event { cause, ..event }];
        }
        let of = |Death { part, epoch, cause }| Event { cause, part: Some(part), epoch: Some(epoch), ..event.clone() };
        self.deaths.iter().cloned().map(of).collect()
    }
}

impl Rack {
    pub(crate) fn log(&mut self, kind: EventKind, text: String) {
        self.state.history.note(kind, text);
    }

    pub(crate) fn log_change(&mut self, text: String) {
        self.log(EventKind::Changed, text);
    }

    pub(crate) fn log_part(&mut self, kind: EventKind, part: PartId, predicate: &str) {
        let (row, text) = (&self.state.view.parts[&part], format!("{} {predicate}", self.state.part_title(part)));
        self.state.history.note(kind, text).part = Some((row.name.clone(), row.epoch));
    }

    pub(crate) fn log_region(&mut self, region: RegionId, predicate: &str) {
        self.log_about_region(EventKind::Changed, region, predicate);
    }

    pub(crate) fn log_about_region(&mut self, kind: EventKind, region: RegionId, predicate: &str) {
        let info = &self.state.regions[&region];
        let note = self.state.history.note(kind, format!("{} {predicate}", info.title()));
        note.tenant = Some(info.tenant.clone());
        note.region = Some(info.name.clone());
    }

    pub(crate) fn log_service(&mut self, tenant: &str, name: &str, predicate: &str) {
        self.log_tenant(tenant, format!("detached task {name} {predicate}"));
    }

    /// Logs a change that no other tenant may see.
    pub(crate) fn log_tenant(&mut self, tenant: &str, text: String) {
        self.state.history.note(EventKind::Changed, text).tenant = Some(tenant.to_owned());
    }

    fn blank_event(&self, event: EventKind, seq: u64, unix_ns: u64) -> Event {
        Event {
            event,
            unix_ns,
            rack: self.state.settings.rack,
            cause: String::new(),
            part: None,
            epoch: None,
            tasks: Vec::new(),
            regions: Vec::new(),
            seq,
            follows: None,
            silent_ns: None,
        }
    }

    /// The events with a sequence number above `after` that are still kept and that `asker` may see, oldest first.
    pub fn events(&self, asker: &Identity, after: u64) -> Vec<Event> {
        let History { logged, incidents, .. } = &self.state.history;
        let later = after.saturating_add(1)..;
        let blank = |event, seq: &u64, unix_ns| self.blank_event(event, *seq, unix_ns);
        let mut events = Vec::new();
        for (seq, incident) in incidents.range(later.clone()) {
            events.extend(incident.events(asker, blank(EventKind::Declared, seq, incident.unix_ns)));
        }
        let visible = |note: &LoggedEvent| note.tenant.as_ref().is_none_or(|tenant| may_see(asker, tenant));
        for (seq, note) in logged.range(later).filter(|(_, note)| visible(note)) {
            let LoggedEvent { kind, unix_ns, text: cause, part, region, follows, .. } = note.clone();
            let (part, epoch) = part.unzip();
            let regions = region.into_iter().collect();
            events.push(Event { cause, part, epoch, regions, follows, ..blank(kind, seq, unix_ns) });
        }
        events.sort_by_key(|event| event.seq);
        events
    }

    /// Why the last failed task of this name died, if that is still known.
    pub fn why(&self, asker: &Identity, tenant: Option<&str>, name: &str) -> Option<Why> {
        let wanted = |info: &TaskInfo| info.name == name && tenant.is_none_or(|tenant| tenant == info.tenant);
        let mut failed = self.state.history.failed();
        let (task, incident, link) =
            failed.find(|(task, ..)| wanted(&task.info) && may_see(asker, &task.info.tenant))?;
        Some(Why {
            task: name.to_owned(),
            tenant: task.info.tenant.clone(),
            rack: self.state.settings.rack,
            unix_ns: incident.unix_ns,
            cause: incident.chain.line("it", link),
            chain: incident.chain.sentences(&format!("task {name}"), link),
        })
    }
}
