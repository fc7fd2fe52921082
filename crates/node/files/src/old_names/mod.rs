//! The names that a moved run's directory has had. They belong to the directory, and so to every job that runs in it.

mod note;

use crate::real_temporary::end_of;
use cutline_undo::identity::moved;
pub use note::Note;
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};

/// The hidden directory beside `end` that has what cutline keeps about that name.
pub fn door_of(end: &Path) -> PathBuf {
    end.with_file_name(OsString::from_iter([
        ".".as_ref(),
        end.file_name().unwrap_or_default(),
        ".cutline".as_ref(),
    ]))
}

/// What a relative link in `directory` has to say instead of `target`, if that goes by one of the `former` names of `root`.
/// A program may have worked it out as text, from any name of the directory to any name of the file.
pub(crate) fn lasting_way(directory: &Path, target: &Path, root: &Path, former: &[&Path]) -> Option<PathBuf> {
    let steps_up = target.components().take_while(|it| !matches!(it, Component::Normal(_)));
    let top = end_of(directory, &PathBuf::from_iter(steps_up));
    if target.is_absolute() || top.starts_with(root) || end_of(directory, target).starts_with(root) {
        return None;
    }
    let spellings = former.iter().filter_map(|it| moved(directory, root, it));
    let mut ends = [directory.into()].into_iter().chain(spellings).map(|it: PathBuf| end_of(&it, target));
    let end = ends.find_map(|end| former.iter().chain([&root]).find_map(|it| moved(&end, it, root)))?;
    let common = directory.components().zip(end.components()).take_while(|(one, other)| one == other).count();
    let up = directory.components().skip(common).map(|_| Component::ParentDir);
    let way = PathBuf::from_iter(up.chain(end.components().skip(common)));
    Some(if way.as_os_str().is_empty() { ".".into() } else { way })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B3548.
    #[test]
    fn a_relative_link_goes_by_no_old_name() {
        let (root, former) = (Path::new("/a/b/member"), [Path::new("/a/b/w"), Path::new("/s/w")]);
        for (directory, target, lasting) in [
            ("/a/b/member", "../w/history", Some("history")),
            ("/a/b/member", "../w", Some(".")),
            ("/a/b/member/sub", "../../../../s/w/history", Some("../history")),
            ("/a/b/member/sub", "../../../a/b/member/sub/x", Some("x")),
            ("/a/b/out", "../w/history", Some("../member/history")),
            ("/a/b", "w/history", Some("member/history")),
            ("/a/b/member/sub", "../w/history", None),
            ("/a/b/member", "../w.0/history", None),
            ("/a/b/member", "../member/history", None),
            ("/a/b/member", "../inputs", None),
        ] {
            let found = lasting_way(directory.as_ref(), target.as_ref(), root, &former);
            assert_eq!(found.as_deref(), lasting.map(Path::new), "{directory} {target}");
        }
    }
}
