//! One rack's Raft log. All of it is kept in memory for reading, and every change is also written to the disk.

use super::disk::{Disk, DiskError, Edit, RecordKind};
use super::records::StoredEntry;
use super::voters::Voters;
use super::{EncodedState, Entry, LogId, Snapshot, Types, Vote};
use fatewire_wire::RackId;
use openraft::alias::SnapshotMetaOf;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::oneshot;

/// The most bytes of entries that a recovering replica gets in one answer. A log is larger only if compaction lags.
const PIECE_BYTES: usize = 24 << 20;

/// Everything that a replica stores about one rack. A recovering replica copies this from another replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub vote: Option<Vote>,
    pub snapshot: Option<(SnapshotMetaOf<Types>, Arc<EncodedState>)>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

impl Image {
    /// The id of the last entry that the log or its snapshot covers. A snapshot from the leader can be ahead of the
    /// entries.
    pub fn last(&self) -> Option<LogId> {
        self.last_entry().max(self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id))
    }

    /// The voters of the last configuration in the log, whether or not it is committed.
    pub fn voters(&self) -> Voters {
        let meta = self.snapshot.as_ref().map(|(meta, _)| meta);
        let mut later = self.entries.range(meta.and_then(|meta| meta.last_log_id).next_index()..).rev();
        let logged = later.find_map(|(_, entry)| match &entry.payload {
            EntryPayload::Membership(members) => Some(members),
            _ => None,
        });
        let last = logged.or(meta.map(|meta| meta.last_membership.membership()));
        last.map(|members| members.get_joint_config().clone()).unwrap_or_default()
    }

    fn last_entry(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    /// Up to [`PIECE_BYTES`] of the entries after `last`. It is `None` if this log lacks `last` or has nothing after
    /// it.
    pub fn piece_after(&self, last: LogId) -> Option<BTreeMap<u64, Entry>> {
        let has_it = self.entries.get(&last.index).map(|entry| entry.log_id).or(self.purged) == Some(last);
        Some(self.piece(last.index + 1)).filter(|piece| has_it && !piece.is_empty())
    }

    /// A copy with only the first [`PIECE_BYTES`] of entries, so that it fits in one frame even if compaction lags far
    /// behind.
    pub fn first_piece(&self) -> Self {
        Self { entries: self.piece(0), snapshot: self.snapshot.clone(), ..*self }
    }

    fn piece(&self, from: u64) -> BTreeMap<u64, Entry> {
        self.entries_up_to(from..u64::MAX, PIECE_BYTES).map(|entry| (entry.log_id.index, entry.clone())).collect()
    }

    /// The first entries in `range`, up to the one that reaches `limit` bytes.
    fn entries_up_to(&self, range: Range<u64>, limit: usize) -> impl Iterator<Item = &Entry> {
        let (mut bytes, mut last) = (0, None);
        self.entries.range(range).map(|(_, entry)| entry).take_while(move |entry| {
            bytes += last.replace(*entry).map_or(0, |last| fatewire_wire::encode(last).len());
            bytes < limit
        })
    }

    /// Drops all entries if the snapshot is ahead of them, so that the next entry can directly follow [`Image::last`].
    pub fn trim(&mut self) {
        if self.last() != self.last_entry() {
            self.purged = self.last();
            self.entries.clear();
        }
    }
}

/// A handle on one rack's log.
#[derive(Clone)]
pub struct Log {
    rack: RackId,
    disk: Disk,
    image: Arc<Mutex<Image>>,
    /// The bytes of entries that were written since [`Log::take_growth`] last returned true.
    growth: Arc<AtomicUsize>,
    /// The first index of each append that is not durable yet, oldest first.
    unflushed: Arc<Mutex<VecDeque<u64>>>,
}

impl Log {
    /// Reads the rack's log from the disk.
    pub fn load(disk: &Disk, rack: RackId) -> Result<Self, DiskError> {
        let entries = disk.read::<StoredEntry>(rack, RecordKind::Entry)?.into_iter().map(StoredEntry::decode);
        let entries: Vec<_> = entries.collect::<Result<_, _>>().map_err(|error| DiskError::Unreadable(rack, error))?;
        let image = Image {
            vote: disk.read(rack, RecordKind::Vote)?.pop().flatten(),
            snapshot: disk.read(rack, RecordKind::Snapshot)?.pop().flatten(),
            purged: disk.read(rack, RecordKind::Purged)?.pop().flatten(),
            entries: entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect(),
        };
        let image = Arc::new(Mutex::new(image));
        Ok(Self { rack, disk: disk.clone(), image, growth: Arc::default(), unflushed: Arc::default() })
    }

    /// The number of entries that are durable.
    pub fn stored(&self) -> u64 {
        let all = self.image().last().next_index();
        self.unflushed.lock().iter().copied().fold(all, u64::min)
    }

    /// Returns once the disk has stored a write, which shows that it works.
    pub async fn try_disk(&self) -> io::Result<()> {
        self.write(Vec::new()).await
    }

    /// The log as it is now, including writes that are not durable yet.
    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock()
    }

    /// Whether at least `bytes` of entries have been written. If so, the count restarts at zero.
    pub fn take_growth(&self, bytes: usize) -> bool {
        self.growth.try_update(Relaxed, Relaxed, |growth| (growth >= bytes).then_some(0)).is_ok()
    }

    fn count(&self, edits: &[Edit]) {
        self.growth.fetch_add(edits.iter().map(Edit::entry_bytes).sum(), Relaxed);
    }

    /// Replaces the whole log with `image`, atomically.
    pub async fn adopt(&self, image: Image) -> io::Result<()> {
        let mut edits = vec![
            Edit::put(RecordKind::Vote, 0, &image.vote),
            Edit::put(RecordKind::Snapshot, 0, &image.snapshot),
            Edit::put(RecordKind::Purged, 0, &image.purged),
            Edit::Clear(RecordKind::Entry, 0..=u64::MAX),
        ];
        edits.extend(image.entries.values().map(Edit::entry));
        self.count(&edits);
        self.write(edits).await?;
        *self.image() = image;
        Ok(())
    }

    /// The latest snapshot.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.image().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot })
    }

    /// Stores a snapshot, unless a later one arrived while it was being built.
    pub async fn save_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let stored = Some((snapshot.meta.clone(), snapshot.snapshot.clone()));
        let edit = Edit::put(RecordKind::Snapshot, 0, &stored);
        let written = {
            let mut image = self.image();
            if image.snapshot.as_ref().is_some_and(|(meta, _)| meta.last_log_id > snapshot.meta.last_log_id) {
                return Ok(());
            }
            image.snapshot = stored;
            self.write(vec![edit])
        };
        written.await
    }

    /// Queues the edits immediately, and returns a future that completes when they are durable.
    fn write(&self, edits: Vec<Edit>) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, result) = oneshot::channel();
        self.disk.write(self.rack, edits, |outcome| drop(done.send(outcome)));
        async { result.await.map_err(io::Error::other)? }
    }

    /// Queues edits without waiting for the result. No error is lost, because after a failure the database also refuses
    /// the next write.
    fn write_behind(&self, edits: Vec<Edit>) {
        self.disk.write(self.rack, edits, drop);
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64>>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        let image = self.image();
        let from_start = image.entries.range((range.start_bound().cloned(), std::ops::Bound::Unbounded));
        Ok(from_start.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.image().entries_up_to(start..end.max(start), super::parcels::PIECE_BYTES).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.image().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image();
        Ok(LogState { last_purged_log_id: image.purged, last_log_id: image.last_entry() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.image().vote = Some(*vote);
        self.write(vec![Edit::put(RecordKind::Vote, 0, &Some(vote))]).await
    }

    async fn append<I: IntoIterator<Item = Entry>>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()> {
        let mut image = self.image();
        let (mut edits, mut first) = (Vec::new(), u64::MAX);
        for entry in entries {
            first = first.min(entry.log_id.index);
            edits.push(Edit::entry(&entry));
            image.entries.insert(entry.log_id.index, entry);
        }
        self.count(&edits);
        let unflushed = self.unflushed.clone();
        unflushed.lock().push_back(first);
        self.disk.write(self.rack, edits, move |result| {
            unflushed.lock().pop_front();
            flushed.io_completed(result);
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.image().entries.split_off(&last.next_index());
        self.write(vec![Edit::Clear(RecordKind::Entry, last.next_index()..=u64::MAX)]).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut image = self.image();
        image.entries = image.entries.split_off(&(last.index + 1));
        image.purged = Some(last);
        self.write_behind(vec![
            Edit::put(RecordKind::Purged, 0, &image.purged),
            Edit::Clear(RecordKind::Entry, 0..=last.index),
        ]);
        Ok(())
    }
}
