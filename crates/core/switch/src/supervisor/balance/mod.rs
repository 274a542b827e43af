//! Noticing that a region has had busy neighbours for a while, on its pipeline or on a blade, and asking to move it.
//!
//! A region moves only to where the others' load is at most half of what it leaves. Each such move lowers the sum of
//! the squares of the loads, so under steady demand they come to an end. For demand that follows the moves, a region
//! rests after each, twice as long every time. The controller may refuse, which counts as a move.

mod disks;

use super::Base;
use crate::Map;
use crate::mail::Activity;
use fatewire_wire::command::{Command, Shift, Way};
use fatewire_wire::view::{PartKind, PartState, View};
use fatewire_wire::{GroupId, PartId, PipelineId, RegionId, SwitchEpoch, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Leaving a blade costs a copy, so it takes this many times the patience.
const BLADE_PATIENCE: u32 = 3;

/// A blade has a thread for each pipeline, so it takes this many times the load to crowd one.
const BLADE_HEAT: u64 = 5;

/// A region is left alone if its load is under this fraction of what counts as busy.
const IDLE_FRACTION: u64 = 200;

/// Windows for which a region rests after its first move, and how often that can double.
const REST: u32 = 30;
const REST_DOUBLINGS_MAX: u32 = 5;

/// How a switch balances its rack.
#[derive(Clone, Copy, Debug)]
pub struct Balancing {
    /// The switch's pipelines.
    pub pipelines: u16,
    /// Load is summed for this long, and then at most one region moves.
    pub window: Duration,
    /// The requests in a window that make a pipeline's other regions busy neighbours.
    pub busy: u64,
    /// Windows in a row for which leaving a pipeline must be worth while.
    pub patience: u32,
}

impl Balancing {
    /// For real parts, where `busy` is a rate a second.
    pub fn of(pipelines: u16, busy: u64) -> Self {
        Self { pipelines, window: Duration::from_secs(1), busy, patience: 3 }
    }
}

/// Each region's requests in one window, for each pipeline or each blade.
type Loads<Place> = BTreeMap<Place, BTreeMap<RegionId, u64>>;

#[derive(Debug, PartialEq, Eq)]
struct Choice<Place> {
    region: RegionId,
    neighbours: u64,
    from: Place,
    to: Vec<Place>,
}

/// Weighs places of one kind against each other.
struct Scale<Place> {
    window: Duration,
    busy: u64,
    patience: u32,
    /// Windows in a row for which some region would have been better off elsewhere.
    streaks: BTreeMap<Place, u32>,
    /// When each region that has moved may do so again, and how often it has.
    rests: BTreeMap<RegionId, (Time, u32)>,
}

impl<Place: Copy + Ord> Scale<Place> {
    fn new(window: Duration, busy: u64, patience: u32) -> Self {
        Self { window, busy, patience, streaks: BTreeMap::new(), rests: BTreeMap::new() }
    }

    /// Takes a window's loads, and returns the move that is due. `places` gives those that a region lies on.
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
            let restless = |region: &RegionId| self.rests.get(region).is_none_or(|(until, _)| *until <= now);
            let gains = |own: u64| own >= self.busy / IDLE_FRACTION && total - own >= self.busy.max(2 * least);
            let mut movers: Vec<_> = loads[&from].iter().filter(|(id, own)| gains(**own) && restless(id)).collect();
            movers.sort_by_key(|(_, own)| Reverse(**own));
            movers.into_iter().find_map(|(&region, own)| {
                let (neighbours, taken) = (total - own, places(region));
                let free = || totals.iter().filter(|(load, to)| 2 * load <= neighbours && !taken.contains(to));
                // The controller picks among those that are about as quiet as the quietest.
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
        let (until, moves) = self.rests.entry(choice.region).or_default();
        *until = now + self.window * (REST << REST_DOUBLINGS_MAX.min(*moves));
        *moves = moves.saturating_add(1);
    }
}

pub struct Balancer {
    settings: Balancing,
    switch_epoch: SwitchEpoch,
    window_ends: Time,
    requests: Map<GroupId, u64>,
    pipelines: Scale<PipelineId>,
    blades: Scale<PartId>,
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
            pipelines: Scale::new(window, busy, patience),
            blades: Scale::new(window, busy * BLADE_HEAT, patience * BLADE_PATIENCE),
            disks: disks::Disks::default(),
        }
    }

    pub fn count(&mut self, activities: &[Activity]) {
        for activity in activities {
            *self.requests.entry(activity.group).or_default() += activity.requests;
            self.disks.count(activity);
        }
    }

    /// Closes the window if it is over. Load that was measured while the rack was not `calm` says little.
    pub fn tick(&mut self, now: Time, base: &mut Base, calm: bool) {
        if now < self.window_ends {
            return;
        }
        self.window_ends = now + self.settings.window;
        let requests = Some(std::mem::take(&mut self.requests)).filter(|_| calm).unwrap_or_default();
        if let Some(shift) = self.choose(now, base.uplink.view(), &requests) {
            tracing::info!(?shift, "asking to move a region away from busy neighbours");
            base.uplink.propose(now, Command::Balance { switch: self.switch_epoch, shift });
        }
        let has_slow_link = |part| base.watch.has_slow_link(part);
        for shift in self.disks.choose(now, self.settings.window, base.uplink.view(), has_slow_link) {
            tracing::warn!(?shift, "asking to move a volume's copy off a slow disk or link");
            base.uplink.propose(now, Command::Balance { switch: self.switch_epoch, shift });
        }
    }

    fn choose(&mut self, now: Time, view: &View, requests: &Map<GroupId, u64>) -> Option<Shift> {
        let open = view.parts.iter().filter(|(_, it)| it.kind == PartKind::Memory && it.state == PartState::Live);
        let mut blades: Loads<_> = open.filter(|(_, it)| !it.drained).map(|(id, _)| (*id, BTreeMap::new())).collect();
        let mut pipelines: Loads<_> =
            (0..self.settings.pipelines).map(|id| (PipelineId(id), BTreeMap::new())).collect();
        for (row, count) in requests.iter().filter_map(|(id, count)| Some((view.groups.get(id)?, *count))) {
            let add = |load: &mut BTreeMap<_, _>| *load.entry(row.region).or_default() += count;
            pipelines.entry(row.pipeline).and_modify(add);
            // Only one member answers reads, but which one changes with the members.
            row.members.iter().for_each(|incarnation| _ = blades.entry(incarnation.part).and_modify(add));
        }
        self.pipelines.rests.retain(|region, _| view.regions.contains_key(region));
        self.blades.rests.retain(|region, _| view.regions.contains_key(region));

        let groups = |region| view.regions[&region].extents.iter().map(|extent| &view.groups[&extent.group]);
        let pipeline = self.pipelines.weigh(now, &pipelines, |region| groups(region).map(|row| row.pipeline).collect());
        let copies = |region| groups(region).flat_map(|row| row.copies()).map(|incarnation| incarnation.part).collect();
        let blade = self.blades.weigh(now, &blades, copies);
        let (region, neighbours, way) = if let Some(choice) = pipeline {
            self.pipelines.moved(now, &choice);
            (choice.region, choice.neighbours, Way::Pipeline { from: choice.from, to: choice.to })
        } else {
            let choice = blade?;
            self.blades.moved(now, &choice);
            (choice.region, choice.neighbours, Way::Blade { from: choice.from, to: choice.to })
        };
        let neighbours = u64::try_from(u128::from(neighbours) * 1000 / self.settings.window.as_millis().max(1));
        Some(Shift { region, neighbours: neighbours.unwrap_or(u64::MAX), way })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(1);

    /// Plays `windows` on four places, where region `n` lies at `homes[n]`. Returns each move's window and region.
    fn play(homes: &mut [u8], windows: u32, demand: impl Fn(u32, usize, &[u8]) -> u64) -> Vec<(u32, usize)> {
        let (mut scale, mut moves) = (Scale::new(WINDOW, 1000, 3), Vec::new());
        let index = |region: RegionId| usize::try_from(region.0).unwrap();
        for window in 1..=windows {
            let mut loads: Loads<u8> = (0..4).map(|place| (place, BTreeMap::new())).collect();
            for (region, home) in homes.iter().enumerate() {
                loads.entry(*home).or_default().insert(RegionId(region as u64), demand(window, region, homes));
            }
            let now = Time(0) + WINDOW * window;
            if let Some(choice) = scale.weigh(now, &loads, |region| [homes[index(region)]].into()) {
                scale.moved(now, &choice);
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
