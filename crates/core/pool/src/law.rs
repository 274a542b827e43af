//! The law by which a pool is shared. It has no state: given every task's claim, it says what each may have next.
//!
//! Requests are served in three ranks, each from free memory, then from memory on its way back, and then from other tasks.
//!
//! 1. Floors, and what a task cannot do without. These take from anybody's loan, all at once.
//! 2. Tasks in need that have less than their *share*, which is in proportion to their floors. They take from those that have more.
//! 3. The rest, by their bids: the time that a page would save them, weighted by their past. They take from those that would lose less, a step at a time.
//!
//! What is still free is handed out ahead of growth. Sizes are in bytes, and signed so that a lack can be subtracted.

use fatewire_wire::pool::{Bound, GAIN_MIN};
use std::cmp::Reverse;

const MIB: i64 = 1 << 20;
/// Spare memory is not taken from or given to a task in smaller amounts, since each change wakes it.
const GRANULE: i64 = MIB / 4;
/// A bid only tells of the next few pages. So a task owes at most this much to higher bidders, or that part of its use.
pub const STEP: i64 = 4 * MIB;
const USED_PER_STEP: i64 = 64;
/// A page moves only if it saves this many times what it costs. Moving it takes time too, and bids are noisy.
const MARGIN: f64 = 1.3;

/// All that the law knows of one task. See [`fatewire_wire::pool::Demand`] for the fields without a comment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// What it is guaranteed, which is also its weight.
    pub floor: i64,
    pub limit: i64,
    pub least: i64,
    pub used: i64,
    pub wanted: i64,
    /// What it has been granted.
    pub cap: i64,
    /// What counts against the pool: its cap, or more until that has come back.
    pub held: i64,
    pub gain: u32,
    pub loss: u32,
    pub is_busy: bool,
    /// Whether it has gone without its share for too long.
    pub is_in_need: bool,
    /// Whether it has stopped giving back what it owes. Nobody then waits for it.
    pub is_stuck: bool,
}

impl Claim {
    fn within_limit(&self, bytes: i64) -> i64 {
        bytes.min(self.limit).max(self.floor)
    }

    pub fn may_borrow(&self) -> bool {
        self.limit.max(self.cap) > self.floor
    }

    /// The cap below which it is never cut.
    pub fn base(&self) -> i64 {
        self.within_limit(self.least)
    }

    /// What would still count for it if its whole loan were asked back.
    pub fn kept(&self) -> i64 {
        (self.held - self.owed(self.base())).max(self.base())
    }

    /// The cap under which it would evict nothing for now.
    fn want(&self) -> i64 {
        self.within_limit(self.wanted).max(self.base())
    }

    /// What it will give back under `cap`.
    fn owed(&self, cap: i64) -> i64 {
        if self.is_stuck { 0 } else { (self.held - cap.max(self.least)).max(0) }
    }

    /// The gain that a page must bring elsewhere to be taken from it.
    fn price(&self) -> f64 {
        f64::from(self.loss.max(self.gain)) * MARGIN + f64::from(GAIN_MIN)
    }
}

/// What the law gives one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Award {
    pub cap: i64,
    /// What it could have without taking from others.
    pub reach: i64,
    pub bound: Bound,
    /// See [`shares`].
    pub share: i64,
    /// Whether it wants more, and nothing is on its way.
    pub is_outbid: bool,
    /// Whether a [hard](Group::is_hard) group has no room for its floor yet.
    pub awaits_floor: bool,
}

/// Tasks that have a limit of their own within the pool, by their places among the claims, in order.
pub struct Group {
    pub members: Vec<usize>,
    pub limit: i64,
    pub bound: Bound,
    /// Whether the limit may not be passed even for the moment in which loans make way for a new floor.
    pub is_hard: bool,
}

/// Shares `total` among `claims`. Each of the `groups` is first shared as a pool of its own, which limits its members.
pub fn award(claims: &[Claim], groups: &[Group], total: i64) -> Vec<Award> {
    let first = |it: &Claim| {
        let is_at_limit = it.is_busy && it.wanted > it.limit.max(it.floor);
        let bound = if is_at_limit { Bound::Own } else { Bound::Nothing };
        Award { cap: it.cap, reach: i64::MAX, bound, share: i64::MAX, is_outbid: false, awaits_floor: false }
    };
    let (mut claims, mut awards) = (claims.to_vec(), Vec::from_iter(claims.iter().map(first)));
    let limits = Vec::from_iter(claims.iter().map(|it| it.limit));
    let whole = Group { members: (0..claims.len()).collect(), limit: total, bound: Bound::Pool, is_hard: false };
    for Group { members, limit, bound, is_hard } in groups.iter().chain([&whole]) {
        let own = Vec::from_iter(members.iter().map(|place| claims[*place]));
        let spare = limit - own.iter().map(|it| it.used.max(it.floor)).sum::<i64>();
        let entitled = |place: &usize| Claim { limit: limits[*place].min(awards[*place].share), ..claims[*place] };
        let shares = shares(&Vec::from_iter(members.iter().map(entitled)), *limit);
        let market = trade(&own, &shares, *limit, spare.max(0));
        for (member, &place) in members.iter().enumerate() {
            let (claim, award) = (&mut claims[place], &mut awards[place]);
            let cap = if award.awaits_floor { award.cap } else { market.caps[member] };
            let is_short = claim.is_busy && cap < claim.want();
            *award = Award {
                cap,
                reach: award.reach.min(claim.used.max(claim.floor) + spare).max(cap),
                bound: if is_short { *bound } else { award.bound },
                share: award.share.min(shares[member]),
                is_outbid: award.is_outbid || (is_short && market.awaited[member] == 0),
                awaits_floor: award.awaits_floor || (*is_hard && cap < claim.floor),
            };
            claim.limit = cap;
        }
    }
    awards
}

fn trade<'a>(claims: &'a [Claim], shares: &[i64], total: i64, spare: i64) -> Market<'a> {
    // Half of the spare memory may lie ahead of the busy tasks, and half ahead of the others.
    let count = |count: usize| i64::try_from(count).unwrap_or(i64::MAX).max(1);
    let leads = [claims.len(), claims.iter().filter(|it| it.is_busy).count()].map(|tasks| spare / (4 * count(tasks)));
    let ahead = |it: &Claim, halves: i64| it.within_limit(it.want() + leads[usize::from(it.is_busy)] * halves / 2);
    let trimmed =
        |it: &Claim| if it.cap > ahead(it, 4) + GRANULE { ahead(it, 2) } else { it.cap.min(it.within_limit(it.cap)) };
    let mut market = Market::new(claims, claims.iter().map(trimmed).collect(), total);

    market.serve_floors();
    let bids = |it: &Claim| it.is_busy && it.cap >= it.floor;
    let mut bidders = Vec::from_iter((0..claims.len()).filter(|it| bids(&claims[*it]) && !claims[*it].is_stuck));
    bidders.sort_by_key(|place| Reverse(claims[*place].gain));
    let mut victims = market.victims(|place| shares[place].max(claims[place].least_after_step()));
    for &place in bidders.iter().filter(|place| claims[**place].is_in_need) {
        market.serve(place, claims[place].want().min(shares[place]), &mut victims, f64::INFINITY);
    }
    let kept = |place: usize| if claims[place].is_in_need { shares[place] } else { 0 };
    let mut victims = market.victims(|place| kept(place).max(claims[place].least_after_step()));
    for &place in &bidders {
        market.serve(place, claims[place].want(), &mut victims, claims[place].gain.into());
    }
    for (place, claim) in claims.iter().enumerate() {
        if bids(claim) && market.free > 0 && (claim.is_stuck || market.caps[place] + GRANULE < ahead(claim, 1)) {
            market.raise(place, ahead(claim, 2));
        }
    }
    market
}

impl Claim {
    fn least_after_step(&self) -> i64 {
        self.used - STEP.max(self.used / USED_PER_STEP)
    }
}

/// Each task's share: the same multiple of every floor, at which the pool would be used up if all that could use more took theirs.
#[allow(clippy::cast_possible_truncation, reason = "the cast saturates")]
fn shares(claims: &[Claim], total: i64) -> Vec<i64> {
    let is_hungry = |it: &Claim| it.is_in_need || it.gain >= GAIN_MIN;
    if !claims.iter().any(is_hungry) {
        return claims.iter().map(|it| it.within_limit(total)).collect();
    }
    let sated_at = |it: &Claim| it.within_limit(if is_hungry(it) { it.limit } else { it.want() }) as f64;
    let mut tasks = Vec::from_iter(claims.iter().map(|it| (sated_at(it), it.floor.max(1) as f64)));
    tasks.sort_by(|one, other| (one.0 / one.1).total_cmp(&(other.0 / other.1)));
    let (mut left, mut weights) = (total as f64, tasks.iter().map(|(_, weight)| weight).sum::<f64>());
    let level = tasks.iter().find_map(|(bytes, weight)| {
        let level = left / weights;
        (left, weights) = (left - bytes, weights - weight);
        (*bytes > level * weight).then_some(level)
    });
    claims.iter().map(|it| it.within_limit((level.unwrap_or(f64::MAX) * it.floor.max(1) as f64) as i64)).collect()
}

/// Memory that may be taken from one task.
struct Offer {
    place: usize,
    /// The cap that it must keep.
    kept: i64,
    price: f64,
}

/// The caps while one round of the law is under way.
struct Market<'a> {
    claims: &'a [Claim],
    caps: Vec<i64>,
    /// What is on its way back for each task.
    awaited: Vec<i64>,
    /// What no task holds. It is negative if the pool has shrunk.
    free: i64,
    /// What is on its way back, and has been promised to nobody.
    coming: i64,
    /// Whether the tasks hold more than there is. What a task holds is then no title to a grant.
    is_overdrawn: bool,
}

impl<'a> Market<'a> {
    fn new(claims: &'a [Claim], caps: Vec<i64>, total: i64) -> Self {
        let free = total - claims.iter().map(|it| it.held.max(it.cap)).sum::<i64>();
        let coming = claims.iter().zip(&caps).map(|(claim, cap)| claim.owed(*cap)).sum();
        Self { claims, caps, awaited: vec![0; claims.len()], free, coming, is_overdrawn: free < 0 }
    }

    fn serve_floors(&mut self) {
        let mut victims = self.victims(|_| 0);
        self.collect(-self.free, None, &mut victims, f64::INFINITY);
        let claims = self.claims.iter().enumerate();
        for (place, claim) in claims.clone().filter(|(_, it)| (it.floor..it.base()).contains(&it.cap)) {
            self.serve(place, claim.base(), &mut victims, f64::INFINITY);
        }
        // A floor is granted whole. While it cannot be had, nothing is kept idle for it.
        for (place, claim) in claims.clone().filter(|(_, it)| it.cap < it.floor) {
            let (lack, free) = (claim.floor - claim.held.max(claim.cap), self.free.max(0));
            let loans =
                claims.clone().filter(|(_, it)| !it.is_stuck).map(|(place, it)| (self.caps[place] - it.base()).max(0));
            if lack <= free {
                self.raise(place, claim.floor);
            } else if lack <= free + self.coming + loans.sum::<i64>() {
                self.free -= free;
                self.collect(lack - free, Some(place), &mut victims, f64::INFINITY);
            }
        }
    }

    /// What may be taken, with the cheapest last. Memory that a task does not want costs nothing.
    fn victims(&self, kept: impl Fn(usize) -> i64) -> Vec<Offer> {
        let offers = self.claims.iter().enumerate().filter(|(_, it)| !it.is_stuck).flat_map(|(place, claim)| {
            let unwanted = Offer { place, kept: claim.want(), price: f64::NEG_INFINITY };
            [unwanted, Offer { place, kept: kept(place).max(claim.base()), price: claim.price() }]
        });
        let mut offers = Vec::from_iter(offers.filter(|it| self.caps[it.place] > it.kept));
        // Among equals, the largest loan goes first.
        let loan = |it: &Offer| self.caps[it.place] - self.claims[it.place].floor;
        offers.sort_by(|one, other| other.price.total_cmp(&one.price).then(loan(one).cmp(&loan(other))));
        offers
    }

    /// Raises a cap towards `target`, and has the rest of it brought back by those whose price is below `bid`.
    fn serve(&mut self, place: usize, target: i64, victims: &mut Vec<Offer>, bid: f64) {
        self.raise(place, target);
        self.awaited[place] += self.collect(target - self.caps[place] - self.awaited[place], Some(place), victims, bid);
    }

    /// Raises a cap towards `target`, from what the task still holds and from free memory.
    fn raise(&mut self, place: usize, target: i64) {
        let (claim, old) = (&self.claims[place], self.caps[place]);
        let held = claim.held.max(claim.cap).max(old);
        // What it owes may have been promised to a higher rank.
        let promised = (claim.owed(old) - self.coming).max(0);
        let target = if self.is_overdrawn { target.min(claim.cap) } else { target };
        let new = target.min(held - promised + self.free.max(0)).max(old);
        self.coming = (self.coming - claim.owed(old) + claim.owed(new)).max(0);
        self.free -= (new - held).max(0);
        self.caps[place] = new;
    }

    /// Sees to it that `bytes` are on its way back, as far as others than `taker` sell it for less than `bid`. Returns how much is.
    fn collect(&mut self, bytes: i64, taker: Option<usize>, victims: &mut Vec<Offer>, bid: f64) -> i64 {
        let soon = bytes.clamp(0, self.coming);
        let mut lack = bytes - soon;
        self.coming -= soon;
        while lack > 0
            && let Some(&Offer { place, kept, .. }) = victims.last().filter(|it| it.price < bid)
        {
            let cut = if taker == Some(place) { 0 } else { (self.caps[place] - kept).clamp(0, lack) };
            (self.caps[place], lack) = (self.caps[place] - cut, lack - cut);
            if lack > 0 {
                victims.pop();
            }
        }
        bytes - lack
    }
}

#[cfg(test)]
mod tests;
