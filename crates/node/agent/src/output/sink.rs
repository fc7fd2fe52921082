//! Standard output and error, where they are regular files: how long they were at the start, and syncing them.

use super::text::Stream;
use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;
use rustix::stdio::{dup2_stderr, dup2_stdout, stderr, stdout};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::os::fd::{AsRawFd, BorrowedFd};

/// The sizes that the files behind standard output and error had when the command started. A file that is too small
/// for what the job has printed has been emptied or replaced, as by the shell's `>`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct InitialSizes {
    sizes: [Option<Size>; 2],
    /// No other machine prints any of the job's lines.
    is_only_printer: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Size {
    OfFile(u64),
    /// It is looked up when it is needed, since the reader may not have started yet.
    BehindPipe,
}

impl InitialSizes {
    /// Call it before the command writes anything.
    pub fn measure() -> Self {
        let sizes = Stream::BOTH.map(|stream| {
            let stat = rustix::fs::fstat(descriptor(stream)).ok()?;
            match FileType::from_raw_mode(stat.st_mode) {
                FileType::RegularFile => Some(Size::OfFile(stat.st_size as u64)),
                FileType::Fifo => Some(Size::BehindPipe),
                _ => None,
            }
        });
        Self { sizes, is_only_printer: true }
    }

    /// For a machine of a cluster. If it appends to a small file, the other lines are in the other machines' files.
    pub fn unless_appending(self) -> Self {
        let sizes = Stream::BOTH.map(|it| self.sizes[it as usize].filter(|_| !appends(descriptor(it))));
        Self { sizes, is_only_printer: false }
    }

    /// For a task whose lines go through `srun` to a command that has measured `theirs`. All tasks print to the same files.
    pub fn behind(self, theirs: Self) -> Self {
        let of_file = |index: usize| theirs.sizes[index].filter(|it| matches!(it, Size::OfFile(_)));
        Self { sizes: [0, 1].map(|index| of_file(index).or(self.sizes[index])), is_only_printer: true }
    }

    /// As by the shell's `>`.
    pub fn was_output_emptied(self) -> bool {
        matches!(self.unless_appending().sizes[Stream::Out as usize], Some(Size::OfFile(0)))
    }

    /// What stands in a file before this command's lines, if that file is to have all of the job's.
    pub(super) fn heading_bytes(self, stream: Stream) -> Option<u64> {
        match self.sizes[stream as usize]? {
            Size::OfFile(bytes) if self.is_only_printer => Some(bytes),
            _ => None,
        }
    }

    pub(super) fn of(self, stream: Stream, behind_pipe: impl FnOnce() -> Option<u64>) -> Option<u64> {
        match self.sizes[stream as usize]? {
            Size::OfFile(bytes) => Some(bytes),
            Size::BehindPipe => behind_pipe(),
        }
    }
}

pub(super) fn descriptor(stream: Stream) -> BorrowedFd<'static> {
    if stream == Stream::Out { stdout() } else { stderr() }
}

pub(super) fn appends(sink: BorrowedFd) -> bool {
    rustix::fs::fcntl_getfl(sink).is_ok_and(|it| it.contains(OFlags::APPEND))
}

/// A file whose server fails may not even say what it is.
pub(super) fn is_file(sink: BorrowedFd) -> bool {
    match rustix::fs::fstat(sink) {
        Ok(stat) => FileType::from_raw_mode(stat.st_mode).is_file(),
        Err(error) => matches!(error, Errno::IO | Errno::STALE),
    }
}

pub(super) fn is_pipe(sink: BorrowedFd) -> bool {
    rustix::fs::fstat(sink).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo())
}

/// Keeps the pipe open, since Slurm may take its closing for the end of the task.
pub(super) fn replace(stream: Stream, file: &File) -> std::io::Result<()> {
    std::mem::forget(descriptor(stream).try_clone_to_owned()?);
    Ok(if stream == Stream::Out { dup2_stdout(file) } else { dup2_stderr(file) }?)
}

/// A failure is not retried, because the kernel reports a lost write only once.
pub(super) fn sync(sink: BorrowedFd) -> Result<(), Errno> {
    if !is_file(sink) {
        return Ok(());
    }
    match rustix::io::retry_on_intr(|| rustix::fs::fdatasync(sink)) {
        // This file system has nothing to sync to.
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => Ok(()),
        outcome => outcome,
    }
}

/// The shell may just have created the file. A directory that cannot be read cannot be synced, which is no reason to stop.
pub(super) fn sync_name(sink: BorrowedFd) {
    let path = fs::read_link(format!("/proc/self/fd/{}", sink.as_raw_fd())).ok().filter(|_| is_file(sink));
    let _ = path.and_then(|path| File::open(path.parent()?).ok()).map(|directory| directory.sync_all());
}

/// B3251.
#[test]
fn a_task_goes_by_the_file_of_the_command_that_has_started_it() {
    let own = InitialSizes { sizes: [Some(Size::BehindPipe); 2], is_only_printer: false };
    let theirs = super::Destination {
        sizes: InitialSizes { sizes: [Some(Size::OfFile(0)), None], ..own },
        files: Vec::new(),
    };
    let theirs: super::Destination = serde_json::from_str(&theirs.for_tasks()).unwrap();
    assert_eq!(Stream::BOTH.map(|it| own.behind(theirs.sizes).of(it, || Some(7))), [Some(0), Some(7)]);
}
