//! Readers of `/proc`.
//!
//! Nothing here may block on a file system, because a FUSE server could be one of the processes that the caller
//! has stopped.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::str::FromStr;

use procfs::process::MountInfo;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::thread::Tid;

/// The text of a file in a thread's folder.
pub fn read(id: Tid, file: &str) -> io::Result<String> {
    // These files give no size, so `fs::read` would take eight calls to find it. `take` keeps it from asking.
    let mut bytes = Vec::with_capacity(4096);
    io::Read::read_to_end(
        &mut io::Read::take(fs::File::open(format!("/proc/{0}/task/{0}/{file}", id.0))?, u64::MAX),
        &mut bytes,
    )?;
    Ok(String::from_utf8(bytes).unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned()))
}

/// A field of `stat`, numbered as in proc(5). Unlike `status`, reading `stat` blocks while an exec is closing its
/// files.
pub fn stat_field<T: FromStr>(id: Tid, number: usize) -> io::Result<T> {
    let stat = read(id, "stat")?;
    let field = stat.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(number - 3));
    field.and_then(|field| field.parse().ok()).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// Whether a thread appears to be blocked in a discard or an unmap, waiting for the pager to read its userfaultfd
/// event.
pub fn is_changing_mappings(id: Tid) -> bool {
    let changes = |call| [libc::SYS_madvise, libc::SYS_munmap, libc::SYS_mremap, libc::SYS_brk].contains(&call);
    let within = |text: String| text.split(' ').next().and_then(|call| call.parse().ok()).is_some_and(changes);
    stat_field(id, 3).is_ok_and(|state: char| state == 'D') && read(id, "syscall").map_or(true, within)
}

/// When a process started, in clock ticks. With its id, that tells it from every other.
pub fn start_time(id: Tid) -> io::Result<u64> {
    const START_TIME: usize = 22;
    stat_field(id, START_TIME)
}

/// The faults that all of a process's threads have taken, and that needed no wait.
pub fn minor_faults(process: Tid) -> Option<u64> {
    Some(procfs::process::Process::new(process.0).ok()?.stat().ok()?.minflt)
}

/// The bytes that a process and its reaped children have written, to files, pipes and sockets alike.
pub fn written_bytes(process: Tid) -> Option<u64> {
    Some(procfs::process::Process::new(process.0).ok()?.io().ok()?.wchar)
}

/// Whether this process group has this process's terminal.
pub fn has_terminal(group: i32) -> bool {
    stat_field(Tid(std::process::id().cast_signed()), 8).is_ok_and(|foreground: i32| foreground == group)
}

/// The address at which the process's heap begins.
pub fn heap_start(id: Tid) -> io::Result<u64> {
    stat_field(id, 47)
}

/// Whether the thread runs, sleeps uninterruptibly or waits for a userfaultfd. One that repeats such a fault often looks asleep.
pub fn is_busy(id: Tid) -> bool {
    match state(id) {
        Some('S') => read(id, "wchan").is_ok_and(|place| place == "0" || place.starts_with("handle_userfault")),
        state => matches!(state, Some('R' | 'D')),
    }
}

/// Whether the thread is exiting, or has a SIGKILL pending.
pub fn is_dying(id: Tid) -> bool {
    // PF_EXITING, and the two flags that come before a thread's exit stop: PF_POSTCOREDUMP and PF_SIGNALED.
    const EXITING: u64 = 0x4 | 0x8 | 0x400;
    let has = |number, bit: u64| stat_field(id, number).map_or(true, |field: u64| field & bit != 0);
    has(31, 1 << (libc::SIGKILL - 1)) || has(9, EXITING)
}

/// Whether an exiting thread has dumped core. Limits of 0 and 1 allow no dump.
pub fn has_dumped_core(id: Tid) -> bool {
    const DUMPED_CORE: u64 = 0x200;
    stat_field(id, 9).is_ok_and(|flags: u64| flags & DUMPED_CORE != 0) && core_limit(id) > 1
}

/// The first word of a line of `status`.
pub fn status_field(id: Tid, name: &str) -> Option<String> {
    word_after(&read(id, "status").ok()?, &format!("{name}:")).map(String::from)
}

/// Whether the address space may have long-term pins, such as buffers registered with a device.
pub fn has_pins(id: Tid) -> bool {
    status_field(id, "VmPin").is_none_or(|size| size != "0")
}

fn is_in_set(id: Tid, set: &str, signal: i32) -> bool {
    let bits = status_field(id, set).and_then(|bits| u64::from_str_radix(&bits, 16).ok());
    bits.is_some_and(|bits| bits >> (signal - 1) & 1 == 1)
}

/// Whether this signal is pending for the thread's whole process.
pub fn is_pending_for_process(id: Tid, signal: i32) -> bool {
    is_in_set(id, "ShdPnd", signal)
}

/// Whether this signal is pending for the thread itself, and not blocked.
pub fn is_about_to_get(id: Tid, signal: i32) -> bool {
    is_in_set(id, "SigPnd", signal) && !is_in_set(id, "SigBlk", signal)
}

/// Whether the thread's process is pid 1 of a pid namespace.
pub fn leads_namespace(id: Tid) -> bool {
    read(id, "status")
        .is_ok_and(|status| status.lines().any(|line| line.starts_with("NStgid:") && line.ends_with("\t1")))
}

/// The main thread of the process that `id` belongs to.
pub fn process_of(id: Tid) -> Tid {
    status_field(id, "Tgid").and_then(|first| first.parse().ok()).map_or(id, Tid)
}

/// The id of the thread's tracer, which is zero if it has none.
pub fn tracer(id: Tid) -> Option<i32> {
    status_field(id, "TracerPid")?.parse().ok()
}

/// Whether `id` is a thread of `process`.
pub fn is_thread_of(id: Tid, process: Tid) -> bool {
    fs::metadata(format!("/proc/{}/task/{}", process.0, id.0)).is_ok()
}

/// Whether the process neither handles nor ignores this signal.
pub fn leaves_to_default(id: Tid, signal: i32) -> bool {
    !is_in_set(id, "SigCgt", signal) && !ignores(id, signal)
}

/// Whether the process ignores this signal.
pub fn ignores(id: Tid, signal: i32) -> bool {
    is_in_set(id, "SigIgn", signal)
}

/// The first word after `label` at the start of a line.
pub fn word_after<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next())
}

/// A process's soft and hard limit on each resource, by its name in `limits`. Any user may read them.
pub fn limits<const N: usize>(id: Tid, names: [&str; N]) -> [Option<[u64; 2]>; N] {
    let limits = read(id, "limits").unwrap_or_default();
    names.map(|name| {
        let values = limits.lines().find_map(|line| line.strip_prefix(name))?;
        let mut values = values.split_whitespace().map(|limit| limit.parse().unwrap_or(u64::MAX));
        Some([values.next()?, values.next()?])
    })
}

/// The most bytes that the process's core dump may have.
pub fn core_limit(id: Tid) -> u64 {
    limits(id, ["Max core file size"])[0].map_or(0, |[soft, _]| soft)
}

/// The memory that the machine can spare.
pub fn available_bytes() -> u64 {
    let counts = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    word_after(&counts, "MemAvailable:").and_then(|kib| kib.parse::<u64>().ok()).map_or(0, |kib| kib * 1024)
}

/// The type and device numbers of a descriptor's file. They never change, so the cached values are used and the file
/// system is not asked.
pub fn file_kind(id: Tid, fd: u64) -> Option<(FileType, u32, u32)> {
    let path = format!("/proc/{}/fd/{}", id.0, fd & u64::from(u32::MAX));
    let file = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    Some((FileType::from_raw_mode(file.stx_mode.into()), file.stx_rdev_major, file.stx_rdev_minor))
}

/// A number in a descriptor's `fdinfo`, which the kernel answers without asking the file system.
///
/// An epoll set and an io_uring give none. The kernel describes those under a lock that a thread holds while it waits for a page.
pub fn descriptor_field(id: Tid, fd: &str, label: &str, radix: u32) -> Option<u64> {
    const LOCKING: [&str; 2] = ["anon_inode:[eventpoll]", "anon_inode:[io_uring]"];
    if fs::read_link(format!("/proc/{}/fd/{fd}", id.0)).is_ok_and(|it| LOCKING.iter().any(|name| it == **name)) {
        return None;
    }
    let text = fs::read_to_string(format!("/proc/{}/fdinfo/{fd}", id.0)).ok()?;
    u64::from_str_radix(word_after(&text, label)?, radix).ok()
}

/// The address range at the start of a line of `maps`.
pub fn addresses(line: &str) -> Option<Range<u64>> {
    let (start, end) = line.split_once(' ')?.0.split_once('-')?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

/// Where the mappings with these names begin.
pub fn starts_of<const N: usize>(id: Tid, names: [&str; N]) -> io::Result<[u64; N]> {
    let (maps, mut starts) = (read(id, "maps")?, [0; N]);
    for (name, start) in names.into_iter().zip(&mut starts) {
        let line = maps.lines().rfind(|line| line.split_whitespace().skip(5).eq([name]));
        *start = line.and_then(addresses).ok_or_else(|| io::Error::other(format!("it has no {name}")))?.start;
    }
    Ok(starts)
}

/// What attaching to a process needs to know of its mappings.
#[derive(Default)]
pub struct Layout {
    /// The private anonymous mappings that can be paged.
    pub segments: Vec<Range<u64>>,
    /// The address of the vDSO.
    pub vdso: u64,
    /// Where the heap's last mapping ends, if it has one.
    pub heap_end: Option<u64>,
    /// An address far below the first stack and above all that the kernel hands out, or zero if there is no room there.
    pub aside: u64,
    /// Its relocated tables.
    pub tables: Vec<RelocatedTable>,
}

/// A plain read-only mapping that follows code from the same file, and most of whose pages have been written.
#[derive(Clone)]
pub struct RelocatedTable {
    /// Its addresses.
    pub addresses: Range<u64>,
    /// The device and inode numbers of its file.
    file: (u64, u64),
    /// How many of its pages have been written.
    pub written_pages: u64,
}

impl RelocatedTable {
    /// Reads the line of `maps` for a file's mapping, and returns its permissions too.
    fn parse(line: &str) -> Option<(Self, &str)> {
        let [_, permissions, _, device, inode, _] = line.splitn(6, ' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        let [major, minor] = <[&str; 2]>::from(device.split_once(':')?).map(|it| u32::from_str_radix(it, 16).ok());
        let file = (rustix::fs::makedev(major?, minor?), inode.parse().ok().filter(|inode| *inode != 0)?);
        Some((Self { addresses: addresses(line)?, file, written_pages: 0 }, permissions))
    }
}

/// The mounts in a `mountinfo` file. A line that cannot be parsed, or a path that is not UTF-8, does not hide the others.
pub(crate) fn mounts(path: &str) -> Vec<MountInfo> {
    let text = fs::read(path).unwrap_or_default();
    let parse = |line: &str| {
        let mount = MountInfo::from_line(line).ok()?;
        let root = unescape_path(mount.root.as_bytes())?.to_str()?.into();
        Some(MountInfo { root, mount_point: unescape_path(mount.mount_point.to_str()?.as_bytes())?, ..mount })
    };
    String::from_utf8_lossy(&text).lines().filter_map(parse).collect()
}

/// In a path of `mountinfo`, a backslash and three octal digits stand for one byte.
pub fn unescape_path(field: &[u8]) -> Option<PathBuf> {
    let mut pieces = field.split(|byte| *byte == b'\\');
    let mut path = pieces.next()?.to_vec();
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsString::from_vec(path).into())
}

/// Whether the thread has a writable shared mapping that an unrelated process could map too.
pub fn shares_a_file(id: Tid) -> bool {
    let is_it = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "rw-s" | "rwxs", _, _, _, path, ..] => {
            path.starts_with('/') && !["/dev/zero", "/memfd:fatewire-shared"].contains(&path)
        }
        _ => false,
    };
    read(id, "maps").is_ok_and(|maps| maps.lines().any(is_it))
}

/// Whether an address is in glibc's dynamic loader.
pub fn is_in_loader(id: Tid, address: u64) -> bool {
    let is_it =
        |line: &str| line.ends_with("/ld-linux-x86-64.so.2") && addresses(line).is_some_and(|it| it.contains(&address));
    read(id, "maps").is_ok_and(|maps| maps.lines().any(is_it))
}

/// Reads the [`Layout`] of the thread's address space.
pub fn layout(id: Tid) -> io::Result<Layout> {
    /// The `VmFlags` of mappings that are never paged: stacks, droppable mappings, shadow stacks and shared mappings.
    const UNPAGED_FLAGS: [&str; 4] = ["gd", "dp", "ss", "ms"];
    /// Those of a private read-only mapping that has had no advice, lock or seal.
    const PLAIN_FLAGS: [&str; 6] = ["rd", "mr", "mw", "me", "ac", "sd"];
    let (mut layout, mut anonymous) = (Layout::default(), None);
    let (mut code_file, mut table) = (None, None::<RelocatedTable>);
    let mut covered = 0;
    for line in read(id, "smaps")?.lines() {
        if let Some(flags) = line.strip_prefix("VmFlags:") {
            let is_paged = !flags.split(' ').any(|flag| UNPAGED_FLAGS.contains(&flag));
            layout.segments.extend(anonymous.take().filter(|_| is_paged));
            let is_plain = flags.split_whitespace().all(|flag| PLAIN_FLAGS.contains(&flag));
            let is_written = |it: &RelocatedTable| 2 * 4096 * it.written_pages > it.addresses.end - it.addresses.start;
            layout.tables.extend(table.take().filter(|it| is_plain && is_written(it)));
        } else if let (Some(table), Some(kib)) = (&mut table, word_after(line, "Anonymous:")) {
            table.written_pages = kib.parse().unwrap_or(0) / 4;
        } else if word_after(line, "ProtectionKey:").is_some_and(|key| key != "0") {
            table = None;
        } else if let Some(range) = addresses(line) {
            match RelocatedTable::parse(line) {
                Some((it, "r-xp")) => code_file = Some(it.file),
                Some((it, "r--p")) if code_file == Some(it.file) => table = Some(it),
                _ => {}
            }
            let name = line.split_whitespace().nth(5).unwrap_or_default();
            match name {
                "[vdso]" => layout.vdso = range.start,
                "[heap]" => layout.heap_end = Some(range.end),
                // Without a limit on the stack, the heap or the mappings grow into this gap from below.
                "[stack]" if range.start - covered > 1 << 42 => {
                    layout.aside = (range.start - (range.start - covered) / 4) & !4095
                }
                "[stack]" if range.start - covered > 1 << 30 => layout.aside = covered + (1 << 20),
                _ => {}
            }
            covered = range.end;
            anonymous = (matches!(name, "" | "[heap]") || name.starts_with("[anon:")).then_some(range);
        }
    }
    if layout.vdso == 0 { Err(io::Error::other("it has no vDSO")) } else { Ok(layout) }
}

/// The pages of the process's private mappings that are anonymous or writable, and where its heap ends, or zero.
pub fn private_pages(id: Tid) -> Option<(i64, u64)> {
    let (mut bytes, mut heap_end) = (0, 0);
    for line in read(id, "maps").ok()?.lines() {
        let (range, mut fields) = (addresses(line)?, line.split_whitespace());
        let (permissions, inode, name) = (fields.nth(1)?, fields.nth(2)?, fields.next());
        if permissions.ends_with('p') && (inode == "0" || permissions.contains('w')) {
            bytes += range.end - range.start;
        }
        heap_end = if name == Some("[heap]") { range.end } else { heap_end };
    }
    Some(((bytes / 4096).cast_signed(), heap_end))
}

/// The pages of the process's writable private mappings and of its stack.
pub fn data_pages(id: Tid) -> Option<i64> {
    read(id, "statm").ok()?.split(' ').nth(5)?.parse().ok()
}

/// The addresses of each mapping, with its flags as `smaps` gives them.
pub fn mapping_flags(id: Tid) -> io::Result<Vec<(Range<u64>, String)>> {
    let mut mappings: Vec<(Range<u64>, String)> = Vec::new();
    for line in read(id, "smaps")?.lines() {
        if let (Some(found), Some((_, flags))) = (line.strip_prefix("VmFlags:"), mappings.last_mut()) {
            *flags = found.into();
        }
        mappings.extend(addresses(line).map(|range| (range, String::new())));
    }
    Ok(mappings)
}

/// The addresses of the mappings that have all of these flags in `smaps`.
pub fn mappings_with(id: Tid, wanted: &[&str]) -> io::Result<Vec<Range<u64>>> {
    let has_all = |flags: &str| wanted.iter().all(|wanted| flags.split(' ').any(|flag| flag == *wanted));
    Ok(mapping_flags(id)?.into_iter().filter(|(_, flags)| has_all(flags)).map(|(range, _)| range).collect())
}

/// Whether an address is in a locked mapping that the kernel fills when it grows.
pub fn is_locked(id: Tid, address: u64) -> bool {
    let is_in = |flag| mappings_with(id, &[flag]).is_ok_and(|found| found.iter().any(|it| it.contains(&address)));
    status_field(id, "VmLck").is_some_and(|size| size != "0") && is_in("lo") && !is_in("lf")
}

/// The mappings of a forked child, each with whether it is `MADV_WIPEONFORK`.
pub fn inherited_mappings(id: Tid) -> io::Result<Vec<(Range<u64>, bool)>> {
    let is_wiped = |flags: String| flags.split(' ').any(|flag| flag == "wf");
    Ok(mapping_flags(id)?.into_iter().map(|(range, flags)| (range, is_wiped(flags))).collect())
}

/// Whether a descriptor is `/dev/zero`, a private mapping of which is anonymous memory.
pub fn is_zero_device(id: Tid, fd: u64) -> bool {
    file_kind(id, fd) == Some((FileType::CharacterDevice, 1, 5))
}

/// Whether a descriptor is `/dev/fuse`.
pub fn is_fuse_device(id: Tid, fd: u64) -> bool {
    file_kind(id, fd) == Some((FileType::CharacterDevice, 10, 229))
}

/// Whether a descriptor is a socket.
pub fn is_socket(id: Tid, fd: u64) -> bool {
    matches!(file_kind(id, fd), Some((FileType::Socket, ..)))
}

/// The kernel's name for the character device behind a descriptor, such as `fuse`.
pub fn device_name(id: Tid, fd: u64) -> Option<String> {
    let (_, major, minor) = file_kind(id, fd).filter(|(kind, ..)| *kind == FileType::CharacterDevice)?;
    Some(fs::read_link(format!("/sys/dev/char/{major}:{minor}")).ok()?.file_name()?.to_str()?.into())
}

/// The name of the thread's program, with control characters escaped.
pub fn name(id: Tid) -> String {
    read(id, "comm").unwrap_or_default().trim_end().escape_debug().to_string()
}

/// The process's anonymous pages that are in memory.
pub fn anonymous_pages(id: Tid) -> i64 {
    status_field(id, "RssAnon").and_then(|kib| kib.parse::<i64>().ok()).map_or(0, |kib| kib / 4)
}

/// The most anonymous pages that the process has had in memory, if it has kept its pages of files.
pub fn most_anonymous_pages(id: Tid) -> i64 {
    let status = read(id, "status").unwrap_or_default();
    let kib = |label| word_after(&status, label).and_then(|kib| kib.parse::<i64>().ok()).unwrap_or(0);
    (kib("VmHWM:") - kib("RssFile:") - kib("RssShmem:")) / 4
}

/// The letter by which `ps` shows the thread's state.
pub fn state(id: Tid) -> Option<char> {
    status_field(id, "State")?.parse().ok()
}

/// The parent of the thread's process.
pub fn parent(id: Tid) -> Option<Tid> {
    status_field(id, "PPid")?.parse().ok().map(Tid)
}

/// Whether the process's exit signal is not SIGCHLD, so that a `wait` without `__WCLONE` or `__WALL` ignores it.
pub fn is_clone_child(id: Tid) -> bool {
    stat_field(id, 38).is_ok_and(|signal: i32| signal != libc::SIGCHLD)
}

fn ids_in(folder: &str) -> impl Iterator<Item = Tid> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok().map(Tid))
}

/// Every process that this one can see.
pub fn processes() -> impl Iterator<Item = Tid> {
    ids_in("/proc")
}

/// All threads of the process that `id` belongs to.
pub fn threads(id: Tid) -> Vec<Tid> {
    ids_in(&format!("/proc/{}/task", id.0)).collect()
}

/// A thread that shows the process's descriptors and mappings. The main thread has neither once it has exited.
pub fn live_thread(process: Tid) -> Tid {
    let is_live = |id: &Tid| !matches!(state(*id), None | Some('Z' | 'X'));
    Some(process).filter(is_live).or_else(|| threads(process).into_iter().find(is_live)).unwrap_or(process)
}

/// The children of a thread, or of its whole process.
pub fn children(id: Tid, of_process: bool) -> Vec<Tid> {
    let list = || {
        let parents = if of_process { threads(id) } else { vec![id] };
        let lists: String = parents.into_iter().filter_map(|parent| read(parent, "children").ok()).collect();
        lists.split_whitespace().filter_map(|child| child.parse().ok().map(Tid)).collect::<Vec<_>>()
    };
    // The kernel's list may skip a child while another is being reaped. The same reaping cannot affect two reads, so
    // take the union of two.
    let mut children = [list(), list()].concat();
    children.sort_unstable_by_key(|child| child.0);
    children.dedup();
    children
}

/// Whether the thread's process has a child, or has waited for one.
pub fn has_had_children(id: Tid) -> bool {
    const FAULTS_OF_CHILDREN: usize = 11;
    stat_field(id, FAULTS_OF_CHILDREN).is_ok_and(|faults: u64| faults > 0) || !children(id, true).is_empty()
}

/// The ids of the thread's process in each pid namespace, from this process's down to its own.
pub fn namespace_ids(id: Tid) -> Vec<u32> {
    status_ids(id, "NStgid:")
}

/// The thread's id in its own pid namespace, by which a userfaultfd names it.
pub fn own_thread_id(id: Tid) -> Option<i32> {
    status_ids(id, "NSpid:").last().map(|id| id.cast_signed())
}

fn status_ids(id: Tid, label: &str) -> Vec<u32> {
    let status = read(id, "status").unwrap_or_default();
    let ids = status.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default();
    ids.split_whitespace().filter_map(|id| id.parse().ok()).collect()
}

fn namespace(id: Tid, kind: &str) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{0}/task/{0}/ns/{kind}", id.0)).ok()
}

/// Whether the thread is in this process's IPC namespace, so that System V ids mean the same to both.
pub fn shares_ipc_namespace(id: Tid) -> bool {
    namespace(id, "ipc").is_some_and(|theirs| fs::read_link("/proc/self/ns/ipc").is_ok_and(|own| own == theirs))
}

/// Whether the thread has this process's root folder, on the same mount.
pub fn shares_root(id: Tid) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    let find = |path: &str| statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID | StatxFlags::INO).ok();
    let roots = find("/").zip(find(&format!("/proc/{}/root", id.0)));
    roots.is_some_and(|(own, its)| (own.stx_mnt_id, own.stx_ino) == (its.stx_mnt_id, its.stx_ino))
}

/// Whether two threads may have one table of descriptors, which no file shows. It is true if the kernel will not say.
pub fn may_share_descriptors(one: Tid, other: Tid) -> bool {
    const FILES: i32 = 2;
    // SAFETY: the call takes no pointers.
    match unsafe { libc::syscall(libc::SYS_kcmp, one.0, other.0, FILES, 0, 0) } {
        -1 => crate::raw::errno() != rustix::io::Errno::SRCH,
        order => order == 0,
    }
}

/// The thread's user ids.
pub fn users(id: Tid) -> Option<String> {
    read(id, "status").ok()?.lines().find(|line| line.starts_with("Uid:")).map(String::from)
}

/// Whether the thread's children would be in another pid namespace than its own.
pub fn sends_children_elsewhere(id: Tid) -> bool {
    namespace(id, "pid") != namespace(id, "pid_for_children")
}

/// Translates process ids into the pid namespace of one thread.
pub struct PidView {
    ids: Vec<u32>,
    namespace: Option<PathBuf>,
    eldest: Option<Tid>,
}

impl PidView {
    /// The view of this thread.
    pub fn of(id: Tid) -> Self {
        let ids = namespace_ids(id);
        let process = ids.first().map_or(id, |pid| Tid(pid.cast_signed()));
        Self { namespace: namespace(id, "pid"), eldest: eldest(process, ids.len()), ids }
    }

    /// The id by which the thread's process knows itself.
    pub fn own_id(&self) -> Option<u32> {
        self.ids.last().copied()
    }

    /// The id of a process in the thread's namespace, if it has one there.
    pub fn id_of(&self, process: Tid) -> Option<u32> {
        let depth = self.ids.len();
        let id = *namespace_ids(process).get(depth.checked_sub(1)?)?;
        // A non-dumpable process hides its namespace link, but its ancestors can still be read.
        let is_inside = |eldest| {
            Some(eldest) == self.eldest || (self.namespace.is_some() && namespace(eldest, "pid") == self.namespace)
        };
        (depth == 1 || eldest(process, depth).is_some_and(is_inside)).then_some(id)
    }
}

/// The most distant ancestor of `process`, or `process` itself, that is at least `depth` pid namespaces deep.
fn eldest(process: Tid, depth: usize) -> Option<Tid> {
    let ancestors = std::iter::successors(Some(process), |id| parent(*id));
    ancestors.take_while(|id| depth > 1 && namespace_ids(*id).len() >= depth).last()
}
