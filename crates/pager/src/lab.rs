//! Knobs and counters for comparing policies.
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The counters.
pub static COUNTERS: Mutex<Vec<(&str, &AtomicU64)>> = Mutex::new(Vec::new());

/// Prints the counters.
pub fn dump() {
    if std::env::var_os("PAGER_COUNT").is_some() {
        let mut all: Vec<_> =
            COUNTERS.lock().unwrap().iter().map(|(n, c)| format!("{n}={}", c.load(Relaxed))).collect();
        all.sort();
        if let Ok(p) = std::env::var("PAGER_KEYS") {
            all.retain(|x| p.split(',').any(|k| x.starts_with(k)));
        }
        eprintln!("{}", all.join(" "));
    }
}

/// A knob.
#[macro_export]
macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("PAGER_", $name)).ok().and_then(|v| v.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}

/// A counter.
#[macro_export]
macro_rules! count {
    ($name:literal, $n:expr) => {{
        static C: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
        static ONCE: std::sync::Once = std::sync::Once::new();
        ONCE.call_once(|| $crate::lab::COUNTERS.lock().unwrap().push(($name, &C)));
        C.fetch_add($n as u64, std::sync::atomic::Ordering::Relaxed);
    }};
}
