//! Finds a GPFS that shows a write in a file's times only minutes later. An edit of a large or open input could be missed there.

use cutline_undo::identity::Status;
use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

/// Nothing but this program of GPFS's shows the setting.
const MMLSFS: &str = "/usr/lpp/mmfs/bin/mmlsfs";
pub const RISK: &str = "so an edit of an input there could be missed";

/// A device, the place where it is mounted, and its type.
pub type Mount<'a> = [&'a str; 3];

pub fn cure(device: &str) -> String {
    format!(
        "use another file system, or ask its administrator to restore the default with `mmchfs {device} -E yes`"
    )
}

pub fn mount_table() -> String {
    std::fs::read_to_string("/proc/self/mounts").unwrap_or_default()
}

pub fn mounts_in(table: &str) -> Vec<Mount<'_>> {
    table.lines().filter_map(|it| Vec::from_iter(it.split(' ')).first_chunk().copied()).collect()
}

pub fn ask(device: &str) -> String {
    let asked = Command::new("timeout").args(["20", MMLSFS, device, "-E"]).stdin(Stdio::null()).output();
    asked.map(|it| String::from_utf8_lossy(&it.stdout).into()).unwrap_or_default()
}

/// Each GPFS whose times are not known to be prompt, with whether they are known to lag. All are asked at once, since each may
/// be slow to answer.
pub fn doubtful<'a>(mounts: &[Mount<'a>], ask: impl Fn(&str) -> String + Sync) -> Vec<(Mount<'a>, bool)> {
    std::thread::scope(|scope| {
        let gpfs = mounts.iter().filter(|it| it[2] == "gpfs");
        let asked = Vec::from_iter(gpfs.map(|it| (*it, scope.spawn(|| has_lagging_times(&ask(it[0]))))));
        let answers = asked.into_iter().map(|(it, answer)| (it, answer.join().ok().flatten()));
        answers.filter(|it| it.1 != Some(false)).map(|(it, lags)| (it, lags.is_some())).collect()
    })
}

fn has_lagging_times(listing: &str) -> Option<bool> {
    let says =
        |value| listing.to_lowercase().lines().any(|it| it.split_whitespace().take(2).eq(["-e", value]));
    (says("no") || says("yes")).then(|| says("no"))
}

/// GPFS's name of each such file system on this machine, by the kernel's number for it.
pub(crate) static LAGGING: LazyLock<BTreeMap<u64, String>> = LazyLock::new(|| {
    let table = mount_table();
    let lagging = doubtful(&mounts_in(&table), ask).into_iter().filter(|(_, lags)| *lags);
    lagging
        .filter_map(|([device, place, _], _)| {
            Some((Status::at(place.as_ref()).ok()?.inode().0, device.into()))
        })
        .collect()
});
