//! One pipeline against scripted ports and blades.

mod crowds;
mod faulty_blades;
mod greed;
mod parking;
mod rig;
