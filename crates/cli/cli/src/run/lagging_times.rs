//! Refuses a GPFS that shows a write in a file's times only minutes later. An edit of a large or open input could be missed there.

use crate::refusal::Refusal;
use cutline_agent::say;
use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Command, Stdio};

/// Nothing but this program of GPFS's shows the setting.
const MMLSFS: &str = "/usr/lpp/mmfs/bin/mmlsfs";

/// For the directory in which a new job works. Inputs may lie on any other GPFS, so one that lags gets a warning, as does one that gives no answer.
pub(super) fn check(directory: &Path) -> Result<(), Refusal> {
    let mounts = Path::new(MMLSFS).exists().then(|| std::fs::read_to_string("/proc/self/mounts").ok());
    let (mounts, real) = (mounts.flatten().unwrap_or_default(), directory.canonicalize().unwrap_or_default());
    let ask = |device: &str| {
        let asked = Command::new("timeout").args(["20", MMLSFS, device, "-E"]).stdin(Stdio::null()).output();
        has_lagging_times(&String::from_utf8_lossy(&asked.ok()?.stdout))
    };
    let devices = BTreeSet::from_iter(rows(&mounts).filter(|it| it[2] == "gpfs").map(|it| it[0]));
    let answers = std::thread::scope(|scope| {
        let asked = Vec::from_iter(devices.iter().map(|it| scope.spawn(move || ask(it))));
        Vec::from_iter(asked.into_iter().map(|it| it.join().ok().flatten()))
    });
    for (device, lags) in devices.into_iter().zip(answers) {
        match lags {
            Some(true) if gpfs_device(&mounts, &real) == Some(device) => return refuse(directory),
            Some(true) => say!(
                "cutline: warning: file times lag on the GPFS {device}, so an edit of an input there could be missed"
            ),
            None => say!(
                "cutline: warning: mmlsfs does not say whether file times lag on the GPFS {device}; if they do, an edit of an input there could be missed"
            ),
            Some(false) => {}
        }
    }
    Ok(())
}

fn refuse(directory: &Path) -> Result<(), Refusal> {
    Err(Refusal::usage(
        format!(
            "{} is on a GPFS whose file times lag, so an edit of an input could be missed",
            directory.display()
        ),
        "work on another file system, or ask its administrator to restore the default with `mmchfs DEVICE -E yes`",
    ))
}

/// The device, the place and the kind of each mount.
fn rows(mounts: &str) -> impl Iterator<Item = [&str; 3]> {
    mounts.lines().filter_map(|it| Vec::from_iter(it.split(' ')).first_chunk::<3>().copied())
}

fn gpfs_device<'a>(mounts: &'a str, path: &Path) -> Option<&'a str> {
    let [device, _, kind] = rows(mounts).filter(|it| path.starts_with(it[1])).max_by_key(|it| it[1].len())?;
    (kind == "gpfs").then_some(device)
}

fn has_lagging_times(listing: &str) -> Option<bool> {
    let says =
        |value| listing.to_lowercase().lines().any(|it| it.split_whitespace().take(2).eq(["-e", value]));
    (says("no") || says("yes")).then(|| says("no"))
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
            assert_eq!(has_lagging_times(&listing), Some(lags));
        }
        assert_eq!(has_lagging_times(""), None);
    }
}
