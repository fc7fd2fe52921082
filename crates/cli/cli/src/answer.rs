//! What a command prints on standard output, which may lie on a full disk.

use std::io::{self, Write};
use std::sync::OnceLock;

static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Like `println!`, but an error is kept for [`failure`], so that the command still does the rest of its work.
macro_rules! answer {
    ($($words:tt)*) => { $crate::answer::write(format!($($words)*) + "\n") };
}
pub(crate) use answer;

pub(crate) fn write(text: impl ToString) {
    write_bytes(text.to_string().as_bytes());
}

pub(crate) fn write_bytes(bytes: &[u8]) {
    let mut out = io::stdout().lock();
    match out.write_all(bytes).and_then(|()| out.flush()) {
        // A reader such as `head` has had all that it wanted.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => _ = FAILURE.set(error),
        _ => {}
    }
}

pub(crate) fn failure() -> Option<&'static io::Error> {
    FAILURE.get()
}
