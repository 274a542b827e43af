//! Tests of the NBD server's `Session` between a scripted client and a fake rack. The tests take the protocol's numbers
//! from its specification, and not from the server's code.

mod commands;
mod fuzz;
mod negotiation;
mod rig;
