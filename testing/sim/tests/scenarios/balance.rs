//! Scenarios in which two busy regions share a pipeline and its blades, and the balancer separates them.

use fatewire_check::oracle::Class;
use fatewire_sim::{Fault, MILLISECOND, Rig, SECOND, Shape, TaskSpec};
use fatewire_wire::view::GroupRow;

/// Builds a rack with three regions. Regions are assigned to the two pipelines in turn, so the first and the third
/// share one.
fn crowded(seed: u64) -> Rig {
    let mut rig = Rig::new(Shape { memory: 4, eager_balancing: true, ..Shape::default() }, seed);
    let regions = [(); 3].map(|()| rig.create(Class::MIRRORED, (0..8).collect(), |_| {}).unwrap());
    for (processor, region) in [("proc0", regions[0]), ("proc1", regions[2])] {
        rig.start_task(TaskSpec { trickle: Some(5 * MILLISECOND), ..TaskSpec::on(rig.part(processor), &[region]) });
    }
    let [first, third] = rivals(&rig);
    assert_eq!((first.pipeline, &first.members), (third.pipeline, &third.members));
    rig
}

fn rivals(rig: &Rig) -> [GroupRow; 2] {
    [0, 2].map(|nth| rig.view().groups.values().nth(nth).unwrap().clone())
}

fn apart(rig: &Rig) -> bool {
    let [first, third] = rivals(rig);
    first.pipeline != third.pipeline && first.members.iter().all(|member| !third.members.contains(member))
}

fn finish(rig: Rig) {
    let tally = rig.finish().tally;
    assert_eq!(tally.broken(), [], "{tally}");
}

#[test]
fn busy_regions_are_parted_and_then_left_alone() {
    let mut rig = crowded(1);
    rig.require("the moves", apart);
    let settled = rivals(&rig);
    rig.run_for(60 * SECOND);
    assert_eq!(rivals(&rig), settled);
    finish(rig);
}

#[test]
fn the_switch_or_a_blade_may_die_at_any_step_of_a_move() {
    for (seed, step) in (0..).zip(["Balance", "Open", "Opened", "Export", "Import", "FinishRebuild"]) {
        for victim in ["switch0", "switch1", "mem0", "mem1", "mem2", "mem3"] {
            let mut rig = crowded(seed);
            rig.run_for(100 * MILLISECOND);
            assert!(rig.run_until_sent(30 * SECOND, step).is_some(), "no {step} was sent");
            let crash = Fault::Crash(rig.part(victim));
            rig.inject(&crash);
            rig.run_for(SECOND);
            rig.lift(&crash);
            rig.require("the moves", apart);
            finish(rig);
        }
    }
}
