//! Which copy is current, after the log and any of the disks have gone back.

use crate::folders::{close_tasks, waiting_reader, write_and_flush};
use crate::scene::{PAGES, Scene, play_on, play_unjudged_on};
use crate::volumes::{leave_a_dead_task_s_write_on_b, leave_a_longer_history_on_b, play};
use fatewire_check::oracle::Class;
use fatewire_control_state::Rack;
use fatewire_sim::Verb::{Flush, Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec};
use fatewire_wire::command::{Command, NewRegion};
use fatewire_wire::view::{GroupRow, PartKind, RegionState};
use rand::prelude::*;
use std::collections::BTreeSet;

/// The page that [`write_and_flush`] writes.
const LATER: u32 = 5;

fn row(rig: &Rig) -> &GroupRow {
    rig.view().groups.values().find(|row| row.floor.is_some()).unwrap()
}

fn has_forked(rig: &Rig) -> bool {
    row(rig).fork.is_some()
}

fn is_served(rig: &Rig) -> bool {
    !has_forked(rig) && rig.view().has_witness(row(rig))
}

/// Copies the log, and the disks of A and B.
fn back_up(it: &mut Scene) -> Rack {
    it.rig.back_up(it.a);
    it.rig.back_up(it.b);
    it.rig.controller_state()
}

/// Puts back the log and these disks, whose blades then start.
fn restore(it: &mut Scene, log: Rack, disks: &[PartIndex]) {
    let faults: Vec<_> = disks.iter().map(|disk| it.fault(Fault::OldDisk(*disk))).collect();
    it.rig.recover_controller(log);
    faults.iter().for_each(|fault| it.lift(fault));
    it.rig.run_for(8 * SECOND);
}

/// Has a new task make these requests and end.
fn visit(it: &mut Scene, verbs: &[fatewire_sim::Verb], page: u32) {
    let task = it.rig.start_task(TaskSpec::on(it.p1, &[it.region]));
    for verb in verbs {
        it.complete(task, *verb, page.into());
    }
    assert!(it.rig.task_was_served(task));
    it.rig.close_task(task);
    it.rig.run_for(SECOND);
}

/// Moves A's copy to C, and then writes.
fn move_and_write(it: &mut Scene) {
    let drain = it.fault(Fault::Drain(it.a));
    it.rig.run_for(5 * SECOND);
    it.lift(&drain);
    visit(it, &[Write, Flush], LATER);
    assert!(!it.rig.has_a_copy(it.a) && it.rig.pages_on(it.c).contains(&LATER));
}

/// Leaves the disk that B has now on C, which stays down.
fn park_b_s_disk(it: &mut Scene) -> Fault {
    let swap = it.fault(Fault::SwapDisks(it.b, it.c));
    it.lift(&swap);
    it.fault(Fault::Crash(it.c))
}

fn delete_what_is_aside(rig: &mut Rig, volume: usize) {
    for aside in row(rig).aside.clone() {
        let blade = rig.view().parts[&aside.blade].name.clone();
        // The switch may have freed it already, if it was a stub.
        drop(rig.command(Command::DeleteCopy { name: rig.region_name(volume), blade }));
    }
}

/// Checks that the volume has stopped with C's later write unharmed, and goes on with that.
fn keep_the_later_copy(it: &mut Scene) {
    it.rig.run_for(8 * SECOND);
    assert!(has_forked(&it.rig) && it.rig.pages_on(it.c).contains(&LATER));
    it.choose(it.c);
    visit(it, &[Read], LATER);
    delete_what_is_aside(&mut it.rig, it.region);
}

#[test]
fn a_member_that_was_cut_off_is_no_witness_once_the_log_has_gone_back() {
    play(|it| {
        close_tasks(it);
        let log = it.rig.controller_state();
        it.fault(Fault::Crash(it.c));
        let cut = it.fault(Fault::Split(vec![it.a], [it.controllers(), vec![it.s0, it.s1]].concat()));
        it.await_death(it.a);
        visit(it, &[Write, Flush], LATER);
        let away = it.fault(Fault::Crash(it.b));
        it.rig.recover_controller(log);
        for replica in it.controllers() {
            it.fault(Fault::ResetAll(replica, it.a));
        }
        it.lift(&cut);
        it.rig.run_for(5 * SECOND);
        let reader = waiting_reader(it, LATER.into());
        it.lift(&away);
        it.answered(reader);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn the_members_of_a_term_that_the_log_has_forgotten_are_awaited() {
    play(|it| {
        close_tasks(it);
        let log = it.rig.controller_state();
        let mut gone = vec![it.fault(Fault::Crash(it.b))];
        it.rig.run_for(10 * SECOND);
        gone.push(it.fault(Fault::Crash(it.a)));
        visit(it, &[Write, Flush], LATER);
        let away = it.fault(Fault::Crash(it.c));
        restore(it, log, &[]);
        gone.iter().for_each(|fault| it.lift(fault));
        let reader = waiting_reader(it, LATER.into());
        it.lift(&away);
        it.answered(reader);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn a_freed_copy_s_stub_keeps_an_old_disk_from_passing_for_current() {
    play(|it| {
        close_tasks(it);
        let log = back_up(it);
        visit(it, &[Write, Flush], 6);
        move_and_write(it);
        it.rig.back_up(it.c);
        let wipe = it.fault(Fault::Wipe(it.c));
        it.lift(&wipe);
        restore(it, log, &[it.b]);
        assert!(has_forked(&it.rig));
        let old = it.fault(Fault::OldDisk(it.c));
        it.lift(&old);
        keep_the_later_copy(it);
    });
}

#[test]
fn a_write_that_a_reader_saw_missing_stays_missing_when_the_log_goes_back() {
    play(|it| {
        let log = it.rig.controller_state();
        it.fault(Fault::Crash(it.c));
        leave_a_longer_history_on_b(it, 3);
        it.rig.crash_task(it.t0);
        it.rig.run_for(SECOND);
        it.complete(it.t1, Read, 0);
        it.rig.close_task(it.t1);
        it.rig.run_for(SECOND);
        it.fault(Fault::Crash(it.a));
        it.rig.recover_controller(log);
        it.heal();
        it.rig.run_for(8 * SECOND);
        visit(it, &[Read], 0);
    });
}

#[test]
fn a_later_copy_that_answers_stops_the_volume_and_neither_its_death_nor_a_drain_chooses() {
    play(|it| {
        close_tasks(it);
        let log = back_up(it);
        move_and_write(it);
        restore(it, log, &[it.a, it.b]);
        assert!(has_forked(&it.rig) && row(&it.rig).inherited, "the backup has served");
        for fault in [Fault::Drain(it.c), Fault::Drain(it.a), Fault::Crash(it.c)] {
            it.fault(fault.clone());
            it.fail_over();
            it.rig.run_for(8 * SECOND);
            assert!(has_forked(&it.rig) && row(&it.rig).inherited, "after {fault:?}");
            it.lift(&fault);
        }
        keep_the_later_copy(it);
    });
}

#[test]
fn a_later_copy_that_was_away_is_kept_and_so_are_the_writes_to_the_backup() {
    for is_drained in [false, true] {
        play(|it| {
            close_tasks(it);
            let log = back_up(it);
            move_and_write(it);
            let away = it.fault(Fault::Crash(it.c));
            restore(it, log, &[it.a, it.b]);
            visit(it, &[Write], 7);
            if is_drained {
                it.fault(Fault::Drain(it.c));
            }
            it.lift(&away);
            it.rig.run_for(8 * SECOND);
            assert!(has_forked(&it.rig));
            it.choose(it.c);
            assert!([it.a, it.b].iter().all(|blade| it.rig.pages_on(*blade).contains(&7)));
            visit(it, &[Read], LATER);
            delete_what_is_aside(&mut it.rig, it.region);
        });
    }
}

#[test]
fn a_later_disk_of_the_backup_s_own_term_or_of_the_next_is_no_ancestor() {
    for restarts in [false, true] {
        play(|it| {
            close_tasks(it);
            let log = back_up(it);
            if restarts {
                let crashes = [it.a, it.b].map(|blade| it.fault(Fault::Crash(blade)));
                it.fail_over();
                crashes.iter().for_each(|fault| it.lift(fault));
                it.rig.run_for(3 * SECOND);
            }
            visit(it, &[Write, Flush], LATER);
            let away = park_b_s_disk(it);
            restore(it, log, &[it.a, it.b]);
            visit(it, &[Write, Write], 7);
            it.lift(&away);
            keep_the_later_copy(it);
        });
    }
}

#[test]
fn a_restored_record_of_a_copy_that_lost_neither_hides_nor_erases_the_later_one_on_its_blade() {
    for is_deleted in [false, true] {
        play(|it| {
            close_tasks(it);
            let log = back_up(it);
            let drain = it.fault(Fault::Drain(it.a));
            it.rig.run_for(5 * SECOND);
            it.lift(&drain);
            visit(it, &[Write], 7);
            restore(it, log, &[it.a, it.b]);
            it.choose(it.a);
            let away = it.fault(Fault::Crash(it.c));
            let kept = back_up(it);
            delete_what_is_aside(&mut it.rig, it.region);
            let log = if is_deleted { it.rig.controller_state() } else { kept };
            it.lift(&away);
            it.rig.run_for(5 * SECOND);
            move_and_write(it);
            restore(it, log, &[it.a, it.b]);
            keep_the_later_copy(it);
        });
    }
}

#[test]
fn a_blade_that_stays_down_is_given_up_only_by_a_choice() {
    play(|it| {
        write_and_flush(it);
        close_tasks(it);
        let crashes = [it.a, it.b].map(|blade| it.fault(Fault::Crash(blade)));
        it.fail_over();
        it.lift(&crashes[0]);
        it.fault(Fault::Drain(it.b));
        let reader = waiting_reader(it, LATER.into());
        it.choose(it.c);
        assert!(!it.rig.task_idle(reader), "a blade without a copy was chosen");
        it.choose(it.a);
        it.answered(reader);
        assert!(it.rig.task_was_served(reader));
    });
}

#[test]
fn a_mirror_that_left_with_a_write_in_flight_supplies_the_lost_pages_that_neither_side_has_changed() {
    play(|it| {
        for page in [1, 2] {
            it.complete(it.t1, Write, page);
        }
        let away = leave_a_dead_task_s_write_on_b(it);
        visit(it, &[Write, Flush], 2);
        for page in 0..3 {
            it.rig.inject(&Fault::LoseLeaf(it.a, page));
        }
        it.fail_over();
        it.lift(&away);
        it.rig.run_for(5 * SECOND);
        for page in 0..3 {
            let reader = it.run_extra_task(TaskSpec::on(it.p1, &[it.region]), Read, page);
            assert_eq!(it.rig.task_was_served(reader), page == 1, "page {page}");
        }
        for page in [0, 2] {
            it.complete(it.t1, Write, page);
        }
    });
}

#[test]
fn a_region_that_has_had_no_record_does_not_wait_for_a_blade_that_has_restarted() {
    play_on(Class::MIRRORED, false, |it| {
        close_tasks(it);
        let on = |spec: &mut NewRegion| spec.on = vec!["mem0".into(), "mem1".into()];
        let (first, second) = (it.rig.part("mem0"), it.rig.part("mem1"));
        let slow = it.delay(it.s0, second);
        it.region = it.rig.create(Class::MIRRORED, (0..PAGES).collect(), on).unwrap();
        it.lift(&slow);
        it.until("Stamp");
        let slow = it.delay(second, it.s0);
        it.rig.run_for(MILLISECOND);
        let log = it.rig.controller_state();
        let crashes = [it.s0, it.s1, first].map(|part| it.fault(Fault::Crash(part)));
        it.rig.recover_controller(log);
        crashes.iter().chain([&slow]).for_each(|fault| it.lift(fault));
        it.rig.run_for(8 * SECOND);
        assert!(it.rig.view().groups.values().all(|row| !row.inherited));
    });
}

/// A rack with one volume and three storage blades.
fn rack_with_a_volume(seed: u64, class: Class) -> (Rig, usize) {
    let mut rig = Rig::new(Shape { storage: 3, ..Shape::default() }, seed);
    let volume = rig.create(class, (0..PAGES).collect(), |it: &mut NewRegion| it.durable = true).unwrap();
    (rig, volume)
}

/// Has a new task write and flush a page, and returns whether that was acknowledged.
pub fn flush_page(rig: &mut Rig, volume: usize, page: u32) -> bool {
    let task = rig.start_task(TaskSpec::on(rig.part("proc0"), &[volume]));
    // A flush covers only the writes that were acknowledged before it.
    let is_flushed = [Write, Flush].into_iter().all(|verb| {
        rig.request(task, verb, volume, page.into());
        rig.run_until(3 * SECOND, |rig| rig.task_idle(task))
            && rig.task_was_served(task)
            && !rig.requests_of(task).is_empty()
    });
    rig.crash_task(task);
    is_flushed
}

#[test]
fn a_volume_whose_deletion_the_log_has_forgotten_is_lost_and_does_not_wait() {
    let (mut rig, volume) = rack_with_a_volume(0, Class::MIRRORED);
    assert!(flush_page(&mut rig, volume, 0));
    rig.run_for(SECOND);
    let (log, name) = (rig.controller_state(), rig.region_name(volume));
    rig.command(Command::Delete { name, durable: true }).unwrap();
    rig.run_for(5 * SECOND);
    rig.recover_controller(log);
    let is_lost = |state: &RegionState| matches!(state, RegionState::Lost(cause) if cause.contains("was deleted"));
    rig.require("the loss", |rig| rig.view().regions.values().any(|row| is_lost(&row.state)));
}

/// A volume under random writes, faults, moves, backups, choices, and restores of any of the log and the disks.
struct Ordeal {
    rig: Rig,
    volume: usize,
    random: StdRng,
    disks: Vec<PartIndex>,
    /// The faults that have not been lifted, each with its blade.
    faults: Vec<(PartIndex, Fault)>,
    log: Option<Rack>,
    /// The pages that were flushed, and that no restore has taken from the disks.
    flushed: BTreeSet<u32>,
    has_restored_a_disk: bool,
    has_chosen: bool,
}

impl Ordeal {
    fn new(seed: u64) -> Self {
        let (rig, volume) = rack_with_a_volume(seed, if seed % 3 == 2 { Class::UNMIRRORED } else { Class::MIRRORED });
        let (disks, random) = (rig.parts(PartKind::Storage), StdRng::seed_from_u64(seed));
        let (faults, log, flushed, has_restored_a_disk, has_chosen) = Default::default();
        Self { rig, volume, random, disks, faults, log, flushed, has_restored_a_disk, has_chosen }
    }

    fn on_disks(&self) -> BTreeSet<u32> {
        self.disks.iter().flat_map(|disk| self.rig.pages_on(*disk)).collect()
    }

    fn is_well(&self, disk: PartIndex) -> bool {
        self.faults.iter().all(|(other, _)| *other != disk)
    }

    /// The flushed pages that some member lacks.
    fn unserved(&self) -> BTreeSet<u32> {
        let members = row(&self.rig).members.iter().map(|it| self.rig.part(&self.rig.view().parts[&it.part].name));
        members.flat_map(|member| &self.flushed - &self.rig.pages_on(member)).collect()
    }

    fn restore(&mut self, log: Rack, restores_disks: bool) {
        let mut restored: Vec<_> =
            self.disks.iter().copied().filter(|it| restores_disks && self.is_well(*it)).collect();
        restored.retain(|_| self.random.random());
        restored.iter().for_each(|disk| self.rig.inject(&Fault::OldDisk(*disk)));
        if restored.is_empty() || self.random.random() {
            self.rig.recover_controller(log);
        }
        self.has_restored_a_disk |= !restored.is_empty();
        self.flushed = &self.flushed & &self.on_disks();
        restored.iter().for_each(|disk| self.rig.lift(&Fault::OldDisk(*disk)));
    }

    /// Takes one step. Each step that writes has a page of its own.
    fn step(&mut self, page: u32, restores_disks: bool) {
        let disk = *self.disks.choose(&mut self.random).unwrap();
        match self.random.random_range(0..15) {
            0..3 if flush_page(&mut self.rig, self.volume, page) => {
                self.flushed.insert(page);
                assert!(
                    self.has_restored_a_disk || self.unserved().is_empty(),
                    "it serves without {:?}",
                    self.unserved()
                );
            }
            3..6 if self.is_well(disk) => {
                let others = [self.rig.parts(PartKind::Controller), self.rig.parts(PartKind::Switch)].concat();
                let (power, split) = (Fault::PowerLoss(vec![disk]), Fault::Split(vec![disk], others));
                let all = [Fault::Crash(disk), Fault::Drain(disk), Fault::Pause(disk), power, split];
                let fault = all.choose(&mut self.random).unwrap();
                self.rig.inject(fault);
                self.faults.push((disk, fault.clone()));
            }
            6..9 if !self.faults.is_empty() => {
                let (_, fault) = self.faults.swap_remove(self.random.random_range(0..self.faults.len()));
                self.rig.lift(&fault);
            }
            9 => {
                self.disks.iter().for_each(|disk| self.rig.back_up(*disk));
                self.log = Some(self.rig.controller_state());
            }
            10 | 11 if let Some(log) = self.log.clone() => self.restore(log, restores_disks),
            12 => {
                let crash = Fault::Crash(*self.rig.parts(PartKind::Switch).choose(&mut self.random).unwrap());
                self.rig.inject(&crash);
                self.rig.lift(&crash);
            }
            13 | 14 if has_forked(&self.rig) => {
                let blade = format!("disk{}", self.random.random_range(0..self.disks.len()));
                self.has_chosen |= self
                    .rig
                    .command(Command::Choose { name: self.rig.region_name(self.volume), blade, may_mix: false })
                    .is_ok();
            }
            _ => {}
        }
        self.rig.run_for(*[1, 3, 10, 300, 1500, 7000].choose(&mut self.random).unwrap() * MILLISECOND);
    }
}

/// Only a restore may remove a flushed page from the disks. At the end the volume must serve every one that is left, or
/// else wait for a choice, and only a restored disk is a reason for that.
fn restore_at_random(seed: u64) {
    println!("seed {seed}");
    let mut it = Ordeal::new(seed);
    for page in 0..40 {
        it.step(page, seed % 2 == 1);
        assert_eq!(&it.flushed - &it.on_disks(), BTreeSet::new(), "step {page} erased these");
    }
    it.faults.iter().for_each(|(_, fault)| it.rig.lift(fault));
    it.rig.run_for(20 * SECOND);
    assert_eq!(&it.flushed - &it.on_disks(), BTreeSet::new(), "these were erased at the end");
    assert!(is_served(&it.rig) || it.has_restored_a_disk, "it waits, and only its log went back: {:?}", row(&it.rig));
    assert!(!is_served(&it.rig) || it.has_chosen || it.unserved().is_empty(), "it serves without {:?}", it.unserved());
}

#[test]
fn no_restore_of_logs_and_disks_makes_the_rack_erase_or_ignore_a_flushed_write() {
    let _printing = std::env::var("FATEWIRE_TRACE").ok().map(|it| fatewire_sim::trace::print(it.parse().unwrap()));
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    (number("FIRST_SEED", 0)..).take(number("SEEDS", 60).try_into().unwrap()).for_each(restore_at_random);
}

/// Flushes every page, and has B miss a flush of one. Returns once B has been sent the start of its catch-up.
fn begin_a_catch_up(it: &mut Scene) {
    for page in 0..PAGES {
        it.complete(it.t1, Write, page);
    }
    it.complete(it.t1, Flush, 0);
    it.fault(Fault::Crash(it.c));
    let away = it.fault(Fault::Crash(it.b));
    it.await_death(it.b);
    write_and_flush(it);
    close_tasks(it);
    it.lift(&away);
    it.until("Build");
}

#[test]
fn a_mirror_keeps_its_flushed_writes_if_its_source_is_lost_at_any_step_of_its_catch_up() {
    for (step, loses_power) in
        ["Digest", "Export", "Import", "Stamp"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        play_unjudged_on(Class::MIRRORED, true, |it| {
            begin_a_catch_up(it);
            it.until(step);
            it.fault(Fault::Wipe(it.a));
            if loses_power {
                let cut = it.fault(Fault::PowerLoss(vec![it.b]));
                it.lift(&cut);
            }
            it.heal();
            it.rig.run_for(8 * SECOND);
            it.choose(it.b);
            assert!(is_served(&it.rig), "at {step}");
            for blade in [it.a, it.b, it.c].into_iter().filter(|blade| it.rig.has_a_copy(*blade)) {
                assert_eq!(it.rig.pages_on(blade).len() as u64, PAGES, "at {step}");
            }
            visit(it, &[Read, Write, Flush], LATER);
        });
    }
}

#[test]
fn a_choice_erases_no_copy_that_was_catching_up() {
    play_unjudged_on(Class::MIRRORED, true, |it| {
        write_and_flush(it);
        it.rig.back_up(it.a);
        begin_a_catch_up(it);
        it.until("Import");
        it.fault(Fault::OldDisk(it.a));
        it.heal();
        it.rig.run_for(8 * SECOND);
        it.choose(it.a);
        assert_eq!((it.rig.pages_on(it.a).len(), it.rig.pages_on(it.b).len() as u64), (1, PAGES));
        it.choose(it.b);
        let whole = [it.a, it.b, it.c].into_iter().filter(|blade| it.rig.pages_on(*blade).len() as u64 == PAGES);
        assert_eq!((row(&it.rig).members.len(), whole.count()), (2, 2));
    });
}
