//! Guessing that a flush will follow a write.
//!
//! A database's log flushes after every write, but only once the write is acknowledged. A copy that sees this pattern
//! starts its sync during that round trip. A wrong guess costs one sync, and ends the guessing.

/// How many writes in a row must each have had their own flush.
const STREAK_MIN: u8 = 4;

#[derive(Debug, Default)]
pub struct Habit {
    streak: u8,
    unflushed: bool,
}

impl Habit {
    /// Notes a batch of writes, and says whether to expect a flush next.
    pub fn wrote(&mut self) -> bool {
        if std::mem::replace(&mut self.unflushed, true) {
            self.streak = 0;
        }
        self.streak >= STREAK_MIN
    }

    pub fn flushed(&mut self) {
        self.streak = self.streak.saturating_add(std::mem::take(&mut self.unflushed).into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The guess after each `w` of a history of writes and flushes.
    fn guesses(history: &str) -> String {
        let (mut habit, mut guesses) = (Habit::default(), String::new());
        for step in history.chars() {
            match step {
                'w' => guesses.push(if habit.wrote() { 'y' } else { 'n' }),
                _ => habit.flushed(),
            }
        }
        guesses
    }

    #[test]
    fn only_an_unbroken_streak_is_expected_to_go_on() {
        assert_eq!(guesses("wfwfwfwfwfwwfw"), "nnnnyynn");
        assert_eq!(guesses("wwfwfwwfwfwwfwf"), "nnnnnnnnn");
        assert_eq!(guesses("fffffw"), "n");
    }
}
