//! What the tracer reads from `/proc`.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use fatewire_sys::ptrace::Tracee;

fn read(id: Tracee, file: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(format!("/proc/{0}/task/{0}/{file}", id.0))?).into_owned())
}

/// A field of `stat`, numbered as in proc(5).
fn stat_field(id: Tracee, number: usize) -> io::Result<u64> {
    let stat = read(id, "stat")?;
    let field = stat.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(number - 3));
    field.and_then(|field| field.parse().ok()).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// The core on which a thread last ran.
pub fn last_core(thread: i32) -> io::Result<usize> {
    usize::try_from(stat_field(Tracee(thread), 39)?).map_err(io::Error::other)
}

pub fn heap_start(id: Tracee) -> io::Result<u64> {
    stat_field(id, 47)
}

/// Whether the thread is exiting, or has a SIGKILL pending.
pub fn is_dying(id: Tracee) -> bool {
    const EXITING: u64 = 4;
    let has = |number, bit: u64| stat_field(id, number).map_or(true, |field| field & bit != 0);
    has(31, 1 << (libc::SIGKILL - 1)) || has(9, EXITING)
}

/// A line of `status`, without its name.
fn status_field(id: Tracee, name: &str) -> Option<String> {
    let status = read(id, "status").ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim().to_owned()))
}

/// Whether any of the address space's pages may be registered with a device.
pub fn has_pins(id: Tracee) -> bool {
    status_field(id, "VmPin").is_none_or(|size| size != "0 kB")
}

/// The address range at the start of a line of `maps`.
fn addresses(line: &str) -> Option<Range<u64>> {
    let (start, end) = line.split_once(' ')?.0.split_once('-')?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

/// The anonymous mappings that an exec has made, other than the stack.
pub fn zeroed_segments(id: Tracee) -> io::Result<Vec<Range<u64>>> {
    let is_anonymous = |line: &&str| matches!(line.split_whitespace().nth(5), None | Some("[heap]"));
    Ok(read(id, "maps")?.lines().filter(is_anonymous).filter_map(addresses).collect())
}

/// The mappings of a forked child, each with whether the fork wiped it.
pub fn inherited_mappings(id: Tracee) -> io::Result<Vec<(Range<u64>, bool)>> {
    let mut mappings: Vec<(Range<u64>, bool)> = Vec::new();
    for line in read(id, "smaps")?.lines() {
        if let (Some(flags), Some((_, wiped))) = (line.strip_prefix("VmFlags:"), mappings.last_mut()) {
            *wiped = flags.split(' ').any(|flag| flag == "wf");
        }
        mappings.extend(addresses(line).map(|range| (range, false)));
    }
    Ok(mappings)
}

/// Whether a descriptor is `/dev/zero`, a private mapping of which is anonymous memory.
pub fn is_zero_device(id: Tracee, fd: u64) -> bool {
    let file = fs::metadata(format!("/proc/{}/fd/{fd}", id.0));
    file.is_ok_and(|file| file.file_type().is_char_device() && file.rdev() == rustix::fs::makedev(1, 5))
}
