//! Takes the signals that are meant for the ranks to the job's ledger, from which the nodes pass them on.

use crate::arguments::About;
use crate::exit;
use crate::job::Job;
use cutline_agent::control_socket::Request;
use cutline_agent::signals::Forwarded;
use cutline_protocol::signals::{Recipients, Signal};
use cutline_protocol::time::{HEARTBEAT, SILENCE};
use cutline_protocol::{Ending, Then, UserRequest};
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
    let about = About::directory(dir);
    let ((queue, queued), (report, noted)) = (mpsc::channel(), mpsc::channel());
    std::thread::Builder::new().spawn(move || {
        queued.iter().try_for_each(|number| {
            submit(&about, number, &to);
            report.send(())
        })
    })?;
    let mut waiting = VecDeque::new();
    let code = loop {
        tokio::select! {
            biased;
            signal = forwarded.next() => {
                waiting.drain(..noted.try_iter().count());
                waiting.push_back((signal.as_raw(), Instant::now()));
                queue.send(signal.as_raw())?;
            }
            code = &mut command => break code?,
        }
    };
    let Some((number, since)) = waiting.get(noted.try_iter().count()) else { return Ok(code) };
    let resumable = [Ending::Suspended, Ending::TooFewMachines(String::new())].map(|it| it.exit_code());
    // Under `mpirun` too, a signal in the job's last moments may reach nobody.
    let reason = if code == 0 && since.elapsed() > SILENCE {
        format!("the job has ended with 0, but without signal {number}, which no node has taken")
    } else if code == exit::INTERRUPTED || resumable.contains(&code) {
        format!(
            "the run has stopped before signal {number} was noted; the last commit is intact; run the same command, \
             and send the signal again if the ranks need it"
        )
    } else {
        return Ok(code);
    };
    Ok(exit::announce(&Ending::InDoubt(reason)))
}

/// Returns once the ledger has the signal, or the job has ended. A request dies with its node, so it is repeated.
fn submit(about: &About, number: i32, to: &Recipients) {
    let id = xxhash_rust::xxh3::xxh3_64(&cutline_net::Key::generate().derive("signal"));
    // A record that is out of date names an earlier one, which can only stop the run.
    let incarnation = Job::find(about).ok().map(|job| job.record.incarnation);
    let (signal, mut after) = (Signal { id, number, to: to.clone(), incarnation }, None);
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
