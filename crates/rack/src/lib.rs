//! The replicated state machine of one rack.

pub mod query;
pub mod status;
