//! Takes the signals that are meant for the ranks to the job's ledger, from which the nodes pass them on.

use crate::arguments::About;
use crate::exit;
use crate::job::Job;
use cutline_agent::control_socket::Request;
use cutline_agent::say;
use cutline_agent::signals::Forwarded;
use cutline_protocol::signals::{Recipients, Signal};
use cutline_protocol::time::{HEARTBEAT, SILENCE};
use cutline_protocol::{Ending, Incarnation, Stage, Then, UserRequest};
use std::collections::VecDeque;
use std::path::Path;
use std::sync::mpsc;
use std::time::Instant;

/// Runs `command`, and returns its exit code, unless that would hide the loss of a signal.
/// `dir` is the job's `--dir` or its archive.
pub(super) async fn forward_during(
    dir: &Path,
    to: Recipients,
    command: impl Future<Output = anyhow::Result<i32>>,
) -> anyhow::Result<i32> {
    let (mut forwarded, mut command) = (Forwarded::listen()?, std::pin::pin!(command));
    // Each thread waits for the one before, which keeps the signals in order.
    let (mut waiting, (_, mut turn)) = (VecDeque::new(), mpsc::channel::<()>());
    let code = loop {
        let number = tokio::select! {
            biased;
            signal = forwarded.next() => signal.as_raw(),
            code = &mut command => break code?,
        };
        let (about, to) = (About { dir: dir.into(), job: None, contact: None, json: false }, to.clone());
        let (done, next_turn) = mpsc::channel();
        let turn = std::mem::replace(&mut turn, next_turn);
        let (is_settled, settled) = mpsc::channel::<()>();
        std::thread::Builder::new().spawn(move || {
            let _until_noted = (done, is_settled);
            let id = xxhash_rust::xxh3::xxh3_64(&cutline_net::Key::generate().derive("signal"));
            let signal = Signal { id, number, to, incarnation: running_incarnation(&about) };
            turn.iter().for_each(drop);
            submit(&about, signal);
        })?;
        waiting.retain(is_unsettled);
        waiting.push_back((number, Instant::now(), settled));
    };
    let Some((number, since, _)) = waiting.into_iter().find(is_unsettled) else { return Ok(code) };
    let resumable = [Ending::Suspended, Ending::TooFewMachines(String::new())].map(|it| it.exit_code());
    // Under `mpirun` too, a signal in the job's last moments may reach nobody.
    if code == 0 && since.elapsed() > SILENCE {
        say!("cutline: the job has ended with 0, but without signal {number}, which no node has taken");
    } else if code == exit::INTERRUPTED || resumable.contains(&code) {
        say!(
            "cutline: the run has stopped before signal {number} was noted; the last commit is intact; run the \
             same command, and send the signal again if the ranks need it"
        );
    } else {
        return Ok(code);
    }
    Ok(Ending::InDoubt(String::new()).exit_code())
}

fn is_unsettled((.., settled): &(i32, Instant, mpsc::Receiver<()>)) -> bool {
    settled.try_recv() == Err(mpsc::TryRecvError::Empty)
}

/// A record that is out of date names an earlier one, which can only stop the run.
fn running_incarnation(about: &About) -> Option<Incarnation> {
    let Job { record, live, .. } = Job::find(about).ok()?;
    let is_running = live.is_some_and(|it| it.orders.stage == Stage::Run)
        || (record.may_be_running() && !record.halted && !record.is_restoring);
    is_running.then_some(record.incarnation)
}

/// Returns once the ledger has the signal, or the job has ended. A request dies with its node, so it is repeated.
fn submit(about: &About, signal: Signal) {
    let mut after = None;
    let mut try_one_node = || {
        let mut visit = Job::find(about).ok()?.nodes.visit().ok()?;
        while visit.desired_state.record.exit_code.is_none() {
            after = after.or_else(|| visit.ask(&Request::LookAtLedger)?.last_snapshot);
            let request = UserRequest { after: after?, then: Then::Signal(signal.clone()) };
            visit.ask(&Request::UserRequest(request.clone()))?;
            if !visit.desired_state.is_pending(&request) {
                break;
            }
            std::thread::sleep(crate::user_requests::look_gap(&visit.desired_state));
        }
        Some(())
    };
    while try_one_node().is_none() {
        std::thread::sleep(HEARTBEAT);
    }
}
