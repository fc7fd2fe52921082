//! `cutline run`: checks everything that can be checked beforehand, then starts the node or nodes.

mod cleanup;
mod cluster;
mod configure;
mod events_file;
mod folder;
mod limits;
pub(crate) mod local;
mod meeting;
mod multi_prog;
mod programs;
mod rerun;
mod resume;
mod slurm;
mod slurm_directories;
pub(crate) mod ssh;
mod voice;

use crate::arguments::Run;
use crate::exit;
use crate::runtime::block_on;
use voice::Voice;

pub(crate) fn run(mut run: Run) -> anyhow::Result<i32> {
    if let Some(hosts) = ssh::Hosts::find(&run)? {
        return ssh::run(run, hosts);
    }
    let step = slurm::Step::find(&run)?;
    let is_dir_named = run.dir.is_some();
    match &step {
        Some(step) if step.is_surplus => return Ok(0),
        Some(step) => step.complete(&mut run)?,
        None => {}
    }
    let directories = step.as_ref().and_then(|step| step.directories(&run, is_dir_named));
    directories.iter().for_each(slurm_directories::Directories::remove_obsolete);
    let outcome = run_here(&run, step);
    directories.iter().for_each(|directories| directories.remove_own_and_obsolete(outcome.as_ref().ok()));
    outcome
}

/// Runs this machine's node of a cluster, or all the nodes of a local job.
fn run_here(run: &Run, step: Option<slurm::Step>) -> anyhow::Result<i32> {
    let mut config = configure::job(run)?;
    config.is_started_together = step.is_some();
    limits::check(&config, run.cluster.nodes.is_none())?;
    let place = run.cluster.nodes.map(|_| meeting::Place::find(run)).transpose()?;
    let claim = match resume::prepare(&mut config, run)? {
        resume::Start::Go(claim) => claim,
        resume::Start::HasFinished(code, kept) => return Ok(exit::has_finished(code, kept)),
    };
    cleanup::begin(&config.layout)?;
    let has_old_input = config.layout.input_spool().with_extension("end").exists();
    let voice = Voice::new(run.events.as_deref())?;
    let printer = voice::open_streams(&config, run.label)?;
    let (for_nodes, printed) = (config.clone(), printer.clone());
    let (job, code) = block_on(async {
        if let Some(time) = step.and_then(|step| step.time_to_work(run.stop_before)) {
            tokio::spawn(suspend_after(time));
        }
        match place {
            Some(place) => cluster::run(for_nodes, place, has_old_input, printer, voice).await,
            None => {
                Ok((None, local::run(for_nodes, &run.domain, claim.record.as_ref(), printer, voice).await?))
            }
        }
    })??;
    Ok(voice::unless_lines_are_lost(&config, &printed, cleanup::finish(&config, job, code)?))
}

async fn suspend_after(time: std::time::Duration) {
    tokio::time::sleep(time).await;
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1);
}
