//! Tests on real processes. Each starts a cluster of its own through [`harness::Cluster`].

mod browser;
mod harness;

mod controller;
mod docs;
mod launch;
mod nbd;
mod page;
