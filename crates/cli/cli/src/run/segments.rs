//! The segments of a script may differ only in their `--dir`, and then have one default archive.
//!
//! A `--dir` can lie on the disks of nodes that the next allocation does not have. So the archive notes those that it has
//! been used with, and `--once` takes its job's end only for theirs.

use anyhow::Context;
use cutline_agent::runtime::Label;
use cutline_agent::{Archive, Layout};
use std::fs;
use std::path::Path;

/// Followed by a hash of the path.
const MARK: &str = ".dir-";

/// Durably.
pub(super) fn note(archive: &Path, dir: &Path) -> anyhow::Result<()> {
    let write = || {
        for mark in marks_of(dir).iter().map(|it| archive.join(it)).filter(|it| !it.exists()) {
            cutline_private::create_file(&mark)?;
        }
        cutline_private::sync_directory(archive)
    };
    cutline_private::with_retries(write).with_context(|| format!("cannot write in {}", archive.display()))
}

/// Whether the archive's job, `noted`, has had this `--dir`. `None` if no command has noted any.
pub(super) fn has_served(dir: &Path, archive: &Archive, noted: &Label) -> anyhow::Result<Option<bool>> {
    // The tasks of a Slurm step have theirs inside it.
    let inside = fs::read_dir(dir).into_iter().flatten().flatten();
    let of_tasks = inside.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"cutline-"));
    let mut all = of_tasks.map(|it| it.path()).chain([dir.into()]);
    if all.any(|it| Label::in_directory(&Layout(it)).is_some_and(|it| it.job.id() == noted.job.id())) {
        return Ok(Some(true));
    }
    let list =
        || fs::read_dir(&archive.0)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect();
    let mut marks: Vec<String> = cutline_private::with_retries(list)
        .with_context(|| format!("cannot read {}", archive.0.display()))?;
    marks.retain(|it| it.starts_with(MARK));
    Ok((!marks.is_empty()).then(|| marks_of(dir).iter().any(|it| marks.contains(it))))
}

/// For a `--once` that could repeat a segment by running, and leave one out by not running.
pub(super) fn doubt(dir: &Path, archive: &Archive) -> anyhow::Error {
    anyhow::anyhow!(
        "these programs have finished here, but it is not known that they had --dir {}; if this is that line of the \
         script, add --archive {}; if it is another segment, give it an --archive of its own",
        dir.display(),
        archive.0.display()
    )
}

/// For the path as it is, and without the parts that change with the allocation.
fn marks_of(dir: &Path) -> [String; 2] {
    let whole = std::path::absolute(dir).unwrap_or(dir.into());
    let literal = whole.components().as_path().to_string_lossy();
    [&*literal, &cutline_agent::mask_allocation(&literal)]
        .map(|it| format!("{MARK}{:016x}", xxhash_rust::xxh3::xxh3_64(it.as_bytes())))
}
