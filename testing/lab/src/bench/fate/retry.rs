//! Retries commands while the controller commits nothing, as when its disks stall.
//!
//! Setting up and clearing away a run takes thousands of commands. The benchmark does not measure them, so a slow one
//! should not fail it.

use super::TIMEOUT;
use fatewire_client::Error;
use fatewire_net::now;
use fatewire_wire::command::Refusal;
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(50);

/// Repeats a step that the controller did not commit in time, for up to [`TIMEOUT`].
///
/// The first attempt may still take effect, and cause the retry to be refused: a task's name stays taken until its
/// processor blade has removed the row. So after one timeout, other refusals are retried too.
pub fn retry<T>(mut step: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (start, mut repeated) = (now(), false);
    loop {
        match step() {
            outcome if now().since(start) >= TIMEOUT => return outcome,
            Err(Error::Refused(Refusal::NoMajority(_))) => repeated = true,
            Err(Error::Refused(_)) if repeated => {}
            outcome => return outcome,
        }
        std::thread::sleep(PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_final_unless_an_earlier_attempt_may_have_caused_it() {
        let (stall, taken) = (|| Err(Refusal::NoMajority(String::new())), || Err(Refusal::Invalid(String::new())));
        let play = |mut outcomes: Vec<Result<(), Refusal>>| retry(|| Ok(outcomes.remove(0)?)).is_ok();
        assert!(play(vec![stall(), stall(), taken(), Ok(())]));
        assert!(!play(vec![taken(), Ok(())]));
    }
}
