//! Removes the [markers](crate::Inquiry) of a held program's remote pages, since CRIU fetches whatever shows as swapped, and
//! sets them again on whichever side goes on.

use std::io;

use super::in_parallel;
use super::lists::remote_slot;
use crate::memory::space::{Space, addresses};
use crate::memory::table::{CHUNK_PAGES, State, Table};

/// The numbers of a table's chunks.
fn numbers(table: &Table) -> Vec<u64> {
    std::iter::successors(table.next_chunk(0), |number| table.next_chunk(number + 1)).collect()
}

impl Space {
    /// Removes every marker. Eviction must be paused.
    pub fn unmark_remote(&self) -> io::Result<()> {
        let _events = self.exclusive();
        let table = self.table();
        let mut elsewhere = table.mapped.clone();
        table.pages_in(0..u64::MAX, State::LOCAL).for_each(|page| elsewhere.remove(page..page + 1));
        let unmark = |numbers: &[u64]| {
            let share = numbers[0] * CHUNK_PAGES..(numbers[numbers.len() - 1] + 1) * CHUNK_PAGES;
            let runs = elsewhere.overlapping(&share).map(|run| run.start.max(share.start)..run.end.min(share.end));
            runs.into_iter().try_for_each(|run| self.uffd.write_protect(addresses(run), false))
        };
        in_parallel(&numbers(&table), unmark).into_iter().collect()
    }

    /// Gives each remote page a marker, after [`Space::unmark_remote`] or [`Space::inherit`]. The program must not have run since.
    pub fn mark_remote(&self) -> io::Result<()> {
        let _events = self.exclusive();
        let guard = self.table();
        let table: &Table = &guard;
        let mark = |numbers: &[u64]| {
            for (number, chunk) in numbers.iter().filter_map(|it| Some((it, table.chunk(*it)?))) {
                let mut start = number * CHUNK_PAGES;
                for run in chunk.entries.chunk_by(|a, b| remote_slot(a).is_some() == remote_slot(b).is_some()) {
                    let pages = start..start + run.len() as u64;
                    start = pages.end;
                    if remote_slot(&run[0]).is_some() {
                        self.uffd.write_protect(addresses(pages), true)?;
                    }
                }
            }
            Ok(())
        };
        in_parallel(&numbers(table), mark).into_iter().collect()
    }
}
