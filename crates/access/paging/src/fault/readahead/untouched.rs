//! Guesses about pages that have never been touched.

use fatewire_sys::knob;

use crate::memory::table::{CHUNK_PAGES, Table, index};

pub fn power(length: u8) -> u8 {
    if length == 0 {
        return knob!("Z0", 0) as u8;
    }
    (length * knob!("ZSTEP", 2) as u8 + knob!("Z1", 0) as u8).min(knob!("ZMAX", 7) as u8)
}

pub fn streak(table: &Table, page: u64) -> i8 {
    let used = |other: u64| Some(table.get(other)).filter(|entry| !entry.is_blank()).map(|it| it.history.streak);
    let gap = knob!("GAP", 2) as u64;
    let up = (1..=gap).find_map(|gap| used(page.saturating_sub(gap))).map_or(0, |streak| streak.max(0) + 1);
    let down = (1..=gap).find_map(|gap| used(page + gap)).map_or(0, |streak| streak.min(0) - 1);
    if up != 0 && (up >= -down || knob!("UP", 0) == 1) {
        return up;
    }
    if down != 0 {
        return down;
    }
    let reach = knob!("REACH", 0) as u64;
    let nearest = (gap + 1..reach).find_map(|gap| used(page.saturating_sub(gap)).or_else(|| used(page + gap)));
    let _ = (CHUNK_PAGES, index(0));
    let most = knob!("INH", 3) as i8;
    nearest.map_or(0, |streak| (streak - streak.signum() * knob!("DECAY", 1) as i8).clamp(-most, most))
}

#[cfg(test)]
mod tests {
    use super::super::*;
    use std::collections::{BTreeSet, HashMap};

    #[test]
    #[ignore = "an experiment"]
    fn replay_traces() {
        let (mut line, mut costs) = (String::new(), Vec::new());
        for job in "gobuild datafusion varnish java duckdb polars gcc redis postgres go memcached".split(' ') {
            let text = std::fs::read_to_string(format!("{}/trace.{job}", std::env::var("TRACES").unwrap())).unwrap();
            let mut spaces = HashMap::<&str, (Table, BTreeSet<u64>)>::new();
            let (mut faults, mut filled, mut used, model) = (0, 0, 0, Model::default());
            for event in text.lines() {
                let words: Vec<_> = event.split(' ').collect();
                let [page, start, end] = [2, 3, 4].map(|it| words[it].parse::<u64>().unwrap());
                let (table, touched) = spaces.entry(words[0]).or_default();
                if words[1] == "d" {
                    table.discard(start..end);
                    touched.extract_if(start..end, |_| true).count();
                    continue;
                }
                used += usize::from(touched.insert(page));
                if table.get(page).state() == State::Absent {
                    table.mapped.clear();
                    table.mapped.insert(start..end);
                    let room = Room { spare: 1 << 20, is_behind: false };
                    let pages = plan(table, &model, Access { address: page * PAGE, write: true, now: 0, room }, 4096).pages;
                    faults += 1;
                    filled += pages.len();
                    pages.iter().for_each(|page| _ = table.set(*page, State::Resident));
                }
            }
            line += &format!(" {job:.3}:{faults}/{}%", filled * 100 / used - 100);
            costs.push((faults * 40 + (filled - used) * 3) as f64 / used as f64);
        }
        println!("RESULT {:.2}{line}", (costs.iter().map(|it| it.ln()).sum::<f64>() / costs.len() as f64).exp());
    }
}
