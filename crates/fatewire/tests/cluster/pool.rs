//! A host's pool of local memory, on real processes. The law and the arbiters' races are tested in `fatewire-pool`.

use crate::harness::{Background, Cluster, FATEWIRE, NOTICE_WITHIN, wait_until};
use crate::page::{look_at, request};
use crate::tenant::{SMALL, build};
use serde_json::Value;
use std::io::Write;
use std::process::Stdio;

const MIB: u64 = 1 << 20;

fn up(pool: &str) -> Cluster {
    Cluster::up_with(&[SMALL, &["--local-pool", pool]].concat())
}

/// Starts a program that fills `mib` MiB, and then keeps reading all of it.
fn borrow(cluster: &Cluster, name: &str, on: &str, mib: u64) -> Background {
    let (program, size) = (build(cluster, "hot_set", &[]), mib.to_string());
    let mut command = cluster.command(&["run", "--name", name, "--on", on, "--local", "8MiB..", "--", &program, &size]);
    let mut run = Background::spawn(command.stdin(Stdio::piped()));
    wait_until("its memory to be filled", || run.stdout() == "filled\n" || !run.is_running());
    writeln!(run.child.stdin.as_mut().unwrap(), "{mib}").unwrap();
    run
}

fn figure(cluster: &Cluster, name: &str) -> u64 {
    cluster.json::<Value>(&["pool"])[name].as_u64().unwrap()
}

#[test]
fn a_floor_on_one_blade_takes_a_loan_on_another_back_before_its_program_starts() {
    let cluster = up("64MiB");
    let borrower = borrow(&cluster, "batch", "r0-proc0", 40);
    let task = cluster.wait_task("batch", |task| task.local.paged_bytes >= 40 * MIB);
    assert!(task.loan_bytes >= 32 * MIB && task.local_floor_bytes == 8 * MIB, "{task:?}");
    let too_large = ["run", "--on", "r0-proc1", "--local", "57MiB..", "--", "true"];
    cluster.run(&too_large).refused("other tasks are guaranteed 8.0 MiB of 64.0 MiB");

    // The whole of `cache` runs after its floor has been granted, so what it prints must show the loan to be back.
    let show = [FATEWIRE, "pool", "--json"];
    let cache = cluster.ok(&[&["run", "--on", "r0-proc1", "--local", "48MiB", "--"], &show[..]].concat());
    let pool: Value = serde_json::from_str(&cache).unwrap();
    let batch = pool["tasks"].as_array().unwrap().iter().find(|task| task["name"] == "batch").unwrap();
    assert!(batch["local_limit_bytes"].as_u64().unwrap() <= 16 * MIB && batch["remote_bytes"] != 0, "{pool}");

    cluster.wait_task("batch", |task| task.local.paged_bytes >= 40 * MIB);
    assert_eq!(borrower.finish().ok(), "filled\nright\n");
}

#[test]
fn a_queued_job_starts_once_the_pool_has_room_and_can_be_stopped_before() {
    let cluster = up("64MiB");
    let borrower = borrow(&cluster, "batch", "r0-proc0", 30);
    cluster.run(&["run", "--local", "8MiB", "--queue", "32MiB", "--", "true"]).refused("needs a range");
    cluster.run(&["run", "--local", "8MiB..16MiB", "--queue", "32MiB", "--", "true"]).refused("16.0 MiB");
    let queue = ["run", "--on", "r0-proc1", "--local", "8MiB..", "--queue", "40MiB"];
    let job = Background::spawn(&mut cluster.command(&[&queue[..], &["--", "echo", "ran"]].concat()));
    wait_until("it to say that it waits", || job.stderr().contains("queued until the pool has room for 40.0 MiB"));
    cluster.ok(&[&queue[..], &["--detach", "--name", "later", "--", "echo", "ran"]].concat());
    cluster.ok(&["stop", "later"]);
    assert!(!cluster.ok(&["logs", "later"]).lines().any(|line| line == "ran"));
    cluster.ok(&["restart", "r0-proc1"]);
    assert_eq!(job.stdout(), "");

    assert_eq!(borrower.finish().ok(), "filled\nright\n");
    assert_eq!(job.finish().ok(), "ran\n");
}

#[test]
fn a_pool_keeps_its_size_and_its_grants_through_restarts_and_is_resized_while_tasks_run() {
    let cluster = up("64MiB");
    let borrower = borrow(&cluster, "batch", "r0-proc0", 24);
    cluster.run(&["pool", "--size", "4MiB"]).refused("take 8.0 MiB");
    cluster.run(&["pool", "--size", "1GiB", "--tenant", "alice"]).refused("operator");
    assert_eq!(figure(&cluster, "size_bytes"), 64 * MIB);

    cluster.ok(&["pool", "--size", "20MiB"]);
    cluster.wait_task("batch", |task| task.local_limit_bytes == 20 * MIB && task.remote_bytes > 0);
    cluster.ok(&["restart", "r0-proc0"]);
    cluster.kill("r0-proc1");
    cluster.start("r0-proc1");
    assert_eq!([figure(&cluster, "size_bytes"), figure(&cluster, "floors_bytes")], [20 * MIB, 8 * MIB]);
    cluster.run(&["run", "--on", "r0-proc1", "--local", "13MiB", "--", "true"]).refused("of 20.0 MiB");

    cluster.ok(&["up", "--detach", "--local-pool", "100MiB"]);
    cluster.wait_task("batch", |task| task.local.paged_bytes >= 24 * MIB);
    cluster.ok(&["resize", "batch", "--local", "10MiB..14MiB"]);
    let task = cluster.wait_task("batch", |task| task.loan_bytes == 4 * MIB && task.local_bytes <= 14 * MIB);
    assert_eq!((task.local_floor_bytes, task.local_max_bytes), (10 * MIB, Some(14 * MIB)));
    cluster.ok(&["resize", "batch", "--local", "16MiB"]);
    wait_until("the loan to end", || figure(&cluster, "held_bytes") == 16 * MIB);
    assert_eq!(borrower.finish().ok(), "filled\nright\n");
}

// timing: it times notices
#[test]
fn chaos_in_a_short_pool_gets_no_wrong_answer_and_never_passes_the_total() {
    let chaos = ["chaos", "--only-pool", "--seed", "1", "--seconds", "12", "--notice-within", NOTICE_WITHIN];
    let report: Value = Cluster::unstarted("unused").json(&chaos);
    let [size, peak] = ["size_bytes", "peak_bytes"].map(|it| report["pool"][it].as_u64().unwrap());
    assert!(report["broken"] == 0 && report["promises"][7]["verdict"] == "kept", "{report}");
    assert!((size / 2..=size).contains(&peak), "{report}");
}

#[test]
fn racks_on_one_host_lend_from_one_pool_and_each_promises_its_part() {
    let cluster = Cluster::up_with(&[SMALL, &["--racks", "2", "--local-pool", "64MiB"]].concat());
    let borrower = borrow(&cluster, "batch", "r0-proc0", 40);
    cluster.wait_task("batch", |task| task.local.paged_bytes >= 40 * MIB);
    cluster.run(&["run", "--rack", "1", "--local", "33MiB..", "--", "true"]).refused("32.0 MiB");

    let cache = cluster.ok(&["run", "--rack", "1", "--local", "32MiB", "--", FATEWIRE, "pool", "--json"]);
    let pool: Value = serde_json::from_str(&cache).unwrap();
    let batch = pool["tasks"].as_array().unwrap().iter().find(|task| task["name"] == "batch").unwrap();
    assert_eq!([&pool["size_bytes"], &pool["floors_bytes"]], [64 * MIB, 40 * MIB]);
    assert!(batch["local_limit_bytes"].as_u64().unwrap() <= 32 * MIB && batch["remote_bytes"] != 0, "{pool}");
    assert_eq!(borrower.finish().ok(), "filled\nright\n");
}

#[test]
fn the_operator_sees_floors_loans_and_their_past_and_a_tenant_only_its_own() {
    let cluster = up("64MiB");
    cluster.ok(&["run", "--detach", "--tenant", "alice", "--name", "cache", "--local", "16MiB", "--", "sleep", "999"]);
    let borrower = borrow(&cluster, "batch", "r0-proc0", 64);
    let batch = || cluster.json::<Value>(&["pool"])["tasks"][0].take();
    wait_until("a sample of its whole loan", || {
        batch()["history"]["loan_bytes"].as_array().unwrap().iter().rev().skip(1).any(|it| *it == 40 * MIB)
    });
    cluster.ok(&["resize", "batch", "--local", "8MiB..12MiB"]);
    wait_until("the present to end its history", || {
        batch()["history"]["loan_bytes"].as_array().unwrap().last().unwrap() == 4 * MIB
    });
    for command in [&["pool"][..], &["top", "--interval", "100ms"]] {
        let text = cluster.ok(command);
        let row = |name| text.lines().position(|it| it.starts_with(name) && it.contains("...")).unwrap();
        assert!(row("batch ") < row("cache ") && text.lines().nth(row("batch ")).unwrap().contains('█'), "{text}");
    }

    let (mut browser, _) = look_at(&cluster);
    browser.wait_text("#pool-localhost", "24 MiB of floors · 4 MiB lent");
    browser.wait_text("#pools tbody tr:first-child", "batchdefault8 MiB4 MiB");
    browser.wait_text("#pools [data-borrower=cache]", "16 MiBfixed cap");
    browser.wait_text("#tasks [data-task=batch]", "floor 8 MiB + loan 4 MiB");
    let chart = "(it => it.height / it.width)(document.querySelector('[data-borrower=batch] .lent polygon').getBBox())";
    assert!(browser.evaluate(chart).as_f64().unwrap() > 0.1);
    browser.open(cluster.ok(&["page", "--tenant", "alice"]).trim());
    browser.wait_text("#viewer", "tenant alice");
    assert!(!browser.wait_text("#pools", "cache").contains("batch"));

    let page = cluster.json::<Value>(&["page"]);
    let metrics = request(page["url"].as_str().unwrap(), "GET /metrics", page["token"].as_str().unwrap());
    let cache = r#"rack="0",tenant="alice",task="cache""#;
    for sample in [
        format!("pool_floors_bytes{{host=\"localhost\"}} {}\n", 24 * MIB),
        format!("service_ready{{{cache}}} 1\n"),
        format!("service_restarts_total{{{cache}}} 0\n"),
        format!("service_placed{{{cache},host=\"localhost\""),
    ] {
        assert!(metrics.contains(&format!("fatewire_{sample}")), "{sample} is not in {metrics}");
    }

    let saving = cluster.json::<Value>(&["capacity"])["saving"].take();
    let [programs, dram, saved] =
        ["programs_bytes", "dram_bytes", "saved_bytes"].map(|it| saving[it].as_i64().unwrap());
    assert!((40 << 20..80 << 20).contains(&programs) && dram > 0 && saved == programs - dram, "{saving}");
    assert_eq!(borrower.finish().ok(), "filled\nright\n");
}
