//! Standard input for rank 0.
//!
//! The command copies its own input to a file, and the rank's agent feeds the rank from there. So a
//! restored rank can be given again what its lost life had read.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// An endless source must not fill the disk. Past this, the rank waits rather than sees a false end.
const PIPED_BYTES_MAX: u64 = 1 << 30;
const LOOK_EVERY: Duration = Duration::from_millis(50);

fn end_marker(spool: &Path) -> PathBuf {
    spool.with_extension("end")
}

/// Starts copying this process's standard input, unless an earlier run has already read all of it.
pub fn spool_input(spool: &Path) -> io::Result<()> {
    let end_marker = end_marker(spool);
    if end_marker.exists() {
        return Ok(());
    }
    let is_file =
        rustix::fs::fstat(io::stdin()).is_ok_and(|stat| stat.st_mode & libc::S_IFMT == libc::S_IFREG);
    let mut file = File::options()
        .create(true)
        .write(true)
        .truncate(is_file)
        .append(!is_file)
        .mode(0o600)
        .open(spool)?;
    // Reading the terminal from the background would stop the whole command.
    if io::stdin().is_terminal() {
        // SAFETY: ignoring a signal runs no code. The read then fails, and is tried again later.
        unsafe { libc::signal(libc::SIGTTIN, libc::SIG_IGN) };
    }
    let limit = if is_file { u64::MAX } else { PIPED_BYTES_MAX };
    std::thread::spawn(move || {
        let mut input = io::stdin().take(limit);
        while io::copy(&mut input, &mut file).is_err() {
            if !io::stdin().is_terminal() {
                return eprintln!(
                    "cutline: cannot keep standard input, so rank 0 will wait for the rest of it"
                );
            }
            std::thread::sleep(LOOK_EVERY * 10);
        }
        if input.limit() > 0 {
            let _ = file
                .sync_all()
                .and_then(|()| File::options().append(true).create(true).mode(0o600).open(end_marker));
        }
    });
    Ok(())
}

/// Fills a spool from its start, with input that another machine has kept.
pub struct SpoolWriter {
    file: File,
    end_marker: PathBuf,
}

impl SpoolWriter {
    pub fn create(spool: &Path) -> io::Result<Self> {
        let end_marker = end_marker(spool);
        let _ = std::fs::remove_file(&end_marker);
        let file = File::options().create(true).write(true).truncate(true).mode(0o600).open(spool)?;
        Ok(Self { file, end_marker })
    }

    /// No bytes mean the end, as from [`read`].
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        match bytes {
            [] => File::options().append(true).create(true).mode(0o600).open(&self.end_marker).map(drop),
            _ => self.file.write_all(bytes),
        }
    }
}

/// Waits for the input that follows `offset`. Empty at its end.
pub async fn read(spool: &Path, offset: u64) -> Vec<u8> {
    let mut bytes = vec![0; 64 << 10];
    loop {
        let has_ended = end_marker(spool).exists();
        match File::open(spool).and_then(|file| file.read_at(&mut bytes, offset)) {
            Ok(len) if len > 0 || has_ended => {
                bytes.truncate(len);
                return bytes;
            }
            _ => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}
