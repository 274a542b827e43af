//! Starting, growing and stopping clusters.

use crate::harness::Cluster;

#[test]
fn each_mistake_gets_one_line_and_leaves_no_folder() {
    let cluster = Cluster::unstarted("cluster");
    for (args, says) in [
        (&["up", "--memroy", "3"][..], "--memory"),
        (&["up", "--processors", "0"], "not in 1..=256"),
        (&["up", "--blade-size", "lots"], "256MiB"),
        (&["up", "--blade-size", "1"], "at least 1MiB"),
        (&["up", "--rack", "3"], "there is no rack 3"),
        (&["up", "--topology", "nowhere.toml", "--host", "a"], "cannot read"),
        (&["up", "--topology", "nowhere.toml"], "--host"),
        (&["up", "--topology", "nowhere.toml", "--host", "a", "--memory", "2"], "cannot be used with"),
        (&["start", "r0-mem0"], "fatewire up"),
        (&["credentials"], "--topology FILE"),
    ] {
        cluster.run(args).refused(says);
    }
    assert!(cluster.ok(&["down"]).contains("nothing runs"));
    assert!(!cluster.dir().exists());
}
