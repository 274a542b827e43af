//! `fatewire drain`, `undrain`, `remove` and `declare-dead`.

use super::Session;
use super::session::{find_part, is_in_rack};
use super::table::some_of;
use crate::cli::Global;
use crate::units::{show_progress, show_size};
use anyhow::{anyhow, bail};
use fatewire_cluster::ready;
use fatewire_control_state::status::{PartHealth, PartStatus, RackStatus, Role, Status, TaskHealth};
use fatewire_wire::RackId;
use fatewire_wire::command::Command;
use fatewire_wire::switch::FlawKind;
use fatewire_wire::view::PartKind;
use serde_json::json;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Move a part's data or role away, and keep it idle
///
/// Movable services go with their memory. Others that `apply` started are stopped one at a time, and start elsewhere with
/// empty memory. The remaining tasks run on, and are named.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire drain r0-mem1
  fatewire drain r0-switch0 --no-wait")]
pub struct Drain {
    /// The part or the host, as `status` names it
    part: String,
    /// Return once the order is committed. The drain carries on, but moves no service
    #[arg(long)]
    no_wait: bool,
}

/// Put a drained part back into use
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire undrain r0-mem1")]
pub struct Undrain {
    /// The part or the host, as `status` names it
    part: String,
}

/// Drain a part, stop it and take it out of the cluster for good
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire remove r0-mem3")]
pub struct Remove {
    /// The part, as `status` names it
    part: String,
}

/// Declare a part dead now, and end its domain. `what-if` shows who that is
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire what-if r0-mem1
  fatewire declare-dead r0-mem1")]
pub struct DeclareDead {
    /// The part, as `status` names it
    part: String,
}

/// Polls `look` until it returns `None`. Until then `look` describes what is still missing, and the wait fails if that
/// description stays the same for a minute.
pub fn wait(mut look: impl FnMut() -> anyhow::Result<ready::Unmet>) -> anyhow::Result<()> {
    let mut last = (Instant::now(), None);
    let progress = || {
        let lack = look()?;
        if lack != last.1 {
            last = (Instant::now(), lack.clone());
        }
        match lack {
            Some(lack) if last.0.elapsed() > ready::TIMEOUT => {
                bail!(
                    "nothing has changed for a minute: {lack}; the order stands, and `fatewire status` shows why it waits"
                )
            }
            lack => Ok(lack),
        }
    };
    ready::wait(Duration::MAX, progress).map(drop)
}

/// Polls a rack's status until `lack` finds nothing missing. The command has already been committed, so a failure to
/// get the status, as during an election, only prolongs the wait.
fn wait_on(
    session: &mut Session,
    rack: RackId,
    mut lack: impl FnMut(&Status) -> anyhow::Result<ready::Unmet>,
) -> anyhow::Result<()> {
    wait(|| session.current(rack, false).map_or_else(|error| Ok(Some(error.to_string())), |status| lack(&status)))
}

/// A drain fails once pages that cannot be read have held it up for this long. The switch tries them every two seconds.
const UNREADABLE_MAX: Duration = Duration::from_secs(5);

/// The most tasks that `drain` names, except in JSON.
const NAMES_MAX: usize = 20;

fn done(global: &Global, part: &str, text: &str) -> anyhow::Result<()> {
    global.print(&json!({ "part": part }), || format!("{part} {text}"))
}

/// The racks that a part belongs to. A controller replica is in all of them.
fn racks_of(session: &mut Session, part: &str) -> anyhow::Result<Vec<RackId>> {
    match session.config.part(part) {
        Ok(found) if found.kind == PartKind::Controller => {
            let racks: BTreeSet<_> = session.racks.iter().copied().chain(session.config.racks()).collect();
            Ok(Vec::from_iter(racks))
        }
        _ => Ok(vec![session.rack_of(part)?]),
    }
}

/// Says how far the rack has come with its copies.
pub fn show_copying(status: &Status) -> String {
    let sum = |bytes: fn(&RackStatus) -> u64| show_progress(status.racks.iter().map(bytes).sum());
    format!("{} copied, {} checked", sum(|rack| rack.copied_bytes), sum(|rack| rack.checked_bytes))
}

/// Describes the data or role that a draining part still has, or returns `None` once it has none.
fn still_holds(status: &Status, name: &str) -> anyhow::Result<ready::Unmet> {
    let part = find_part(status, name)?;
    Ok(match part.role {
        Some(Role::Active) => Some(format!("{name} is still the active switch")),
        Some(Role::Leader) if status.parts.iter().any(|other| other.role == Some(Role::Follower) && !other.drained) => {
            Some(format!("{name} still leads rack {}", part.rack))
        }
        _ if part.kind == PartKind::Switch && !status.racks.iter().all(|rack| rack.serving) => {
            Some("the other switch is taking over".to_owned())
        }
        _ if part.groups > 0 => {
            Some(format!("{name} still holds {}; {}", show_size(part.placed_bytes), show_copying(status)))
        }
        _ => None,
    })
}

/// Drains a part, and if asked waits until its data and its role have gone. A processor's tasks stay.
fn drain_part(session: &mut Session, part: &str, wait: bool) -> anyhow::Result<()> {
    drain_by(session, part, wait, Command::Drain)
}

/// Drains a part for its restart. [`end_brief_drain`] undoes only that, and no drain that is given meanwhile.
pub fn drain_briefly(session: &mut Session, part: &str, wait: bool) -> anyhow::Result<()> {
    drain_by(session, part, wait, Command::DrainBriefly)
}

pub fn end_brief_drain(session: &mut Session, part: &str) -> anyhow::Result<()> {
    racks_of(session, part)?.into_iter().try_for_each(|rack| session.commit(rack, Command::EndBriefDrain(part.into())))
}

fn drain_by(session: &mut Session, part: &str, wait: bool, order: fn(String) -> Command) -> anyhow::Result<()> {
    let may_be_switch = session.config.part(part).ok().is_none_or(|it| it.kind == PartKind::Switch);
    for rack in racks_of(session, part)? {
        let before = if wait || may_be_switch { session.current(rack, false).ok() } else { None };
        let holder = before.iter().flat_map(|it| &it.parts).find(|it| it.name == part && it.groups > 0);
        let epoch = holder.filter(|it| it.state != PartHealth::Dead).map(|it| it.epoch);
        // A drained switch that stands in for the other one hands back only when it is drained anew.
        let has_role = |role, drained| {
            before
                .iter()
                .flat_map(|it| &it.parts)
                .find(|it| it.role == Some(role) && it.drained == drained && it.state == PartHealth::Live)
        };
        if has_role(Role::Active, true).is_some_and(|it| it.name == part) && has_role(Role::Standby, false).is_some() {
            session.commit(rack, Command::Undrain(part.to_owned()))?;
            session.commit(rack, Command::Drain(part.to_owned()))?;
        }
        session.commit(rack, order(part.to_owned()))?;
        if wait {
            let mut held_since = None;
            wait_on(session, rack, |status| {
                // A memory blade's death also leaves it with nothing, but has moved nothing.
                let now = find_part(status, part)?;
                let has_died = epoch.is_some_and(|epoch| now.epoch != epoch || now.state == PartHealth::Dead);
                if now.kind == PartKind::Memory && has_died {
                    bail!("{part} died before it was drained; `fatewire events` shows what that cost");
                }
                let mut flaws = status.racks.iter().flat_map(|rack| &rack.flaws);
                let flaw = flaws.find(|it| it.kind == FlawKind::HoldsMove && it.blades.contains(&now.name));
                held_since = flaw.map(|_| held_since.unwrap_or_else(Instant::now));
                if let Some(flaw) = flaw.filter(|_| held_since.is_some_and(|it| it.elapsed() > UNREADABLE_MAX)) {
                    bail!(
                        "{part} cannot be drained yet: {}; repair the disks, or overwrite, trim or delete those pages",
                        flaw.cause
                    );
                }
                still_holds(status, part)
            })?;
        }
    }
    Ok(())
}

/// Puts a part back into use.
fn undrain_part(session: &mut Session, part: &str) -> anyhow::Result<()> {
    racks_of(session, part)?.into_iter().try_for_each(|rack| session.commit(rack, Command::Undrain(part.to_owned())))
}

pub fn drain(global: &Global, args: Drain) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    let (config, parts) = (session.config.clone(), parts_meant(&mut session, &args.part)?);
    if let [part] = &parts[..] {
        drain_part(&mut session, part, !args.no_wait)?;
    } else {
        // Every part gets the order first, so that nothing moves to another part of the same host.
        parts.iter().try_for_each(|part| drain_part(&mut session, part, false))?;
        parts.iter().filter(|_| !args.no_wait).try_for_each(|part| drain_part(&mut session, part, true))?;
    }
    if args.no_wait {
        return done(global, &args.part, "is being drained");
    }
    let may_be_processor = |part: &&String| config.part(part).ok().is_none_or(|it| it.kind == PartKind::Processor);
    let racks = parts.iter().filter(may_be_processor).map(|part| session.rack_of(part));
    let mut left = Vec::new();
    for rack in racks.collect::<anyhow::Result<BTreeSet<_>>>()? {
        crate::apply::drain::move_off(&mut session, rack, &parts)?;
        let tasks = session.current(rack, true)?.tasks.into_iter();
        left.extend(tasks.filter(|it| it.state == TaskHealth::Running && parts.contains(&it.processor)));
    }
    let running =
        Vec::from_iter(left.iter().map(|it| json!({ "name": it.name, "tenant": it.tenant, "rack": it.rack })));
    global.print(&json!({ "part": args.part, "still_running": running }), || {
        let names = Vec::from_iter(left.iter().map(|it| format!("{} of {}", it.name, it.tenant)));
        let rest =
            if names.is_empty() { String::new() } else { format!(", and still runs {}", some_of(&names, NAMES_MAX)) };
        format!("{} is drained{rest}", args.part)
    })
}

/// The parts of the host called `name`, or else just the part of that name.
fn parts_meant(session: &mut Session, name: &str) -> anyhow::Result<Vec<String>> {
    if session.config.part(name).is_ok() {
        return Ok(vec![name.into()]);
    }
    let on_host = session.status(false)?.parts.into_iter().filter(|it| it.host == name && is_in_rack(it));
    let on_host: BTreeSet<_> = on_host.map(|it| it.name).collect();
    Ok(if on_host.is_empty() { vec![name.into()] } else { Vec::from_iter(on_host) })
}

pub fn undrain(global: &Global, args: Undrain) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    parts_meant(&mut session, &args.part)?.iter().try_for_each(|part| undrain_part(&mut session, part))?;
    done(global, &args.part, "is back in use")
}

/// Lets a standby join again whose removal has begun but was refused, and returns whether that was so. `before` is its
/// status before the removal.
fn call_off_removal(session: &mut Session, rack: RackId, before: &PartStatus) -> anyhow::Result<bool> {
    let (status, name) = (session.current(rack, false)?, &before.name);
    let is_begun = status.racks.iter().any(|it| it.removed.contains(name)) && find_part(&status, name).is_ok();
    if is_begun {
        undrain_part(session, name)?;
        if before.drained {
            drain_part(session, name, false)?;
        }
    }
    Ok(is_begun)
}

pub fn remove(global: &Global, Remove { part }: Remove) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    session.require_operator("remove")?;
    let _maintenance = fatewire_cluster::lock_maintenance(&session.config.folder)?;
    let rack = session.rack_of(&part)?;
    let status = session.current(rack, false)?;
    match status.parts.iter().find(|found| found.name == part) {
        Some(found) if found.kind == PartKind::Controller => {
            bail!("{part} is a controller replica, and their number is fixed; `fatewire controller replace` swaps one")
        }
        Some(found) if found.tasks > 0 => {
            bail!("{part} still runs tasks; `fatewire drain {part}` keeps new ones away until they end or are stopped")
        }
        Some(found)
            if found.groups > 0
                && let Some(why) = status.racks.iter().find_map(|it| it.held.as_ref()) =>
        {
            bail!("{part} has copies, which cannot move yet: {why}")
        }
        Some(found) if is_in_rack(found) => {
            // A dead switch has nothing to hand over, and the rack may have no other to take it.
            if (found.kind, found.state) != (PartKind::Switch, PartHealth::Dead) {
                drain_part(&mut session, &part, true)?;
            }
            if let Err(refusal) = session.commit(rack, Command::Remove(part.clone())) {
                return Err(match call_off_removal(&mut session, rack, found) {
                    Ok(false) => refusal,
                    Ok(true) => {
                        anyhow!("{refusal:#}. To keep it instead, run `fatewire start {part}` if it has stopped")
                    }
                    Err(_) => anyhow!("{refusal:#}. To keep it instead, run `fatewire undrain {part}`"),
                });
            }
        }
        _ => {}
    }
    fatewire_cluster::remove_part(&session.config.folder, &part)?;
    done(global, &part, "was removed")
}

pub fn declare_dead(global: &Global, DeclareDead { part }: DeclareDead) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    let rack = session.rack_of(&part)?;
    let epoch = find_part(&session.current(rack, false)?, &part)?.epoch;
    session.commit(rack, Command::DeclareDead { part: part.clone(), epoch })?;
    wait_on(&mut session, rack, |status| {
        let now = find_part(status, &part)?;
        let pending = now.epoch == epoch && now.state != PartHealth::Dead;
        Ok(pending.then(|| format!("the switch has yet to hold the domain of {part}")))
    })?;
    done(global, &part, "was declared dead; if its process still runs, it rejoins afresh")
}
