//! One pipeline against scripted ports and blades.

mod faulty_blades;
mod greed;
mod large_domains;
mod parking;
mod rig;
