//! What all the lanes of a part know of the network that they emulate.

use super::AgentPort;
use super::line::{Meter, Path};
use fatewire_wire::fabric::{Fabric, Setting};
use fatewire_wire::view::{Change, Update};
use fatewire_wire::{Identity, PartId, TaskId};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// A delay or a cut of everything that some parts send to some others. A processor blade stands for its tasks too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFault {
    /// The senders.
    pub from: BTreeSet<String>,
    /// The receivers.
    pub to: BTreeSet<String>,
    /// How late each frame arrives. With none, frames wait until the fault ends, as they do in TCP.
    pub delay: Option<Duration>,
}

#[derive(Default)]
struct Conditions {
    fabric: Fabric,
    faults: Vec<LinkFault>,
    /// Each blade's link to this switch, inward and outward, which all lanes share.
    meters: HashMap<String, [Arc<Meter>; 2]>,
    /// The rack's rows, as far as they say where each task runs.
    processors: HashMap<TaskId, PartId>,
    names: HashMap<PartId, String>,
}

/// The conditions on one part's links.
pub struct Emulator {
    part: String,
    conditions: Mutex<Conditions>,
    /// It rises with each change of the fabric or the faults.
    version: Version,
    agent: Arc<dyn Fn() -> AgentPort + Send + Sync>,
}

/// Every lane reads this for every event, so nothing that is written more often may share its cache line.
#[repr(align(128))]
struct Version(AtomicU64);

/// The paths of one link, into this part and out of it.
pub(super) struct Route {
    pub paths: [Path; 2],
    /// It is false for a port whose task has yet to reach this switch's rows.
    pub is_final: bool,
}

impl Emulator {
    /// An emulator for the named part, with no conditions. `agent` starts this host's fault agent, and may block.
    pub fn new(part: &str, agent: impl Fn() -> AgentPort + Send + Sync + 'static) -> Arc<Self> {
        let (conditions, version) = (Mutex::default(), Version(AtomicU64::new(0)));
        Arc::new(Self { part: part.to_owned(), conditions, version, agent: Arc::new(agent) })
    }

    /// Replaces the faults.
    pub fn set_faults(&self, mut faults: Vec<LinkFault>) {
        faults.retain(|fault| fault.from.contains(&self.part) || fault.to.contains(&self.part));
        let mut conditions = self.lock();
        if conditions.faults != faults {
            conditions.faults = faults;
            self.version.0.fetch_add(1, Relaxed);
        }
    }

    /// Follows a switch's rows, which hold the fabric and say where each task runs. Every page passes through the switch,
    /// so no other part needs them.
    pub fn follow(&self, update: &Update) {
        let mut conditions = self.lock();
        for change in &update.changes {
            match change {
                Change::Task(task, Some(row)) => _ = conditions.processors.insert(*task, row.processor),
                Change::Task(task, None) => _ = conditions.processors.remove(task),
                Change::Part(part, Some(row)) => _ = conditions.names.insert(*part, row.name.clone()),
                Change::Part(part, None) => _ = conditions.names.remove(part),
                Change::Fabric(fabric) => {
                    conditions.fabric = fabric.clone();
                    conditions.meters.clear();
                    self.version.0.fetch_add(1, Relaxed);
                }
                _ => {}
            }
        }
    }

    #[cfg(test)]
    pub(super) fn name_part(&self, part: PartId, name: &str) {
        self.lock().names.insert(part, name.to_owned());
    }

    #[inline]
    pub(super) fn version(&self) -> u64 {
        self.version.0.load(Relaxed)
    }

    /// Whether any link of a lane may be slow. The fabric applies only where `carries_pages`.
    pub(super) fn has_conditions(&self, carries_pages: bool) -> bool {
        let conditions = self.lock();
        !conditions.faults.is_empty() || carries_pages && conditions.fabric.is_set()
    }

    pub(super) fn route(&self, peer: &Identity, carries_pages: bool) -> Route {
        let Conditions { fabric, faults, meters, processors, names } = &mut *self.lock();
        let (name, is_port) = match peer {
            Identity::Part(name) => (Some(name), false),
            Identity::Port(_, port) => (processors.get(&port.task).and_then(|part| names.get(part)), true),
            Identity::Operator | Identity::Tenant(_) => return Route { paths: Default::default(), is_final: true },
        };
        let [mut inward, mut outward]: [Path; 2] = Default::default();
        if let Some(name) = name {
            for LinkFault { from, to, delay } in faults.iter() {
                if from.contains(name) && to.contains(&self.part) {
                    inward.impair(*delay);
                }
                if is_port && from.contains(&self.part) && to.contains(name) {
                    outward.impair(*delay);
                }
            }
        }
        if carries_pages {
            let own = name.and_then(|name| fabric.parts.get(name)).copied().unwrap_or_default();
            let Setting { latency_ns, bandwidth_bytes_per_s } = fabric.all;
            // A whole round trip's latency is spent on the way in, so that one wait is enough for a request.
            inward.delay += Duration::from_nanos(own.latency_ns + if is_port { latency_ns } else { 0 });
            let rate = bandwidth_bytes_per_s.into_iter().chain(own.bandwidth_bytes_per_s).min();
            if let (Some(name), Some(rate)) = (name, rate) {
                let pair = meters.entry(name.clone()).or_insert_with(|| [rate; 2].map(Meter::new).map(Arc::new));
                [inward.meter, outward.meter] = pair.clone().map(Some);
            }
        }
        Route { paths: [inward, outward], is_final: name.is_some() }
    }

    /// Starts the agent on a thread of its own, since the caller has heartbeats to answer.
    pub(super) fn start_agent(&self) -> Receiver<AgentPort> {
        let ((sender, receiver), agent) = (mpsc::channel(), self.agent.clone());
        let answer = sender.clone();
        if let Err(error) = std::thread::Builder::new().name("agent".into()).spawn(move || answer.send(agent())) {
            let _ = sender.send(Err(format!("cannot start a thread: {error}")));
        }
        receiver
    }

    fn lock(&self) -> MutexGuard<'_, Conditions> {
        self.conditions.lock().expect("a panic ends the process")
    }
}
