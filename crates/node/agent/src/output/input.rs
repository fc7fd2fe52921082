//! Standard input for rank 0.
//!
//! The command copies its own input to a file, and the rank's agent feeds the rank from there. So a
//! restored rank can be given again what its lost life had read.

use cutline_private::{OFlags, with_retries};
use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// An endless source must not fill the disk. A rank that gets this far ends the run, rather than sees a false end.
/// It is one more than 1 GiB, so that the end of just so much is seen.
const PIPED_BYTES_MAX: u64 = (1 << 30) + 1;
const UNSYNCED_BYTES_MAX: usize = 16 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(50);

fn end_marker(spool: &Path) -> PathBuf {
    spool.with_extension("end")
}

pub(crate) fn has_ended(spool: &Path) -> bool {
    cutline_private::exists(&end_marker(spool)).unwrap_or(false)
}

/// Whether what follows `offset` was in a pipe, and has not been kept.
pub(crate) fn is_cut_off(spool: &Path, offset: u64) -> bool {
    offset == PIPED_BYTES_MAX && spool.metadata().is_ok_and(|it| it.len() == offset) && !has_ended(spool)
}

/// Set by a command that becomes itself anew, and so has a part of its pipe in the spool already.
pub const INPUT_GOES_ON: &str = "CUTLINE_INPUT_GOES_ON";

/// Whether an earlier command has read all of its input, and this one has been given none.
pub fn keeps_old_input(spool: &Path) -> bool {
    let input = io::stdin();
    let is_empty = || match rustix::fs::fstat(&input).map(|it| it.st_mode & libc::S_IFMT) {
        Ok(libc::S_IFCHR) => true,
        _ => {
            let mut polled = libc::pollfd { fd: 0, events: libc::POLLIN, revents: 0 };
            // SAFETY: this reads and writes one `pollfd`.
            let is_ready = unsafe { libc::poll(&mut polled, 1, 0) } == 1;
            is_ready && rustix::io::ioctl_fionread(&input) == Ok(0)
        }
    };
    has_ended(spool) && is_empty()
}

/// Starts copying this process's standard input. A file or a pipe begins at its beginning again, so it takes the place
/// of an earlier command's. A restore compares it with what the rank has read.
pub fn spool_input(spool: &Path) -> io::Result<()> {
    if keeps_old_input(spool) {
        return Ok(());
    }
    let end_marker = end_marker(spool);
    remove_end_marker(&end_marker)?;
    let is_file =
        rustix::fs::fstat(io::stdin()).is_ok_and(|stat| stat.st_mode & libc::S_IFMT == libc::S_IFREG);
    let file = cutline_private::file(spool, OFlags::WRONLY | OFlags::CREATE)?;
    if is_file || !(io::stdin().is_terminal() || std::env::var_os(INPUT_GOES_ON).is_some()) {
        with_retries(|| file.set_len(0))?;
    }
    let mut copy = Spool {
        path: spool.into(),
        synced_bytes: with_retries(|| file.metadata())?.len(),
        file,
        unsynced: Vec::new(),
    };
    // Reading the terminal from the background would stop the whole command.
    if io::stdin().is_terminal() {
        // SAFETY: ignoring a signal runs no code. The read then fails, and is tried again later.
        unsafe { libc::signal(libc::SIGTTIN, libc::SIG_IGN) };
    }
    let limit = if is_file { u64::MAX } else { PIPED_BYTES_MAX };
    cutline_files::start_thread(move || {
        let (mut input, mut bytes) = (io::stdin().take(limit), vec![0; 64 << 10]);
        loop {
            match until_done("read standard input", || read_input(&mut input, &mut bytes)) {
                0 => break,
                len => copy.append(&bytes[..len]),
            }
        }
        copy.sync();
        if input.limit() > 0 {
            until_done("keep standard input", || cutline_private::append_to_file(&end_marker));
        }
    });
    Ok(())
}

fn remove_end_marker(path: &Path) -> io::Result<()> {
    match with_retries(|| std::fs::remove_file(&*cutline_private::Anchor::unchecked(path)?)) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn read_input(input: &mut impl Read, bytes: &mut [u8]) -> io::Result<usize> {
    loop {
        match input.read(bytes) {
            // The command is in the background, or whoever shares the descriptor has made it non-blocking.
            Err(error) if io::stdin().is_terminal() || error.kind() == io::ErrorKind::WouldBlock => {
                std::thread::sleep(LOOK_EVERY * 10)
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

/// Input cannot be had again, so nothing is given up. Rank 0 waits meanwhile, if it wants that input.
fn until_done<T>(what: &str, mut work: impl FnMut() -> io::Result<T>) -> T {
    let mut has_warned = false;
    loop {
        match with_retries(&mut work) {
            Ok(done) => return done,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => {
                crate::say!(
                    "cutline: warning: cannot {what}, so rank 0 will wait for the rest of it: {error}"
                )
            }
        }
        std::thread::sleep(LOOK_EVERY * 10);
    }
}

/// Keeps in memory what it has not synced, so that it can be written again after an error.
struct Spool {
    path: PathBuf,
    file: File,
    synced_bytes: u64,
    unsynced: Vec<u8>,
}

impl Spool {
    fn append(&mut self, bytes: &[u8]) {
        let offset = self.synced_bytes + self.unsynced.len() as u64;
        self.unsynced.extend(bytes);
        if self.file.write_all_at(bytes, offset).is_err() {
            self.rewrite();
        } else if self.unsynced.len() >= UNSYNCED_BYTES_MAX {
            self.sync();
        }
    }

    fn sync(&mut self) {
        if self.file.sync_data().is_err() {
            self.rewrite();
        }
        self.synced_bytes += std::mem::take(&mut self.unsynced).len() as u64;
    }

    fn rewrite(&mut self) {
        until_done("keep standard input", || {
            self.file = cutline_private::file(&self.path, OFlags::WRONLY)?;
            self.file.write_all_at(&self.unsynced, self.synced_bytes)?;
            self.file.sync_data()
        });
    }
}

/// Whether this node's spool is filled by a [`SpoolWriter`], and so has the same input as the other nodes' have.
pub(crate) static IS_RELAYED: AtomicBool = AtomicBool::new(false);

/// Fills a spool from its start, with input that another machine has kept.
pub struct SpoolWriter {
    file: File,
    end_marker: PathBuf,
}

impl SpoolWriter {
    pub fn create(spool: &Path) -> io::Result<Self> {
        IS_RELAYED.store(true, SeqCst);
        let end_marker = end_marker(spool);
        remove_end_marker(&end_marker)?;
        let file = cutline_private::create_file(spool)?;
        Ok(Self { file, end_marker })
    }

    /// No bytes mean the end, as from [`read`].
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        match bytes {
            [] => cutline_private::append_to_file(&self.end_marker).map(drop),
            _ => self.file.write_all(bytes),
        }
    }
}

/// Waits for the input that follows `offset`. Empty at its end.
pub async fn read(spool: &Path, offset: u64) -> Vec<u8> {
    let mut bytes = vec![0; 64 << 10];
    loop {
        let has_ended = end_marker(spool).exists();
        match cutline_private::file(spool, OFlags::RDONLY).and_then(|file| file.read_at(&mut bytes, offset)) {
            Ok(len) if len > 0 || has_ended => {
                bytes.truncate(len);
                return bytes;
            }
            _ => tokio::time::sleep(crate::clock::until_look(LOOK_EVERY)).await,
        }
    }
}
