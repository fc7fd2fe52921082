//! Recognises a moved job's command, whose words may name its directory, as in `$PWD/model`.

use crate::refusal::Refusal;
use anyhow::{Context, bail};
use cutline_agent::Config;
use cutline_files::Arrival;
use cutline_protocol::moves::replace_directories;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// For a command that has found no such job to take in, and would start it from the beginning among its own output.
pub(crate) fn check_none_is_stranded(config: &Config, is_fresh: bool) -> anyhow::Result<()> {
    let here = config.working_folder.to_string_lossy();
    for arrival in Arrival::all_in(&config.working_folder) {
        let (root, command) = (arrival.list.root.display(), config.signed_command());
        let is_same = arrival.list.command == command
            || *arrival.list.command == spell_as_then(&arrival, command.as_ref());
        if is_same && is_fresh {
            arrival
                .remove_journal()
                .with_context(|| format!("cannot remove {}", arrival.journal.display()))?;
        } else if is_same && !arrival.is_checked() {
            let state =
                Vec::from_iter(arrival.list.state.iter().map(|it| it.display().to_string())).join(" and ");
            bail!(Refusal::not_intact(
                format!(
                    "{here} has been copied from the suspended run in {root}, and this command does not find the \
                     snapshots of that suspension, which were in {state}"
                ),
                "copy those too, and name the copy with --archive or --dir; if this is a second copy over the first, \
                 copy into an empty directory; or start anew with --fresh",
            ));
        }
    }
    Ok(())
}

/// The default archive's name follows from the command's words, in which `$PWD` has changed with a move. `name` gives it
/// for a spelling of them. A link from the new name to the old one leads all later commands there.
pub(crate) fn follow_name(name: impl Fn(&dyn Fn(&OsStr) -> OsString) -> PathBuf) -> PathBuf {
    let follow = |name: PathBuf| {
        // Another user's link stays in the way, where it is refused as in any other path.
        let is_own =
            name.symlink_metadata().is_ok_and(|it| cutline_private::check_owner(it.uid(), &name).is_ok());
        name.read_link()
            .ok()
            .filter(|_| is_own)
            .filter(|it| {
                it.parent() == name.parent()
                    && it.extension().is_some_and(|it| it.as_bytes().starts_with(b"archive-"))
            })
            .unwrap_or(name)
    };
    let own = name(&OsStr::to_owned);
    if own.symlink_metadata().is_err()
        && let Ok(root) = std::env::current_dir()
    {
        let mut former =
            Arrival::all_in(&root).into_iter().map(|it| follow(name(&|word| spell_as_then(&it, word))));
        // Without it, the job is reported as stranded.
        _ = former.find(|it| it.exists()).map(|former| std::os::unix::fs::symlink(former, &own));
    }
    follow(own)
}

/// With the directory where the job was suspended in the place of this one.
fn spell_as_then(arrival: &Arrival, text: &OsStr) -> OsString {
    let spelling = cutline_files::spelling_of(&arrival.root);
    let [spelling, then, here, root] =
        [&spelling, &arrival.list.spelling, &arrival.root, &arrival.list.root].map(|it| it.to_string_lossy());
    OsString::from_vec(replace_directories(text.as_bytes(), &[(&spelling, &then), (&here, &root)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_users_own_link_leads_to_another_archive() {
        let top = tempfile::tempdir().unwrap();
        let [link, other] = ["1", "2"].map(|it| top.path().join(format!(".cutline.archive-{it}")));
        std::os::unix::fs::symlink(&other, &link).unwrap();
        assert_eq!(follow_name(|_| link.clone()), other);
        // Only root can stand in for another user.
        if std::os::unix::fs::lchown(&link, Some(54_321), None).is_ok() {
            assert_eq!(follow_name(|_| link.clone()), link);
        }
    }
}
