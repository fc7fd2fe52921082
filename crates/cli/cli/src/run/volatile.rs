//! A commit is called saved, so it has to lie on a disk unless the user knows better.

use crate::refusal::Refusal;
use cutline_agent::{is_in_memory, is_on_a_hidden_image, is_on_an_image_in_memory};
use std::path::{Path, PathBuf};

/// Unlike `/tmp`, it outlasts a reboot.
pub(super) const LASTING: &str = "/var/tmp";

/// Where the job works on a disk image in memory too, no `--dir` could carry it through a power cut.
pub(super) fn check(dir: &Path, is_allowed: bool) -> Result<(), Refusal> {
    const HINT: &str = "choose a --dir on a disk, keep the commits on shared storage with --store archive and --archive, or \
                        accept that with --allow-memory-store";
    let shown = dir.display();
    if is_allowed {
        return Ok(());
    }
    if is_in_memory(dir) && ![dir, ".".as_ref()].into_iter().all(is_on_an_image_in_memory) {
        return Err(Refusal::usage(
            format!("{shown} is in memory, so a power cut would lose every commit"),
            HINT,
        ));
    }
    if is_on_a_hidden_image(dir) && !is_on_a_hidden_image(".".as_ref()) {
        let cause = format!(
            "{shown} lies on a loop device whose file cannot be seen from here, and if that file is in memory, a power \
             cut would lose every commit"
        );
        return Err(Refusal::usage(cause, HINT));
    }
    Ok(())
}

/// For a new job whose only undo journal will lie in `directory`.
pub(super) fn check_journal(directory: &Path, is_allowed: bool) -> Result<(), Refusal> {
    if is_allowed || !cutline_undo::is_on_unordered_data_disk(directory) {
        return Ok(());
    }
    Err(Refusal::usage(
        format!(
            "{} is on an ext4 that has no journal of its own, so the job could not be resumed after a power cut",
            directory.display()
        ),
        "work on another file system, give this one a journal with `tune2fs -O has_journal`, or accept that with \
         --allow-memory-store",
    ))
}

/// Where to make a `--dir` that the user has not named. `$TMPDIR` is often in memory on a machine that has a disk.
pub(super) fn on_a_disk(temporary: PathBuf, is_memory_allowed: bool) -> PathBuf {
    let lasting = Path::new(LASTING);
    let may_be_lost = |path: &Path| is_in_memory(path) || is_on_a_hidden_image(path);
    let is_better =
        || !may_be_lost(lasting) && rustix::fs::access(lasting, rustix::fs::Access::WRITE_OK).is_ok();
    if !is_memory_allowed && may_be_lost(&temporary) && is_better() { lasting.into() } else { temporary }
}
