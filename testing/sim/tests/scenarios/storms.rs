//! A sample of the seeds that `fatewire-sim` runs by the hundred thousand.

use fatewire_sim::{Report, bad_links, storm};
use std::sync::Mutex;

#[test]
fn two_thousand_storms_break_no_promise_and_reach_the_hard_cases() {
    let (total, shards) = (Mutex::new(Report::default()), std::thread::available_parallelism().unwrap().get());
    let play = |shard| {
        for seed in (0..2000).skip(shard).step_by(shards) {
            let report = storm(seed);
            let tally = &report.tally;
            assert_eq!(tally.broken(), [], "replay with `fatewire-sim --seed {seed} --trace debug`\n{tally}");
            total.lock().unwrap().add(report);
        }
    };
    std::thread::scope(|scope| (0..shards).for_each(|shard| drop(scope.spawn(move || play(shard)))));
    let total = total.into_inner().unwrap();
    for hard in [
        "switch failovers",
        "copies rebuilt",
        "regions tainted",
        "links made",
        "regions moved off a busy pipeline",
        "stale proposals",
        "hosts taken down",
        "slow links",
        "faults that a takeover mends",
        "commits with copies on one host",
        "refusals for want of room",
        "volumes restarted from their disks",
        "watermark queries that ended none",
    ] {
        assert!(total.coverage[hard] > 100, "too few {hard}: {:?}", total.coverage);
    }
}

#[test]
fn one_hosts_bad_link_costs_no_other_host_a_part() {
    let mut total = Report::default();
    for seed in 0..200 {
        let report = bad_links(seed);
        assert_eq!(report.tally.broken(), [], "replay with `fatewire-sim --bad-links --seed {seed}`\n{}", report.tally);
        total.add(report);
    }
    assert!(total.coverage["stuck links replaced"] > 1000, "{:?}", total.coverage);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..100 {
        let [first, again] = [storm(seed), storm(seed)].map(|report| (report.coverage, report.tally.to_string()));
        assert_eq!(first, again, "seed {seed}");
    }
}
