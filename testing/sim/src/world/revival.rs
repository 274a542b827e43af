//! Models how the real driver replaces a link that the network holds up, once a new connection would work.

use super::net::link_of;
use super::{Due, World};
use fatewire_check::record::Nanos;
use fatewire_wire::{Closure, Lane};
use rand::Rng;

/// When a link that has got stuck is first probed, and how often from then on.
pub(super) const FIRST_PROBE: Nanos = 100_000_000;
const PROBE_INTERVAL: Nanos = 25_000_000;

/// The longest wait for TCP's own retransmission.
pub(super) const BACK_OFF_MAX: Nanos = 1_000_000_000;

impl World {
    /// From now on a link that was cut waits for TCP's back-off, unless it is replaced first.
    pub fn replace_stuck_links(&mut self) {
        self.net.replaces_links = true;
    }

    /// Records that the network holds up pipe `index`.
    pub(super) fn hold_up(&mut self, index: usize) {
        if self.net.replaces_links && !std::mem::replace(&mut self.net.pipes[index].is_held_up, true) {
            self.net.plan(self.net.now + FIRST_PROBE, Due::Probe(index));
        }
    }

    pub(super) fn probe(&mut self, index: usize) {
        let (out, back) = (index & !1, index | 1);
        let pipes = &self.net.pipes;
        let Some(to) = pipes[out].to.filter(|_| pipes[index].is_held_up && !pipes[out].ended) else { return };
        let (dialler, listener) = (pipes[out].from.process, to.process);
        if !self.is_alive(dialler) || !self.is_alive(listener) {
            return;
        }
        let (a, b) = (self.processes[dialler].site, self.processes[listener].site);
        let net = &self.net;
        let is_barred = [&net.cuts, &net.small_mtus, &net.rejects, &net.page_cuts]
            .iter()
            .any(|faults| faults.contains(&(a, b)) || faults.contains(&(b, a)));
        if is_barred || net.dropped_dials.contains(&(a, b)) || !self.is_running(dialler) || !self.is_running(listener) {
            return self.net.plan(self.net.now + PROBE_INTERVAL, Due::Probe(index));
        }
        self.net.lose_tail(back, true);
        // A control link is reset only later, so what it had sent may yet arrive, after the next link's frames.
        let is_control = self.net.lane_dialled(link_of(out)) == Lane::Control;
        let late = self.net.now + if is_control { self.net.random.random_range(0..BACK_OFF_MAX) } else { 0 };
        self.net.lose_tail(out, !is_control);
        for pipe in [out, back] {
            (self.net.pipes[pipe].severed, self.net.pipes[pipe].is_held_up) = (false, false);
        }
        self.net.hang_up(back, Closure::Stuck);
        self.net.hang_up(out, Closure::Broken);
        self.net.pipes[out].queue.iter_mut().for_each(|(at, _)| *at = late.max(*at));
        self.net.plan(late, Due::Deliver(out));
        self.replaced_links += 1;
    }
}
