//! What a command left behind, and how two runs are compared.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

#[derive(Clone, Debug)]
pub struct Outcome {
    /// As a shell gives it: 128 + N for a death by signal N.
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    pub(crate) fn new(status: ExitStatus, stdout: String, stderr: String) -> Self {
        Self { code: status.code().unwrap_or_else(|| 128 + status.signal().unwrap()), stdout, stderr }
    }

    #[track_caller]
    pub fn exits_with(self, code: i32) -> Self {
        assert_eq!(self.code, code, "wrong exit code; standard error ends:\n{}", tail(&self.stderr, 30));
        self
    }

    /// Asserts that standard error mentions this.
    #[track_caller]
    pub fn says(self, words: &str) -> Self {
        assert!(self.stderr.contains(words), "{words:?} is not in:\n{}", tail(&self.stderr, 30));
        self
    }

    #[track_caller]
    pub fn json(&self) -> serde_json::Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error} in {self:#?}"))
    }
}

/// For output from several ranks, whose interleaving MPI leaves open: gathers the lines that begin alike up
/// to their first colon (`rank 3: ...`), and keeps the order within each group.
pub fn grouped_by_rank(output: &str) -> String {
    let mut lines: Vec<_> = output.split_inclusive('\n').collect();
    lines.sort_by_key(|line| line.split_once(':').map(|(label, _)| label));
    lines.concat()
}

pub(crate) fn without_repeats(output: &str) -> String {
    let mut seen = BTreeSet::new();
    output.split_inclusive('\n').filter(|&line| seen.insert(line)).collect()
}

pub(crate) fn tail(text: &str, count: usize) -> String {
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(count)..].join("\n")
}

#[track_caller]
pub fn assert_same_text(plain: &str, protected: &str) {
    let (mut expected, mut found) = (plain.split_inclusive('\n'), protected.split_inclusive('\n'));
    for number in 1.. {
        match (expected.next(), found.next()) {
            (None, None) => return,
            (expected, found) => assert_eq!(found, expected, "line {number} (left) is not the plain run's"),
        }
    }
}

/// Names, kinds, permissions, link targets and contents.
#[track_caller]
pub(crate) fn assert_same_tree(plain: &Path, protected: &Path, ignored: &[PathBuf]) {
    let (expected, found) = (entries(plain), entries(protected));
    let names: BTreeSet<_> = expected.keys().chain(found.keys()).collect();
    for name in names.into_iter().filter(|name| !ignored.iter().any(|ignored| name.starts_with(ignored))) {
        assert_eq!(found.get(name), expected.get(name), "{name:?} (left) is not as in the plain run");
        if let Entry::File { .. } = expected[name] {
            let [expected, found] = [plain, protected].map(|root| fs::read(root.join(name)).unwrap());
            let difference = expected.iter().zip(&found).position(|(expected, found)| expected != found);
            assert_eq!(difference, None, "{name:?} differs from the plain run's at this byte");
        }
    }
}

#[derive(Debug, PartialEq)]
enum Entry {
    File { mode: u32, bytes: u64 },
    Link(PathBuf),
    Other { mode: u32 },
}

fn entries(root: &Path) -> BTreeMap<PathBuf, Entry> {
    let mut entries = BTreeMap::new();
    let mut folders = vec![root.to_owned()];
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let metadata = path.symlink_metadata().unwrap();
            let mode = metadata.permissions().mode();
            let entry = match fs::read_link(&path) {
                Ok(target) => Entry::Link(target.strip_prefix(root).unwrap_or(&target).to_owned()),
                Err(_) if metadata.is_file() => Entry::File { mode, bytes: metadata.len() },
                Err(_) => Entry::Other { mode },
            };
            entries.insert(path.strip_prefix(root).unwrap().to_owned(), entry);
            folders.extend(metadata.is_dir().then_some(path));
        }
    }
    entries
}
