//! Tells the members of an ensemble apart by their directories, where those may have another path on each machine.
//!
//! In `/disk0/member1` and `/disk1/member1`, the start of the path belongs to the machine and the end to the job. So a
//! job is known by the end on which all its first machines agree. If they all have one path, that is the whole of it.
//!
//! `member1/node0` and `member1/node1` have no such end. So the record also lists the machines' whole paths, and a commit
//! is resumed only by a group in which some machine has one of them.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

/// The paths of earlier machines are forgotten once they outnumber those of the present ones by this many.
const FORMER_PATHS_MAX: usize = 1024;

/// The working directory, and then where each program's `--wdir` leads. Each is a path or the end of one. It is empty if
/// it is compared in another way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Directories(pub Vec<String>);

impl Directories {
    /// The ends that all of these have in common.
    pub(crate) fn common<'a>(mut all: impl Iterator<Item = &'a Self>) -> Self {
        let first = all.next().cloned().unwrap_or_default();
        all.fold(first, |common, next| {
            Self(common.0.iter().zip(&next.0).map(|(one, other)| common_end(one, other)).collect())
        })
    }

    /// The first of these that a machine's `own` does not end with, and that one.
    pub fn find_other<'a>(&'a self, own: &'a Self) -> Option<(&'a str, &'a str)> {
        let pairs = self.0.iter().zip(&own.0).map(|(end, own)| (end.as_str(), own.as_str()));
        pairs.into_iter().find(|(end, own)| !own.is_empty() && !Path::new(own).ends_with(end))
    }

    /// Why a machine that is in `own` does not belong to the job that has these.
    pub fn objection(&self, own: &Self) -> Option<String> {
        let (end, own) = self.find_other(own)?;
        let theirs = if end.starts_with('/') { end.to_owned() } else { format!(".../{end}") };
        Some(format!(
            "this job runs in {theirs}, and this command is for {own}; run it there, or give another job a --key, \
             a --dir and an --archive of its own. If it is the same job, add --start-anywhere"
        ))
    }
}

/// The whole paths of one machine's [`Directories`], or of all the machines that have run a job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownPaths {
    hashes: BTreeSet<u64>,
    /// One of them, for messages.
    example: String,
}

impl KnownPaths {
    /// `masked` is `literal` with a placeholder for each part that changes from one allocation to the next.
    pub fn of_machine(literal: &Directories, masked: &Directories) -> Self {
        let hash = |it: &Directories| {
            let hash = blake3::hash(it.0.join("\0").as_bytes());
            u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
        };
        let example = literal.0.iter().find(|it| !it.is_empty());
        example.map_or_else(Self::default, |it| Self {
            hashes: [literal, masked].map(hash).into(),
            example: it.clone(),
        })
    }

    /// Also true if either has no directory that is compared in this way.
    pub fn include(&self, machine: &Self) -> bool {
        self.hashes.is_empty() || machine.hashes.is_empty() || !self.hashes.is_disjoint(&machine.hashes)
    }

    pub(crate) fn add<'a>(&mut self, machines: impl Iterator<Item = &'a Self>) {
        let mut present = BTreeSet::new();
        for machine in machines {
            present.extend(&machine.hashes);
            if self.example.is_empty() {
                self.example.clone_from(&machine.example);
            }
        }
        if self.hashes.len() > 2 * present.len() + FORMER_PATHS_MAX {
            self.hashes.clear();
        }
        self.hashes.append(&mut present);
    }

    /// Why a new group of these `machines` may be another experiment's.
    pub(crate) fn objection(&self, machines: &[&Self]) -> Option<String> {
        let own = machines.first().filter(|_| !machines.iter().any(|it| self.include(it)))?;
        Some(format!(
            "this job has run in directories such as {}, and no machine of this command is in one of them (one is in \
             {}); run it there, or give another job a --key, a --dir and an --archive of its own. If it is the same \
             job, add --start-anywhere",
            self.example, own.example
        ))
    }
}

fn common_end(one: &str, other: &str) -> String {
    let pairs = one.rsplit('/').zip(other.rsplit('/'));
    let mut names = Vec::from_iter(pairs.map_while(|(one, other)| (one == other).then_some(one)));
    names.reverse();
    names.join("/")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(first: &[&str], later: &str) -> bool {
        let of = |path: &str| Directories(vec![path.into()]);
        let first = Vec::from_iter(first.iter().map(|path| of(path)));
        Directories::common(first.iter()).find_other(&of(later)).is_none()
    }

    #[test]
    fn a_job_is_known_by_what_the_paths_of_its_machines_have_in_common() {
        assert!(admits(&["/disk0/member1", "/disk1/member1"], "/disk7/member1"));
        assert!(!admits(&["/disk0/member1", "/disk1/member1"], "/disk0/member11"));
        assert!(admits(&["/scratch/one/run", "/scratch/one/run"], "/scratch/one/run"));
        assert!(!admits(&["/scratch/one/run", "/scratch/one/run"], "/scratch/two/run"));
        assert!(admits(&["/scratch/node0", "/scratch/node1"], "/elsewhere"));
        assert!(admits(&["run", "run"], "/tmp/job2/run"));
    }

    #[test]
    fn a_group_resumes_a_job_only_if_one_of_its_machines_has_a_known_path() {
        let machine = |path: &&str| {
            let masked = path.replace("job1", "*").replace("job2", "*");
            KnownPaths::of_machine(&Directories(vec![path.to_string()]), &Directories(vec![masked]))
        };
        for (first, later, resumes) in [
            (["/one/node0", "/one/node1"], ["/one/node1", "/one/node2"], true),
            (["/one/node0", "/one/node1"], ["/two/node0", "/two/node1"], false),
            (["/one/node0", "/one/node1"], ["/one/node2", "/one/node3"], false),
            (["/one/job1", "/one/job1"], ["/one/job2", "/one/job2"], true),
            (["/one/job1", "/one/job1"], ["/two/job2", "/two/job2"], false),
            (["", ""], ["", ""], true),
        ] {
            let mut known = KnownPaths::default();
            known.add(first.each_ref().map(machine).iter());
            let objection = known.objection(&later.each_ref().map(machine).each_ref());
            assert_eq!(objection.is_none(), resumes, "{first:?}, then {later:?}");
        }
    }
}
