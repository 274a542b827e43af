//! Checks that a greedy tenant gets only a bounded share of a processor blade, and that other tenants are still served.

use crate::scene::play;
use fatewire_sim::{Fault, MILLISECOND, TaskSpec, Verb};

#[test]
fn a_flood_of_questions_is_paced_while_a_neighbour_rides_out_a_failover() {
    play(|scene| {
        let (greedy, began) = (scene.rig.start_greedy_tenant(scene.p0), scene.rig.now());
        scene.fail_over();
        scene.complete(scene.t0, Verb::Write, 0);
        let (totals, elapsed) = (greedy.end(), (scene.rig.now() - began) / MILLISECOND);
        assert!((1..=6 * elapsed + 30).contains(&totals.answers), "{totals:?} in {elapsed} ms");
        assert!(totals.longest_batch <= 5, "{totals:?}");
        assert!(!scene.is_dead(scene.p0) && !scene.has_failed(scene.t0));
    });
}

#[test]
fn admissions_that_were_abandoned_count_against_their_tenant_alone() {
    play(|scene| {
        let greedy = scene.rig.start_greedy_tenant(scene.p0);
        let cut = scene.fault(Fault::Cut(vec![scene.p0], scene.controllers()));
        greedy.open_and_hang_up(1000);
        let neighbour = scene.rig.start_task(TaskSpec::on(scene.p0, &[scene.region]));
        scene.rig.run_for(50 * MILLISECOND);
        assert_eq!(greedy.end().admissions, 256);
        scene.lift(&cut);
        scene.complete(neighbour, Verb::Write, 0);
    });
}
