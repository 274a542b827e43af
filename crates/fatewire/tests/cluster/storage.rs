//! Tests of volumes on disks that lose power, fill up, corrupt data, or come back empty or out of date.

mod bad_disks;

use crate::drive::Drive;
use crate::harness::{Cluster, output, signal, wait_until};
use fatewire_client::{Attachment, Error, Options, PAGE_SIZE, Port, Task};
use fatewire_control_state::status::{PartHealth, RegionHealth, Role, Status};
use fatewire_wire::Page;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

const BLADES: [&str; 2] = ["r0-disk0", "r0-disk1"];
const PAGES: usize = 256;
const WRITERS: usize = 4;

/// With only two storage blades, a copy can be rebuilt nowhere but on the blade that lost it.
const SHAPE: &[&str] = &["--storage", "2", "--processors", "1", "--memory", "2"];

fn image(page: usize, version: u64) -> Page {
    let mut image = [0; PAGE_SIZE];
    if version > 0 {
        SmallRng::seed_from_u64(version << 20 | page as u64).fill(&mut image[..]);
        image[..8].copy_from_slice(&version.to_le_bytes());
    }
    image
}

/// A library task that maps one volume or region.
struct Client {
    port: Port,
    map: Attachment,
}

impl Client {
    fn open(cluster: &Cluster, name: &str) -> Result<Self, Error> {
        let task = Task::open(cluster.dir(), &Options { maps: vec![name.into()], ..Options::default() })?;
        Ok(Self { port: task.port()?, map: task.maps()[0].clone() })
    }

    fn write(&mut self, page: usize, version: u64) -> Result<(), Error> {
        self.port.write(&self.map, (page * PAGE_SIZE) as u64, &image(page, version))
    }

    fn flush(&mut self) -> Result<(), Error> {
        self.port.flush(&self.map)
    }

    /// Reads a page, checks that all of it is of one version, and returns that version.
    fn read(&mut self, page: usize) -> Result<u64, Error> {
        let mut found = [0; PAGE_SIZE];
        self.port.read(&self.map, (page * PAGE_SIZE) as u64, &mut found)?;
        let version = u64::from_le_bytes(*found.first_chunk().unwrap());
        assert!(found == image(page, version), "page {page} is torn or foreign");
        Ok(version)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let _ = self.port.task().close(0);
    }
}

/// A mirrored volume, with its clients' record of what each page may hold.
struct Volume<'a> {
    cluster: &'a Cluster,
    flushed: Vec<AtomicU64>,
    sent: Vec<AtomicU64>,
    flushes: AtomicU64,
}

impl<'a> Volume<'a> {
    fn create(cluster: &'a Cluster) -> Self {
        cluster.ok(&["volume", "create", "data", "--size", "256MiB"]);
        let zeros = || (0..PAGES).map(|_| AtomicU64::new(0)).collect();
        Self { cluster, flushed: zeros(), sent: zeros(), flushes: AtomicU64::new(0) }
    }

    fn client(&self) -> Client {
        Client::open(self.cluster, "data").unwrap()
    }

    fn write_and_flush(&self, client: &mut Client, pages: impl Iterator<Item = usize>) -> Result<(), Error> {
        let versions: Vec<_> = pages.map(|page| (page, self.sent[page].fetch_add(1, SeqCst) + 1)).collect();
        versions.iter().try_for_each(|&(page, version)| client.write(page, version))?;
        client.flush()?;
        for &(page, version) in &versions {
            self.flushed[page].store(version, SeqCst);
        }
        self.flushes.fetch_add(1, SeqCst);
        Ok(())
    }

    /// Gives every page a new version.
    fn rewrite(&self) {
        self.write_and_flush(&mut self.client(), 0..PAGES).unwrap();
    }

    /// Runs `faults` while writers write and flush, and returns the errors that stopped any of them.
    fn under_load(&self, faults: impl FnOnce()) -> Vec<Error> {
        struct Stop<'a>(&'a AtomicBool);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(true, SeqCst);
            }
        }
        let stopped = AtomicBool::new(false);
        let work = |writer: usize| {
            let (mut client, mut rng) = (self.client(), SmallRng::seed_from_u64(writer as u64));
            while !stopped.load(SeqCst) {
                let count = rng.random_range(1..8);
                let pages = (0..count).map(|_| rng.random_range(0..PAGES / WRITERS) * WRITERS + writer);
                self.write_and_flush(&mut client, pages)?;
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let stop = Stop(&stopped);
            let writers: Vec<_> = (0..WRITERS).map(|writer| scope.spawn(move || work(writer))).collect();
            self.await_progress();
            faults();
            drop(stop);
            writers.into_iter().filter_map(|writer| writer.join().unwrap().err()).collect()
        })
    }

    fn await_progress(&self) {
        let goal = self.flushes.load(SeqCst) + 100;
        wait_until("flushes to be acknowledged", || self.flushes.load(SeqCst) >= goal);
    }

    #[track_caller]
    fn verify(&self) {
        let mut client = self.client();
        for page in 0..PAGES {
            let (found, allowed) =
                (client.read(page).unwrap(), self.flushed[page].load(SeqCst)..=self.sent[page].load(SeqCst));
            assert!(allowed.contains(&found), "page {page} has version {found}, not one of {allowed:?}");
        }
    }

    /// Reads everything from each copy alone, starting with `first`.
    #[track_caller]
    fn verify_copies(&self, first: &str) {
        for other in [other(first), first] {
            self.await_mirrored();
            self.cluster.ok(&["scrub"]);
            self.cluster.kill(other);
            self.verify();
            self.cluster.start(other);
        }
    }

    fn await_mirrored(&self) {
        self.cluster.wait_region("data", RegionHealth::Healthy);
    }
}

fn other(blade: &str) -> &'static str {
    BLADES[usize::from(blade == BLADES[0])]
}

fn folder(cluster: &Cluster, blade: &str) -> PathBuf {
    cluster.part(blade).data_dir.into()
}

/// A drive under a running blade. The cluster is stopped before it is unmounted, or the blade would miss its files.
struct OwnDrive<'a>(&'a Cluster, Drive);

/// The blades are paused first, since one that noticed its dead drive would exit before it is killed.
fn cut_power_to_blades(cluster: &Cluster, drives: &[OwnDrive<'_>]) {
    BLADES.iter().for_each(|blade| cluster.pause(blade));
    drives.iter().for_each(OwnDrive::cut_power);
}

impl OwnDrive<'_> {
    fn cut_power(&self) {
        self.1.cut_power();
    }

    fn restore_power(&self) {
        self.1.restore_power();
    }
}

impl Drop for OwnDrive<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.0.ok(&["down"]);
        }
    }
}

fn move_to_own_drive<'a>(cluster: &'a Cluster, blade: &str, mib: u64) -> OwnDrive<'a> {
    let folder = folder(cluster, blade);
    cluster.kill(blade);
    let drive = Drive::new(&folder, mib);
    cluster.start(blade);
    OwnDrive(cluster, drive)
}

fn copy_folder(from: &PathBuf, to: &PathBuf) {
    let _ = fs::remove_dir_all(to);
    output(Command::new("cp").args(["-a", "--sparse=always"]).arg(from).arg(to)).ok();
}

#[test]
fn flushed_writes_survive_a_power_cut_on_each_blade() {
    let cluster = Cluster::up_with(SHAPE);
    let drives = BLADES.map(|blade| move_to_own_drive(&cluster, blade, 512));
    let volume = Volume::create(&cluster);
    let errors = volume.under_load(|| {
        for (blade, drive) in BLADES.iter().zip(&drives).cycle().take(4) {
            // Nobody kills the blade: its next write or sync fails, and it must stop by itself.
            drive.cut_power();
            wait_until("the blade to exit", || cluster.pid(blade).is_none());
            volume.await_progress();
            drive.restore_power();
            cluster.start(blade);
            volume.await_mirrored();
        }
    });
    assert!(errors.is_empty(), "{errors:?}");
    volume.verify_copies(BLADES[1]);
}

#[test]
fn flushed_writes_survive_power_cuts_of_the_whole_rack() {
    let cluster = Cluster::unstarted("drive/cluster");
    let drive = Drive::new(&cluster.scratch("drive"), 1024);
    cluster.ok(&[&["up", "--detach"], SHAPE].concat());
    let volume = Volume::create(&cluster);
    for _ in 0..3 {
        let parts = cluster.status().parts;
        volume.under_load(|| {
            drive.cut_power();
            for part in &parts {
                let pid = rustix::process::Pid::from_raw(part.pid.cast_signed()).unwrap();
                // Some have already stopped, for want of a disk.
                let _ = rustix::process::kill_process(pid, rustix::process::Signal::KILL);
            }
        });
        drive.restore_power();
        cluster.ok(&["up", "--detach"]);
        volume.verify();
    }
    volume.verify_copies(BLADES[0]);
    cluster.ok(&["down"]);
}

#[test]
fn a_task_whose_unflushed_writes_every_copy_lost_is_failed() {
    let cluster = Cluster::up_with(SHAPE);
    let drives = BLADES.map(|blade| move_to_own_drive(&cluster, blade, 256));
    let volume = Volume::create(&cluster);
    volume.rewrite();
    let mut writer = volume.client();
    writer.write(PAGES, 1).unwrap();

    cut_power_to_blades(&cluster, &drives);
    cluster.kill_all(&BLADES);
    drives.iter().for_each(OwnDrive::restore_power);
    for blade in &BLADES {
        cluster.start(blade);
    }

    let outcome = writer.flush();
    assert!(matches!(&outcome, Err(Error::Failed(cause)) if cause.contains("not flushed")), "{outcome:?}");
    volume.verify();
}

#[test]
fn a_pause_of_the_last_copy_loses_no_unflushed_write() {
    let cluster = Cluster::up_with(SHAPE);
    let volume = Volume::create(&cluster);
    let mut writer = volume.client();
    writer.write(0, 1).unwrap();
    cluster.kill_all(&BLADES[..1]);
    writer.write(PAGES, 1).unwrap();

    cluster.pause(BLADES[1]);
    cluster.wait_part(BLADES[1], PartHealth::Dead);
    cluster.resume(BLADES[1]);

    writer.flush().unwrap();
    assert_eq!(writer.read(PAGES).unwrap(), 1);
}

#[test]
fn no_task_fails_when_every_copy_shuts_down_cleanly_and_the_switch_is_lost() {
    for stopped in [false, true] {
        let cluster = Cluster::up_with(SHAPE);
        let volume = Volume::create(&cluster);
        let mut writer = volume.client();
        writer.write(PAGES, 1).unwrap();

        let end =
            |blade| if stopped { signal(cluster.pid(blade).unwrap(), Signal::TERM) } else { cluster.pause(blade) };
        BLADES.into_iter().for_each(end);
        for blade in &BLADES {
            cluster.wait_part(blade, PartHealth::Dead);
        }
        cluster.kill(&cluster.with_role(Role::Active).name);
        for blade in &BLADES {
            if stopped {
                cluster.start(blade)
            } else {
                cluster.resume(blade)
            };
        }

        assert_eq!(writer.read(PAGES).unwrap(), 1);
        writer.flush().unwrap();
    }
}

#[test]
fn when_every_copy_and_the_switch_lose_power_tasks_fail_only_if_a_write_is_gone() {
    lose_power_everywhere(|volume| volume.client());
}

#[test]
fn a_processor_also_reports_watermarks_for_a_volume_that_was_mapped_after_the_admission() {
    lose_power_everywhere(|volume| {
        let task = Task::open(volume.cluster.dir(), &Options::default()).unwrap();
        Client { map: task.map("data").unwrap(), port: task.port().unwrap() }
    });
}

/// Cuts the power of the switch and both copies: twice after a flush, which ends no task, and once before one.
fn lose_power_everywhere(client: fn(&Volume<'_>) -> Client) {
    let cluster = Cluster::up_with(SHAPE);
    let drives = BLADES.map(|blade| move_to_own_drive(&cluster, blade, 256));
    let volume = Volume::create(&cluster);
    let black_out = || {
        let switch = cluster.with_role(Role::Active).name;
        cluster.with_role(Role::Standby);
        cut_power_to_blades(&cluster, &drives);
        cluster.kill_all(&[&switch, BLADES[0], BLADES[1]]);
        drives.iter().for_each(OwnDrive::restore_power);
        for part in [&switch, BLADES[0], BLADES[1]].iter() {
            cluster.start(part);
        }
    };
    let (mut writer, mut reader) = (client(&volume), client(&volume));
    for version in 1..3 {
        writer.write(PAGES, version).unwrap();
        writer.flush().unwrap();
        black_out();
        assert_eq!([writer.read(PAGES).unwrap(), reader.read(PAGES).unwrap()], [version; 2]);
        volume.await_mirrored();
    }

    writer.write(PAGES, 3).unwrap();
    black_out();
    for outcome in [reader.read(PAGES), writer.read(PAGES)] {
        assert!(matches!(&outcome, Err(Error::Failed(cause)) if cause.contains("not flushed")), "{outcome:?}");
    }
}

#[test]
fn a_wiped_or_earlier_folder_catches_up_in_a_running_rack() {
    let cluster = Cluster::up_with(SHAPE);
    let volume = Volume::create(&cluster);
    let (blade, earlier) = (BLADES[0], cluster.scratch("earlier"));
    let folder = folder(&cluster, blade);
    volume.rewrite();
    copy_folder(&folder, &earlier);
    for wiped in [true, false] {
        volume.await_mirrored();
        let errors = volume.under_load(|| {
            cluster.kill(blade);
            if wiped {
                fs::remove_dir_all(&folder).unwrap()
            } else {
                copy_folder(&earlier, &folder)
            }
            cluster.start(blade);
            volume.await_mirrored();
        });
        assert!(errors.is_empty(), "{errors:?}");
        volume.verify_copies(blade);
    }
}

#[test]
fn a_folder_that_is_wiped_swapped_or_truncated_while_the_rack_is_down_loses_to_its_mirror() {
    let cluster = Cluster::up_with(SHAPE);
    let volume = Volume::create(&cluster);
    let earlier = cluster.scratch("earlier");
    for (blade, harm) in BLADES.into_iter().cycle().zip(["wipe", "wipe", "swap", "swap", "truncate"]) {
        let folder = folder(&cluster, blade);
        volume.await_mirrored();
        volume.rewrite();
        copy_folder(&folder, &earlier);
        volume.rewrite();
        cluster.ok(&["down"]);
        match harm {
            "wipe" => fs::remove_dir_all(&folder).unwrap(),
            "swap" => copy_folder(&earlier, &folder),
            _ => File::options().write(true).open(folder.join("pages")).unwrap().set_len(17 << 20).unwrap(),
        }
        cluster.ok(&["up", "--detach"]);
        volume.verify();
        volume.verify_copies(blade);
    }
}

/// The dangerous case: the old copy is the only one in reach, and the switch that knew better has died too.
#[test]
fn an_earlier_copy_never_answers_while_the_current_one_is_away() {
    for switch_dies in [false, true] {
        let cluster = Cluster::up_with(SHAPE);
        let volume = Volume::create(&cluster);
        let (folder, earlier) = (folder(&cluster, BLADES[0]), cluster.scratch("earlier"));
        volume.rewrite();
        copy_folder(&folder, &earlier);
        volume.rewrite();
        let mut reader = volume.client();

        let switch = cluster.with_role(Role::Active).name;
        cluster.kill_all(&[BLADES[0], BLADES[1], &switch][..2 + usize::from(switch_dies)]);
        copy_folder(&earlier, &folder);
        cluster.start(BLADES[0]);
        cluster.wait_region("data", RegionHealth::Unavailable);
        std::thread::scope(|scope| {
            let read = scope.spawn(|| reader.read(0));
            std::thread::sleep(Duration::from_secs(1));
            assert!(!read.is_finished(), "{:?}", read.join());
            cluster.start(BLADES[1]);
            match read.join().unwrap() {
                // A new switch cannot rule out that unflushed writes were lost.
                Err(Error::Failed(cause)) if switch_dies => assert!(cause.contains("not flushed"), "{cause}"),
                outcome => assert_eq!(outcome.unwrap(), 2),
            }
        });
        volume.verify_copies(BLADES[0]);
    }
}

#[test]
fn a_new_volume_never_shows_one_that_the_controller_has_forgotten() {
    let cluster = Cluster::up_with(SHAPE);
    Task::open(cluster.dir(), &Options::default()).and_then(|task| task.close(0)).unwrap();
    let logs = ["ctl0", "ctl1", "ctl2"].map(|replica| folder(&cluster, replica).join("raft.redb"));
    cluster.ok(&["down"]);
    for log in &logs {
        fs::copy(log, log.with_extension("earlier")).unwrap();
    }
    cluster.ok(&["up", "--detach"]);
    cluster.ok(&["volume", "create", "old", "--size", "1MiB"]);
    let mut old = Client::open(&cluster, "old").unwrap();
    old.write(0, 1).and_then(|()| old.flush()).unwrap();
    cluster.ok(&["down"]);
    for log in &logs {
        fs::rename(log.with_extension("earlier"), log).unwrap();
    }
    cluster.run(&["up", "--detach"]).refused("is sealed");
    cluster.accept_loss();

    // A leader skips a random number of ids, so the new volume seldom gets the forgotten one's. It is refused if it does.
    cluster.ok(&["volume", "create", "new", "--size", "1MiB"]);
    let mut new = Client::open(&cluster, "new").unwrap();
    let name = new.port.task().name().to_owned();
    let read = std::thread::spawn(move || (new.read(0), new));
    let refused = |status: Status| status.volumes[0].cause.as_ref().is_some_and(|why| why.contains("lost its log"));
    wait_until("an answer or a refusal", || read.is_finished() || refused(cluster.status()));
    let is_refused = !read.is_finished();
    cluster.ok(&["stop", &name]);
    let (read, _) = read.join().unwrap();
    assert_eq!(read.ok(), (!is_refused).then_some(0));

    cluster.ok(&["volume", "delete", "new"]);
    cluster.ok(&["volume", "create", "new", "--size", "1MiB"]);
    assert_eq!(Client::open(&cluster, "new").unwrap().read(0).unwrap(), 0);
}

#[test]
fn a_new_log_neither_shows_nor_erases_the_volumes_of_a_lost_one_nor_repeats_its_task_ids() {
    let cluster = Cluster::up_with(SHAPE);
    cluster.ok(&["volume", "create", "old", "--size", "1MiB"]);
    let mut old = Client::open(&cluster, "old").unwrap();
    old.write(0, 1).and_then(|()| old.flush()).unwrap();
    let logs = ["ctl0", "ctl1", "ctl2"].map(|replica| folder(&cluster, replica));
    cluster.ok(&["down"]);
    for log in &logs {
        fs::rename(log, log.with_extension("lost")).unwrap();
    }
    cluster.run(&["up", "--detach"]).refused("is sealed");
    cluster.accept_loss();
    cluster.ok(&["up", "--detach"]);

    // The same steps as before. A ticket is good for whichever task has its id.
    cluster.ok(&["volume", "create", "new", "--size", "1MiB"]);
    let mut new = Client::open(&cluster, "new").unwrap();
    assert_ne!(new.port.task().admission().task, old.port.task().admission().task);
    assert_eq!(new.read(0).unwrap(), 0);
    new.write(0, 2).and_then(|()| new.flush()).unwrap();
    drop(new);
    // Deleting a volume makes the switch sweep the blades for copies that the rows do not list.
    // The seal has a hash, and then the number of the journal's last durable block.
    let durable = |blade| fs::read(folder(&cluster, blade).join("seal")).unwrap()[8];
    let before = BLADES.map(durable);
    cluster.ok(&["volume", "delete", "new"]);
    for (blade, before) in BLADES.into_iter().zip(before) {
        wait_until("the copy to go", || durable(blade) != before);
    }

    cluster.ok(&["down"]);
    for log in &logs {
        fs::remove_dir_all(log).and_then(|()| fs::rename(log.with_extension("lost"), log)).unwrap();
    }
    // The old log lacks all that the new one committed.
    cluster.run(&["up", "--detach"]).refused("is sealed");
    cluster.accept_loss();
    cluster.ok(&["up", "--detach"]);
    assert_eq!(Client::open(&cluster, "old").unwrap().read(0).unwrap(), 1);
}

#[test]
fn a_full_disk_refuses_writes_to_holes_until_it_has_room_and_serves_the_rest() {
    for full in [&BLADES[..1], &BLADES] {
        let cluster = Cluster::up_with(SHAPE);
        let _drives = Vec::from_iter(full.iter().map(|blade| move_to_own_drive(&cluster, blade, 64)));
        let ballast = Vec::from_iter(full.iter().map(|blade| folder(&cluster, blade).join("ballast")));
        for path in &ballast {
            fs::write(path, vec![1; 24 << 20]).unwrap();
        }
        let volume = Volume::create(&cluster);
        volume.rewrite();
        let pids = BLADES.map(|blade| cluster.pid(blade));
        let (mut filler, data) = (volume.client(), vec![7; 32 << 20]);
        let errors = volume.under_load(|| {
            let outcome = filler.port.write(&filler.map, 64 << 20, &data);
            assert!(
                matches!(&outcome, Err(Error::NoSpace(why)) if full.iter().any(|it| why.contains(it))),
                "{outcome:?}"
            );
            volume.await_progress();
            for path in &ballast {
                fs::remove_file(path).unwrap();
            }
            wait_until("the room to be noticed", || filler.port.write(&filler.map, 64 << 20, &data).is_ok());
            filler.flush().unwrap();
        });
        assert!(errors.is_empty(), "{errors:?}");
        assert_eq!(BLADES.map(|blade| cluster.pid(blade)), pids);
        let mut found = vec![0; data.len()];
        filler.port.read(&filler.map, 64 << 20, &mut found).unwrap();
        assert!(found == data);
        volume.verify_copies(BLADES[0]);
    }
}

/// Flips a bit in each image of this version of a page, and returns how many there were.
fn flip_bit(folder: &std::path::Path, page: usize, version: u64) -> usize {
    let file = File::options().read(true).write(true).open(folder.join("pages")).unwrap();
    let (bytes, wanted) = (fs::read(folder.join("pages")).unwrap(), image(page, version));
    let found: Vec<_> = (0..bytes.len()).step_by(PAGE_SIZE).filter(|&at| bytes[at..].starts_with(&wanted)).collect();
    for &at in &found {
        file.write_all_at(&[wanted[100] ^ 1], at as u64 + 100).unwrap();
    }
    found.len()
}

#[test]
fn a_flipped_bit_is_repaired_from_the_mirror_or_else_reported() {
    let cluster = Cluster::up_with(SHAPE);
    let volume = Volume::create(&cluster);
    let folders = BLADES.map(|blade| folder(&cluster, blade));
    volume.rewrite();

    // Each copy loses half of these pages, so reads meet the damage whichever copy they go to.
    for page in 0..32 {
        assert_eq!(flip_bit(&folders[page % 2], page, 1), 1);
    }
    volume.verify();
    cluster.run(&["scrub"]);
    volume.verify_copies(BLADES[0]);

    volume.await_mirrored();
    for folder in &folders {
        assert!(flip_bit(folder, 40, 1) > 0);
    }
    let mut client = volume.client();
    assert!(matches!(client.read(40), Err(Error::Corrupt(_))));
    assert_eq!(client.read(41).unwrap(), 1);
    volume.write_and_flush(&mut client, 40..41).unwrap();
    volume.verify();
}

#[test]
fn volumes_and_the_definitions_of_regions_outlive_down_and_up() {
    let cluster = Cluster::up_with(SHAPE);
    let volume = Volume::create(&cluster);
    volume.rewrite();
    cluster.ok(&["region", "create", "scratch", "--size", "1MiB"]);
    Client::open(&cluster, "scratch").unwrap().write(0, 1).unwrap();
    // `down` is no power cut, so it keeps even what was not flushed.
    volume.client().write(PAGES, 1).unwrap();

    cluster.ok(&["down"]);
    cluster.ok(&["up", "--detach"]);

    volume.verify();
    assert_eq!(volume.client().read(PAGES).unwrap(), 1);
    assert_eq!(cluster.wait_region("scratch", RegionHealth::Lost).bytes, 1 << 20);
    let lost = Client::open(&cluster, "scratch").and_then(|mut client| client.read(0));
    assert!(lost.is_err(), "a lost region read as {lost:?}");
    cluster.ok(&["region", "reset", "scratch"]);
    assert_eq!(Client::open(&cluster, "scratch").unwrap().read(0).unwrap(), 0);
}
