//! Finds what a running program needs of its host, and whether another host has all of that.
//!
//! Each kind of descriptor and mapping must be one that is known to survive a move.

use crate::STATE_VERSION;
use crate::clocks::boot;
use crate::descriptors::KNOWN_KINDS;
use crate::inspect;
use crate::sockets::{self, Address, Socket};
use anyhow::{Context, bail, ensure};
use fatewire_sys::thread::Tid;
use fatewire_sys::{loop_device, proc};
use fatewire_wire::moving::{File, Host, Reading, Survey};
use procfs::process::{FDTarget, MMPermissions, MMapPath, Process};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketType};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::{self, BufRead, Read};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

/// The devices that are alike on every host.
const DEVICES: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];

/// The flags that a mapping may have in `smaps`. It would lose any other, such as a seal.
const MAPPING_FLAGS: &str =
    "rd wr ex sh mr mw me ms gd pf dw lo lf io sr rr dc de ac nr ht ar wf dd sd mm hg nh mg um uw ui gu dp";

/// The free descriptors that CRIU and the pager need in each process.
const SPARE_DESCRIPTORS: u64 = 16;

/// How `/proc` ends the path of a file that has no name any more.
const DELETED: &str = " (deleted)";

/// The hash of a file for which only that very file will do.
const UNHASHED: [u8; 32] = [0; 32];

/// How many more times a running program is surveyed, and how far apart, before it is refused.
const RETRIES: usize = 20;
const RETRY_PERIOD: Duration = Duration::from_millis(25);

/// Repeats the survey of a running program while that fails, since it may have a file open for just a moment.
pub fn patiently<T>(survey: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    (0..RETRIES).fold(survey(), |outcome, _| {
        outcome.or_else(|_| {
            std::thread::sleep(RETRY_PERIOD);
            survey()
        })
    })
}

fn this_host() -> io::Result<Host> {
    // The other cores would take milliseconds to describe.
    let mut lines = io::BufReader::new(fs::File::open("/proc/cpuinfo")?).lines().map_while(Result::ok);
    let flags = lines.find(|line| line.starts_with("flags")).unwrap_or_default();
    Ok(Host {
        kernel: fatewire_sys::kernel::release(),
        features: flags.split_once(':').unwrap_or_default().1.split_whitespace().map(Into::into).collect(),
        release: format!(
            "{} with protocol {} and saved state {STATE_VERSION}",
            env!("CARGO_PKG_VERSION"),
            fatewire_wire::PROTOCOL_VERSION
        ),
        boot: boot()?,
        network: fs::metadata("/proc/self/ns/net")?.ino(),
    })
}

fn hash(path: &Path) -> io::Result<[u8; 32]> {
    let (mut file, mut hash, mut buffer) =
        (fs::File::open(path)?, ring::digest::Context::new(&ring::digest::SHA256), vec![0; 1 << 18]);
    while let bytes @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..bytes]);
    }
    Ok(hash.finish().as_ref().try_into().expect("that is its length"))
}

/// Where a host keeps the survey that another has been asked to compare, after its [`STATE_VERSION`]. Version 1 looks elsewhere.
fn record(notes: &Path) -> PathBuf {
    OsString::from_iter([notes.as_os_str(), " tried".as_ref()]).into()
}

/// How the name of each file of notes begins.
pub const NOTES_PREFIX: &str = "files ";

/// Whether any of the processor blades whose folders are in `services` has had a part in a trial.
pub fn has_had_any(services: &Path) -> bool {
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    list(services).flat_map(|it| list(&it.path())).any(|it| it.file_name().to_string_lossy().starts_with(NOTES_PREFIX))
}

/// The loop devices under these folders.
pub fn devices(volumes: &[PathBuf]) -> anyhow::Result<Vec<u32>> {
    let find = |folder: &PathBuf| {
        let number = loop_device::number(fs::metadata(folder)?.dev()).filter(|it| loop_device::LASTING.contains(it));
        number
            .with_context(|| format!("its volume on {folder:?} did not get the loop device that it has on every host"))
    };
    volumes.iter().map(find).collect()
}

/// Surveys the process `first` and its descendants for a trial, or says why they cannot move. What lies on `volumes` goes along.
pub fn take(first: Tid, volumes: &[PathBuf], notes: &Path, clocks: Vec<Reading>) -> anyhow::Result<Survey> {
    // The first walk reads no file, so that a lasting refusal is cheap.
    let survey = patiently(|| walk(first, volumes, Some(&Survey::default())).and_then(|_| walk(first, volumes, None)))?;
    let survey = Survey { clocks, ..survey };
    // A pager of version 1 must find no survey.
    let _ = fs::remove_file(OsString::from_iter([notes.as_os_str(), " surveyed".as_ref()]));
    fs::write(record(notes), postcard::to_stdvec(&(STATE_VERSION, &survey))?).context("cannot record its survey")?;
    Ok(survey)
}

/// Surveys them again, and reads no file. Unless the heir `is_on_this_host`, they must need nothing that the trial has not found.
pub fn retake(first: Tid, volumes: &[PathBuf], notes: &Path, is_on_this_host: bool) -> anyhow::Result<Survey> {
    fn new<'a, T: PartialEq>(now: &'a [T], tried: &[T]) -> Option<&'a T> {
        now.iter().find(|it| !tried.contains(it))
    }
    let record = fs::read(record(notes)).context("it has had no survey")?;
    let (version, rest): (u32, _) = postcard::take_from_bytes(&record)?;
    ensure!(version == STATE_VERSION, "an earlier release has started it, whose saved state this one cannot read");
    let tried: Survey = postcard::from_bytes(rest)?;
    let now = Survey { clocks: tried.clocks.clone(), ..walk(first, volumes, Some(&tried))? };
    if !is_on_this_host {
        now.tie.iter().try_for_each(|what| bail!("it has {what}"))?;
        if let Some(path) = new(&now.files, &tried.files).map(|it| &it.path).or(new(&now.folders, &tried.folders)) {
            bail!("it has just opened or changed {path:?}, which the other host may lack");
        }
        let has_new_address = now.addresses.iter().zip(&tried.addresses).any(|(now, tried)| new(now, tried).is_some());
        ensure!(
            !has_new_address && new(&now.names, &tried.names).is_none() && new(&now.paths, &tried.paths).is_none(),
            "it has just bound a socket"
        );
    }
    Ok(now)
}

fn walk(first: Tid, volumes: &[PathBuf], earlier: Option<&Survey>) -> anyhow::Result<Survey> {
    // The paths in `/proc` have no symbolic links.
    let volumes = &Vec::from_iter(volumes.iter().map(|it| it.canonicalize().unwrap_or_else(|_| it.clone())));
    let root = PathBuf::from(format!("/proc/{}/root", first.0));
    let devices = devices(&Vec::from_iter(volumes.iter().map(|it| root.join(it.strip_prefix("/").unwrap_or(it)))))?;
    let mut taker = Taker { survey: Survey { host: this_host()?, devices, ..Survey::default() }, volumes, earlier };
    let (mut queue, mut seen) = (vec![first], Seen::default());
    while let Some(id) = queue.pop() {
        queue.extend(proc::children(id, true));
        match taker.add_process(id, &mut seen) {
            // It has ended meanwhile.
            Err(_) if id != first && proc::is_dying(id) && !has_lost_first_thread(id) => {}
            added => added.with_context(|| format!("its process {}", proc::name(id)))?,
        }
    }
    if let Some((_, path)) = seen.watched.iter().find(|(id, _)| !seen.processes.contains(id)) {
        bail!("it has {path:?} open, which is not of one of its own processes");
    }
    Ok(taker.survey)
}

/// What a walk has met. The ids are those within the nest.
#[derive(Default)]
struct Seen {
    sockets: BTreeSet<u64>,
    processes: BTreeSet<i32>,
    /// The open files in `/proc` that belong to a live process, each with its id.
    watched: Vec<(i32, PathBuf)>,
}

impl Seen {
    /// Adds a file that the process with these `links` has open, if that is in some process's folder of `/proc`.
    fn add_watched(&mut self, links: &Path, path: &Path) -> anyhow::Result<()> {
        // Those under `net` show as deleted though they are there.
        let text = path.to_string_lossy();
        let path = Path::new(text.trim_end_matches(DELETED));
        let Ok(rest) = path.strip_prefix("/proc") else { return Ok(()) };
        let Some(id) = rest.iter().next().and_then(|it| it.to_str()?.parse::<i32>().ok()) else { return Ok(()) };
        let exists = |it: &Path| links.join("root/proc").join(it).symlink_metadata().is_ok();
        // CRIU makes up a process that has ended, but no thread or descriptor.
        if exists(id.to_string().as_ref()) {
            ensure!(exists(rest), "it has {path:?} open, which is no longer there");
            self.watched.push((id, path.into()));
        }
        Ok(())
    }
}

/// Whether a process lives on without its first thread, which CRIU cannot save.
pub fn has_lost_first_thread(process: Tid) -> bool {
    proc::state(process) == Some('Z') && proc::threads(process).into_iter().any(|it| !proc::is_dying(it))
}

struct Taker<'a> {
    survey: Survey,
    volumes: &'a [PathBuf],
    /// With this, no file is read.
    earlier: Option<&'a Survey>,
}

impl Taker<'_> {
    fn add_process(&mut self, id: Tid, seen: &mut Seen) -> anyhow::Result<()> {
        let (process, links) = (Process::new(id.0)?, PathBuf::from(format!("/proc/{}", id.0)));
        let status = process.status()?;
        seen.processes.extend(status.nspid.as_deref().and_then(<[_]>::last));
        ensure!([status.ruid, status.euid, status.suid] == [0; 3], "it does not run as root");
        ensure!(!has_lost_first_thread(id), "its first thread has ended");
        if status.state.starts_with('Z') {
            return Ok(());
        }
        self.add(&links.join("cwd"), false)?;
        if self.earlier.is_none() {
            let kib = inspect::number(&proc::read(id, "smaps_rollup")?, "Pss_Anon:", 10)?;
            self.survey.local_bytes += kib << 10;
        }
        for (map, flags) in proc::mapping_flags(id)? {
            let unknown = flags.split_whitespace().find(|flag| !MAPPING_FLAGS.split(' ').any(|it| it == *flag));
            unknown.iter().try_for_each(|flag| match *flag {
                "sl" => bail!("it has sealed its mapping at {:#x}", map.start),
                _ => bail!("its mapping at {:#x} has the flag {flag:?}", map.start),
            })?;
        }
        for map in process.maps()? {
            match &map.pathname {
                MMapPath::Vsys(_) => bail!("it has System V shared memory"),
                MMapPath::Path(_) => {
                    let link = links.join(format!("map_files/{:x}-{:x}", map.address.0, map.address.1));
                    let may_write = || fs::symlink_metadata(&link).is_ok_and(|it| !it.permissions().readonly());
                    self.add(&link, map.perms.contains(MMPermissions::SHARED) && may_write())?;
                }
                _ => {}
            }
        }
        let limit = proc::limits(id, ["Max open files"])[0].context("it shows no limits")?[0];
        for (count, descriptor) in (1..).zip(process.fd()?) {
            let descriptor = descriptor?;
            let has_room = count + SPARE_DESCRIPTORS <= limit && u64::from(descriptor.fd.cast_unsigned()) < limit;
            ensure!(has_room, "it is at its limit of {limit} open files");
            match descriptor.target {
                FDTarget::Path(path) => {
                    self.add(&links.join(format!("fd/{}", descriptor.fd)), false)?;
                    seen.add_watched(&links, &path)?;
                    // Another program could have it between the two attempts.
                    let is_locked =
                        proc::read(id, &format!("fdinfo/{}", descriptor.fd)).is_ok_and(|it| it.contains("\nlock:"));
                    ensure!(
                        !is_locked || self.is_on_volume(&path),
                        "it holds a lock on {path:?}, which is not on a `--volume`"
                    );
                }
                FDTarget::Socket(inode) if seen.sockets.insert(inode) => self.add_socket(id, descriptor.fd)?,
                FDTarget::Socket(_) | FDTarget::Pipe(_) | FDTarget::MemFD(_) => {}
                FDTarget::AnonInode(kind) if KNOWN_KINDS.contains(&&*kind) => {}
                FDTarget::AnonInode(kind) if kind == "[io_uring]" => bail!("it has an io_uring"),
                FDTarget::AnonInode(kind) if kind.contains("notify") => {
                    bail!("it watches files with inotify or fanotify")
                }
                other => bail!("it has a descriptor of a kind that cannot move, {other:?}"),
            }
        }
        Ok(())
    }

    fn is_on_volume(&self, path: &Path) -> bool {
        self.volumes.iter().any(|it| path.starts_with(it))
    }

    /// Adds a socket, unless it has been closed meanwhile.
    fn add_socket(&mut self, id: Tid, descriptor: i32) -> io::Result<()> {
        let Some(socket) =
            inspect::copy(id, descriptor).ok().filter(|it| rustix::net::sockopt::socket_type(it).is_ok())
        else {
            return Ok(());
        };
        match Socket::of(&socket)? {
            Some(Socket::Endpoint(endpoint)) => match (endpoint.name, endpoint.file) {
                (Some(Address::Ip(address)), _) => {
                    self.survey.addresses[usize::from(endpoint.kind == SocketType::DGRAM.as_raw())].push(address);
                }
                (Some(Address::Abstract(name)), _) => self.survey.names.push((endpoint.kind, name)),
                (Some(Address::Path(path)), Some((_, file)))
                    if !sockets::paths(&socket).take(1).any(|it| self.is_on_volume(&it)) =>
                {
                    self.survey.folders.extend(Path::new(&path).parent().map(Into::into));
                    self.survey.paths.push((path, file));
                }
                _ => {}
            },
            Some(Socket::Unique(what)) => self.survey.tie = Some(what),
            Some(Socket::Connection { .. }) | None => {}
        }
        Ok(())
    }

    /// Adds what a link in `/proc` leads to, unless that has gone meanwhile. A file that `is_written_in_place`, through a mapping,
    /// can change with no new stamp.
    fn add(&mut self, link: &Path, is_written_in_place: bool) -> anyhow::Result<()> {
        let (Ok(path), Ok(metadata)) = (fs::read_link(link), fs::metadata(link)) else { return Ok(()) };
        let text = path.to_string_lossy();
        let is_memory = !path.is_absolute() || text.starts_with("/memfd:") || text == format!("/dev/zero{DELETED}");
        if is_memory || DEVICES.contains(&&*text) || path.starts_with("/proc") {
            return Ok(());
        }
        ensure!(
            metadata.nlink() > 0,
            "it uses {:?}, which has been deleted or replaced",
            text.trim_end_matches(DELETED)
        );
        ensure!(metadata.is_dir() || metadata.is_file(), "it has the device or named pipe {path:?} open");
        ensure!(!text.contains(fatewire_sys::cgroup::task::PREFIX), "it has {path:?} open, which ends with its task");
        if self.is_on_volume(&path) {
            return Ok(());
        }
        let Survey { files, folders, .. } = &mut self.survey;
        if metadata.is_dir() || path.starts_with("/sys") {
            folders.push(path.into());
            return Ok(());
        } else if let Some(file) = files.iter_mut().find(|it| it.path == path) {
            file.hash = if is_written_in_place { UNHASHED } else { file.hash };
            return Ok(());
        }
        let (id, stamp) = identify(&metadata);
        let hash = match self.earlier {
            _ if is_written_in_place => UNHASHED,
            Some(earlier) => {
                earlier.files.iter().find(|it| (it.id, it.stamp) == (id, stamp)).map_or(UNHASHED, |it| it.hash)
            }
            None => hash(link).with_context(|| format!("cannot read {path:?}"))?,
        };
        files.push(File { path: path.into(), id, stamp, hash });
        Ok(())
    }
}

/// The [`File::id`] and [`File::stamp`] of a file. Its birth is mixed into the inode's number, since the next file gets that number
/// if this one is deleted once the source is gone.
fn identify(metadata: &fs::Metadata) -> ((u64, u64), (u64, i64, i64)) {
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    let inode = metadata.ino() ^ born.as_secs() ^ (u64::from(born.subsec_nanos()) << 32);
    ((metadata.dev(), inode), (metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
}

/// What is at the path of each folder now. Within one host, no other will do.
pub fn identify_folders(survey: &Survey) -> Vec<Option<(u64, u64)>> {
    let stored = survey.folders.iter().filter(|it| !Path::new(it).starts_with("/sys"));
    stored.map(|it| fs::metadata(it).ok().map(|it| identify(&it).0)).collect()
}

/// Fails if this host could not give a service's volumes their loop devices once the source has let them go.
pub fn check_devices(Survey { host, devices, .. }: &Survey) -> anyhow::Result<()> {
    for number in devices.iter().filter(|_| boot().is_ok_and(|own| own != host.boot)) {
        loop_device::check_free(*number).with_context(|| format!("its volume could not have /dev/loop{number}"))?;
    }
    Ok(())
}

/// Fails unless this host is like the one that was surveyed, and has the same files and addresses. The file `notes` keeps
/// this host's hashes, so that what a trial has read is not read again in the pause. Returns whether it has the same network.
pub fn compare(survey: &Survey, notes: &Path) -> anyhow::Result<bool> {
    let (own, Survey { host, addresses, names, .. }) = (this_host()?, survey);
    ensure!(own.kernel == host.kernel, "the kernel is {}, and not {}", own.kernel, host.kernel);
    ensure!(own.release == host.release, "Fatewire is {}, and not {}", own.release, host.release);
    let [here, there] = [&own, host].map(|it| BTreeSet::from_iter(&it.features));
    if let Some(feature) = here.symmetric_difference(&there).next() {
        bail!("the cores differ in features such as {feature}");
    }
    compare_files(survey, notes)?;
    let [tcp, udp] = addresses;
    let tries = tcp.iter().map(|it| (it, TcpListener::bind(it).map(drop)));
    let mut tries = tries.chain(udp.iter().map(|it| (it, UdpSocket::bind(it).map(drop))));
    let shares_network = (&own.boot, own.network) == (&host.boot, host.network);
    if !shares_network {
        survey.tie.iter().try_for_each(|what| bail!("it has {what}, which can move only within its host"))?;
        for (path, file) in &survey.paths {
            sockets::check_path(path.as_ref(), (own.boot == host.boot).then_some(*file))?;
        }
        tries.try_for_each(|(address, bound)| bound.with_context(|| format!("it could not listen on {address}")))?;
        for (kind, name) in names {
            let socket = rustix::net::socket(AddressFamily::UNIX, SocketType::from_raw(*kind), None)?;
            let bound = rustix::net::bind(socket, &SocketAddrUnix::new_abstract_name(name)?);
            bound.with_context(|| format!("it could not have the socket @{}", name.escape_ascii()))?;
        }
    }
    Ok(shares_network)
}

/// The part of [`compare`] that can be repeated once CRIU has opened the files, which it does by their paths.
pub fn compare_files(Survey { host, files, folders, .. }: &Survey, notes: &Path) -> anyhow::Result<()> {
    for folder in folders {
        let metadata = fs::metadata(folder).with_context(|| format!("there is no {folder:?}"))?;
        ensure!(metadata.is_dir() || Path::new(folder).starts_with("/sys"), "{folder:?} is no folder");
    }
    let known: Vec<File> = fs::read(notes).ok().and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default();
    let (boot, mut alike) = (boot()?, Vec::new());
    for file @ File { path, .. } in files {
        let (id, stamp) = identify(&fs::metadata(path).with_context(|| format!("there is no file {path:?}"))?);
        if (&boot, id) != (&host.boot, file.id) {
            ensure!(file.hash != UNHASHED, "the program writes to {path:?}, which is another file here");
            let here = File { id, stamp, ..file.clone() };
            let has_hash = || known.contains(&here) || hash(path.as_ref()).is_ok_and(|it| it == file.hash);
            ensure!(stamp.0 == file.stamp.0 && has_hash(), "the file {path:?} has other contents");
            alike.push(here);
        }
    }
    if alike != known || !notes.exists() {
        // Without them the pause is only longer.
        let _ = fs::write(notes, postcard::to_stdvec(&alike)?);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_copy_will_do_for_a_file_that_is_written_in_place_or_was_not_tried() {
        let folder = tempfile::TempDir::new().unwrap();
        let [path, copy, notes] = ["table", "copy", "notes"].map(|it| folder.path().join(it));
        for (is_written_in_place, earlier) in [(true, None), (false, Some(&Survey::default()))] {
            fs::write(&path, "one").unwrap();
            let file = fs::File::open(&path).unwrap();
            let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
            let survey = Survey { host: this_host().unwrap(), ..Survey::default() };
            let mut taker = Taker { survey, volumes: &[], earlier };
            taker.add(link.as_ref(), is_written_in_place).unwrap();
            compare(&taker.survey, &notes).unwrap();
            fs::write(&copy, "one").and_then(|()| fs::rename(&copy, &path)).unwrap();
            assert!(compare(&taker.survey, &notes).unwrap_err().to_string().contains("another file here"));
        }
    }

    #[test]
    fn a_file_may_grow_but_its_inodes_next_file_will_not_do() {
        let folder = tempfile::TempDir::new().unwrap();
        let [path, notes] = ["table", "notes"].map(|it| folder.path().join(it));
        fs::write(&path, "one").unwrap();
        let (id, stamp) = identify(&fs::metadata(&path).unwrap());
        let files = vec![File { path: path.clone().into(), id, stamp, hash: hash(&path).unwrap() }];
        let survey = Survey { host: this_host().unwrap(), files, ..Survey::default() };
        fs::write(&path, "one more").unwrap();
        compare_files(&survey, &notes).unwrap();
        // Births are dated to a tick.
        std::thread::sleep(Duration::from_millis(30));
        fs::remove_file(&path).and_then(|()| fs::write(&path, "two")).unwrap();
        assert!(compare_files(&survey, &notes).unwrap_err().to_string().contains("other contents"));
    }

    #[test]
    fn another_host_must_have_the_same_contents_under_the_same_path() {
        let folder = tempfile::TempDir::new().unwrap();
        let [path, copy, notes] = ["table", "copy", "notes"].map(|it| folder.path().join(it));
        fs::write(&path, "one").unwrap();
        let file = fs::File::open(&path).unwrap();
        let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        let survey = Survey { host: this_host().unwrap(), ..Survey::default() };
        let mut taker = Taker { survey, volumes: &[], earlier: None };
        taker.add(link.as_ref(), false).unwrap();
        for (contents, is_alike) in [("one", true), ("two", false)] {
            fs::write(&copy, contents).and_then(|()| fs::rename(&copy, &path)).unwrap();
            assert_eq!([(); 2].map(|()| compare(&taker.survey, &notes).is_ok()), [is_alike; 2]);
        }
        assert!(taker.add(link.as_ref(), false).unwrap_err().to_string().contains("deleted or replaced"));
        taker.survey.host.features.push("warp".into());
        assert!(compare(&taker.survey, &notes).unwrap_err().to_string().contains("warp"));
    }
}
