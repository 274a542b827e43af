//! Passes the lock calls on a mapped file to the controller, so that they hold among all the tasks that map it.
//!
//! One thread makes the calls in the order in which they came, so that a release is never overtaken.

use fatewire_client::lock::{Action, Lock, Owner};
use fatewire_client::{Error, Refusal};
use fuser::{Errno, FileHandle, LockType, ReplyEmpty, ReplyLock, RequestId};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A request that meets a conflict is tried again after this long, even if it may not wait: the kernel reports the last
/// close of a file only after `close` has returned.
const FIRST_PAUSE: Duration = Duration::from_millis(5);

/// The pause doubles up to this, since each try is a commit.
const PAUSE_MAX: Duration = Duration::from_millis(320);

/// Asks the controller, and returns the lock that is in the way.
pub type Arbiter = Box<dyn Fn(Action, Lock) -> Result<Option<Lock>, Error> + Send>;

/// A request for a lock.
pub struct Claim {
    pub id: RequestId,
    pub file: FileHandle,
    pub lock: Lock,
    pub waits: bool,
    pub reply: ReplyEmpty,
}

enum Job {
    Take(Claim),
    Test(Lock, ReplyLock),
    Unlock(Lock, ReplyEmpty),
    /// Frees everything that these owners have.
    Close(Vec<Owner>, ReplyEmpty),
    Interrupt(RequestId),
}

/// The locks of one file.
pub struct Locks {
    jobs: Sender<Job>,
    owners: Owners,
}

/// The owners that may have locks, and the open files through which each has asked for them.
///
/// A file that has just been opened can be the same owner as one whose release the kernel has yet to report. So a job that
/// follows from this list is queued before the list is unlocked.
#[derive(Clone, Default)]
struct Owners(Arc<Mutex<BTreeMap<Owner, BTreeSet<u64>>>>);

impl Owners {
    fn get(&self) -> MutexGuard<'_, BTreeMap<Owner, BTreeSet<u64>>> {
        self.0.lock().expect("a panic ends the process")
    }

    fn list(&self, claim: &Claim) -> MutexGuard<'_, BTreeMap<Owner, BTreeSet<u64>>> {
        let mut owners = self.get();
        owners.entry(claim.lock.owner).or_default().insert(claim.file.0);
        owners
    }
}

impl Locks {
    pub fn start(arbiter: Arbiter) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let owners = Owners::default();
        let clerk = Clerk { arbiter, owners: owners.clone(), waiting: Vec::new(), owed: Vec::new() };
        std::thread::Builder::new().name("locks".into()).spawn(move || clerk.run(&queue))?;
        Ok(Self { jobs, owners })
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the thread runs while there is a sender");
    }

    pub fn set(&self, claim: Claim, kind: LockType) {
        if kind == LockType::Unlock {
            return self.send(Job::Unlock(claim.lock, claim.reply));
        }
        let _listed = self.owners.list(&claim);
        self.send(Job::Take(claim));
    }

    pub fn test(&self, lock: Lock, reply: ReplyLock) {
        self.send(Job::Test(lock, reply));
    }

    pub fn interrupt(&self, request: RequestId) {
        self.send(Job::Interrupt(request));
    }

    /// A process has closed a descriptor, which ends all its record locks on the file.
    pub fn flush(&self, process: Owner, reply: ReplyEmpty) {
        let mut owners = self.owners.get();
        let has_locks = owners.remove(&process).is_some();
        self.close(Vec::from_iter(has_locks.then_some(process)), reply);
    }

    /// An open file has lost its last descriptor. The owners that remain on it alone are the open file itself.
    pub fn release(&self, file: FileHandle, reply: ReplyEmpty) {
        let is_left = |_: &Owner, files: &mut BTreeSet<u64>| files.remove(&file.0) && files.is_empty();
        let mut owners = self.owners.get();
        let left = owners.extract_if(.., is_left).map(|(owner, _)| owner).collect();
        self.close(left, reply);
    }

    fn close(&self, owners: Vec<Owner>, reply: ReplyEmpty) {
        if owners.is_empty() { reply.ok() } else { self.send(Job::Close(owners, reply)) }
    }
}

/// Every byte that an owner could lock.
pub fn everything(owner: Owner) -> Lock {
    Lock { owner, first: 0, last: u64::MAX, is_exclusive: false, pid: 0 }
}

/// Whether the rack may yet give another answer.
fn is_passing(error: &Error) -> bool {
    !matches!(error, Error::Failed(_) | Error::Ended | Error::Refused(Refusal::Full(_) | Refusal::Invalid(_)))
}

struct Waiter {
    claim: Claim,
    pause: Duration,
    due: Instant,
}

struct Clerk {
    arbiter: Arbiter,
    owners: Owners,
    waiting: Vec<Waiter>,
    /// Releases that the controller has yet to confirm. A program cannot repeat one that its exit has made.
    owed: Vec<Lock>,
}

impl Clerk {
    fn run(mut self, queue: &Receiver<Job>) {
        loop {
            let due = self.waiting.iter().map(|it| it.due.saturating_duration_since(Instant::now()));
            let timeout = due.chain(self.owed.first().map(|_| PAUSE_MAX)).min().unwrap_or(Duration::MAX);
            match queue.recv_timeout(timeout) {
                Ok(job) => self.handle(job),
                Err(RecvTimeoutError::Timeout) => self.try_again(),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn try_again(&mut self) {
        match self.waiting.iter().enumerate().min_by_key(|(_, it)| it.due) {
            Some((index, first)) if first.due <= Instant::now() => {
                let Waiter { claim, pause, .. } = self.waiting.remove(index);
                self.take(claim, Some(pause));
            }
            _ => drop(self.settle()),
        }
    }

    fn handle(&mut self, job: Job) {
        match job {
            Job::Take(claim) => self.take(claim, None),
            Job::Test(lock, reply) => match self.ask(Action::Test, lock) {
                Ok(Some(Lock { first, last, is_exclusive, pid, .. })) => {
                    reply.locked(first, last, if is_exclusive { LockType::Write } else { LockType::Read }, pid);
                }
                Ok(None) => reply.locked(lock.first, lock.last, LockType::Unlock, 0),
                Err(_) => reply.error(Errno::ENOLCK),
            },
            Job::Unlock(lock, reply) => self.release([lock], reply),
            Job::Close(owners, reply) => self.release(owners.into_iter().map(everything), reply),
            Job::Interrupt(request) => {
                for waiter in self.waiting.extract_if(.., |it| it.claim.id == request && it.claim.waits) {
                    waiter.claim.reply.error(Errno::EINTR);
                }
            }
        }
        if self.waiting.iter().any(|it| it.due <= Instant::now()) {
            self.try_again();
        }
    }

    /// `paused` is the last pause, if this is not the first try.
    fn take(&mut self, claim: Claim, paused: Option<Duration>) {
        // Another thread of the process may have closed a descriptor since the claim was listed.
        drop(self.owners.list(&claim));
        match self.ask(Action::Take, claim.lock) {
            Ok(None) => claim.reply.ok(),
            // As on Linux, a conversion that must wait gives up its shared lock, or two would wait for each other.
            Ok(Some(_)) if claim.waits && claim.lock.owner.is_flock && paused.is_none() => {
                self.owed.push(claim.lock);
                self.take(claim, Some(FIRST_PAUSE));
            }
            Ok(Some(_)) if !claim.waits && paused.is_some() => claim.reply.error(Errno::EAGAIN),
            Err(error) if !claim.waits || !is_passing(&error) => claim.reply.error(Errno::ENOLCK),
            _ => {
                let pause = paused.map_or(FIRST_PAUSE, |last| (last * 2).min(PAUSE_MAX));
                self.waiting.push(Waiter { claim, pause, due: Instant::now() + pause });
            }
        }
    }

    fn release(&mut self, locks: impl IntoIterator<Item = Lock>, reply: ReplyEmpty) {
        self.owed.extend(locks);
        match self.settle() {
            Err(Error::Refused(Refusal::Full(_))) => reply.error(Errno::ENOLCK),
            _ => reply.ok(),
        }
        for waiter in self.waiting.iter_mut().filter(|it| it.claim.waits) {
            waiter.due = waiter.due.min(Instant::now());
        }
    }

    fn ask(&mut self, action: Action, lock: Lock) -> Result<Option<Lock>, Error> {
        self.settle().and_then(|()| (self.arbiter)(action, lock))
    }

    fn settle(&mut self) -> Result<(), Error> {
        while let Some(lock) = self.owed.first() {
            let outcome = (self.arbiter)(Action::Release, *lock);
            if !outcome.as_ref().is_err_and(is_passing) {
                self.owed.remove(0);
            }
            outcome?;
        }
        Ok(())
    }
}
