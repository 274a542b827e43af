//! Guessing that a flush will follow a write.
//!
//! A database's log flushes after every write, but only once the write is acknowledged. A copy that sees this pattern
//! starts its sync during that round trip. A wrong guess costs one sync, and ends the guessing.
//!
//! That only pays on an idle disk. While other copies are being flushed, early syncs just make the batches smaller.

/// How many writes in a row must each have had their own flush.
const STREAK_MIN: u8 = 4;

#[derive(Debug, Default)]
pub struct FlushPredictor {
    streak: u8,
    unflushed: bool,
}

impl FlushPredictor {
    /// Notes a batch of writes, and says whether to expect a flush next.
    pub fn wrote(&mut self) -> bool {
        if std::mem::replace(&mut self.unflushed, true) {
            self.streak = 0;
        }
        self.streak >= STREAK_MIN
    }

    /// Notes a flush. It is `alone` if the blade's previous one was of the same copy.
    pub fn flushed(&mut self, alone: bool) {
        let followed_a_write = std::mem::take(&mut self.unflushed);
        self.streak = if alone { self.streak.saturating_add(followed_a_write.into()) } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The guess after each `w` of a history of writes and flushes. An `F` is a flush that was not alone.
    fn guesses(history: &str) -> String {
        let (mut flush_predictor, mut guesses) = (FlushPredictor::default(), String::new());
        for step in history.chars() {
            match step {
                'w' => guesses.push(if flush_predictor.wrote() { 'y' } else { 'n' }),
                _ => flush_predictor.flushed(step == 'f'),
            }
        }
        guesses
    }

    #[test]
    fn only_an_unbroken_streak_is_expected_to_go_on() {
        assert_eq!(guesses("wfwfwfwfwfwwfw"), "nnnnyynn");
        assert_eq!(guesses("wwfwfwwfwfwwfwf"), "nnnnnnnnn");
        assert_eq!(guesses("fffffw"), "n");
        assert_eq!(guesses("wfwfwfwfwFw"), "nnnnyn");
    }
}
