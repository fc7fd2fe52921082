//! A commit is called saved, so it has to lie on a disk unless the user knows better.

use anyhow::ensure;
use cutline_agent::{is_in_memory, is_on_an_image_in_memory};
use std::path::{Path, PathBuf};

/// Unlike `/tmp`, it outlasts a reboot.
pub(super) const LASTING: &str = "/var/tmp";

/// Where the job works on a disk image in memory too, no `--dir` could carry it through a power cut.
pub(super) fn check(dir: &Path, is_allowed: bool) -> anyhow::Result<()> {
    ensure!(
        is_allowed || !is_in_memory(dir) || [dir, ".".as_ref()].into_iter().all(is_on_an_image_in_memory),
        "{} is in memory, so a power cut would lose every commit; choose a --dir on a disk, or accept that with \
         --allow-memory-store",
        dir.display()
    );
    Ok(())
}

/// Where to make a `--dir` that the user has not named. `$TMPDIR` is often in memory on a machine that has a disk.
pub(super) fn on_a_disk(temporary: PathBuf, is_memory_allowed: bool) -> PathBuf {
    let lasting = Path::new(LASTING);
    let is_better =
        || !is_in_memory(lasting) && rustix::fs::access(lasting, rustix::fs::Access::WRITE_OK).is_ok();
    if !is_memory_allowed && is_in_memory(&temporary) && is_better() { lasting.into() } else { temporary }
}
