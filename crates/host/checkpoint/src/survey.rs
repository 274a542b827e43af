//! Finds what a running program needs of its host, and whether another host has all of that.
//!
//! CRIU refuses much by itself while the program can still go on. This covers what it would find only as it restores, or never.

use crate::sockets::{self, Use};
use anyhow::{Context, bail, ensure};
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use fatewire_wire::moving::{File, Host, Survey};
use procfs::process::{FDTarget, MMapPath, Process};
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufRead, Read};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The devices that are alike on every host.
const DEVICES: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];

/// How `/proc` ends the path of a file that has no name any more.
const DELETED: &str = " (deleted)";

fn this_host() -> io::Result<Host> {
    // The other cores would take milliseconds to describe.
    let mut lines = io::BufReader::new(fs::File::open("/proc/cpuinfo")?).lines().map_while(Result::ok);
    let flags = lines.find(|line| line.starts_with("flags")).unwrap_or_default();
    Ok(Host {
        kernel: fatewire_sys::kernel::release(),
        features: flags.split_once(':').unwrap_or_default().1.split_whitespace().map(Into::into).collect(),
        release: format!("{} with protocol {}", env!("CARGO_PKG_VERSION"), fatewire_wire::PROTOCOL_VERSION),
        boot: fs::read_to_string("/proc/sys/kernel/random/boot_id")?,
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

/// Surveys the process `first` and its descendants, or says why they cannot move. What lies on `volumes` goes along. A file
/// that has not changed since an `earlier` survey is not read again.
pub fn take(first: Tid, volumes: &[PathBuf], earlier: &Survey) -> anyhow::Result<Survey> {
    let mut taker = Taker { survey: Survey { host: this_host()?, ..Survey::default() }, volumes, earlier };
    let (mut queue, mut sockets) = (vec![first], BTreeSet::new());
    while let Some(id) = queue.pop() {
        queue.extend(proc::children(id, true));
        match taker.add_process(id, &mut sockets) {
            // It has ended meanwhile.
            Err(_) if id != first && proc::is_dying(id) && !has_lost_first_thread(id) => {}
            added => added.with_context(|| format!("its process {}", proc::name(id)))?,
        }
    }
    Ok(taker.survey)
}

/// Whether a process lives on without its first thread, which CRIU cannot save.
pub fn has_lost_first_thread(process: Tid) -> bool {
    proc::state(process) == Some('Z') && proc::threads(process).into_iter().any(|it| !proc::is_dying(it))
}

struct Taker<'a> {
    survey: Survey,
    volumes: &'a [PathBuf],
    earlier: &'a Survey,
}

impl Taker<'_> {
    fn add_process(&mut self, id: Tid, sockets: &mut BTreeSet<u64>) -> anyhow::Result<()> {
        let (process, links) = (Process::new(id.0)?, PathBuf::from(format!("/proc/{}", id.0)));
        let status = process.status()?;
        ensure!([status.ruid, status.euid, status.suid] == [0; 3], "it does not run as root");
        ensure!(!has_lost_first_thread(id), "its first thread has ended");
        if status.state.starts_with('Z') {
            return Ok(());
        }
        self.add(&links.join("cwd"))?;
        for map in process.maps()? {
            match &map.pathname {
                MMapPath::Vsys(_) => bail!("it has System V shared memory"),
                MMapPath::Path(_) => {
                    self.add(&links.join(format!("map_files/{:x}-{:x}", map.address.0, map.address.1)))?
                }
                _ => {}
            }
        }
        for descriptor in process.fd()? {
            let descriptor = descriptor?;
            match descriptor.target {
                FDTarget::Path(_) => self.add(&links.join(format!("fd/{}", descriptor.fd)))?,
                FDTarget::Socket(inode) if sockets.insert(inode) => self.add_socket(id, descriptor.fd),
                FDTarget::AnonInode(kind) => ensure!(kind != "[io_uring]", "it has an io_uring"),
                _ => {}
            }
        }
        Ok(())
    }

    /// Adds a socket, unless it has been closed meanwhile.
    fn add_socket(&mut self, id: Tid, descriptor: i32) {
        let Survey { addresses: [tcp, udp], folders, .. } = &mut self.survey;
        match sockets::inspect(id, descriptor).map(|(_, it)| it) {
            Ok(Use::Listener(address)) => tcp.push(address),
            Ok(Use::Datagrams(address)) => udp.push(address),
            Ok(Use::Path(path)) if path.is_absolute() && !self.volumes.iter().any(|it| path.starts_with(it)) => {
                folders.extend(path.parent().map(Into::into));
            }
            _ => {}
        }
    }

    /// Adds what a link in `/proc` leads to, unless that has gone meanwhile.
    fn add(&mut self, link: &Path) -> anyhow::Result<()> {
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
        let Survey { files, folders, .. } = &mut self.survey;
        if self.volumes.iter().any(|it| path.starts_with(it)) || files.iter().any(|it| it.path == path) {
            return Ok(());
        } else if metadata.is_dir() || path.starts_with("/sys") {
            folders.push(path.into());
            return Ok(());
        }
        let (id, stamp) = identify(&metadata);
        let known = self.earlier.files.iter().find(|it| (it.id, it.stamp) == (id, stamp));
        let hash =
            known.map_or_else(|| hash(link), |it| Ok(it.hash)).with_context(|| format!("cannot read {path:?}"))?;
        files.push(File { path: path.into(), id, stamp, hash });
        Ok(())
    }
}

/// The [`File::id`] and [`File::stamp`] of a file.
fn identify(metadata: &fs::Metadata) -> ((u64, u64), (u64, i64, i64)) {
    ((metadata.dev(), metadata.ino()), (metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
}

/// Fails unless this host is like the one that was surveyed, and has the same files and addresses. The file `notes` keeps
/// this host's hashes, so that what a trial has read is not read again in the pause. Returns whether it has the same network.
pub fn compare(Survey { host, files, folders, addresses }: &Survey, notes: &Path) -> anyhow::Result<bool> {
    let own = this_host()?;
    ensure!(own.kernel == host.kernel, "the kernel is {}, and not {}", own.kernel, host.kernel);
    ensure!(own.release == host.release, "Fatewire is {}, and not {}", own.release, host.release);
    let [here, there] = [&own, host].map(|it| BTreeSet::from_iter(&it.features));
    if let Some(feature) = here.symmetric_difference(&there).next() {
        bail!("the cores differ in features such as {feature}");
    }
    for folder in folders {
        fs::metadata(folder).with_context(|| format!("there is no {folder:?}"))?;
    }
    let known: Vec<File> = fs::read(notes).ok().and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default();
    let mut alike = Vec::new();
    for file @ File { path, .. } in files {
        let (id, stamp) = identify(&fs::metadata(path).with_context(|| format!("there is no file {path:?}"))?);
        if (&own.boot, id) != (&host.boot, file.id) {
            let here = File { id, stamp, ..file.clone() };
            let has_hash = || known.contains(&here) || hash(path.as_ref()).is_ok_and(|it| it == file.hash);
            ensure!(stamp.0 == file.stamp.0 && has_hash(), "the file {path:?} has other contents");
            alike.push(here);
        }
    }
    if alike != known {
        // Without them the pause is only longer.
        let _ = fs::write(notes, postcard::to_stdvec(&alike)?);
    }
    // CRIU would restore a listener on an address that is not here.
    let [tcp, udp] = addresses;
    let tries = tcp.iter().map(|it| (it, TcpListener::bind(it).map(drop)));
    let mut tries = tries.chain(udp.iter().map(|it| (it, UdpSocket::bind(it).map(drop))));
    let shares_network = (&own.boot, own.network) == (&host.boot, host.network);
    if !shares_network {
        tries.try_for_each(|(address, bound)| bound.with_context(|| format!("it could not listen on {address}")))?;
    }
    Ok(shares_network)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_host_must_have_the_same_contents_under_the_same_path() {
        let folder = tempfile::TempDir::new().unwrap();
        let [path, copy, notes] = ["table", "copy", "notes"].map(|it| folder.path().join(it));
        fs::write(&path, "one").unwrap();
        let file = fs::File::open(&path).unwrap();
        let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        let survey = Survey { host: this_host().unwrap(), ..Survey::default() };
        let mut taker = Taker { survey, volumes: &[], earlier: &Survey::default() };
        taker.add(link.as_ref()).unwrap();
        for (contents, is_alike) in [("one", true), ("two", false)] {
            fs::write(&copy, contents).and_then(|()| fs::rename(&copy, &path)).unwrap();
            assert_eq!([(); 2].map(|()| compare(&taker.survey, &notes).is_ok()), [is_alike; 2]);
        }
        assert!(taker.add(link.as_ref()).unwrap_err().to_string().contains("deleted or replaced"));
        taker.survey.host.features.push("warp".into());
        assert!(compare(&taker.survey, &notes).unwrap_err().to_string().contains("warp"));
    }
}
