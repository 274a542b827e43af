//! The thread that waits for a storage blade's disk, so that its lanes need not.

use fatewire_blade::{Mail, StoreError};
use fatewire_net::Mailbox;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

pub struct Syncer {
    sync: Box<dyn Fn() -> Result<(), StoreError> + Send + Sync>,
    queue: mpsc::Sender<(Mailbox<Mail>, u64)>,
    /// Requests that have no answer yet.
    open: AtomicUsize,
}

impl Syncer {
    pub fn start(sync: impl Fn() -> Result<(), StoreError> + Send + Sync + 'static) -> Arc<Self> {
        let (queue, requests) = mpsc::channel();
        let syncer = Arc::new(Self { sync: Box::new(sync), queue, open: AtomicUsize::new(0) });
        let shared = syncer.clone();
        std::thread::spawn(move || {
            for first in &requests {
                let batch: Vec<_> = std::iter::once(first).chain(requests.try_iter()).collect();
                shared.answer(&batch);
            }
        });
        syncer
    }

    /// A lone request is served on the spot, since handing it over would cost two wake-ups.
    pub fn request(&self, lane: &Mailbox<Mail>, ticket: u64) {
        let request = (lane.clone(), ticket);
        if self.open.fetch_add(1, SeqCst) == 0
            && !std::env::var("FATEWIRE_TRIAL_SYNC").is_ok_and(|mode| mode == "thread")
        {
            self.answer(&[request]);
        } else {
            self.queue.send(request).expect("the thread never ends");
        }
    }

    fn answer(&self, batch: &[(Mailbox<Mail>, u64)]) {
        let outcome = (self.sync)();
        self.open.fetch_sub(batch.len(), SeqCst);
        batch.iter().for_each(|(lane, ticket)| lane.post(Mail::Synced(*ticket, outcome.clone())));
    }
}
