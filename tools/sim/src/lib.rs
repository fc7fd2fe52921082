//! Runs the production [`cutline_protocol`] on a simulated clock, network, ledger and disks.
//!
//! A [`Group`] is a whole cluster in one thread. Everything that happens in it follows from its seed, and an
//! oracle that knows the truth about every disk and message watches it all. There are three ways to use it:
//!
//! - a script hurts the group at a chosen moment and says what must follow (`tests/`);
//! - a [`campaign`] draws the group and its faults from the seed;
//! - [`scale`] counts what a large group costs.
//!
//! [`explore`] needs no seed: it tries every order of events for three ranks.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]
#![forbid(unsafe_code)]

/// Adds a line to the trace, if there is one.
macro_rules! note {
    ($group:expr, $($text:tt)*) => {
        if $group.setup.is_traced {
            println!("{:9.3}  {}", $group.now.as_secs_f64(), format_args!($($text)*));
        }
    };
}

mod agent;
pub mod campaign;
mod clock;
mod disk;
pub mod explore;
mod faults;
mod group;
mod ledger;
mod links;
mod network;
mod oracle;
mod program;
mod rank;
pub mod scale;
mod script;
mod setup;
mod shared_file;

pub use agent::{Part, RANK_BYTES, Room};
pub use clock::{millis, secs};
pub use group::{Group, Machine};
pub use ledger::Mood;
pub use network::Site;
pub use oracle::Violation;
pub use setup::Setup;
