//! A task's path to the switch.

pub mod gate;
