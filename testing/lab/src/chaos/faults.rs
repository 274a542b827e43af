//! Random faults on real processes. Each round puts one or two on a whole rack, and then takes them off.

use super::links::{self, LinkPlan};
use super::scene::Scene;
use super::{library, now, worker};
use anyhow::Context;
use fatewire_check::Promise;
use fatewire_check::oracle::Class;
use fatewire_check::record::{Nanos, Outage, Span};
use fatewire_client::{Error, Refusal, Task};
use fatewire_cluster::faults::{Fault, Host};
use fatewire_cluster::subcommand;
use fatewire_control_state::status::{PartStatus, Role, Status};
use fatewire_wire::view::PartKind;
use rand::prelude::*;
use rustix::process::Signal;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

/// Long enough to be taken for a death.
const PAUSE: Duration = Duration::from_secs(2);

/// How long a host may stay away: until its parts are declared dead, or until even its volumes are rebuilt elsewhere.
const ABSENCES: [Duration; 2] = [PAUSE, Duration::from_secs(8)];

/// How long links stay slow or cut before the rack is tried: past a silence timeout, or past a switch's wait for its standby.
const LINK_FAULTS: [Duration; 2] = [PAUSE, Duration::from_secs(5)];

/// How much longer the rack may then take to serve a new task, while the fault lasts.
const SERVICE_WITHIN: Duration = Duration::from_secs(20);

/// What happens to all the parts of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostFault {
    /// Its processes end, which closes their links.
    Reboot,
    /// It goes silent and closes nothing.
    PowerCut,
    /// It goes silent, and comes back with empty disks.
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
}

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
    scene: &'a Scene,
    random: &'a mut StdRng,
    status: Status,
    hosts: &'a mut [Host],
    /// How many faults it has begun.
    faults: usize,
    killed: Vec<String>,
    has_paused: bool,
    /// Its fault, if that is one for which no blade or processor may be declared dead.
    harmless: Option<String>,
    /// The outages that it has opened in the record.
    outages: Vec<usize>,
}

/// The plans to draw from.
pub fn plans(scene: &Scene, only_hosts: bool, only_links: bool) -> Vec<Plan> {
    let (mut plans, has_hosts) = (Vec::new(), scene.hosts.len() > 1);
    plans.extend(PLANS.into_iter().filter(|_| !only_hosts && !only_links));
    plans.extend(HOST_PLANS.into_iter().filter(|_| has_hosts && !only_links));
    plans.extend(links::PART_PLANS.map(Plan::Links).into_iter().filter(|_| !only_hosts));
    plans.extend(links::HOST_PLANS.map(Plan::Links).into_iter().filter(|_| has_hosts && !only_hosts));
    plans
}

/// Injects faults for as long as `goes_on`, and leaves none behind.
pub fn inject(scene: &Scene, deck: &[Plan], goes_on: impl Fn() -> bool) -> anyhow::Result<()> {
    let (mut random, mut controller, mut plans) = (StdRng::seed_from_u64(scene.seed), scene.controller()?, Vec::new());
    let mut hosts = scene.hosts.iter().cloned().map(Host::take).collect::<anyhow::Result<Vec<_>>>()?;
    while goes_on() && scene.await_health(true)? {
        std::thread::sleep(Duration::from_millis(random.random_range(200..1200)));
        // Dealing the plans like cards makes even a short run varied.
        if plans.is_empty() {
            plans.extend(deck);
            plans.shuffle(&mut random);
        }
        let (plan, status) = (plans.pop().expect("just filled"), controller.status(&[scene.rack], false)?);
        let mut round = Round {
            scene,
            random: &mut random,
            status,
            hosts: &mut hosts,
            faults: 0,
            killed: Vec::new(),
            has_paused: false,
            harmless: None,
            outages: Vec::new(),
        };
        let began = now();
        let played = round.play(plan);
        round.lift().and(played)?;
        if let Some(fault) = round.harmless {
            check_no_death(scene, &fault, began)?;
        }
        if let Plan::Host(fault) = plan {
            check_survival(scene, fault, began)?;
        }
        if matches!(plan, Plan::OldFolder(_)) && scene.await_health(true)? {
            scene.scrub(Promise::OldDisksCatchUp);
        }
    }
    Ok(())
}

/// Promises 1 and 2 for a host that a healthy rack has just lost. The clients' record shows that the data is right.
fn check_survival(scene: &Scene, fault: HostFault, began: Nanos) -> anyhow::Result<()> {
    let healed = scene.await_health(true)?;
    let record = &mut *scene.record();
    record.expect(Promise::FlushesSurvive, healed, || format!("the rack did not recover from a host's {fault:?}"));
    // A mirrored region that cannot be tainted breaks only by losing both copies.
    let broken = record.deaths.iter().filter(|death| death.declared.start >= began).flat_map(|death| &death.regions);
    let lost = broken.map(|region| &scene.regions[*region]).find(|region| region.class == Class::MIRRORED);
    let lost = lost.map(|region| &region.name);
    record.expect(Promise::WritesSurvive, lost.is_none(), || format!("one host's {fault:?} destroyed {lost:?}"));
    Ok(())
}

/// Promise 10 for a fault that a takeover or patience gets around. A deposed switch is declared dead, and kills no task.
fn check_no_death(scene: &Scene, fault: &str, began: Nanos) -> anyhow::Result<()> {
    scene.await_health(true)?;
    let record = &mut *scene.record();
    let is_blade = |name: &&String| {
        scene.config.part(name).is_ok_and(|part| !matches!(part.kind, PartKind::Switch | PartKind::Controller))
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

    /// Notes that a processor's tasks, or with a controller replica any task, may hear of a failure late.
    fn open_outage(&mut self, name: &str) -> anyhow::Result<()> {
        let kind = self.scene.config.part(name)?.kind;
        if matches!(kind, PartKind::Processor | PartKind::Controller) {
            let processor = (kind == PartKind::Processor).then(|| name.to_owned());
            let outages = &mut self.scene.record().outages;
            self.outages.push(outages.len());
            outages.push(Outage { processor, during: Span::open(now()) });
        }
        Ok(())
    }

    /// A part of this kind, and most often the one that is in charge.
    fn pick(&mut self, kind: PartKind) -> Option<PartStatus> {
        let parts = self.status.parts.iter().filter(|part| part.kind == kind && !self.killed.contains(&part.name));
        let weight = |part: &&PartStatus| if matches!(part.role, Some(Role::Active | Role::Leader)) { 4 } else { 1 };
        parts.collect::<Vec<_>>().choose_weighted(self.random, weight).ok().copied().cloned()
    }

    fn sleep(&mut self, most: Duration) {
        std::thread::sleep(most / (1 << self.random.random_range(0..8)));
    }

    fn strike(&mut self, name: &str, signal: Signal) -> anyhow::Result<()> {
        self.open_outage(name)?;
        let parts = [name.to_owned()].into();
        if signal == Signal::STOP {
            self.begin(&Fault::Pause(parts))?;
            self.scene.say(&format!("paused {name}"));
            self.scene.count("parts paused");
            self.has_paused = true;
        } else {
            self.begin(&Fault::Kill { parts, restart: true })?;
            self.scene.say(&format!("killed {name}"));
            self.scene.count("parts killed");
            self.killed.push(name.to_owned());
        }
        Ok(())
    }

    fn strike_any(&mut self, kinds: &[PartKind], signals: &[Signal]) -> anyhow::Result<()> {
        let (kind, signal) = kinds.choose(self.random).zip(signals.choose(self.random)).context("there is a choice")?;
        self.pick(*kind).map_or(Ok(()), |part| self.strike(&part.name, *signal))
    }

    fn play(&mut self, plan: Plan) -> anyhow::Result<()> {
        use PartKind::*;
        let either = [Signal::KILL, Signal::STOP];
        match plan {
            Plan::Kill(kind) => self.strike_any(&[kind], &[Signal::KILL])?,
            Plan::Pause(kind) => self.strike_any(&[kind], &[Signal::STOP])?,
            Plan::Double => {
                self.strike_any(&[Memory, Memory, Storage, Processor], &either)?;
                // A pause is first noticed after a second.
                std::thread::sleep(if self.has_paused { Duration::from_millis(950) } else { Duration::ZERO });
                self.sleep(Duration::from_millis(if self.has_paused { 160 } else { 8 }));
                self.strike_any(&[Switch, Controller], &either)?;
            }
            Plan::AllCopies => {
                let regions = self.status.regions.iter().chain(&self.status.volumes);
                for blade in regions.choose(self.random).map(|region| region.blades.clone()).unwrap_or_default() {
                    self.strike(&blade, Signal::KILL)?;
                    self.sleep(Duration::from_millis(20));
                }
            }
            Plan::OldFolder(kind) => self.swap_folder(kind)?,
            Plan::Host(fault) => return self.take_host(fault),
            Plan::Links(plan) => return self.impair_links(plan),
            Plan::Minority => self.take_majority()?,
            Plan::Blackout => {
                self.scene.count("blackouts");
                self.status.parts.clone().iter().try_for_each(|part| self.strike(&part.name, Signal::KILL))?;
            }
        }
        if self.has_paused {
            std::thread::sleep(PAUSE)
        } else {
            self.sleep(PAUSE)
        }
        Ok(())
    }

    /// Slows or cuts links, and expects the rack to serve a new task from mirrored memory and volumes all the same.
    fn impair_links(&mut self, plan: LinkPlan) -> anyhow::Result<()> {
        let scene = self.scene;
        let Some(drawn) = links::draw(plan, &self.status, &scene.config.host, self.random) else { return Ok(()) };
        drawn.struck.iter().try_for_each(|name| self.open_outage(name))?;
        self.begin(&drawn.fault)?;
        scene.say(&drawn.text);
        scene.count(if drawn.is_slow { "slow links" } else { "partial partitions" });
        self.harmless = drawn.is_harmless.then(|| drawn.text.clone());
        std::thread::sleep(*LINK_FAULTS.choose(self.random).context("there is a choice")?);

        let mirrored = || (0..scene.regions.len()).filter(|region| scene.regions[*region].class == Class::MIRRORED);
        let start = Instant::now();
        let served = loop {
            match worker::read_back(scene, library::open, mirrored().collect()) {
                Err(_) if start.elapsed() < SERVICE_WITHIN => std::thread::sleep(Duration::from_millis(200)),
                served => break served,
            }
        };
        let took = start.elapsed();
        scene.record().expect(Promise::Resumes, served.is_ok() && took < SERVICE_WITHIN, || {
            format!("after chaos {}, a new task's reads and writes ended in {served:?} after {took:?}", drawn.text)
        });
        Ok(())
    }

    fn take_host(&mut self, fault: HostFault) -> anyhow::Result<()> {
        let servers = self.scene.hosts.iter().filter(|host| host.host != self.scene.config.host);
        let host = servers.choose(self.random).context("there are several hosts")?;
        let absence = *ABSENCES.choose(self.random).context("there is a choice")?;
        self.scene.say(&format!("host {}: {fault:?}, for {absence:?}", host.host));
        self.scene.count(match fault {
            HostFault::Reboot => "hosts rebooted",
            HostFault::PowerCut => "hosts without power",
            HostFault::DisksLost => "hosts that lost their disks",
        });
        // Stopped processes keep their links open and say nothing, as a host without power does.
        let first = if fault == HostFault::Reboot { Signal::KILL } else { Signal::STOP };
        host.local().try_for_each(|part| self.strike(&part.name, first))?;
        std::thread::sleep(absence);
        if fault != HostFault::Reboot {
            host.local().try_for_each(|part| self.strike(&part.name, Signal::KILL))?;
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

    /// The first time, a part's folder is copied and wiped. The next time that copy is put back.
    fn swap_folder(&mut self, kind: PartKind) -> anyhow::Result<()> {
        let backup_of = |part: &PartStatus| self.scene.scratch.path().join(format!("{}.old", part.name));
        let peers: Vec<_> = self.status.parts.iter().filter(|part| part.kind == kind).collect();
        // With fewer, this folder would be the only one that has something.
        let enough = peers.len() >= if kind == PartKind::Controller { 3 } else { 2 };
        let part = peers.iter().find(|part| backup_of(part).exists()).or_else(|| peers.choose(self.random));
        let Some(part) = part.filter(|_| enough).copied().cloned() else { return Ok(()) };
        let (folder, backup) = (PathBuf::from(&part.data_dir), backup_of(&part));
        self.strike(&part.name, Signal::KILL)?;
        self.await_deaths()?;
        let restores = backup.exists();
        self.scene.say(&format!("{} its folder", if restores { "put back an earlier copy of" } else { "wiped" }));
        self.scene.count(if restores { "folders rolled back" } else { "folders wiped" });
        if restores {
            std::fs::remove_dir_all(&folder)?;
        }
        let (from, to) = if restores { (&backup, &folder) } else { (&folder, &backup) };
        subcommand::output(Command::new("mv").arg("--no-target-directory").args([from, to])).map(drop)
    }

    /// Stops most replicas, and expects a new task to be refused promptly and by name.
    fn take_majority(&mut self) -> anyhow::Result<()> {
        let replicas: Vec<_> = self.scene.config.of_kind(PartKind::Controller).collect();
        let signal = if self.random.random() { Signal::KILL } else { Signal::STOP };
        for part in replicas.choose_multiple(self.random, replicas.len() / 2 + 1) {
            self.strike(&part.name, signal)?;
        }
        self.await_deaths()?;
        std::thread::sleep(Duration::from_millis(100));
        let start = Instant::now();
        let refusal = Task::open_in(&self.scene.config, &library::options(self.scene)).map(|task| task.close(0)).err();
        let prompt = start.elapsed() < self.scene.config.timing.command_deadline() * 2;
        let named = matches!(refusal, Some(Error::Refused(Refusal::NoMajority(_))));
        self.scene.record().expect(Promise::MinorityRefuses, prompt && named, || {
            format!("without a majority, a new task got {refusal:?} after {:?}", start.elapsed())
        });
        Ok(())
    }

    fn lift(&mut self) -> anyhow::Result<()> {
        self.hosts.iter_mut().try_for_each(Host::end_all)?;
        self.scene.say("ended the faults");
        // A part that is back still has to find its links, and a controller may need an election.
        let end = now() + super::nanos(Duration::from_secs(1));
        let record = &mut self.scene.record();
        self.outages.iter().for_each(|outage| record.outages[*outage].during.end = end);
        Ok(())
    }
}
