//! The file that `--events` names. Trouble with it never ends the run, and loses no event if it passes.

use cutline_agent::say;
use cutline_private::with_retries;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// So much may wait in memory for a disk that is full or failing. Later events are dropped.
const UNWRITTEN_BYTES_MAX: usize = 16 << 20;

pub(super) struct EventsFile {
    path: PathBuf,
    file: File,
    unwritten: Vec<u8>,
    is_failing: bool,
}

impl EventsFile {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = with_retries(|| open(path))?;
        Ok(Self { path: std::path::absolute(path)?, file, unwritten: Vec::new(), is_failing: false })
    }

    /// What cannot be written now is written with the next event.
    pub(super) fn append(&mut self, line: &str) {
        if self.unwritten.len() < UNWRITTEN_BYTES_MAX {
            self.unwritten.extend(line.bytes().chain([b'\n']));
        }
        let outcome = self.write_out().or_else(|_| self.reopen().and_then(|()| self.write_out()));
        if let Some(error) = outcome.as_ref().err().filter(|_| !self.is_failing) {
            let path = self.path.display();
            say!("cutline: warning: cannot write to {path}, so events wait in memory: {error}");
        }
        self.is_failing = outcome.is_err();
    }

    fn write_out(&mut self) -> io::Result<()> {
        while !self.unwritten.is_empty() {
            match self.file.write(&self.unwritten)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => drop(self.unwritten.drain(..written)),
            }
        }
        Ok(())
    }

    /// A stale descriptor stays stale. A named pipe is left alone, since opening it would wait for a reader.
    fn reopen(&mut self) -> io::Result<()> {
        if self.path.is_file() {
            self.file = open(&self.path)?;
        }
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<File> {
    cutline_private::open_output(path, cutline_private::OFlags::APPEND)
}
