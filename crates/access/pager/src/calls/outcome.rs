//! How the handling of a stop ends.

use std::io;

use fatewire_paging::{Failure, NotYet};
use fatewire_sys::ptrace::Stop;

/// Why a stop was not handled. With `Wait`, it is retried later.
pub enum Unhandled {
    Wait,
    /// The handler has finished with the thread, and this stop is to be offered to all the handlers.
    Anew(Stop),
    /// The thread's process has turned out not to be paged, so its call is to be routed again.
    Reroute,
    /// A step failed, which matters only if the thread has not been killed meanwhile.
    Step(&'static str, io::Error),
    Fatal(Failure),
}

pub type Handled = Result<(), Unhandled>;

pub fn to<E: Into<io::Error>>(step: &'static str) -> impl Fn(E) -> Unhandled {
    move |error| Unhandled::Step(step, error.into())
}

impl From<NotYet> for Unhandled {
    fn from(_: NotYet) -> Self {
        Self::Wait
    }
}

impl From<io::Error> for Unhandled {
    fn from(error: io::Error) -> Self {
        Self::Step("trace a thread", error)
    }
}
