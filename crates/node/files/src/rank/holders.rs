//! Finds out whether one of cutline's own processes holds a file for long: an heir that runs it, or the agent that hashes or seals it.

use super::heirs::heirs;
use super::kernel::borrow;
use cutline_guest::AGENT_FD;
use cutline_undo::disk::entries;
use cutline_undo::identity::Inode;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// A smaller file is hashed in an instant.
const HASHED_BYTES_MIN: u64 = 16 << 20;

/// For a file that is about to lose the name `path`. False also where no client would keep a placeholder for it.
pub(super) fn may_cutline_hold(file: &Inode, path: &Path) -> bool {
    file.glance.is_regular()
        && file.file_system.kind().makes_placeholders
        && ((file.glance.mode() & 0o111 != 0 && is_mapped_by_heir(path))
            || super::process::page().rests.is_being_flushed(file.id)
            || (file.glance.size_bytes() >= HASHED_BYTES_MIN && is_open_in_agent(path)))
}

fn is_mapped_by_heir(path: &Path) -> bool {
    let is_it =
        |line: &[u8]| line.strip_suffix(path.as_os_str().as_bytes()).is_some_and(|it| it.ends_with(b" "));
    heirs()
        .filter_map(|it| std::fs::read(it.join("maps")).ok())
        .any(|it| it.split(|byte| *byte == b'\n').any(is_it))
}

fn is_open_in_agent(path: &Path) -> bool {
    let Ok(agent) = rustix::net::sockopt::socket_peercred(borrow(AGENT_FD)) else { return false };
    let open = entries(format!("/proc/{}/fd", agent.pid.as_raw_pid()).as_ref()).unwrap_or_default();
    open.iter().any(|it| std::fs::read_link(&it.path).is_ok_and(|it| it == path))
}
