//! How the command ends: its last words, and its exit code.

use crate::refusal::Refusal;
use cutline_agent::records::Unreadable;
use cutline_agent::{ArchiveError, Layout};
use cutline_protocol::{Classified, Ending, Epoch, ErrorClass, causes, is_machine_trouble};
use std::fmt::Display;
use std::io::Write;

pub(crate) const NO_INTACT_SNAPSHOT: i32 = 65;
/// After Ctrl-C, as a shell would give it.
pub(crate) const INTERRUPTED: i32 = 130;

/// Says why the job has stopped, unless its exit code says it all, and returns that code.
pub(crate) fn conclude(layout: &Layout, ending: &Ending) -> i32 {
    if let Ending::InDoubt(reason) = ending {
        // For `status`, which would otherwise promise a resume.
        let _ = cutline_private::create_file(&layout.doubt())
            .and_then(|mut file| file.write_all(reason.as_bytes()));
    }
    let code = announce(ending);
    if let Ending::InDoubt(reason) = ending
        && let Err(error) = cutline_agent::signals::leave_receipt(layout, reason)
    {
        say(format!(
            "warning: the next command will stop likewise, since this one cannot leave a note: {error}"
        ));
    }
    code
}

/// Likewise, for a command that has no directory.
pub(crate) fn announce(ending: &Ending) -> i32 {
    // Every node of a Slurm step ends alike, and writes to one log.
    let is_echo = *ending == Ending::Suspended && std::env::var("SLURM_NODEID").is_ok_and(|it| it != "0");
    if !matches!(ending, Ending::Finished(_)) && !is_echo {
        say(ending);
    }
    ending.exit_code()
}

/// `kept` is the commit that a failed job can be resumed from.
pub(crate) fn has_finished(code: i32, kept: Option<Epoch>) -> i32 {
    let advice = match kept {
        None => "from now on, the same command without --once runs it again".into(),
        Some(snapshot) => format!(
            "its snapshot {snapshot} has been kept: --fresh discards that and starts from the beginning, with \
             the inputs as they are now, and --retry resumes from it"
        ),
    };
    say(format!("nothing was run, because this job has already finished, with exit code {code}; {advice}"));
    code
}

/// For a command that was asked to suspend, and has lost its nodes before any of them had.
pub(crate) fn unconfirmed_suspension() -> Ending {
    Ending::TooFewMachines(
        "the nodes were lost before the run had been suspended; the same command resumes from the newest commit, if \
         there is one"
            .into(),
    )
}

pub(crate) fn interrupted() -> i32 {
    say("interrupted; the same command resumes from the newest commit");
    INTERRUPTED
}

/// Zero would say that what the command printed is complete. Any other code is worth more than the text.
pub(crate) fn unless_answer_is_lost(exit_code: i32) -> i32 {
    let Some(error) = crate::answer::failure() else { return exit_code };
    say(format!("cannot write to standard output: {error}"));
    if exit_code == 0 { ErrorClass::Transient.ending(String::new()).exit_code() } else { exit_code }
}

pub(crate) fn failed(error: anyhow::Error) -> i32 {
    say(format!("{error:#}"));
    class_of(&error).ending(String::new()).exit_code()
}

pub(crate) fn ending_of(error: &anyhow::Error) -> Ending {
    class_of(error).ending(format!("{error:#}"))
}

/// Most of what stops a command before its job runs is something that it was asked and cannot do.
fn class_of(error: &anyhow::Error) -> ErrorClass {
    let of_archive =
        error.downcast_ref().map(ArchiveError::class).filter(|class| *class == ErrorClass::Corrupt);
    let of_record = causes(error.as_ref()).find_map(|cause| cause.downcast_ref()).map(Unreadable::class);
    let of_disk = is_machine_trouble(error.as_ref()).then_some(ErrorClass::Transient);
    let of_refusal = error.downcast_ref::<Refusal>().map(|it| it.class);
    of_archive.or(of_refusal).or(of_record).or(of_disk).unwrap_or(ErrorClass::Unsupported)
}

/// The exit code matters more than whether anybody still listens.
fn say(words: impl Display) {
    let _ = writeln!(std::io::stderr(), "cutline: {words}");
}
