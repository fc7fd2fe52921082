//! `cutline tether`: the node that ssh starts on a host. It lives for as long as the command is heard from.

use super::{Farewell, FromHost, GREETING, HEARTBEAT_EVERY, HostConfig, ToHost};
use crate::answer::answer;
use crate::arguments::{self, Run};
use crate::run::{cleanup, cluster, configure, folder, limits, meeting, start, volatile};
use crate::runtime::block_on;
use anyhow::Context;
use cutline_agent::control_socket::{ControlClient, Request, STACKS_PATIENCE, View};
use cutline_agent::output::{Batch, Printer, Receipt, SpoolWriter};
use cutline_agent::{Config, Console, Departure, Layout, records};
use cutline_net::{Key, receive, send};
use cutline_protocol::Ending;
use rustix::process::{Signal, getpid, kill_process, kill_process_group};
use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;
use tokio::io::{AsyncWriteExt, Stdin};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};

/// sshd may take hours to notice a dead line, and the command has called again long before.
const DESERTED_AFTER: Duration = HEARTBEAT_EVERY.saturating_mul(15);

type Outbox = mpsc::UnboundedSender<FromHost>;

pub(crate) fn be_tethered() -> anyhow::Result<i32> {
    answer!("{GREETING}");
    // The runtime's threads must be gone before the environment is changed.
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let briefing: HostConfig = runtime.block_on(receive(&mut tokio::io::stdin()))?;
    drop(runtime);
    for (name, value) in &briefing.environment {
        // SAFETY: this is the only thread.
        unsafe { std::env::set_var(name, value) };
    }
    let has_succeeded = &Cell::new(false);
    block_on(async {
        let (outbox, mut messages) = mpsc::unbounded_channel();
        let serving = async move {
            let farewell = serve(briefing, &outbox).await;
            let farewell = farewell.unwrap_or_else(|error| Some(Farewell::Refused(format!("{error:#}"))));
            if let Some(Farewell::Departed(departure)) = &farewell {
                has_succeeded.set(departure.ending == Ending::Finished(0));
            }
            let _ = farewell.map(|farewell| outbox.send(FromHost::Farewell(farewell)));
            drop(outbox);
            // The last words get this long.
            tokio::time::sleep(DESERTED_AFTER / 5).await;
        };
        let speaking = async {
            let mut up = tokio::io::stdout();
            while let Some(message) = messages.recv().await {
                send(&mut up, &message).await?;
            }
            up.flush().await
        };
        tokio::select! {
            () = serving => {}
            _ = speaking => {}
        }
    })?;
    // No terminal's Ctrl-C has reached what the ranks started. This ends them, and us.
    // After a successful end it runs on instead, as under `mpirun`.
    if !has_succeeded.get() {
        let _ = kill_process_group(getpid(), Signal::KILL);
    }
    Ok(0)
}

/// `None` if the node was stopped.
async fn serve(briefing: HostConfig, outbox: &Outbox) -> anyhow::Result<Option<Farewell>> {
    let folder = &briefing.working_folder;
    std::env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    let mut run = Run::from_words(&briefing.words);
    let key = Key::from(briefing.key);
    let (is_dir_named, is_fresh, last_hosts) =
        (run.dir.is_some(), briefing.is_fresh, briefing.last_hosts.clone());
    let (unfinished, told) = (briefing.unfinished, briefing.told.clone());
    complete(&mut run, briefing);
    let mut config = configure::job(&run)?;
    config.is_started_together = true;
    let layout = config.layout.clone();
    if layout.is_in_use() {
        // The node of a broken line has yet to notice; the command will call again.
        return Ok(None);
    }
    adopt_key(&config, &key, is_fresh)?;
    limits::check(&config, false)?;
    let place = meeting::Place::find(&run)?;
    let mut orders = hear(tokio::io::stdin());
    // This host was away when its failed job was retried. Its node starts, and learns from the ledger how the job stands.
    // The settings stay as they are, so that it retries nothing itself.
    let here = records::newest_on_disk(&layout).ok().flatten();
    run.retry |=
        here.zip(unfinished).is_some_and(|(here, (job, age))| here.job == job && super::age(&here) < age);
    let farewell = match start::prepare(&mut config, &run)? {
        start::Start::HasFinished(code, kept) => Some(Farewell::HadFinished(code, kept)),
        start::Start::Go(_claim) => {
            crate::handover::store_runtime(&layout);
            config.settings.rerun.told = told;
            config.settings.rerun.last_hosts = start::rerun::hosts_to_keep(&config, last_hosts);
            let farewell = be_node(config.clone(), place, &mut orders, outbox).await?;
            if let Some(Farewell::Departed(departure)) = &farewell {
                cleanup::finish(&config, departure.job, departure.ending.exit_code())?;
            }
            farewell
        }
    };
    if let Ok(Some(record)) = records::newest_on_disk(&layout) {
        let is_spent = record.exit_code == Some(0) && !is_dir_named;
        let _ = outbox.send(FromHost::Record(Box::new(record)));
        // Until the command has it, this record is all that keeps the next call from running the job again.
        if is_spent && is_remembered(&mut orders).await {
            cleanup::remove_directory(&layout.0);
        }
    }
    Ok(farewell)
}

async fn is_remembered(orders: &mut mpsc::Receiver<ToHost>) -> bool {
    let answer = async {
        while let Some(order) = orders.recv().await {
            if matches!(order, ToHost::Remembered) {
                return true;
            }
        }
        false
    };
    tokio::time::timeout(DESERTED_AFTER, answer).await.unwrap_or(false)
}

/// Turns the user's command into that of one machine of a cluster.
fn complete(run: &mut Run, briefing: HostConfig) {
    let temporary = std::env::var_os("TMPDIR").unwrap_or(volatile::LASTING.into());
    let inside =
        run.dir.take().unwrap_or_else(|| volatile::on_a_disk(temporary.into(), run.may_have_dir_in_memory()));
    let dir = cutline_private::claim(&inside.join(briefing.folder_name));
    let key_file = dir.join("hosts.key");
    (run.dir, run.fresh, run.once) = (Some(dir), false, true);
    run.spares.get_or_insert(0);
    run.cluster = arguments::Cluster {
        nodes: Some(briefing.nodes),
        join: briefing.seeds,
        key: Some(key_file),
        listen: Some(briefing.address),
    };
}

/// A new key means a new job, also to a host that was away when that began. But every key is new to a host with an
/// empty directory, so only the user's own `--fresh` lets the job start among an unfinished run's files.
fn adopt_key(config: &Config, key: &Key, is_fresh: bool) -> anyhow::Result<()> {
    let (dir, file) = (&config.layout.0, &config.key_file);
    Layout::create_private(dir)
        .with_context(|| format!("cannot have {} for this job; choose another --dir", dir.display()))?;
    if !cutline_private::exists(file)? || Key::load(file)?.derive("check") != key.derive("check") {
        let _lock = folder::occupy(config, is_fresh)?;
        if !is_fresh {
            folder::empty(config).with_context(|| format!("cannot write in {}", dir.display()))?;
        }
        let _ = std::fs::remove_file(file);
        key.save(file)?;
    }
    Ok(())
}

async fn be_node(
    config: Config,
    place: meeting::Place,
    orders: &mut mpsc::Receiver<ToHost>,
    outbox: &Outbox,
) -> anyhow::Result<Option<Farewell>> {
    let (layout, (printer, batches)) = (config.layout.clone(), Printer::distant());
    let spool = SpoolWriter::create(&layout.input_spool()).context("cannot keep standard input")?;
    let mut announce = |event| {
        _ = outbox.send(FromHost::Event(serde_json::to_string(&event).expect("events are plain data")));
    };
    let console = Console { announce: &mut announce, printer: Some(printer), on_clearing_up: || () };
    let mut shutdown = signal(SignalKind::terminate())?;
    tokio::select! {
        // The node must be ready for a signal before one is sent.
        biased;
        departure = cluster::be_node(config, place, console) => {
            // Without an end notice the command calls again, and finds the machine once it has rebooted.
            let is_shut_down = tokio::time::timeout(Duration::ZERO, shutdown.recv()).await.is_ok();
            let is_final = |it: &Departure| it.is_the_jobs || !(is_shut_down || it.has_given_up_ledger);
            Ok(Some(departure?).filter(is_final).map(Farewell::Departed))
        }
        outcome = obey(&layout, spool, batches, orders, outbox) => Ok(outcome.map(|()| None)?),
    }
}

/// Returns when the command has hung up, or has been silent for too long.
async fn obey(
    layout: &Layout,
    mut spool: SpoolWriter,
    mut batches: mpsc::UnboundedReceiver<(Batch, oneshot::Sender<Receipt>)>,
    orders: &mut mpsc::Receiver<ToHost>,
    outbox: &Outbox,
) -> io::Result<()> {
    let mut unconfirmed = VecDeque::new();
    loop {
        tokio::select! {
            Some((batch, printed)) = batches.recv() => {
                unconfirmed.push_back(printed);
                let _ = outbox.send(FromHost::Output(batch));
            }
            order = orders.recv() => match order {
                None => return Ok(()),
                Some(ToHost::Heartbeat | ToHost::Remembered) => {}
                Some(ToHost::Printed(receipt)) => {
                    _ = unconfirmed.pop_front().zip(receipt).map(|(printed, receipt)| printed.send(receipt));
                }
                Some(ToHost::Suspend) => kill_process(getpid(), Signal::USR1)?,
                Some(ToHost::Visit(request)) => _ = outbox.send(FromHost::View(visit(layout, request).await)),
                Some(ToHost::Input(bytes)) => {
                    spool = tokio::task::spawn_blocking(move || spool.append(&bytes).map(|()| spool)).await??;
                }
            },
        }
    }
}

fn hear(mut down: Stdin) -> mpsc::Receiver<ToHost> {
    let (sender, orders) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Ok(Ok(order)) = tokio::time::timeout(DESERTED_AFTER, receive(&mut down)).await
            && sender.send(order).await.is_ok()
        {}
    });
    orders
}

async fn visit(layout: &Layout, request: Request) -> Option<View> {
    let socket = layout.control_socket_sockets().pop()?;
    let patience = if let Request::Stacks = request { STACKS_PATIENCE } else { Duration::ZERO };
    tokio::task::spawn_blocking(move || ControlClient::enter(&socket)?.ask_within(&request, patience))
        .await
        .ok()?
        .ok()
}
