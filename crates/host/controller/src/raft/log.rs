//! One rack's log: all of it in memory for reading, and written through to the disk.

use super::disk::{Disk, DiskError, Edit, RecordKind};
use super::voters::Voters;
use super::{EncodedState, Entry, LogId, Snapshot, Types, Vote};
use fatewire_wire::RackId;
use openraft::alias::SnapshotMetaOf;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::oneshot;

/// The entries that a recovering replica gets in one answer. It is more than a log has unless compaction lags.
const PIECE_BYTES: usize = 24 << 20;

/// All that a replica stores about one rack. A replica that recovers adopts another's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub vote: Option<Vote>,
    pub snapshot: Option<(SnapshotMetaOf<Types>, Arc<EncodedState>)>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

impl Image {
    /// How far it reaches. A snapshot from the leader is ahead of the entries until they are purged.
    pub fn last(&self) -> Option<LogId> {
        self.last_entry().max(self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id))
    }

    /// The last configuration that it holds, committed or not.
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

    /// The entries that follow `last`, as far as one piece goes. None if this log lacks `last`, or has nothing after it.
    pub fn piece_after(&self, last: LogId) -> Option<BTreeMap<u64, Entry>> {
        let has_it = self.entries.get(&last.index).map(|entry| entry.log_id).or(self.purged) == Some(last);
        Some(self.piece(last.index + 1)).filter(|piece| has_it && !piece.is_empty())
    }

    /// A copy that fits in one frame, however far a burst of commands has outrun compaction.
    pub fn first_piece(&self) -> Self {
        Self { entries: self.piece(0), snapshot: self.snapshot.clone(), ..*self }
    }

    fn piece(&self, from: u64) -> BTreeMap<u64, Entry> {
        let mut bytes = 0;
        let fits = |(_, entry): &(_, &Entry)| {
            let before = bytes;
            bytes += fatewire_wire::encode(entry).len();
            before < PIECE_BYTES
        };
        self.entries.range(from..).take_while(fits).map(|(index, entry)| (*index, entry.clone())).collect()
    }

    /// Drops entries that a snapshot has overtaken, so that [`Image::last`] can be appended to.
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
    /// Bytes of entries written since [`Log::take_growth`] last said so.
    growth: Arc<AtomicUsize>,
}

impl Log {
    /// Reads what the disk has.
    pub fn load(disk: &Disk, rack: RackId) -> Result<Self, DiskError> {
        let entries = disk.read::<Entry>(rack, RecordKind::Entry)?;
        let image = Image {
            vote: disk.read(rack, RecordKind::Vote)?.pop().flatten(),
            snapshot: disk.read(rack, RecordKind::Snapshot)?.pop().flatten(),
            purged: disk.read(rack, RecordKind::Purged)?.pop().flatten(),
            entries: entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect(),
        };
        Ok(Self { rack, disk: disk.clone(), image: Arc::new(Mutex::new(image)), growth: Arc::default() })
    }

    /// The log as it is now, writes in flight included.
    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock()
    }

    /// Whether this many bytes of entries have been written. If so, the count starts again.
    pub fn take_growth(&self, bytes: usize) -> bool {
        self.growth.try_update(Relaxed, Relaxed, |growth| (growth >= bytes).then_some(0)).is_ok()
    }

    fn count(&self, edits: &[Edit]) {
        self.growth.fetch_add(edits.iter().map(Edit::entry_bytes).sum(), Relaxed);
    }

    /// Replaces everything, in one edit.
    pub async fn adopt(&self, image: Image) -> io::Result<()> {
        let mut edits = vec![
            Edit::put(RecordKind::Vote, 0, &image.vote),
            Edit::put(RecordKind::Snapshot, 0, &image.snapshot),
            Edit::put(RecordKind::Purged, 0, &image.purged),
            Edit::Clear(RecordKind::Entry, 0..=u64::MAX),
        ];
        edits.extend(image.entries.iter().map(|(index, entry)| Edit::put(RecordKind::Entry, *index, entry)));
        self.count(&edits);
        self.write(edits).await?;
        *self.image() = image;
        Ok(())
    }

    /// The latest snapshot.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.image().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot })
    }

    /// Keeps a snapshot, unless a later one arrived while it was being built.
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

    /// Queues the edits at once. The result comes when they are durable.
    fn write(&self, edits: Vec<Edit>) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, result) = oneshot::channel();
        self.disk.write(self.rack, edits, |outcome| drop(done.send(outcome)));
        async { result.await.map_err(io::Error::other)? }
    }

    /// Queues edits that nothing waits for. After a failure the database refuses the next write too.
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
        let mut edits = Vec::new();
        for entry in entries {
            edits.push(Edit::put(RecordKind::Entry, entry.log_id.index, &entry));
            image.entries.insert(entry.log_id.index, entry);
        }
        self.count(&edits);
        self.disk.write(self.rack, edits, |result| flushed.io_completed(result));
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
