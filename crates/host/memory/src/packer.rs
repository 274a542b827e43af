//! The thread that compresses a blade's cold pages, and gives free memory back to the kernel.
//!
//! No request waits for it, beyond the few microseconds for which it locks a replica. While no core is idle it takes a fiftieth of
//! one, unless memory is tight. See `journal/decisions/packing-cold-pages.md`.

use crate::{MemoryStore, Shared};
use fatewire_blade::{Blade, Upkeep};
use fatewire_sys::cooperative::Yielder;
use fatewire_sys::cores;
use fatewire_sys::frames::{self, ColdSpan, Packing, Pass, SPAN, Trimmer};
use fatewire_wire::{Page, packing};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

/// The bounds on the time between passes. A page is packed if it was not written during the whole of it.
const PERIOD_MIN: Duration = Duration::from_secs(2);
const PERIOD_MAX: Duration = Duration::from_secs(10);

/// Each page that was written in one period adds this to the next. So a blade that is written slowly keeps few pages whole, and a busy
/// one packs few that are about to change.
const PERIOD_PER_WRITE: Duration = Duration::from_micros(500);

/// The interval of the thread's other work, and of passes while memory is tight.
const TICK: Duration = Duration::from_millis(250);

/// The thread looks for an idle core after this many pages or leaves, which take about 3 ms. If there is none, it first rests.
const STEPS_PER_LOOK: u32 = 384;
const REST: Duration = cores::SAMPLE_MIN.saturating_mul(3);

/// With fewer [samples](crate::heat) than this in a tick, unpacking takes under a twentieth of a core, and nothing is thawed.
const SAMPLES_MIN: usize = 8;

const _: () = assert!(packing::PACKED_BYTES_MAX <= frames::PACKED_BYTES_MAX);

pub(crate) fn pack(image: &Page) -> Packing {
    if packing::is_free(image) {
        return Packing::Zeros;
    }
    packing::pack(image, &mut [0; _]).map_or(Packing::Whole, |bytes| Packing::Packed(bytes.to_vec()))
}

/// Packs the pages that have not been written since the last call, and returns how many have been. It calls `pause` often, holding no
/// lock. Only one thread may do this.
pub fn pack_cold_pages(blade: &Blade<MemoryStore>, mut pause: impl FnMut()) -> u32 {
    let pass_over = |replica: Upkeep<MemoryStore>| {
        let mut pass = Pass::default();
        replica.with(|pages| pages.unpacked = None);
        while let Some(spans) = replica.with(|pages| pages.table.age(&mut pass)).flatten() {
            pause();
            spans.into_iter().for_each(|span| pack_span(&replica, span, &mut pause));
        }
        pass.written
    };
    Upkeep::all(blade).map(pass_over).fold(0, u32::saturating_add)
}

fn pack_span(replica: &Upkeep<MemoryStore>, span: ColdSpan, mut pause: impl FnMut()) {
    let mut packings = Vec::new();
    for page in span.pages {
        pause();
        match replica.with(|pages| (pages.table.lone(page), pages.table.whole(page).copied())) {
            Some((Some(packed), _)) => packings.push((page, Packing::Packed(packed))),
            Some((_, Some(ref image))) => packings.push((page, pack(image))),
            _ => {}
        }
    }
    // The frames are freed outside the lock. Without memory for a bundle, the next pass tries again.
    drop(replica.with(|pages| pages.table.pack(span.first, &packings)));
}

/// Starts the packer of a blade, which runs for as long as the process.
pub fn start_packer(blade: Arc<Blade<MemoryStore>>) -> io::Result<()> {
    let (shared, now) = (blade.store().0.clone(), Instant::now());
    let (trimmer, yielder, cores) = (Trimmer::default(), Yielder::begin(), sched_getaffinity(None).unwrap_or_default());
    let packer = Packer { shared, trimmer, yielder, cores, trimmed: now, steps: 0 };
    thread::Builder::new().name("pack".into()).spawn(move || packer.run(&blade)).map(drop)
}

struct Packer {
    shared: Arc<Shared>,
    trimmer: Trimmer,
    yielder: Yielder,
    cores: CpuSet,
    trimmed: Instant,
    steps: u32,
}

impl Packer {
    fn run(mut self, blade: &Blade<MemoryStore>) {
        let mut due = Instant::now();
        loop {
            thread::sleep(TICK);
            self.trim();
            self.thaw(blade);
            if Instant::now() >= due || self.shared.gauge.is_tight() {
                let written = pack_cold_pages(blade, || self.pause());
                let _ = sched_setaffinity(None, &self.cores);
                due = Instant::now() + (written * PERIOD_PER_WRITE).clamp(PERIOD_MIN, PERIOD_MAX);
            }
        }
    }

    fn trim(&mut self) {
        if self.trimmed.elapsed() >= TICK {
            self.trimmer.trim(self.shared.gauge.is_tight());
            self.trimmed = Instant::now();
        }
    }

    fn thaw(&mut self, blade: &Blade<MemoryStore>) {
        let samples = Some(self.shared.heat.take()).filter(|samples| samples.len() >= SAMPLES_MIN);
        for (group, page) in samples.unwrap_or_default() {
            let Some(replica) = Upkeep::of(blade, group).filter(|_| !self.shared.gauge.is_tight()) else { continue };
            for at in 0..SPAN {
                self.yielder.yield_if_due();
                replica.with(|pages| pages.thaw(page / SPAN * SPAN + at));
            }
        }
    }

    /// Lets others run, and keeps the thread on idle cores.
    fn pause(&mut self) {
        self.yielder.yield_if_due();
        self.steps = (self.steps + 1) % STEPS_PER_LOOK;
        if self.steps == 0 {
            self.trim();
            if cores::idle().count() == 0 && !self.shared.gauge.is_tight() {
                thread::sleep(REST);
            }
            // A refusal leaves it where it was.
            let _ = sched_setaffinity(None, &Some(cores::idle()).filter(|idle| idle.count() > 0).unwrap_or(self.cores));
        }
    }
}
