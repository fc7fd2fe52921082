//! `cutline run`: checks everything that can be checked beforehand, then starts the node or nodes.

mod cluster;
mod folder;
mod limits;
pub(crate) mod local;
mod multi_prog;
mod programs;
mod resume;
mod slurm;
pub(crate) mod ssh;
mod voice;

use crate::arguments::{Binding, DEFAULT_DIR, LedgerKind, Run};
use anyhow::{Context, ensure};
use cutline_node::output::{self, Printer};
use cutline_node::{Archive, Config, Layout, LedgerChoice};
use cutline_protocol::{Interval, Settings, Shape};
use std::net::Ipv4Addr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use voice::Voice;

const LOCAL_NODES_DEFAULT: u32 = 2;
/// Where we pick a job's port: below those that the kernel hands out by itself.
const PORTS: std::ops::Range<u16> = 10_000..16_000;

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
    let mut config = configure(&run)?;
    limits::check(&config, run.cluster.nodes.is_none())?;
    let place = run.cluster.nodes.map(|_| cluster::Place::find(&run)).transpose()?;
    let claim = match resume::prepare(&mut config, &run)? {
        resume::Start::Go(claim) => claim,
        resume::Start::HasFinished(code) => return Ok(has_finished(code)),
    };
    let voice = Voice::new(run.events.as_deref(), claim.record.as_ref())?;
    let printer = open_streams(&config, run.label)?;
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

fn has_finished(code: i32) -> i32 {
    let retry = if code == 0 { "" } else { ", and --retry resumes it from its last commit" };
    eprintln!("cutline: this job has already finished, with exit code {code}; --fresh runs it again{retry}");
    code
}

fn open_streams(config: &Config, is_labelled: bool) -> anyhow::Result<Printer> {
    output::spool_input(&config.layout.input_spool()).context("cannot keep standard input")?;
    let marks = config.archive.as_ref().map_or(config.layout.printed_marks(), Archive::printed_marks);
    Ok(Printer::new(&marks, is_labelled))
}

fn port_for(hash: u64) -> u16 {
    PORTS.start + (hash % PORTS.len() as u64) as u16
}

async fn suspend_after(time: std::time::Duration) {
    tokio::time::sleep(time).await;
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1);
}

/// Does not wait for threads that are stuck on a disk or a full pipe.
pub(crate) fn block_on<T>(work: impl Future<Output = T>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    Ok(outcome)
}

fn configure(run: &Run) -> anyhow::Result<Config> {
    let (asked_nodes, per_node) = (run.cluster.nodes.or(run.local_nodes), run.placing.ntasks_per_node);
    let room = asked_nodes.zip(per_node).map(|(nodes, ranks)| nodes.saturating_mul(ranks));
    let (programs, command) = programs::check(run, room)?;
    let ranks = programs.iter().map(|program| program.ranks).fold(0, u32::saturating_add);
    let filled = per_node.map(|per_node| ranks.div_ceil(per_node));
    let nodes = asked_nodes.unwrap_or(filled.unwrap_or(LOCAL_NODES_DEFAULT).max(run.replicas - 1));
    if let Some(filled) = filled {
        ensure!(
            filled <= nodes,
            "by --ntasks-per-node, {ranks} ranks need {filled} working nodes, not {nodes}"
        );
    }
    // A node that would get no rank is one more spare.
    let blocks = nodes.min(filled.unwrap_or(ranks));
    let spares = run.spares.unwrap_or(asked_nodes.is_none().into()).saturating_add(nodes - blocks);
    ensure!(
        blocks.saturating_add(spares) >= run.replicas,
        "{} copies of each snapshot need as many nodes, and this job has {}; add --spares {}",
        run.replicas,
        blocks + spares,
        run.replicas - blocks
    );
    ensure!(
        run.max_daily_writes.is_none() || run.interval == Interval::Auto,
        "--max-daily-writes works by lengthening the interval, so it needs --interval auto"
    );
    let layout = Layout(
        std::path::absolute(run.dir.as_deref().unwrap_or(DEFAULT_DIR.as_ref()))
            .context("--dir names no folder")?,
    );
    Ok(Config {
        settings: Settings {
            shape: Shape { command, ranks, blocks, shares_all_files: run.cluster.nodes.is_none() },
            spares,
            surplus: 0,
            replicas: run.replicas,
            interval: run.interval,
            daily_write_bytes: run.max_daily_writes,
            wait: run.wait,
            pack: run.pack,
            retry: run.retry,
            replace: run.fresh && !run.etcd.is_empty(),
            keep: run.keep,
            from: None,
            has_archive: run.archive.is_some(),
            heritage: None,
            unix_origin: Default::default(),
        },
        programs,
        archive: run.archive.as_ref().map(std::path::absolute).transpose()?.map(Archive),
        working_nodes: blocks,
        key_file: run.cluster.key.as_ref().map_or(Ok(layout.local_key()), std::path::absolute)?,
        layout,
        ledger: choose_ledger(run)?,
        library_folder: find_library_folder()?,
        working_folder: std::env::current_dir()?,
        shared_folders: run.files.shared.clone(),
        local_folders: run.files.local.clone(),
        excluded_paths: run.files.exclude.clone(),
        ip: Ipv4Addr::LOCALHOST.into(),
        ports: run.ports.unwrap_or_default(),
        local_printer: None,
        is_fresh: run.fresh,
        binds_to_cores: run.placing.bind_to == Binding::Core,
    })
}

fn choose_ledger(run: &Run) -> anyhow::Result<LedgerChoice> {
    let is_cluster = run.cluster.nodes.is_some();
    ensure!(
        !(is_cluster && run.ledger == Some(LedgerKind::Embedded)),
        "the embedded ledger serves one machine; leave --ledger out on a cluster"
    );
    Ok(match run.ledger {
        _ if !run.etcd.is_empty() => LedgerChoice::Site { urls: run.etcd.clone() },
        None if !is_cluster => LedgerChoice::Embedded,
        Some(LedgerKind::Embedded) => LedgerChoice::Embedded,
        None | Some(LedgerKind::Etcd) => LedgerChoice::Tended { seeds: run.cluster.join.clone() },
    })
}

/// Beside this program in a build tree, and in `../lib/cutline` once installed.
fn find_library_folder() -> anyhow::Result<PathBuf> {
    let program = std::env::current_exe()?;
    let candidates = [program.with_file_name(""), program.with_file_name("../lib/cutline")];
    let is_whole = |folder: &&PathBuf| {
        ["libcutline.so", "cutline-restorer"].iter().all(|file| folder.join(file).exists())
    };
    let folder = candidates
        .iter()
        .find(is_whole)
        .context("libcutline.so and cutline-restorer are missing; install with `make install`")?;
    let folder = folder.canonicalize()?;
    ensure!(
        !folder.to_string_lossy().contains([' ', ':']),
        "the loader cannot preload from {}; install cutline under a path without spaces or colons",
        folder.display()
    );
    Ok(folder)
}

/// A node's own log, which goes on from run to run.
fn keep_log(layout: &Layout, node: &str) {
    let level = std::env::var("CUTLINE_LOG")
        .ok()
        .and_then(|level| level.parse().ok())
        .unwrap_or(tracing::Level::INFO);
    if let Ok(file) =
        std::fs::File::options().create(true).append(true).mode(0o600).open(layout.node_log(node))
    {
        tracing_subscriber::fmt().with_writer(file).with_max_level(level).log_internal_errors(false).init();
    }
}
