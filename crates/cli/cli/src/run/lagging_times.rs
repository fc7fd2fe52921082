//! Refuses a GPFS that shows a write in a file's times only minutes later. An edit of a large or open input could be missed there.

use crate::refusal::Refusal;
use std::path::Path;
use std::process::{Command, Stdio};

/// Nothing but this program of GPFS's shows the setting.
const MMLSFS: &str = "/usr/lpp/mmfs/bin/mmlsfs";

/// For the directory in which a new job works. Where the setting cannot be had, it is taken to be the default.
pub(super) fn check(directory: &Path) -> Result<(), Refusal> {
    let mounts = Path::new(MMLSFS).exists().then(|| std::fs::read_to_string("/proc/self/mounts").ok());
    let (mounts, real) = (mounts.flatten().unwrap_or_default(), directory.canonicalize().unwrap_or_default());
    let Some(device) = gpfs_device(&mounts, &real) else { return Ok(()) };
    let asked = Command::new("timeout").args(["20", MMLSFS, device, "-E"]).stdin(Stdio::null()).output();
    if !asked.is_ok_and(|it| has_lagging_times(&String::from_utf8_lossy(&it.stdout))) {
        return Ok(());
    }
    Err(Refusal::usage(
        format!(
            "{} is on a GPFS whose file times lag, so an edit of an input could be missed",
            directory.display()
        ),
        "work on another file system, or ask its administrator to restore the default with `mmchfs DEVICE -E yes`",
    ))
}

fn gpfs_device<'a>(mounts: &'a str, path: &Path) -> Option<&'a str> {
    let rows = mounts.lines().filter_map(|it| Vec::from_iter(it.split(' ')).first_chunk::<3>().copied());
    let [device, _, kind] = rows.filter(|it| path.starts_with(it[1])).max_by_key(|it| it[1].len())?;
    (kind == "gpfs").then_some(device)
}

fn has_lagging_times(listing: &str) -> bool {
    listing.to_lowercase().lines().any(|it| it.split_whitespace().take(2).eq(["-e", "no"]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gpfs_that_says_so_has_lagging_times() {
        let mounts = "/dev/sda / ext4 rw 0 0\nfs1 /work gpfs rw 0 0\nnone /work/fast tmpfs rw 0 0\n";
        for (path, device) in [("/work/run", Some("fs1")), ("/workshop", None), ("/work/fast/run", None)] {
            assert_eq!(gpfs_device(mounts, Path::new(path)), device, "{path}");
        }
        for (value, lags) in [("No", true), ("no", true), ("Yes", false)] {
            let listing = format!("flag value description\n -E   {value}   Exact mtime mount option\n");
            assert_eq!(has_lagging_times(&listing), lags);
        }
    }
}
