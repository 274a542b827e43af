//! The faults that a test can inject into a simulated rack, and later lift.

use crate::parts::PartIndex;
use crate::world::{SiteId, World};
use crate::{MILLISECOND, Rig};
use fatewire_blade::Store;
use fatewire_check::record::{NEVER, Nanos, Outage, Span, TaskIndex};
use fatewire_control_state::Rack;
use fatewire_wire::Lane;
use fatewire_wire::command::Command;
use fatewire_wire::view::PartKind;
use rand::Rng;
use std::collections::BTreeSet;

/// How long after a fault is lifted a processor may still be reconnecting. The controller is allowed three times as
/// long.
const AFTERMATH: u64 = 400 * MILLISECOND;

/// A fault, which lasts from [`Rig::inject`] until [`Rig::lift`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The part's process is killed, and later started again.
    Crash(PartIndex),
    /// These parts go silent and lose unsynced writes, and later start again.
    PowerLoss(Vec<PartIndex>),
    /// Like `PowerLoss`, but the parts' links close first.
    Reboot(Vec<PartIndex>),
    /// These parts lose power, and the storage blades among them come back with empty disks.
    DisksLost(Vec<PartIndex>),
    /// A storage blade crashes, and comes back with an empty disk.
    Wipe(PartIndex),
    /// A storage blade crashes, and comes back with its disk as of [`Rig::back_up`].
    OldDisk(PartIndex),
    /// Two storage blades crash, and each comes back with the other's disk.
    SwapDisks(PartIndex, PartIndex),
    /// A storage blade's disk refuses all writes.
    DiskFails(PartIndex),
    /// One page on a storage blade fails its checksum.
    Rot(PartIndex),
    /// This page of each extent on a storage blade fails its checksum.
    RotPage(PartIndex, u32),
    /// Like `RotPage`, but the page's checksum is lost too, as with a leaf of the index.
    LoseLeaf(PartIndex, u32),
    /// A storage blade's disk takes writes, and fails every read of a page.
    ReadsFail(PartIndex),
    /// A memory blade's host is short of memory, and each task may add this many pages. With none, copies stop too.
    Short(PartIndex, u32),
    /// The part's process is paused.
    Pause(PartIndex),
    /// The part's data lanes get no core, while its control lane runs.
    Starve(PartIndex),
    /// A processor blade and all of its tasks are paused.
    PauseHost(PartIndex),
    /// A task's process is paused.
    PauseTask(TaskIndex),
    /// Frames from the parts in the first list to those in the second are held back.
    Cut(Vec<PartIndex>, Vec<PartIndex>),
    /// Like `Cut`, but in both directions.
    Split(Vec<PartIndex>, Vec<PartIndex>),
    /// A firewall resets each link on which a part in the first list sends to one in the second, and refuses its dials.
    Reject(Vec<PartIndex>, Vec<PartIndex>),
    /// Like `Cut`, but only on the links that carry pages.
    CutPageLinks(Vec<PartIndex>, Vec<PartIndex>),
    /// Like `Cut`, but a link is held back only from its first frame that is as large as a page.
    SmallMtu(Vec<PartIndex>, Vec<PartIndex>),
    /// The present links for pages from the parts in the first list to those in the second go silent for good. New ones work.
    SwallowPageLinks(Vec<PartIndex>, Vec<PartIndex>),
    /// Like `SwallowPageLinks`, but for a third of the links of any kind.
    SwallowSome(Vec<PartIndex>, Vec<PartIndex>),
    /// A firewall drops the dials from the parts in the first list to those in the second. Present links work.
    DropDials(Vec<PartIndex>, Vec<PartIndex>),
    /// This percentage of the packets from the parts in the first list to those in the second is lost, and sent again.
    Lossy(Vec<PartIndex>, Vec<PartIndex>, u32),
    /// Frames from the parts in the first list to those in the second are delayed by this much.
    Slow(Vec<PartIndex>, Vec<PartIndex>, Nanos),
    /// The same, but only on the links that carry pages.
    SlowPageLinks(Vec<PartIndex>, Vec<PartIndex>, Nanos),
    /// Some links between two parts break, and lose what is in flight.
    Reset(PartIndex, PartIndex),
    /// Every link between the two parts breaks.
    ResetAll(PartIndex, PartIndex),
    /// Every link that the first part has dialled to the second breaks.
    ResetDialled(PartIndex, PartIndex),
    /// All links between the two parts that carry pages break. Their control links are not affected.
    ResetPageLinks(PartIndex, PartIndex),
    /// The controller's leader stands down.
    Election,
    /// The operator drains the part, and later undrains it.
    Drain(PartIndex),
    /// The operator declares a healthy part dead.
    DeclareDead(PartIndex),
    /// The operator starts a switch on a spare machine, while its old process runs on behind whatever cuts it has. In
    /// the end the operator turns the old machine off, and declares that process dead if the rack asks for that.
    Replace(PartIndex),
}

/// The directed pairs of different parts from the first list to the second.
fn pairs(a: &[PartIndex], b: &[PartIndex]) -> Vec<(PartIndex, PartIndex)> {
    a.iter().flat_map(|a| b.iter().map(|b| (*a, *b))).filter(|(a, b)| a != b).collect()
}

impl Fault {
    fn parts(&self) -> Vec<PartIndex> {
        use Fault::*;
        match self {
            Crash(it) | Wipe(it) | OldDisk(it) | DiskFails(it) | Pause(it) | Starve(it) | PauseHost(it)
            | DeclareDead(it) => {
                vec![*it]
            }
            Replace(it) => vec![*it],
            PowerLoss(parts) | Reboot(parts) | DisksLost(parts) => parts.clone(),
            Cut(a, b) | Split(a, b) | CutPageLinks(a, b) | Reject(a, b) | Slow(a, b, _) | SlowPageLinks(a, b, _) => {
                [&a[..], b].concat()
            }
            SmallMtu(a, b) | SwallowPageLinks(a, b) | SwallowSome(a, b) | DropDials(a, b) | Lossy(a, b, _) => {
                [&a[..], b].concat()
            }
            Reset(a, b) | ResetAll(a, b) | ResetDialled(a, b) | ResetPageLinks(a, b) | SwapDisks(a, b) => vec![*a, *b],
            Rot(_) | RotPage(..) | LoseLeaf(..) | ReadsFail(_) | Short(..) | Election | Drain(_) | PauseTask(_) => {
                Vec::new()
            }
        }
    }

    /// The directed pairs of parts that cannot talk.
    fn cuts(&self) -> Vec<(PartIndex, PartIndex)> {
        match self {
            Self::Cut(a, b) => pairs(a, b),
            Self::Split(a, b) => [pairs(a, b), pairs(b, a)].concat(),
            _ => Vec::new(),
        }
    }
}

impl Rig {
    /// Keeps a copy of a storage blade's disk, for [`Fault::OldDisk`].
    pub fn back_up(&mut self, part: PartIndex) {
        self.parts[part].backup = Some(self.parts[part].disk.back_up());
    }

    /// The controller's state, for [`Rig::recover_controller`].
    pub fn controller_state(&self) -> Rack {
        self.consensus.rack.clone()
    }

    /// Gives the controller a cold start from a log that ends at `state`, so that all later commands are forgotten.
    pub fn recover_controller(&mut self, state: Rack) {
        self.consensus.go_back(state);
        self.observer.log_went_back = true;
        self.observer.before = self.view().clone();
        let events = self.consensus.rack.events(&fatewire_wire::Identity::Operator, 0);
        self.observer.last_event = events.last().map_or(0, |event| event.seq);
        self.consensus.proceed_at = NEVER;
        self.observe_hold();
    }

    /// Like [`Rig::recover_controller`], as if no part that knows better were left to answer the roll call. So nothing is sealed,
    /// and only the copies can show what the log has lost.
    pub fn recover_controller_unseen(&mut self, state: Rack) {
        self.consensus.ignores_stamps = true;
        self.recover_controller(state);
    }

    /// Whether the blade has a copy of any extent, even an empty one.
    pub fn has_a_copy(&self, part: PartIndex) -> bool {
        !self.parts[part].disk.copies().is_empty()
    }

    /// Whether the blade has a copy of any extent that holds data.
    pub fn holds_data(&self, part: PartIndex) -> bool {
        let disk = &self.parts[part].disk;
        disk.groups().into_iter().filter_map(|group| disk.copy(group)).any(|copy| !copy.pages.is_empty())
    }

    /// The pages with data in the blade's whole copies.
    pub fn pages_on(&self, part: PartIndex) -> BTreeSet<u32> {
        self.parts[part].disk.groups().into_iter().flat_map(|group| self.pages_of(part, group)).collect()
    }

    /// The pages with data in the blade's copy of one extent, if that is whole.
    pub fn pages_of(&self, part: PartIndex, group: fatewire_wire::GroupId) -> BTreeSet<u32> {
        let copy = self.parts[part].disk.copy(group).filter(|copy| copy.position.term != 0);
        copy.into_iter().flat_map(|copy| copy.pages.into_keys()).collect()
    }

    /// Delays this share of all frames, and of the messages between lanes, by up to `stall`.
    pub fn stall_at_random(&mut self, stall_chance: f64, stall: Nanos) {
        self.world.set_latency(crate::world::Latency { stall_chance, stall, ..crate::world::Latency::CALM });
    }

    /// Begins a fault.
    pub fn inject(&mut self, fault: &Fault) {
        tracing::info!(
            "FAULT {fault:?} {:?}",
            fault.parts().iter().map(|it| &self.parts[*it].name).collect::<Vec<_>>()
        );
        self.account(fault, true);
        self.fault_sites.push((fault.clone(), self.parts.iter().map(|part| part.site).collect()));
        for (from, to) in fault.cuts() {
            self.world.cut(self.parts[from].site, self.parts[to].site);
        }
        match *fault {
            Fault::Crash(part) => self.kill(part),
            Fault::PowerLoss(ref parts) => {
                for part in parts {
                    self.cut_power(*part);
                }
            }
            Fault::Reboot(ref parts) => {
                for part in parts {
                    self.kill(*part);
                    self.cut_power(*part);
                }
            }
            Fault::DisksLost(ref parts) => {
                for part in parts {
                    self.cut_power(*part);
                    if self.parts[*part].kind == PartKind::Storage {
                        self.observer.disk_damaged = true;
                        self.parts[*part].disk.wipe();
                    }
                }
            }
            Fault::Wipe(part) | Fault::OldDisk(part) => {
                self.kill(part);
                self.observer.disk_damaged = true;
                match self.parts[part].backup.clone().filter(|_| matches!(fault, Fault::OldDisk(_))) {
                    Some(backup) => self.parts[part].disk.restore(backup),
                    None => self.parts[part].disk.wipe(),
                }
            }
            Fault::SwapDisks(a, b) => {
                self.kill(a);
                self.kill(b);
                self.observer.disk_damaged = true;
                self.parts[a].disk.swap(&self.parts[b].disk);
            }
            Fault::DiskFails(part) => self.parts[part].disk.set_failing(true),
            Fault::Rot(part) => {
                self.observer.disk_damaged = true;
                self.observer.rotted = true;
                self.parts[part].disk.rot(&mut self.random);
            }
            Fault::RotPage(part, page) => self.parts[part].disk.rot_page(page),
            Fault::LoseLeaf(part, page) => self.parts[part].disk.lose_leaf(page),
            Fault::ReadsFail(part) => self.parts[part].disk.set_unreadable(true),
            Fault::Short(part, allowance) => self.parts[part].disk.set_allowance(Some(allowance)),
            Fault::Starve(part) => self.world.starve(self.parts[part].process),
            Fault::Pause(part) => self.world.pause(self.parts[part].process, self.random.random()),
            Fault::PauseHost(part) => {
                for process in self.world.processes_at(self.parts[part].site) {
                    self.world.pause(process, true);
                }
            }
            Fault::PauseTask(task) => self.world.pause(self.tasks[task].process, self.random.random()),
            Fault::Reset(a, b) => self.world.reset_links(self.parts[a].site, self.parts[b].site, |_, _| true, 0.6),
            Fault::ResetAll(a, b) => self.world.reset_links(self.parts[a].site, self.parts[b].site, |_, _| true, 1.0),
            Fault::ResetDialled(a, b) => {
                self.world.reset_links(self.parts[a].site, self.parts[b].site, |_, by_a| by_a, 1.0)
            }
            Fault::ResetPageLinks(a, b) => {
                self.world.reset_links(self.parts[a].site, self.parts[b].site, |lane, _| lane != Lane::Control, 1.0);
            }
            Fault::Election => self.consensus.depose(),
            Fault::Drain(part) => _ = self.consensus.order(Command::Drain(self.parts[part].name.clone())),
            Fault::DeclareDead(part) => self.declare_dead(part),
            Fault::Replace(index) => {
                let (spare, part) = (self.world.add_site(), &mut self.parts[index]);
                part.replaced = Some(std::mem::replace(&mut part.site, spare));
                part.moves += 1;
                self.launch(index);
            }
            Fault::Slow(ref from, ref to, delay) | Fault::SlowPageLinks(ref from, ref to, delay) => {
                let pages_only = matches!(fault, Fault::SlowPageLinks(..));
                for (from, to) in pairs(from, to) {
                    self.world.slow_down(self.parts[from].site, self.parts[to].site, delay, pages_only);
                }
            }
            Fault::CutPageLinks(ref from, ref to) => self.set_links(from, to, World::cut_page_links, true),
            Fault::SmallMtu(ref from, ref to) => self.set_links(from, to, World::shrink_mtu, true),
            Fault::Reject(ref from, ref to) => self.set_links(from, to, World::reject, true),
            Fault::SwallowPageLinks(ref from, ref to) => {
                self.set_links(from, to, |world, from, to, _| world.swallow_page_links(from, to), true);
            }
            Fault::SwallowSome(ref from, ref to) => {
                self.set_links(from, to, |world, from, to, _| world.swallow_some_links(from, to), true);
            }
            Fault::DropDials(ref from, ref to) => self.set_links(from, to, World::drop_dials, true),
            Fault::Lossy(ref from, ref to, percent) => self.set_links(from, to, World::lose_packets, percent),
            Fault::Cut(..) | Fault::Split(..) => {}
        }
    }

    /// Ends a fault.
    pub fn lift(&mut self, fault: &Fault) {
        tracing::info!("LIFT {fault:?}");
        self.account(fault, false);
        let injected = self.fault_sites.iter().position(|(it, _)| it == fault).expect("the fault was injected");
        let (_, sites) = self.fault_sites.remove(injected);
        for (from, to) in fault.cuts() {
            self.world.mend(sites[from], sites[to]);
        }
        match *fault {
            Fault::Crash(part) | Fault::Wipe(part) | Fault::OldDisk(part) => self.revive(part),
            Fault::PowerLoss(ref parts) | Fault::Reboot(ref parts) | Fault::DisksLost(ref parts) => {
                for part in parts {
                    self.revive(*part);
                }
            }
            Fault::SwapDisks(a, b) => {
                self.revive(a);
                self.revive(b);
            }
            Fault::DiskFails(part) => {
                self.parts[part].disk.set_failing(false);
                self.revive(part);
            }
            Fault::ReadsFail(part) => self.parts[part].disk.set_unreadable(false),
            Fault::Short(part, _) => self.parts[part].disk.set_allowance(None),
            Fault::Pause(part) | Fault::Starve(part) => self.world.resume(self.parts[part].process),
            Fault::PauseHost(part) => {
                for process in self.world.processes_at(self.parts[part].site) {
                    self.world.resume(process);
                }
            }
            Fault::CutPageLinks(ref from, ref to) => self.set_links(from, to, World::cut_page_links, false),
            Fault::SmallMtu(ref from, ref to) => self.set_links(from, to, World::shrink_mtu, false),
            Fault::Reject(ref from, ref to) => self.set_links(from, to, World::reject, false),
            Fault::DropDials(ref from, ref to) => self.set_links(from, to, World::drop_dials, false),
            Fault::Lossy(ref from, ref to, _) => self.set_links(from, to, World::lose_packets, 0),
            Fault::PauseTask(task) => self.world.resume(self.tasks[task].process),
            Fault::Replace(part) => {
                let site = self.parts[part].replaced.take().expect("a part is replaced once at a time");
                self.world.cut_power(site);
                self.revive(part);
            }
            Fault::Drain(part) => _ = self.consensus.order(Command::Undrain(self.parts[part].name.clone())),
            Fault::Slow(ref from, ref to, delay) | Fault::SlowPageLinks(ref from, ref to, delay) => {
                for (from, to) in pairs(from, to) {
                    self.world.speed_up(sites[from], sites[to], delay, matches!(fault, Fault::SlowPageLinks(..)));
                }
            }
            _ => {}
        }
    }

    fn set_links<T: Copy>(
        &mut self,
        from: &[PartIndex],
        to: &[PartIndex],
        set: fn(&mut World, SiteId, SiteId, T),
        on: T,
    ) {
        for (from, to) in pairs(from, to) {
            set(&mut self.world, self.parts[from].site, self.parts[to].site, on);
        }
    }

    /// Submits the operator's command that declares the part's present incarnation dead.
    pub(crate) fn declare_dead(&mut self, part: PartIndex) {
        let part = self.parts[part].name.clone();
        let epoch = self.view().part_named(&part).map(|(_, row)| row.epoch).unwrap_or_default();
        self.consensus.order(Command::DeclareDead { part, epoch });
    }

    /// Starts a part, unless it is running.
    pub(crate) fn revive(&mut self, part: PartIndex) {
        if !self.world.is_alive(self.parts[part].process) {
            self.launch(part);
        }
    }

    fn kill(&mut self, part: PartIndex) {
        self.world.kill(self.parts[part].process);
        self.orphan_clients(self.parts[part].process);
    }

    fn cut_power(&mut self, part: PartIndex) {
        let site = self.parts[part].site;
        let processes = self.world.processes_at(site);
        for (task, _) in self.tasks.iter().enumerate().filter(|(_, task)| processes.contains(&task.process)) {
            self.history.borrow_mut().record.tasks[task].crashed = self.now();
        }
        self.world.cut_power(site);
        self.parts[part].disk.lose_power(&mut self.random);
    }

    /// Records that `fault` begins or ends, so that the checks accept the deaths and the late notices that it can
    /// explain.
    fn account(&mut self, fault: &Fault, begins: bool) {
        let now = self.now();
        self.consensus.disturb();
        let mut delayed = match *fault {
            Fault::Election => vec![None],
            Fault::PauseTask(task) => vec![Some(self.task(task).processor)],
            _ => Vec::new(),
        };
        for part in fault.parts() {
            let part = &mut self.parts[part];
            part.faults = if begins { part.faults + 1 } else { part.faults - 1 };
            part.had_fault = true;
            match part.kind {
                PartKind::Processor => delayed.push(Some(part.name.clone())),
                PartKind::Controller => delayed.push(None),
                PartKind::Storage => {
                    self.observer.storage_faults = (self.observer.storage_faults.0 + usize::from(begins), now);
                    self.observer.storage_crashed |= matches!(
                        fault,
                        Fault::Crash(_)
                            | Fault::PowerLoss(_)
                            | Fault::Reboot(_)
                            | Fault::DisksLost(_)
                            | Fault::Wipe(_)
                            | Fault::OldDisk(_)
                            | Fault::SwapDisks(..)
                            | Fault::DiskFails(_)
                    );
                }
                PartKind::Memory | PartKind::Switch => {}
            }
        }
        let outages = &mut self.history.borrow_mut().record.outages;
        for processor in delayed {
            if begins {
                outages.push(Outage { processor, during: Span::open(now) });
            } else if let Some(open) = outages.iter_mut().find(|it| it.processor == processor && it.during.end == NEVER)
            {
                open.during.end = now + AFTERMATH * if processor.is_some() { 1 } else { 3 };
            }
        }
    }
}
