//! Removes a journal, or a part of one, and never a directory that only has its name.
//!
//! Whoever can write to the directory above can give any directory of the user's the journal's name, at any moment, and
//! its owner and mode do not tell it from a journal. So one is removed whole only if it was empty when the job took it.
//! From any other, nothing is removed whose name a person might have chosen.

use crate::disk::{entries, is_first, unless_absent};
use crate::identity::{FileId, Inode, Status, magic_link};
use crate::search::is_placeholder;
use crate::spent::remove_anchored;
use rustix::fd::BorrowedFd;
use std::path::Path;
use std::{fs, io};

/// The target of the link `created`, in a journal that held nothing else at that time.
const EMPTY_THEN: &str = "created empty";

/// That target in full. It has the journal's name, without what is added for the removal, and so the job's number.
fn empty_then(journal: &Path) -> String {
    let name = journal.file_name().unwrap_or_default().to_string_lossy();
    format!("{EMPTY_THEN} as {}", name.trim_start_matches('.').split('.').next().unwrap_or_default())
}

/// What that link says in the directory `top`.
fn read_mark(top: &Path) -> String {
    crate::link::read(top.join("created")).unwrap_or_default().to_string_lossy().into_owned()
}

fn is_another_jobs(mark: &str, journal: &Path) -> bool {
    mark.starts_with(EMPTY_THEN) && mark != empty_then(journal)
}

/// Fails if the directory that has been opened at `path` is another job's journal.
pub(crate) fn check_job(journal: BorrowedFd, path: &Path) -> io::Result<()> {
    if is_another_jobs(&read_mark(&magic_link(journal)), path) {
        let advice = "give both journals their own names back";
        return Err(io::Error::other(format!("{} is another job's undo journal; {advice}", path.display())));
    }
    Ok(())
}

/// Makes that link, through the descriptor by which it has looked.
pub(crate) fn note_creation(journal: BorrowedFd, path: &Path) -> io::Result<()> {
    let top = magic_link(journal);
    if unless_absent(Status::at(&top.join("created")))?.is_some() {
        return Ok(());
    }
    // The agent may have been first, with its notes.
    let has_only_notes = entries(&top.join("disk"))?.iter().all(|it| is_ours("disk", it.name()));
    let is_empty = entries(&top)?.iter().all(|it| match it.name() {
        "disk" => it.is_directory() && has_only_notes,
        name => is_ours("", name),
    });
    is_first(crate::link::make_lasting(
        if is_empty { empty_then(path) } else { "created".into() },
        top.join("created"),
    ))
    .map(drop)
}

fn is_hash(word: &str) -> bool {
    word.len() == 16 && word.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Whether `name`, in the journal's directory `part`, is the journal's with all that it holds. The top is `""`.
/// A new kind of name belongs here, or it is left behind by a journal that has been deleted and made anew.
fn is_ours(part: &str, name: &str) -> bool {
    let is_number = |word: &str| word.parse::<u64>().is_ok();
    match (part, &Vec::from_iter(name.split('.'))[..]) {
        ("", ["job-is-alive" | "coordinator-is-alive" | "given-up-by-fresh" | "replaced-by-fresh"]) => true,
        ("", ["newest-commit"] | ["newest-commit", "new"]) => true,
        ("", ["running" | "serves", one, other]) if is_hash(one) && is_hash(other) => true,
        _ if crate::link::is_draft(name.as_bytes()) => true,
        ("", _) if let Some(link) = name.strip_prefix(crate::link::SPARE) => {
            ["created", "damaged"].contains(&link) || is_ours(part, link)
        }
        ("", ["floor" | "incarnation", number]) => is_number(number),
        ("", ["epoch" | "marker" | "noted" | "receipts" | "spent" | "undone", one, other])
        | ("lost", [one, other]) => is_number(one) && is_number(other),
        ("disk", ["new-names"] | ["new-names", "id"]) => true,
        ("times", ["lock" | "numbers"] | ["numbers", "draft"]) => true,
        ("disk", ["lock", number]) => is_number(number),
        ("disk", [_, one, other, node @ ..]) => {
            is_number(one) && is_number(other) && node.iter().all(|it| is_hash(it))
        }
        ("originals", ["list"] | ["list", "new"]) => true,
        ("originals", [hash]) => hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit()),
        // A time in microseconds looks like a hash too, so in a directory that a person may have, its place counts.
        ("", ["own" | "serves" | "served" | "alone" | "unsynced", hash, rest @ ..])
        | ("inputs", [hash, rest @ ..]) => is_hash(hash) && rest.iter().all(|it| is_number(it)),
        ("", _) => false,
        ("watched", _) if crate::link::is_second_name(name) => true,
        (_, words) => words.iter().any(|word| is_hash(word)),
    }
}

/// Removes what a journal has in `directory`, which is its `part`, and the directory too unless other things are left.
/// Returns whether it is gone. Others may be doing the same.
pub fn remove_journals_files(directory: &Path, part: &str) -> io::Result<bool> {
    /// A rank that has not ended yet may add a name, and a network client may leave one of its own for a moment.
    const TRIES: u32 = 5;
    let Some(anchor) = unless_absent(cutline_private::Anchor::direct(directory))? else { return Ok(true) };
    let mut proved = None;
    for tries in 0..TRIES {
        std::thread::sleep(std::time::Duration::from_millis(20) * tries);
        if clear(&anchor, part, &mut proved)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `proved` is the directory that an earlier try has found to be all the job's, and from which it has removed the mark.
fn clear(directory: &Path, part: &str, proved: &mut Option<FileId>) -> io::Result<bool> {
    let Some(opened) = Inode::open(directory)? else { return Ok(true) };
    if !opened.glance.is_directory() {
        return Ok(false);
    }
    // Through the descriptor, so that the names are removed from the directory in which they were seen.
    let mark = opened.magic_link().join("created");
    let said = read_mark(&opened.magic_link());
    let is_whole = part.is_empty() && (said.starts_with(EMPTY_THEN) || *proved == Some(opened.id));
    if is_whole && is_another_jobs(&said, directory) {
        return Ok(false);
    }
    *proved = is_whole.then_some(opened.id);
    let mut all = crate::disk::entries_with_drafts(&opened.magic_link())?;
    // Last, for the sake of a removal that is interrupted.
    all.sort_by_key(|it| it.path == mark);
    for entry in all {
        match (part, entry.name()) {
            _ if is_whole => remove_anchored(&entry.path)?,
            (
                "",
                "asides" | "disk" | "doubtful" | "hashes" | "held" | "inputs" | "linked" | "lost" | "redone"
                | "times" | "watched",
            )
            | ("disk", "originals") => {
                clear(&entry.path, entry.name(), &mut None)?;
            }
            // The links that say these things lead to their own names.
            ("", name @ ("created" | "damaged"))
                if crate::link::read(&entry.path).is_ok_and(|it| it == *name) =>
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

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fd::AsFd;

    #[test]
    fn a_name_that_comes_after_the_mark_has_gone_is_removed_too() {
        let top = cutline_fuzz::scratch_folder();
        let journal = top.path().join(".cutline-1");
        let made = cutline_private::directory(&journal, cutline_private::Missing::Create).unwrap();
        note_creation(made.as_fd(), &journal).unwrap();
        let mut proved = None;
        // Under this spelling it is emptied, and cannot be removed.
        clear(&journal.join("."), "", &mut proved).unwrap_err();
        assert!(entries(&journal).unwrap().is_empty());
        fs::write(journal.join("late"), "").unwrap();
        assert!(clear(&journal, "", &mut proved).unwrap());
    }

    #[test]
    fn another_jobs_journal_that_is_given_this_ones_name_stays() {
        let top = cutline_fuzz::scratch_folder();
        let [theirs, ours, doomed] =
            [".cutline-1", ".cutline-2.n0", ".cutline-1.n0"].map(|it| top.path().join(it));
        note_creation(
            cutline_private::directory(&theirs, cutline_private::Missing::Create).unwrap().as_fd(),
            &theirs,
        )
        .unwrap();
        fs::create_dir(theirs.join("epoch.1.1")).and_then(|()| fs::rename(&theirs, &ours)).unwrap();
        assert!(!remove_journals_files(&ours, "").unwrap() && ours.join("epoch.1.1").exists());
        fs::rename(&ours, &doomed).unwrap();
        assert!(remove_journals_files(&doomed, "").unwrap());
    }
}
