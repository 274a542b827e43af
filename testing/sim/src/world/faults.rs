//! The faults of the simulated world: crashes, power failures, pauses, and links that are cut, slowed or reset.

use super::net::Latency;
use super::{ProcessId, SiteId, Thread, World};
use fatewire_check::record::Nanos;
use fatewire_wire::{Closure, Lane, PipelineId};
use rand::Rng;

/// The longest wait for a retransmission once packets get through again.
pub(super) const RETRANSMIT: Nanos = 5_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// The process exits. All the frames that it has sent arrive, and then its links close.
    Exit,
    /// The process crashes. Its last frames may be lost, and then its links close.
    Crash,
    /// The site loses power. The process's last frames may be lost, and its peers see no close.
    PowerLoss,
}

impl World {
    pub fn latency(&self) -> Latency {
        self.net.latency
    }

    pub fn set_latency(&mut self, latency: Latency) {
        self.net.latency = latency;
    }

    pub fn set_parts_apart(&mut self, are_apart: bool) {
        self.net.are_parts_apart = are_apart;
    }

    pub fn set_back_off(&mut self, span: Nanos) {
        self.net.back_off = span;
    }

    pub fn kill(&mut self, process: ProcessId) {
        self.end(process, Ending::Crash);
    }

    /// Ends every process at `site` without closing its links. The site is unreachable until a process starts there
    /// again.
    pub fn cut_power(&mut self, site: SiteId) {
        self.sites[site].powered = false;
        for process in self.processes_at(site) {
            self.end(process, Ending::PowerLoss);
        }
    }

    pub(super) fn end(&mut self, id: ProcessId, ending: Ending) {
        let process = &mut self.processes[id];
        if std::mem::take(&mut process.runners).is_empty() {
            return;
        }
        let site = process.site;
        process.lanes = None;
        process.paused = false;
        process.output_held = false;
        for index in 0..self.net.pipes.len() {
            let pipe = &self.net.pipes[index];
            let dial_unanswered = self.net.pipes[index & !1].to.is_none();
            if pipe.from.process != id || pipe.local || dial_unanswered {
                continue;
            }
            if ending != Ending::Exit {
                let cut = pipe.to.is_some_and(|to| self.net.cuts.contains(&(site, self.processes[to.process].site)));
                self.net.lose_tail(index, cut);
            }
            if ending != Ending::PowerLoss {
                self.net.hang_up(index, Closure::Ended);
            }
        }
        self.net.retry_stuck(RETRANSMIT);
    }

    /// Pauses a process. If `mid_turn` is true, frames that it has sent but that have not arrived yet are held until it
    /// resumes.
    pub fn pause(&mut self, process: ProcessId, mid_turn: bool) {
        if self.is_alive(process) {
            self.processes[process].paused = true;
            self.processes[process].output_held = mid_turn;
        }
    }

    /// Pauses only the data lanes.
    pub fn starve(&mut self, process: ProcessId) {
        self.processes[process].is_starved = true;
    }

    pub fn resume(&mut self, process: ProcessId) {
        self.processes[process].is_starved = false;
        self.processes[process].paused = false;
        self.processes[process].output_held = false;
        let data = (0..).map(|pipeline| Lane::Data(PipelineId(pipeline)));
        for lane in [Lane::Control].into_iter().chain(data).take(self.processes[process].runners.len()) {
            self.wake(Thread { process, lane }, self.net.now);
        }
        self.net.retry_stuck(self.net.latency.hop);
    }

    /// Holds back whatever `from` sends to `to`.
    pub fn cut(&mut self, from: SiteId, to: SiteId) {
        self.net.cuts.push((from, to));
    }

    /// Undoes one [`World::cut`].
    pub fn mend(&mut self, from: SiteId, to: SiteId) {
        if let Some(at) = self.net.cuts.iter().position(|cut| *cut == (from, to)) {
            self.net.cuts.swap_remove(at);
            self.net.retry_stuck(RETRANSMIT);
        }
    }

    /// Starts or stops holding back what `from` sends to `to` on the links that carry pages.
    pub fn cut_page_links(&mut self, from: SiteId, to: SiteId, is_cut: bool) {
        self.net.page_cuts.retain(|cut| *cut != (from, to));
        self.net.page_cuts.extend(is_cut.then_some((from, to)));
        self.net.retry_stuck(RETRANSMIT);
    }

    /// Starts or stops holding back the frames from `from` to `to` that are as large as a page, and all that follow them.
    pub fn shrink_mtu(&mut self, from: SiteId, to: SiteId, is_small: bool) {
        self.net.small_mtus.retain(|pair| *pair != (from, to));
        self.net.small_mtus.extend(is_small.then_some((from, to)));
        self.net.retry_stuck(RETRANSMIT);
    }

    /// Makes the links that `from` has dialled to data lanes of `to` drop everything for good. Neither end is told.
    pub fn swallow_page_links(&mut self, from: SiteId, to: SiteId) {
        for link in self.net.pipes.chunks_mut(2) {
            let is_there = |thread: Thread| thread.lane != Lane::Control && self.processes[thread.process].site == to;
            if !link[0].local && self.processes[link[0].from.process].site == from && link[0].to.is_some_and(is_there) {
                link.iter_mut().for_each(|pipe| pipe.severed = true);
            }
        }
    }

    /// Makes each link that `from` has dialled to `to` drop everything for good, with a chance of one in three.
    pub fn swallow_some_links(&mut self, from: SiteId, to: SiteId) {
        for index in (0..self.net.pipes.len()).step_by(2) {
            let pipe = &self.net.pipes[index];
            let ends = pipe.to.map(|to| (self.processes[pipe.from.process].site, self.processes[to.process].site));
            if !pipe.local && !pipe.ended && ends == Some((from, to)) && self.net.random.random_ratio(1, 3) {
                self.net.pipes[index..=index + 1].iter_mut().for_each(|pipe| pipe.severed = true);
                self.hold_up(index);
            }
        }
    }

    /// Starts or stops dropping the dials from `from` to `to`.
    pub fn drop_dials(&mut self, from: SiteId, to: SiteId, are_dropped: bool) {
        self.net.dropped_dials.retain(|pair| *pair != (from, to));
        self.net.dropped_dials.extend(are_dropped.then_some((from, to)));
        self.net.retry_stuck(RETRANSMIT);
    }

    /// Sets the percentage of packets from `from` to `to` that are lost.
    pub fn lose_packets(&mut self, from: SiteId, to: SiteId, percent: u32) {
        self.net.losses.retain(|(a, b, _)| (*a, *b) != (from, to));
        self.net.losses.extend((percent > 0).then_some((from, to, percent)));
    }

    /// Starts or stops rejecting what `from` sends to `to`, as a firewall does.
    pub fn reject(&mut self, from: SiteId, to: SiteId, is_rejected: bool) {
        self.net.rejects.retain(|pair| *pair != (from, to));
        self.net.rejects.extend(is_rejected.then_some((from, to)));
        self.net.retry_stuck(RETRANSMIT);
    }

    /// Delays whatever `from` sends to `to`, or only on the links that carry pages.
    pub fn slow_down(&mut self, from: SiteId, to: SiteId, delay: Nanos, pages_only: bool) {
        self.net.delays.push((from, to, delay, pages_only));
    }

    /// Undoes one [`World::slow_down`].
    pub fn speed_up(&mut self, from: SiteId, to: SiteId, delay: Nanos, pages_only: bool) {
        if let Some(at) = self.net.delays.iter().position(|slow| *slow == (from, to, delay, pages_only)) {
            self.net.delays.swap_remove(at);
        }
    }

    /// Resets each link between sites `a` and `b` that is `wanted`, given its lane and whether `a` dialled it, with probability `chance`. The last frames
    /// in flight may be lost.
    pub fn reset_links(&mut self, a: SiteId, b: SiteId, wanted: impl Fn(Lane, bool) -> bool, chance: f64) {
        for index in (0..self.net.pipes.len()).step_by(2) {
            let pipe = &self.net.pipes[index];
            let Some(to) = pipe.to.filter(|_| !pipe.local && !pipe.ended) else { continue };
            let ends = (self.processes[pipe.from.process].site, self.processes[to.process].site);
            if (ends == (a, b) || ends == (b, a))
                && wanted(to.lane, ends == (a, b))
                && self.net.random.random_bool(chance)
            {
                for (index, ends) in [(index, ends), (index + 1, (ends.1, ends.0))] {
                    self.net.lose_tail(index, self.net.cuts.contains(&ends));
                    self.net.hang_up(index, Closure::Broken);
                }
            }
        }
    }
}
