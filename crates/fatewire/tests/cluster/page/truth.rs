//! The page says what `status` and `events` say, and nothing that it does not know.

use super::{look_at, request, task};
use crate::browser::Browser;
use crate::harness::{Cluster, wait_until};
use crate::tenant::{SMALL, build, start_churn};
use fatewire_client::{Options, Task};
use fatewire_control_state::status::{PartHealth, Role};
use fatewire_wire::RackId;
use serde_json::Value;
use std::time::{Duration, Instant};

/// Waits until the page and `status` both give this as the rack's health.
#[track_caller]
fn await_health(cluster: &Cluster, browser: &mut Browser, health: &str, tone: &str) {
    wait_until(&format!("status to say {health:?}"), || {
        cluster.run(&["status"]).stdout.starts_with(&format!("rack 0: {health}; tasks running"))
    });
    wait_until(&format!("the page to say {health:?}"), || browser.text(&format!("#rack-state .{tone}")) == health);
}

#[test]
fn health_is_that_of_status_and_unknown_without_the_replica() {
    let cluster = Cluster::up_with(SMALL);
    cluster.ok(&["region", "create", "alone", "--size", "1MiB", "--fate", "unmirrored", "--on", "r0-mem0"]);
    let (mut browser, replica) = look_at(&cluster);
    await_health(&cluster, &mut browser, "healthy", "good");

    cluster.kill("r0-mem0");
    cluster.start("r0-mem0");
    await_health(&cluster, &mut browser, "regions broken: 1", "bad");
    browser.wait_text("#problems", "region alone is lost");
    cluster.ok(&["region", "delete", "alone"]);
    await_health(&cluster, &mut browser, "healthy", "good");

    let other = if replica == "ctl0" { "ctl1" } else { "ctl0" };
    cluster.pause(other);
    await_health(&cluster, &mut browser, "parts not live: 1", "warn");
    browser.wait_text("#problems", &format!("{other} on host"));
    cluster.resume(other);

    for is_killed in [false, true] {
        await_health(&cluster, &mut browser, "healthy", "good");
        if is_killed {
            cluster.kill(&replica)
        } else {
            cluster.pause(&replica)
        }
        // A reply that was already in flight may still update the page, so all the conditions are checked on one
        // snapshot of its text.
        wait_until("the page to doubt its replica", || {
            let text = browser.text("body");
            text.contains("health unknown") && text.contains("does not answer") && !text.contains("healthy")
        });
        if !is_killed {
            cluster.resume(&replica);
        }
    }
}

#[test]
fn the_page_tells_of_missing_room_of_a_stranded_service_and_of_a_wrong_token() {
    let shape = ["--racks", "2", "--processors", "1", "--memory", "2", "--storage", "3", "--blade-size", "256MiB"];
    let cluster = Cluster::up_with(&shape);
    cluster.ok(&["volume", "create", "data", "--size", "64MiB", "--on", "r0-disk0,r0-disk1"]);
    cluster.ok(&["drain", "r0-disk2"]);
    std::fs::write(cluster.scratch("spec.toml"), "version = 1\n[class.service]\nrestart = true\n").unwrap();
    cluster.ok(&["fate", "apply", "spec.toml"]);
    cluster.ok(&["run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--", "sleep", "600"]);
    let (mut browser, _) = look_at(&cluster);
    browser.wait_text("#rack-load", "of volumes");
    browser.wait_text("#rack-0 .warn", "short of room");
    browser.wait_text("#rack-1 .good", "healthy");
    browser.wait_text("#pools", "totals count every rack");
    browser.click("#part-r0-disk0");
    browser.wait_text("#forecast", "would fit on no storage blade");
    browser.click("#part-r0-proc0");
    browser.wait_text("#forecast", "1 service could not restart");

    let link = cluster.ok(&["page"]);
    browser.open(&format!("{}#token=00", link.split('#').next().unwrap()));
    browser.wait_text("#alert", "does not take that token");
}

#[test]
fn the_page_never_calls_a_paused_replica_dead_and_begins_each_rack_at_its_first_tasks() {
    let cluster = Cluster::up_with(&["--racks", "2", "--processors", "1", "--memory", "2", "--storage", "2"]);
    let open = |nth: u16| {
        let options = Options { name: Some(format!("job-{nth}")), rack: Some(RackId(nth % 2)), ..Options::default() };
        Task::open(cluster.dir(), &options).unwrap()
    };
    let _tasks = Vec::from_iter((0..24).map(open));
    let (mut browser, replica) = look_at(&cluster);
    browser.wait_text("#tasks", "job-0");
    browser.click("#tasks [data-page='1']");
    browser.wait_text("#tasks", "job-22");
    browser.click("#rack-1");
    browser.wait_text("#tasks", "job-3");

    let other = if replica == "ctl0" { "ctl1" } else { "ctl0" };
    cluster.pause(other);
    browser.wait_text(&format!("#part-{other}"), "suspect");
    let link: Value = cluster.json(&["page"]);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(5) {
        let fleet = request(link["url"].as_str().unwrap(), "GET /api/fleet", link["token"].as_str().unwrap());
        assert!(!fleet.contains("is not running"), "{fleet}");
    }
    cluster.kill(other);
    browser.wait_text(&format!("#part-{other}"), "dead");
}

#[test]
fn timelines_tell_of_a_late_rebuild_and_of_a_processor_that_took_its_notices_with_it() {
    let cluster = Cluster::up_with(&["--processors", "2", "--memory", "2", "--storage", "0"]);
    cluster.ok(&["region", "create", "sparse", "--size", "64MiB"]);
    let open = |name: &str, on: &str| {
        let (name, on, maps) = (Some(name.to_owned()), Some(on.to_owned()), vec!["sparse".to_owned()]);
        Task::open(cluster.dir(), &Options { name, on, maps, ..Options::default() }).unwrap()
    };
    let (stays, _goes) = (open("stays", "r0-proc0"), open("goes", "r0-proc1"));
    stays.port().unwrap().write(&stays.maps()[0], 0, &[1; 8192]).unwrap();
    let (mut browser, _) = look_at(&cluster);
    browser.wait_text("[data-task=stays]", "r0-proc0running");

    // No blade has room for a new copy until this one is back.
    cluster.kill("r0-mem0");
    browser.wait_text("[data-parts=r0-mem0] .rebuilt", "waiting");
    browser.wait_text("[data-task=stays]", "one copy of sparse");
    cluster.kill("r0-proc1");
    browser.wait_text("[data-parts=r0-proc1]", "1 task died with a processor");

    cluster.start("r0-mem0");
    browser.wait_text("[data-parts=r0-mem0] .rebuilt", "+");
    let of_processor = browser.text("[data-parts=r0-proc1]");
    assert!(["waiting", "rebuilt", "notices confirmed"].iter().all(|it| !of_processor.contains(it)), "{of_processor}");
    wait_until("the second copy to show", || !browser.text("[data-task=stays]").contains("copy"));

    let (events, incidents) = (cluster.events(), browser.text("#incidents"));
    let causes = |kind: &'static str, part: Value| {
        let wanted = events.iter().filter(move |it| it["event"] == kind && it["part"] == part);
        wanted.map(|it| it["cause"].as_str().unwrap())
    };
    for part in ["r0-mem0", "r0-proc1"] {
        assert!(incidents.contains(causes("declared", part.into()).next().unwrap()), "{incidents}");
    }
    assert!(causes("rebuilt", Value::Null).any(|it| it.contains("8.0 KiB of data")), "{events:?}");
}

#[test]
fn a_task_shows_as_held_while_no_majority_can_rule() {
    let cluster = Cluster::up_with(SMALL);
    cluster.ok(&["region", "create", "shared", "--size", "1MiB", "--on", "r0-mem0,r0-mem1"]);
    let _tasks =
        [("writer", true), ("idler", false)].map(|(name, writes)| task(&cluster, "default", name, "shared", writes));
    let (mut browser, replica) = look_at(&cluster);
    cluster.kill_all(&["ctl0", "ctl1", "ctl2"].into_iter().filter(|name| *name != replica).collect::<Vec<_>>());
    cluster.kill("r0-mem0");
    browser.wait_text("[data-task=writer] .badge", "held");
    browser.wait_text("[data-task=writer]", "rules on the death of r0-mem0");
    assert!(!browser.wait_text("[data-task=idler]", "r0-proc").contains("held"));
    browser.wait_text("#rack-state", "STALE");
}

#[test]
fn a_phone_shows_what_paging_costs_and_what_a_death_would() {
    let cluster = Cluster::up_with(&["--processors", "1", "--memory", "2", "--storage", "2"]);
    let name = "a-task-whose-name-is-far-too-long-for-one-line-of-a-phone";
    let _run = start_churn(&cluster, &build(&cluster, "churn", &[]), name, &[]);
    cluster.ok(&["volume", "create", "lone", "--size", "1MiB", "--fate", "unmirrored", "--on", "r0-disk0"]);
    let (mut browser, _) = look_at(&cluster);
    browser.shrink_to_phone();

    browser.wait_text("#tasks [data-label=Stalled]", "%");
    wait_until("remote faults", || {
        browser.evaluate("parseInt(document.querySelector('[data-label=Faults] small').textContent) > 0") == true
    });
    browser.click("#tasks summary");
    browser.wait_text("#tasks details[open]", "pages that may be evicted");
    browser.wait_text("#tasks [data-label=Memory]", "cap 1 MiB");

    browser.click("#part-r0-disk0");
    browser.wait_text("#forecast", "1volume unavailable");
    browser.click("#part-r0-mem0");
    assert!(browser.wait_text("#forecast", "1loses a copy").contains(name));

    // Only the graph may be wider than the screen, and it scrolls by itself. No text is cut off or tiny.
    let misfits = "[...document.querySelectorAll('body :not(#graph, #graph *, #parts button *)')].filter(it => \
        it.checkVisibility() && (it.getBoundingClientRect().right > 360 || it.scrollWidth > it.clientWidth + 1 && it.clientWidth > 0 \
        || parseFloat(getComputedStyle(it).fontSize) < 12)).map(it => it.outerHTML.slice(0, 80)).join()";
    assert_eq!(browser.evaluate(misfits), "");
    assert_eq!(
        browser.evaluate("(it => it.clientWidth / it.viewBox.baseVal.width)(document.querySelector('#graph svg'))"),
        1
    );
}

#[test]
fn a_click_and_an_open_list_outlast_a_redraw() {
    let cluster = Cluster::up_with(SMALL);
    cluster.ok(&["region", "create", "shared", "--size", "1MiB", "--on", "r0-mem0,r0-mem1"]);
    let mut tasks = vec![task(&cluster, "default", "job-0", "shared", true)];
    let mut add_task = |browser: &mut Browser| {
        tasks.push(task(&cluster, "default", &format!("job-{}", tasks.len()), "shared", true));
        browser.wait_text("#rack-load", &format!("{} tasks", tasks.len()));
        tasks.len()
    };
    let (mut browser, _) = look_at(&cluster);
    browser.click_slowly("#part-r0-mem0", |browser| _ = add_task(browser));
    browser.wait_text("#forecast", "If r0-mem0 died now");
    browser.click_slowly("#forecast summary", |browser| {
        let count = add_task(browser);
        browser.wait_text("#forecast", &format!("{count}tasks die"));
    });
    let count = add_task(&mut browser);
    browser.wait_text("#forecast details[open] .names", &format!("job-{}", count - 1));
}

#[test]
fn a_service_that_should_run_and_does_not_makes_the_rack_unhealthy() {
    let cluster = Cluster::up_with(&["--processors", "1", "--memory", "2", "--storage", "0"]);
    std::fs::write(cluster.scratch("fate.toml"), "version = 1\n[class.service]\nrestart = true\n").unwrap();
    cluster.ok(&["fate", "apply", "fate.toml"]);
    cluster.ok(&["run", "--detach", "--name", "cache", "--fate", "service", "--local", "8MiB", "--", "sleep", "1000"]);
    let (mut browser, _) = look_at(&cluster);
    await_health(&cluster, &mut browser, "healthy", "good");

    cluster.kill("r0-proc0");
    browser.wait_text("#rack-state .bad", "detached tasks not running: 1");
    browser.wait_text("#problems", "detached task cache of default is not running: it waits for a processor blade");
    cluster.start("r0-proc0");
    await_health(&cluster, &mut browser, "healthy", "good");
}

#[test]
fn what_if_tells_of_outages_and_of_dead_parts() {
    let cluster = Cluster::up_with(SMALL);
    let (mut browser, replica) = look_at(&cluster);
    let [active, standby] = [Role::Active, Role::Standby].map(|role| cluster.with_role(role).name);
    let dead = if replica == "ctl0" { "ctl1" } else { "ctl0" };
    cluster.kill_all(&[dead, &standby]);
    for (part, says) in [(dead, "is dead already"), (&replica, "lose its majority"), (&active, "would have no switch")]
    {
        browser.click(&format!("#part-{part}"));
        browser.wait_text("#forecast", says);
    }
}

#[test]
fn a_standby_is_not_live_once_both_switches_have_died() {
    let cluster = Cluster::up_with(SMALL);
    let switches = [Role::Active, Role::Standby].map(|role| cluster.with_role(role).name);
    switches.iter().for_each(|name| cluster.pause(name));
    cluster.kill_all(&switches);
    for name in switches {
        assert_ne!(cluster.part(&name).state, PartHealth::Live, "{name}");
    }
}

#[test]
fn a_new_token_shows_nothing_that_the_last_one_fetched() {
    let cluster = Cluster::up_with(SMALL);
    let _tasks = ["alice", "bob"].map(|tenant| {
        cluster.ok(&[
            "region",
            "create",
            "r",
            "--size",
            "1MiB",
            "--fate",
            "unmirrored",
            "--on",
            "r0-mem0",
            "--tenant",
            tenant,
        ]);
        task(&cluster, tenant, &format!("job-of-{tenant}"), "r", true)
    });
    let (mut browser, _) = look_at(&cluster);
    cluster.kill("r0-mem0");
    browser.click("#incidents summary");
    browser.wait_text("#incidents details[open]", "job-of-alice");

    let link = cluster.ok(&["page", "--tenant", "bob"]);
    browser.evaluate(&format!("location.hash = {:?}", link.trim().split_once('#').unwrap().1));
    browser.wait_text("#viewer", "tenant bob");
    wait_until("alice's task to go", || {
        let text = browser.text("#incidents");
        text.contains("job-of-bob") && !text.contains("alice")
    });
}
