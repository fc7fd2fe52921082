//! The signals that `mpirun` passes on to the ranks. SIGUSR1 and SIGTERM are not among them, since they suspend the job.

use crate::{Config, Layout};
use cutline_protocol::signals::receipt_for;
use rustix::process::Signal;
use std::io;
use std::path::PathBuf;
use tokio::signal::unix::{self, SignalKind};

pub const FORWARDED: [Signal; 3] = [Signal::USR2, Signal::ALARM, Signal::URG];
const RECEIPT: &str = ".told-";

/// Slurm sends these to every process of a step. Beside `srun`, a script or its command would be no part of that.
pub(crate) fn meant_for_ranks(config: &Config) -> Option<[Signal; 3]> {
    config.are_ranks_slurm_tasks.then_some(FORWARDED)
}

/// Listens for them in this process.
pub struct Forwarded(Vec<(Signal, unix::Signal)>);

impl Forwarded {
    /// From now on a write beyond `ulimit -f` also fails with an error, and kills nobody. The ranks inherit no handler.
    pub fn listen() -> io::Result<Self> {
        drop(unix::signal(SignalKind::from_raw(libc::SIGXFSZ))?);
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

/// Leaves a receipt if the user has just been told that a signal is undone. Only then does the same command go on.
pub fn leave_receipt(layout: &Layout, reason: &str) -> io::Result<()> {
    let Some(receipt) = receipt_for(reason) else { return Ok(()) };
    // If a power cut takes it, the user is told once more.
    receipt_folders(&layout.read_config()?).try_for_each(|folder| {
        Layout::create_private(&folder)?;
        cutline_private::create_file(&folder.join(format!("{RECEIPT}{receipt}"))).map(drop)
    })
}

/// One that cannot be found makes the run stop once more.
pub fn receipts(config: &Config) -> Vec<u64> {
    let entries = receipt_folders(config).flat_map(std::fs::read_dir).flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.strip_prefix(RECEIPT)?.parse().ok()).collect()
}

fn receipt_folders(config: &Config) -> impl Iterator<Item = PathBuf> {
    [config.layout.logs()].into_iter().chain(config.archive.as_ref().map(|it| it.0.join("logs")))
}
