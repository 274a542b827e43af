//! A session against a client and a rack that are written from the protocol's text, with its numbers spelled out.

mod commands;
mod fuzz;
mod negotiation;
mod rig;
