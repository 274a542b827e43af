//! Tasks that must live: they keep writing and reading back while the others die.

use super::persist::persist;
use fatewire_check::stamp;
use fatewire_client::pipelined::now;
use fatewire_client::{Error, PAGE_SIZE, Task};
use fatewire_wire::Time;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// The pause between a bystander's rounds.
const PAUSE: Duration = Duration::from_micros(500);

/// A round that takes this long is remembered.
const NOTABLE: Duration = Duration::from_micros(200);

/// What one bystander saw.
#[derive(Default)]
pub struct Witness {
    /// The start and the end of its slower requests.
    stalls: Vec<(Time, Time)>,
    /// Reads that did not return what it had written.
    pub wrong: u64,
}

impl Witness {
    /// Its slowest request among those that were under way between two times.
    pub fn longest_stall(&self, from: Time, to: Time) -> Duration {
        let within = self.stalls.iter().filter(|(start, end)| *end >= from && *start <= to);
        within.map(|(start, end)| end.since(*start)).max().unwrap_or(NOTABLE)
    }

    fn time(&mut self, request: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        let start = now();
        request()?;
        self.stalls.extend(Some((start, now())).filter(|(start, end)| end.since(*start) > NOTABLE));
        Ok(())
    }
}

/// Works on one page of the task's first mapping until `done`, and closes the task.
pub fn watch(task: &Task, page: u64, done: &AtomicBool) -> Result<Witness, Error> {
    let (mut port, mut witness) = (task.port()?, Witness::default());
    let (region, offset, mut image) = (&task.maps()[0], page * PAGE_SIZE as u64, [0; PAGE_SIZE]);
    for value in (1..).take_while(|_| !done.load(Relaxed)) {
        stamp::fill(&mut image, page, value);
        witness.time(|| port.write(region, offset, &image))?;
        image.fill(0);
        witness.time(|| port.read(region, offset, &mut image))?;
        witness.wrong += u64::from(stamp::read(&image, page) != value);
        std::thread::sleep(PAUSE);
    }
    persist(|| task.close(0))?;
    Ok(witness)
}
