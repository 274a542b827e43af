//! Memory blades that run out of memory. A limit on one blade's data segment stands for its host, and also makes its
//! allocations fail. `testing/regressions/operator/one-tenant-exhausts-the-host.py` fills a cgroup that blades share.

use crate::harness::{Cluster, output, wait_until};
use crate::tenant::{SMALL, assert_fate, build};
use fatewire_check::stamp;
use fatewire_client::{Error, Options, Task};
use fatewire_control_state::status::{PartHealth, RegionHealth, Role, TaskHealth};

const MIB: usize = 1 << 20;

/// Lets the blade map only `mib` MiB more.
fn leave_room(cluster: &Cluster, blade: &str, mib: usize) {
    let pid = cluster.pid(blade).unwrap();
    let statm = std::fs::read_to_string(format!("/proc/{pid}/statm")).unwrap();
    let data = statm.split(' ').nth(5).unwrap().parse::<usize>().unwrap() * 4096;
    output(cluster.program("prlimit").args([format!("--pid={pid}"), format!("--data={}:", data + mib * MIB)])).ok();
}

fn shared_mib(cluster: &Cluster, blade: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(blade).unwrap())).unwrap();
    status.split("RssShmem:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10
}

fn open_new(cluster: &Cluster, name: &str) -> Task {
    cluster.ok(&["region", "create", name, "--size", "16GiB", "--on", "r0-mem0,r0-mem1"]);
    Task::open(cluster.dir(), &Options { maps: vec![name.into()], ..Options::default() }).unwrap()
}

/// One MiB, in which each page starts with `noise` bytes that do not compress. Version zero is all zeros.
fn contents(mib: usize, version: u8, noise: usize) -> Vec<u8> {
    let mut bytes = vec![0; MIB];
    for (place, page) in ((mib * MIB) as u64..).zip(bytes.chunks_mut(4096)).filter(|_| version > 0) {
        stamp::fill(&mut page[..noise], place, version.into());
    }
    bytes
}

fn write(task: &Task, mib: usize, version: u8) -> Result<(), Error> {
    task.port().unwrap().write(&task.maps()[0], (mib * MIB) as u64, &contents(mib, version, 4096))
}

fn holds(task: &Task, mib: usize, version: u8) -> bool {
    let mut found = vec![0; MIB];
    task.port().unwrap().read(&task.maps()[0], (mib * MIB) as u64, &mut found).unwrap();
    found == contents(mib, version, 4096)
}

fn summary(cluster: &Cluster) -> String {
    let status = cluster.status();
    status.condition(&status.racks[0]).summary
}

#[test]
fn only_the_task_that_keeps_growing_is_refused_and_its_write_is_on_neither_copy() {
    let cluster = Cluster::up_with(SMALL);
    leave_room(&cluster, "r0-mem1", 256);
    let (grower, bystander) = (open_new(&cluster, "grower"), open_new(&cluster, "bystander"));
    let (filled, refusal) = (0..512).find_map(|mib| Some((mib, write(&grower, mib, 1).err()?))).unwrap();
    assert!(matches!(&refusal, Error::NoSpace(why) if why.contains("r0-mem1 is short of memory")), "{refusal}");
    assert!(filled > 64, "it was refused after {filled} MiB");
    wait_until("status to show it", || summary(&cluster) == "memory blades whose host is short of memory: 1");

    write(&grower, 0, 2).unwrap();
    write(&bystander, 0, 3).unwrap();
    // Each page is judged by itself, and the task's share rises a little whenever the blade frees a buffer.
    let (mut port, mut expected, mut refusals) = (grower.port().unwrap(), contents(filled + 1, 4, 4096), 0);
    let (region, start) = (&grower.maps()[0], ((filled + 1) * MIB) as u64);
    for (place, page) in (start..).step_by(4096).zip(expected.chunks_mut(4096)) {
        if let Err(refusal) = port.write(region, place, page) {
            assert!(matches!(refusal, Error::NoSpace(_)), "{refusal}");
            page.fill(0);
            refusals += 1;
        }
    }
    assert!(refusals > 0);
    assert!(holds(&grower, 0, 2) && holds(&grower, 1, 1) && holds(&bystander, 0, 3));
    let mut found = vec![1; MIB];
    port.read(region, start, &mut found).unwrap();
    assert!(found == expected, "after {refusals} refusals");
    drop(port);
    cluster.ok(&["scrub"]);
    cluster.ok(&["region", "create", "later", "--size", "1GiB"]);
    assert!(!cluster.wait_region("later", RegionHealth::Healthy).blades.contains(&"r0-mem1".into()));

    grower.close(0).unwrap();
    cluster.ok(&["region", "delete", "grower"]);
    wait_until("the shortage to end", || summary(&cluster) == "healthy");
    (0..64).for_each(|mib| write(&bystander, mib, 5).unwrap());
    assert_eq!(cluster.part("r0-mem1").epoch.0, 1);
}

/// A region whose blades have so little room that they pack all the time, and what each MiB of it must hold.
struct Crammed {
    task: Task,
    expected: Vec<(u8, usize)>,
}

impl Crammed {
    fn new(cluster: &Cluster, mibs: usize) -> Self {
        ["r0-mem0", "r0-mem1"].iter().for_each(|blade| leave_room(cluster, blade, 184));
        let mut region = Self { task: open_new(cluster, "crammed"), expected: vec![(0, 0); mibs] };
        for mib in 0..mibs {
            wait_until("packing to make room", || region.write(mib, 1, mib % 3 * 200).is_ok());
        }
        region
    }

    fn write(&mut self, mib: usize, version: u8, noise: usize) -> Result<(), Error> {
        self.expected[mib] = (version, noise);
        self.task.port().unwrap().write(&self.task.maps()[0], (mib * MIB) as u64, &contents(mib, version, noise))
    }

    fn check(&self, mibs: impl Iterator<Item = usize>) {
        let (mut port, mut found) = (self.task.port().unwrap(), vec![0; MIB]);
        for (mib, (version, noise)) in mibs.map(|mib| (mib, self.expected[mib])) {
            port.read(&self.task.maps()[0], (mib * MIB) as u64, &mut found).unwrap();
            assert!(found == contents(mib, version, noise), "MiB {mib}");
        }
    }
}

#[test]
fn blades_hold_more_than_their_room_and_survive_pages_that_stop_compressing() {
    let cluster = Cluster::up_with(SMALL);
    let mut region = Crammed::new(&cluster, 224);
    // Copies that are not packed yet may hold the room for a moment.
    (0..16).for_each(|mib| wait_until("room to swell into", || region.write(mib, 2, 4096).is_ok()));
    let (swollen, refusal) = (16..224).find_map(|mib| Some((mib, region.write(mib, 2, 4096).err()?))).unwrap();
    assert!(matches!(refusal, Error::NoSpace(_)), "after {swollen} MiB: {refusal}");
    region.write(0, 3, 4096).unwrap();
    region.write(swollen, 3, 0).unwrap();
    region.check(0..224);
    cluster.ok(&["scrub"]);
    assert_eq!(["r0-mem0", "r0-mem1"].map(|blade| cluster.part(blade).epoch.0), [1; 2]);
}

#[test]
fn pages_that_are_being_packed_survive_a_paused_switch_and_the_loss_of_both_their_blades() {
    let cluster = Cluster::up_with(SMALL);
    let mut region = Crammed::new(&cluster, 32);
    wait_until("pages to be packed", || shared_mib(&cluster, "r0-mem1") < 24);
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            let deposed = cluster.with_role(Role::Active).name;
            cluster.pause(&deposed);
            wait_until("a takeover", || cluster.with_role(Role::Active).name != deposed);
            cluster.resume(&deposed);
            cluster.kill("r0-mem0");
            wait_until("a rebuild", || {
                cluster.wait_region("crammed", RegionHealth::Healthy).blades.contains(&"r0-mem2".into())
            });
            cluster.kill("r0-mem1");
            cluster.wait_part("r0-mem1", PartHealth::Dead);
        });
        for round in (0..).take_while(|_| !faults.is_finished()) {
            region.write(round * 7 % 32, (round % 251).try_into().unwrap(), round % 5 * 200).unwrap();
            region.check(0..32);
        }
    });
    region.check(0..32);
}

#[test]
fn a_program_that_keeps_growing_is_ended_for_lack_of_remote_memory() {
    let cluster = Cluster::up_with(&["--processors", "1", "--memory", "2", "--storage", "0"]);
    leave_room(&cluster, "r0-mem1", 192);
    let churn = build(&cluster, "churn", &[]);
    assert_fate(&cluster.run(&["run", "--local", "16MiB", "--name", "grower", "--", &churn, "512"]), "short of memory");
    cluster.wait_task("grower", |task| task.state == TaskHealth::Failed);
    assert!(cluster.ok(&["why", "grower"]).contains("ran out of remote memory (the host of r0-mem1"));
}

#[test]
fn a_rebuild_that_does_not_fit_is_given_up_and_frees_its_room() {
    let cluster = Cluster::up_with(SMALL);
    leave_room(&cluster, "r0-mem2", 192);
    let task = open_new(&cluster, "large");
    (0..256).for_each(|mib| write(&task, mib, 1).unwrap());
    cluster.kill("r0-mem0");
    wait_until("the copy to be given up", || {
        cluster.part("r0-mem2").cause.is_some_and(|cause| cause.contains("did not fit in its host's memory"))
    });
    wait_until("its room to be freed", || cluster.status().racks[0].short_blades == 0);
    let blade = cluster.part("r0-mem2");
    assert_eq!((blade.state, blade.epoch.0), (PartHealth::Live, 1));
    write(&task, 256, 2).unwrap();
    cluster.start("r0-mem0");
    cluster.wait_region("large", RegionHealth::Healthy);
    assert!((0..256).all(|mib| holds(&task, mib, 1)) && holds(&task, 256, 2));
}

#[test]
fn a_rebuild_that_fits_only_packed_is_not_given_up() {
    let cluster = Cluster::up_with(SMALL);
    leave_room(&cluster, "r0-mem2", 160);
    let mut region = Crammed { task: open_new(&cluster, "large"), expected: vec![(0, 0); 192] };
    (0..192).for_each(|mib| region.write(mib, 1, 64).unwrap());
    cluster.kill("r0-mem0");
    cluster.wait_part("r0-mem0", PartHealth::Dead);
    cluster.wait_region("large", RegionHealth::Healthy);
    assert!(cluster.part("r0-mem2").cause.is_none_or(|cause| !cause.contains("did not fit")));
    cluster.kill("r0-mem1");
    region.check(0..192);
}
