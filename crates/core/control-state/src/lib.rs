//! The replicated state machine of one rack. It records which parts and tasks are alive, where every extent is placed,
//! and what has died together.
//!
//! Every controller replica applies the same commands to its own [`Rack`], and gets the same outcomes and the same
//! [`Update`]s for the rack's switches. Nothing here reads a clock, a socket or a random number. A command either takes
//! effect completely or changes no row. Its cost is proportional to the rows that it changes, except for a declaration
//! and a new specification.
//!
//! The `report` module holds the history and the answers to queries. The other modules apply commands.

mod authority;
mod balance;
mod copies;
mod cuts;
mod declare;
mod departures;
mod derived;
mod doubt;
mod eras;
mod exports;
mod fabric;
mod features;
mod forks;
mod ids;
mod index;
mod journals;
mod local_memory;
mod locks;
mod marks;
mod migrate;
mod mounts;
mod outcome_cache;
mod parts;
mod place;
mod policy;
mod rebuild;
mod regions;
mod report;
mod resize;
mod restore;
mod roll_call;
mod room;
mod services;
mod shares;
mod shortage;
mod slowness;
mod spreading;
mod state;
mod tasks;
mod tier;

use fatewire_wire::command::{Command, Outcome, Refusal, Reply, Retired};
use fatewire_wire::controller::RequestId;
use fatewire_wire::restore::Past;
use fatewire_wire::stored::{self, Unreadable};
use fatewire_wire::view::{Change, TableSizes, Update, View};
use fatewire_wire::{Identity, RackId, Version};
use index::Index;
use minicbor::{Decode, Encode};
use outcome_cache::Request;
use serde::{Deserialize, Serialize};
use state::State;
use std::time::Duration;

pub use authority::{screen, tenant_served};
pub use declare::{EarlyVerdict, Notices};
pub use features::Feature;
pub use migrate::RULES;
pub use rebuild::REBUILDS_PER_PIPELINE_MAX;
pub use report::{capacity, inventory, query, status};

/// How often the leader proposes [`Command::Tick`] while [`Rack::wants_tick`] is true. The state machine counts its
/// waits in ticks instead of timestamps, so a jump of the wall clock does not affect them.
pub const TICK: Duration = Duration::from_millis(500);

/// The format of [`Rack::encode`]. `fatewire-legacy` converts the earlier ones.
const FORMAT: u8 = 7;

/// The settings that are fixed for a rack's lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Settings {
    /// The rack's number.
    #[n(0)]
    pub rack: RackId,
    /// The number of pipelines in each switch, which is at least one.
    #[n(1)]
    pub pipelines: u16,
    /// The sizes of each switch's tables.
    #[n(2)]
    pub tables: TableSizes,
}

/// One rack's committed state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rack {
    state: State,
    index: Index,
    /// The changes of the command being applied.
    changes: Vec<Change>,
}

/// The result of carrying out a command, or a part of one.
type CommandResult<T = ()> = Result<T, Refusal>;

fn invalid<T>(text: impl Into<String>) -> CommandResult<T> {
    Err(Refusal::Invalid(text.into()))
}

fn check_name(what: &str, name: &str) -> CommandResult {
    fatewire_spec::check_name(what, name).map_err(Refusal::Invalid)
}

/// Whether a command may change something that has no row, and that a log must not forget unnoticed.
fn may_change_no_row(sender: &Identity, command: &Command) -> bool {
    match command {
        Command::Tick | Command::Join(_) | Command::Rejoin { .. } | Command::ApplySpec { dry_run: true, .. } => false,
        Command::Retired(Retired::ReserveLocal { .. }) | Command::AddService { .. } | Command::SetMounted { .. } => {
            true
        }
        Command::UseMount { .. } | Command::NeedMount { .. } => true,
        _ => !matches!(sender, Identity::Part(_)),
    }
}

impl Rack {
    /// A rack with no parts, under the built-in specification and the rules of this release.
    pub fn new(settings: Settings) -> Self {
        assert!(settings.pipelines > 0, "a switch has at least one pipeline");
        Self::restore(State::new(settings))
    }

    fn restore(mut state: State) -> Self {
        state.restores.extend(state.last_restore.take());
        Self { index: Index::of(&state), state, changes: Vec::new() }
    }

    /// The whole state, as a snapshot stores it.
    pub fn encode(&self) -> Vec<u8> {
        stored::encode(&(FORMAT, &self.state))
    }

    /// Reads what [`Rack::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let (FORMAT, mut state) = stored::decode(bytes)? else { return Err(Unreadable::Unknown) };
        migrate::convert_command_lines(&mut state);
        Ok(Self::restore(state))
    }

    /// The rows that are streamed to the rack's parts.
    pub fn view(&self) -> &View {
        &self.state.view
    }

    /// The settings that the rack was created with.
    pub fn settings(&self) -> Settings {
        self.state.settings
    }

    /// Applies one committed command. `unix_ns` is the leader's wall clock, and `sender` is what the sender has proved.
    ///
    /// The version rises if the update has changes, and otherwise stays the same. A repeated request gets its
    /// first outcome and changes nothing, unless that outcome was `Busy` or `Stale`.
    pub fn apply(&mut self, unix_ns: u64, id: RequestId, sender: &Identity, command: Command) -> (Outcome, Update) {
        self.apply_notifying(unix_ns, id, sender, command, drop)
    }

    /// Works like [`Rack::apply`], and calls `notify` as soon as a declaration's result is certain. Removing thousands
    /// of tasks from the rows and indexes takes several times longer than finding them, and their notices should not
    /// wait for it.
    pub fn apply_notifying(
        &mut self,
        unix_ns: u64,
        id: RequestId,
        claim: &Identity,
        command: Command,
        mut notify: impl FnMut(EarlyVerdict),
    ) -> (Outcome, Update) {
        let sender = &claim.acts_as();
        if let Command::EndTasks { tasks } = &command
            && self.authorise(sender, &command).is_ok()
            && let Some(notices) = self.missed_notices(tasks)
        {
            notify(EarlyVerdict { notices, declared: None });
        }
        let (request, account) = self.identify(id, sender, &command);
        let empties_region = matches!(command, Command::Reset(_) | Command::Delete { .. });
        let promotes = matches!(command, Command::Promote { .. });
        let outcome = match self.state.outcome_cache.get(&request) {
            Some(outcome) => outcome.clone(),
            None => {
                self.state.history.set_clock(unix_ns);
                let declared = Some((id, Version(self.view().version.0 + 1)));
                let outcome = self.commit(claim, command, |notices| notify(EarlyVerdict { notices, declared }));
                if promotes && !self.changes.is_empty() {
                    self.replay_clock(unix_ns);
                }
                if !matches!(outcome, Err(Refusal::Busy(_) | Refusal::Stale(_))) {
                    self.state.outcome_cache.insert(request, account, unix_ns, outcome.clone());
                }
                outcome
            }
        };
        (if empties_region { self.after_recheck(outcome) } else { outcome }, self.take_update())
    }

    /// The key under which a request's outcome is cached, and the tenant that the entry is charged to.
    fn identify(&self, id: RequestId, sender: &Identity, command: &Command) -> (Request, String) {
        if !self.follows(migrate::RULES_OF_PROTOCOL_2) {
            return (Request { id, sender: String::new() }, String::new());
        }
        let account = tenant_served(sender, command, |task| self.tenant_of(task)).unwrap_or_default();
        let sender = if let Identity::Tenant(tenant) = sender { tenant.clone() } else { String::new() };
        (Request { id, sender }, account)
    }

    fn commit(&mut self, claim: &Identity, command: Command, notify: impl FnOnce(Notices)) -> Outcome {
        self.check_claims(claim, &command)?;
        self.authorise(&claim.acts_as(), &command)?;
        self.check_not_held(claim, &command)?;
        let may_change_no_row = may_change_no_row(claim, &command);
        let reply = self.execute(command, notify);
        self.drop_unheld();
        if may_change_no_row && reply.is_ok() && self.changes.is_empty() && self.has(Feature::RollCall) {
            self.record(Change::Unlisted);
        }
        self.begin_pins();
        self.start_rebuilds();
        self.settle_bequests();
        self.settle_services();
        self.refresh_detect();
        if !self.changes.is_empty() {
            self.state.view.version.0 += 1;
        }
        Ok(reply?.unwrap_or(Reply::Done(self.state.view.version)))
    }

    fn execute(&mut self, command: Command, notify: impl FnOnce(Notices)) -> CommandResult<Option<Reply>> {
        match command {
            Command::Join(join) => return self.join(join, None).map(Some),
            Command::Rejoin { join, epoch } => return self.join(join, Some(epoch)).map(Some),
            Command::ConfirmDeath { dead, .. } => self.record_harmless(dead),
            Command::AddTask { processor, task } => {
                let is_backup = task.tenant == fatewire_wire::restore::BACKUP_TENANT;
                self.check_processor(processor, is_backup || self.is_heirs_mount(processor, &task))?;
                return self.add_task(processor, task).map(Reply::Admitted).map(Some);
            }
            Command::AddAttempt { processor, task, service } => {
                self.check_placed(service, processor)?;
                return self.add_task(processor, task).map(Reply::Admitted).map(Some);
            }
            Command::Map { task, name } => return self.map(task, &name).map(Reply::Attached).map(Some),
            Command::Grow { task, pages, lanes } => {
                return self.grow(task, pages, lanes).map(Reply::Attached).map(Some);
            }
            Command::Shrink { task, pages } => return self.shrink(task, pages).map(Reply::Attached).map(Some),
            Command::AddService { processor, caller, service } => {
                let tenant = service.tenant.clone();
                let placed = self.add_service(processor, caller, *service, Past::default())?;
                self.release_from_restores(&(tenant, placed.name.clone()));
                return Ok(Some(Reply::Placed(placed)));
            }
            Command::PutBack { volumes, record } => self.put_back(&volumes, record)?,
            Command::RestoreService { via, caller, service, past } => {
                return self.restore_service(&via, caller, *service, past).map(Reply::Placed).map(Some);
            }
            Command::Promote { switch, replacing, urgent } => self.promote(switch, replacing, urgent)?,
            Command::ChangeLeaseLength { changes, .. } => self.change_lease_length(changes),
            Command::ReportGoneBack => self.edit_era(|era| era.has_gone_back = true),
            Command::Answer { part, kind, stamp } => self.answer_running(&part, kind, stamp),
            Command::InheritPolicy(policy) => self.inherit_policy(*policy)?,
            Command::Proceed { accepts_loss } => self.proceed(accepts_loss)?,
            Command::ReportCompared { processor, era, ending } => self.report_compared(processor, era, &ending),
            Command::Vouch { .. } => self.vouch(),
            Command::SetTiming { timing, .. } => self.set_timing(timing),
            Command::Declare { proposal, .. } => self.declare(proposal, notify)?,
            Command::FinishRebuild { group, epoch, floor, copied, .. } => {
                self.finish_rebuild(group, epoch, floor, copied, false)?
            }
            Command::FinishRebuildWithCorruptPages { group, epoch, floor, copied, .. } => {
                self.finish_rebuild(group, epoch, floor, copied, true)?
            }
            Command::ReportShortage { blade, is_short } => self.report_shortage(blade, is_short)?,
            Command::AbandonRebuild { group, epoch, .. } => self.abandon_rebuild(group, epoch)?,
            Command::ChangeGroup { group, epoch, change, .. } => self.change_group(group, epoch, change)?,
            Command::Choose { name, blade, may_mix } => self.choose(&name, &blade, may_mix)?,
            Command::DeleteCopy { name, blade } => self.delete_copy(&name, &blade)?,
            Command::Cut(request) => self.cut(request)?,
            Command::CutTogether { holder, requests } => return self.cut_together(holder, requests),
            Command::FenceExports { tenant, task } => self.fence_exports(&tenant, task)?,
            Command::EndCut { cut, end, .. } => self.end_cut(cut, end)?,
            Command::GrowVolume { name, bytes } => self.grow_volume(&name, bytes)?,
            Command::Prune(groups) => self.prune(groups)?,
            Command::Flushed { volumes, .. } => {
                for (volume, version) in volumes {
                    self.flushed(volume, version);
                }
            }
            Command::Unmap { task, mapping } => return self.unmap(task, mapping),
            Command::Survey { survey, .. } => self.complete_pending(survey),
            Command::Condemn { tasks } => {
                for (task, cause) in tasks {
                    self.condemn(task, cause);
                }
            }
            Command::EndTasks { tasks } => return self.end_tasks(&tasks),
            Command::EndAttempts(ends) => {
                for (id, nth, how) in ends {
                    self.end_attempt(id, nth, how);
                }
            }
            Command::MoveService { tenant, turn } => self.move_service(&tenant, &turn)?,
            Command::SetTerms { tenant, service, terms } => self.set_terms(&tenant, service, terms)?,
            Command::ReportAttempt { service, attempt, news } => self.report_attempt(service, attempt, news),
            Command::RemoveService { tenant, name } => {
                self.remove_service(&tenant, &name)?;
                self.release_from_restores(&(tenant, name));
            }
            Command::Revoke { tenant, generation } => self.revoke(tenant, generation)?,
            Command::SetUser { tenant, user } => self.set_user(tenant, user)?,
            Command::DoubtUsers(tenants) => self.doubt_users(tenants),
            Command::SealService { service, sealed } => self.seal_service(service, sealed),
            Command::Resize { task, cap } => self.resize(task, cap)?,
            Command::SizePool { host, bytes } => self.size_pool(&host, bytes)?,
            Command::SetMounted { task, mounted } => self.set_mounted(task, mounted)?,
            Command::NeedMount { task, need } => self.need_mount(task, need)?,
            Command::UseMount { task, pid } => self.use_mount(task, pid)?,
            Command::Lock { task, mapping, action, lock } => {
                return Ok(self.lock(task, mapping, action, lock)?.map(Reply::Rival));
            }
            Command::Tick => self.tick(),
            Command::Create(region) => self.create(region)?,
            Command::Delete { name, durable } => self.delete(&name, durable)?,
            Command::Untaint(name) => self.untaint(&name)?,
            Command::Reset(name) => self.reset(&name)?,
            Command::ApplySpec { spec, dry_run } => self.apply_spec(spec, dry_run)?,
            Command::Retired(command) => return self.replay_retired(command),
            Command::ChangeQuota { tenant, change } => {
                let quota = change.of(self.quota(&tenant));
                self.set_quota(tenant, quota)?
            }
            Command::ChangeFabric(change) => self.change_fabric(change)?,
            Command::Drain(part) => self.drain(&part)?,
            Command::DrainBriefly(part) => self.drain_briefly(&part)?,
            Command::EndBriefDrain(part) => self.end_brief_drain(&part)?,
            Command::Undrain(part) => self.undrain(&part)?,
            Command::Remove(part) => self.remove(&part)?,
            Command::DeclareDead { part, epoch } => self.declare_dead(&part, epoch)?,
            Command::Move { group, to } => self.move_group(group, to)?,
            Command::ReportSlowness { blade, by, .. } => self.report_slowness(blade, by),
            Command::Balance { request, .. } => self.balance(request)?,
        }
        Ok(None)
    }

    /// Whether a timer is running, so that the leader should propose [`Command::Tick`].
    pub fn wants_tick(&self) -> bool {
        self.state.quarantine.is_some() || self.state.repairs.wants_tick()
    }

    fn tick(&mut self) {
        self.age_quarantine();
        self.age_repairs();
        self.refill();
    }

    fn take_update(&mut self) -> Update {
        let View { version, last_id, .. } = self.state.view;
        Update { version, last_id, changes: std::mem::take(&mut self.changes) }
    }
}
