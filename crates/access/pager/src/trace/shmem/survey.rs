//! Reads from `/proc` how much of a task's shared memory is not paged.

use std::collections::BTreeMap;

use fatewire_paging::shmem::SEGMENT;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

use super::Reason;
use super::job::MEMFD_NAME;
use crate::calls::filter::PAGED_BYTES_MIN;

/// What the kernel calls the file behind a shared anonymous mapping.
const ANONYMOUS: &str = "/dev/zero (deleted)";

#[derive(Default)]
pub struct Survey {
    /// The KiB of shared memory that is not paged, by reason. The key `None` is for anonymous mappings that are large
    /// enough to page, whose reason `/proc` does not show.
    pub unpaged: BTreeMap<Option<Reason>, i64>,
}

impl Survey {
    /// Measures the unpaged shared memory of `processes`. `objects` has the inode numbers of the files that are paged.
    pub fn take(processes: &[Tid], objects: &[u64]) -> Self {
        let mut survey = Self::default();
        for id in processes.iter().copied().map(proc::live_thread) {
            // Reading `smaps` walks all of the page tables, so it is left out where there is little to find.
            let maps = proc::read(id, "maps").unwrap_or_default();
            if maps.lines().filter_map(|line| unpaged(line, objects)).map(|it| it.1).sum::<u64>() >= PAGED_BYTES_MIN {
                survey.count(&proc::read(id, "smaps").unwrap_or_default(), objects);
            }
        }
        survey
    }

    fn count(&mut self, smaps: &str, objects: &[u64]) {
        let mut mapping = None;
        for line in smaps.lines() {
            if let Some(kib) = proc::word_after(line, "Pss:").and_then(|kib| kib.parse::<i64>().ok()) {
                if let Some((reason, _)) = mapping.take() {
                    *self.unpaged.entry(reason).or_default() += kib;
                }
            } else if proc::addresses(line).is_some() {
                mapping = unpaged(line, objects);
            }
        }
    }
}

/// Parses a line of `/proc/PID/maps`. If it is shared memory that is not paged, returns the reason and the length in
/// bytes.
fn unpaged(line: &str, objects: &[u64]) -> Option<(Option<Reason>, u64)> {
    let bytes = proc::addresses(line).map(|range| range.end - range.start)?;
    let mut fields = line.splitn(6, ' ').skip(1);
    let (is_shared, file) = (fields.next()?.ends_with('s'), fields.nth(2)?.parse::<u64>().ok()?);
    let reason = match fields.next().filter(|_| is_shared)?.trim_start() {
        name if name.starts_with("/SYSV") => {
            Some(Some(Reason::SystemV)).filter(|_| !objects.contains(&(file | SEGMENT)))?
        }
        _ if objects.contains(&file) => return None,
        name if name.strip_prefix("/memfd:").is_some_and(|name| name.starts_with(MEMFD_NAME)) => None,
        name if name.starts_with("/memfd:") => Some(Reason::Memfd),
        name if name == ANONYMOUS || name.starts_with("[anon_shmem:") => {
            (bytes < PAGED_BYTES_MIN).then_some(Reason::Small)
        }
        _ => return None,
    };
    Some((reason, bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_memory_without_an_object_is_counted_by_its_kind() {
        let mappings = [
            ("1000-101000 rw-s 00000000 00:01 7      /dev/zero (deleted)", 1),
            ("1000-101000 rw-s 00000000 00:01 8      /dev/zero (deleted)", 2),
            ("1000-2000 rw-s 00000000 00:01 9        [anon_shmem:flag]", 4),
            ("1000-101000 rw-s 00000000 00:01 7      /SYSV00000000 (deleted)", 8),
            ("1000-101000 r--s 00000000 00:01 10     /memfd:frames (deleted)", 16),
            ("1000-101000 rw-p 00000000 00:01 10     /memfd:frames (deleted)", 32),
            ("1000-101000 rw-s 00000000 fe:00 11     /var/lib/data", 64),
        ];
        let smaps = mappings.map(|(line, kib)| format!("{line}\nRss: 999 kB\nPss: {kib} kB\nPss_Dirty: 999 kB\n"));
        let mut survey = Survey::default();
        survey.count(&smaps.concat(), &[7]);
        let expected = [(None, 2), (Some(Reason::Small), 4), (Some(Reason::SystemV), 8), (Some(Reason::Memfd), 16)];
        assert_eq!(survey.unpaged, expected.into());
    }
}
