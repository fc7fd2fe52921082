//! Tells the members of an ensemble apart by their directories, where those may have another path on each machine.
//!
//! In `/disk0/member1` and `/disk1/member1`, the start of the path belongs to the machine and the end to the job. So a
//! job is known by the end on which all its first machines agree. If they all have one path, that is the whole of it.

use serde::{Deserialize, Serialize};
use std::path::Path;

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
}
