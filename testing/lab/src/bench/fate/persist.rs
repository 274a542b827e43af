//! Riding out a controller that commits nothing for a while, as when its disks stall.
//!
//! A scene takes thousands of commands to set up and clear away. None of them is what the benchmark measures.

use super::PATIENCE;
use fatewire_client::Error;
use fatewire_net::now;
use fatewire_wire::command::Refusal;
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(50);

/// Repeats a step that the controller did not commit in time, for up to [`PATIENCE`].
///
/// Such a step may yet take effect, and so get its repeat refused: a task's name is taken until its processor has
/// cleared the row away.
pub fn persist<T>(mut step: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (start, mut repeated) = (now(), false);
    loop {
        match step() {
            outcome if now().since(start) >= PATIENCE => return outcome,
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
        let play = |mut outcomes: Vec<Result<(), Refusal>>| persist(|| Ok(outcomes.remove(0)?)).is_ok();
        assert!(play(vec![stall(), stall(), taken(), Ok(())]));
        assert!(!play(vec![taken(), Ok(())]));
    }
}
