//! Removes a journal, or a part of one, by the names that a journal has.
//!
//! Whoever can write to the directory above can give any directory of the user's the journal's name, at any moment. Its
//! owner and mode do not tell it from a journal, and a mark would be put there by the job itself. So nothing is removed
//! whose name a person might have chosen.

use crate::disk::{entries, unless_absent};
use crate::identity::Inode;
use crate::journal::remove_anchored;
use crate::search::is_placeholder;
use std::path::Path;
use std::{fs, io};

fn is_hash(word: &str) -> bool {
    word.len() == 16 && word.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Whether `name`, in the journal's directory `part`, is the journal's with all that it holds. The top is `""`.
/// A new kind of name belongs here, or it is left behind when the job ends.
fn is_ours(part: &str, name: &str) -> bool {
    let is_number = |word: &str| word.parse::<u64>().is_ok();
    match (part, &Vec::from_iter(name.split('.'))[..]) {
        ("", ["job-is-alive"]) => true,
        ("", ["floor" | "incarnation", number]) => is_number(number),
        ("", ["epoch" | "marker" | "undone", one, other]) | ("lost", [one, other]) => {
            is_number(one) && is_number(other)
        }
        ("disk", ["lock", number]) => is_number(number),
        ("disk", [_, one, other, node @ ..]) => {
            is_number(one) && is_number(other) && node.iter().all(|it| is_hash(it))
        }
        ("originals", ["list"] | ["list", "new"]) => true,
        ("originals", [hash]) => hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit()),
        (_, words) => words.iter().any(|word| is_hash(word)),
    }
}

/// Removes what a journal has in `directory`, which is its `part`, and the directory too unless other things are left.
/// Returns whether it is gone. Others may be doing the same.
pub fn remove_journals_files(directory: &Path, part: &str) -> io::Result<bool> {
    /// A rank that has not ended yet may add a name, and a network client may leave one of its own for a moment.
    const TRIES: u32 = 5;
    let Some(anchor) = unless_absent(cutline_private::Anchor::direct(directory))? else { return Ok(true) };
    for tries in 0..TRIES {
        std::thread::sleep(std::time::Duration::from_millis(20) * tries);
        if clear(&anchor, part)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn clear(directory: &Path, part: &str) -> io::Result<bool> {
    let Some(opened) = Inode::open(directory)? else { return Ok(true) };
    if !opened.glance.is_directory() {
        return Ok(false);
    }
    // Through the descriptor, so that the names are removed from the directory in which they were seen.
    for entry in entries(&opened.magic_link())? {
        match (part, entry.name()) {
            ("", "disk" | "doubtful" | "hashes" | "inputs" | "lost" | "watched") | ("disk", "originals") => {
                clear(&entry.path, entry.name())?;
            }
            // The links that say these things lead to their own names.
            ("", name @ ("created" | "damaged"))
                if fs::read_link(&entry.path).is_ok_and(|it| it == *name) =>
            {
                remove_anchored(&entry.path)?
            }
            (_, name) if is_ours(part, name) || is_placeholder(&entry.path) => remove_anchored(&entry.path)?,
            _ => {}
        }
    }
    drop(opened);
    match unless_absent(fs::remove_dir(directory)) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(false),
        removed => removed.map(|_| true),
    }
}
