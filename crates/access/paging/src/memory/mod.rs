//! The pager's record of each address space, and of where each of its pages is.

pub mod changes;
pub mod chunk;
pub mod copies;
pub mod fork;
pub mod local;
pub mod reach;
pub mod space;
pub mod table;
