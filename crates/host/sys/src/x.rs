//! Switches and counters for experiments.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub static ALL: std::sync::Mutex<Vec<(&str, &AtomicU64)>> = std::sync::Mutex::new(Vec::new());
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<i64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *V }}; }
#[macro_export]
macro_rules! tally { ($n:literal, $d:expr) => {{ static V: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0); let d = ($d) as u64; if d > 0 && V.fetch_add(d, std::sync::atomic::Ordering::Relaxed) == 0 { $crate::x::ALL.lock().unwrap().push(($n, &V)); } }}; }
pub fn dump(cap: i64) {
    use std::io::Write;
    let mut all: Vec<_> = std::mem::take(&mut *ALL.lock().unwrap()).iter().map(|(n, v)| format!("{n}={:.1}k", v.load(Relaxed) as f64 / 1e3)).collect();
    all.sort();
    if let Ok(path) = std::env::var("TALLY") && !all.is_empty() {
        std::fs::File::options().create(true).append(true).open(path).unwrap().write_all(format!("cap {} {}\n", cap / 256, all.join(" ")).as_bytes()).unwrap();
    }
}
