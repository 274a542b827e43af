//! What a front end does to a whole [`Pager`]: starts it, changes its cap, and gives it time for its periodic work.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use fatewire_sys::thread::Tid;

use crate::cap::overhead::Meter;
use crate::evict;
use crate::fault::server;
use crate::fault::turns::Turns;
use crate::pager::{Pager, Workers};
use crate::remote::growth::shrink::Shrinker;
use crate::remote::lapse::Lapses;
use crate::remote::{Remote, growth};
use crate::shmem::PinCheck;

/// The state of the work that [`Pager::tick`] does.
#[derive(Default)]
pub struct Chores {
    turns: Turns,
    shrinker: Shrinker,
    lapses: Lapses,
    meter: Meter,
}

impl Chores {
    /// Chooses which of the task's `processes` wait for their turns, if that is due. Returns how soon to call again.
    pub fn take_turns(&mut self, pager: &Pager, is_frozen: bool, processes: impl Iterator<Item = Tid>) -> Duration {
        self.turns.tick(pager, is_frozen, processes)
    }

    /// Whether the region will stay as it is for as long as the program sleeps.
    pub fn are_settled(&self, pager: &Pager) -> bool {
        self.shrinker.is_settled(pager)
    }
}

/// How soon [`Pager::tick`] must be called again.
pub struct Due {
    /// For a task that is awake.
    pub awake: Duration,
    /// For one that dozes, whose overhead need not be measured.
    pub dozing: Duration,
}

impl Pager {
    /// Pages to `remote` under a cap of `cap` pages. It may use this many `descriptors` for spaces, and `links`.
    pub fn new(
        remote: Arc<dyn Remote>,
        cap: i64,
        descriptors: u64,
        links: usize,
        pin_check: PinCheck,
    ) -> io::Result<Arc<Self>> {
        let work = Workers { server: server::run, reclaimer: evict::run };
        Self::with_work(remote, cap, descriptors, links, pin_check, work)
    }

    /// Does the periodic work that is due. `spaces` gives a thread of each address space with its count of charged pages, and
    /// is `None` while the program is frozen.
    pub fn tick<'a>(
        self: &Arc<Self>,
        chores: &mut Chores,
        spaces: Option<impl FnOnce() -> BTreeMap<u32, (Tid, &'a AtomicI64)>>,
    ) -> Due {
        let departed = self.loan.departed.tick();
        self.note_demand();
        let Some(spaces) = spaces else { return Due { awake: departed, dozing: departed } };
        chores.shrinker.tick(self);
        self.watch_request();
        let cut = self.cut_waits_for().unwrap_or(Duration::MAX);
        if cut.is_zero() {
            self.activate_reclaimer(1);
        }
        let dozing = departed.min(chores.lapses.tick(self)).min(cut.max(growth::RETRY));
        Due { awake: dozing.min(chores.meter.tick(self, spaces)), dozing }
    }

    /// Says whether the host's pool has a set size. A fixed cap then covers the whole overhead, as a lent one always does.
    pub fn set_in_sized_pool(self: &Arc<Self>, is_in: bool) {
        if self.ledger.budget.set_in_sized_pool(is_in) {
            self.make_room();
            self.report();
        }
    }

    /// Changes the cap. Reclaimers evict any excess in the background, and faults continue meanwhile.
    pub fn resize(self: &Arc<Self>, cap: i64) {
        self.end_loan(cap);
        self.ledger.cache.follow_cap(&self.ledger.budget);
        self.afford_threads();
        self.make_room();
        self.report();
    }
}
