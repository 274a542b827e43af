//! Tests the Raft log and state machine, with `openraft`'s storage suite and with damaged files.

use super::disk::{Disk, DiskError, Edit, RecordKind};
use super::group::{Group, Occasion};
use super::log::{Image, Log};
use super::machine::{Reader, StateMachine};
use super::peers::{CALL_DEADLINE, Network, Peers, Rejection};
use super::{Entry, LogId, Record, Types, Vote};
use crate::calls::{self, Call, PeerCall};
use crate::charter::Charter;
use crate::front::{Mail, Outbox};
use fatewire_control_state::{Rack, Settings};
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::timeouts::RAFT_HEARTBEAT;
use fatewire_wire::{Identity, RackId, Time, Timing};
use openraft::network::RPCOption;
use openraft::raft::AppendEntriesRequest;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::vote::RaftLeaderId;
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2, StorageError};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tempfile::TempDir;

const RACK: RackId = RackId(7);

fn disk() -> (TempDir, Disk) {
    let dir = TempDir::new().unwrap();
    let disk = Disk::open(&dir.path().join("log"), &Charter::sample(3)).unwrap();
    (dir, disk)
}

/// Opens a copy of the file as it is now, which is what a crash would leave.
fn reopen(dir: &TempDir, replicas: u64) -> Result<Disk, DiskError> {
    let copy = tempfile::NamedTempFile::new_in(dir.path()).unwrap().keep().unwrap().1;
    std::fs::copy(dir.path().join("log"), &copy).unwrap();
    Disk::open(&copy, &Charter::sample(replicas))
}

fn image(term: u64, entries: u64) -> Image {
    let entry =
        |index| (index, Entry { log_id: LogId::new(RaftLeaderId::new(term, 1), index), payload: EntryPayload::Blank });
    Image { vote: Some(Vote::new_committed(term, 1)), entries: (0..entries).map(entry).collect(), ..Image::default() }
}

struct Stores;

impl StoreBuilder<Types, Log, StateMachine, TempDir> for Stores {
    async fn build(&self) -> Result<(TempDir, Log, StateMachine), StorageError<Types>> {
        let (dir, disk) = disk();
        let log = Log::load(&disk, RACK).unwrap();
        let rack = Rack::new(Settings { rack: RACK, pipelines: 2, tables: Default::default() });
        Ok((dir, log.clone(), StateMachine::new(RACK, Reader::new(rack), log, Arc::new(drop))))
    }
}

#[tokio::test]
async fn passes_the_librarys_storage_suite() {
    Suite::test_all(Stores).await.unwrap();
}

#[tokio::test]
async fn an_adopted_log_replaces_a_longer_one_and_leaves_other_racks_alone() {
    let (dir, disk) = disk();
    Log::load(&disk, RackId(8)).unwrap().adopt(image(1, 4)).await.unwrap();
    let log = Log::load(&disk, RACK).unwrap();
    log.adopt(image(1, 9)).await.unwrap();
    log.adopt(image(2, 5)).await.unwrap();

    let disk = reopen(&dir, 3).unwrap();
    for (rack, wanted) in [(RACK, image(2, 5)), (RackId(8), image(1, 4))] {
        let found = Log::load(&disk, rack).unwrap().image().clone();
        assert_eq!((found.vote, found.last(), found.entries.len()), (wanted.vote, wanted.last(), wanted.entries.len()));
    }
}

#[test]
fn a_flipped_bit_is_found() {
    let (_dir, disk) = disk();
    let Edit::Put(kind, index, mut bytes) = Edit::put(RecordKind::Vote, 0, &image(1, 0).vote) else { unreachable!() };
    bytes[1] ^= 2;
    let (done, written) = std::sync::mpsc::channel();
    disk.write(RACK, vec![Edit::Put(kind, index, bytes)], move |result| done.send(result).unwrap());
    written.recv().unwrap().unwrap();
    assert!(matches!(Log::load(&disk, RACK), Err(DiskError::Damaged(RACK))));
}

#[test]
fn a_log_from_a_cluster_of_another_size_is_refused() {
    assert!(matches!(reopen(&disk().0, 5), Err(DiskError::Replicas(3))));
}

#[test]
fn a_log_that_was_written_under_other_settings_is_refused_and_kept() {
    let (dir, _disk) = disk();
    let (copy, same) = (dir.path().join("copy"), Charter::sample(3));
    std::fs::copy(dir.path().join("log"), &copy).unwrap();
    let controllers = ["c1", "c2", "c0"].map(String::from).into();
    for (other, says) in [
        (Charter { controllers, ..same.clone() }, "`controllers` is c0, c1, c2 there, and c1, c2, c0 here"),
        (Charter { pipelines: 3, ..same.clone() }, "`pipelines` is 2 there, and 3 here"),
    ] {
        assert_eq!(Disk::open(&copy, &other).err().unwrap().to_string(), says);
    }
    Disk::open(&copy, &same).unwrap();
}

#[test]
fn a_new_incarnation_waits_for_the_last_one_to_let_go_of_the_file() {
    let (dir, last_incarnation) = disk();
    let path = dir.path().join("log");
    let next_incarnation = std::thread::spawn(move || Disk::open(&path, &Charter::sample(3)).map(drop));
    std::thread::sleep(Duration::from_millis(100));
    assert!(!next_incarnation.is_finished());
    drop(last_incarnation);
    next_incarnation.join().unwrap().unwrap();
}

#[tokio::test]
async fn a_few_large_commands_do_not_leave_a_log_too_large_to_copy() {
    let (_dir, disk) = disk();
    let peers = Arc::new(Peers::new(0, Charter::sample(1), Timing::LOOPBACK, Arc::new(drop)));
    let group = Group::start(RACK, peers, &disk, Arc::new(drop), Occasion::Restart).unwrap();
    let pause = || tokio::time::sleep(Duration::from_millis(10));
    let scene = async {
        for serial in 0..20 {
            let command = Command::SetUser { tenant: "x".repeat(1 << 20), user: None };
            while group
                .propose(Identity::Operator, RequestId { client: 1, serial }, command.clone(), Time::NEVER, None, None)
                .await
                .is_err()
            {
                pause().await;
            }
        }
        let copied = async || group.answer(0, PeerCall::Image).await.len();
        assert!(copied().await > 20 << 20);
        group.compact().await;
        while copied().await > 4 << 20 {
            pause().await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), scene).await.expect("the log stays large");
}

/// Starts a replica whose only peer is `source`, and checks that every answer is small.
fn replica_beside(source: Arc<Group>, disk: &Disk) -> Arc<Group> {
    let (calls, mut queue) = tokio::sync::mpsc::unbounded_channel();
    let outbox: Outbox = Arc::new(move |mail| drop(calls.send(mail)));
    let peers = Arc::new(Peers::new(1, Charter::sample(2), Timing::LOOPBACK, outbox));
    let group = Group::start(RACK, peers.clone(), disk, Arc::new(drop), Occasion::Restart).unwrap();
    tokio::spawn(async move {
        while let Some(Mail::Call(_, frame)) = queue.recv().await {
            let (serial, body) = calls::split(&frame).unwrap();
            let Ok(Call::Peer(_, call)) = postcard::from_bytes(body) else { continue };
            let answer = source.answer(serial, call).await;
            assert!(answer.len() <= 300 << 10, "a thin link takes too long over {} bytes", answer.len());
            peers.answered(0, &answer);
        }
    });
    group
}

#[tokio::test]
async fn a_log_that_outran_its_compaction_is_copied_in_pieces() {
    let ((_dir, full), (_other, empty), mut burst) = (disk(), disk(), image(1, 70));
    for (serial, entry) in burst.entries.iter_mut().skip(1) {
        let (id, command) =
            (RequestId { client: 1, serial: *serial }, Command::SetUser { tenant: "x".repeat(1 << 20), user: None });
        let record = Record::Command { sender: Identity::Operator, id, command, unix_ns: 0 };
        entry.payload = EntryPayload::Normal(Arc::new(record));
    }
    Log::load(&full, RACK).unwrap().adopt(burst.clone()).await.unwrap();
    // The source's own calls are dropped, so it never finishes recovery, and therefore never compacts its log.
    let peers = Arc::new(Peers::new(0, Charter::sample(2), Timing::LOOPBACK, Arc::new(drop)));
    let behind = replica_beside(Group::start(RACK, peers, &full, Arc::new(drop), Occasion::Restart).unwrap(), &empty);
    let recovery = async {
        while behind.report().recovering {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), recovery).await.expect("it never recovers");
    let copy = Log::load(&empty, RACK).unwrap().image().clone();
    assert_eq!((copy.last(), copy.entries.len()), (burst.last(), 70));
}

#[tokio::test]
async fn entries_are_replicated_in_batches_of_few_bytes_but_at_least_one() {
    use openraft::RaftLogReader;
    let ((_dir, disk), mut large) = (disk(), image(1, 30));
    for (serial, entry) in large.entries.iter_mut().skip(1) {
        let tenant = "x".repeat(if *serial == 20 { 1 << 20 } else { 100 << 10 });
        let (id, command) = (RequestId { client: 1, serial: *serial }, Command::SetUser { tenant, user: None });
        entry.payload =
            EntryPayload::Normal(Arc::new(Record::Command { sender: Identity::Operator, id, command, unix_ns: 0 }));
    }
    let mut log = Log::load(&disk, RACK).unwrap();
    log.adopt(large).await.unwrap();
    for (start, end, count) in [(1, 30, 3), (1, 3, 2), (20, 30, 1)] {
        assert_eq!(log.limited_get_log_entries(start, end).await.unwrap().len(), count);
    }
}

#[tokio::test]
async fn a_replica_takes_no_log_from_one_that_numbers_the_replicas_differently() {
    let ((_dir, theirs), (_other, ours)) = (disk(), disk());
    let charter = Charter { controllers: vec!["c1".into(), "c0".into()], ..Charter::sample(2) };
    let peers = Arc::new(Peers::new(1, charter, Timing::LOOPBACK, Arc::new(drop)));
    let group = replica_beside(Group::start(RACK, peers, &theirs, Arc::new(drop), Occasion::Restart).unwrap(), &ours);
    group.abandon(0);
    while !group.has_caught_up().unwrap_err().contains("c1 refuses c0, whose topology differs: `controllers` is c1, c0")
    {
        assert!(group.report().recovering);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Writes a log, applies `damage` to the file and opens it. Returns the number of entries, and the number of files that
/// were set aside.
fn open_damaged(replicas: u64, entries: u64, damage: impl Fn(&mut Vec<u8>)) -> Result<(usize, usize), DiskError> {
    let (source, dir) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (written, path) = (source.path().join("log"), dir.path().join("log"));
    let disk = Disk::open(&written, &Charter::sample(replicas)).unwrap();
    let (done, result) = std::sync::mpsc::channel();
    let edits = image(1, entries).entries.values().map(Edit::entry).collect();
    disk.write(RACK, edits, move |outcome| done.send(outcome).unwrap());
    result.recv().unwrap().unwrap();
    let mut bytes = std::fs::read(written).unwrap();
    damage(&mut bytes);
    std::fs::write(&path, bytes).unwrap();
    let entries = Log::load(&Disk::open(&path, &Charter::sample(replicas))?, RACK)?.image().entries.len();
    Ok((entries, dir.path().read_dir().unwrap().count() - 1))
}

#[test]
fn a_log_whose_making_was_cut_short_is_made_again() {
    // The database sets the file's length, then writes its header, and then the magic number at the header's start.
    let stages: [fn(&mut Vec<u8>); 2] = [
        |bytes| bytes.fill(0),
        |bytes| {
            bytes[..9].fill(0);
            bytes[4096..].fill(0);
        },
    ];
    for (replicas, stage) in [1, 3].into_iter().flat_map(|replicas| stages.map(|stage| (replicas, stage))) {
        assert_eq!(open_damaged(replicas, 0, stage).unwrap().0, 0);
    }
}

#[test]
fn a_used_log_without_its_first_bytes_is_set_aside_only_if_other_replicas_have_one() {
    assert_eq!(open_damaged(3, 5, |bytes| bytes[..16].fill(0)).unwrap(), (0, 1));
    assert!(matches!(open_damaged(1, 5, |bytes| bytes[..16].fill(0)), Err(DiskError::Database(_))));
}

#[test]
fn no_flipped_bit_in_the_byte_that_selects_the_last_commit_rolls_a_lone_replica_back() {
    for bit in 0..8 {
        assert_eq!(open_damaged(1, 5, |bytes| bytes[9] ^= 1 << bit).unwrap().0, 5, "bit {bit}");
    }
}

#[tokio::test]
async fn an_unanswered_heartbeat_is_given_up_long_before_other_calls() {
    let peers = Arc::new(Peers::new(0, Charter::sample(2), Timing::LOOPBACK, Arc::new(drop)));
    let (_dir, disk) = disk();
    let mut mute = Network::new(peers, RACK, Log::load(&disk, RACK).unwrap(), Arc::default())
        .new_client(1, &openraft::EmptyNode {})
        .await;
    let vote = Vote::new_committed(1, 0);
    let heartbeat = AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
    let sent = mute.append_entries(heartbeat, RPCOption::new(RAFT_HEARTBEAT));
    assert!(tokio::time::timeout(CALL_DEADLINE / 2, sent).await.expect("it holds up the next one").is_err());
}

#[tokio::test]
async fn a_replica_that_was_dropped_from_the_voters_asks_for_no_vote() {
    let (all, pair) = (|| [0, 1, 2].into(), || [1, 2].into());
    for (voters, asks) in [(vec![all()], true), (vec![pair(), all()], false), (vec![pair()], false)] {
        let ((_dir, disk), (calls, sent), mut image) = (disk(), std::sync::mpsc::channel(), image(1, 2));
        let members = openraft::Membership::new_with_defaults(voters, 0..3);
        image.entries.get_mut(&1).unwrap().payload = EntryPayload::Membership(members);
        let log = Log::load(&disk, RACK).unwrap();
        log.adopt(image).await.unwrap();
        let peers =
            Peers::new(0, Charter::sample(3), Timing::LOOPBACK, Arc::new(move |mail| calls.send(mail).unwrap()));
        let mut network =
            Network::new(Arc::new(peers), RACK, log, Arc::default()).new_client(1, &openraft::EmptyNode {}).await;
        let request = openraft::raft::VoteRequest::new(Vote::new(2, 0), None);
        drop(futures_util::FutureExt::now_or_never(network.vote(request, RPCOption::new(RAFT_HEARTBEAT))));
        assert_eq!(sent.try_recv().is_ok(), asks);
    }
}

/// Two replicas that reach each other.
struct Pair {
    groups: Vec<(Arc<Group>, Arc<Peers>, TempDir)>,
    /// If set, the follower says in this life that it has no entry.
    amnesia: Arc<parking_lot::Mutex<Option<u64>>>,
    /// The number of calls that have offered the follower the log from its start, during its amnesia.
    refills: Arc<AtomicUsize>,
}

impl Pair {
    async fn start() -> Self {
        let (mut pair, mut queues) =
            (Self { groups: Vec::new(), amnesia: Arc::default(), refills: Arc::default() }, vec![]);
        for me in 0..2 {
            let ((calls, queue), (dir, disk)) = (tokio::sync::mpsc::unbounded_channel(), disk());
            let outbox: Outbox = Arc::new(move |mail| drop(calls.send(mail)));
            let peers = Arc::new(Peers::new(me, Charter::sample(2), Timing::LOOPBACK, outbox));
            pair.groups.push((
                Group::start(RACK, peers.clone(), &disk, Arc::new(drop), Occasion::Restart).unwrap(),
                peers,
                dir,
            ));
            queues.push(queue);
        }
        for (me, mut queue) in queues.into_iter().enumerate() {
            let (peers, other) = (pair.groups[me].1.clone(), pair.groups[1 - me].0.clone());
            let (amnesia, refills) = (pair.amnesia.clone(), pair.refills.clone());
            tokio::spawn(async move {
                while let Some(Mail::Call(to, frame)) = queue.recv().await {
                    let Ok((serial, body)) = calls::split(&frame) else { continue };
                    let amnesia = *amnesia.lock();
                    let answer = match (postcard::from_bytes(body).unwrap(), amnesia) {
                        (Call::Peer(_, PeerCall::Append(rpc)), Some(life)) => {
                            let Some(lacked) = rpc.prev_log_id else {
                                refills.fetch_add(1, Relaxed);
                                continue;
                            };
                            calls::frame(serial, &Ok::<_, String>((Err::<(), _>(Rejection::Conflict(lacked)), life)))
                        }
                        (Call::Peer(_, call), _) => other.answer(serial, call).await,
                        _ => continue,
                    };
                    peers.answered(to, &answer);
                }
            });
        }
        pair
    }

    /// Lets the leader send heartbeats until `is_done`, for at most this many, and returns whether it is done.
    async fn beat_until(&self, beats: u32, is_done: impl Fn() -> bool) -> bool {
        for _ in 0..beats {
            for (group, ..) in &self.groups {
                group.beat().await;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
            if is_done() {
                return true;
            }
        }
        false
    }
}

#[tokio::test]
async fn a_leader_refills_a_follower_that_has_lost_entries_only_if_it_has_restarted() {
    let pair = Pair::start().await;
    assert!(pair.beat_until(6000, || pair.groups.iter().all(|(group, ..)| group.report().applied > 1)).await);
    let (_, follower, _) = pair.groups.iter().find(|(group, ..)| !group.report().leads).unwrap();
    let is_refilled = || pair.refills.load(Relaxed) > 0;
    *pair.amnesia.lock() = Some(follower.life);
    assert!(!pair.beat_until(20, is_refilled).await);
    *pair.amnesia.lock() = Some(!follower.life);
    assert!(pair.beat_until(6000, is_refilled).await);
}

#[test]
fn a_flipped_bit_in_a_key_of_a_log_that_was_closed_cleanly_is_found() {
    let flip = |bytes: &mut Vec<u8>| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &bytes).unwrap();
        drop(redb::Database::open(&file).unwrap());
        *bytes = std::fs::read(&file).unwrap();
        let key = [&RACK.0.to_le_bytes()[..], &[RecordKind::Entry as u8], &4_u64.to_le_bytes()].concat();
        let at = bytes.windows(key.len()).position(|window| window == key).unwrap();
        bytes[at + 1] ^= 1;
    };
    let opened = open_damaged(3, 5, flip);
    assert!(matches!(opened, Err(DiskError::Database(_))), "{opened:?}");
}
