//! `cutline files --settled`: the output files that may be moved, compressed or deleted.

use crate::arguments::About;
use crate::job::Job;
use crate::vouching;
use anyhow::{Context, bail};
use cutline_agent::{Config, settled};
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const ENDING_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) fn list_settled(about: &About) -> anyhow::Result<()> {
    let (job, dir) = (Job::find_here(about)?.require_node_directory(about)?, about.dir.display());
    // After the job's end, its nodes take a moment to write the list.
    let deadline = Instant::now() + ENDING_PATIENCE;
    while job.record.exit_code == Some(0)
        && job.layout.is_in_use()
        && Instant::now() < deadline
        && settled::at_the_end(&job.layout, job.record.job)?.is_none()
    {
        std::thread::sleep(Duration::from_millis(20));
    }
    let files = match settled::at_the_end(&job.layout, job.record.job)? {
        Some(files) => files,
        None if job.record.exit_code == Some(0) => {
            bail!(
                "the job has ended, and {dir} has no list of its files; ask on a machine that ran ranks at the end"
            )
        }
        None => {
            let config = job
                .layout
                .read_config()
                .with_context(|| format!("cannot read the job's options in {dir}"))?;
            so_far(&job, &config)?
        }
    };
    let mut out = io::BufWriter::new(io::stdout().lock());
    if about.json {
        writeln!(out, "{}", Value::from_iter(files.iter().map(|path| path.to_string_lossy())))?;
    } else {
        // A name with a line break in it would be taken for two others.
        let names =
            files.iter().map(|path| path.as_os_str().as_bytes()).filter(|name| !name.contains(&b'\n'));
        names.into_iter().try_for_each(|name| out.write_all(name).and_then(|()| writeln!(out)))?;
    }
    Ok(out.flush()?)
}

fn so_far(job: &Job, config: &Config) -> anyhow::Result<BTreeSet<PathBuf>> {
    let list = |point| settled::so_far(config, &job.record, point).context("cannot read the job's journal");
    let (mut point, further) = (job.record.settled_point(), job.record.oldest_restore_point());
    let mut files = list(point)?;
    if further > point {
        // The archive's history, and the commit from before a wait, are given up only for the sake of a file.
        let more = list(further)?;
        if more != files && vouching::vouch_in_ledger(job) {
            (point, files) = (further, more);
        }
    }
    if !files.is_empty() {
        vouching::vouch_in_archive(&job.layout, job.record.job, point)?;
    }
    Ok(files)
}
