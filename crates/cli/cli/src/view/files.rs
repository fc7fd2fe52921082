//! `cutline files --settled`: the output files that may be moved, compressed or deleted.

use crate::arguments::About;
use crate::job::Job;
use crate::vouching;
use anyhow::{Context, bail};
use cutline_agent::{Archive, settled};
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const ENDING_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) fn list_settled(about: &About) -> anyhow::Result<()> {
    let job = Job::find(about)?;
    let files = if job.record.exit_code == Some(0) { at_the_end(&job)? } else { so_far(&job)? };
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

/// After the job's end, its nodes take a moment to write the list.
fn at_the_end(job: &Job) -> anyhow::Result<BTreeSet<PathBuf>> {
    let places = job.is_from_archive.then(|| job.places()).transpose()?;
    let deadline = Instant::now() + ENDING_PATIENCE;
    loop {
        let (is_clearing_up, files) = match &places {
            None => (job.layout.is_in_use(), settled::at_the_end(&job.layout, job.record.job)?),
            Some(places) => {
                let has_just_ended = job.age(job.record.history.seen_unix_ms) < ENDING_PATIENCE / 10;
                let archive = Archive(job.layout.0.clone());
                (
                    has_just_ended || places.find_shared_journal().is_some_and(|it| it.exists()),
                    settled::in_archive(&archive, job.record.job)?,
                )
            }
        };
        match files {
            Some(files) => return Ok(files),
            None if is_clearing_up && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(20))
            }
            None => bail!(
                "the job has ended, and {} has no list of its files; ask on a machine that ran ranks at the end",
                job.layout.0.display()
            ),
        }
    }
}

fn so_far(job: &Job) -> anyhow::Result<BTreeSet<PathBuf>> {
    let places = job.places()?;
    let list = |point| settled::so_far(&places, &job.record, point).context("cannot read the job's journal");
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
        vouching::vouch_in_archive(job.archive()?, job.record.job, point)?;
    }
    Ok(files)
}
