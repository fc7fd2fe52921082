//! What rank 0 had read of its standard input at a cut.
//!
//! Every command spools its own input from the beginning, and a restored rank reads on from its old offset. That is
//! right only if the bytes before that offset are the ones that it has in its memory. What follows that offset has
//! to be what the rank would have read on its last machine, but that matters only if it does read on.
//! Another command's input is the same only as far as the last one's had been hashed.

use crate::output::input::{IS_RELAYED, has_ended};
use cutline_private::OFlags;
use cutline_protocol::{GivenInput, RunFailure};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::Xxh3;

/// How long a restore waits for a producer that says nothing.
const SILENCE_MAX: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const ALL: u64 = u64::MAX;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StandardInput {
    read_bytes: u64,
    hash: u64,
    /// There was no more to come.
    was_all: bool,
    pub given: GivenInput,
    /// Of this command's spool, as far as it has been read and as far as it has been filled.
    #[serde(skip)]
    read: SpoolHash,
    #[serde(skip)]
    filled: SpoolHash,
}

impl StandardInput {
    pub(super) fn is_read_on(&self) -> bool {
        !self.was_all
    }

    /// For a cut at which the rank had taken `read_bytes` from its pipe. Unless `gate` has let all of the spool through,
    /// what was expected of it still is.
    pub(super) fn advance(&mut self, spool: &Path, read_bytes: u64, gate: &InputGate) -> io::Result<()> {
        let proved_bytes = gate.known_proved_bytes();
        if self.was_all || read_bytes > proved_bytes {
            return Ok(());
        }
        if proved_bytes == ALL {
            let is_last = has_ended(spool);
            match self.filled.extend(spool, ALL) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                hashed => _ = hashed?,
            }
            let (bytes, hash) = self.filled.so_far();
            self.given = GivenInput { bytes, hash, is_last, open_source: (!is_last).then_some(gate.source) };
        }
        if read_bytes > 0 {
            self.read.extend(spool, read_bytes)?;
            // After `--resume` the spool may be the shorter one.
            (self.read_bytes, self.hash) = self.read.so_far();
            self.was_all = self.given.is_last && self.given.bytes <= read_bytes;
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
            let bytes = self.read.extend(spool, self.read_bytes)?;
            if bytes > std::mem::replace(&mut last_bytes, bytes) {
                last_growth = Instant::now();
            }
            let is_same = self.read.so_far() == (self.read_bytes, self.hash);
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
}

/// The hash of a spool's first bytes. Each byte is read once, however many snapshots there are.
#[derive(Clone, Default)]
struct SpoolHash {
    offset: u64,
    state: Box<Xxh3>,
}

impl SpoolHash {
    /// Goes on to `end`, or as far as the spool does. Returns the size of the spool.
    fn extend(&mut self, spool: &Path, end: u64) -> io::Result<u64> {
        let (file, mut piece) = (cutline_private::file(spool, OFlags::RDONLY)?, vec![0; 64 << 10]);
        let bytes = file.metadata()?.len();
        while self.offset < end.min(bytes) {
            let piece = &mut piece[..(end.min(bytes) - self.offset).min(64 << 10) as usize];
            file.read_exact_at(piece, self.offset)?;
            self.state.update(piece);
            self.offset += piece.len() as u64;
        }
        Ok(bytes)
    }

    /// How many bytes have been hashed, and their hash.
    fn so_far(&self) -> (u64, u64) {
        (self.offset, self.state.digest())
    }
}

/// Keeps this command's input from rank 0 until it is known to go on as the last one's did.
///
/// Most programs never read theirs, and then it may differ. So a rank that must not have it gets one byte, whose
/// leaving the pipe shows that it does read. A pipe that was closed or left empty would not show that.
pub(crate) struct InputGate {
    /// Nodes have the same identity here if one command gives them all their input.
    source: u64,
    expected: OnceLock<GivenInput>,
    proved_bytes: AtomicU64,
    /// The pipe, once that byte is in it.
    pipe: std::sync::Mutex<Option<OwnedFd>>,
}

impl InputGate {
    /// If the job `is_local`, its nodes have one spool. A cluster's command is its node.
    pub(super) fn new(is_local: bool) -> Self {
        static THIS_COMMAND: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));
        let source = if is_local || IS_RELAYED.load(SeqCst) { 0 } else { *THIS_COMMAND };
        let (expected, proved_bytes, pipe) = Default::default();
        Self { source, expected, proved_bytes, pipe }
    }

    pub(super) fn expect(&self, given: GivenInput) {
        let open_source = given.open_source.filter(|it| *it != self.source);
        self.expected.get_or_init(|| GivenInput { open_source, ..given });
    }

    fn expected(&self) -> Option<GivenInput> {
        self.expected.get().copied().filter(|it| it.bytes > 0 || it.is_last || it.open_source.is_some())
    }

    fn known_proved_bytes(&self) -> u64 {
        self.expected().map_or(ALL, |_| self.proved_bytes.load(SeqCst))
    }

    /// How many of the first bytes of `spool` the rank may have, or [`ALL`] if it may see their end too. Waits until the
    /// spool has enough to tell.
    pub(crate) async fn proved_bytes(&self, spool: &Path) -> u64 {
        let Some(then) = self.expected() else { return ALL };
        loop {
            let (ended, bytes) = (has_ended(spool), spool.metadata().map_or(0, |it| it.len()));
            if ended || bytes > then.bytes || (bytes == then.bytes && !then.is_last) {
                let (spool, mut hash) = (spool.to_owned(), SpoolHash::default());
                let work = move || hash.extend(&spool, then.bytes).map(|_| hash.so_far());
                // One that cannot be read just now is tried again, as it is for the rank.
                if let Ok(Ok(found)) = tokio::task::spawn_blocking(work).await {
                    let proved_bytes = match found == (then.bytes, then.hash) {
                        false => 0,
                        true if then.open_source.is_some() || (then.is_last && bytes > then.bytes) => {
                            then.bytes
                        }
                        true => ALL,
                    };
                    self.proved_bytes.store(proved_bytes, SeqCst);
                    return proved_bytes;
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
    ) -> RunFailure {
        // A buffered reader would take it together with the bytes before it, and perhaps never use it.
        while rustix::io::ioctl_fionread(pipe).is_ok_and(|bytes| bytes > 0) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        {
            let mut watched = self.pipe.lock().unwrap();
            match pipe.try_clone_to_owned().and_then(|pipe| write().map(|_| pipe)) {
                Ok(pipe) => *watched = Some(pipe),
                Err(error) => return RunFailure::NodeFailed(format!("cannot watch standard input: {error}")),
            }
        }
        loop {
            if let Some(run_failure) = self.check() {
                return run_failure;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// What to report if the rank has read input that it must not have.
    pub(super) fn check(&self) -> Option<RunFailure> {
        let pipe = self.pipe.lock().unwrap();
        (rustix::io::ioctl_fionread(pipe.as_ref()?) == Ok(0)).then(|| {
            let was_open = self.expected().is_some_and(|it| it.open_source.is_some() && it.bytes == self.known_proved_bytes());
            RunFailure::StaleInput(match was_open {
                true => "rank 0 reads on in its standard input, which had not ended on the machine that it has come from, so \
                         nothing shows what would have followed there; run the command again, with the right input from its \
                         beginning on every machine",
                false => "rank 0 reads its standard input, which is not the one that the job was given before; give the command \
                          on every machine the same input from its beginning, or add --resume to go on with this one",
            }.into())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far a rank may read in `now`, if it was saved with `then`. Each is a spool's bytes, and whether it has ended.
    fn proved_bytes(then: (&[u8], bool), now: (&[u8], bool), is_same_command: bool) -> u64 {
        let place = cutline_fuzz::scratch_folder();
        let spool = |name: &str, (bytes, has_ended): (&[u8], bool)| {
            let path = place.path().join(name);
            has_ended.then(|| std::fs::write(path.with_extension("end"), "").unwrap());
            std::fs::write(&path, bytes).map(|()| path).unwrap()
        };
        let (mut saved, gate) = (StandardInput::default(), InputGate::new(!is_same_command));
        saved.advance(&spool("then", then), 0, &InputGate::new(false)).unwrap();
        gate.expect(saved.given);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(gate.proved_bytes(&spool("now", now)))
    }

    /// B31.
    #[test]
    fn another_commands_input_is_proved_only_as_far_as_it_had_been_hashed() {
        assert_eq!(proved_bytes((b"", false), (b"30\n", true), false), 0);
        assert_eq!(proved_bytes((b"60\n", false), (b"60\n", true), false), 3);
        assert_eq!(proved_bytes((b"60\n", false), (b"60\n30\n", false), false), 3);
        assert_eq!(proved_bytes((b"60\n", false), (b"60\n30\n", false), true), ALL);
        assert_eq!(proved_bytes((b"60\n", true), (b"60\n30\n", true), false), 3);
        assert_eq!(proved_bytes((b"60\n", true), (b"6", true), false), 0);
        assert_eq!(proved_bytes((b"60\n", true), (b"60\n", true), false), ALL);
        assert_eq!(proved_bytes((b"", true), (b"", true), false), ALL);
    }

    /// B31.
    #[test]
    fn a_difference_far_ahead_of_the_rank_is_found() {
        let [then, now] = [1, 2].map(|last| [vec![0; 17 << 20], vec![last]].concat());
        assert_eq!(proved_bytes((&then, true), (&now, true), false), 0);
    }
}
