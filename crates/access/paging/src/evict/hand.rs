//! The hand of the [clock](super::clock), which passes over a table.

use std::ops::Range;

use super::clock::{SCANNED, STEPS_PER_TURN};
use crate::memory::table::{CHUNK_PAGES, State, Table, index};

/// A page with at most this lifetime left goes with the victim before it, because each run of victims costs a TLB flush.
const FOLLOWER_LIFETIME_MAX: u8 = 2 * STEPS_PER_TURN;

/// Moves the hand from `page` to the end of its chunk, or until `victims` has `most` entries. It ages each local page,
/// and appends those whose lifetime has run out. Returns the page where the hand stopped, and how many local pages it
/// passed.
pub fn pass(table: &mut Table, page: u64, victims: &mut Vec<u64>, most: usize) -> (u64, u64) {
    let (number, mut local) = (page / CHUNK_PAGES, 0);
    let end = (number + 1) * CHUNK_PAGES;
    // Pages under [`Table::keep`] cannot be evicted. Renew their lifetime, or they would be chosen on every pass and
    // displace real victims from each batch.
    for page in table.kept_among(page..end) {
        if table.get(page).is_local() {
            table.set(page, State::Pinned).recency.lifetime = 1;
        }
    }
    let entries = table.chunk_mut(number).into_iter().flat_map(|chunk| &mut chunk.entries[index(page)..]);
    for (page, entry) in (page..).zip(entries).filter(|(_, entry)| entry.is_local()) {
        if victims.len() == most {
            return (page, local);
        }
        local += 1;
        let follows = victims.last().is_some_and(|last| last + 1 == page) && entry.state() == State::Resident;
        if entry.recency.age() || (follows && entry.recency.lifetime <= FOLLOWER_LIFETIME_MAX) {
            victims.push(page);
        }
    }
    (end, local)
}

/// Like [`pass`], for a program that is being emptied. It takes every page that can go, whatever its age.
pub fn sweep(table: &mut Table, page: u64, victims: &mut Vec<u64>, most: usize) -> (u64, u64) {
    let (end, before) = ((page / CHUNK_PAGES + 1) * CHUNK_PAGES, victims.len());
    victims.extend(table.pages_in(page..end, &[State::Resident]).filter(|it| !table.is_kept(*it)).take(most - before));
    // A space whose only local pages must stay would otherwise keep the turn.
    (victims.get(most - 1).map_or(end, |last| last + 1), (victims.len() - before).max(1) as u64)
}

/// The pages in `run` that a sequential scan brought in and that are still local.
pub fn scanned(table: &Table, run: Range<u64>) -> impl Iterator<Item = u64> {
    run.filter(|page| table.get(*page).state() == State::Resident && table.get(*page).recency.rank == SCANNED)
}
