//! From classes to the rows that the switch matches on. The switch knows no class, only these bits.

use fatewire_wire::class::{Class, DependsOn, DiesOn};
use fatewire_wire::domain::Edge;
use fatewire_wire::view::{Detect, Rule};

/// The rule for a task's mapping of a named region, or with `durable` of a volume.
pub fn shared(task: &Class, region: &Class, durable: bool) -> Rule {
    let depends = match task.depends_on {
        DependsOn::Nothing => Edge::NONE,
        DependsOn::Read => Edge::READ,
        DependsOn::Touched => Edge::TOUCHED,
        DependsOn::Mapped => Edge::MAPPED,
    };
    Rule { depends, dies_when_hurt: task.dies_on == DiesOn::AnyCopy, taints: region.taintable && !durable }
}

/// The rule for a task's mapping of its private region, which no class lets it outlive.
pub fn private(task: &Class) -> Rule {
    Rule { depends: Edge::MAPPED, taints: false, ..shared(task, task, false) }
}

/// How to watch a part: the strictest of the `classes` on it that `floor` allows. `None` if there are none.
pub fn detect(classes: impl IntoIterator<Item = Detect>, floor: Detect) -> Option<Detect> {
    let each = |a: Detect, b: Detect, pick: fn(_, _) -> _| Detect {
        heartbeat: pick(a.heartbeat, b.heartbeat),
        silence: pick(a.silence, b.silence),
        last_copy_grace: pick(a.last_copy_grace, b.last_copy_grace),
    };
    let strictest = classes.into_iter().reduce(|a, b| each(a, b, Ord::min))?;
    Some(each(strictest, floor, Ord::max))
}

/// The first setting that a running task was promised under `old`, and that `new` would change.
pub fn changed_for_task(old: &Class, new: &Class) -> Option<&'static str> {
    first_change([
        ("depends_on", old.depends_on != new.depends_on),
        ("dies_on", old.dies_on != new.dies_on),
        ("fails_on", old.mitigation.fails_on != new.mitigation.fails_on),
        ("replicas", old.replicas != new.replicas),
        ("signal", old.mitigation.signal != new.mitigation.signal),
        ("grace", old.mitigation.grace != new.mitigation.grace),
        ("restart", old.mitigation.restart != new.mitigation.restart),
    ])
}

/// The same for a named region. Taint may change only while no task maps the region and it has no link.
pub fn changed_for_region(old: &Class, new: &Class, in_use: bool) -> Option<&'static str> {
    first_change([("replicas", old.replicas != new.replicas), ("taintable", in_use && old.taintable != new.taintable)])
}

fn first_change<const N: usize>(settings: [(&'static str, bool); N]) -> Option<&'static str> {
    settings.into_iter().find(|(_, changed)| *changed).map(|(key, _)| key)
}
