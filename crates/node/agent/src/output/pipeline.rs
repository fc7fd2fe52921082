//! Finds the files behind a pipe, as in `| tee run.log` or `| gzip > run.log.gz`.
//!
//! The processes of a shell's pipeline are this user's, so `/proc` shows what they have open. Only one that has the pipe
//! as its standard input counts. What any other reader does with the lines is not known, but for an `srun` that runs
//! on this machine.

use crate::ended::name_process;
use rustix::fs::OFlags;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const STAGES_MAX: usize = 8;
/// `tee` may be held up by its own reader, or may have given up the file.
const PATIENCE: Duration = Duration::from_secs(1);

/// A file behind a pipe that was not opened for appending, and so was emptied when it was opened. That may have been long
/// before this command, as in `./loop.sh | tee run.log`, and behind a filter its size does not tell.
pub(super) struct Log {
    /// How much of an earlier command's output it can have, if it has been opened since.
    pub(super) size: u64,
    /// Names the process that writes to it.
    writer: Option<u64>,
    /// Names the shell from which that has inherited it, as in `./loop.sh > run.log` with a filter for each command.
    shell: Option<u64>,
}

impl Log {
    pub(super) fn all_behind(sink: BorrowedFd) -> Vec<Self> {
        let next =
            |(process, number): &(PathBuf, RawFd)| Some((find_reader(&descriptor(process, *number))?, 1));
        let stages = std::iter::successors(first_stage(sink), next);
        stages.take(STAGES_MAX).filter_map(|(process, number)| Self::of(&process, number)).collect()
    }

    /// `number` is the descriptor to which it passes the lines on.
    fn of(process: &Path, number: RawFd) -> Option<Self> {
        let (writer, files) = (name_process(process), files_of_tee(process));
        if !files.is_empty() {
            let is_emptied = files.iter().any(|number| !appends(process, number));
            return is_emptied.then_some(Self { size: 0, writer, shell: None });
        }
        let output =
            |process: &Path| descriptor(process, number).metadata().ok().filter(fs::Metadata::is_file);
        let file = output(process).filter(|_| !appends(process, &number.to_string()))?;
        let has_file =
            |it: &PathBuf| output(it).is_some_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()));
        let shell = parent(process).filter(has_file).and_then(|it| Some(name_process(&it)? ^ file.ino()));
        Some(Self { size: file.len(), writer, shell })
    }

    /// By these a later command knows the log again.
    pub(super) fn names(&self) -> impl Iterator<Item = u64> {
        self.writer.into_iter().chain(self.shell)
    }

    /// Whether it has been open since an earlier command noted its names. A shell may open one file twice.
    pub(super) fn has_stayed_open(&self, is_noted: impl Fn(u64) -> bool) -> bool {
        self.writer.into_iter().chain(self.shell.filter(|_| self.size > 0)).any(is_noted)
    }
}

fn parent(process: &Path) -> Option<PathBuf> {
    Some(Path::new("/proc").join(crate::proc_stat::at(process)?.ppid.to_string()))
}

/// The files into which a `tee` or an `srun` copies all that is written to a pipe, each with its size when the last lines had arrived.
#[derive(Default)]
pub(super) struct Copies(Vec<(File, u64)>);

impl Copies {
    pub(super) fn find(sink: BorrowedFd) -> Self {
        let open = |link: PathBuf| {
            let file = File::open(link).ok()?;
            super::sink::sync_name(file.as_fd());
            Some((file, 0))
        };
        Self(copies_behind(sink).into_iter().filter_map(open).collect())
    }

    /// Call it before lines are written.
    pub(super) fn measure(&mut self) {
        self.0.iter_mut().for_each(|(file, size)| *size = file.metadata().map_or(0, |it| it.len()));
    }

    /// Waits until `bytes` more have arrived. A file that cannot be synced is for `tee` to complain of.
    pub(super) fn sync(&self, bytes: u64) {
        let deadline = Instant::now() + PATIENCE;
        for (file, size) in &self.0 {
            while file.metadata().is_ok_and(|it| it.len() < size + bytes) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(1));
            }
            let _ = file.sync_data();
        }
    }
}

/// The links in `/proc` to the files of [`Copies`].
pub(super) fn copies_behind(sink: BorrowedFd) -> Vec<PathBuf> {
    let Some((process, output)) = first_stage(sink) else { return Vec::new() };
    let is_relay = is_named(&process, "srun") && descriptor(&process, output).is_file();
    let numbers = if is_relay { vec![output.to_string()] } else { files_of_tee(&process) };
    numbers.into_iter().map(|number| process.join("fd").join(number)).collect()
}

/// Waits until the reader of a pipe has emptied it, and its `copy` has stopped growing.
pub(super) fn wait_until_passed_on(sink: BorrowedFd, copy: &Path) {
    let mut last = None;
    let look = || (rustix::io::ioctl_fionread(sink).unwrap_or(0), copy.metadata().map_or(0, |it| it.len()));
    while super::sink::is_pipe(sink) && last.replace(look()) != last {
        std::thread::sleep(PATIENCE / 4);
    }
}

/// The process that gets what is written to `sink`, and the descriptor to which it passes that on.
fn first_stage(sink: BorrowedFd) -> Option<(PathBuf, RawFd)> {
    let reader = find_reader(&descriptor("/proc/self".as_ref(), sink.as_raw_fd())).map(|it| (it, 1));
    reader.or_else(|| Some((super::sink::is_pipe(sink).then(super::srun::find)??, sink.as_raw_fd())))
}

fn descriptor(process: &Path, number: RawFd) -> PathBuf {
    process.join(format!("fd/{number}"))
}

/// The directory in `/proc` of a process that has this pipe as its standard input.
fn find_reader(pipe: &Path) -> Option<PathBuf> {
    pipe.metadata().ok().filter(|it| it.file_type().is_fifo())?;
    // The link's text names the pipe, and reading it touches no file system that may hang.
    let (name, user) = (fs::read_link(pipe).ok()?, rustix::process::geteuid().as_raw());
    let is_reader = |process: &PathBuf| {
        process.metadata().is_ok_and(|it| it.uid() == user)
            && fs::read_link(process.join("fd/0")).is_ok_and(|it| it == name)
    };
    // A shell that waits for its `tee` has the pipe too.
    let readers = fs::read_dir("/proc").ok()?.flatten().map(|entry| entry.path()).filter(is_reader);
    readers.max_by_key(|process| is_tee(process))
}

fn is_tee(process: &Path) -> bool {
    is_named(process, "tee")
}

fn is_named(process: &Path, name: &str) -> bool {
    fs::read_to_string(process.join("comm")).is_ok_and(|it| it.trim_end() == name)
}

/// The numbers of its descriptors, without those that it has merely inherited.
fn files_of_tee(process: &Path) -> Vec<String> {
    let words = is_tee(process).then(|| fs::read(process.join("cmdline")).ok()).flatten().unwrap_or_default();
    let identity =
        |path: PathBuf| path.metadata().ok().filter(|it| it.is_file()).map(|it| (it.dev(), it.ino()));
    let named = words
        .split(|&byte| byte == 0)
        .skip(1)
        .filter_map(|word| identity(process.join("cwd").join(OsStr::from_bytes(word))));
    let named = Vec::from_iter(named);
    let open = fs::read_dir(process.join("fd")).into_iter().flatten().flatten().filter(|_| !named.is_empty());
    open.filter(|entry| identity(entry.path()).is_some_and(|it| named.contains(&it)))
        .filter_map(|entry| entry.file_name().into_string().ok())
        .collect()
}

fn appends(process: &Path, number: &str) -> bool {
    let info = fs::read_to_string(process.join("fdinfo").join(number)).unwrap_or_default();
    let flags =
        info.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
    flags.is_none_or(|flags| flags & OFlags::APPEND.bits() != 0)
}
