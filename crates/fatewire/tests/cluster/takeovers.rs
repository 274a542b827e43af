//! A switch's host is slow or half cut off, on real processes in network namespaces.

use crate::harness::{Cluster, FATEWIRE, output};

/// Plays one scene, in which service must resume and no task, blade or processor may die.
fn rides_out(scene: &str) {
    let place = Cluster::unstarted("unused");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/hosts/check-takeovers.py");
    let only = format!("^{scene}$");
    let said = output(place.program("python3").args(["-B", script, "--binary", FATEWIRE, "--only", &only])).ok();
    assert!(said.starts_with(&format!("ok   {scene} ")), "{said}");
}

// timing: it times a stall
#[test]
fn writes_resume_while_the_active_switch_s_host_is_slow() {
    rides_out("slow-50ms");
}

// timing: it times a stall
#[test]
fn a_slow_switch_with_no_standby_still_serves() {
    rides_out("slow-with-no-standby");
}

#[test]
fn nobody_dies_when_the_active_switch_is_cut_off_from_one_processor_host() {
    rides_out("cut-from-processors");
}

#[test]
fn nobody_dies_when_it_is_cut_off_from_its_standby_too() {
    rides_out("cut-from-standby-and-processors");
}

#[test]
fn a_dead_switch_is_removed_while_none_serves() {
    let cluster = Cluster::up();
    cluster.kill_all(&["r0-switch0", "r0-switch1"]);
    cluster.ok(&["declare-dead", "r0-switch1"]);
    cluster.ok(&["remove", "r0-switch1"]);
    assert!(cluster.status().parts.iter().all(|part| part.name != "r0-switch1"));
}
