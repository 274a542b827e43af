//! The untraced threads, and where each waits. This answers for them in place of ptrace.

use std::cell::RefCell;
use std::io;

use fatewire_gate::calls::{CLONES, EXECS};
use fatewire_gate::{Pace, Pass, Place, Standing, Stop, Ticket};
use fatewire_sys::ptrace::stand_in::StandIn;
use fatewire_sys::ptrace::{Registers, Resume, registers_from};
use fatewire_sys::thread::Tid;
use foldhash::HashMap;

pub struct Waits {
    pub pass: Pass,
    threads: RefCell<HashMap<Tid, Untraced>>,
}

#[derive(Default)]
struct Untraced {
    wait: Option<(Ticket, Place, Registers)>,
    /// The number of the call at whose exit it waits or will wait, if it has also waited at the entry.
    followed: Option<i64>,
    /// The child that it has just made.
    child: Option<Tid>,
    /// It is `None` if it is not known.
    pace: Option<Pace>,
    /// If it waits at the exit from a call that its pace let begin, its [`Stop::owed`].
    owed: Option<u64>,
    /// Whether it is [detained](super::execs), and the answer that it would otherwise have had.
    detention: Option<Option<Resume>>,
    /// Whether it has been summoned since its last wait began.
    is_summoned: bool,
}

impl Waits {
    pub fn new(pass: Pass) -> Self {
        Self { pass, threads: RefCell::default() }
    }

    pub fn has(&self, id: Tid) -> bool {
        self.threads.borrow().contains_key(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.threads.borrow().is_empty()
    }

    pub fn all(&self) -> Vec<Tid> {
        self.threads.borrow().keys().copied().collect()
    }

    pub fn add(&self, id: Tid) {
        self.threads.borrow_mut().insert(id, Untraced::default());
    }

    pub fn add_child(&self, parent: Tid, child: Tid) {
        self.add(child);
        self.threads.borrow_mut().entry(parent).and_modify(|parent| parent.child = Some(child));
    }

    pub fn remove(&self, id: Tid) {
        self.threads.borrow_mut().remove(&id);
    }

    pub fn rename(&self, former: Tid, id: Tid) {
        let mut threads = self.threads.borrow_mut();
        // It may have got a pace that was meant for the thread whose id it has taken.
        let thread = Untraced { pace: None, ..threads.remove(&former).unwrap_or_default() };
        threads.insert(id, thread);
    }

    /// Records that a thread has begun to wait.
    pub fn begin(&self, ticket: Ticket, stop: &Stop) {
        let mut threads = self.threads.borrow_mut();
        let Untraced { followed, pace, detention, .. } = threads.remove(&Tid(stop.id)).unwrap_or_default();
        let (followed, owed) = (stop.passed.or(followed), stop.passed.map(|_| stop.owed));
        let wait = Some((ticket, stop.place, registers_from(&stop.registers)));
        threads
            .insert(Tid(stop.id), Untraced { wait, followed, child: None, pace, owed, detention, is_summoned: false });
    }

    /// Withholds the thread's answers until [`Waits::end_detention`].
    pub fn detain(&self, id: Tid) {
        self.threads.borrow_mut().entry(id).and_modify(|thread| thread.detention = Some(None));
    }

    pub fn end_detention(&self, id: Tid) {
        let answer = self.threads.borrow_mut().get_mut(&id).and_then(|thread| thread.detention.take()?);
        answer.into_iter().for_each(|how| self.resume(id, how));
    }

    pub fn place(&self, id: Tid) -> Option<Place> {
        self.threads.borrow().get(&id)?.wait.map(|(_, place, _)| place)
    }

    /// Whether the thread must wait before it next runs its own code.
    pub fn is_summoned(&self, id: Tid) -> bool {
        self.threads.borrow().get(&id).is_some_and(|thread| thread.is_summoned)
    }

    pub fn pace(&self, id: Tid) -> Option<Pace> {
        self.threads.borrow().get(&id)?.pace
    }

    pub fn set_pace(&self, id: Tid, pace: Pace) -> io::Result<Standing> {
        self.threads.borrow_mut().entry(id).and_modify(|thread| thread.pace = Some(pace));
        self.pass.steering().set_pace(id.0, pace)
    }

    pub fn owed(&self, id: Tid) -> Option<u64> {
        self.threads.borrow().get(&id)?.owed
    }

    /// Whether the thread has been let into a call that may make a child, and none has been reported.
    pub fn owes_child(&self, id: Tid) -> bool {
        let owes = |it: &Untraced| it.child.is_none() && it.followed.is_some_and(|number| CLONES.contains(&number));
        self.threads.borrow().get(&id).is_some_and(owes)
    }

    /// The number of the watched call that the thread is in or has just made, if it waits at its exit.
    pub fn followed(&self, id: Tid) -> Option<i64> {
        self.threads.borrow().get(&id)?.followed
    }
}

impl StandIn for Waits {
    fn follows(&self, id: Tid) -> bool {
        self.has(id)
    }

    fn registers(&self, id: Tid) -> io::Result<Registers> {
        let wait = self.threads.borrow().get(&id).and_then(|thread| thread.wait);
        wait.map(|(.., registers)| registers).ok_or(rustix::io::Errno::SRCH.into())
    }

    fn other(&self, id: Tid) -> io::Result<Tid> {
        // By the time of its stop at an exec, a thread is known by its new id.
        Ok(self.threads.borrow().get(&id).and_then(|thread| thread.child).unwrap_or(id))
    }

    fn resume(&self, id: Tid, how: Resume) {
        let mut threads = self.threads.borrow_mut();
        let Some(thread) = threads.get_mut(&id) else { return };
        if let Some(answer) = &mut thread.detention {
            *answer = thread.wait.map(|_| how);
            return;
        }
        let Some((ticket, place, registers)) = thread.wait.take() else { return };
        // The exit shows an exec. It also keeps a parent from going on before its child has been reported.
        let number = registers.orig_rax.cast_signed();
        let is_always_followed = EXECS.contains(&number) || CLONES.contains(&number);
        let follows = place == Place::Entry && (how == Resume::UntilCallExit || is_always_followed);
        if place != Place::Summoned {
            thread.followed = follows.then_some(number);
        }
        self.pass.answer(ticket, follows);
    }

    fn interrupt(&self, id: Tid) -> io::Result<()> {
        self.pass.steering().summon(id.0)?;
        self.threads.borrow_mut().entry(id).and_modify(|thread| thread.is_summoned = true);
        Ok(())
    }
}
