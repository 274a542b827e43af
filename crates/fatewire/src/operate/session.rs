//! A caller's connection to a cluster.

use crate::cli::{Global, complain};
use anyhow::{Context, bail};
use fatewire_config::Config;
use fatewire_control_state::query::{Answer, Listing, Query};
use fatewire_control_state::status::{PartHealth, PartStatus, Role, Status};
use fatewire_controller::Client;
use fatewire_net::{Connection, Credentials};
use fatewire_wire::command::{Command, Refusal, Reply};
use fatewire_wire::switch::{Question, ToSwitch};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Endpoint, Identity, Lane, RackId};

/// The cluster's description, the caller's credentials, and links to the controller.
pub struct Session {
    pub config: Config,
    pub credentials: Credentials,
    pub client: Client,
    /// The rack that was asked for, or else all of them.
    pub racks: Vec<RackId>,
}

impl Session {
    pub fn open(global: &Global) -> anyhow::Result<Self> {
        let config = global.config()?;
        let credentials = config.caller(global.tenant.as_deref())?;
        Self::with(global, config, credentials)
    }

    /// Like [`Session::open`], for a step of starting or stopping this host. That must see every tenant, whichever one
    /// the caller has named or holds the credentials of.
    pub fn open_as_operator(global: &Global) -> anyhow::Result<Self> {
        let config = global.config()?;
        let credentials = config.authority()?.operator();
        Self::with(global, config, credentials)
    }

    fn with(global: &Global, config: Config, credentials: Credentials) -> anyhow::Result<Self> {
        let racks = match global.rack {
            Some(rack) => vec![config.rack(Some(rack))?],
            None => config.racks(),
        };
        Ok(Self { client: Client::new(&config, &credentials)?, config, credentials, racks })
    }

    /// Like [`Session::open`], for a command that covers every rack unless one was asked for. That includes racks that
    /// were added since this host's description was written, so it fails if no controller replica answers.
    pub fn open_to_all_racks(global: &Global) -> anyhow::Result<Self> {
        let mut session = Self::open(global)?;
        session.find_all_racks(global)?;
        Ok(session)
    }

    /// Whether the command covers racks that only the controller knows. Without a topology, this host's description
    /// lists every rack, and any other that a replica reports was removed.
    pub fn covers_unlisted_racks(&self, global: &Global) -> bool {
        global.rack.is_none() && !self.config.is_standalone()
    }

    /// Adds the racks that only the controller knows, unless one rack was asked for.
    pub fn find_all_racks(&mut self, global: &Global) -> Result<(), Refusal> {
        if self.covers_unlisted_racks(global) {
            self.racks = self.client.all_racks()?;
        }
        Ok(())
    }

    /// Like [`Session::open`], for the one rack of a task, which may be `on` a named processor blade.
    pub fn open_for_task(global: &Global, on: Option<&str>) -> anyhow::Result<Self> {
        let config = global.config()?;
        let on = on.map(|name| config.part(name)).transpose()?;
        let rack = config.rack(on.map(|part| part.rack).or(global.rack))?;
        Self::open(&Global { rack: Some(rack), ..global.clone() })
    }

    /// The tenant whose names the caller means.
    pub fn tenant(&self) -> String {
        match self.credentials.identity() {
            Identity::Tenant(name) => name,
            _ => fatewire_config::DEFAULT_TENANT.to_owned(),
        }
    }

    /// Fails unless the caller is the operator, for what only the switch can answer.
    pub fn require_operator(&self, command: &str) -> anyhow::Result<()> {
        match self.credentials.identity() {
            Identity::Tenant(name) => bail!("tenant {name} may not use {command}: it needs the operator's credential"),
            _ => Ok(()),
        }
    }

    /// Commits a command that answers nothing.
    pub fn commit(&mut self, rack: RackId, command: Command) -> anyhow::Result<()> {
        Ok(self.client.propose(rack, command).map(drop)?)
    }

    /// Commits a command that is `Busy` until the rack has carried it out, for as long as that makes progress.
    pub fn commit_patiently(&mut self, rack: RackId, command: &Command) -> anyhow::Result<Reply> {
        let mut reply = None;
        super::parts::wait(|| match self.client.propose(rack, command.clone()) {
            Err(Refusal::Busy(why)) => Ok(Some(why)),
            outcome => {
                reply = Some(outcome?);
                Ok(None)
            }
        })?;
        Ok(reply.expect("the wait ends with one"))
    }

    /// Asks one rack, and warns if no majority stands behind the answer.
    pub fn ask(&mut self, rack: RackId, query: Query) -> anyhow::Result<Answer> {
        let reading = self.client.query(rack, query)?;
        if let Some(why) = reading.stale {
            complain(&format!("this may be out of date for rack {rack}: {why}"));
        }
        Ok(reading.answer)
    }

    /// Asks every rack in turn.
    pub fn ask_all(&mut self, query: &Query) -> anyhow::Result<Vec<Answer>> {
        self.racks.clone().into_iter().map(|rack| self.ask(rack, query.clone())).collect()
    }

    /// Every rack's status.
    pub fn status(&self, listing: impl Into<Listing>) -> anyhow::Result<Status> {
        Ok(Client::new(&self.config, &self.credentials)?.status(&self.racks, listing)?)
    }

    /// One rack's status, as a majority has it.
    pub fn current(&mut self, rack: RackId, listing: impl Into<Listing>) -> anyhow::Result<Status> {
        let status = self.client.status(&[rack], listing)?;
        match status.racks.iter().find_map(|rack| rack.stale.as_ref()) {
            Some(why) => bail!("{why}"),
            None => Ok(status),
        }
    }

    /// One rack's status, which may be out of date.
    pub fn known(&mut self, rack: RackId, listing: impl Into<Listing>) -> anyhow::Result<Status> {
        let status = self.client.status(&[rack], listing)?;
        check_known(&status, rack).map(|()| status)
    }

    /// The rack of a part. A part that another host added may be missing from this host's description.
    pub fn rack_of(&mut self, name: &str) -> anyhow::Result<RackId> {
        self.config.part(name).map(|part| part.rack).or_else(|unknown| {
            let status = self.status(Listing::PARTS)?;
            let removed = status.racks.iter().find(|rack| rack.removed.iter().any(|part| part == name));
            let listed = status.parts.iter().find(|part| part.name == name).map(|part| part.rack);
            Ok(listed.or(removed.map(|rack| rack.rack)).ok_or(unknown)?)
        })
    }

    /// Puts a question to the active switch of the rack that `status` describes. The answer comes on the link.
    pub fn ask_switch(&self, status: &Status, question: Question) -> anyhow::Result<Connection> {
        let active = status.parts.iter().find(|part| part.role == Some(Role::Active));
        let active = active.context("the rack has no active switch; `fatewire status` shows its switches")?;
        let mut link = Connection::open(&self.credentials, &control_lane(active))?;
        link.say(&ToSwitch::Ask(question));
        Ok(link)
    }
}

pub fn control_lane(part: &PartStatus) -> Endpoint {
    Endpoint { name: part.name.clone(), address: part.address, lane: Lane::Control }
}

/// Whether the rack has a row for the part. It has one for a storage blade that it awaits, though that has never joined.
pub fn is_in_rack(part: &PartStatus) -> bool {
    part.epoch.0 > 0 || (part.kind, part.state) == (PartKind::Storage, PartHealth::Dead)
}

pub fn find_part<'s>(status: &'s Status, name: &str) -> anyhow::Result<&'s PartStatus> {
    let part = status.parts.iter().find(|part| part.name == name && is_in_rack(part));
    part.with_context(|| format!("{name} is not in its rack: it has yet to join, or was removed"))
}

/// Fails if no replica has caught up with `rack`, since its empty status would then deny what exists.
pub fn check_known(status: &Status, rack: RackId) -> anyhow::Result<()> {
    match status.racks.iter().find(|it| it.rack == rack).and_then(|it| it.stale.as_ref()) {
        Some(why) if status.parts.iter().all(|part| part.rack != rack || part.kind == PartKind::Controller) => {
            bail!("{why}")
        }
        _ => Ok(()),
    }
}
