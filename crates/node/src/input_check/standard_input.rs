//! What rank 0 had read of its standard input at a cut.
//!
//! Every command spools its own input from the beginning, and a restored rank reads on from its old offset. That is
//! right only if the bytes before that offset are the ones that it has in its memory.

use crate::output::input::has_ended;
use cutline_private::OFlags;
use serde::{Deserialize, Serialize};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::Xxh3;

/// How long a restore waits for a producer that says nothing.
const SILENCE_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StandardInput {
    read_bytes: u64,
    hash: u64,
    /// There was no more to come.
    was_all: bool,
    /// Of this command's spool, as far as it has been read.
    #[serde(skip)]
    hashing: (u64, Box<Xxh3>),
}

impl StandardInput {
    pub(super) fn is_read_on(&self) -> bool {
        !self.was_all
    }

    pub(super) fn advance(&mut self, spool: &Path, read_bytes: u64) -> io::Result<()> {
        if read_bytes > 0 && !self.was_all {
            let ended = has_ended(spool);
            let spooled_bytes = self.hash_up_to(spool, read_bytes)?;
            // After `--resume` the spool may be the shorter one.
            (self.read_bytes, self.hash) = (self.hashing.0, self.hashing.1.digest());
            self.was_all = ended && spooled_bytes <= read_bytes;
        }
        Ok(())
    }

    /// Says what is wrong with `spool`. Input that has been read to its end need not be given again, and only if the
    /// restore `waits` is it worth waiting for.
    pub(super) fn compare(
        &mut self,
        spool: &Path,
        waits: bool,
        accepts: bool,
    ) -> io::Result<Option<&'static str>> {
        let (mut last_bytes, mut last_growth) = (0, Instant::now());
        while self.read_bytes > 0 {
            let ended = has_ended(spool);
            let bytes = self.hash_up_to(spool, self.read_bytes)?;
            if bytes > std::mem::replace(&mut last_bytes, bytes) {
                last_growth = Instant::now();
            }
            let is_same = bytes >= self.read_bytes && self.hashing.1.digest() == self.hash;
            let is_late = last_growth.elapsed() > SILENCE_MAX || accepts || (self.was_all && !waits);
            match () {
                () if self.was_all && bytes == 0 && (ended || !waits) => break,
                () if is_same && (!self.was_all || (bytes == self.read_bytes && (ended || is_late))) => break,
                () if bytes > self.read_bytes
                    || (bytes == self.read_bytes && !is_same)
                    || (ended && bytes > 0) =>
                {
                    return Ok(Some("has been changed"));
                }
                () if ended || is_late => return Ok(Some("has not been given again")),
                () => std::thread::sleep(Duration::from_millis(20)),
            }
        }
        Ok(None)
    }

    /// Returns the size of the spool.
    fn hash_up_to(&mut self, spool: &Path, end: u64) -> io::Result<u64> {
        let (file, mut piece) = (cutline_private::file(spool, OFlags::RDONLY)?, vec![0; 64 << 10]);
        let (bytes, (offset, state)) = (file.metadata()?.len(), &mut self.hashing);
        while *offset < end.min(bytes) {
            let piece = &mut piece[..(end.min(bytes) - *offset).min(64 << 10) as usize];
            file.read_exact_at(piece, *offset)?;
            state.update(piece);
            *offset += piece.len() as u64;
        }
        Ok(bytes)
    }
}
