//! The cap covers all that a task costs its host.

use crate::harness::Cluster;
use crate::tenant::{SMALL, build};

#[test]
fn paged_memory_makes_room_for_what_cannot_be_paged() {
    let cluster = Cluster::up_with(SMALL);
    let overhead = build(&cluster, "overhead", &[]);
    for kind in ["file", "stack", "tables"] {
        assert_eq!(cluster.ok(&["run", "--local", "24MiB", "--", &overhead, "24", kind]), "right\n", "{kind}");
    }
}
