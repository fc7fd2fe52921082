//! What rank 0 had read of its standard input at a cut.
//!
//! Every command spools its own input from the beginning, and a restored rank reads on from its old offset. That is
//! right only if the bytes before that offset are the ones that it has in its memory. What follows that offset has
//! to be what the rank would have read on its last machine, but that matters only if it does read on.

use crate::output::input::has_ended;
use cutline_private::OFlags;
use cutline_protocol::{Mishap, UnreadInput};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::io::{self, IsTerminal};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::Xxh3;

/// How long a restore waits for a producer that says nothing.
const SILENCE_MAX: Duration = Duration::from_secs(20);
/// How far beyond the rank's offset the input is hashed at each snapshot.
const UNREAD_BYTES_MAX: u64 = 16 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StandardInput {
    read_bytes: u64,
    hash: u64,
    /// There was no more to come.
    was_all: bool,
    pub unread: UnreadInput,
    /// Of this command's spool, as far as it has been read.
    #[serde(skip)]
    hashing: (u64, Box<Xxh3>),
}

impl StandardInput {
    pub(super) fn is_read_on(&self) -> bool {
        !self.was_all
    }

    /// Unless the spool `is_checked`, the rank has been given nothing of it, and what was expected still is.
    pub(super) fn advance(&mut self, spool: &Path, read_bytes: u64, is_checked: bool) -> io::Result<()> {
        if !is_checked || self.was_all {
            return Ok(());
        }
        self.unread = unread(spool, read_bytes, u64::MAX)?;
        if read_bytes > 0 {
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

/// Describes up to `bytes_max` of what `spool` has after `offset`.
pub(super) fn unread(spool: &Path, offset: u64, bytes_max: u64) -> io::Result<UnreadInput> {
    let ended = has_ended(spool);
    let file = match cutline_private::file(spool, OFlags::RDONLY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(UnreadInput::default()),
        opened => opened?,
    };
    let left_bytes = file.metadata()?.len().saturating_sub(offset);
    let mut bytes = vec![0; left_bytes.min(bytes_max).min(UNREAD_BYTES_MAX) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    let (hash, bytes) = (xxhash_rust::xxh3::xxh3_64(&bytes), bytes.len() as u64);
    Ok(UnreadInput { bytes, hash, is_last: ended && bytes == left_bytes, may_go_on: !ended && is_stream() })
}

/// Whether this node's own input is one that can come late. A cluster's command is its node, and on one machine the nodes
/// have one spool and are all alike.
fn is_stream() -> bool {
    let kind = rustix::fs::fstat(io::stdin()).map(|it| FileType::from_raw_mode(it.st_mode));
    matches!(kind, Ok(FileType::Fifo | FileType::Socket)) || io::stdin().is_terminal()
}

/// Keeps this command's input from rank 0 until it is known to go on as the last one's did.
///
/// Most programs never read theirs, and then it may differ. So a rank that must not have it gets one byte, whose
/// leaving the pipe shows that it does read. A pipe that was closed or left empty would not show that.
#[derive(Default)]
pub(crate) struct InputGate {
    expected: OnceLock<UnreadInput>,
    is_open: AtomicBool,
    /// The pipe, once that byte is in it.
    pipe: std::sync::Mutex<Option<OwnedFd>>,
}

impl InputGate {
    pub(super) fn expect(&self, unread: UnreadInput) {
        self.expected.get_or_init(|| unread);
    }

    fn expected(&self) -> Option<UnreadInput> {
        // What has come since is not known. But a file or `/dev/null` that ends just there is not the same source.
        let compared = |it: UnreadInput| UnreadInput { may_go_on: it.may_go_on && !is_stream(), ..it };
        self.expected.get().copied().map(compared).filter(|it| it.bytes > 0 || it.is_last || it.may_go_on)
    }

    pub(super) fn is_open(&self) -> bool {
        self.expected().is_none() || self.is_open.load(SeqCst)
    }

    /// Waits until `spool` has enough after `offset` to tell.
    pub(crate) async fn is_as_expected(&self, spool: &Path, offset: u64) -> bool {
        let Some(then) = self.expected() else { return true };
        let end = offset.saturating_add(then.bytes);
        loop {
            let (ended, bytes) = (has_ended(spool), spool.metadata().map_or(0, |it| it.len()));
            if ended || bytes > end || (bytes == end && !then.is_last && !then.may_go_on) {
                // One that cannot be read just now is tried again, as it is for the rank.
                if let Ok(now) = unread(spool, offset, then.bytes) {
                    let is_same = (now.bytes, now.hash) == (then.bytes, then.hash);
                    let ends_alike = if now.is_last { !then.may_go_on } else { !then.is_last };
                    self.is_open.store(is_same && ends_alike, SeqCst);
                    return self.is_open();
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Has the byte put into `pipe` by `write`, and returns when the rank has taken it.
    pub(crate) async fn await_read(
        &self,
        pipe: BorrowedFd<'_>,
        write: impl FnOnce() -> io::Result<usize>,
    ) -> Mishap {
        {
            let mut watched = self.pipe.lock().unwrap();
            match pipe.try_clone_to_owned().and_then(|pipe| write().map(|_| pipe)) {
                Ok(pipe) => *watched = Some(pipe),
                Err(error) => return Mishap::NodeFailed(format!("cannot watch standard input: {error}")),
            }
        }
        loop {
            if let Some(mishap) = self.check() {
                return mishap;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// What to report if the rank has read input that it must not have.
    pub(super) fn check(&self) -> Option<Mishap> {
        let pipe = self.pipe.lock().unwrap();
        (rustix::io::ioctl_fionread(pipe.as_ref()?) == Ok(0)).then(|| {
            Mishap::StaleInput(
                "rank 0 reads its standard input, which is not the one that the job was given before; give the command \
                 on every machine the same input from its beginning, or add --resume to go on with this one"
                    .into(),
            )
        })
    }
}
