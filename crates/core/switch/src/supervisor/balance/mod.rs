//! The load balancer. When other regions keep a region's pipeline or blade busy for a while, it asks the controller to
//! move that region.
//!
//! A region moves only to a place whose load is at most half of the load of the neighbours that it leaves. Each such
//! move lowers the sum of the squares of the loads, so under steady demand the moves come to an end. In case demand
//! follows the moves, a region has a cooldown after each one, which doubles every time. A move that the controller
//! refuses also starts a cooldown.

mod disks;

use super::Base;
use crate::Map;
use crate::mail::Activity;
use fatewire_wire::command::{Command, MoveRequest, MoveRoute};
use fatewire_wire::view::{PartKind, PartState, View};
use fatewire_wire::{GroupId, PartId, PipelineId, RegionId, SwitchEpoch, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Moving a region off a blade means copying it, so the overload must last this many times [`Balancing::patience`].
const BLADE_PATIENCE: u32 = 3;

/// A blade has one thread for each pipeline, so it counts as busy only at this many times [`Balancing::busy`].
const BLADE_BUSY_FACTOR: u64 = 5;

/// A region is never moved if its own load is less than the busy threshold divided by this.
const IDLE_FRACTION: u64 = 200;

/// The cooldown after a region's first move, in windows, and the most times that it doubles.
const COOLDOWN_WINDOWS: u32 = 30;
const COOLDOWN_DOUBLINGS_MAX: u32 = 5;

/// The settings of the load balancer.
#[derive(Clone, Copy, Debug)]
pub struct Balancing {
    /// The number of pipelines in the switch.
    pub pipelines: u16,
    /// The period over which load is summed. At most one region moves for load in each period.
    pub window: Duration,
    /// The number of requests in one window at which the other regions on a pipeline count as busy neighbours.
    pub busy: u64,
    /// The number of consecutive windows in which a move off a pipeline must be worthwhile before it is made.
    pub patience: u32,
}

impl Balancing {
    /// The settings for a real switch. The window is one second, so `busy` is in requests a second.
    pub fn of(pipelines: u16, busy: u64) -> Self {
        Self { pipelines, window: Duration::from_secs(1), busy, patience: 3 }
    }
}

/// For each place, which is a pipeline or a blade, the number of requests to each region in one window.
type Loads<Place> = BTreeMap<Place, BTreeMap<RegionId, u64>>;

#[derive(Debug, PartialEq, Eq)]
struct Choice<Place> {
    region: RegionId,
    neighbours: u64,
    from: Place,
    to: Vec<Place>,
}

/// Chooses the moves between places of one kind: either pipelines or blades.
struct Planner<Place> {
    window: Duration,
    busy: u64,
    patience: u32,
    /// For each place, the number of consecutive windows in which one of its regions would have been better off
    /// elsewhere.
    streaks: BTreeMap<Place, u32>,
    /// For each region that has moved, the end of its cooldown and the number of its moves.
    cooldowns: BTreeMap<RegionId, (Time, u32)>,
}

impl<Place: Copy + Ord> Planner<Place> {
    fn new(window: Duration, busy: u64, patience: u32) -> Self {
        Self { window, busy, patience, streaks: BTreeMap::new(), cooldowns: BTreeMap::new() }
    }

    /// Takes the `loads` of one window, and returns the move that is due, if any. `places` returns the places that a
    /// region already occupies.
    fn weigh(
        &mut self,
        now: Time,
        loads: &Loads<Place>,
        places: impl Fn(RegionId) -> BTreeSet<Place>,
    ) -> Option<Choice<Place>> {
        let mut totals: Vec<(u64, Place)> = loads.iter().map(|(place, load)| (load.values().sum(), *place)).collect();
        totals.sort_unstable();
        let least = totals.first()?.0;
        let best = |&(total, from): &(u64, Place)| {
            let may_move = |region: &RegionId| self.cooldowns.get(region).is_none_or(|(until, _)| *until <= now);
            let gains = |own: u64| own >= self.busy / IDLE_FRACTION && total - own >= self.busy.max(2 * least);
            let mut movers: Vec<_> = loads[&from].iter().filter(|(id, own)| gains(**own) && may_move(id)).collect();
            movers.sort_by_key(|(_, own)| Reverse(**own));
            movers.into_iter().find_map(|(&region, own)| {
                let (neighbours, taken) = (total - own, places(region));
                let free = || totals.iter().filter(|(load, to)| 2 * load <= neighbours && !taken.contains(to));
                // Offer every place that is about as quiet as the quietest one. The controller chooses among them.
                let ceiling = free().next()?.0 + neighbours / 8;
                let to = free().take_while(|(load, _)| *load <= ceiling).map(|(_, to)| *to).collect();
                Some(Choice { region, neighbours, from, to })
            })
        };
        let choices: Vec<_> = totals.iter().rev().filter_map(best).collect();
        let streak = |from: Place| (from, self.streaks.get(&from).map_or(1, |streak| streak.saturating_add(1)));
        self.streaks = choices.iter().map(|choice| streak(choice.from)).collect();
        choices.into_iter().find(|choice| self.streaks[&choice.from] >= self.patience)
    }

    fn moved(&mut self, now: Time, choice: &Choice<Place>) {
        self.streaks.remove(&choice.from);
        let (until, moves) = self.cooldowns.entry(choice.region).or_default();
        *until = now + self.window * (COOLDOWN_WINDOWS << COOLDOWN_DOUBLINGS_MAX.min(*moves));
        *moves = moves.saturating_add(1);
    }
}

pub struct Balancer {
    settings: Balancing,
    switch_epoch: SwitchEpoch,
    window_ends: Time,
    requests: Map<GroupId, u64>,
    pipelines: Planner<PipelineId>,
    blades: Planner<PartId>,
    disks: disks::Disks,
}

impl Balancer {
    pub fn new(now: Time, switch_epoch: SwitchEpoch, settings: Balancing) -> Self {
        let Balancing { window, busy, patience, .. } = settings;
        Self {
            settings,
            switch_epoch,
            window_ends: now + window,
            requests: Map::default(),
            pipelines: Planner::new(window, busy, patience),
            blades: Planner::new(window, busy * BLADE_BUSY_FACTOR, patience * BLADE_PATIENCE),
            disks: disks::Disks::default(),
        }
    }

    pub fn count(&mut self, activities: &[Activity]) {
        for activity in activities {
            *self.requests.entry(activity.group).or_default() += activity.requests;
            self.disks.count(activity);
        }
    }

    /// If the window is over, proposes the moves that are due. `calm` is false during a suspected failure or a rebuild,
    /// and the window's request counts are then discarded as unrepresentative.
    pub fn tick(&mut self, now: Time, base: &mut Base, calm: bool) {
        if now < self.window_ends {
            return;
        }
        self.window_ends = now + self.settings.window;
        let mut requests = std::mem::take(&mut self.requests);
        if !calm {
            requests.clear();
        }
        if let Some(request) = self.choose(now, base.uplink.view(), &requests) {
            tracing::info!(?request, "asking to move a region away from busy neighbours");
            base.uplink.propose(now, Command::Balance { switch: self.switch_epoch, request });
        }
        self.disks.overlook(|part| base.watch.is_silent(part));
        let has_slow_link = |part| base.watch.has_slow_link(part);
        for request in self.disks.choose(now, self.settings.window, base.uplink.view(), has_slow_link) {
            tracing::warn!(?request, "asking to move a volume's copy off a slow disk or link");
            base.uplink.propose(now, Command::Balance { switch: self.switch_epoch, request });
        }
    }

    fn choose(&mut self, now: Time, view: &View, requests: &Map<GroupId, u64>) -> Option<MoveRequest> {
        let open = view.parts.iter().filter(|(_, it)| it.kind == PartKind::Memory && it.state == PartState::Live);
        let mut blades: Loads<_> =
            open.filter(|(_, it)| !it.drained && !it.is_on_disk).map(|(id, _)| (*id, BTreeMap::new())).collect();
        let mut pipelines: Loads<_> =
            (0..self.settings.pipelines).map(|id| (PipelineId(id), BTreeMap::new())).collect();
        for (row, count) in requests.iter().filter_map(|(id, count)| Some((view.groups.get(id)?, *count))) {
            let add = |load: &mut BTreeMap<_, _>| *load.entry(row.region).or_default() += count;
            pipelines.entry(row.pipeline).and_modify(add);
            // Every member is charged. Only one of them answers reads, but which one depends on the membership.
            for member in &row.members {
                blades.entry(member.part).and_modify(add);
            }
        }
        self.pipelines.cooldowns.retain(|region, _| view.regions.contains_key(region));
        self.blades.cooldowns.retain(|region, _| view.regions.contains_key(region));

        let groups = |region| view.regions[&region].extents.iter().map(|extent| &view.groups[&extent.group]);
        let pipeline = self.pipelines.weigh(now, &pipelines, |region| groups(region).map(|row| row.pipeline).collect());
        let copies = |region| groups(region).flat_map(|row| row.copies()).map(|incarnation| incarnation.part).collect();
        let blade = self.blades.weigh(now, &blades, copies);
        let (region, neighbours, route) = if let Some(choice) = pipeline {
            self.pipelines.moved(now, &choice);
            (choice.region, choice.neighbours, MoveRoute::Pipeline { from: choice.from, to: choice.to })
        } else {
            let choice = blade?;
            self.blades.moved(now, &choice);
            (choice.region, choice.neighbours, MoveRoute::Blade { from: choice.from, to: choice.to })
        };
        let neighbours = u64::try_from(u128::from(neighbours) * 1000 / self.settings.window.as_millis().max(1));
        Some(MoveRequest { region, neighbours: neighbours.unwrap_or(u64::MAX), route })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(1);

    /// Simulates `windows` windows on four places, with region `n` at `homes[n]`. Returns the window and the region of
    /// each move.
    fn play(homes: &mut [u8], windows: u32, demand: impl Fn(u32, usize, &[u8]) -> u64) -> Vec<(u32, usize)> {
        let (mut planner, mut moves) = (Planner::new(WINDOW, 1000, 3), Vec::new());
        let index = |region: RegionId| usize::try_from(region.0).unwrap();
        for window in 1..=windows {
            let mut loads: Loads<u8> = (0..4).map(|place| (place, BTreeMap::new())).collect();
            for (region, home) in homes.iter().enumerate() {
                loads.entry(*home).or_default().insert(RegionId(region as u64), demand(window, region, homes));
            }
            let now = Time(0) + WINDOW * window;
            if let Some(choice) = planner.weigh(now, &loads, |region| [homes[index(region)]].into()) {
                planner.moved(now, &choice);
                homes[index(choice.region)] = choice.to[0];
                moves.push((window, index(choice.region)));
            }
        }
        moves
    }

    #[test]
    fn the_quiet_region_leaves_the_busy_one_and_then_all_is_still() {
        assert_eq!(play(&mut [0, 0], 1000, |_, region, _| [9000, 50][region]), [(3, 1)]);
    }

    #[test]
    fn nothing_moves_for_a_burst_a_light_load_an_idle_region_or_a_small_gain() {
        assert_eq!(play(&mut [0, 0], 100, |window, _, _| if window % 3 == 0 { 0 } else { 9000 }), []);
        assert_eq!(play(&mut [0, 0], 100, |_, _, _| 999), []);
        assert_eq!(play(&mut [0, 0], 100, |_, region, _| [9000, 4][region]), []);
        assert_eq!(play(&mut [0, 0, 1, 2, 3], 100, |_, region, _| if region < 2 { 9000 } else { 4501 }), []);
    }

    #[test]
    fn a_crowd_spreads_out_and_no_region_moves_twice() {
        let mut homes = [0; 8];
        let moves = play(&mut homes, 1000, |_, _, _| 2000);
        homes.sort_unstable();
        assert_eq!((homes, moves.len()), ([0, 0, 1, 1, 2, 2, 3, 3], 6));
    }

    #[test]
    fn a_region_that_is_followed_by_the_load_moves_ever_more_seldom() {
        let chased = |_, region, homes: &[u8]| match region {
            0 => 50,
            _ if homes[region] == homes[0] => 9000,
            _ => 0,
        };
        let moves = play(&mut [0, 0, 1, 2, 3], 1000, chased);
        assert_eq!(moves.iter().map(|(window, _)| *window).collect::<Vec<_>>(), [3, 35, 97, 219, 461, 943]);
    }
}
