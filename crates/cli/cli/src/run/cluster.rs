//! On a cluster, the command itself is this machine's node.

use super::meeting::Place;
use super::reporter::Reporter;
use crate::handover::peers::Peers;
use crate::{exit, runtime};
use anyhow::Context;
use cutline_agent::output::Printer;
use cutline_agent::say;
use cutline_agent::{Config, Console, Departure, Identity, LedgerChoice};
use cutline_protocol::{Ending, JobId};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use tokio::signal::unix::{SignalKind, signal};

/// Returns the job, if the node came to know it, and the exit code.
pub(super) async fn run(
    config: Config,
    place: Place,
    seeds: &[String],
    has_old_input: bool,
    printer: Printer,
    mut reporter: Reporter,
) -> anyhow::Result<(Option<JobId>, i32)> {
    let layout = config.layout.clone();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let console = Console {
        announce: &mut |event| reporter.announce(&event),
        printer: Some(printer),
        on_clearing_up: || (),
    };
    let (peers, has_site_etcd) =
        (Peers::new(&config, seeds, &place.address)?, matches!(config.ledger, LedgerChoice::Site { .. }));
    let outcome = tokio::select! {
        departure = be_node(config, place, console) => Ok(departure?),
        other_command = peers.watch() => Err(other_command?),
        _ = interrupt.recv() => return Ok((None, exit::INTERRUPTED)),
    };
    let outcome = match outcome {
        // It may have found another build's record there, before it has met any node.
        Ok(departure @ Departure { job: None, ending: Ending::InDoubt(_), .. }) if has_site_etcd => {
            peers.find_other_runtime().await?.map_or(Ok(departure), Err)
        }
        outcome => outcome,
    };
    match outcome.map_err(|other_command| peers.hand_over(other_command).unwrap_or_else(start_over))? {
        Departure { has_made_way: true, ending, .. } => {
            if has_old_input {
                let spool = layout.input_spool();
                [spool.with_extension("end"), spool]
                    .iter()
                    .try_for_each(|path| super::folder::remove(path))?;
            }
            say!("cutline: {ending}; it has discarded the old one, and joins the new");
            Err(start_over())
        }
        Departure { has_given_up_ledger: true, ending, .. } => {
            say!("cutline: {ending}, so the job goes on from the archive");
            Err(start_over())
        }
        Departure { ending, job, is_the_jobs, .. } => {
            // A node that was refused before it found the job does not speak for the others, who may run it without this one.
            if is_the_jobs && job.is_some() {
                super::own_step::note_end_of_job();
            }
            Ok((job, exit::conclude(&layout, &ending)))
        }
    }
}

/// Becomes the same command anew, so that nothing that it has discarded is left in any thread.
fn start_over() -> anyhow::Error {
    let _ = rustix::fs::seek(std::io::stdin(), rustix::fs::SeekFrom::Start(0));
    let exec = |own: &'static cutline_agent::runtime::Runtime| {
        own.command().args(std::env::args_os().skip(1)).env(cutline_agent::output::INPUT_GOES_ON, "1").exec()
    };
    cutline_agent::runtime::own().map_or_else(|error| error, exec).into()
}

pub(super) async fn be_node(config: Config, place: Place, console: Console<'_>) -> anyhow::Result<Departure> {
    let config = Config { ip: place.socket.ip(), ..config };
    let listener = TcpListener::bind((config.bind_ip(), place.socket.port())).with_context(|| {
        format!("cannot listen on {}; choose another address with --listen", place.address)
    })?;
    // Nodes that share loopback are somebody's rehearsal of separate machines.
    let host = if config.ip.is_loopback() { place.address.clone() } else { config.ip.to_string() };
    let rack = super::topology::rack();
    let identity = Identity {
        name: place.name,
        is_domain_inferred: place.domain.is_none() && rack.is_some(),
        domain: place.domain.or(rack).unwrap_or(host),
        address: place.address,
        listener,
    };
    config
        .layout
        .write_config(&config)
        .with_context(|| format!("cannot write in {}", config.layout.0.display()))?;
    runtime::keep_log(&config.layout, &identity.name);
    lead_process_group();
    Ok(cutline_agent::run(config, identity, console).await?)
}

/// A node is a process group. On a terminal it stays in the group that it has, so that Ctrl-C reaches it.
fn lead_process_group() {
    if std::fs::File::open("/dev/tty").is_err() {
        let _ = rustix::process::setpgid(None, None);
    }
}
