//! `cutline run`: checks everything that can be checked beforehand, then starts the node or nodes.

mod cluster;
mod configure;
mod folder;
mod limits;
pub(crate) mod local;
mod meeting;
mod multi_prog;
mod programs;
mod resume;
mod slurm;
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
    match &step {
        Some(step) if step.is_surplus => return Ok(0),
        Some(step) => step.complete(&mut run)?,
        None => {}
    }
    let mut config = configure::job(&run)?;
    limits::check(&config, run.cluster.nodes.is_none())?;
    let place = run.cluster.nodes.map(|_| meeting::Place::find(&run)).transpose()?;
    let claim = match resume::prepare(&mut config, &run)? {
        resume::Start::Go(claim) => claim,
        resume::Start::HasFinished(code) => return Ok(exit::has_finished(code)),
    };
    let voice = Voice::new(run.events.as_deref())?;
    let printer = voice::open_streams(&config, run.label)?;
    block_on(async {
        if let Some(time) = step.and_then(|step| step.time_to_work(run.stop_before)) {
            tokio::spawn(suspend_after(time));
        }
        match place {
            Some(place) => cluster::run(config, place, printer, voice).await,
            None => local::run(config, &run.domain, claim.record.as_ref(), printer, voice).await,
        }
    })?
}

async fn suspend_after(time: std::time::Duration) {
    tokio::time::sleep(time).await;
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1);
}
