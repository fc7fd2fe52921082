//! The release 4b149fb3, whose jobs store no runtime. Later installs bring it along, as `scripts/released` builds it.

use super::Label;
use super::label::Summary;
use cutline_protocol::Record;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;

/// Stands for the digest of its runtime.
pub const NAME: &str = "4b149fb3";
const RECORD_HEADERS: [&[u8]; 2] = [b"cutlrcrd\x03\0\0\0", b"cutlrcrz\x03\0\0\0"];

pub fn command() -> io::Result<PathBuf> {
    let own = std::env::current_exe()?;
    // 882756b8 puts a job's runtime straight below a directory in which anybody can write.
    if own.with_file_name(super::manifest::NAME).exists() {
        return Err(io::Error::other("a job's own copy of cutline has no other version"));
    }
    let directory = own.with_file_name("../lib/cutline");
    let (shipped, replaced) = (directory.join(NAME).join(super::COMMAND), directory.join(super::COMMAND));
    if cutline_private::exists(&shipped)? {
        return shipped.canonicalize();
    }
    // `install.sh` keeps that one if it has nothing better. It checks no library, so only the user may choose it.
    let original =
        replaced.canonicalize().map_or("the cutline that started it".into(), |it| it.display().to_string());
    Err(io::Error::other(format!(
        "this install lacks that version; use {original}, or run `make install` in a clone with the full history"
    )))
}

/// `None` unless that release has written the record. If it cannot be asked, the job counts as unfinished.
pub(super) fn label(stored: &[u8]) -> Option<Label> {
    static LAST: Mutex<Option<(Vec<u8>, Label)>> = Mutex::new(None);
    RECORD_HEADERS.iter().find(|header| stored.starts_with(header))?;
    let mut last = LAST.lock().expect("a panic ends the process");
    if last.as_ref().is_none_or(|(bytes, _)| bytes != stored) {
        *last = ask(stored).ok().map(|label| (stored.into(), label));
    }
    let unknown =
        || Label { runtime: NAME.into(), version: NAME.into(), job: Summary::of(&Record::default()) };
    Some(last.as_ref().map_or_else(unknown, |(_, label)| label.clone()))
}

fn ask(stored: &[u8]) -> io::Result<Label> {
    let mut command = Command::new(command()?);
    let mut child =
        command.arg("label").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let written = child.stdin.take().expect("it is piped").write_all(stored);
    let answer = child.wait_with_output()?.stdout;
    written.and_then(|()| Ok(serde_json::from_slice(&answer)?))
}
