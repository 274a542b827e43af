//! What `bench fate` prints.

use serde::Serialize;
use std::fmt::Write;
use std::time::Duration;

/// The results of one run.
#[derive(Clone, Default, Serialize)]
pub struct Figures {
    /// Tasks and regions of the domain that were not declared, or had no notice.
    pub missed: usize,
    /// Tasks and regions outside the domain that were declared.
    pub extra: usize,
    /// Tasks that had an acknowledgement, and programs that ran, after the declaration.
    pub late_acks: usize,
    /// Bystanders' reads that did not return what they had written.
    pub wrong: u64,
    pub kill_to_last_ack_ms: f64,
    pub kill_to_declared_ms: f64,
    pub declared_to_first_notice_ms: f64,
    pub declared_to_last_notice_ms: f64,
    pub kill_to_last_notice_ms: f64,
    pub kill_to_last_exit_ms: f64,
    pub bystander_stall_ms: f64,
    /// The most by which the declaration may have been placed too early, as when the controller is on other hosts.
    pub clock_error_ms: f64,
    /// The part of `clock_error_ms` that comes from assuming that a leader which cannot be asked gave its verdict as
    /// soon as it had the proposal.
    pub unwitnessed_ms: f64,
    pub writes_per_s: u64,
}

/// The results of all runs. The top-level figures are the sums of the counts, and the worst of the other figures.
#[derive(Serialize)]
pub struct Report {
    tasks: usize,
    #[serde(flatten)]
    worst: Figures,
    runs: Vec<Figures>,
}

pub fn milliseconds(span: Duration) -> f64 {
    (span.as_secs_f64() * 1e5).round() / 100.0
}

impl Report {
    pub fn new(tasks: usize, runs: Vec<Figures>) -> Self {
        let worse = |one: Figures, other: Figures| Figures {
            missed: one.missed + other.missed,
            extra: one.extra + other.extra,
            late_acks: one.late_acks + other.late_acks,
            wrong: one.wrong + other.wrong,
            kill_to_last_ack_ms: one.kill_to_last_ack_ms.max(other.kill_to_last_ack_ms),
            kill_to_declared_ms: one.kill_to_declared_ms.max(other.kill_to_declared_ms),
            declared_to_first_notice_ms: one.declared_to_first_notice_ms.max(other.declared_to_first_notice_ms),
            declared_to_last_notice_ms: one.declared_to_last_notice_ms.max(other.declared_to_last_notice_ms),
            kill_to_last_notice_ms: one.kill_to_last_notice_ms.max(other.kill_to_last_notice_ms),
            kill_to_last_exit_ms: one.kill_to_last_exit_ms.max(other.kill_to_last_exit_ms),
            bystander_stall_ms: one.bystander_stall_ms.max(other.bystander_stall_ms),
            clock_error_ms: one.clock_error_ms.max(other.clock_error_ms),
            unwitnessed_ms: one.unwitnessed_ms.max(other.unwitnessed_ms),
            writes_per_s: one.writes_per_s.min(other.writes_per_s),
        };
        Self { tasks, worst: runs.iter().cloned().reduce(worse).unwrap_or_default(), runs }
    }

    /// Whether exactly the domain died, and nobody had a wrong or a late answer.
    pub fn is_exact(&self) -> bool {
        let Figures { missed, extra, late_acks, wrong, .. } = self.worst;
        (missed, extra, late_acks, wrong) == (0, 0, 0, 0)
    }

    pub fn text(&self) -> String {
        let Figures { missed, extra, late_acks, wrong, writes_per_s, .. } = self.worst;
        let mut text = format!(
            "{} tasks, at least {writes_per_s} writes/s: {missed} missed, {extra} extra, {late_acks} late acks, \
             {wrong} wrong\n{:<30}{:>10}{:>10}\n",
            self.tasks,
            format!("ms, runs: {}", self.runs.len()),
            "median",
            "worst",
        );
        let mut line = |name: &str, figure: fn(&Figures) -> f64| {
            let mut all: Vec<_> = self.runs.iter().map(figure).collect();
            all.sort_by(f64::total_cmp);
            let _ = writeln!(text, "{name:<30}{:>10.1}{:>10.1}", all[all.len() / 2], figure(&self.worst));
        };
        line("kill to last acknowledgement", |run| run.kill_to_last_ack_ms);
        line("kill to declaration", |run| run.kill_to_declared_ms);
        line("declaration to first notice", |run| run.declared_to_first_notice_ms);
        line("declaration to last notice", |run| run.declared_to_last_notice_ms);
        line("kill to last notice", |run| run.kill_to_last_notice_ms);
        line("kill to last exit", |run| run.kill_to_last_exit_ms);
        line("bystanders' longest stall", |run| run.bystander_stall_ms);
        if self.worst.clock_error_ms > 0.0 {
            line("declaration placed early by ≤", |run| run.clock_error_ms);
        }
        if self.worst.unwitnessed_ms > 0.0 {
            line("of that, with the leader lost", |run| run.unwitnessed_ms);
        }
        text
    }
}
