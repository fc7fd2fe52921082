//! The agent: drives [`cutline_protocol::Node`] with real sockets, disks, processes and clocks.
//!
//! It has two event loops, so that nothing slow can delay a heartbeat:
//!
//! - `driver` owns the protocol's state machine, the links of the tree and the ledger.
//! - `worker` carries out that machine's tasks: a `crew` for each block of ranks, `output` for what they
//!   print, and `storage` for pieces. Whatever waits for a disk gets a thread of its own from there.

mod absence;
mod archive;
mod clock;
mod config;
mod crew;
mod crowd;
pub mod desk;
mod driver;
pub mod ended;
mod failure;
mod fault;
#[cfg(test)]
mod fuzz;
mod heap;
mod input_check;
mod inputs;
mod layout;
mod links;
pub mod orphans;
pub mod output;
mod overflow;
mod polite;
pub mod records;
mod room;
pub mod settled;
mod startup;
mod storage;
mod vigil;
mod worker;

pub use absence::has_finished_elsewhere;
pub use archive::{Archive, ArchiveError};
pub use config::{Config, Identity, LedgerChoice, Program};
pub use driver::{Console, Departure, StartError, run};
pub use layout::Layout;
