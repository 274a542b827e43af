//! Predicts that a flush will follow a write, so that the blade can start its sync early.
//!
//! A database flushes its log after every write, but sends the flush only once the write is acknowledged. A replica
//! that sees this pattern starts its sync during that round trip. A wrong prediction costs one sync, and resets the
//! predictor.
//!
//! This helps only on an otherwise idle disk. While other replicas are being flushed, early syncs would only make each
//! sync cover fewer writes.

/// The predictor starts once this many consecutive writes have each been followed by a flush.
const STREAK_MIN: u8 = 4;

#[derive(Debug, Default)]
pub struct FlushPredictor {
    streak: u8,
    unflushed: bool,
}

impl FlushPredictor {
    /// Records a batch of writes. Returns whether a flush is expected next.
    pub fn wrote(&mut self) -> bool {
        if std::mem::replace(&mut self.unflushed, true) {
            self.streak = 0;
        }
        self.streak >= STREAK_MIN
    }

    /// Records a flush. `alone` means that the blade's previous flush was of the same replica.
    pub fn flushed(&mut self, alone: bool) {
        let followed_a_write = std::mem::take(&mut self.unflushed);
        self.streak = if alone { self.streak.saturating_add(followed_a_write.into()) } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The prediction after each write `w` in a history of writes and flushes `f`. An `F` is a flush that follows
    /// another replica's flush.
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
