//! Which journal protects which file.
//!
//! A journal must share the fate of its files, and everybody who changes a file must use the same journal.

use crate::identity::{Medium, RawPath, Status, hash_path};
use crate::journal::Journal;
use cutline_protocol::{JobId, Secret};
use rustix::fs::{Access, Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::{Path, PathBuf};

/// How the name of a journal begins when it lies among the job's files.
pub(crate) const HIDDEN_PREFIX: &str = ".cutline-";

/// Where a job keeps its files, and what the user has said about them.
#[derive(Clone, Debug, Default)]
pub struct Places {
    pub job: JobId,
    /// Authenticates undo records. It is the same on every machine and in every allocation.
    pub undo_key: Secret,
    /// The programs and their arguments.
    pub command: String,
    /// Where the journal of shared files goes. By default, a hidden folder beside them.
    pub shared_journal: Option<PathBuf>,
    /// Where the journal of this machine's own files goes, unless the working folder is its own too.
    pub local_journal: PathBuf,
    /// A folder that is this node's alone, and in which no journal of shared files lies.
    pub own_folder: PathBuf,
    /// Where the ranks start.
    pub working_folder: PathBuf,
    /// Folders that every machine sees, whatever the type of their file system.
    pub shared: Vec<PathBuf>,
    /// Folders of which each machine has its own, whatever the type of their file system.
    pub local: Vec<PathBuf>,
    /// Files and folders that are neither rolled back nor carried along.
    pub excluded: Vec<PathBuf>,
}

impl Places {
    /// Where the node notes that it has run ranks.
    pub(crate) fn memento(&self) -> PathBuf {
        self.own_folder.join(format!("ran.{}", self.job))
    }

    /// Tells this node from others that use the same disk.
    pub(crate) fn signature(&self) -> String {
        format!("{:016x}", hash_path(&self.local_journal))
    }
}

/// Files that share a fate, and so a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Domain {
    /// Every machine sees them, and they outlive any.
    Shared,
    /// On the same file system as the working folder. The journal lies in that folder, so nodes that turn
    /// out to share it share the journal too, without anybody having to know.
    Working,
    /// Anywhere else on this machine.
    Local,
}

impl Domain {
    pub(crate) const ALL: [Self; 3] = [Self::Shared, Self::Working, Self::Local];

    /// Whether the files die with the machine, and so must be in the snapshot.
    pub(crate) fn travels(self) -> bool {
        self != Self::Shared
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Rule {
    Shared,
    Local,
    Excluded,
}

/// [`Places`], as found on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    journals: [Option<RawPath>; 3],
    trace: Option<RawPath>,
    pub memento: RawPath,
    pub undo_key: Secret,
    working_device: u64,
    rules: Vec<(RawPath, Rule)>,
}

impl Layout {
    pub(crate) fn find(places: &Places) -> Self {
        let working = canonical(&places.working_folder);
        let given = [
            (&places.shared, Rule::Shared),
            (&places.local, Rule::Local),
            (&places.excluded, Rule::Excluded),
        ];
        let rules = given.iter().flat_map(|(paths, rule)| {
            paths.iter().map(|path| (RawPath::from(&canonical(&working.join(path))), *rule))
        });
        let working_device = Status::at(&working).map_or(0, |status| status.inode().0);
        let (memento, rules) = (RawPath::from(&places.memento()), rules.collect());
        let mut layout = Self {
            journals: [None, None, None],
            trace: None,
            memento,
            undo_key: places.undo_key,
            working_device,
            rules,
        };

        let inside = |folder: &Path| RawPath::from(&canonical(folder).join(places.job.to_string()));
        let hidden_in = |folder: &Path| RawPath::from(&folder.join(format!("{HIDDEN_PREFIX}{}", places.job)));
        let home = std::env::var_os("HOME").map(PathBuf::from);
        let candidates = [&working].into_iter().chain(&places.shared).chain(&home);
        let shared = candidates
            .map(|folder| canonical(&working.join(folder)))
            .find(|folder| layout.is_shared_folder(folder) && is_writable(folder));
        let on_working =
            (!layout.is_shared_folder(&working) && is_writable(&working)).then(|| hidden_in(&working));
        // A node's own folder may be wiped while the machine's other disks stay as they are.
        let local = match &on_working {
            Some(folder) => RawPath::from(&folder.join(format!("own.{}", places.signature()))),
            None => inside(&places.local_journal.join("own")),
        };
        let shared = places.shared_journal.as_deref().map(inside).or(shared.as_deref().map(hidden_in));
        // Wherever the local journal is not.
        layout.trace = match &on_working {
            Some(_) => Some(inside(&places.local_journal.join("trace"))),
            None => shared.as_ref().map(|it| (&it.join(format!("trace.{}", places.signature()))).into()),
        };
        layout.journals = [shared, on_working, Some(local)];
        layout
    }

    pub(crate) fn journal(&self, domain: Domain) -> Option<Journal> {
        self.journals[domain as usize].as_deref().map(Journal::at)
    }

    pub(crate) fn journals(&self) -> impl Iterator<Item = (Domain, Journal)> {
        Domain::ALL.into_iter().filter_map(|domain| Some((domain, self.journal(domain)?)))
    }

    /// See [`crate::journal::trace`].
    pub(crate) fn trace(&self) -> Option<Journal> {
        self.trace.as_deref().map(Journal::at)
    }

    /// The working folder, if it is this machine's own and holds a journal.
    pub(crate) fn own_working_folder(&self) -> Option<&Path> {
        self.journals[Domain::Working as usize].as_deref()?.parent()
    }

    /// The local journals and traces, of any node, that can be seen from here.
    pub(crate) fn neighbours(&self) -> Vec<Journal> {
        let common = self.journals().filter(|(domain, _)| *domain != Domain::Local);
        let entries = common.flat_map(|(_, it)| std::fs::read_dir(it.folder).into_iter().flatten().flatten());
        let is_a_nodes = |path: &PathBuf| path.file_stem().is_some_and(|it| it == "own" || it == "trace");
        entries.map(|entry| entry.path()).filter(is_a_nodes).map(|folder| Journal { folder }).collect()
    }

    /// Where files of `domain` that come from another machine are looked after on this one.
    pub(crate) fn nearest(&self, domain: Domain) -> (Domain, Journal) {
        let found = [domain, Domain::Local].into_iter().find_map(|it| Some((it, self.journal(it)?)));
        found.expect("there is always a local journal")
    }

    /// The domain whose journal `path` is a part of.
    pub(crate) fn owner(&self, path: &Path) -> Option<Domain> {
        let holds =
            |domain: &Domain| self.journals[*domain as usize].as_deref().map(|it| path.starts_with(it));
        Domain::ALL.into_iter().rfind(|domain| holds(domain) == Some(true))
    }

    /// Python's caches are shared with other jobs, and mend themselves.
    pub(crate) fn excludes(&self, path: &Path) -> bool {
        let is_cache = path.iter().any(|part| part == "__pycache__");
        is_cache || self.rule(path, |_| true) == Some(Rule::Excluded)
    }

    pub(crate) fn is_declared_local(&self, path: &Path) -> bool {
        self.rule(path, |rule| rule != Rule::Excluded) == Some(Rule::Local)
    }

    pub(crate) fn declares_any_local(&self) -> bool {
        self.rules.iter().any(|(_, rule)| *rule == Rule::Local)
    }

    pub(crate) fn domain(&self, path: &Path, medium: Medium, device: u64) -> Domain {
        let on_working = device == self.working_device && self.journals[Domain::Working as usize].is_some();
        self.owner(path).unwrap_or(match (self.is_shared(path, medium), on_working) {
            (true, _) => Domain::Shared,
            (false, true) => Domain::Working,
            (false, false) => Domain::Local,
        })
    }

    fn is_shared(&self, path: &Path, medium: Medium) -> bool {
        let rule = self.rule(path, |rule| rule != Rule::Excluded);
        rule.map_or(medium == Medium::Network, |rule| rule == Rule::Shared)
    }

    fn is_shared_folder(&self, folder: &Path) -> bool {
        medium_at(folder).is_ok_and(|medium| self.is_shared(folder, medium))
    }

    /// The rule about the innermost folder decides.
    fn rule(&self, path: &Path, counts: impl Fn(Rule) -> bool) -> Option<Rule> {
        let matching = self.rules.iter().filter(|(top, rule)| counts(*rule) && path.starts_with(&**top));
        matching.max_by_key(|(top, _)| top.as_os_str().len()).map(|(_, rule)| *rule)
    }
}

pub(crate) fn medium_at(path: &Path) -> io::Result<Medium> {
    Medium::of(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

fn is_writable(folder: &Path) -> bool {
    rustix::fs::access(folder, Access::WRITE_OK).is_ok()
}

/// Resolves links in as much of `path` as exists yet.
fn canonical(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let resolved = |top: &Path| crate::identity::moved(&path, top, &top.canonicalize().ok()?);
    path.ancestors().find_map(resolved).unwrap_or_else(|| path.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_rule_decides_and_the_file_system_only_without_one() {
        let layout = Layout::find(&Places {
            working_folder: std::env::temp_dir(),
            shared: vec!["/data".into()],
            local: vec!["/data/scratch".into()],
            excluded: vec!["/data/trace".into()],
            ..Places::default()
        });
        let domain = |path: &str, medium| layout.domain(Path::new(path), medium, u64::MAX);
        assert_eq!(domain("/data/out.nc", Medium::Attached), Domain::Shared);
        assert_eq!(domain("/data/scratch/a", Medium::Network), Domain::Local);
        assert_eq!(domain("/database/a", Medium::Attached), Domain::Local);
        assert_eq!(domain("/elsewhere/a", Medium::Network), Domain::Shared);
        assert!(layout.excludes(Path::new("/data/trace/0")) && !layout.excludes(Path::new("/data/traces")));
    }
}
