//! Compiles fate classes into the rules that the switch matches on. The switch knows nothing of classes.

use fatewire_wire::class::{Class, DependsOn, DiesOn};
use fatewire_wire::domain::Edge;
use fatewire_wire::view::{Detect, Rule};

/// The rule for a task's mapping of a named region, or of a volume if `durable` is set.
pub fn shared(task: &Class, region: &Class, durable: bool) -> Rule {
    let depends = match task.depends_on {
        DependsOn::Nothing => Edge::NONE,
        DependsOn::Read => Edge::READ,
        DependsOn::Touched => Edge::TOUCHED,
        DependsOn::Mapped => Edge::MAPPED,
    };
    Rule { depends, dies_when_hurt: task.dies_on == DiesOn::AnyCopy, taints: region.taintable && !durable }
}

/// The rule for a task's mapping of its private region. A task of any class fails if that region is lost.
pub fn private(task: &Class) -> Rule {
    Rule { depends: Edge::MAPPED, taints: false, ..shared(task, task, false) }
}

/// The timeouts for a part that hosts these `classes`. Each is the shortest that any class asks for, but no shorter
/// than `floor`. It is `None` if there are no classes.
pub fn detect(classes: impl IntoIterator<Item = Detect>, floor: Detect) -> Option<Detect> {
    let each = |a: Detect, b: Detect, pick: fn(_, _) -> _| Detect {
        heartbeat: pick(a.heartbeat, b.heartbeat),
        silence: pick(a.silence, b.silence),
        last_copy_grace: pick(a.last_copy_grace, b.last_copy_grace),
    };
    let strictest = classes.into_iter().reduce(|a, b| each(a, b, Ord::min))?;
    Some(each(strictest, floor, Ord::max))
}

/// The key of the first setting that differs between `old` and `new`, among those that must not change for a running
/// task.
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

/// Works like [`changed_for_task`], for a named region. `taintable` may change only if the region is not `in_use`,
/// which means that no task maps it and it has no derivation link.
pub fn changed_for_region(old: &Class, new: &Class, in_use: bool) -> Option<&'static str> {
    first_change([("replicas", old.replicas != new.replicas), ("taintable", in_use && old.taintable != new.taintable)])
}

fn first_change<const N: usize>(settings: [(&'static str, bool); N]) -> Option<&'static str> {
    settings.into_iter().find(|(_, changed)| *changed).map(|(key, _)| key)
}
