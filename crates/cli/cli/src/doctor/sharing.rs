//! Tries one directory from all nodes at once: whether they see it, whether its locks hold between them, and whether
//! writes to one file from all of them are kept.

use super::Finding;
use rustix::fs::{FlockOperation, fcntl_lock, flock};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

/// Less than a page and no divisor of one, so that nodes share pages.
const PIECE_BYTES: usize = 1000;
const PIECES_PER_NODE: u64 = 8;
const CLOCK_ERROR_MAX_S: f64 = 2.0;

type Lock = fn(&File, FlockOperation) -> rustix::io::Result<()>;
const LOCKS: [(&str, Lock); 2] =
    [("fcntl", |file, how| fcntl_lock(file, how)), ("flock", |file, how| flock(file, how))];

/// What one node has found.
#[derive(Serialize, Deserialize)]
pub(super) struct Seen {
    /// Taken by making a file that must not exist.
    number: u32,
    /// The kinds that it could take, though the command holds them.
    broken_locks: Vec<String>,
    /// A new file's time, less the node's own clock.
    clock_error_s: f64,
    inode: u64,
}

/// Holds the locks while the nodes try them.
pub(super) struct Prepared {
    _locked: Vec<File>,
}

pub(super) fn prepare(folder: &Path) -> io::Result<Prepared> {
    File::create(folder.join("shared"))?.sync_all()?;
    let lock = |(name, lock): (&str, Lock)| {
        let file = File::create(folder.join(name))?;
        lock(&file, FlockOperation::NonBlockingLockExclusive)?;
        Ok(file)
    };
    Ok(Prepared { _locked: LOCKS.into_iter().map(lock).collect::<io::Result<_>>()? })
}

/// On each of so many nodes.
pub(super) fn take_part(folder: &Path, nodes: u32) -> io::Result<Seen> {
    let open = |name: &str| File::options().write(true).open(folder.join(name));
    let (shared, first) =
        (open("shared")?, std::env::var("SLURM_NODEID").ok().and_then(|it| it.parse().ok()));
    let claim = |number: u32| match File::create_new(folder.join(format!("node.{number}"))) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => None,
        made => Some(made.map(|file| (number, file))),
    };
    let before = SystemTime::now();
    let claimed = (first.into_iter().chain(0..nodes).filter(|it| *it < nodes)).find_map(claim);
    let (number, own) =
        claimed.unwrap_or_else(|| Err(io::Error::other("more nodes answer than there are")))?;
    let (made, after) = (own.metadata()?.modified()?, SystemTime::now());
    let seconds = |late: SystemTime, early| late.duration_since(early).map_or(0.0, |it| it.as_secs_f64());
    let mut broken_locks = Vec::new();
    for (name, lock) in LOCKS {
        match lock(&open(name)?, FlockOperation::NonBlockingLockExclusive) {
            Err(rustix::io::Errno::AGAIN | rustix::io::Errno::ACCESS) => {}
            _ => broken_locks.push(name.into()),
        }
    }
    for round in 0..PIECES_PER_NODE {
        let at = round * u64::from(nodes) + u64::from(number);
        shared.write_all_at(&piece(at), at * PIECE_BYTES as u64)?;
    }
    shared.sync_all()?;
    let clock_error_s = seconds(made, after) - seconds(before, made);
    Ok(Seen { number, broken_locks, clock_error_s, inode: shared.metadata()?.ino() })
}

fn piece(at: u64) -> Vec<u8> {
    (at + 1).to_le_bytes().repeat(PIECE_BYTES / size_of::<u64>())
}

/// `seen` has the answers of those that have taken part, each with its name.
pub(super) fn judge(folder: &Path, nodes: u32, seen: &[(&str, &Seen)]) -> Vec<Finding> {
    let (count, shared) = (seen.len(), fs::read(folder.join("shared")).unwrap_or_default());
    let those = |is_wrong: &dyn Fn(&Seen) -> bool| {
        let names = Vec::from_iter(seen.iter().filter(|it| is_wrong(it.1)).map(|it| it.0));
        (!names.is_empty()).then(|| super::allocation::list(&names))
    };
    let is_lost = |node: &Seen| {
        let mut places = (0..PIECES_PER_NODE).map(|round| round * u64::from(nodes) + u64::from(node.number));
        places.any(|at| shared.chunks(PIECE_BYTES).nth(at as usize) != Some(&piece(at)))
    };
    let inode = folder.join("shared").metadata().map_or(0, |it| it.ino());
    let locks = match those(&|it| !it.broken_locks.is_empty()) {
        None => Finding::new("locks", format!("fcntl and flock hold on all {count} nodes")),
        Some(names) => {
            let kinds =
                seen.iter().map(|it| &it.1.broken_locks).max_by_key(|it| it.len()).map(|it| it.join(" and "));
            Finding::new("locks", format!("{} did not keep out {names}", kinds.unwrap_or_default()))
                .fails_if(true, "ask for a mount whose locks hold between machines (on Lustre, -o flock)")
        }
    };
    let has_twin = |node: &Seen| seen.iter().filter(|it| it.1.number == node.number).count() > 1;
    let flaw = (those(&has_twin).map(|it| format!("{it} made the same new file, which only one may")))
        .or_else(|| those(&is_lost).map(|it| format!("what {it} wrote to a shared file is lost")))
        .or_else(|| {
            those(&|it| it.inode != inode).map(|it| format!("a file has another inode number on {it}"))
        });
    let writes = match flaw {
        None => Finding::new(
            "writes",
            format!("{count} nodes wrote to the same pages of one file, and all was kept"),
        ),
        Some(flaw) => Finding::new("writes", flaw).fails_if(true, "work on another file system or mount"),
    };
    let worst = seen.iter().map(|it| it.1.clock_error_s.abs()).fold(0.0, f64::max);
    let astray = those(&|it| it.clock_error_s.abs() > CLOCK_ERROR_MAX_S);
    let clocks = Finding::new("clocks", format!("within {worst:.1} s of the times that files get")).warns_if(
        astray.is_some(),
        format!("have the clocks of {} set by the file server's", astray.unwrap_or_default()),
    );
    vec![locks, writes, clocks]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::doctor::Verdict;

    #[test]
    fn locks_that_do_not_hold_and_writes_that_are_lost_are_put_down_to_their_nodes() {
        let folder = tempfile::tempdir().unwrap();
        drop(prepare(folder.path()).unwrap());
        let [first, mut second] = [(); 2].map(|()| take_part(folder.path(), 2).unwrap());
        assert_eq!(first.broken_locks, ["fcntl", "flock"]);
        second.broken_locks.clear();
        let failures = || {
            let findings = judge(folder.path(), 2, &[("a", &first), ("b", &second)]);
            Vec::from_iter(
                findings.into_iter().filter(|it| it.verdict == Verdict::Failure).map(|it| it.found),
            )
        };
        assert_eq!(failures(), ["fcntl and flock did not keep out a"]);
        let shared = File::options().write(true).open(folder.path().join("shared")).unwrap();
        shared.write_all_at(&[9], 3 * PIECE_BYTES as u64).unwrap();
        assert_eq!(failures()[1], "what b wrote to a shared file is lost");
    }
}
