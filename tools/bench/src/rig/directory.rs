//! A copy of the user's directory, in which a trial cannot reach the original by a link or an argument.

use anyhow::{Context, Result};
use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

/// cutline's own, among which is the copy itself.
const LEFT_OUT: [&str; 3] = [".cutline", "cutline-bench-", "cutline-archive-"];

/// What an argument must say in the copy.
pub(super) fn translate(word: &str, directory: &Path) -> String {
    let (directory, value) = (directory.to_string_lossy(), word.find('=').map_or(0, |at| at + 1));
    let (option, path) = word.split_at(value);
    match path.strip_prefix(&*directory) {
        Some(rest) if rest.is_empty() || rest.starts_with('/') => format!("{option}.{rest}"),
        _ if path.starts_with("../") => format!("{option}{directory}/{path}"),
        _ => word.into(),
    }
}

pub(super) fn copy(from: &Path, to: &Path) -> Result<()> {
    copy_below(from, to, "".as_ref())
}

fn copy_below(from: &Path, to: &Path, folder: &Path) -> Result<()> {
    let listing = fs::read_dir(from.join(folder));
    for entry in listing.with_context(|| format!("cannot read {}", from.join(folder).display()))? {
        let entry = entry?;
        if LEFT_OUT.iter().any(|it| entry.file_name().as_encoded_bytes().starts_with(it.as_bytes())) {
            continue;
        }
        let (kind, name) = (entry.file_type()?, folder.join(entry.file_name()));
        let (original, copy) = (from.join(&name), to.join(&name));
        let complaint = || format!("cannot copy {} for the trial", original.display());
        if kind.is_dir() {
            fs::create_dir(&copy).with_context(complaint)?;
            copy_below(from, to, &name)?;
        } else if kind.is_symlink() {
            let target = original.canonicalize().or_else(|_| original.read_link()).with_context(complaint)?;
            symlink(target.strip_prefix(from).map_or(target.clone(), |it| to.join(it)), &copy)
                .with_context(complaint)?;
        } else if kind.is_file() {
            fs::copy(&original, &copy).with_context(complaint)?;
            fs::File::open(&copy)?.set_modified(entry.metadata()?.modified()?).with_context(complaint)?;
        }
    }
    Ok(())
}
