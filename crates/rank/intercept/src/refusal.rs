//! Ends the job at a call that cutline could not carry through a restore.

use crate::hooks::hooks;
use cutline_guest::CriticalSection;
use std::fmt::Display;

/// The user reads "rank 3: calls CALL, which REASON; CURE".
#[cold]
pub(crate) fn refuse(call: impl Display, reason: &str, cure: &str) -> ! {
    refuse_because(format_args!("calls {call}, which {reason}; {cure}"))
}

/// The text goes on from the rank's name.
#[cold]
pub(crate) fn refuse_because(text: impl Display) -> ! {
    let _shield = CriticalSection::raise();
    let child = if (hooks().is_rank)() {
        String::new()
    } else {
        let name = rustix::thread::name().unwrap_or_default();
        format!("has a child, {}, that ", name.to_string_lossy())
    };
    (hooks().refuse)(&format!("{child}{text}"))
}
