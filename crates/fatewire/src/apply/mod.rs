//! `fatewire apply`.

mod check;
pub mod drain;
mod file;
pub mod pace;
pub mod places;

use self::check::Present;
use self::file::{TenantFile, problem};
use self::pace::{Difference, Want};
use crate::cli::{FateArgs, Global, TaskArgs};
use crate::operate::Session;
use crate::tasks::{detach, resize, stop};
use crate::text_file;
use anyhow::{Context, anyhow, bail};
use fatewire_client::{Error, TaskKind};
use fatewire_control_state::query::{Answer, Query, ServiceStatus};
use fatewire_spec::Problems;
use fatewire_wire::cap::Cap;
use fatewire_wire::command::{Command, NewRegion, Refusal, RegionName};
use fatewire_wire::service::{Declared, Launch, Membership, Placed, Terms, Turn, Workload};
use fatewire_wire::stop::TIMEOUT_MAX;
use fatewire_wire::{RackId, ServiceId};
use serde_json::json;
use std::collections::VecDeque;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// Make a tenant's volumes and services match a file
///
/// It changes only what differs, one service at a time, and stops at one that does not become ready. It stops the
/// services that the tenant's file no longer has, and never deletes a volume.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire apply examples/tenants/cache.toml --dry-run
  fatewire apply examples/tenants/cache.toml")]
pub struct Args {
    /// The tenant's file, in TOML
    file: PathBuf,
    /// Only check the file, and list what would change
    #[arg(long)]
    dry_run: bool,
}

pub fn run(global: &Global, Args { file: path, dry_run }: Args) -> anyhow::Result<ExitCode> {
    let text = text_file::read(&path, "tenant's file")?;
    let refuse = |problems| text_file::report(global, &path, &text, &Problems(problems)).map(|()| ExitCode::FAILURE);
    let file = match TenantFile::parse(&text) {
        Ok(file) => file,
        Err(problem) => return refuse(vec![problem]),
    };
    if let Some(problem) = check::bad_name("tenant", &file.tenant) {
        return refuse(vec![problem]);
    }
    let tenant = file.tenant.get_ref();
    if let Some(other) = global.tenant.as_ref().filter(|other| *other != tenant) {
        return refuse(vec![problem(&file.tenant, format!("you are acting as {other}"), "change one of the two")]);
    }
    let rack = global.config()?.rack(global.rack)?;
    let global = Global { tenant: Some(tenant.clone()), rack: Some(rack), ..global.clone() };
    let mut session = Session::open(&global)?;
    let Answer::Rules(rules) = session.client.query_majority(rack, Query::Rules)? else {
        bail!("the controller gave an unexpected answer")
    };
    let Answer::Tenants(tenants) = session.client.query_majority(rack, Query::Tenants)? else {
        bail!("the controller gave an unexpected answer")
    };
    let own = tenants.iter().find(|it| it.name == *tenant);
    let present = Present {
        local_quota: own.and_then(|it| it.quota.local),
        user: own.and_then(|it| it.user.clone()),
        spec: rules.spec,
        status: session.current(rack, true)?,
        services: pace::services(&mut session, rack)?,
    };
    // A pipe is in no folder.
    let real_path = path.canonicalize().ok().filter(|it| it.is_file());
    let home = &real_path.and_then(|it| Some(it.parent()?.to_owned())).map_or_else(std::env::current_dir, Ok)?;
    let problems = present.problems(&file, home);
    if !problems.is_empty() {
        return refuse(problems);
    }

    let secret = session.credentials.token();
    let mut applier =
        Applier { global, session, rack, dry_run, changes: Vec::new(), stopped: Vec::new(), matched: Vec::new() };
    let mut apply = || {
        let (services, mut waiting) = (file.services(), VecDeque::new());
        for (place, (name, service)) in (0..).zip(&services) {
            let name = name.get_ref();
            let launch = service.launch(home, place, file.rivals(name), &secret)?;
            applier.check_ahead(name, &launch, &present)?;
            waiting.push_back((name.clone(), launch));
        }
        applier.match_volumes(&file, &present)?;
        // A service that has been renamed must give up its port and its volumes first.
        for gone in
            present.services.iter().rev().filter(|it| services.iter().all(|(name, _)| *name.get_ref() != it.name))
        {
            applier.stop(&gone.name, None)?;
        }
        while let Some((name, launch)) = waiting.pop_front() {
            applier.match_in_order(&name, launch, &mut waiting)?;
        }
        anyhow::Ok(())
    };
    let applied = apply();
    let is_idle = applied.is_ok() && applier.changes.is_empty();
    applier
        .global
        .print(&json!({ "changes": applier.changes }), || if is_idle { "nothing differs" } else { "" }.into())?;
    applied.map(|()| ExitCode::SUCCESS)
}

struct Applier {
    global: Global,
    session: Session,
    rack: RackId,
    dry_run: bool,
    changes: Vec<serde_json::Value>,
    /// The services that have given up their volumes, or would have if this were no dry run.
    stopped: Vec<ServiceId>,
    /// The services that match the file by now.
    matched: Vec<String>,
}

impl Applier {
    /// Announces a change, and makes it unless this is a dry run.
    fn change(
        &mut self,
        action: &str,
        kind: &str,
        name: &str,
        make: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.changes.push(json!({ "action": action, "kind": kind, "name": name }));
        if !self.global.json {
            // A reader that has gone must not leave the file half applied, with a status of zero.
            let _ = self.global.print(&(), || format!("{action} {kind} {name}"));
        }
        if self.dry_run { Ok(()) } else { make(self).with_context(|| format!("cannot {action} {name}")) }
    }

    /// Fails if the file would start a service that the rack could not admit. Nothing has been changed by then.
    fn check_ahead(&mut self, name: &str, launch: &Launch, present: &Present) -> anyhow::Result<()> {
        let Err(why) = self.check_start(name, launch) else { return Ok(()) };
        match present.services.iter().find(|it| it.name == name) {
            Some(old) if old.task.is_none() => Ok(()),
            Some(old) if pace::difference(&mut self.session, self.rack, old, launch)? != Difference::Program => Ok(()),
            _ => Err(why),
        }
    }

    fn check_start(&mut self, name: &str, launch: &Launch) -> anyhow::Result<()> {
        let mut workload = Box::new(launch.workload.clone());
        // Arguments may be secret, and the answer does not depend on them.
        if let Workload::Run(_, program) = &mut *workload {
            (program.command, program.declared) = Default::default();
        }
        match self.session.client.query_majority(self.rack, Query::Start { tenant: self.session.tenant(), workload })? {
            Answer::Start(None) => Ok(()),
            Answer::Start(Some(why)) => bail!("{name} could not start, so it is left as it is: {why}"),
            _ => bail!("the controller gave an unexpected answer"),
        }
    }

    fn match_volumes(&mut self, file: &TenantFile, present: &Present) -> anyhow::Result<()> {
        for (name, volume) in &file.volume {
            let (name, bytes) = (name.get_ref(), volume.size);
            let full_name = RegionName { tenant: self.session.tenant(), name: name.clone() };
            let (action, command) = match present.status.volumes.iter().find(|it| it.name == *name) {
                Some(old) if old.bytes >= bytes => continue,
                Some(_) => ("resize", Command::GrowVolume { name: full_name, bytes }),
                None => {
                    let class = volume.fate.clone().map(toml::Spanned::into_inner);
                    (
                        "create",
                        Command::Create(NewRegion {
                            name: full_name,
                            class,
                            bytes,
                            durable: true,
                            on: Vec::new(),
                            spread: false,
                        }),
                    )
                }
            };
            self.change(action, "volume", name, |it| it.session.commit(it.rack, command))?;
        }
        Ok(())
    }

    /// The tenant's services as the changes so far have left them.
    fn own(&mut self) -> anyhow::Result<Vec<ServiceStatus>> {
        let tenant = self.session.tenant();
        let mut own = pace::settled(&mut self.session, self.rack, &tenant)?;
        own.retain(|it| !self.stopped.contains(&it.id));
        Ok(own)
    }

    fn stop(&mut self, name: &str, timeout: Option<Duration>) -> anyhow::Result<()> {
        let own = self.own()?;
        self.stopped.extend(own.iter().filter(|it| it.name == name).map(|it| it.id));
        self.change("stop", "service", name, |it| stop::end(&it.global, name, timeout, false)?.check(name))
    }

    /// Matches a service after those that still mount one of its volumes. If two exchange volumes, one is stopped.
    fn match_in_order(
        &mut self,
        name: &str,
        launch: Launch,
        waiting: &mut VecDeque<(String, Launch)>,
    ) -> anyhow::Result<()> {
        let Workload::Run(_, program) = &launch.workload else { unreachable!("a file has only programs") };
        let is_holder = |it: &ServiceStatus| {
            it.name != name
                && matches!(&it.workload, Workload::Run(_, other) if other.volumes.iter().any(|held| program.volumes.iter().any(|own| own.volume == held.volume)))
        };
        while let Some(holder) = self.own()?.into_iter().find(is_holder) {
            match waiting.iter().position(|(other, _)| *other == holder.name).and_then(|at| waiting.remove(at)) {
                Some((other, launch)) => self.match_in_order(&other, launch, waiting)?,
                // This is half of a restart, so it may take as long to save as it needs.
                None => self.stop(&holder.name, Some(TIMEOUT_MAX))?,
            }
        }
        self.match_service(name, &launch)
    }

    fn match_service(&mut self, name: &str, launch: &Launch) -> anyhow::Result<()> {
        let Workload::Run(_, program) = &launch.workload else { unreachable!("a file has only programs") };
        let (own, declared) = (self.own()?, launch.declared().expect("a file has declared it"));
        match own.iter().find(|it| it.name == name) {
            Some(old) if old.is_carried => bail!(
                "{name} is in a move, and waits for a processor blade; a change now would cost its memory, which \
                 `fatewire stop {name}` gives up"
            ),
            Some(old) => {
                let difference = pace::difference(&mut self.session, self.rack, old, launch)?;
                let is_placed = if old.cap == program.cap { old.processor.is_some() } else { old.task.is_some() };
                if difference == Difference::Program || !is_placed || self.is_beside_rival(old, declared, &own) {
                    self.change("restart", "service", name, |it| it.restart(old, launch))?;
                    self.stopped.extend(self.dry_run.then_some(old.id));
                } else {
                    self.adjust(old, launch, program.cap, difference)?;
                }
            }
            None => self.change("start", "service", name, |it| it.await_start(it.submit(name, launch, None)?))?,
        }
        self.matched.push(name.into());
        if self.dry_run {
            return Ok(());
        }
        let service = self.own()?.into_iter().find(|it| it.name == name);
        let service = service.with_context(|| format!("{name} has ended; `fatewire logs` may say why"))?;
        pace::await_state(&mut self.session, self.rack, &service, 0, Want::Ready)
    }

    /// Whether a service shares its host with an earlier one of the file from which it is to be kept apart.
    fn is_beside_rival(&self, service: &ServiceStatus, declared: &Declared, own: &[ServiceStatus]) -> bool {
        let is_rival = |it: &&ServiceStatus| self.matched.contains(&it.name) && declared.apart.contains(&it.name);
        own.iter().filter(is_rival).any(|it| it.host == service.host)
    }

    /// Makes the changes that need no restart.
    fn adjust(&mut self, old: &ServiceStatus, launch: &Launch, cap: Cap, difference: Difference) -> anyhow::Result<()> {
        let (name, terms) = (&old.name, launch.declared().expect("a file has declared it").terms());
        if old.cap != cap {
            self.change("resize", "service", name, |it| resize::set_cap(&it.global, name, cap))?;
        }
        let is_only_moved = Terms { place: old.declared.place, ..terms.clone() } == old.declared.terms();
        let command = Command::SetTerms { tenant: old.tenant.clone(), service: old.id, terms: terms.clone() };
        if difference == Difference::Checks {
            self.change("update", "service", name, |it| it.replace(old.id, name, launch, true))
        } else if !is_only_moved {
            self.change("update", "service", name, |it| it.session.commit(it.rack, command))
        } else if terms.place != old.declared.place && !self.dry_run {
            // Places shift whenever an earlier service comes or goes, which is no news.
            self.session.commit(self.rack, command)
        } else {
            Ok(())
        }
    }

    /// Restarts a service once those before it have stayed up, since they may be its replicas with the same new release.
    fn restart(&mut self, old: &ServiceStatus, launch: &Launch) -> anyhow::Result<()> {
        let own = self.own()?;
        for name in &self.matched {
            let earlier = own.iter().find(|it| it.name == *name);
            let earlier = earlier.with_context(|| format!("{name} has ended; `fatewire logs` may say why"))?;
            pace::await_state(&mut self.session, self.rack, earlier, 0, Want::Steady)?;
        }
        let is_new = |it: &&ServiceStatus| it.is_moved && self.matched.contains(&it.name);
        pace::check_all_again(&mut self.session, self.rack, own.iter().filter(is_new))?;
        self.replace(old.id, &old.name, launch, false)
    }

    /// Has the controller stop the service `id` and start `launch` in its place, once no other command is moving one.
    ///
    /// If it `is_amendment`, the service takes the new checks and runs on, unless its user would change.
    fn replace(&mut self, id: ServiceId, name: &str, launch: &Launch, is_amendment: bool) -> anyhow::Result<()> {
        let (old, mut placed) = loop {
            let own = self.own()?;
            let Some(old) = own.iter().find(|it| it.name == name) else {
                return self.await_start(self.submit(name, launch, None)?);
            };
            if old.id != id && pace::difference(&mut self.session, self.rack, old, launch)? == Difference::None {
                return Ok(());
            }
            // One that never gets ready may need this very change.
            for moved in own.iter().filter(|it| it.is_moved && it.id != old.id) {
                drop(pace::await_state(&mut self.session, self.rack, moved, 0, Want::Ready));
            }
            if old.task.is_some() && !is_amendment {
                self.check_start(name, launch)?;
            }
            match self.submit(
                name,
                launch,
                Some(Turn { is_amendment: is_amendment && old.id == id, ..pace::turn(old, &own) }),
            ) {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(Refusal::Stale(_)))) => {}
                placed => break (old.clone(), placed?),
            }
        };
        if placed.service == old.id {
            let has_them = |it: &mut Self| pace::has_secrets(&mut it.session, it.rack, &old, launch, true);
            crate::operate::parts::wait(|| Ok((!has_them(self)?).then(|| format!("{name} has its old checks"))))?;
            return pace::check_all_again(&mut self.session, self.rack, [&old].into_iter());
        }
        // One that dies while it stops is started again all the same.
        let killed = pace::await_leave(&mut self.session, self.rack, &old)?;
        let new = pace::services(&mut self.session, self.rack)?.into_iter().find(|it| it.id == placed.service);
        placed.processor = new.and_then(|it| it.processor).unwrap_or(placed.processor);
        self.await_start(placed)?;
        killed.map_or(Ok(()), |cause| bail!("{name} did not end cleanly: {cause}"))
    }

    fn submit(&self, name: &str, launch: &Launch, replaces: Option<Turn>) -> anyhow::Result<Placed> {
        let Workload::Run(Membership { class, group }, _) = launch.workload.clone() else {
            unreachable!("a file has only programs")
        };
        let task = TaskArgs { fate: FateArgs { class }, name: Some(name.into()), on: None, group };
        detach::submit(&self.global, &task.options(&self.global, TaskKind::Run, Vec::new()), launch.clone(), replaces)
    }

    fn await_start(&self, placed: Placed) -> anyhow::Result<()> {
        let started = detach::await_first_attempt(&self.global, placed)?;
        started.map(drop).map_err(|status| anyhow!("it ended with status {status}"))
    }
}
