//! Does for the command what it must not wait for without end: its work on the archive while it prints and ends.
//!
//! A request that has not come back within the patience counts as failed, and so does every other until it has. On some
//! file systems a thread that is stuck keeps its whole process from ending, so the aide can be a process of its own.

use crate::{Archive, UNWATCHED_THREAD, say};
use cutline_protocol::JobId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

static ARCHIVE_IO: Mutex<Option<ArchiveIo>> = Mutex::new(None);

#[derive(Serialize, Deserialize)]
pub(crate) enum IoRequest {
    Transcript(crate::output::transcript_files::Request),
    /// Answered with the directories that hold the pieces of a job which the archive no longer offers.
    FindObsolete(Archive, JobId),
    Remove(PathBuf, JobId),
    HasEntries(PathBuf),
}

/// Whatever the request has to tell, encoded.
type Answer = Result<Vec<u8>, String>;

struct ArchiveIo {
    archive: PathBuf,
    patience: Duration,
    errands: mpsc::Sender<Vec<u8>>,
    answers: mpsc::Receiver<Answer>,
    is_overdue: bool,
    process: Option<(Child, UnixStream)>,
}

/// Until this has been called, errands are run by whoever has them. `command` is one that calls [`serve`].
pub fn engage(archive: &Archive, patience: Duration, command: Option<Command>) -> io::Result<()> {
    let process = command.map(start_process).transpose()?;
    let mut line = process.as_ref().map(|(_, line)| line.try_clone()).transpose()?;
    let ((errands, inbox), (outbox, answers)) = (mpsc::channel::<Vec<u8>>(), mpsc::channel());
    thread::Builder::new().name(UNWATCHED_THREAD.into()).spawn(move || {
        for io_request in inbox {
            let answer = line.as_mut().and_then(|line| {
                send(line, &io_request).ok()?;
                postcard::from_bytes(&receive(line).ok()?).ok()
            });
            // If somebody has killed the process, this thread takes its place.
            line.take_if(|_| answer.is_none());
            let _ = outbox.send(answer.unwrap_or_else(|| decode_and_run(&io_request)));
        }
    })?;
    *lock() = Some(ArchiveIo {
        archive: archive.0.clone(),
        patience,
        errands,
        answers,
        is_overdue: false,
        process,
    });
    Ok(())
}

fn start_process(mut command: Command) -> io::Result<(Child, UnixStream)> {
    let (near, far) = UnixStream::pair()?;
    // In a group of its own, it gets none of the terminal's signals. It ends when the line does.
    command.stdin(OwnedFd::from(far)).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    Ok((command.spawn()?, near))
}

/// Sees to it that nothing outlives the command but what is stuck.
pub fn dismiss() {
    // Hanging up on one that is stuck would have the thread take its request over, and get stuck too.
    if let Some(ArchiveIo { process: Some((mut child, line)), is_overdue: false, .. }) = lock().take() {
        let _ = line.shutdown(std::net::Shutdown::Both);
        let _ = child.wait();
    }
}

/// The body of the process. Its line comes as standard input.
pub fn serve() -> io::Result<()> {
    let mut line = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    while let Ok(io_request) = receive(&mut line) {
        send(&mut line, &encode(&decode_and_run(&io_request)))?;
    }
    Ok(())
}

/// One store at a time, so that an archive that is merely large does not pass for one that hangs.
pub fn remove_pieces_if_ended(archive: &Archive, job: JobId) -> io::Result<()> {
    let parents: Vec<PathBuf> = ask(IoRequest::FindObsolete(archive.clone(), job))?;
    parents.into_iter().try_for_each(|parent| ask(IoRequest::Remove(parent, job)))
}

pub(crate) fn ask<T: DeserializeOwned>(io_request: IoRequest) -> io::Result<T> {
    let answer = match lock().as_mut() {
        Some(archive_io) => archive_io.ask(&io_request)?,
        None => run(io_request),
    };
    postcard::from_bytes(&answer.map_err(io::Error::other)?).map_err(io::Error::other)
}

impl ArchiveIo {
    fn ask(&mut self, io_request: &IoRequest) -> io::Result<Answer> {
        let hang = format!("the archive in {} does not answer", self.archive.display());
        self.is_overdue = self.is_overdue && self.answers.try_recv().is_err();
        if !self.is_overdue {
            let _ = self.errands.send(encode(io_request));
            if let Ok(answer) = self.answers.recv_timeout(self.patience) {
                return Ok(answer);
            }
            self.is_overdue = true;
            say!("cutline: warning: {hang}, so a later allocation may print some lines again");
        }
        Err(io::Error::new(ErrorKind::TimedOut, hang))
    }
}

fn decode_and_run(io_request: &[u8]) -> Answer {
    run(postcard::from_bytes(io_request).map_err(|error| error.to_string())?)
}

fn run(io_request: IoRequest) -> Answer {
    match io_request {
        IoRequest::Transcript(request) => request.carry_out(),
        IoRequest::FindObsolete(archive, job) => {
            // A file server keeps a file that is removed while it is open, and its directory with it.
            crate::output::transcript_files::close_all();
            archive.find_obsolete(job).map(|parents| encode(&parents))
        }
        IoRequest::HasEntries(directory) => Ok(encode(&crate::kept_files::has_entries(&directory))),
        IoRequest::Remove(parent, job) => {
            crate::archive::remove_subdirectory(&parent, job).map(|()| Vec::new())
        }
    }
    .map_err(|error| error.to_string())
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    // Only a path that is not UTF-8 fails, and then so does the request.
    postcard::to_stdvec(value).unwrap_or_default()
}

fn send(line: &mut UnixStream, bytes: &[u8]) -> io::Result<()> {
    line.write_all(&[&(bytes.len() as u64).to_le_bytes(), bytes].concat())
}

fn receive(line: &mut UnixStream) -> io::Result<Vec<u8>> {
    let mut len = [0; 8];
    line.read_exact(&mut len)?;
    let mut bytes = vec![0; u64::from_le_bytes(len) as usize];
    line.read_exact(&mut bytes).map(|()| bytes)
}

fn lock() -> std::sync::MutexGuard<'static, Option<ArchiveIo>> {
    ARCHIVE_IO.lock().expect("a panic ends the process")
}
