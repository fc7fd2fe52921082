//! Reads what the kernel says of a process or a thread.

use procfs::FromRead;
pub(crate) use procfs::process::Stat;
use std::path::Path;

/// `None` if it has gone.
pub(crate) fn of(pid: impl std::fmt::Display) -> Option<Stat> {
    at(format!("/proc/{pid}").as_ref())
}

/// Likewise, by its directory in `/proc`.
pub(crate) fn at(directory: &Path) -> Option<Stat> {
    Stat::from_file(directory.join("stat")).ok()
}

/// The clone that writes a rank's image sends no signal when it ends, so that the program does not notice it. That
/// holds also before it has given itself a name.
pub(crate) fn is_writer(stat: &Stat) -> bool {
    stat.exit_signal == Some(0)
}
