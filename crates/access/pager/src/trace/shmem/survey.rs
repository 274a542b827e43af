//! What only `/proc` shows of a task's shared memory: how much is not paged, and whether any could be pinned.

use std::collections::BTreeMap;
use std::fs;

use fatewire_sys::ptrace::Tracee;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};

use super::adoption::MEMFD_NAME;
use super::{PAGED_BYTES_MIN, Reason};
use crate::proc;
use crate::shmem::SEGMENT;
use crate::trace::direct::{PINNING, file_system_of, is_direct};

/// What the kernel calls the file behind a shared anonymous mapping.
const ANONYMOUS: &str = "/dev/zero (deleted)";
/// Besides the local file systems, these copy what they read unless they are told `O_DIRECT`.
const COPYING: &[&str] =
    &["cgroup", "cgroup2", "mqueue", "nfs", "nfs4", "nsfs", "proc", "ramfs", "squashfs", "sysfs", "zfs"];

#[derive(Default)]
pub struct Survey {
    /// The KiB of shared memory that has no object, by the reason for that. `None` stands for large anonymous mappings.
    pub unpaged: BTreeMap<Option<Reason>, i64>,
    pub may_pin: bool,
}

impl Survey {
    /// Looks at these processes. `objects` has the numbers of the files that are paged.
    pub fn take(processes: &[Tracee], objects: &[u64]) -> Self {
        let mut survey = Self::default();
        for &id in processes {
            survey.may_pin = survey.may_pin || (!objects.is_empty() && may_pin(id));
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

/// The reason and the length of a line of `maps`, if it is of shared memory that has no object.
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

/// Whether the kernel could write to the process's memory through a pin. Evicting a shared page does not notice one.
pub fn may_pin(id: Tracee) -> bool {
    let entries = fs::read_dir(format!("/proc/{}/fd", id.0)).into_iter().flatten().flatten();
    let mut descriptors = entries.filter_map(|entry| entry.file_name().into_string().ok());
    let mut devices = BTreeMap::new();
    proc::status_field(id, "VmPin").is_some_and(|size| size != "0")
        || descriptors.any(|fd| may_read_directly(id, &fd, &mut devices))
}

/// Whether the process has a descriptor of the file that has these numbers.
pub fn has_descriptor_of(id: Tracee, file: (u64, u64)) -> bool {
    let entries = fs::read_dir(format!("/proc/{}/fd", id.0)).into_iter().flatten().flatten();
    let mut files = entries.filter_map(|it| statx(CWD, it.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok());
    files.any(|it| (makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino) == file)
}

/// The same for one descriptor. `devices` remembers the answer for each file system.
pub fn may_read_directly(id: Tracee, fd: &str, devices: &mut BTreeMap<(u32, u32), bool>) -> bool {
    let path = format!("/proc/{}/fd/{fd}", id.0);
    let Ok(file) = statx(CWD, &path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE) else { return false };
    match FileType::from_raw_mode(file.stx_mode.into()) {
        // These are /dev/null and its kin, and terminals.
        FileType::CharacterDevice => !matches!(file.stx_rdev_major, 1 | 4 | 5 | 136..=143),
        FileType::BlockDevice => true,
        FileType::RegularFile => {
            let may_pin = |kind: String| !PINNING.contains(&&*kind) && !COPYING.contains(&&*kind);
            let is_unknown = devices.entry((file.stx_dev_major, file.stx_dev_minor));
            *is_unknown.or_insert_with(|| file_system_of(id, fd).is_some_and(may_pin)) || is_direct(id, fd)
        }
        _ => false,
    }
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
