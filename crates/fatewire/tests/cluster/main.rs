//! Tests on real processes. Each starts a cluster of its own through [`harness::Cluster`].

mod harness;

mod launch;
