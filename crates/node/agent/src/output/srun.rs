//! Under Slurm, the lines go through the `srun` that has started this task. If its machine dies, Slurm goes on taking them,
//! and drops them.

use super::text::Stream;
use std::fs::{self, File};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Long enough for two lost packets. A wrong guess repeats lines, and loses none.
const PATIENCE: Duration = Duration::from_secs(4);

fn address() -> Option<(String, u16)> {
    // A node that ssh has started may have inherited the others.
    std::env::var_os("SLURM_STEP_NODELIST")?;
    Some((
        std::env::var("SLURM_SRUN_COMM_HOST").ok()?,
        std::env::var("SLURM_SRUN_COMM_PORT").ok()?.parse().ok()?,
    ))
}

/// Whether `sink` is Slurm's pipe. One that a program of the task reads, as in `| gzip`, still has to get every line.
pub(super) fn is_behind(sink: BorrowedFd) -> bool {
    let pipe = fs::read_link(format!("/proc/self/fd/{}", sink.as_raw_fd())).ok();
    let is_read_end = |it: fs::DirEntry| {
        // The link's mode says how the descriptor was opened.
        fs::read_link(it.path()).ok() == pipe && it.metadata().is_ok_and(|it| it.mode() & 0o400 != 0)
    };
    let is_reader = |process: PathBuf| {
        process.metadata().is_ok_and(|it| is_own(&it))
            && fs::read(process.join("comm")).is_ok_and(|name| name != b"slurmstepd\n")
            && fs::read_dir(process.join("fd")).into_iter().flatten().flatten().any(is_read_end)
    };
    address().is_some()
        && super::sink::is_pipe(sink)
        && !fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path()).any(is_reader)
}

/// False if there has never been one.
pub(super) fn is_gone() -> bool {
    let Some(Ok(mut all)) = address().map(|it| it.to_socket_addrs()) else { return false };
    // It complains of a call that says nothing.
    find().is_none() && !all.any(|it| TcpStream::connect_timeout(&it, PATIENCE).is_ok())
}

/// The batch job's own file for `stream`, if this machine sees it.
pub(super) fn open_jobs_file(stream: Stream) -> Option<File> {
    let job = std::env::var("SLURM_JOB_ID").ok()?;
    let shown =
        Command::new("scontrol").args(["show", "job", &job]).stdin(Stdio::null()).output().ok()?.stdout;
    let field = if stream == Stream::Out { "StdOut=" } else { "StdErr=" };
    let path = str::from_utf8(&shown).ok()?.lines().find_map(|line| line.trim().strip_prefix(field))?;
    // Not all versions expand this.
    let path = PathBuf::from(path.replace("%j", &job));
    path.metadata().ok().filter(|it| it.is_file() && is_own(it))?;
    // Another user may have exchanged it since that look.
    let file = cutline_private::open_output(&path, cutline_private::OFlags::APPEND).ok()?;
    file.metadata().is_ok_and(|it| it.is_file() && is_own(&it)).then_some(file)
}

/// Its directory in `/proc`, if it runs on this machine.
pub(super) fn find() -> Option<PathBuf> {
    let port = format!(":{:04X}", address()?.1);
    let tables = ["tcp", "tcp6"].map(|it| fs::read_to_string(format!("/proc/net/{it}")).unwrap_or_default());
    let socket = tables.iter().flat_map(|it| it.lines()).find_map(|line| {
        match Vec::from_iter(line.split_whitespace())[..] {
            [_, local, _, "0A", _, _, _, _, _, inode, ..] if local.ends_with(&port) => {
                Some(PathBuf::from(format!("socket:[{inode}]")))
            }
            _ => None,
        }
    })?;
    let is_srun = |process: &PathBuf| {
        let open = || fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        process.metadata().is_ok_and(|it| is_own(&it))
            && fs::read(process.join("comm")).is_ok_and(|name| name == b"srun\n")
            && open().any(|it| fs::read_link(it.path()).is_ok_and(|it| it == socket))
    };
    fs::read_dir("/proc").ok()?.flatten().map(|entry| entry.path()).find(is_srun)
}

fn is_own(status: &fs::Metadata) -> bool {
    status.uid() == rustix::process::geteuid().as_raw()
}
