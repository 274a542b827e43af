//! Tests on real processes. Each starts a cluster of its own through [`harness::Cluster`].

mod browser;
mod drive;
mod harness;
mod tenant;
mod upgrade;
mod witness;

mod balance;
mod bench_pages;
mod controller;
mod docs;
mod endings;
mod failures;
mod files;
mod hosts;
mod launch;
mod nbd;
mod neighbours;
mod operate;
mod page;
mod run;
mod run_cap;
mod run_changes;
mod run_debug;
mod run_fate;
mod run_memory;
mod run_sandboxes;
mod run_shared;
mod run_signals;
mod run_small;
mod services;
mod stops;
mod storage;
mod taint;
mod takeovers;
mod tasks;
