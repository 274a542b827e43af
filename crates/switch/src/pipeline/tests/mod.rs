//! One pipeline against scripted ports and blades.

mod faulty_blades;
mod greed;
mod parking;
mod rig;
