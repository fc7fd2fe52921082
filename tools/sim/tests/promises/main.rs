//! Each test tells one promise on virtual time. The oracle watches all of them throughout, and
//! `finish` demands the output of a plain run. A failing test prints the whole trace.
#![allow(clippy::print_stdout, reason = "no job depends on this process")]

mod archive;
mod archive_store;
mod clocks;
mod commit;
mod coordinator;
mod copies;
mod crowds;
mod detection;
mod ending;
mod exhaustive;
mod failures;
mod going_back;
mod handover;
mod hangs;
mod hindrances;
mod limping;
mod marks;
mod requests;
mod restore;
mod scale;
mod seeds;
mod signals;
mod stalls;
