//! A rank is a tree of processes, which are cut together. `docs/design/images.md` has the design.
//!
//! One process *leads*: it has the checkpointer and the channels. The others are *members*, which have no thread of
//! ours, and stop when the leader summons them by a signal.
//!
//! - `census` finds the processes, and `connection` is how they talk.
//! - `gathering` stops the members. `leader` and `member` are the two sides of a cut and of a restore.
//! - `succession` passes the lead to the process that starts MPI, and on from there when that ends.

mod census;
mod connection;
mod gathering;
pub(crate) mod leader;
pub(crate) mod member;
pub(crate) mod succession;

use cutline_files::tree_state;
use cutline_guest::CriticalSection;
use cutline_protocol::processes::TreeNews;
use cutline_protocol::rank::FromRank;
use std::sync::atomic::Ordering::SeqCst;

fn own_pid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

/// Whether this is the process that the agent has started.
pub(crate) fn is_root() -> bool {
    let _shield = CriticalSection::raise();
    tree_state().root.load(SeqCst) == own_pid()
}

/// Comes just before this process ends in a way that is not its rank's failure.
pub(crate) fn sign_off() {
    let _shield = CriticalSection::raise();
    tree_state().unaccounted.remove(own_pid());
}

pub(crate) fn tell(news: TreeNews) {
    crate::agent::tell(&FromRank::Tree(news));
}

/// For a process that has ended and only stays to be saved. It must hold nothing that another could wait for.
fn let_go() -> std::io::Result<()> {
    use rustix::fs::{Mode, OFlags};
    use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};
    let nothing =
        cutline_guest::private::Fd::adopt(rustix::fs::open(c"/dev/null", OFlags::RDONLY, Mode::empty())?)?;
    dup2_stdin(&nothing).and(dup2_stdout(&nothing)).and(dup2_stderr(&nothing))?;
    Ok(rustix::process::chdir(c"/")?)
}
