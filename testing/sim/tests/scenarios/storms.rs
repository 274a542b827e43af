//! A sample of the seeds that `fatewire-sim` runs by the hundred thousand.

use fatewire_sim::{Report, storm};

#[test]
fn two_thousand_storms_break_no_promise_and_reach_the_hard_cases() {
    let mut total = Report::default();
    for seed in 0..2000 {
        let report = storm(seed);
        assert_eq!(
            report.tally.broken(),
            [],
            "replay with `fatewire-sim --seed {seed} --trace debug`\n{}",
            report.tally
        );
        total.add(report);
    }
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
fn a_seed_replays_exactly() {
    for seed in 0..100 {
        let [first, again] = [storm(seed), storm(seed)].map(|report| (report.coverage, report.tally.to_string()));
        assert_eq!(first, again, "seed {seed}");
    }
}
