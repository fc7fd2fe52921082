//! Proves that another program has removed, renamed or replaced a file of work that is not committed.
//!
//! A rollback cannot undo what that program did with the file, and the redone work would set it off again. The proof
//! rests on records that reach the disk in order with the calls, so no death of a process, a machine or the power
//! makes the job's own doing look like another's. `journal/taken-output.md` has the design.
//!
//! - `events` is what is recorded about a name, by `recorder::name_events`.
//! - `turns` has what the last call on a name has left there.
//! - `survey` compares both with the directories.
//! - `claims` keeps them true during a rollback.
//! - `awaited` lists the paths that the job has to create again.
//! - `fillings` says what the running job has put under a name.
//! - `redone` lists the paths of lost work for as long as the job runs.

pub(crate) mod awaited;
pub(crate) mod claims;
pub(crate) mod events;
mod fillings;
pub(crate) mod name_locks;
mod redone;
mod survey;
pub(crate) mod turns;

use cutline_protocol::OUTSIDER_CURE;
pub use redone::{Redone, RedoneList};
use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
pub use survey::{Output, Survey};

/// Why the job stops under `--if-taken stop`.
#[derive(Debug)]
pub struct TakenFiles(pub BTreeSet<PathBuf>);

impl TakenFiles {
    pub const CURES: &str = "start scripts with --beside, or let them wait for `cutline confirm` or take only what `cutline files --settled` lists";

    /// The first of them, and how many more there are.
    pub fn names(&self) -> String {
        const SHOWN_MAX: usize = 20;
        let shown = self.0.iter().take(SHOWN_MAX).map(|it| it.display().to_string());
        let rest = (self.0.len() > SHOWN_MAX).then(|| format!("and {} more", self.0.len() - SHOWN_MAX));
        Vec::from_iter(shown.chain(rest)).join(", ")
    }
}

impl fmt::Display for TakenFiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "another program has changed, removed, renamed or answered files of work that was lost, and might act on them \
             twice: {}; the last commit is intact; if that program is safe to repeat, or once you have undone what it \
             did, run the same command with --if-taken redo; {OUTSIDER_CURE}, or let it wait for `cutline confirm` \
             or take only what `cutline files --settled` lists",
            self.names(),
        )
    }
}
