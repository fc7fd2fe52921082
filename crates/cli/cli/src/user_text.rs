//! Text files that a user writes: hosts, and lists of programs.

use std::path::Path;

/// The text without a byte order mark, and with `\n` for every kind of line end.
pub(crate) fn read(file: impl AsRef<Path>) -> std::io::Result<String> {
    let text = std::fs::read_to_string(file)?;
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n"))
}
