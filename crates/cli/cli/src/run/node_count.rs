//! A batch script that comes from one node to several, or back.
//!
//! One node keeps its job in `--dir`, and several keep theirs in the default archive. It is the same command, so each
//! looks in the other's place too, and `--fresh` and `--once` apply to what it finds there.

use super::allocation::Allocation;
use super::{configure, folder, programs, requeue, segments, slurm_queries, start};
use crate::arguments::Run;
use crate::refusal::Refusal;
use cutline_agent::runtime::Label;
use cutline_agent::{Archive, Layout};
use std::path::Path;

/// On one node, adds the default archive to the command if its job is there.
pub(super) fn with_archive_of_several(run: Run, allocation: &Allocation, dir: &Path) -> anyhow::Result<Run> {
    if allocation.nodes > 1 || run.archive.is_some() {
        return Ok(run);
    }
    let archive = Archive(std::path::absolute(Allocation::archive_of_several(&run))?);
    let Some(noted) = archive.label().filter(|it| is_same_command(it, &run, allocation)) else {
        return Ok(run);
    };
    let held = Label::in_directory(&Layout(std::path::absolute(dir)?));
    let here = held.clone().filter(|it| it.job.exit_code.is_none());
    let is_its_job = match here {
        // It may be a trial beside that job, which then only loses its claim to the files.
        _ if run.fresh => noted.job.exit_code.is_none() && run.dir.is_none() && !has_variables(&run),
        Some(here) if here.job.id() == noted.job.id() || noted.job.exit_code_of(&here.job).is_some() => true,
        // Another build would be given the command as it was typed.
        _ if noted.job.exit_code.is_none() => here.is_none() && noted.is_own(),
        // A later line of the script may have left its job there.
        _ if !run.once || here.as_ref().is_some_and(|it| is_same_command(it, &run, allocation)) => false,
        _ if run.dir.is_none() => true,
        _ => match segments::has_served(dir, &archive, &noted)? {
            None if held.is_none() && !noted.is_own() => return Err(segments::doubt(dir, &archive)),
            answer => answer == Some(true),
        },
    };
    Ok(if is_its_job { run.with_options(["--archive".as_ref(), archive.0.as_os_str()]) } else { run })
}

/// On several nodes, for a job that this command has begun on one. Returns its exit code if nothing is to be run.
pub(super) fn check_job_of_one(
    run: &Run,
    allocation: &Allocation,
    dir: &Path,
) -> anyhow::Result<Option<i32>> {
    let layout = Layout(std::path::absolute(dir)?);
    let is_ours = |here: &Label| {
        here.job.shape().shares_all_files
            && here
                .job
                .working_directory()
                .is_none_or(|it| start::identity::require_directory(".".as_ref(), it).is_ok())
            && is_same_command(here, run, allocation)
    };
    let is_default = allocation.nodes > 1 && run.archive.is_none();
    let Some(here) = is_default.then(|| Label::in_directory(&layout)).flatten().filter(is_ours) else {
        return Ok(None);
    };
    if run.fresh {
        run.objection.iter().try_for_each(|it| Err(anyhow::anyhow!(it.clone())))?;
        requeue::refuse_to_discard(&[dir.into()], Some(&Allocation::archive_of_several(run)))?;
        return folder::discard(&layout).map(|()| None);
    }
    match here.job.exit_code.or(layout.exit_code_returned().exists().then_some(0)) {
        Some(code) => {
            let has_run_since = Archive(Allocation::archive_of_several(run)).label().is_some();
            Ok(Some(code).filter(|_| run.once && !has_run_since))
        }
        // That build takes these variables for a step's, and stays on this node.
        None if !here.is_own() && !slurm_queries::uncorrected_variables().is_empty() => Ok(None),
        None => Err(Refusal::not_intact(
            format!(
                "{} holds an unfinished run of this command, which began on one node, so its snapshots do not carry \
                 its files to others",
                layout.0.display()
            ),
            format!(
                "to resume it, ask for one node; to start anew, remove its output and use --fresh; if you have done \
                 that before, remove {}",
                layout.0.display()
            ),
        )
        .into()),
    }
}

/// On several nodes, refuses a `--once` that would take another segment's end in the default archive for its own.
pub(super) fn check_segment(run: &Run, allocation: &Allocation) -> anyhow::Result<()> {
    let archive = allocation.default_archive(run).filter(|_| run.archive.is_none() && run.once && !run.fresh);
    let Some((archive, dir)) = archive.map(Archive).zip(run.dir.as_deref()) else { return Ok(()) };
    let has_finished = |it: &Label| it.job.exit_code.is_some() && is_same_command(it, run, allocation);
    match archive.label().filter(has_finished) {
        Some(_) if Label::in_directory(&Layout(dir.into())).as_ref().is_some_and(has_finished) => Ok(()),
        Some(noted) if segments::has_served(dir, &archive, &noted)? == Some(false) => {
            Err(segments::doubt(dir, &archive))
        }
        _ => Ok(()),
    }
}

/// A program may have been rebuilt since.
fn is_same_command(label: &Label, run: &Run, allocation: &Allocation) -> bool {
    let counted = run.with_options(allocation.rank_count(run));
    let nodes = (allocation.nodes > 1).then(|| allocation.nodes.saturating_sub(run.spares.unwrap_or(0)));
    let theirs = label.job.shape().command;
    configure::check_ranks(&counted, nodes).is_ok_and(|(_, ours, _)| {
        ours.command == theirs || programs::find_changed(&theirs, &ours.command).is_some()
    })
}

fn has_variables(run: &Run) -> bool {
    !run.genv.is_empty() || [&run.first].into_iter().chain(&run.others).any(|it| !it.env.is_empty())
}
