//! Replicas that share their slots.

use fatewire_blade::{Content, Edit, Pages, Store, StoreError};
use fatewire_disk::fake::{FakeDisk, FakeFile, TINY};
use fatewire_disk::{DiskStore, Limits, Medium};
use fatewire_wire::{EXTENT_PAGES_MAX, GroupId, Position};
use rand::prelude::*;
use std::collections::BTreeMap;

/// The byte that fills each page of each replica that has any.
type Model = BTreeMap<GroupId, BTreeMap<u32, u8>>;

fn commit(store: &DiskStore<FakeFile>, group: GroupId, edits: &[Edit<'_>]) -> Result<(), StoreError> {
    store.open(group, EXTENT_PAGES_MAX)?.commit(edits, Position { term: 1, seq: 1 })
}

fn contents(store: &DiskStore<FakeFile>) -> Model {
    let read = |group| {
        let (mut copy, mut found) = (store.open(group, EXTENT_PAGES_MAX).unwrap(), BTreeMap::new());
        while let Some(page) = copy.next_filled(found.keys().last().map_or(0, |last| last + 1)) {
            let Ok(Content::Data(image)) = copy.read(page) else { panic!("page {page} of {group} is corrupt") };
            found.insert(page, image[0]);
        }
        (group, found)
    };
    store.groups().into_iter().map(read).collect()
}

/// Takes one random step. `allowed` has every state since the last sync.
fn step(store: &DiskStore<FakeFile>, allowed: &mut Vec<Model>, random: &mut SmallRng) -> Result<(), StoreError> {
    let model = allowed.push_mut(allowed.last().unwrap().clone());
    let group = model.keys().copied().choose(random).unwrap_or(GroupId(0));
    let (page, byte) = (random.random_range(1..3) * 512 - 4 + random.random_range(0..8), random.random());
    match random.random_range(0..100) {
        0..6 => {
            let clone = GroupId(random.random());
            let pages = model.get(&group).cloned().unwrap_or_default();
            model.insert(clone, pages);
            commit(store, clone, &[Edit::Clone(group)])
        }
        6..11 => {
            model.remove(&group);
            store.remove(group)
        }
        11..16 => {
            let pages = page..page + (1 << random.random_range(0..11));
            model.entry(group).or_default().retain(|page, _| !pages.contains(page));
            commit(store, group, &[Edit::Discard(pages)])
        }
        16..30 => store.open(group, 1)?.sync().map(|()| drop(allowed.drain(..allowed.len() - 1))),
        // As a rebuild keeps a copy, and a choice goes back to that.
        94.. if model.contains_key(&group) => {
            let twin = GroupId(group.0 ^ 1);
            let is_back = model.insert(twin, model[&group].clone()).is_some();
            commit(store, twin, &[Edit::Discard(0..u32::MAX), Edit::Clone(group)][usize::from(!is_back)..])
        }
        _ => {
            model.entry(group).or_default().insert(page, byte);
            commit(store, group, &[Edit::Write(page, &[byte; _])])
        }
    }
}

#[test]
fn clones_keep_their_own_pages_through_changes_removals_and_power_cuts() {
    for seed in 0..100 {
        let (disk, mut allowed, mut random) = (FakeDisk::default(), vec![Model::new()], SmallRng::seed_from_u64(seed));
        for _ in 0..10 {
            disk.pages.fail_after(None);
            let store = disk.open(if seed % 4 == 0 { Limits::default() } else { TINY }).unwrap();
            let found = contents(&store);
            assert!(allowed.contains(&found), "seed {seed}");
            allowed = vec![found];
            disk.pages.fail_after(Some(random.random_range(0..1000)));
            drop((0..200).try_for_each(|_| step(&store, &mut allowed, &mut random)));
            disk.cut_power(random.random());
        }
    }
}

#[test]
fn a_clone_takes_no_room_and_the_last_user_of_a_slot_frees_it() {
    const PAGES: u32 = 3000;
    let (disk, live) = (FakeDisk::default(), GroupId(0));
    let fill = |store: &DiskStore<FakeFile>, byte| {
        (0..PAGES).for_each(|page| commit(store, live, &[Edit::Write(page, &[byte; _])]).unwrap())
    };
    let store = disk.open(TINY).unwrap();
    fill(&store, 0);
    let before = disk.pages.blocks().unwrap();
    (100..120).for_each(|clone| commit(&store, GroupId(clone), &[Edit::Clone(live)]).unwrap());
    store.reclaim().unwrap();
    assert!(disk.pages.blocks().unwrap() < before + 200);
    (100..120).for_each(|clone| store.remove(GroupId(clone)).unwrap());
    assert_eq!(store.sharing(), []);
    store.reclaim().unwrap();

    for round in 1..12 {
        let store = disk.open(TINY).unwrap();
        store.remove(GroupId(u64::from(round) + 199)).unwrap();
        commit(&store, GroupId(u64::from(round) + 200), &[Edit::Clone(live)]).unwrap();
        fill(&store, round);
        store.reclaim().unwrap();
    }
    assert!(disk.pages.blocks().unwrap() < before + 2 * u64::from(PAGES));
}

#[test]
fn a_wide_discard_is_freed_in_steps_across_starts_and_spares_what_relatives_have() {
    const LEAVES: u32 = 100;
    let (disk, live) = (FakeDisk::default(), GroupId(0));
    let fill = |store: &DiskStore<FakeFile>, byte, step| {
        for leaf in (0..LEAVES).step_by(step) {
            commit(
                store,
                live,
                &[Edit::Write(leaf * 512, &[byte; _]), Edit::Write(leaf * 512 + u32::from(byte), &[1; _])],
            )
            .unwrap();
        }
    };
    let store = disk.open(TINY).unwrap();
    for round in 1..4 {
        fill(&store, round, round.into());
        commit(&store, GroupId(round.into()), &[Edit::Clone(live)]).unwrap();
    }
    fill(&store, 4, 1);
    store.reclaim().unwrap();
    drop(store);
    let store = disk.open(TINY).unwrap();
    let mut wanted = contents(&store);
    wanted.remove(&GroupId(1));
    wanted.get_mut(&live).unwrap().retain(|page, _| *page < 5);
    store.remove(GroupId(1)).and_then(|()| commit(&store, live, &[Edit::Discard(5..u32::MAX)])).unwrap();
    store.open(live, 1).unwrap().sync().unwrap();
    drop(store);

    let store = disk.open(TINY).unwrap();
    assert!(store.sharing().len() > wanted.len(), "the replay has freed everything at once");
    while store.tidy().unwrap() {}
    assert_eq!(store.sharing(), Vec::from_iter(wanted.keys().copied()));
    // These take every slot that has been freed.
    (0..1000).for_each(|page| commit(&store, GroupId(9), &[Edit::Write(page, &[9; _])]).unwrap());
    assert_eq!(contents(&store), wanted);
}
