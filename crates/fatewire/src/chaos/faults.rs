//! Random faults on real processes. Each round puts one or two on a whole rack, and then takes them off.

use super::scene::Scene;
use super::{library, now, stage};
use crate::launch::process::Running;
use anyhow::Context;
use fatewire_check::Promise;
use fatewire_check::oracle::Class;
use fatewire_check::record::{Nanos, Outage, Span};
use fatewire_client::{Error, Refusal, Task};
use fatewire_rack::status::{PartStatus, Role, Status};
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

/// What happens to all the parts of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HostFault {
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
enum Plan {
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
    killed: Vec<String>,
    paused: Vec<Running<'a>>,
    /// The outages that it has opened in the record.
    outages: Vec<usize>,
}

/// Injects faults for as long as `goes_on`, and leaves none behind.
pub fn inject(scene: &Scene, only_hosts: bool, goes_on: impl Fn() -> bool) -> anyhow::Result<()> {
    let (mut random, mut controller, mut plans) = (StdRng::seed_from_u64(scene.seed), scene.controller()?, Vec::new());
    while goes_on() && scene.await_health(true)? {
        std::thread::sleep(Duration::from_millis(random.random_range(200..1200)));
        // Dealing the plans like cards makes even a short run varied.
        if plans.is_empty() {
            plans.extend(PLANS.into_iter().filter(|_| !only_hosts));
            plans.extend(HOST_PLANS.into_iter().filter(|_| scene.hosts.len() > 1));
            plans.shuffle(&mut random);
        }
        let (plan, status) = (plans.pop().expect("just filled"), controller.status(&[scene.rack], false)?);
        let mut round =
            Round { scene, random: &mut random, status, killed: Vec::new(), paused: Vec::new(), outages: Vec::new() };
        let began = now();
        let played = round.play(plan);
        round.lift().and(played)?;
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

impl<'a> Round<'a> {
    fn find<'n>(&self, name: &'n str) -> anyhow::Result<Option<Running<'n>>> {
        Running::find(self.scene.folder_of(name).context("faults need every host on this machine")?, name)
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
        let part = self.scene.config.part(name)?;
        let Some(process) = self.find(&part.name)? else { return Ok(()) };
        if matches!(part.kind, PartKind::Processor | PartKind::Controller) {
            let processor = (part.kind == PartKind::Processor).then(|| name.to_owned());
            let outages = &mut self.scene.record().outages;
            self.outages.push(outages.len());
            outages.push(Outage { processor, during: Span::open(now()) });
        }
        process.signal(signal)?;
        if signal == Signal::STOP {
            self.scene.say(&format!("paused {name}"));
            self.scene.count("parts paused");
            self.paused.push(process);
        } else {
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
                std::thread::sleep(if self.paused.is_empty() { Duration::ZERO } else { Duration::from_millis(950) });
                self.sleep(Duration::from_millis(if self.paused.is_empty() { 8 } else { 160 }));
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
            Plan::Minority => self.take_majority()?,
            Plan::Blackout => {
                self.scene.count("blackouts");
                self.status.parts.clone().iter().try_for_each(|part| self.strike(&part.name, Signal::KILL))?;
            }
        }
        if self.paused.is_empty() {
            self.sleep(PAUSE)
        } else {
            std::thread::sleep(PAUSE)
        }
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

    fn await_deaths(&self) -> anyhow::Result<()> {
        for name in &self.killed {
            while self.find(name)?.is_some() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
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
        stage::output(Command::new("mv").arg("--no-target-directory").args([from, to])).map(drop)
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

    fn lift(self) -> anyhow::Result<()> {
        self.paused.iter().try_for_each(|process| process.signal(Signal::CONT))?;
        self.await_deaths()?;
        if !self.killed.is_empty() {
            self.scene.start(&self.killed.iter().collect::<Vec<_>>())?;
        }
        self.scene.say("resumed or restarted them");
        // A part that is back still has to find its links, and a controller may need an election.
        let end = now() + super::nanos(Duration::from_secs(1));
        let record = &mut self.scene.record();
        self.outages.iter().for_each(|outage| record.outages[*outage].during.end = end);
        Ok(())
    }
}
