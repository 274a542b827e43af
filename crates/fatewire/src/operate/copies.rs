//! `fatewire volume choose`, `delete-copy` and `prune`.

use super::Session;
use super::parts::wait;
use super::region::Regions;
use crate::cli::Global;
use anyhow::{Context, bail};
use fatewire_control_state::status::{RegionHealth, RegionStatus};
use fatewire_wire::RackId;
use fatewire_wire::command::Command;
use serde_json::json;
use std::collections::BTreeSet;

/// What can be done to the copies that a restore or a lost log has left behind.
#[derive(clap::Subcommand)]
pub enum Action {
    /// Go on with one blade's copy, after a fork or without a lost blade. A copy that loses is set aside
    Choose {
        #[command(flatten)]
        copy: Copy,
        /// Take only some of the volume's extents from that blade, although the others may be of another side. Once some serve, any that no blade has start empty
        #[arg(long)]
        mix: bool,
    },
    /// Erase a copy that is set aside, or a stale one that leaves its mirror no room to catch up
    DeleteCopy(Copy),
    /// List the copies of volumes that the controller has forgotten, or erase them
    Prune {
        /// Erase them. Until then, restoring a log that has those volumes brings them back
        #[arg(long)]
        erase: bool,
    },
}

#[derive(clap::Args)]
pub struct Copy {
    /// The volume
    name: String,
    /// The storage blade, as `status` names it
    blade: String,
}

pub fn run(global: &Global, action: Action) -> anyhow::Result<()> {
    match action {
        Action::Choose { copy, mix } => choose(global, copy, mix),
        Action::DeleteCopy(copy) => delete_copy(global, copy),
        Action::Prune { erase } => prune(global, erase),
    }
}

/// Polls a volume until `lack` finds nothing missing, and returns its status then.
fn wait_on(
    volumes: &mut Regions<'_>,
    (rack, name): (RackId, &str),
    lack: impl Fn(&RegionStatus) -> Option<String>,
) -> anyhow::Result<RegionStatus> {
    let mut last = None;
    wait(|| match volumes.current(rack, name) {
        Ok(volume) => Ok(lack(last.insert(volume.with_context(|| format!("volume {name} has been deleted"))?))),
        Err(error) => Ok(Some(error.to_string())),
    })?;
    last.context("the volume was not seen")
}

fn choose(global: &Global, Copy { name, blade }: Copy, may_mix: bool) -> anyhow::Result<()> {
    let mut volumes = Regions::open(global, true)?;
    let rack = volumes.commit(&name, |name| Command::Choose { name, blade: blade.clone(), may_mix })?;
    let volume = wait_on(&mut volumes, (rack, &name), |volume| {
        let is_opening = volume.state == RegionHealth::Unavailable && volume.extents.iter().all(|it| it.is_settled);
        let is_pending = is_opening || volume.extents.iter().any(|extent| extent.chosen.is_some());
        is_pending.then(|| volume.cause.clone().unwrap_or_else(|| "the switch has yet to follow the choice".into()))
    })?;
    let waiting = volume.extents.iter().filter(|extent| !extent.is_settled).count();
    if waiting > 0 || volume.state == RegionHealth::Lost {
        let (extents, cause) = (volume.extents.len(), volume.cause.unwrap_or_default());
        if waiting == 0 || waiting == extents {
            bail!("{blade} has no whole copy of volume {name}, so choose another blade; {cause}");
        }
        bail!(
            "{blade} has no whole copy of {waiting} of the {extents} extents of volume {name}, so choose another blade. With \
             --mix, that supplies only those extents, and the rack cannot tell whether they are of the same side. If every \
             blade is live and none has them, another choice with --mix starts them empty; {cause}"
        );
    }
    global.print(&volume, || {
        let mut text = format!("volume {name} goes on with its copy on {}", volume.blades.join(" and "));
        for loser in &volume.set_aside {
            text +=
                &format!("\nthe copy on {loser} is set aside; `fatewire volume delete-copy {name} {loser}` erases it");
        }
        text
    })
}

fn delete_copy(global: &Global, Copy { name, blade }: Copy) -> anyhow::Result<()> {
    let rack = Regions::open(global, true)?.commit(&name, |name| Command::DeleteCopy { name, blade: blade.clone() })?;
    let done = json!({ "name": name, "rack": rack, "blade": blade });
    global.print(&done, || format!("deleted the old copy of volume {name} on {blade}"))
}

fn prune(global: &Global, erase: bool) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    session.require_operator("volume prune")?;
    let mut found = Vec::new();
    for rack in session.racks.clone() {
        let status = session.current(rack, false)?;
        if !status.racks.iter().all(|it| it.serving) {
            bail!("no switch is serving in rack {rack}, so its blades' copies are not known; try again once one is");
        }
        let blades: Vec<_> = status.parts.into_iter().filter(|it| !it.forgotten_extents.is_empty()).collect();
        let groups: BTreeSet<_> = blades.iter().flat_map(|it| &it.forgotten_extents).copied().collect();
        if erase {
            session.commit(rack, Command::Prune(Vec::from_iter(groups)))?;
        }
        found.extend(blades.into_iter().map(|it| (it.name, it.forgotten_extents.len())));
    }
    let listed: Vec<_> = found.iter().map(|(blade, extents)| json!({ "blade": blade, "extents": extents })).collect();
    global.print(&json!({ "forgotten": listed, "erased": erase }), || {
        let lines: String =
            found.iter().map(|(blade, extents)| format!("{blade}: {extents} forgotten extents\n")).collect();
        match (found.is_empty(), erase) {
            (true, _) => "no live storage blade has a copy of a forgotten volume".to_owned(),
            (false, true) => lines + "they are being erased",
            (false, false) => lines + "`fatewire volume prune --erase` erases them",
        }
    })
}
