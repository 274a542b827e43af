//! A service moves with its memory while parts fail.

use fatewire_sim::{Report, moves};

#[test]
fn a_program_that_moves_never_runs_twice_or_goes_back() {
    let mut total = Report::default();
    let _printing =
        std::env::var("FATEWIRE_TRACE").ok().map(|level| fatewire_sim::trace::print(level.parse().unwrap()));
    for seed in 0..200 {
        println!("seed {seed}");
        let report = moves(seed);
        assert_eq!(report.tally.broken(), [], "{}", report.tally);
        total.add(report);
    }
    for hard in [
        "mishaps while the source leaves",
        "mishaps while only the region is left",
        "moves after which the source ran on",
        "moves that kept the memory",
        "moves that ended in a start with empty memory",
    ] {
        assert!(total.coverage[hard] > 50, "too few {hard}: {:?}", total.coverage);
    }
}
