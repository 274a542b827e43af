//! Tests the roll call after a cold start, and the seal of a rack whose log went back.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::era::Stamp;
use fatewire_wire::pass::{self, Pass};
use fatewire_wire::view::{RegionState, TaskState};
use fatewire_wire::*;

const PROCEED: Command = Command::Proceed { accepts_loss: None };
const ACCEPT: Command = Command::Proceed { accepts_loss: Some(5) };

fn cold_start(rig: &mut Rig, era: u64) {
    let update = rig.rack.begin_era(era, EraId(era));
    rig.follower.apply(&update);
}

fn answer(rig: &mut Rig, name: &str, stamp: Stamp) {
    let answer = Command::Answer { part: name.into(), kind: rig.joining(name).kind, stamp: Some(stamp) };
    rig.send_as(&Identity::Part(name.into()), answer).unwrap();
}

fn call_roll(rig: &mut Rig, stamp: Stamp) {
    for part in rig.rack.view().era.absent.clone() {
        answer(rig, &rig.rack.view().parts[&part].name.clone(), stamp);
    }
}

fn is_sealed(rig: &Rig) -> bool {
    rig.rack.view().era.seal.is_some()
}

/// A rack in its first era, whose parts have all answered.
fn running() -> Rig {
    let mut rig = Rig::new();
    let stamp = rig.rack.view().stamp();
    cold_start(&mut rig, 1);
    call_roll(&mut rig, stamp);
    rig
}

/// Takes the log back to before `lost`, and returns the stamp of a part that has heard of those commands.
fn forget(rig: &mut Rig, lost: impl IntoIterator<Item = Command>) -> Stamp {
    let mut later = Rig::around(rig.rack.clone());
    lost.into_iter().for_each(|command| _ = later.ok(command));
    cold_start(rig, rig.rack.cold_start().unwrap() + 1);
    later.rack.view().stamp()
}

fn set_user(user: &str) -> Command {
    Command::SetUser { tenant: "ann".into(), user: Some(user.into()) }
}

#[test]
fn a_roll_call_holds_new_work_until_every_blade_has_answered_or_is_given_up() {
    let mut rig = running();
    let stamp = forget(&mut rig, []);
    for name in ["p0", "p1", "m0", "m1", "m2", "d0", "d1"] {
        answer(&mut rig, name, stamp);
    }
    rig.refused(rig.adding(task("t", "mirrored", &[])), "waits for m3, d2; start them");
    rig.ok(Command::DeclareDead { part: "m3".into(), epoch: rig.incarnation("m3").epoch });
    rig.refused(Command::Create(region("r", "mirrored", &[])), "waits for d2; start it");

    // A switch vouches only for the era that it has seen through.
    cold_start(&mut rig, 3);
    rig.ok(Command::Vouch { switch: rig.switch_epoch() });
    rig.refused(rig.adding(task("t", "mirrored", &[])), "waits for d2; start it");
    rig.ok(PROCEED);
    rig.add(task("t", "mirrored", &[]));
    assert!(rig.rack.view().generations.is_empty());
}

#[test]
fn a_stamp_from_many_cold_starts_ago_seals_nothing() {
    let mut rig = running();
    let stamp = rig.rack.view().stamp();
    (2..30).for_each(|era| cold_start(&mut rig, era));
    call_roll(&mut rig, stamp);
    assert!(!rig.rack.view().era.is_held());
}

#[test]
fn every_command_that_changes_no_row_still_shows_its_loss() {
    let change = QuotaChange { tasks: Some(Some(1)), ..QuotaChange::default() };
    for lost in 0..3 {
        let mut rig = running();
        let task = rig.add(NewTask { kind: TaskKind::Run, ..task("t", "mirrored", &[]) }).task;
        let quota = Command::ChangeQuota { tenant: "ann".into(), change };
        let commands = [set_user("nobody"), quota, Command::Resize { task, cap: cap::Cap::Fixed(MIB) }];
        let stamp = forget(&mut rig, commands.into_iter().nth(lost));
        answer(&mut rig, "d0", stamp);
        assert!(is_sealed(&rig), "{lost}");
    }
}

#[test]
fn a_seal_ends_tasks_regions_users_and_every_key_of_the_lost_history() {
    let mut rig = running();
    rig.create(region("r", "mirrored", &[]));
    rig.add(task("t", "mirrored", &[]));
    rig.ok(set_user("root"));
    let stamp = forget(&mut rig, [Command::Revoke { tenant: "ann".into(), generation: 1 << 50 }]);
    call_roll(&mut rig, stamp);
    let admits = |rig: &Rig, generation| {
        pass::admit(&Identity::Holder("ann".into(), Pass::Issued(generation).into()), [rig.rack.view()].into_iter())
            .is_ok()
    };
    let view = rig.rack.view();
    assert!(view.tasks.values().all(|row| matches!(row.state, TaskState::Condemned(_))));
    assert!(view.regions.values().all(|row| matches!(row.state, RegionState::Tainted(_))));
    assert!(rig.rack.tenants(&Identity::Operator).iter().all(|it| it.user.is_none()) && !admits(&rig, 0));

    cold_start(&mut rig, 9);
    rig.refused(Command::Untaint(named("r")), "is sealed");
    rig.refused(PROCEED, "--accept-loss");
    rig.ok(ACCEPT);
    rig.ok(Command::Untaint(named("r")));
    let present = rig.rack.view().generation("ann");
    assert!(present > 1 << 50 && admits(&rig, present));
    assert!([0, 1 << 50, present + 1].into_iter().all(|generation| !admits(&rig, generation)));
}

#[test]
fn a_late_witness_seals_the_rack_again_only_for_a_later_loss() {
    let mut rig = running();
    let first = forget(&mut rig, [set_user("nobody")]);
    answer(&mut rig, "d0", first);
    rig.ok(ACCEPT);
    answer(&mut rig, "d1", first);
    assert!(!is_sealed(&rig));
    let second = forget(&mut rig, [set_user("nobody")]);
    rig.ok(PROCEED);
    answer(&mut rig, "d1", second);
    assert!(is_sealed(&rig));
}

#[test]
fn a_loss_that_was_accepted_in_another_rack_excuses_none_in_this_one() {
    let mut rig = running();
    let stamp = forget(&mut rig, [set_user("nobody")]);
    rig.ok(Command::Revoke { tenant: pass::EVERY_TENANT.into(), generation: 1 << 50 });
    answer(&mut rig, "d0", stamp);
    assert!(is_sealed(&rig));
}

#[test]
fn a_disk_of_another_log_seals_only_its_own_rack_or_one_that_has_nothing() {
    for (is_in_use, home) in [(false, None), (true, None), (true, Some(5))] {
        let mut rig = running();
        if is_in_use {
            rig.create(region("r", "mirrored", &[]));
        }
        let stamp = Some(Stamp { origin: 77, home, ..rig.rack.view().stamp() });
        rig.ok(Command::Join(Join { stamp, ..rig.joining("d9") }));
        assert_eq!(is_sealed(&rig), !is_in_use || home.is_some());
    }
}

#[test]
fn a_volume_grows_after_a_loss_only_once_the_forgotten_extents_are_given_up() {
    let mut rig = running();
    rig.create(NewRegion { durable: true, ..region("v", "mirrored", &[]) });
    let grow = Command::GrowVolume { name: named("v"), bytes: 2 * MIB };
    let stamp = forget(&mut rig, [grow.clone()]);
    call_roll(&mut rig, stamp);
    rig.ok(ACCEPT);
    rig.refused(grow.clone(), "prune --erase");
    rig.ok(Command::Prune(Vec::new()));
    rig.ok(grow);
}

#[test]
fn a_choice_among_several_extents_needs_mix_after_a_loss() {
    for is_lost in [false, true] {
        let mut rig = running();
        rig.create(NewRegion { durable: true, bytes: 1 << 36, ..region("v", "mirrored", &["d0", "d1"]) });
        let stamp = forget(&mut rig, is_lost.then(|| set_user("nobody")));
        call_roll(&mut rig, stamp);
        rig.ok(ACCEPT);
        let choose = |may_mix| Command::Choose { name: named("v"), blade: "d0".into(), may_mix };
        if is_lost {
            rig.refused(choose(false), "one moment");
        }
        rig.ok(choose(is_lost));
    }
}

#[test]
fn a_blade_that_has_lost_its_stamp_holds_the_rack_until_the_operator_says_whether_the_log_went_back() {
    for (decision, is_revoked) in [(PROCEED, false), (ACCEPT, true)] {
        let mut rig = running();
        let stamp = forget(&mut rig, []);
        answer(&mut rig, "d0", Stamp::LOST);
        call_roll(&mut rig, stamp);
        rig.refused(rig.adding(task("t", "mirrored", &[])), "`seal` of d0");
        rig.ok(decision);
        answer(&mut rig, "d0", Stamp::LOST);
        rig.add(task("t", "mirrored", &[]));
        assert_eq!(rig.rack.view().generation("ann") > 0, is_revoked);
    }
}
