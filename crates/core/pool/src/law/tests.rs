use super::*;

/// A task that has filled its cap, and sleeps. Sizes are in MiB.
fn idle(floor: i64, cap: i64) -> Claim {
    let (floor, cap) = (floor * MIB, cap * MIB);
    Claim { floor, limit: 1 << 46, used: cap, wanted: cap, cap, held: cap, ..Claim::default() }
}

/// One that wants 2 MiB more, for this gain.
fn bidder(floor: i64, cap: i64, gain: u32) -> Claim {
    Claim { wanted: (cap + 2) * MIB, gain, loss: gain, is_busy: true, ..idle(floor, cap) }
}

fn newcomer(floor: i64) -> Claim {
    idle(floor, 0)
}

fn caps(claims: &[Claim], total: i64) -> Vec<i64> {
    award(claims, &[], total * MIB).iter().map(|it| it.cap / MIB).collect()
}

#[test]
fn a_page_moves_only_to_where_it_saves_clearly_more_and_only_once_it_is_back() {
    assert_eq!(caps(&[bidder(10, 50, 9000), bidder(10, 50, 8000)], 100), [50, 50]);
    assert_eq!(caps(&[bidder(10, 40, 9000), bidder(10, 30, 5000), bidder(10, 30, 4000)], 100), [40, 30, 28]);
    let owing = Claim { cap: 48 * MIB, ..idle(10, 50) };
    assert_eq!(caps(&[bidder(10, 50, 9000), owing], 100), [50, 48], "nothing is taken twice");
    assert_eq!(caps(&[bidder(10, 50, 9000), idle(10, 48)], 100), [52, 48]);
}

#[test]
fn no_bid_takes_a_floor_or_passes_a_limit() {
    assert_eq!(caps(&[bidder(10, 50, u32::MAX), idle(50, 50)], 100), [50, 50]);
    let limited = [Claim { limit: 51 * MIB, ..bidder(10, 50, 9000) }];
    let Award { cap, reach, bound, .. } = award(&limited, &[], 100 * MIB)[0];
    assert_eq!((cap, reach, bound), (51 * MIB, 100 * MIB, Bound::Own));
}

#[test]
fn a_new_floor_takes_back_all_that_it_needs_at_once_from_those_that_answer() {
    assert_eq!(caps(&[bidder(10, 60, u32::MAX), idle(10, 40), newcomer(50)], 100), [40, 10, 0]);
    let stuck = Claim { is_stuck: true, cap: 10 * MIB, ..idle(10, 40) };
    assert_eq!(caps(&[bidder(10, 60, u32::MAX), stuck, newcomer(50)], 100), [10, 10, 0]);
}

#[test]
fn a_floor_that_cannot_be_had_keeps_nothing_from_others() {
    let (stuck, waiting) = (Claim { is_stuck: true, ..idle(10, 60) }, Claim { is_busy: true, ..newcomer(50) });
    assert_eq!(caps(&[stuck, waiting, newcomer(15), Claim { least: 20 * MIB, ..idle(10, 15) }], 100), [60, 0, 15, 20]);
}

#[test]
fn a_pool_that_has_shrunk_takes_back_the_cheapest_loans() {
    assert_eq!(caps(&[bidder(10, 50, 9000), idle(10, 50)], 55), [45, 10]);
}

#[test]
fn a_task_in_need_gets_its_share_from_any_bidder_and_keeps_it() {
    let needy = |cap| Claim { is_in_need: true, ..bidder(30, cap, 200) };
    let thrasher = |cap| Claim { is_in_need: true, ..bidder(10, cap, u32::MAX) };
    assert_eq!(caps(&[needy(60), thrasher(40)], 100), [60, 38]);
    assert_eq!(caps(&[needy(75), thrasher(25)], 100), [75, 25]);
    assert_eq!(caps(&[needy(80), thrasher(20)], 100), [78, 20]);
}

#[test]
fn a_quota_is_shared_like_a_pool_of_its_own() {
    let claims = [bidder(10, 20, 9000), idle(10, 30), bidder(10, 20, 200)];
    let quota = Group { members: vec![0, 1], limit: 50 * MIB, bound: Bound::Quota, is_hard: false };
    let awards = award(&claims, &[quota], 1000 * MIB);
    assert_eq!([awards[0].cap, awards[1].cap], [20 * MIB, 28 * MIB]);
    assert_eq!([awards[0].bound, awards[2].bound], [Bound::Quota, Bound::Nothing]);
    assert!(awards[2].cap > 100 * MIB);
}

#[test]
fn idle_tasks_are_not_woken_by_small_changes_of_what_is_spare() {
    let sleeper = Claim { cap: 60 * MIB, held: 60 * MIB, ..idle(1, 10) };
    for total in [900, 1000, 5000] {
        assert_eq!(caps(&[sleeper, sleeper], total), [60, 60]);
    }
    assert_eq!(caps(&[Claim { used: 8 * MIB, ..sleeper }, idle(1, 12)], 20), [10, 10]);
}
