//! Passes the lock calls on a mapped file to the controller, so that they hold among all the tasks that map it.
//!
//! One thread makes the calls in the order in which they came, so that a release is never overtaken.

use fatewire_client::lock::{Action, Lock, Owner};
use fatewire_client::{Error, Refusal};
use fuser::{Errno, FileHandle, LockType, ReplyEmpty, ReplyLock, RequestId};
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
pub type Arbiter = Box<dyn FnMut(Action, Lock) -> Result<Option<Lock>, Error> + Send>;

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
    Flush(Owner, ReplyEmpty),
    Release(FileHandle, ReplyEmpty),
    Interrupt(RequestId),
}

/// The locks of one file.
pub struct Locks {
    jobs: Sender<Job>,
    /// Only the clerk changes it.
    held: Arc<Mutex<Held>>,
}

/// The ranges that owners may have locked, each with the open file through which it was locked last.
///
/// A file that has just been opened can be the same owner as one whose release the kernel has yet to report. Only this tells
/// their locks apart.
#[derive(Default)]
struct Held(Vec<(FileHandle, Lock)>);

impl Held {
    fn add(&mut self, file: FileHandle, mut new: Lock) {
        self.remove(new);
        self.0.retain(|(through, old)| {
            let touches = old.last.checked_add(1) == Some(new.first) || new.last.checked_add(1) == Some(old.first);
            let joins = touches && (*through, old.owner) == (file, new.owner);
            if joins {
                (new.first, new.last) = (new.first.min(old.first), new.last.max(old.last));
            }
            !joins
        });
        self.0.push((file, new));
    }

    fn remove(&mut self, range: Lock) {
        self.0 = self.0.iter().flat_map(|(file, held)| held.without(&range).map(|rest| (*file, rest))).collect();
    }

    /// Forgets an open file, and returns what must be unlocked for it.
    fn release(&mut self, file: FileHandle) -> Vec<Lock> {
        let ranges: Vec<_> = self.0.extract_if(.., |(through, _)| *through == file).map(|(_, lock)| lock).collect();
        let widen = |lock: Lock| if self.has(lock.owner) { lock } else { everything(lock.owner) };
        let mut locks: Vec<_> = ranges.into_iter().map(widen).collect();
        locks.dedup();
        locks
    }

    fn has(&self, owner: Owner) -> bool {
        self.0.iter().any(|(_, lock)| lock.owner == owner)
    }
}

fn look(held: &Mutex<Held>) -> MutexGuard<'_, Held> {
    held.lock().expect("a panic ends the process")
}

impl Locks {
    pub fn start(arbiter: Arbiter) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let held = Arc::<Mutex<Held>>::default();
        let clerk = Clerk { arbiter, held: held.clone(), waiting: Vec::new(), owed: Vec::new() };
        std::thread::Builder::new().name("locks".into()).spawn(move || clerk.run(&queue))?;
        Ok(Self { jobs, held })
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the thread runs while there is a sender");
    }

    pub fn set(&self, claim: Claim, kind: LockType) {
        self.send(if kind == LockType::Unlock { Job::Unlock(claim.lock, claim.reply) } else { Job::Take(claim) });
    }

    pub fn test(&self, lock: Lock, reply: ReplyLock) {
        self.send(Job::Test(lock, reply));
    }

    pub fn interrupt(&self, request: RequestId) {
        self.send(Job::Interrupt(request));
    }

    /// A process has closed a descriptor, which ends all its record locks on the file.
    pub fn flush(&self, process: Owner, reply: ReplyEmpty) {
        if look(&self.held).has(process) { self.send(Job::Flush(process, reply)) } else { reply.ok() }
    }

    /// An open file has lost its last descriptor. Each process has flushed it, so the locks that remain on it are its own.
    pub fn release(&self, file: FileHandle, reply: ReplyEmpty) {
        let has_locks = look(&self.held).0.iter().any(|(through, _)| *through == file);
        if has_locks { self.send(Job::Release(file, reply)) } else { reply.ok() }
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
    held: Arc<Mutex<Held>>,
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
            Job::Flush(process, reply) => self.release([everything(process)], reply),
            Job::Release(file, reply) => {
                let locks = look(&self.held).release(file);
                self.release(locks, reply);
            }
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
        let outcome = self.ask(Action::Take, claim.lock);
        if outcome.as_ref().map_or_else(is_passing, Option::is_none) {
            look(&self.held).add(claim.file, claim.lock);
        }
        match outcome {
            Ok(None) => claim.reply.ok(),
            // As on Linux, a conversion that must wait gives up its shared lock, or two would wait for each other.
            Ok(Some(_)) if claim.waits && claim.lock.owner.is_flock && paused.is_none() => {
                self.owed.push(claim.lock);
                self.take(claim, Some(FIRST_PAUSE));
            }
            Ok(Some(_)) if !claim.waits && paused.is_some() => claim.reply.error(Errno::EAGAIN),
            // SQLite would take `ENOLCK` for a busy database, and keep trying.
            Err(Error::Refused(Refusal::Invalid(_))) => claim.reply.error(Errno::EPERM),
            Err(error) if !claim.waits || !is_passing(&error) => claim.reply.error(Errno::ENOLCK),
            _ => {
                let pause = paused.map_or(FIRST_PAUSE, |last| (last * 2).min(PAUSE_MAX));
                self.waiting.push(Waiter { claim, pause, due: Instant::now() + pause });
            }
        }
    }

    fn release(&mut self, locks: impl IntoIterator<Item = Lock>, reply: ReplyEmpty) {
        self.owed.extend(locks.into_iter().inspect(|lock| look(&self.held).remove(*lock)));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_release_frees_its_own_ranges_and_not_those_of_the_next_file_with_its_owner() {
        let (owner, old, new) = (Owner { id: 7, is_flock: false }, FileHandle(1), FileHandle(2));
        let range = |first, last| Lock { first, last, ..everything(owner) };
        let mut held = Held::default();
        held.add(old, range(0, 9));
        held.add(new, range(3, 4));
        held.add(new, range(5, 6));
        assert_eq!(held.release(old), [range(0, 2), range(7, 9)]);
        assert_eq!(held.0, [(new, range(3, 6))]);
        assert_eq!(held.release(new), [everything(owner)]);

        held.add(old, everything(owner));
        held.add(new, everything(owner));
        assert_eq!(held.release(old), []);
    }
}
