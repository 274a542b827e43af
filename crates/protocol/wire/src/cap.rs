//! The cap on how much of a `run` task's memory may stay on its processor blade.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The smallest cap allowed. One instruction can need several pages at once, and so can each of many threads.
pub const CAP_BYTES_MIN: u64 = 1 << 20;

/// The floor of an automatic cap. Below it the pager's own overhead would leave the program little.
pub const AUTO_FLOOR_BYTES: u64 = 16 << 20;

/// The value of `--local`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Cap {
    /// A cap of this many bytes.
    #[n(0)]
    Fixed(#[n(0)] u64),
    /// A cap that the pager adjusts, to the smallest size at which the task stalls for at most this share of the time.
    #[n(1)]
    Auto(#[n(0)] Share),
    /// A floor, above which the task borrows from its host's pool.
    #[n(210)]
    Pooled {
        /// The bytes that are guaranteed.
        #[n(0)]
        min: u64,
        /// The most that it may have with what it borrows.
        #[n(1)]
        max: Option<u64>,
    },
}

impl Cap {
    /// The local memory that the task is guaranteed, and that the controller charges it for.
    pub fn floor_bytes(self) -> u64 {
        match self {
            Self::Fixed(bytes) | Self::Pooled { min: bytes, .. } => bytes,
            Self::Auto(_) => AUTO_FLOOR_BYTES,
        }
    }

    /// Whether its user has asked for a floor.
    pub fn is_range(self) -> bool {
        matches!(self, Self::Pooled { .. })
    }

    /// The most local memory that the task may have, if that is limited.
    pub fn max_bytes(self) -> Option<u64> {
        match self {
            Self::Fixed(bytes) => Some(bytes),
            Self::Auto(_) => None,
            Self::Pooled { max, .. } => max,
        }
    }

    /// The share of time for which the task may stall, if the cap is automatic.
    pub fn stall_budget(self) -> Option<Share> {
        match self {
            Self::Fixed(_) | Self::Pooled { .. } => None,
            Self::Auto(budget) => Some(budget),
        }
    }
}

/// A fraction from 0 to 1, in parts per million.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Share(u32);

impl Share {
    const WHOLE: u32 = 1_000_000;

    /// The share that is nearest to `fraction`.
    #[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the value has been clamped")]
    pub fn of(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::WHOLE)).round() as u32)
    }

    /// The share that is nearest to this many parts per million.
    pub fn from_ppm(parts: u64) -> Self {
        Self(u32::try_from(parts).unwrap_or(u32::MAX).min(Self::WHOLE))
    }

    /// The share in parts per million.
    pub fn ppm(self) -> u64 {
        self.0.into()
    }

    /// The share as a number from 0 to 1.
    pub fn fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::WHOLE)
    }
}
