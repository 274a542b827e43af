//! Racks that span hosts: copies on separate ones, and the loss of a whole host.

use crate::harness::{Background, Cluster, FATEWIRE, NOTICE_WITHIN, output, process_state, wait_until};
use serde_json::{Value, json};

#[test]
fn a_program_and_a_volume_outlive_one_host_s_reboot_and_then_the_other_s_loss() {
    let place = Cluster::unstarted("unused");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/hosts/check-host-loss.py");
    let said = output(place.program("python3").args(["-B", script, "--binary", FATEWIRE])).ok();
    assert!(said.ends_with("ok   the program ends cleanly\n"), "{said}");
}

/// Runs the scenarios of `testing/hosts/check-controller.py` that match `pattern`. Each ends by checking the results of its
/// workload.
fn play_controller_scenes(pattern: &str, scenes: usize) {
    let place = Cluster::unstarted("unused");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/hosts/check-controller.py");
    let said = output(place.program("python3").args(["-B", script, "--binary", FATEWIRE, "--only", pattern])).ok();
    assert_eq!(said.matches("ok   the load had no error").count(), scenes, "{said}");
}

#[test]
fn the_leader_keeps_off_the_active_switch_s_host_and_is_replaced_if_both_go_silent() {
    play_controller_scenes("placement|silent-with-leader", 2);
}

// timing: it tells a slow leader from the others
#[test]
fn a_leader_gives_way_if_it_is_slow_but_not_if_disks_are() {
    play_controller_scenes("^slow-", 2);
}

#[test]
fn a_leader_that_is_cut_off_from_some_gives_way_and_followers_relay_meanwhile() {
    play_controller_scenes("^cut-", 2);
}

#[test]
fn three_hosts_ride_out_a_loss_and_then_reboots() {
    play_controller_scenes("loss-and-reboots", 1);
}

#[test]
fn status_names_the_fault_in_a_partition() {
    play_controller_scenes("status", 1);
}

// timing: it times notices
#[test]
fn chaos_takes_whole_hosts_down_and_breaks_no_promise() {
    let place = Cluster::unstarted("unused");
    let report: Value =
        place.json(&["chaos", "--only-hosts", "--seed", "1", "--seconds", "10", "--notice-within", NOTICE_WITHIN]);
    let counts = report["counts"].as_object().unwrap();
    assert!(report["broken"] == 0 && counts.keys().any(|what| what.starts_with("hosts ")), "{report}");
}

#[test]
fn what_if_takes_a_host_with_all_its_parts_in_every_rack() {
    let cluster = Cluster::up_with(&["--racks", "2", "--processors", "1", "--memory", "2", "--storage", "0"]);
    for rack in ["0", "1"] {
        cluster.ok(&["region", "create", &format!("in-{rack}"), "--size", "1MiB", "--rack", rack]);
    }
    let all: Value = cluster.json(&["what-if", "localhost"]);
    assert_eq!((&all["regions"], &all["rack"]), (&json!(["in-0", "in-1"]), &Value::Null));
    assert_eq!(all["parts"].as_array().unwrap().len(), cluster.status().parts.len());
    let one: Value = cluster.json(&["what-if", "--host", "localhost", "--rack", "1"]);
    assert_eq!((&one["regions"], &one["rack"]), (&json!(["in-1"]), &json!(1)));

    let text = cluster.ok(&["what-if", "localhost"]);
    assert!(text.contains("would lose its majority") && text.contains("rack 1 would have no switch"), "{text}");
    assert_eq!(cluster.json::<Value>(&["what-if", "r0-switch0", "ctl0"])["outages"], json!([]));
    cluster.run(&["what-if", "--host", "elsewhere"]).refused("no host named \"elsewhere\"");
}

/// Holds a port from a second thread for two seconds, after its first thread has exited.
const SLOW_TO_EXIT: &str = "
import ctypes, os, socket, sys, threading
held = socket.create_server(('127.0.0.1', int(sys.argv[1])))
threading.Timer(2, os._exit, [0]).start()
ctypes.CDLL(None).pthread_exit(None)
";

#[test]
fn a_part_that_starts_waits_for_its_last_process_to_give_up_its_port() {
    let cluster = Cluster::up_with(&["--processors", "1", "--memory", "2", "--storage", "0"]);
    // On one host, only controller replicas come back on the same port.
    let (part, lock) = (cluster.part("ctl0"), fatewire_config::Folder::at(cluster.dir()).unwrap().lock("ctl0"));
    assert_eq!(std::fs::read_to_string(&lock).unwrap(), part.pid.to_string());
    cluster.kill("ctl0");
    wait_until("the port to be free", || std::net::TcpListener::bind(part.address).is_ok());

    // A dying part releases its lock slightly before its port. That window is too short to hit, so a stand-in process
    // holds the port for longer.
    let port = part.address.port().to_string();
    let last = Background::spawn(cluster.program("python3").args(["-c", SLOW_TO_EXIT, &port]));
    wait_until("its first thread to exit", || process_state(last.pid()).is_none());
    std::fs::write(&lock, last.pid().to_string()).unwrap();
    cluster.start("ctl0");
    last.finish().ok();
}
