//! The signals that `mpirun` passes on to the ranks. SIGUSR1 and SIGTERM are not among them, since they suspend the job.

use cutline_protocol::Epoch;
use rustix::process::Signal;
use std::sync::Mutex;
use tokio::signal::unix::{self, SignalKind};
use tokio::sync::broadcast;

pub const FORWARDED: [Signal; 3] = [Signal::USR2, Signal::ALARM, Signal::URG];
/// How many may wait in a channel. Like the kernel, it does not count repeats exactly.
pub const BACKLOG: usize = 2 * FORWARDED.len();

/// Listens for them in this process.
pub struct Forwarded(Vec<(Signal, unix::Signal)>);

impl Forwarded {
    pub fn listen() -> std::io::Result<Self> {
        let listen = |signal: Signal| Ok((signal, unix::signal(SignalKind::from_raw(signal.as_raw()))?));
        FORWARDED.into_iter().map(listen).collect::<Result<_, _>>().map(Self)
    }

    pub async fn next(&mut self) -> Signal {
        use std::task::Poll;
        std::future::poll_fn(|context| {
            let ready = self
                .0
                .iter_mut()
                .find_map(|(signal, it)| it.poll_recv(context).is_ready().then_some(*signal));
            ready.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

/// Takes them from a node's driver to its supervisors.
pub(crate) struct Relay {
    sender: broadcast::Sender<Signal>,
    /// The last one, and the newest snapshot that had been begun by then.
    last: Mutex<Option<(Signal, Epoch)>>,
}

impl Default for Relay {
    fn default() -> Self {
        Self { sender: broadcast::Sender::new(BACKLOG), last: Mutex::default() }
    }
}

impl Relay {
    pub(crate) fn send(&self, config: &crate::Config, signal: Signal, last_snapshot: Epoch) {
        *self.last.lock().unwrap() = Some((signal, last_snapshot));
        if !config.do_signals_reach_ranks {
            // A spare has no receiver.
            let _ = self.sender.send(signal);
        }
    }

    pub(crate) fn subscribe(&self) -> broadcast::Receiver<Signal> {
        self.sender.subscribe()
    }

    /// A reason to stop, if ranks that start from `snapshot` may not have had the last signal.
    pub(crate) fn missed_by(&self, snapshot: Epoch) -> Option<String> {
        let (signal, _) = self.last.lock().unwrap().take_if(|(_, begun)| snapshot <= *begun)?;
        Some(format!(
            "the ranks would go on from before signal {}; the last commit is intact; run the same command, and send \
             the signal again if they need it",
            signal.as_raw()
        ))
    }
}
