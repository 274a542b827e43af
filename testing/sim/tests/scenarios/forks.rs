//! Forks of a volume of several extents, of which only some differ. Each side must stay a whole volume.

use crate::lineage::flush_page;
use fatewire_check::oracle::Class;
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape};
use fatewire_wire::command::{Command, Destination, NewRegion, Outcome};
use fatewire_wire::view::{GroupRow, PartKind};
use rand::prelude::*;
use std::collections::BTreeSet;

const EXTENTS: u32 = 3;
const EXTENT_PAGES: u32 = 256;

struct Volume {
    rig: Rig,
    index: usize,
    random: StdRng,
    writes: u32,
}

impl Volume {
    /// With no blade in `on`, each extent gets blades of its own.
    fn new(seed: u64, class: Class, storage: usize, on: &[&str]) -> Self {
        let mut rig = Rig::new(Shape { storage, pipelines: EXTENTS.try_into().unwrap(), ..Shape::default() }, seed);
        let place = |it: &mut NewRegion| {
            (it.durable, it.spread, it.on) = (true, true, on.iter().map(|it| it.to_string()).collect())
        };
        let index = rig.create(class, (0..u64::from(EXTENTS * EXTENT_PAGES)).collect(), place).unwrap();
        let mut volume = Self { rig, index, random: StdRng::seed_from_u64(seed), writes: 0 };
        assert_eq!(volume.rows().count(), EXTENTS as usize);
        (0..EXTENTS).for_each(|extent| volume.write(extent));
        volume
    }

    fn rows(&self) -> impl Iterator<Item = &GroupRow> {
        self.rig.view().groups.values()
    }

    fn members(&self, row: &GroupRow) -> Vec<PartIndex> {
        row.members.iter().map(|it| self.rig.part(&self.rig.view().parts[&it.part].name)).collect()
    }

    fn blades(&self) -> Vec<PartIndex> {
        Vec::from_iter(self.rows().flat_map(|row| self.members(row)).collect::<BTreeSet<_>>())
    }

    /// Flushes a page that has never been written.
    fn write(&mut self, extent: u32) {
        self.writes += 1;
        assert!(flush_page(&mut self.rig, self.index, extent * EXTENT_PAGES + self.writes));
    }

    fn write_somewhere(&mut self) {
        let extent = self.random.random_range(0..EXTENTS);
        self.write(extent);
    }

    /// The pages that each extent serves.
    fn served(&self) -> Vec<BTreeSet<u32>> {
        assert!(self.rows().all(|row| row.fork.is_none() && self.rig.view().has_witness(row)));
        let pages = |(id, row)| {
            let copies: BTreeSet<_> = self.members(row).into_iter().map(|it| self.rig.pages_of(it, id)).collect();
            assert_eq!(copies.len(), 1, "the members differ");
            copies.into_iter().next().unwrap()
        };
        self.rig.view().groups.iter().map(|(id, row)| pages((*id, row))).collect()
    }

    fn pass(&mut self, fault: &Fault, seconds: u64) {
        self.rig.inject(fault);
        self.rig.run_for(seconds * SECOND);
        self.rig.lift(fault);
    }

    fn choose(&mut self, blade: PartIndex, may_mix: bool) -> Outcome {
        let mut names = self.rig.view().parts.values().map(|row| row.name.clone());
        let blade = names.find(|name| self.rig.part(name) == blade).unwrap();
        let name = self.rig.region_name(self.index);
        let mut choose =
            |may_mix| self.rig.command(Command::Choose { name: name.clone(), blade: blade.clone(), may_mix });
        // After a loss the rack asks for the option, once nothing else is in the way.
        let outcome =
            choose(may_mix).or_else(|why| if why.to_string().contains("one moment") { choose(true) } else { Err(why) });
        if self.random.random_ratio(1, 3) {
            self.rig.run_for(self.random.random_range(0..5 * MILLISECOND));
            self.pass(&Fault::Crash(self.rig.active_switch()), 0);
        }
        self.rig.require("the choice", |rig| rig.view().groups.values().all(|row| row.chosen.is_none()));
        self.rig.run_for(5 * SECOND);
        outcome
    }

    /// Settles a fork for the side on these blades.
    fn settle(&mut self, blades: &[PartIndex]) {
        assert!(self.rows().all(|row| row.fork.is_some()), "some extent has not stopped");
        for (nth, blade) in blades.iter().enumerate() {
            if self.rows().any(|row| row.fork.is_some()) {
                self.choose(*blade, nth > 0).unwrap();
            }
        }
    }

    /// Goes back and forth between the side that serves and `other`, and writes to each.
    fn alternate(&mut self, mut other: (Vec<PartIndex>, Vec<BTreeSet<u32>>)) {
        for _ in 0..3 {
            self.write_somewhere();
            if self.random.random() {
                self.pass(&Fault::PowerLoss(self.rig.parts(PartKind::Storage)), 0);
                self.rig.recover_controller(self.rig.controller_state());
                self.rig.run_for(8 * SECOND);
            }
            let (blades, pages) = std::mem::replace(&mut other, (self.blades(), self.served()));
            let blade = *blades.choose(&mut self.random).unwrap();
            self.choose(blade, false).unwrap();
            assert_eq!(self.served(), pages);
        }
    }
}

/// The volume moves and is written, and then the log and its old blades go back. The new ones may return much later.
fn fork_by_a_move(seed: u64) {
    println!("seed {seed}");
    let mut it = match seed % 3 {
        0 => Volume::new(seed, Class::UNMIRRORED, 2, &["disk0"]),
        1 => Volume::new(seed, Class::MIRRORED, 4, &["disk0", "disk1"]),
        _ => Volume::new(seed, Class::UNMIRRORED, 6, &[]),
    };
    let (old, log, mut old_pages) = (it.blades(), it.rig.controller_state(), it.served());
    for blade in &old {
        it.rig.back_up(*blade);
    }
    old.iter().for_each(|blade| it.rig.inject(&Fault::Drain(*blade)));
    it.rig.run_for(8 * SECOND);
    old.iter().for_each(|blade| it.rig.lift(&Fault::Drain(*blade)));
    it.write_somewhere();
    let (mut new, new_pages) = (it.blades(), it.served());
    new.shuffle(&mut it.random);

    let is_late = seed % 2 == 1;
    new.iter().filter(|_| is_late).for_each(|blade| it.rig.inject(&Fault::Crash(*blade)));
    old.iter().for_each(|blade| it.rig.inject(&Fault::OldDisk(*blade)));
    it.rig.recover_controller(log);
    old.iter().for_each(|blade| it.rig.lift(&Fault::OldDisk(*blade)));
    it.rig.run_for(8 * SECOND);
    if is_late {
        it.write_somewhere();
        old_pages = it.served();
        for blade in &new {
            it.rig.lift(&Fault::Crash(*blade));
            it.rig.run_for(8 * SECOND);
        }
    }
    let mut sides = [(old, old_pages), (new, new_pages)];
    if is_late {
        sides.shuffle(&mut it.random);
    }
    let [first, second] = sides;
    it.settle(&first.0);
    assert_eq!(it.served(), first.1);
    it.alternate(second);
}

#[test]
fn each_side_of_a_fork_stays_a_whole_volume() {
    let _printing = std::env::var("FATEWIRE_TRACE").ok().map(|it| fatewire_sim::trace::print(it.parse().unwrap()));
    (0..std::env::var("SEEDS").map_or(18, |it| it.parse().unwrap())).for_each(fork_by_a_move);
}

#[test]
fn a_mirror_that_returns_with_writes_in_one_extent_is_not_rebuilt_in_the_others() {
    for seed in 0..6 {
        let mut it = Volume::new(seed, Class::MIRRORED, 2, &[]);
        let (stays, leaves, log) = (it.rig.part("disk0"), it.rig.part("disk1"), it.rig.controller_state());
        it.rig.back_up(stays);
        it.write_somewhere();
        let later = it.served();
        it.rig.inject(&Fault::Crash(leaves));
        it.rig.inject(&Fault::OldDisk(stays));
        it.rig.recover_controller(log);
        it.rig.lift(&Fault::OldDisk(stays));
        it.rig.run_for(8 * SECOND);
        it.choose(stays, false).unwrap();
        it.write_somewhere();
        it.rig.lift(&Fault::Crash(leaves));
        it.rig.run_for(8 * SECOND);
        it.settle(&[stays]);
        it.alternate((vec![leaves], later));
    }
}

#[test]
fn a_side_that_lacks_some_extents_serves_only_if_the_operator_accepts_a_mixture() {
    let mut it = Volume::new(0, Class::UNMIRRORED, 2, &["disk0"]);
    let (old, new, log) = (it.rig.part("disk0"), it.rig.part("disk1"), it.rig.controller_state());
    it.rig.back_up(old);
    let group = *it.rig.view().groups.keys().next().unwrap();
    it.rig
        .command(Command::Move { group, to: Destination::Blade { from: "disk0".into(), to: "disk1".into() } })
        .unwrap();
    it.rig.run_for(5 * SECOND);
    it.write(0);
    let later = it.served();
    it.rig.inject(&Fault::OldDisk(old));
    it.rig.recover_controller(log);
    it.rig.lift(&Fault::OldDisk(old));
    it.rig.run_for(8 * SECOND);

    it.choose(new, false).unwrap();
    assert_eq!(it.rows().map(|row| row.fork.is_some()).collect::<Vec<_>>(), [false, true, true]);
    it.choose(old, true).unwrap();
    assert_eq!(it.served(), later);
}

#[test]
fn an_extent_that_cannot_vet_a_blade_holds_up_no_rebuild_elsewhere() {
    let mut it = Volume::new(0, Class::MIRRORED, 4, &["disk0", "disk1"]);
    let [stale, only] = ["disk1", "disk2"].map(|name| it.rig.part(name));
    let group = *it.rig.view().groups.keys().next().unwrap();
    it.rig
        .command(Command::Move { group, to: Destination::Blade { from: "disk0".into(), to: "disk2".into() } })
        .unwrap();
    it.rig.run_for(5 * SECOND);
    it.rig.inject(&Fault::Crash(stale));
    (0..EXTENTS).for_each(|extent| it.write(extent));
    it.rig.inject(&Fault::Crash(only));
    it.rig.lift(&Fault::Crash(stale));
    it.rig.run_for(15 * SECOND);
    assert!(it.rows().skip(1).all(|row| row.members.len() == 2 && !it.members(row).contains(&stale)));
}
