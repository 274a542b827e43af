//! Keeps SQLite from using a mapped file without the journal that belongs to it.
//!
//! SQLite keeps that in a second file, beside the path of the database, where tasks in other folders or on other hosts miss it.
//! It is known by the bytes that it locks. The rack is told the path before a journal can matter, and refuses any other until
//! there is none. It also refuses a journal that it was not told of.

use crate::journal_files::{JournalFiles, Turn};
use crate::mount_table::is_volume;
use fatewire_client::lock::{Action, Lock, Owner};
use fatewire_client::{Attachment, Error, Refusal, Task};
use fatewire_wire::RegionId;
use fatewire_wire::era::JOURNAL_UNKNOWN;
use fatewire_wire::service::{Journal, Need};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// SQLite has a shared lock on these bytes while it reads, and an exclusive one while it changes the file.
const LOCKED: (u64, u64) = (0x4000_0002, 0x4000_01FF);

/// It has an exclusive lock on this byte from before it writes a journal.
const RESERVED: (u64, u64) = (0x4000_0001, 0x4000_0001);

/// The byte of the header that says whether the database has a write-ahead log, and its value then.
const HAS_LOG: (u64, u8) = (19, 2);

/// The calls that a task makes for its mapped files, beside their reads and writes, take turns at one port.
pub(crate) static SPARE_PORT: Mutex<()> = Mutex::new(());

/// Where a task runs.
pub struct Site<'a> {
    /// The name of its host.
    pub host: &'a str,
    /// Tells its cluster from others, on every host.
    pub cluster: &'a [u8],
    /// The program's user, if that is not this process's.
    pub user: Option<&'a fatewire_wire::service::Account>,
    /// The volume whose file system is on a device, if the task uses that.
    pub volume_on: &'a dyn Fn(u64) -> Option<RegionId>,
}

/// Makes the lock calls of one mapped file.
pub(crate) struct Journals {
    task: Task,
    mapping: Attachment,
    path: PathBuf,
    /// Names the path for all the hosts of the rack.
    place: String,
    /// Who may be changing the file or its journal.
    writer: Option<Owner>,
    files: JournalFiles,
    /// Those who have locked the database.
    turns: BTreeMap<Owner, Turn>,
    complain: Option<fn(&str)>,
}

impl Journals {
    /// `complain` is given the first refusal.
    pub fn new(
        task: &Task,
        mapping: &Attachment,
        (site, path): (&Site<'_>, &Path),
        complain: fn(&str),
    ) -> io::Result<Self> {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let (folder, name) = (path.parent().unwrap_or(&path).canonicalize()?, path.file_name().unwrap_or_default());
        let (path, device) = (folder.join(name), fatewire_sys::mount::device_number(&folder)?);
        // A volume takes the journal to whichever host mounts it. Its clones have the same file system's id, by which alone earlier
        // releases named it.
        let place = if is_volume(device) {
            let volume =
                (site.volume_on)(device).ok_or_else(|| io::Error::other("the mount of its folder has ended"))?;
            format!("{path:?} on the file system {:x} of volume {volume}", rustix::fs::statvfs(&folder)?.f_fsid)
        } else {
            format!("{path:?} on the host {}", site.host)
        };
        let volume = fatewire_wire::encode(&(site.cluster, task.rack(), mapping.region));
        let files = JournalFiles::new(&folder, name.into(), &volume, site.user.cloned())?;
        let (task, mapping, turns) = (task.clone(), mapping.clone(), BTreeMap::new());
        Ok(Self { task, mapping, path, place, writer: None, files, turns, complain: Some(complain) })
    }

    /// See [`Task::lock`].
    pub fn lock(&mut self, action: Action, lock: Lock) -> Result<Option<Lock>, Error> {
        let gives_way = action == Action::Release || action == Action::Take && !lock.is_exclusive;
        let covers = |(first, last): &(u64, u64)| lock.first <= *first && *last <= lock.last;
        let ends_writing = gives_way && [LOCKED, RESERVED].iter().any(covers);
        if self.writer.take_if(|it| *it == lock.owner && ends_writing).is_some() && self.files.are_gone() {
            // After an error the rack refuses other paths for longer than it has to.
            let _ = self.note(Journal::Gone);
        }
        if action == Action::Release && covers(&LOCKED) {
            self.turns.remove(&lock.owner);
        }
        let rival = self.task.lock(&self.mapping, action, lock)?;
        if rival.is_some() || action != Action::Take || ![LOCKED, RESERVED].contains(&(lock.first, lock.last)) {
            return Ok(rival);
        }
        match self.admit(lock) {
            Ok(true) => Ok(None),
            refused => {
                if let Err(Error::Refused(Refusal::Invalid(why))) = &refused {
                    self.explain(why);
                }
                // SQLite goes on with the shared lock that it had, unless the error ends its transaction.
                let had_lock = covers(&LOCKED) && self.turns.contains_key(&lock.owner) && refused.is_ok();
                let undo = if had_lock { Action::Take } else { Action::Release };
                drop(self.task.lock(&self.mapping, undo, Lock { is_exclusive: false, ..lock }));
                refused.map(|_| Some(Lock { is_exclusive: true, pid: 0, ..lock }))
            }
        }
    }

    /// Returns false if the database of another volume is in use at the same path.
    fn admit(&mut self, lock: Lock) -> Result<bool, Error> {
        let journal = match (lock.first, lock.last) {
            _ if self.mapping.is_read_only => Journal::Read,
            RESERVED => Journal::Begun,
            _ if lock.is_exclusive || self.has_log()? => Journal::Kept,
            _ => Journal::Read,
        };
        let (writes, earlier) = (journal != Journal::Read, self.turns.get(&lock.owner));
        let turn = self.files.take_turn(writes, earlier.is_some_and(|it| it.writes || !writes));
        let unusable =
            |error| Error::Refused(Refusal::Invalid(format!("its folder cannot be locked or labelled: {error}")));
        let Some(turn) = turn.map_err(unusable)? else {
            self.explain("SQLite is busy with another volume at that path, and they would share a journal; give each its own path");
            return Ok(false);
        };
        if !self.turns.contains_key(&lock.owner) {
            self.files.drop_unneeded();
        }
        // Its turn keeps other volumes' journals from appearing later. One of its own volume's may be going meanwhile.
        if !self.turns.contains_key(&lock.owner) && self.files.are_hot() {
            if self.files.are_foreign() {
                let why = "the journal or log beside it is another volume's; open that database there first, or choose another path";
                return Err(Error::Refused(Refusal::Invalid(why.into())));
            }
            self.note(Journal::Found).or_else(|error| if self.files.are_hot() { Err(error) } else { Ok(()) })?;
        }
        match self.note(journal) {
            // After a seal, an empty journal marks the place of a database that has none.
            Err(Error::Refused(Refusal::Invalid(why))) if why.contains(JOURNAL_UNKNOWN) && self.files.exist() => {
                self.note(Journal::Found)?;
                self.note(journal)?;
            }
            noted => noted?,
        }
        if writes {
            self.files.label(journal == Journal::Kept).map_err(unusable)?;
        }
        self.turns.insert(lock.owner, turn);
        self.writer = lock.is_exclusive.then_some(lock.owner).or(self.writer);
        Ok(true)
    }

    fn explain(&mut self, why: &str) {
        if let Some(complain) = self.complain.take() {
            let line = format!("task {} may not lock {:?}: {why}", self.task.name(), self.path);
            // Printing blocks if the program has filled the pipe, and the program must not end before its cause is out.
            let (printed, wait) = std::sync::mpsc::channel::<()>();
            let _ = std::thread::Builder::new().spawn(move || (complain(&line), drop(printed)));
            let _ = wait.recv_timeout(std::time::Duration::from_secs(1));
        }
    }

    fn note(&self, journal: Journal) -> Result<(), Error> {
        self.task.need_mount(Need::Journal { mapping: self.mapping.mapping, place: self.place.clone(), journal })
    }

    fn has_log(&self) -> Result<bool, Error> {
        let (_turn, mut mode) = (SPARE_PORT.lock().expect("a panic ends the process"), [0]);
        self.task.port()?.read(&self.mapping, HAS_LOG.0, &mut mode).map(|()| mode == [HAS_LOG.1])
    }
}
