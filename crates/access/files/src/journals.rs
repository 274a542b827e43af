//! Keeps SQLite from using a mapped file without the journal that belongs to it.
//!
//! SQLite keeps that in a second file, beside the path of the database, where tasks in other folders or on other hosts miss it.
//! It is known by the bytes that it locks. The rack is told the path before a journal can matter, and refuses any other until
//! there is none.

use crate::mount_table::is_volume;
use fatewire_client::lock::{Action, Lock, Owner};
use fatewire_client::{Attachment, Error, Refusal, Task};
use fatewire_wire::service::{Journal, Need};
use std::fs::File;
use std::io::{self, Read};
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

/// Makes the lock calls of one mapped file.
pub(crate) struct Journals {
    task: Task,
    mapping: Attachment,
    path: PathBuf,
    /// Names the path for all the hosts of the rack.
    place: String,
    /// Who may be changing the file or its journal.
    writer: Option<Owner>,
    complain: Option<fn(&str)>,
}

impl Journals {
    /// `complain` is given the first refusal.
    pub fn new(task: &Task, mapping: &Attachment, (host, path): (&str, &Path), complain: fn(&str)) -> io::Result<Self> {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let folder = path.parent().unwrap_or(&path).canonicalize()?;
        let path = folder.join(path.file_name().unwrap_or_default());
        // A volume takes the journal to whichever host mounts it.
        let place = if is_volume(fatewire_sys::mount::device_number(&folder)?) {
            format!("{path:?} on the file system {:x}", rustix::fs::statvfs(&folder)?.f_fsid)
        } else {
            format!("{path:?} on the host {host}")
        };
        Ok(Self { task: task.clone(), mapping: mapping.clone(), path, place, writer: None, complain: Some(complain) })
    }

    /// See [`Task::lock`].
    pub fn lock(&mut self, action: Action, lock: Lock) -> Result<Option<Lock>, Error> {
        let gives_way = action == Action::Release || action == Action::Take && !lock.is_exclusive;
        let covers = [LOCKED, RESERVED].iter().any(|(first, last)| lock.first <= *first && *last <= lock.last);
        if self.writer.take_if(|it| *it == lock.owner && gives_way && covers).is_some() && !self.has_journal() {
            // After an error the rack refuses other paths for longer than it has to.
            let _ = self.note(Journal::Gone);
        }
        let rival = self.task.lock(&self.mapping, action, lock)?;
        if rival.is_none() && action == Action::Take && [LOCKED, RESERVED].contains(&(lock.first, lock.last)) {
            self.admit(lock).inspect_err(|_| drop(self.task.lock(&self.mapping, Action::Release, lock)))?;
        }
        Ok(rival)
    }

    fn admit(&mut self, lock: Lock) -> Result<(), Error> {
        let noted = self.note(match (lock.first, lock.last) {
            _ if self.mapping.is_read_only => Journal::Read,
            RESERVED => Journal::Begun,
            _ if lock.is_exclusive || self.has_log()? => Journal::Kept,
            _ => Journal::Read,
        });
        if let Err(Error::Refused(Refusal::Invalid(why))) = &noted
            && let Some(complain) = self.complain.take()
        {
            let line = format!("task {} may not lock {:?}: {why}", self.task.name(), self.path);
            // Printing blocks if the program has filled the pipe, and the program must not end before its cause is out.
            let (printed, wait) = std::sync::mpsc::channel::<()>();
            let _ = std::thread::Builder::new().spawn(move || (complain(&line), drop(printed)));
            let _ = wait.recv_timeout(std::time::Duration::from_secs(1));
        }
        noted.map(|()| self.writer = lock.is_exclusive.then_some(lock.owner).or(self.writer))
    }

    fn note(&self, journal: Journal) -> Result<(), Error> {
        self.task.need_mount(Need::Journal { mapping: self.mapping.mapping, place: self.place.clone(), journal })
    }

    fn has_log(&self) -> Result<bool, Error> {
        let (_turn, mut mode) = (SPARE_PORT.lock().expect("a panic ends the process"), [0]);
        self.task.port()?.read(&self.mapping, HAS_LOG.0, &mut mode).map(|()| mode == [HAS_LOG.1])
    }

    /// SQLite has finished with a journal that it has removed or emptied, or whose first byte is zero.
    fn has_journal(&self) -> bool {
        let beside = |suffix| PathBuf::from_iter([[self.path.as_os_str(), suffix].join("".as_ref())]);
        let mut first = [0];
        let is_hot = File::open(beside("-journal".as_ref()))
            .and_then(|mut journal| journal.read(&mut first))
            .map_or_else(|error| error.kind() != io::ErrorKind::NotFound, |_| first != [0]);
        is_hot || beside("-wal".as_ref()).try_exists().unwrap_or(true)
    }
}
