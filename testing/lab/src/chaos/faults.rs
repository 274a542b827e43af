//! Injects random faults in rounds. Each round starts with a healthy rack, applies one or two faults, and undoes them.

use super::links::{self, LinkPlan};
use super::trial::{Trial, lock};
use super::{library, now, worker};
use anyhow::Context;
use fatewire_check::Promise;
use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, Nanos, Outage, Span};
use fatewire_client::{Error, Refusal, Task};
use fatewire_cluster::faults::{Fault, Host};
use fatewire_cluster::subcommand;
use fatewire_control_state::status::{PartStatus, Role, Status};
use fatewire_wire::view::PartKind;
use rand::prelude::*;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

/// The length of a pause, which is long enough for the part to be declared dead.
const PAUSE: Duration = Duration::from_secs(2);

/// The possible lengths of a host's outage. The first is enough for its parts to be declared dead, and the second for
/// its volumes to be rebuilt elsewhere too.
const ABSENCES: [Duration; 2] = [PAUSE, Duration::from_secs(8)];

/// How long links stay slow or cut before a new task tests the rack. The first exceeds the silence timeout, and the
/// second exceeds a switch's wait for its standby.
const LINK_FAULTS: [Duration; 2] = [PAUSE, Duration::from_secs(5)];

/// The time within which the rack must serve that new task, while the link fault is still in force.
const SERVICE_WITHIN: Duration = Duration::from_secs(20);

/// What happens to all the parts of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostFault {
    /// The host's processes are killed, which closes their links.
    Reboot,
    /// The host falls silent without closing its links.
    PowerCut,
    /// The host falls silent, and comes back with empty disks.
    DisksLost,
}

const HOST_PLANS: [Plan; 3] =
    [Plan::Host(HostFault::Reboot), Plan::Host(HostFault::PowerCut), Plan::Host(HostFault::DisksLost)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    Kill(PartKind),
    Pause(PartKind),
    /// A part dies or pauses, and then, while that is being dealt with, the switch or the controller's leader does.
    Double,
    /// Every blade under one region or volume dies.
    AllCopies,
    /// A part comes back with its folder wiped, or with an earlier copy of it.
    OldFolder(PartKind),
    /// The controller loses its majority.
    Minority,
    /// Every part dies.
    Blackout,
    /// A host other than the clients' goes down.
    Host(HostFault),
    /// Some links are slow or cut.
    Links(LinkPlan),
    /// A processor blade replaces its program, and with it its arbiter.
    Handover,
}

const POOL_PLANS: [Plan; 5] = {
    use {PartKind::*, Plan::*};
    [Kill(Processor), Pause(Processor), Handover, Kill(Memory), Pause(Memory)]
};

const PLANS: [Plan; 21] = {
    use {PartKind::*, Plan::*};
    [
        Kill(Memory),
        Kill(Memory),
        Kill(Storage),
        Kill(Processor),
        Kill(Switch),
        Kill(Controller),
        Pause(Memory),
        Pause(Storage),
        Pause(Processor),
        Pause(Switch),
        Pause(Controller),
        Double,
        Double,
        Double,
        AllCopies,
        OldFolder(Storage),
        OldFolder(Storage),
        OldFolder(Controller),
        OldFolder(Controller),
        Minority,
        Blackout,
    ]
};

struct Round<'a> {
    trial: &'a Trial,
    random: &'a mut StdRng,
    status: Status,
    hosts: &'a mut [Host],
    /// How many faults this round has begun.
    faults: usize,
    killed: Vec<String>,
    /// The controller replicas that have had a fault in this round.
    replicas: BTreeSet<String>,
    has_paused: bool,
    /// The description of this round's fault, if it is one that must not get any blade declared dead.
    harmless: Option<String>,
    /// The indexes of the outages that this round has added to the record.
    outages: Vec<usize>,
}

/// Returns the plans from which the rounds are drawn.
pub fn plans(trial: &Trial, only_hosts: bool, only_links: bool) -> Vec<Plan> {
    if trial.is_only_pool {
        return POOL_PLANS.into();
    }
    let (mut plans, has_hosts) = (Vec::new(), trial.hosts.len() > 1);
    if !only_hosts && !only_links {
        plans.extend(PLANS);
    }
    if has_hosts && !only_links {
        plans.extend(HOST_PLANS);
    }
    if !only_hosts {
        plans.extend(links::PART_PLANS.map(Plan::Links));
        if has_hosts {
            plans.extend(links::HOST_PLANS.map(Plan::Links));
        }
    }
    plans
}

/// Plays rounds while `goes_on` returns true. Every fault has been undone when it returns.
pub fn inject(trial: &Trial, all_plans: &[Plan], goes_on: impl Fn() -> bool) -> anyhow::Result<()> {
    let (mut random, mut controller, mut plans) = (StdRng::seed_from_u64(trial.seed), trial.controller()?, Vec::new());
    let mut hosts = trial.hosts.iter().cloned().map(Host::take).collect::<anyhow::Result<Vec<_>>>()?;
    while goes_on() && trial.await_health(true)? {
        std::thread::sleep(Duration::from_millis(random.random_range(200..1200)));
        // Drawing the plans without replacement makes even a short run varied.
        if plans.is_empty() {
            plans.extend(all_plans);
            plans.shuffle(&mut random);
        }
        let (plan, status) = (plans.pop().expect("just filled"), controller.status(&[trial.rack], false)?);
        let mut round = Round {
            trial,
            random: &mut random,
            status,
            hosts: &mut hosts,
            faults: 0,
            killed: Vec::new(),
            replicas: BTreeSet::new(),
            has_paused: false,
            harmless: None,
            outages: Vec::new(),
        };
        let began = now();
        let played = round.play(plan);
        round.undo_faults().and(played)?;
        if let Some(fault) = round.harmless {
            check_no_death(trial, &fault, began)?;
        }
        if let Plan::Host(fault) = plan {
            check_survival(trial, fault, began)?;
        }
        if matches!(plan, Plan::OldFolder(_)) && trial.await_health(true)? {
            trial.scrub(Promise::OldDisksCatchUp);
        }
    }
    Ok(())
}

/// Checks promises 1 and 2 after a healthy rack has lost one host: the rack recovers, and no mirrored region is lost.
/// The data itself is checked through the clients' record.
fn check_survival(trial: &Trial, fault: HostFault, began: Nanos) -> anyhow::Result<()> {
    let healed = trial.await_health(true)?;
    let record = &mut *trial.record();
    record.expect(Promise::FlushesSurvive, healed, || format!("the rack did not recover from a host's {fault:?}"));
    // A mirrored region that cannot be tainted breaks only by losing both copies.
    let broken = record.deaths.iter().filter(|death| death.declared.start >= began).flat_map(|death| &death.regions);
    let lost = broken.map(|region| &trial.regions[*region]).find(|region| region.class == Class::MIRRORED);
    let lost = lost.map(|region| &region.name);
    record.expect(Promise::WritesSurvive, lost.is_none(), || format!("one host's {fault:?} destroyed {lost:?}"));
    Ok(())
}

/// Checks promise 10 after a link fault that the rack can survive by waiting or by a takeover: no blade was declared
/// dead. Switches are exempt, because a takeover declares the old switch dead without failing any task.
fn check_no_death(trial: &Trial, fault: &str, began: Nanos) -> anyhow::Result<()> {
    trial.await_health(true)?;
    let record = &mut *trial.record();
    let is_blade = |name: &&String| {
        trial.config.part(name).is_ok_and(|part| !matches!(part.kind, PartKind::Switch | PartKind::Controller))
    };
    let dead = record.deaths.iter().filter(|death| death.declared.start >= began).flat_map(|death| &death.parts);
    let dead: Vec<_> = dead.filter(is_blade).cloned().collect();
    record.expect(Promise::Resumes, dead.is_empty(), || format!("{dead:?} died needlessly after chaos {fault}"));
    Ok(())
}

impl Round<'_> {
    fn begin(&mut self, fault: &Fault) -> anyhow::Result<()> {
        self.faults += 1;
        self.hosts.iter_mut().try_for_each(|host| host.begin(self.faults, fault.clone()))
    }

    /// Records the start of a fault on a part, and of an outage if it excuses late notices. A fault on a processor
    /// blade excuses its own tasks. One on the controller's leader, or on a second replica, excuses all tasks.
    fn open_outage(&mut self, name: &str) -> anyhow::Result<()> {
        let kind = self.trial.config.part(name)?.kind;
        lock(&self.trial.faulted).insert(name.to_owned(), NEVER);
        self.replicas.extend((kind == PartKind::Controller).then(|| name.to_owned()));
        let follows = self.status.parts.iter().any(|part| part.name == name && part.role == Some(Role::Follower));
        if kind == PartKind::Processor || kind == PartKind::Controller && (!follows || self.replicas.len() > 1) {
            let processor = (kind == PartKind::Processor).then(|| name.to_owned());
            let outages = &mut self.trial.record().outages;
            self.outages.push(outages.len());
            outages.push(Outage { processor, during: Span::open(now()) });
        }
        Ok(())
    }

    /// Picks a random part of this kind that this round has not killed, favouring the active switch or the leader.
    fn pick(&mut self, kind: PartKind) -> Option<PartStatus> {
        let parts = self.status.parts.iter().filter(|part| part.kind == kind && !self.killed.contains(&part.name));
        let weight = |part: &&PartStatus| if matches!(part.role, Some(Role::Active | Role::Leader)) { 4 } else { 1 };
        parts.collect::<Vec<_>>().choose_weighted(self.random, weight).ok().copied().cloned()
    }

    fn sleep(&mut self, most: Duration) {
        std::thread::sleep(most / (1 << self.random.random_range(0..8)));
    }

    fn signal_part(&mut self, name: &str, signal: Signal) -> anyhow::Result<()> {
        self.open_outage(name)?;
        let parts = [name.to_owned()].into();
        if signal == Signal::STOP {
            self.begin(&Fault::Pause(parts))?;
            self.trial.say(&format!("paused {name}"));
            self.trial.count("parts paused");
            self.has_paused = true;
        } else {
            self.begin(&Fault::Kill { parts, restart: true })?;
            self.trial.say(&format!("killed {name}"));
            self.trial.count("parts killed");
            self.killed.push(name.to_owned());
        }
        Ok(())
    }

    fn signal_any(&mut self, kinds: &[PartKind], signals: &[Signal]) -> anyhow::Result<()> {
        let (kind, signal) = kinds.choose(self.random).zip(signals.choose(self.random)).context("there is a choice")?;
        self.pick(*kind).map_or(Ok(()), |part| self.signal_part(&part.name, *signal))
    }

    fn play(&mut self, plan: Plan) -> anyhow::Result<()> {
        use PartKind::*;
        let either = [Signal::KILL, Signal::STOP];
        match plan {
            Plan::Kill(kind) => self.signal_any(&[kind], &[Signal::KILL])?,
            Plan::Pause(kind) => self.signal_any(&[kind], &[Signal::STOP])?,
            Plan::Double => {
                self.signal_any(&[Memory, Memory, Storage, Processor], &either)?;
                // The rack notices a paused part after about a second, so the second fault waits until then.
                std::thread::sleep(if self.has_paused { Duration::from_millis(950) } else { Duration::ZERO });
                self.sleep(Duration::from_millis(if self.has_paused { 160 } else { 8 }));
                self.signal_any(&[Switch, Controller], &either)?;
            }
            Plan::AllCopies => {
                let regions = self.status.regions.iter().chain(&self.status.volumes);
                for blade in regions.choose(self.random).map(|region| region.blades.clone()).unwrap_or_default() {
                    self.signal_part(&blade, Signal::KILL)?;
                    self.sleep(Duration::from_millis(20));
                }
            }
            Plan::OldFolder(kind) => self.swap_folder(kind)?,
            Plan::Host(fault) => return self.take_host(fault),
            Plan::Links(plan) => return self.impair_links(plan),
            Plan::Handover => self.hand_over()?,
            Plan::Minority => self.take_majority()?,
            Plan::Blackout => {
                self.trial.count("blackouts");
                for part in self.status.parts.clone().iter() {
                    self.signal_part(&part.name, Signal::KILL)?;
                }
            }
        }
        if self.has_paused {
            std::thread::sleep(PAUSE)
        } else {
            self.sleep(PAUSE)
        }
        Ok(())
    }

    /// Slows or cuts links, and checks that a new task can still use the mirrored regions and volumes.
    fn impair_links(&mut self, plan: LinkPlan) -> anyhow::Result<()> {
        let trial = self.trial;
        let Some(chosen) = links::draw(plan, &self.status, &trial.config.host, self.random) else { return Ok(()) };
        for name in &chosen.affected {
            self.open_outage(name)?;
        }
        self.begin(&chosen.fault)?;
        trial.say(&chosen.text);
        trial.count(if chosen.is_slow { "slow links" } else { "partial partitions" });
        self.harmless = chosen.is_harmless.then(|| chosen.text.clone());
        std::thread::sleep(*LINK_FAULTS.choose(self.random).context("there is a choice")?);

        let mirrored = || (0..trial.regions.len()).filter(|region| trial.regions[*region].class == Class::MIRRORED);
        let start = Instant::now();
        let served = loop {
            match worker::read_back(trial, library::open, mirrored().collect()) {
                Err(_) if start.elapsed() < SERVICE_WITHIN => std::thread::sleep(Duration::from_millis(200)),
                served => break served,
            }
        };
        let took = start.elapsed();
        trial.record().expect(Promise::Resumes, served.is_ok() && took < SERVICE_WITHIN, || {
            format!("after chaos {}, a new task's reads and writes ended in {served:?} after {took:?}", chosen.text)
        });
        Ok(())
    }

    fn hand_over(&mut self) -> anyhow::Result<()> {
        let Some(part) = self.pick(PartKind::Processor) else { return Ok(()) };
        self.open_outage(&part.name)?;
        subcommand::output(subcommand::fatewire(self.trial.config.folder.root()).args(["restart", &part.name]))?;
        self.trial.say(&format!("restarted {}", part.name));
        self.trial.count("parts restarted");
        Ok(())
    }

    fn take_host(&mut self, fault: HostFault) -> anyhow::Result<()> {
        let servers = self.trial.hosts.iter().filter(|host| host.host != self.trial.config.host);
        let host = servers.choose(self.random).context("there are several hosts")?;
        let absence = *ABSENCES.choose(self.random).context("there is a choice")?;
        self.trial.say(&format!("host {}: {fault:?}, for {absence:?}", host.host));
        self.trial.count(match fault {
            HostFault::Reboot => "hosts rebooted",
            HostFault::PowerCut => "hosts without power",
            HostFault::DisksLost => "hosts that lost their disks",
        });
        // Stopped processes keep their links open and say nothing, as a host without power does.
        let first = if fault == HostFault::Reboot { Signal::KILL } else { Signal::STOP };
        for part in host.local() {
            self.signal_part(&part.name, first)?;
        }
        std::thread::sleep(absence);
        if fault != HostFault::Reboot {
            for part in host.local() {
                self.signal_part(&part.name, Signal::KILL)?;
            }
        }
        self.await_deaths()?;
        if fault == HostFault::DisksLost {
            for part in host.local().filter(|part| matches!(part.kind, PartKind::Storage | PartKind::Controller)) {
                std::fs::remove_dir_all(host.data_dir(part))?;
            }
        }
        Ok(())
    }

    fn await_deaths(&mut self) -> anyhow::Result<()> {
        self.hosts.iter_mut().try_for_each(Host::await_deaths)
    }

    /// Kills a part and replaces its folder. The first time, the folder is moved aside, so the part restarts empty. The
    /// next time, that older folder is put back.
    fn swap_folder(&mut self, kind: PartKind) -> anyhow::Result<()> {
        let backup_of = |part: &PartStatus| self.trial.scratch.path().join(format!("{}.old", part.name));
        let peers: Vec<_> = self.status.parts.iter().filter(|part| part.kind == kind).collect();
        // With fewer parts of this kind, the folder would hold the only copy of some data.
        let enough = peers.len() >= if kind == PartKind::Controller { 3 } else { 2 };
        let part = peers.iter().find(|part| backup_of(part).exists()).or_else(|| peers.choose(self.random));
        let Some(part) = part.filter(|_| enough).copied().cloned() else { return Ok(()) };
        let (folder, backup) = (PathBuf::from(&part.data_dir), backup_of(&part));
        self.signal_part(&part.name, Signal::KILL)?;
        self.await_deaths()?;
        let restores = backup.exists();
        self.trial.say(&format!("{} its folder", if restores { "put back an earlier copy of" } else { "wiped" }));
        self.trial.count(if restores { "folders rolled back" } else { "folders wiped" });
        if restores {
            std::fs::remove_dir_all(&folder)?;
        }
        let (from, to) = if restores { (&backup, &folder) } else { (&folder, &backup) };
        subcommand::output(Command::new("mv").arg("--no-target-directory").args([from, to])).map(drop)
    }

    /// Kills or pauses a majority of the controller replicas, and checks that a new task is promptly refused with
    /// `NoMajority`.
    fn take_majority(&mut self) -> anyhow::Result<()> {
        let replicas: Vec<_> = self.trial.config.of_kind(PartKind::Controller).collect();
        let signal = if self.random.random() { Signal::KILL } else { Signal::STOP };
        for part in replicas.choose_multiple(self.random, replicas.len() / 2 + 1) {
            self.signal_part(&part.name, signal)?;
        }
        self.await_deaths()?;
        std::thread::sleep(Duration::from_millis(100));
        let start = Instant::now();
        let refusal = Task::open_in(&self.trial.config, &library::options(self.trial)).map(|task| task.close(0)).err();
        let prompt = start.elapsed() < self.trial.config.timing.command_deadline() * 2;
        let named = matches!(refusal, Some(Error::Refused(Refusal::NoMajority(_))));
        self.trial.record().expect(Promise::MinorityRefuses, prompt && named, || {
            format!("without a majority, a new task got {refusal:?} after {:?}", start.elapsed())
        });
        Ok(())
    }

    fn undo_faults(&mut self) -> anyhow::Result<()> {
        self.hosts.iter_mut().try_for_each(Host::end_all)?;
        self.trial.say("ended the faults");
        // The outages last one more second, because a restarted part must reconnect, and the controller may need an
        // election.
        let end = now() + super::nanos(Duration::from_secs(1));
        lock(&self.trial.faulted).values_mut().for_each(|until| *until = end.min(*until));
        let record = &mut self.trial.record();
        for outage in &self.outages {
            record.outages[*outage].during.end = end;
        }
        Ok(())
    }
}
