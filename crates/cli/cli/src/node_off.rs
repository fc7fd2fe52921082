//! `cutline node off`: the user's word that a lost machine can send nothing more to the file server.

use crate::answer::answer;
use crate::arguments::About;
use crate::job::{Job, trusted_layout};
use anyhow::{Context, ensure};
use cutline_agent::calls_in_flight::{declare_off, declare_off_in};

pub(crate) fn declare(about: &About, machine: &str) -> anyhow::Result<()> {
    let changes = match declare_off_in(&trusted_layout(about)?.0, machine) {
        Some(changes) => changes,
        None => {
            let job = Job::find_here(about)?;
            ensure!(
                !job.is_from_archive,
                "{} is the job's archive; give the --dir that the restore's message names",
                about.dir.display()
            );
            declare_off(&job.layout.read_config()?, job.record.job, machine)
        }
    };
    let changes = changes.context("cannot change the job's undo journal")?;
    ensure!(changes > 0, "no restore waits for {machine}; give the name that the restore's message has");
    match about.json {
        true => answer!("{}", serde_json::json!({ "machine": machine, "changes": changes })),
        false => answer!("the restore no longer waits for {machine}, which may come back only by a reboot"),
    }
    Ok(())
}
