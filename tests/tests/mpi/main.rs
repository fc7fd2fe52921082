//! Messages, each supported MPI, and whole models come through node losses.

mod channels;
mod examples;
mod groups;
mod models;
mod mpis;
mod proxy;
mod skew;
mod stalls;
mod survival;
