//! A mailbox for messages between threads. Posting makes a system call only when the receiver may be asleep.

use crate::stream::Stream;
use fatewire_wire::Identity;
use rustix::event::{EventfdFlags, eventfd};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{io, mem};

/// The contents of a mailbox: newly accepted links, and mail.
pub(crate) struct Post<Mail> {
    pub links: Vec<(Identity, Stream)>,
    pub mail: Vec<Mail>,
}

impl<Mail> Default for Post<Mail> {
    fn default() -> Self {
        Self { links: Vec::new(), mail: Vec::new() }
    }
}

struct Shared<Mail> {
    post: Mutex<Post<Mail>>,
    filled: AtomicBool,
    asleep: AtomicBool,
    doorbell: OwnedFd,
}

/// A handle through which any thread can post to a [`crate::Driver`]. The queue is unbounded, so senders must do their
/// own flow control.
pub struct Mailbox<Mail>(Arc<Shared<Mail>>);

impl<Mail> Clone for Mailbox<Mail> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<Mail> Mailbox<Mail> {
    pub(crate) fn new() -> io::Result<Self> {
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Shared { post: Mutex::default(), filled: false.into(), asleep: true.into(), doorbell })))
    }

    /// Delivers `mail` as an event, in order.
    pub fn post(&self, mail: Mail) {
        self.lock().mail.push(mail);
        self.wake();
    }

    /// Ends the driver's current wait, or its next one if it is not waiting.
    pub fn wake(&self) {
        // The receiver sets `asleep` and then reads `filled`. This side does the reverse, so at least one of them sees
        // the other's write.
        self.0.filled.store(true, SeqCst);
        if self.0.asleep.load(SeqCst) && self.0.asleep.swap(false, SeqCst) {
            rustix::io::write(&self.0.doorbell, &1u64.to_ne_bytes()).expect("a 64-bit count does not overflow");
        }
    }

    pub(crate) fn post_all(&self, mail: &mut Vec<Mail>) {
        self.lock().mail.append(mail);
        self.wake();
    }

    pub(crate) fn hand_over(&self, peer: Identity, stream: Stream) {
        self.lock().links.push((peer, stream));
        self.wake();
    }

    /// The eventfd that wakes the receiver. It is written once for each sleep, and never read, because epoll watches it
    /// edge-triggered.
    pub(crate) fn doorbell(&self) -> &OwnedFd {
        &self.0.doorbell
    }

    #[inline]
    pub(crate) fn is_filled(&self) -> bool {
        self.0.filled.load(SeqCst)
    }

    pub(crate) fn set_asleep(&self, asleep: bool) {
        self.0.asleep.store(asleep, SeqCst);
    }

    /// Swaps what has arrived with `empty`.
    pub(crate) fn collect(&self, empty: &mut Post<Mail>) {
        self.0.filled.store(false, SeqCst);
        mem::swap(&mut *self.lock(), empty);
    }

    fn lock(&self) -> MutexGuard<'_, Post<Mail>> {
        self.0.post.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
