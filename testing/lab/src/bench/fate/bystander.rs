//! The bystanders, which are tasks outside the domain. They keep writing and reading back while the other tasks die,
//! and must survive.

use super::retry::retry;
use fatewire_check::stamp;
use fatewire_client::pipelined::now;
use fatewire_client::{Error, PAGE_SIZE, Task};
use fatewire_wire::Time;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// The pause between a bystander's rounds.
const PAUSE: Duration = Duration::from_micros(500);

/// Only requests that take longer than this are recorded as stalls.
const NOTABLE: Duration = Duration::from_micros(200);

/// What one bystander saw.
#[derive(Default)]
pub struct Observations {
    /// The start and end of each slow request.
    stalls: Vec<(Time, Time)>,
    /// Reads that did not return what it had written.
    pub wrong: u64,
}

impl Observations {
    /// Returns the duration of the slowest request that overlaps the time from `from` to `to`.
    pub fn longest_stall(&self, from: Time, to: Time) -> Duration {
        let within = self.stalls.iter().filter(|(start, end)| *end >= from && *start <= to);
        within.map(|(start, end)| end.since(*start)).max().unwrap_or(NOTABLE)
    }

    fn time(&mut self, request: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        let start = now();
        request()?;
        let end = now();
        if end.since(start) > NOTABLE {
            self.stalls.push((start, end));
        }
        Ok(())
    }
}

/// Works on one page of the task's first mapping until `done`, and closes the task.
pub fn watch(task: &Task, page: u64, done: &AtomicBool) -> Result<Observations, Error> {
    let (mut port, mut seen) = (task.port()?, Observations::default());
    let (region, offset, mut image) = (&task.maps()[0], page * PAGE_SIZE as u64, [0; PAGE_SIZE]);
    for value in (1..).take_while(|_| !done.load(Relaxed)) {
        stamp::fill(&mut image, page, value);
        seen.time(|| port.write(region, offset, &image))?;
        image.fill(0);
        seen.time(|| port.read(region, offset, &mut image))?;
        seen.wrong += u64::from(stamp::read(&image, page) != value);
        std::thread::sleep(PAUSE);
    }
    retry(|| task.close(0))?;
    Ok(seen)
}
