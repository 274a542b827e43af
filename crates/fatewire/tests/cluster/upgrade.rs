//! A cluster folder or a backup that an earlier release made opens whole. `tests/released/make` says what they hold.

use crate::harness::{Cluster, output, wait_for, wait_until};
use fatewire_client::{Options, Task};
use fatewire_control_state::status::{RegionHealth, TaskHealth};
use serde_json::Value;
use std::path::Path;
use std::process::Command;

/// The first tenant's things are in a snapshot, and the second's in log entries after it. Each has a number, which is
/// its quota of tasks, the seconds of its class's grace, and the exit status of its task `brief`.
const TENANTS: [(&str, u8); 2] = [("early", 5), ("late", 7)];

fn check_volume(cluster: &Cluster, tenant: &str) {
    let options = Options { tenant: Some(tenant.to_owned()), maps: vec!["data".into()], ..Options::default() };
    let task = Task::open(cluster.dir(), &options).unwrap();
    let mut expected = (1..=3000).fold(format!("{tenant}\n"), |text, n| text + &format!("{n}\n")).into_bytes();
    expected.resize(1 << 20, 0);
    let mut found = vec![1; expected.len()];
    task.port().unwrap().read(&task.maps()[0], 0, &mut found).unwrap();
    assert!(found == expected, "the volume of {tenant} has changed");
    task.close(0).unwrap();
}

/// The service has printed its tenant's name once at each start of the cluster, unless its `release` recorded no mounts.
fn check_service(cluster: &Cluster, release: &str, tenant: &str, starts: usize) {
    // It was detached by root, so a cluster of another user can only try to start it.
    if !rustix::process::getuid().is_root() {
        return wait_until("a restart", || {
            cluster.ok(&["events", "--tenant", tenant]).contains("service starts again")
        });
    }
    let logs = || cluster.ok(&["logs", "service", "--tenant", tenant]);
    let lines = || logs().lines().filter(|line| *line == tenant).count();
    if ["protocol-1", "protocol-2"].contains(&release) {
        wait_until("the refusal", || logs().contains("`fatewire stop service`, and detach it again"));
        return assert_eq!(lines(), 1);
    }
    wait_until("the service to start again", || lines() == starts);
    cluster.wait_for("the service to run", |status| {
        let task = status.tasks.into_iter().find(|task| task.tenant == tenant && task.name == "service")?;
        (task.state == TaskHealth::Running && task.class == tenant).then_some(())
    });
}

/// Checks what a backup has too.
fn check_tenants(cluster: &Cluster, release: &str, starts: usize) {
    cluster.wait_for("both volumes to be healthy", |status| {
        (status.volumes.iter().filter(|it| it.state == RegionHealth::Healthy).count() == 2).then_some(())
    });
    let (rules, tenants): (Value, Value) = (cluster.json(&["fate", "rules"]), cluster.json(&["tenant", "list"]));
    for (tenant, number) in TENANTS {
        check_volume(cluster, tenant);
        check_service(cluster, release, tenant, starts);
        let class = &rules["racks"][0]["classes"][tenant];
        assert_eq!([&class["restart"], &class["grace"]], ["true", &format!("{number}s")], "{rules}");
        let row = tenants.as_array().unwrap().iter().find(|row| row["name"] == tenant).unwrap();
        assert_eq!(row["quota"]["tasks"], number, "{tenants}");
    }
}

fn check(cluster: &Cluster, release: &str, starts: usize) {
    check_tenants(cluster, release, starts);
    let status = cluster.status();
    for (tenant, number) in TENANTS {
        let brief = status.tasks.iter().find(|task| task.tenant == tenant && task.name == "brief").unwrap();
        assert_eq!(brief.exit_status, Some(number.into()));
    }
}

fn leader(cluster: &Cluster) -> String {
    let leads = |line: &&str| line.contains(" leader ");
    wait_for("a leader", || {
        Some(cluster.ok(&["controller", "list"]).lines().find(leads)?.split(' ').next()?.to_owned())
    })
}

#[test]
fn a_folder_of_protocol_1_opens_whole_after_a_clean_stop_and_after_a_kill() {
    open_folders_of("protocol-1");
}

#[test]
fn a_folder_of_protocol_2_opens_whole_after_a_clean_stop_and_after_a_kill() {
    open_folders_of("protocol-2");
}

#[test]
fn a_folder_of_protocol_3_opens_whole_after_a_clean_stop_and_after_a_kill() {
    open_folders_of("protocol-3");
}

#[test]
fn a_folder_of_protocol_4_opens_whole_after_a_clean_stop_and_after_a_kill() {
    open_folders_of("protocol-4");
}

#[test]
fn a_folder_of_protocol_6_opens_whole_after_a_clean_stop_and_after_a_kill() {
    open_folders_of("protocol-6");
}

#[test]
fn backups_of_earlier_releases_restore_whole_into_a_new_cluster() {
    for release in ["protocol-4", "protocol-5", "protocol-6"] {
        let cluster = Cluster::up();
        let folder = cluster.scratch("saved");
        unpack(release, "backup", &folder);
        cluster.ok(&["restore", folder.to_str().unwrap()]);
        check_tenants(&cluster, release, 1);
    }
}

/// Both are in one test, because two copies of one folder refuse to run at once.
#[test]
fn a_folder_of_protocol_5_opens_whole_and_its_plain_arguments_get_encrypted() {
    open_folders_of("protocol-5");

    // A backup has each service as the controller stores it.
    let cluster = start("protocol-5", "stopped");
    let folder = cluster.scratch("saved");
    wait_until("a backup with the services' names and without their arguments", || {
        cluster.ok(&["backup", folder.to_str().unwrap()]);
        let manifest = std::fs::read(folder.join("manifest")).unwrap();
        let manifest = String::from_utf8_lossy(&manifest);
        manifest.contains("service") && !manifest.contains("exec sleep")
    });
}

/// `tests/released/make-degraded` says what the folders hold.
#[test]
fn volumes_of_protocol_3_that_were_degraded_or_being_written_open_whole() {
    for folder in ["degraded-stopped", "degraded-killed", "rebuilding-killed"] {
        let cluster = start("protocol-3", folder);
        let spec = cluster.dir().join("quick.toml");
        std::fs::write(&spec, "version = 1\n[class.slow]\n").unwrap();
        cluster.ok(&["fate", "apply", spec.to_str().unwrap()]);
        for _ in 0..2 {
            let status = cluster.wait_for("every volume to be healthy", |status| {
                // A missing mirror's copy has no history, so only the operator lets it be overwritten.
                for volume in &status.volumes {
                    let advice = format!("volume delete-copy {} r0-disk1", volume.name);
                    if volume.cause.as_ref().is_some_and(|it| it.contains(&advice)) {
                        // The advice in `status` and the controller's record of the copy do not change in one step.
                        let deleted = cluster.run(&Vec::from_iter(advice.split(' ')));
                        if !deleted.status.success() {
                            deleted.refused("has no copy set aside");
                        }
                    }
                }
                status.volumes.iter().all(|it| it.state == RegionHealth::Healthy).then_some(status)
            });
            assert_eq!(status.volumes.len(), 3);
            for volume in &status.volumes {
                let task =
                    Task::open(cluster.dir(), &Options { maps: vec![volume.name.clone()], ..Options::default() })
                        .unwrap();
                let mut found = vec![0; 1 << 20];
                task.port().unwrap().read(&task.maps()[0], 0, &mut found).unwrap();
                let word = if volume.name == "written" { "second\n" } else { "first\n" };
                assert!(
                    found.into_iter().eq(word.bytes().cycle().take(1 << 20)),
                    "{folder}: {} has changed",
                    volume.name
                );
                task.close(0).unwrap();
            }
            cluster.ok(&["scrub"]);
            cluster.ok(&["down"]);
            cluster.ok(&["up", "--detach"]);
        }
    }
}

fn unpack(release: &str, name: &str, into: &Path) {
    let archive = format!("{}/tests/released/{release}/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    std::fs::create_dir(into).unwrap();
    output(Command::new("tar").args(["-x", "--no-same-owner", "-f", &archive, "-C"]).arg(into)).ok();
}

fn start(release: &str, folder: &str) -> Cluster {
    let cluster = Cluster::unstarted("cluster");
    unpack(release, folder, cluster.dir());
    cluster.ok(&["up", "--detach"]);
    cluster
}

/// The two folders are opened in turn, because both may name the same ports.
fn open_folders_of(release: &str) {
    for end in ["stopped", "killed"] {
        let cluster = start(release, end);
        // Each replica answers in turn: one from its snapshot, and two from their whole logs.
        for _ in 0..2 {
            check(&cluster, release, 2);
            let last = leader(&cluster);
            cluster.ok(&["drain", &last]);
            wait_until("another leader", || leader(&cluster) != last);
        }
        check(&cluster, release, 2);
        cluster.ok(&["down"]);
        cluster.ok(&["up", "--detach"]);
        check(&cluster, release, 3);
    }
}
