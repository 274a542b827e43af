//! `what-if` reports what would survive but be degraded: lost copies and unavailable volumes.

use crate::harness::Cluster;
use fatewire_client::{Options, Task};
use serde_json::{Value, json};

#[test]
fn what_if_names_private_memory_that_loses_a_copy_and_volumes_that_become_unavailable() {
    let cluster = Cluster::up();
    let _tasks = [("survivor", "mirrored"), ("casualty", "process")].map(|(name, class)| {
        let (name, class, memory_on) =
            (Some(name.into()), Some(class.into()), vec!["r0-mem0".into(), "r0-mem1".into()]);
        Task::open(cluster.dir(), &Options { name, class, memory_on, private_bytes: 4096, ..Options::default() })
            .unwrap()
    });
    cluster.ok(&["volume", "create", "data", "--size", "1MiB", "--on", "r0-disk0,r0-disk1"]);
    let lists = |parts: &[&str]| {
        let told: Value = cluster.json(&[&["what-if"], parts].concat());
        json!([told["tasks"], told["private"], told["hurt"], told["unavailable"]])
    };
    assert_eq!(lists(&["r0-mem0"]), json!([["casualty"], ["survivor"], [], []]));
    assert_eq!(lists(&["r0-mem2"]), json!([[], [], [], []]));
    assert_eq!(lists(&["r0-disk0"]), json!([[], [], ["data"], []]));
    assert_eq!(lists(&["r0-disk0", "r0-disk1"]), json!([[], [], ["data"], ["data"]]));

    let text = cluster.ok(&["what-if", "r0-mem0", "r0-disk0", "r0-disk1"]);
    assert!(text.contains("that would lose a copy: 1; volumes that would be unavailable: 1"), "{text}");
    assert!(text.contains("its private memory had a copy on memory blade r0-mem0"), "{text}");
    assert!(text.contains("until r0-disk0 or r0-disk1 returns"), "{text}");
}
