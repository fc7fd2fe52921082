//! How the command ends: its last words, and its exit code.

use cutline_node::{ArchiveError, Layout};
use cutline_protocol::Ending;
use std::fmt::Display;
use std::io::Write;

const BAD_USAGE: i32 = 2;
pub(crate) const NO_INTACT_SNAPSHOT: i32 = 65;
/// After Ctrl-C, as a shell would give it.
pub(crate) const INTERRUPTED: i32 = 130;

/// Says why the job has stopped, unless its exit code says it all, and returns that code.
pub(crate) fn conclude(layout: &Layout, ending: &Ending) -> i32 {
    if let Ending::InDoubt(reason) = ending {
        // For `status`, which would otherwise promise a resume.
        let _ = std::fs::write(layout.doubt(), reason);
    }
    if !matches!(ending, Ending::Finished(_)) {
        say(ending);
    }
    ending.exit_code()
}

pub(crate) fn has_finished(code: i32) -> i32 {
    let advice = match code {
        0 => "from now on, the same command without --once runs it again",
        _ => "--fresh runs it again, and --retry resumes it from its last commit",
    };
    say(format!("this job has already finished, with exit code {code}; {advice}"));
    code
}

pub(crate) fn interrupted() -> i32 {
    say("interrupted; the same command resumes from the newest commit");
    INTERRUPTED
}

pub(crate) fn failed(error: anyhow::Error) -> i32 {
    say(format!("{error:#}"));
    let is_damage = error.downcast_ref().is_some_and(ArchiveError::is_damaged_note);
    if is_damage { NO_INTACT_SNAPSHOT } else { BAD_USAGE }
}

/// The exit code matters more than whether anybody still listens.
fn say(words: impl Display) {
    let _ = writeln!(std::io::stderr(), "cutline: {words}");
}
