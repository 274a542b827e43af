//! Reads a space's userfaultfds: queues the faults, and applies the events to its table.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use fatewire_sys::uffd::{Message, Uffd};

use super::queue::FaultQueue;
use super::repeaters::{self, Batch};
use crate::Failure;
use crate::abi::{PAGE, area};
use crate::memory::fork::family::Family;
use crate::memory::space::{Events, Fault, Space, TableGuard, WAITERS_MAX, pages};
use crate::pager::Pager;
use crate::threads::lock;

/// The longest that an event waits for evictions. These wait for no blade, so only a fault in the evictor takes so long.
const EVICTION_WAIT_MAX: Duration = Duration::from_secs(20);

fn overlap() -> Failure {
    Failure::LostGate("two threads of one process forked or moved memory while its pager did not answer".into())
}

impl Space {
    /// Reads one of the two userfaultfds, applies its events to the table, and appends its faults to `faults`.
    /// Returns whether a thread repeated its fault.
    pub(super) fn receive(
        self: &Arc<Self>,
        pager: &Arc<Pager>,
        faults: &mut FaultQueue,
        is_shared: bool,
        now: Instant,
    ) -> Result<bool, Failure> {
        let mut events = self.exclusive();
        let uffd = if is_shared { self.shared_uffd.get() } else { Some(&self.uffd) };
        let Some(uffd) = uffd.filter(|_| !events.closed) else { return Ok(false) };
        let Batch { mut messages, has_repeats } =
            repeaters::read(self, uffd).map_err(Failure::step("read a userfaultfd"))?;
        if is_shared {
            self.receive_shared(pager, messages, &mut events, faults, now);
            return Ok(has_repeats);
        }
        messages.reverse();
        while let Some(message) = messages.pop() {
            match message {
                Message::Fault { address, write, thread } => {
                    faults.push(Fault { thread, ..Fault::new(self, address, write, now) });
                    if self.threads.load(Relaxed) > WAITERS_MAX {
                        lock(&self.faulters).insert(thread);
                    }
                    pager.parallelism.record_fault(thread);
                }
                Message::Unmap(addresses) => {
                    self.count_change();
                    match &mut events.postponed_unmaps {
                        Some(postponed) => postponed.push(pages(addresses)),
                        None => self.trim(pages(addresses)),
                    }
                }
                // A remap into the stub's area is the evictor removing read-only pages. The reclaimer updates the table
                // for those.
                Message::Remap { to, .. } if (self.origin.stub..self.origin.stub + area::BYTES).contains(&to) => {}
                Message::Remap { from, to } => {
                    let mut table = self.table_at_rest(&mut messages)?;
                    if table.has_other_move(from.start / PAGE) {
                        return Err(overlap());
                    }
                    table.relocate(pages(from), to / PAGE);
                }
                Message::Fork(_) if events.forked_space.is_some() => return Err(overlap()),
                Message::Fork(uffd) => {
                    let table = self.table_at_rest(&mut messages)?;
                    events.forked_space =
                        (!events.leaves_child_unpaged).then(|| self.fork(pager, table, uffd)).transpose()?;
                    self.apply_postponed_unmaps(&mut events);
                    // The page tables have been copied, so eviction need not wait for the rest of the call.
                    self.table().overcommit.paused = None;
                }
            }
        }
        Ok(has_repeats)
    }

    /// Locks the table once no page is being evicted. That takes time only if a fork or a move has run before it was announced.
    /// An eviction can raise events, so it goes on reading them, and puts them at the start of `unhandled`.
    fn table_at_rest(&self, unhandled: &mut Vec<Message>) -> Result<TableGuard<'_>, Failure> {
        let began = Instant::now();
        while began.elapsed() < EVICTION_WAIT_MAX {
            let mut table = self.table();
            if table.counts().moving == 0 {
                return Ok(table);
            }
            table.overcommit.paused.get_or_insert(began);
            drop(table);
            let mut later = Vec::new();
            self.uffd.read(&mut later).map_err(Failure::step("read a userfaultfd"))?;
            unhandled.splice(..0, later.into_iter().rev());
            std::thread::sleep(Duration::from_millis(1));
        }
        Err(Failure::step("finish an eviction before a fork or an mremap")(std::io::ErrorKind::TimedOut))
    }

    fn receive_shared(
        self: &Arc<Self>,
        pager: &Arc<Pager>,
        messages: Vec<Message>,
        events: &mut Events,
        faults: &mut FaultQueue,
        now: Instant,
    ) {
        for message in messages {
            match message {
                Message::Fault { address, write, thread } => {
                    faults.push(Fault { thread, is_shared: true, ..Fault::new(self, address, write, now) });
                    pager.parallelism.record_fault(thread);
                }
                Message::Fork(uffd) => {
                    events.forked_shared_uffd = (!events.leaves_child_unpaged).then_some(uffd);
                }
                // The pager asks the kernel where a shared mapping is whenever it needs to know.
                Message::Remap { .. } | Message::Unmap(_) => {}
            }
        }
    }

    fn fork(
        self: &Arc<Self>,
        pager: &Arc<Pager>,
        mut table: TableGuard<'_>,
        uffd: Uffd,
    ) -> Result<Arc<Space>, Failure> {
        let mut child = table.fork();
        pager.ledger.settle(&mut child);
        drop(table);
        let child = pager.add_space(uffd, Arc::clone(&self.origin), child)?;
        Family::add_child(self, &child);
        pager.make_room();
        child.has_unregistered.store(self.has_unregistered.load(SeqCst), SeqCst);
        Ok(child)
    }
}
