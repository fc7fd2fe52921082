//! Writing to standard error, which may lie on a full disk. The standard macros panic then, and a lint forbids them.

use std::io::{self, Write};

/// Like `eprintln!`, but a line that cannot be written is dropped.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => { $crate::say_line(format!($($words)*)) };
}

/// In one write, so that the lines of several processes do not mix.
pub fn say_line(line: String) {
    let _ = io::stderr().write_all((line + "\n").as_bytes());
}
