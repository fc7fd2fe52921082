//! Refuses a GPFS that shows a write in a file's times only minutes later. An edit of a large or open input could be missed there.

use crate::refusal::Refusal;
use cutline_agent::Config;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Nothing but this program of GPFS's shows the setting.
const MMLSFS: &str = "/usr/lpp/mmfs/bin/mmlsfs";
const RISK: &str = "so an edit of an input there could be missed";

/// A device, the place where it is mounted, and its type.
type Mount<'a> = [&'a str; 3];

/// For a new job. It may open files on any GPFS, but is refused only for one that its command names or works in.
pub(super) fn check(config: &Config) -> Result<(), Refusal> {
    let table = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    for warning in judge(&table, || named_paths(config), ask)? {
        cutline_agent::say!("cutline: warning: {warning}");
    }
    Ok(())
}

fn named_paths(config: &Config) -> Vec<PathBuf> {
    let mut paths = vec![config.working_folder.clone()];
    paths.extend(config.shared_folders.iter().chain(&config.input_file).cloned());
    for program in &config.programs {
        let folder = config.working_folder.join(program.folder.as_deref().unwrap_or(Path::new("")));
        paths.extend(program.words.iter().skip(1).map(|it| folder.join(it)));
        paths.push(folder);
    }
    paths.iter().filter_map(|it| it.canonicalize().ok()).collect()
}

fn ask(device: &str) -> String {
    let asked = Command::new("timeout").args(["20", MMLSFS, device, "-E"]).stdin(Stdio::null()).output();
    asked.map(|it| String::from_utf8_lossy(&it.stdout).into()).unwrap_or_default()
}

/// Returns the warnings. All are asked at once, since each may be slow to answer.
fn judge(
    table: &str,
    named: impl FnOnce() -> Vec<PathBuf>,
    ask: impl Fn(&str) -> String + Sync,
) -> Result<Vec<String>, Refusal> {
    let rows = table.lines().filter_map(|it| Vec::from_iter(it.split(' ')).first_chunk().copied());
    let mounts: Vec<Mount> = rows.collect();
    let mut doubtful = std::thread::scope(|scope| {
        let gpfs = mounts.iter().filter(|it| it[2] == "gpfs");
        let asked = Vec::from_iter(gpfs.map(|it| (it, scope.spawn(|| has_lagging_times(&ask(it[0]))))));
        Vec::from_iter(asked.into_iter().map(|(it, answer)| (it, answer.join().ok().flatten())))
    });
    doubtful.retain(|(_, lags)| *lags != Some(false));
    let named = if doubtful.is_empty() { Vec::new() } else { named() };
    let mount_of =
        |path: &Path| mounts.iter().filter(|it| path.starts_with(it[1])).max_by_key(|it| it[1].len());
    let verdict = |(mount @ [device, place, _], lags): (&Mount, Option<bool>)| match (
        lags,
        named.iter().find(|it| mount_of(it) == Some(mount)),
    ) {
        (None, _) => {
            Ok(format!("`mmlsfs {device} -E` does not say whether file times lag in {place}, {RISK}"))
        }
        (_, None) => Ok(format!("{place} is a GPFS whose file times lag, {RISK}")),
        (_, Some(path)) => Err(Refusal::usage(
            format!("{} is on a GPFS whose file times lag, {RISK}", path.display()),
            format!(
                "use another file system, or ask its administrator to restore the default with `mmchfs {device} -E yes`"
            ),
        )),
    };
    doubtful.into_iter().map(verdict).collect()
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
    fn every_gpfs_is_asked_and_a_named_one_whose_times_lag_is_refused() {
        let table = "sda / ext4 rw\nfs1 /work gpfs rw\nfs2 /data gpfs rw\nnone /data/fast tmpfs rw\n";
        for (value, input, warnings) in [
            ("Yes", "/data/mesh", Some(0)),
            ("No", "/data/mesh", None),
            ("no", "/data/fast/mesh", Some(1)),
            ("No", "/database", Some(1)),
            ("", "/data/mesh", Some(1)),
        ] {
            let ask = |device: &str| {
                format!(
                    "flag value description\n -E  {}  Exact mtime\n",
                    if device == "fs2" { value } else { "Yes" }
                )
            };
            let verdict = judge(table, || vec!["/work/run".into(), input.into()], ask);
            assert_eq!(verdict.ok().map(|it| it.len()), warnings, "{value} {input}");
        }
    }
}
