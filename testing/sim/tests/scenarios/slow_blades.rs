//! Blade A answers late, and stays alive.

use crate::scene::{Scene, play};
use fatewire_sim::Verb::{Read, Write};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND};

fn slow_blades(rig: &Rig) -> Vec<PartIndex> {
    rig.view().parts.values().filter(|row| row.slow_by.is_some()).map(|row| rig.part(&row.name)).collect()
}

fn slow_down(it: &mut Scene, blades: &[PartIndex]) -> Fault {
    it.complete(it.t0, Write, 0);
    it.rig.run_for(2 * SECOND);
    let fault = it.fault(Fault::Slow(blades.into(), vec![it.s0, it.s1], 5 * MILLISECOND));
    it.rig.run_for(1500 * MILLISECOND);
    fault
}

/// Whether the request is answered sooner than A could.
fn is_prompt(it: &mut Scene, verb: fatewire_sim::Verb) -> bool {
    let began = it.rig.now();
    it.complete(it.t0, verb, 0);
    it.rig.now() - began < 5 * MILLISECOND
}

#[test]
fn a_slow_blade_is_left_and_nobody_dies_and_it_is_cleared_once_it_is_quick() {
    play(|it| {
        let fault = slow_down(it, &[it.a]);
        assert!(slow_blades(&it.rig) == [it.a] && is_prompt(it, Write) && is_prompt(it, Read));
        it.fail_over();
        it.rig.run_for(15 * SECOND);
        assert!(slow_blades(&it.rig) == [it.a] && !it.rig.holds_data(it.a));
        it.lift(&fault);
        it.rig.run_for(11 * SECOND);
        assert!(slow_blades(&it.rig).is_empty() && !it.is_dead(it.a) && !it.has_failed(it.t0));
    });
}

#[test]
fn a_slow_copy_that_has_nowhere_to_go_still_gets_every_write_and_no_read() {
    play(|it| {
        it.fault(Fault::Drain(it.c));
        slow_down(it, &[it.a]);
        assert!(!is_prompt(it, Write) && is_prompt(it, Read));
    });
}

#[test]
fn a_blade_that_is_slow_only_with_pages_is_left_too() {
    play(|it| {
        it.fault(Fault::SlowPageLinks(vec![it.a], vec![it.s0, it.s1], 5 * MILLISECOND));
        assert!(!is_prompt(it, Write));
        for _ in 0..50 {
            it.complete(it.t0, Write, 0);
            it.rig.run_for(100 * MILLISECOND);
        }
        assert!(slow_blades(&it.rig) == [it.a] && is_prompt(it, Write) && !it.is_dead(it.a));
    });
}

#[test]
fn no_blade_is_slow_if_all_are() {
    play(|it| {
        slow_down(it, &[it.a, it.b, it.c]);
        assert!(!it.rig.run_until(5 * SECOND, |rig| !slow_blades(rig).is_empty()));
    });
}
