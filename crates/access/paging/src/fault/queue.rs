//! The faults that wait to be served, with one entry for each.
//!
//! The kernel does not let a thread sleep in a fault inside a system call while a signal is pending. Such a thread sends
//! its fault again and again, faster than a server can answer. The front end also repeats its requests until they are met.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};

use foldhash::HashSet;

use crate::abi::PAGE;
use crate::memory::space::Fault;

#[derive(Default)]
pub struct FaultQueue {
    faults: VecDeque<Fault>,
    keys: HashSet<Key>,
}

/// What a fault has in common with its repeats.
#[derive(PartialEq, Eq, Hash)]
struct Key {
    space: usize,
    page: u64,
    thread: i32,
    write: bool,
    is_shared: bool,
}

impl Key {
    fn of(&Fault { ref space, address, thread, write, is_shared, .. }: &Fault) -> Self {
        Self { space: Arc::as_ptr(space).addr(), page: address / PAGE, thread, write, is_shared }
    }
}

impl FaultQueue {
    /// Appends a fault, unless it repeats one that is queued. That one is yet to be served, and so answers both.
    pub fn push(&mut self, fault: Fault) {
        if self.keys.insert(Key::of(&fault)) {
            self.faults.push_back(fault);
        }
    }

    pub fn pop(&mut self) -> Option<Fault> {
        self.faults.pop_front().inspect(|fault| _ = self.keys.remove(&Key::of(fault)))
    }

    /// Moves all of `other` to the end of this queue.
    pub fn append(&mut self, other: &mut Self) {
        while let Some(fault) = other.pop() {
            self.push(fault);
        }
    }

    pub fn len(&self) -> usize {
        self.faults.len()
    }

    pub fn is_empty(&self) -> bool {
        self.faults.is_empty()
    }
}

/// Pages that the front end needs to be local. Servers handle them like faults.
pub struct Requests {
    pub queue: Mutex<FaultQueue>,
    /// An eventfd that wakes a server when `queue` has grown.
    pub doorbell: OwnedFd,
}
