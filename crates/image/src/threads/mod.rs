//! Stops the program's threads, and makes them again in a restored process.

pub(crate) mod bookmark;
mod freeze;
mod keeper;
pub(crate) mod park;
pub(crate) mod thread;
pub(crate) mod vectors;

pub(crate) use freeze::all_have_arrived;
pub use freeze::{FreezeError, Frozen, freeze};
pub use keeper::spawn_keeper;

pub(crate) fn install() -> std::io::Result<()> {
    vectors::survey();
    thread::install()
}
