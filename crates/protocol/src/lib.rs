//! The rules of cutline, as state machines with no I/O, no clock and no unsafe code.
//!
//! Inputs are called `handle_*`, outputs `poll_*`, and time is an argument.
#![forbid(unsafe_code)]

pub mod audit;
pub mod cut;
pub mod envelope;
mod names;

pub use names::*;
