//! Refuses a GPFS that shows a write in a file's times only minutes later. An edit of a large or open input could be missed there.

use crate::refusal::Refusal;
use cutline_agent::Config;
use cutline_files::lagging_times::{Mount, RISK, ask, cure, doubtful, mount_table, mounts_in};
use std::path::{Path, PathBuf};

/// For a new job. It is refused here for a GPFS that its command names or works in, and by a rank that opens an input on any other.
pub(super) fn check(config: &Config) -> Result<(), Refusal> {
    for warning in judge(&mount_table(), || named_paths(config), ask)? {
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

/// Returns the warnings.
fn judge(
    table: &str,
    named: impl FnOnce() -> Vec<PathBuf>,
    ask: impl Fn(&str) -> String + Sync,
) -> Result<Vec<String>, Refusal> {
    let mounts = mounts_in(table);
    let doubtful = doubtful(&mounts, ask);
    let named = if doubtful.is_empty() { Vec::new() } else { named() };
    let mount_of =
        |path: &Path| mounts.iter().filter(|it| path.starts_with(it[1])).max_by_key(|it| it[1].len());
    let verdict = |(mount @ [device, place, _], lags): (Mount, bool)| match (
        lags,
        named.iter().find(|it| mount_of(it) == Some(&mount)),
    ) {
        (false, _) => {
            Ok(format!("`mmlsfs {device} -E` does not say whether file times lag in {place}, {RISK}"))
        }
        (_, None) => {
            Ok(format!("{place} is a GPFS whose file times lag, so the job may read no input there"))
        }
        (_, Some(path)) => Err(Refusal::usage(
            format!("{} is on a GPFS whose file times lag, {RISK}", path.display()),
            cure(device),
        )),
    };
    doubtful.into_iter().map(verdict).collect()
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
