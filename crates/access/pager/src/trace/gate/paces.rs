//! Lets untraced threads pass the waits that the pager does not need.
//!
//! A [small](crate::trace::attach::small) process needs none while it fits. It draws its pages from an allowance, and its children
//! and threads are *newcomers*, of which the pager hears only when it looks. It does that now and then, and before it acts on all
//! threads. So most short processes come and go unseen.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fatewire_gate::{Holder, Newcomer, Pace, Standing};
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use crate::calls::outcome::{Handled, Unhandled};
use crate::trace::Tracer;
use crate::trace::attach::share::{add_small, allowance};
use crate::trace::memory::kept::join_image;
use crate::trace::thread::{Phase, Thread};

/// The least time between two routine looks at the tally.
const PERIOD: Duration = Duration::from_millis(100);
/// How long after a signal to every process a newcomer may still turn up that was being made then.
const BROADCAST_LASTS: Duration = Duration::from_secs(1);

impl Tracer {
    /// Keeps the tally and the cap in step, and takes a routine look if one is due.
    pub(in crate::trace) fn keep_tally(&mut self) {
        let Some(steering) = self.control.steering() else { return };
        let paces = &mut self.control.gate().paces;
        paces.broadcasts.retain(|(_, when)| when.elapsed() < BROADCAST_LASTS);
        if paces.last_look.is_none_or(|when| when.elapsed() > PERIOD) {
            paces.last_look = Some(Instant::now());
            self.meet_newcomers();
            self.collect_all();
        }
        let is_held = self.control.frozen || self.control.dying || !self.control.gate().paces.broadcasts.is_empty();
        steering.tally().hold(Holder::Pager, is_held);
        self.renew_allowance();
    }

    /// Charges what the small processes have drawn to each of them.
    pub(in crate::trace) fn collect_all(&mut self) {
        if self.control.steering().is_some_and(|steering| steering.tally().drawn() > 0) {
            let small = self.census.threads.iter().filter(|(_, thread)| thread.small.is_some() && thread.leads_process);
            small.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.collect(id));
        }
    }

    /// Charges what has been drawn, and lets small processes draw the rest of their share.
    fn renew_allowance(&mut self) {
        let Some(steering) = self.control.steering() else { return };
        let drawn = steering.tally().drawn();
        let change = drawn - std::mem::replace(&mut self.control.gate().paces.drawn, drawn);
        if change != 0 {
            self.pager.charge_small(change);
            self.pager.make_room();
        }
        steering.tally().allow(allowance(&self.census, &self.pager, drawn));
    }

    /// Makes every thread known, and holds any that is being made. One of those also gets `signal`.
    pub(in crate::trace) fn hold_newcomers(&mut self, signal: Option<i32>) {
        let Some(steering) = self.control.steering() else { return };
        steering.tally().hold(Holder::Pager, true);
        steering.tally().hold(Holder::Guard, false);
        self.meet_newcomers();
        self.control.gate().paces.broadcasts.extend(signal.map(|signal| (signal, Instant::now())));
    }

    /// Makes every thread known that has begun to run.
    pub fn meet_newcomers(&mut self) {
        self.meet_those(|_| true);
    }

    /// Does so for the threads and the `vfork` children of one process.
    pub(super) fn meet_guests_of(&mut self, process: Tid) {
        self.meet_those(|newcomer| newcomer.host() == Some(process.0));
    }

    fn meet_those(&mut self, is_wanted: impl Fn(&Newcomer) -> bool) {
        let Some(steering) = self.control.steering() else { return };
        let (tally, mut taken, mut births) = (steering.tally(), Vec::new(), None);
        while births.replace(tally.births()) != births {
            // An id may have been reused while the pager was held. The end of its former owner must be read first.
            for newcomer in
                tally.newcomers().filter(|it| is_wanted(it) && !self.census.threads.contains_key(&Tid(it.id())))
            {
                // The guard looks at the tally before its own list.
                self.control.guard.iter().for_each(|guard| guard.set_running_untraced(Tid(newcomer.id())));
                if tally.take(newcomer) {
                    taken.push(newcomer);
                } else {
                    self.control.guard.iter().for_each(|guard| guard.set_running(Tid(newcomer.id()), false));
                    births = None;
                }
            }
        }
        // A host comes before its guests.
        while !taken.is_empty() {
            let is_next = |it: &Newcomer| !taken.iter().any(|other| Some(other.id()) == it.host());
            self.meet(taken.swap_remove(taken.iter().position(is_next).unwrap_or(0)));
        }
    }

    /// Records a newcomer that is not in the tally.
    pub(super) fn meet(&mut self, newcomer: Newcomer) {
        let id = Tid(newcomer.id());
        let host = newcomer.host().map(Tid).and_then(|host| {
            self.census
                .threads
                .get(&host)
                .or_else(|| self.census.threads.values().find(|it| it.process == host && it.leads_process))
        });
        let (small, place) = match host {
            Some(host) => (host.small.clone(), host.image),
            None => (Some(add_small(&self.pager, 0, 0)), None),
        };
        let confinement = host.map(|host| host.confinement.clone()).unwrap_or_default();
        let process = newcomer.host().filter(|_| newcomer.is_thread()).map_or(id, Tid);
        // If every known thread of its process has ended, it becomes their deputy.
        let leads_process = !newcomer.is_thread() || host.is_none();
        let is_guest = !newcomer.is_thread() && host.is_some();
        let new = Thread::new(id, Phase::Running);
        self.census.threads.insert(id, Thread { process, small, leads_process, is_guest, confinement, ..new });
        self.control.gate().waits.add(id);
        // Its host has been paged only if it still waits at its birth.
        if let Some(place) = place {
            join_image(&mut self.census, &self.control, id, place);
        }
        if let Some(standing) = self.set_pace(id) {
            self.set_exit_word(id, standing.exit_word);
        }
        let late = self.control.gate.iter().flat_map(|gate| &gate.paces.broadcasts).map(|(signal, _)| *signal);
        for signal in late.filter(|_| !newcomer.is_thread()).chain(self.control.dying.then_some(libc::SIGKILL)) {
            // It fails only for a process that has gone.
            let _ = id.signal_process(signal);
        }
    }

    fn pace_for(&self, id: Tid) -> Pace {
        match self.census.threads.get(&id) {
            Some(thread) if thread.confinement.is_handed_over => Pace::Strict,
            Some(Thread { small: Some(_), .. }) if !self.census.is_beside_attaching(id) => Pace::Small,
            Some(Thread { image: Some(_), .. }) => Pace::Paged,
            _ => Pace::Strict,
        }
    }

    /// Gives a thread the pace that suits it, and charges what it has drawn to its process. Returns `None` if it has gone.
    pub(super) fn set_pace(&mut self, id: Tid) -> Option<Standing> {
        let pace = self.pace_for(id);
        let standing = self.control.gate().waits.set_pace(id, pace).ok()?;
        let thread = self.census.threads.get_mut(&id)?;
        if let Some(small) = &thread.small {
            thread.exit_word = standing.exit_word;
            if standing.drawn != 0 {
                // In this order, no page counts twice towards the peak.
                let small = Arc::clone(small);
                self.renew_allowance();
                small.charge(standing.drawn);
            }
        }
        self.renew_allowance();
        Some(standing)
    }

    /// Call it before an untraced thread goes on.
    pub(in crate::trace) fn adjust_pace(&mut self, id: Tid) {
        if self.control.gate().waits.pace(id) != Some(self.pace_for(id)) {
            self.set_pace(id);
        }
    }

    /// Brings the record of a small process's thread up to date.
    pub(super) fn collect(&mut self, id: Tid) {
        if self.census.threads.get(&id).is_some_and(|it| it.small.is_some() && !it.confinement.is_handed_over) {
            self.set_pace(id);
        }
    }

    /// Prepares for a borrowed thread to have its small process paged. It holds the process's other threads, and waits until
    /// none is in a call that changes its memory.
    pub(in crate::trace) fn hold_sharers(&mut self, id: Tid) -> Handled {
        let is_gated = self.control.gate.is_some() && !self.census.thread(id).confinement.is_handed_over;
        let Some(small) = self.census.thread(id).small.clone().filter(|_| is_gated) else { return Ok(()) };
        if self.census.is_beside_attaching(id) {
            return Err(Unhandled::Wait);
        }
        small.attacher.store(id.0, Relaxed);
        self.collect(id);
        let mut held = vec![id];
        loop {
            // A thread that has come to rest may just have made another.
            self.meet_newcomers();
            let others: Vec<_> =
                self.census.sharers(&small).into_iter().filter(|other| !held.contains(other)).collect();
            if others.is_empty() {
                return Ok(());
            } else if others.iter().filter(|other| !self.bring_to_rest(**other)).count() > 0 {
                return Err(Unhandled::Wait);
            }
            held.extend(others);
        }
    }

    /// Returns whether the thread can no longer change its memory without the pager's knowledge.
    fn bring_to_rest(&mut self, id: Tid) -> bool {
        if !self.control.is_untraced(id) {
            return self.waiting.iter().any(|(waiter, _)| *waiter == id);
        }
        let is_in_call = self.set_pace(id).is_some_and(|standing| standing.is_in_call);
        let waits = &self.control.gate().waits;
        if waits.place(id).is_some() {
            return true;
        }
        // It fails only for a thread that has gone.
        let _ = id.interrupt();
        !is_in_call && !waits.owes_child(id)
    }

    /// Ends [`Tracer::hold_sharers`] for a thread that is being given back.
    pub(super) fn release_sharers(&mut self, id: Tid) {
        if let Some(small) = &self.census.thread(id).small {
            let _ = small.attacher.compare_exchange(id.0, 0, Relaxed, Relaxed);
        }
    }

    /// Whether any untraced thread is left.
    pub(in crate::trace) fn has_untraced(&mut self) -> bool {
        if self.control.gate.as_ref().is_some_and(|gate| gate.waits.is_empty()) {
            self.meet_newcomers();
        }
        self.control.gate.as_ref().is_some_and(|gate| !gate.waits.is_empty()) || !self.releases.is_empty()
    }
}
