//! Text files that a user writes: hosts, and lists of programs.

use std::io::{self, Read};
use std::path::Path;

const BYTES_MAX: u64 = 64 << 20;

/// The text without a byte order mark, and with `\n` for every kind of line end. A comment may be in any encoding, so
/// call [`check_encoding`] on the words that count.
pub(crate) fn read(file: impl AsRef<Path>) -> io::Result<String> {
    let mut bytes = Vec::new();
    if std::fs::File::open(file)?.take(BYTES_MAX).read_to_end(&mut bytes)? as u64 == BYTES_MAX {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    Ok(String::from_utf8_lossy(&bytes)
        .trim_start_matches('\u{feff}')
        .replace("\r\n", "\n")
        .replace('\r', "\n"))
}

pub(crate) fn check_encoding(word: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        !word.contains([char::REPLACEMENT_CHARACTER, '\0']),
        "`{}` is not text in UTF-8; save the file in that encoding",
        word.replace('\0', "")
    );
    Ok(())
}
