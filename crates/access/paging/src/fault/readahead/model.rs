//! The logistic model behind the guesses of [neighbours](super::neighbours).

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

const LOG_ODDS_AT_FIRST: f32 = -2.5;

const LEARNING_RATE: f32 = 0.06;

const TRAITS: usize = 8;

/// The value of each of a neighbour's traits.
pub type Traits = [u8; TRAITS];

/// A weight for each value of each trait, as the bits of an `f32`. An update that a race loses does no harm.
pub struct Model([[AtomicU32; 256]; TRAITS]);

impl Default for Model {
    fn default() -> Self {
        Self([const { [const { AtomicU32::new(0) }; _] }; _])
    }
}

impl Model {
    pub(super) fn weights(&self, traits: Traits) -> impl Iterator<Item = &AtomicU32> {
        self.0.iter().zip(traits).map(|(weights, value)| &weights[usize::from(value)])
    }

    pub(super) fn log_odds(&self, traits: Traits) -> f32 {
        LOG_ODDS_AT_FIRST + self.weights(traits).map(|weight| f32::from_bits(weight.load(Relaxed))).sum::<f32>()
    }

    pub(super) fn learn(&self, traits: Traits, was_wanted: bool) {
        let error = f32::from(was_wanted) - 1.0 / (1.0 + (-self.log_odds(traits)).exp());
        for weight in self.weights(traits) {
            weight.store((f32::from_bits(weight.load(Relaxed)) + LEARNING_RATE * error).to_bits(), Relaxed);
        }
    }
}
