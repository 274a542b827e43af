//! `credentials --revoke`.

use crate::harness::{Cluster, Output, output, wait_until};
use crate::page::request;

fn issue(cluster: &Cluster, tenant: &str, file: &str) {
    cluster.ok(&["credentials", "--tenant", tenant, "--out", cluster.scratch(file).to_str().unwrap()]);
}

fn with(cluster: &Cluster, file: &str, args: &[&str]) -> Output {
    output(cluster.command(args).env("FATEWIRE_CREDENTIALS", cluster.scratch(file)))
}

fn assert_revoked(cluster: &Cluster, file: &str, rack: &str) {
    let run = ["run", "--rack", rack, "--local", "16MiB", "--", "true"];
    wait_until("the revocation", || with(cluster, file, &run).stderr.contains("have been revoked"));
    for args in [&["status"][..], &["region", "create", "x", "--size", "1MiB"], &["logs", "cache"], &["stop", "cache"]]
    {
        with(cluster, file, args).refused("have been revoked");
    }
}

#[test]
fn a_revocation_ends_one_tenants_credentials_and_stops_nothing() {
    let cluster = Cluster::up();
    issue(&cluster, "ann", "old");
    issue(&cluster, "bob", "bob");
    let link = || cluster.json::<serde_json::Value>(&["page", "--tenant", "ann"]);
    let looks = |link: &serde_json::Value| {
        request(link["url"].as_str().unwrap(), "GET /api/fleet", link["token"].as_str().unwrap())
            .starts_with("HTTP/1.1 200")
    };
    let (old_link, copy) = (link(), cluster.scratch("attempt"));
    assert!(looks(&old_link));
    let script = "cp $FATEWIRE_CREDENTIALS $0.new; mv $0.new $0; exec sleep 600";
    let service = ["run", "--detach", "--name", "cache", "--local", "16MiB", "--", "sh", "-c", script];
    with(&cluster, "old", &[&service[..], &[copy.to_str().unwrap()]].concat()).ok();
    wait_until("the service", || copy.exists());

    with(&cluster, "old", &["credentials", "--revoke"]).refused("--tenant");
    cluster.ok(&["credentials", "--tenant", "ann", "--revoke"]);
    assert_revoked(&cluster, "old", "0");
    wait_until("the page to refuse", || !looks(&old_link));
    assert!(looks(&link()));
    issue(&cluster, "ann", "new");
    for file in ["new", "bob", "attempt"] {
        with(&cluster, file, &["region", "create", file, "--size", "1MiB"]).ok();
    }
    with(&cluster, "attempt", &["run", "--detach", "--local", "16MiB", "--", "true"]).refused("have been revoked");
    cluster.ok(&["run", "--tenant", "ann", "--local", "16MiB", "--", "true"]);
    assert!(cluster.events().iter().all(|event| event["event"] != "declared"));
    with(&cluster, "new", &["stop", "cache"]).ok();
    assert_revoked(&cluster, "attempt", "0");
}

#[test]
fn a_revocation_outlasts_a_restart_and_reaches_a_later_rack() {
    let cluster = Cluster::up();
    issue(&cluster, "ann", "first");
    cluster.ok(&["credentials", "--tenant", "ann", "--revoke"]);
    issue(&cluster, "ann", "second");
    cluster.ok(&["credentials", "--tenant", "ann", "--revoke"]);
    issue(&cluster, "ann", "third");
    cluster.ok(&["down"]);
    cluster.ok(&["up", "--detach", "--racks", "2"]);
    for rack in ["0", "1"] {
        assert_revoked(&cluster, "first", rack);
        assert_revoked(&cluster, "second", rack);
        with(&cluster, "third", &["run", "--rack", rack, "--local", "16MiB", "--", "true"]).ok();
    }
}
