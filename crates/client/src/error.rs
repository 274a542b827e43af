//! The library's error type.

use fatewire_wire::command::Refusal;
use std::io;

/// Why a task's request did not succeed. Each error displays as one line that names the cause.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The cluster's folder cannot be used.
    #[error(transparent)]
    Config(#[from] fatewire_config::Error),
    /// No processor blade could be reached, or the one that was reached did not answer.
    #[error("{0}")]
    Unreachable(String),
    /// The processor blade or the controller refused the request.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The failure notice, with its cause. The task gets no more answers.
    #[error("the task has failed: {0}")]
    Failed(String),
    /// The task has been closed or stopped.
    #[error("the task has ended")]
    Ended,
    /// The region is tainted or lost. The task itself may keep running, if its class allows that.
    #[error("{0}")]
    Broken(String),
    /// The request does not fit the mapping, or the mapping has ended.
    #[error("{0}")]
    Invalid(String),
    /// No copy of a volume's page passes its checksum.
    #[error("{0}")]
    Corrupt(String),
    /// The write is to a hole of a volume, and a disk that holds a copy is full. That page is unchanged.
    #[error("{0}")]
    NoSpace(String),
    /// The request had no answer by its deadline, which is thirty seconds by default. The text says what it waited for.
    #[error("no answer in time: {0}")]
    TimedOut(String),
    /// A system call failed, usually because this process has run out of descriptors or memory.
    #[error("cannot keep a task open: {0}")]
    Io(#[from] io::Error),
}

impl From<fatewire_port::Error> for Error {
    fn from(error: fatewire_port::Error) -> Self {
        use fatewire_port::Error as Port;
        match error {
            Port::Failed(cause) => Self::Failed(cause),
            Port::Ended => Self::Ended,
            Port::Broken(text) => Self::Broken(text),
            Port::Corrupt(text) => Self::Corrupt(text),
            Port::NoSpace(text) => Self::NoSpace(text),
            Port::TimedOut(text) => Self::TimedOut(text),
            Port::Invalid(_) | Port::Full => Self::Invalid(error.to_string()),
        }
    }
}
