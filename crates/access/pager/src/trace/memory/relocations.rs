//! Pages the tables that the dynamic loader has relocated and then made read-only (RELRO).
//!
//! They are dirty pages of a private file mapping, which cannot be registered with a userfaultfd. In a compiler built
//! from shared libraries they take 10 MiB in each process, and few of them are used. So once the task has started
//! evicting, the stub replaces them with anonymous copies. This is done only in single-threaded processes, because
//! another thread could map something else at those addresses meanwhile.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_sys::ptrace::Tracee;

use super::mappings::adopt_used;
use crate::abi::BATCH_PAGES;
use crate::memory::space::{Space, pages};
use crate::memory::table::State;
use crate::proc;
use crate::trace::Tracer;

/// A process is searched for RELRO pages again once its unpaged memory has grown by this many pages.
const GROWTH_PAGES_MIN: i64 = 512;
/// A shorter run is not worth a mapping of its own.
const RUN_PAGES_MIN: usize = 32;
/// The `VmFlags` of a read-only private mapping with no advice, lock or seal. A copy would lose any of those.
const PLAIN_FLAGS: [&str; 6] = ["rd", "mr", "mw", "me", "ac", "sd"];

impl Tracer {
    /// The runs of pages that this thread should copy now. Runs are kept short, because each briefly exists twice.
    pub(in crate::trace) fn relocations_to_copy(&mut self, id: Tracee) -> Vec<Range<u64>> {
        let is_due = self.pager.budget.has_evicted() && !self.threads[&id].confinement.forbids_copying;
        let Some(image) = self.image(id).filter(|image| is_due && image.users == 1 && !image.locks_new_mappings) else {
            return Vec::new();
        };
        let unpaged = image.space.unpaged_pages.load(Relaxed);
        image.unpaged_when_copied = image.unpaged_when_copied.min(unpaged);
        if unpaged < image.unpaged_when_copied + GROWTH_PAGES_MIN || !image.space.under_clock.load(Relaxed) {
            return Vec::new();
        }
        image.unpaged_when_copied = unpaged;
        let mut runs = Vec::new();
        for mapping in relocated(&proc::read(id, "smaps").unwrap_or_default()) {
            let seen = mapping.clone().zip(image.space.observe(mapping));
            let own: Vec<u64> = seen.filter(|(_, seen)| seen.is_own()).map(|(page, _)| page).collect();
            let long = own.chunk_by(|a, b| a + 1 == *b).filter(|run| run.len() >= RUN_PAGES_MIN);
            runs.extend(long.flat_map(|run| run.chunks(BATCH_PAGES)).map(|run| run[0]..run[run.len() - 1] + 1));
        }
        runs
    }
}

/// Starts paging a copy. Its pages get no lifetime, so the clock evicts them first.
pub(in crate::trace) fn adopt_copy(space: &Space, pages: Range<u64>) {
    adopt_used(space, pages.clone(), true);
    let mut table = space.table();
    for page in pages {
        if table.get(page).state() == State::Resident {
            table.set(page, State::Resident).recency.rank = crate::evict::clock::UNWRITABLE;
        }
    }
}

/// The pages of the plain, read-only mappings that have been written, and that follow code from the same file.
fn relocated(smaps: &str) -> Vec<Range<u64>> {
    let (mut found, mut candidate, mut code) = (Vec::new(), None, None);
    for line in smaps.lines() {
        let words: Vec<&str> = line.split_whitespace().collect();
        match words[..] {
            ["VmFlags:", ref flags @ ..] if flags.iter().all(|flag| PLAIN_FLAGS.contains(flag)) => {
                found.extend(candidate.take());
            }
            ["Anonymous:", "0", _] => candidate = None,
            ["ProtectionKey:", key] if key != "0" => candidate = None,
            [_, protection, _, device, inode, ..] if let Some(addresses) = proc::addresses(line) => {
                let file = Some((device, inode)).filter(|_| inode != "0");
                if protection == "r-xp" {
                    code = file;
                }
                candidate = (protection == "r--p" && file.is_some() && file == code).then(|| pages(addresses));
            }
            _ => {}
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_librarys_written_read_only_mapping_without_advice_is_copied() {
        let mappings = [
            ("r--p", 7, 4, "rd mr mw me ac"),
            ("r-xp", 7, 0, "rd ex mr mw me"),
            ("r--p", 7, 0, "rd mr mw me"),
            ("r--p", 7, 4, "rd mr mw me ac"),
            ("r--p", 7, 4, "rd mr mw me ac lo"),
            ("rw-p", 7, 4, "rd wr mr mw me ac"),
            ("r--p", 8, 4, "rd mr mw me ac"),
        ];
        let text = |(page, (protection, inode, written, flags)): (u64, _)| {
            let (start, end) = (page << 12, (page + 1) << 12);
            format!("{start:x}-{end:x} {protection} 0 fe:00 {inode} /a b\nAnonymous: {written} kB\nVmFlags: {flags}\n")
        };
        assert_eq!(relocated(&(1..).zip(mappings).map(text).collect::<String>()).pop(), Some(4..5));
        assert_eq!(relocated(&(1..).zip(mappings).map(text).collect::<String>()).len(), 1);
    }
}
