//! What the pager reads from `/proc`.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::str::FromStr;

use fatewire_sys::ptrace::Tracee;

pub fn read(id: Tracee, file: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(format!("/proc/{0}/task/{0}/{file}", id.0))?).into_owned())
}

/// A field of `stat`, numbered as in proc(5).
fn stat_field<T: FromStr>(id: Tracee, number: usize) -> io::Result<T> {
    let stat = read(id, "stat")?;
    let field = stat.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(number - 3));
    field.and_then(|field| field.parse().ok()).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// The core on which a thread last ran.
pub fn last_core(thread: i32) -> io::Result<usize> {
    stat_field(Tracee(thread), 39)
}

/// Whether a thread waits on a userfaultfd, as far as can be told.
pub fn may_wait_for_pager(id: Tracee) -> bool {
    match read(id, "wchan").unwrap_or_default().as_str() {
        // It is running, or else this kernel does not name its functions.
        "0" => !stat_field(id, 3).is_ok_and(|state: char| state == 'R'),
        function => function.is_empty() || function.contains("userfault"),
    }
}

/// Whether a thread waits for its discard or unmapping to be read, as far as can be told.
pub fn is_changing_mappings(id: Tracee) -> bool {
    let changes = |call| [libc::SYS_madvise, libc::SYS_munmap, libc::SYS_mremap, libc::SYS_brk].contains(&call);
    let within = |text: String| text.split(' ').next().and_then(|call| call.parse().ok()).is_some_and(changes);
    stat_field(id, 3).is_ok_and(|state: char| state == 'D') && read(id, "syscall").map_or(true, within)
}

pub fn heap_start(id: Tracee) -> io::Result<u64> {
    stat_field(id, 47)
}

/// Whether the thread is exiting, or has a SIGKILL pending.
pub fn is_dying(id: Tracee) -> bool {
    // PF_EXITING, and the two flags that come before a thread's exit stop: PF_POSTCOREDUMP and PF_SIGNALED.
    const EXITING: u64 = 0x4 | 0x8 | 0x400;
    let has = |number, bit: u64| stat_field(id, number).map_or(true, |field: u64| field & bit != 0);
    has(31, 1 << (libc::SIGKILL - 1)) || has(9, EXITING)
}

/// The first word of a line of `status`.
pub fn status_field(id: Tracee, name: &str) -> Option<String> {
    word_after(&read(id, "status").ok()?, &format!("{name}:")).map(String::from)
}

/// Whether any of the address space's pages may be registered with a device.
pub fn has_pins(id: Tracee) -> bool {
    status_field(id, "VmPin").is_none_or(|size| size != "0")
}

fn is_in_set(id: Tracee, set: &str, signal: i32) -> bool {
    let bits = status_field(id, set).and_then(|bits| u64::from_str_radix(&bits, 16).ok());
    bits.is_some_and(|bits| bits >> (signal - 1) & 1 == 1)
}

pub fn is_about_to_get(id: Tracee, signal: i32) -> bool {
    is_in_set(id, "SigPnd", signal) && !is_in_set(id, "SigBlk", signal)
}

/// Whether the thread's process is the first of a pid namespace.
pub fn leads_namespace(id: Tracee) -> bool {
    read(id, "status")
        .is_ok_and(|status| status.lines().any(|line| line.starts_with("NStgid:") && line.ends_with("\t1")))
}

pub fn tracer(id: Tracee) -> Option<i32> {
    status_field(id, "TracerPid")?.parse().ok()
}

pub fn is_thread_of(id: Tracee, process: Tracee) -> bool {
    fs::metadata(format!("/proc/{}/task/{}", process.0, id.0)).is_ok()
}

pub fn leaves_to_default(id: Tracee, signal: i32) -> bool {
    !is_in_set(id, "SigCgt", signal) && !is_in_set(id, "SigIgn", signal)
}

/// Whether an untraced process would never have heard of the signal.
pub fn ignores(id: Tracee, signal: i32) -> bool {
    let is_harmless = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH].contains(&signal);
    if is_harmless { !is_in_set(id, "SigCgt", signal) } else { is_in_set(id, "SigIgn", signal) }
}

/// The first word after `label` at the start of a line.
pub fn word_after<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next())
}

/// The most bytes that the process's core dump may have.
pub fn core_limit(id: Tracee) -> u64 {
    let limits = read(id, "limits").unwrap_or_default();
    word_after(&limits, "Max core file size").map_or(0, |limit| limit.parse().unwrap_or(u64::MAX))
}

/// The memory that the machine can spare.
pub fn available_bytes() -> u64 {
    let counts = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    word_after(&counts, "MemAvailable:").and_then(|kib| kib.parse::<u64>().ok()).map_or(0, |kib| kib * 1024)
}

/// Whether a descriptor is of a kind whose writes a signal can cut short.
pub fn is_stream(id: Tracee, fd: u64) -> bool {
    let kind = fs::metadata(format!("/proc/{}/fd/{fd}", id.0)).map(|file| file.file_type());
    kind.is_ok_and(|kind| kind.is_fifo() || kind.is_socket() || kind.is_char_device())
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
