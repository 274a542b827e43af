//! Chooses slow links and partial partitions that the rack must survive, by promise 10.

use fatewire_cluster::faults::{Fault, Parts};
use fatewire_control_state::status::{PartStatus, Role, Status};
use fatewire_wire::view::PartKind;
use rand::prelude::*;
use std::time::Duration;

/// The range of delays, in milliseconds. Every one is too long for a switch to keep its lease, but far too short for a
/// part to be declared dead.
const DELAYS_MS: std::ops::RangeInclusive<u64> = 20..=120;

/// Which links to slow or cut. Under each plan, a majority of the controller replicas, a switch and a copy of every
/// mirrored page can still reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkPlan {
    /// All the links of one part of this kind are slow.
    SlowPart(PartKind),
    /// The active switch is cut off from one part of this kind.
    SwitchCutFrom(PartKind),
    /// The controller's leader is cut off from one other replica.
    LeaderCut,
    /// A blade of this kind reaches the controller, and neither switch.
    BladeCut(PartKind),
    /// The links between the active switch's host and all others are slow.
    SlowHost,
    /// The active switch's host is cut off from the clients' host.
    HostCutFromClients,
    /// The active switch's host is cut off from the standby's.
    HostsCutApart,
}

pub const PART_PLANS: [LinkPlan; 12] = {
    use {LinkPlan::*, PartKind::*};
    [
        SlowPart(Switch),
        SlowPart(Memory),
        SlowPart(Processor),
        SlowPart(Controller),
        SwitchCutFrom(Processor),
        SwitchCutFrom(Memory),
        SwitchCutFrom(Storage),
        SwitchCutFrom(Switch),
        SwitchCutFrom(Controller),
        LeaderCut,
        BladeCut(Memory),
        BladeCut(Storage),
    ]
};

pub const HOST_PLANS: [LinkPlan; 3] = [LinkPlan::SlowHost, LinkPlan::HostCutFromClients, LinkPlan::HostsCutApart];

/// A plan with its parts chosen.
pub struct ChosenFault {
    pub fault: Fault,
    pub text: String,
    pub is_slow: bool,
    /// The parts that the plan singles out. For a slow part or host, this leaves out the parts at the other end of its
    /// links.
    pub affected: Parts,
    /// Whether one switch can still reach every blade, in which case none may be declared dead.
    pub is_harmless: bool,
}

/// Chooses the parts, the delay and the directions for a plan. Returns `None` if the rack has too few parts to survive
/// the fault.
pub fn draw(plan: LinkPlan, status: &Status, clients_host: &str, random: &mut StdRng) -> Option<ChosenFault> {
    let select = |wanted: &dyn Fn(&PartStatus) -> bool| -> Parts {
        status.parts.iter().filter(|part| wanted(part)).map(|part| part.name.clone()).collect()
    };
    let holder = |role| status.parts.iter().find(|part| part.role == Some(role) && !part.drained);
    let (active, standby, leader) = (holder(Role::Active)?, holder(Role::Standby)?, holder(Role::Leader)?);
    let only = |part: &PartStatus| Parts::from([part.name.clone()]);
    let host = |name: &str| select(&|part| part.host == name);
    let mut any =
        |wanted: &dyn Fn(&PartStatus) -> bool| status.parts.iter().filter(|it| wanted(it)).choose(random).map(only);
    let mut one = |kind| match kind {
        PartKind::Switch => Some(only(active)),
        PartKind::Controller => Some(only(leader)),
        _ => any(&|part| part.kind == kind),
    };
    let (near, far) = match plan {
        LinkPlan::SlowPart(kind) => (one(kind)?, None),
        LinkPlan::SwitchCutFrom(PartKind::Switch) => (only(active), Some(only(standby))),
        LinkPlan::SwitchCutFrom(kind) => (only(active), Some(one(kind)?)),
        LinkPlan::LeaderCut => (only(leader), Some(any(&|part| part.role == Some(Role::Follower))?)),
        LinkPlan::BladeCut(kind) => (one(kind)?, Some(select(&|part| part.kind == PartKind::Switch))),
        LinkPlan::SlowHost => (host(&active.host), None),
        LinkPlan::HostCutFromClients => (host(&active.host), Some(host(clients_host))),
        LinkPlan::HostsCutApart => (host(&active.host), Some(host(&standby.host))),
    };
    let count = |kind| select(&|part| part.kind == kind).len();
    let is_survivable = match plan {
        LinkPlan::SwitchCutFrom(PartKind::Controller) | LinkPlan::LeaderCut => count(PartKind::Controller) >= 3,
        LinkPlan::BladeCut(kind) => count(kind) >= 3,
        _ => true,
    };
    let delay = far.is_none().then(|| Duration::from_millis(random.random_range(DELAYS_MS)));
    let affected = far.as_ref().map_or_else(|| near.clone(), |far| &near | far);
    let list = |parts: &Parts| Vec::from_iter(parts.clone()).join(", ");
    let mut sides = match far {
        Some(far) => [(list(&near), near), (list(&far), far)],
        None => [("the others".to_owned(), &select(&|_| true) - &near), (list(&near), near)],
    };
    sides.shuffle(random);
    let ([(from_text, from), (to_text, to)], both_ways) = (sides, random.random());
    let way =
        if both_ways { format!("between {from_text} and {to_text}") } else { format!("from {from_text} to {to_text}") };
    is_survivable.then(|| ChosenFault {
        fault: Fault::links(&from, &to, delay, both_ways),
        text: delay
            .map_or_else(|| format!("cut the links {way}"), |delay| format!("delayed the links {way} by {delay:?}")),
        is_slow: delay.is_some(),
        affected,
        // When the clients' host is cut off from one that has blades, the standby's host still reaches both.
        is_harmless: !matches!(plan, LinkPlan::BladeCut(_) | LinkPlan::HostsCutApart),
    })
}
