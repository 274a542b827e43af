//! What `run --summary` prints when its program has ended.

use crate::cli::{Global, complain};
use crate::operate::paging::{percent, reasons};
use crate::units::show_size;
use fatewire_pager::Summary;
use std::io::Write;
use std::time::Duration;

/// Prints on stderr, since stdout is the program's.
pub fn print(global: &Global, task: &str, &Summary { elapsed, stalled, last, fullest, waits }: &Summary) {
    let (share, stall_seconds) =
        (stalled.div_duration_f64(elapsed), Duration::from_nanos(last.stall_nanos).as_secs_f64());
    if global.json {
        let summary = serde_json::json!({
            "task": task,
            "seconds": elapsed.as_secs_f64(),
            "faults": last.faults,
            "remote_faults": last.remote_faults,
            "stall_seconds": stall_seconds,
            "room_stall_seconds": waits.room.as_secs_f64(),
            "remote_stall_seconds": waits.remote.as_secs_f64(),
            "first_touch_stall_seconds": waits.first_touch.as_secs_f64(),
            "remote_fault_p50_us": waits.remote_p50.as_micros(),
            "remote_fault_p99_us": waits.remote_p99.as_micros(),
            "stall_share": share,
            "local_limit_bytes": last.cap_bytes,
            "peak_local_bytes": fullest.total_bytes(),
            "peak_local": fullest,
        });
        let _ = writeln!(std::io::stderr(), "{summary}");
        return;
    }
    complain(&format!(
        "task {task} stalled for {} of {:.2} s: {} faults, {} of them remote, took its threads {stall_seconds:.2} s",
        percent(share),
        elapsed.as_secs_f64(),
        last.faults,
        last.remote_faults,
    ));
    complain(&format!(
        "task {task} had at most {} local ({}), and its last cap was {}",
        show_size(fullest.total_bytes()),
        reasons(&fullest),
        show_size(last.cap_bytes)
    ));
}
