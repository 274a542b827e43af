//! What can be said of a system call, a filter or a descriptor without any of the tracer's state.

pub mod bpf;
pub mod confinement;
pub mod descriptor;
pub mod filter;
pub mod inspect;
pub mod kills;
pub mod obstacle;
pub mod outcome;
pub mod passing;
pub mod permits;
pub mod registers;
pub mod remainder;
pub mod signals;
pub mod stub_calls;
pub mod supervised;
