//! Open files of `/proc` and `/sys`, many of which exist only for one process or one batch job.

use crate::error::Unsupported;
use std::path::{Path, PathBuf};

/// The path by which a restored process opens the file again that the kernel now calls `name`.
pub fn path_after_restore(name: PathBuf) -> Result<PathBuf, Unsupported> {
    // Nearly all are neither, and this is part of the pause.
    let bytes = name.as_os_str().as_encoded_bytes();
    if bytes.starts_with(b"/") && !bytes.starts_with(b"/proc") && !bytes.starts_with(b"/sys") {
        return Ok(name);
    }
    let own = format!("/proc/{}", rustix::process::getpid().as_raw_pid());
    let is_of_a_process =
        |rest: &Path| rest.to_string_lossy().starts_with(|first: char| first.is_ascii_digit());
    match name.strip_prefix(own) {
        // Deeper down lie the files of single threads and descriptors.
        Ok(rest) if rest.components().count() <= 1 || rest.starts_with("net") => {
            return Ok(Path::new("/proc/self").join(rest));
        }
        // A name such as `net:[4026531840]` is a namespace's.
        _ if !name.is_absolute() || name.starts_with("/sys/fs/cgroup") => {}
        _ if name.strip_prefix("/proc").is_ok_and(is_of_a_process) => {}
        _ => return Ok(name),
    }
    Err(Unsupported::new(format_args!("{} open", name.display()), "close it after reading it"))
}
