//! One rank's standard input, output and error: three pipes, and the counters that the rank reads at a cut.

use super::socket::watch;
use super::{Inbox, News};
use crate::input_check::InputGate;
use crate::output::{self, Forwarder, Log};
use cutline_protocol::RunFailure;
use cutline_protocol::rank::StreamCounters;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::pipe::{PipeFlags, pipe_with};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::ptr::{NonNull, null_mut};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::JoinSet;

pub(super) struct Streams {
    page: Page,
    /// The rank's ends, kept for each program that it may `exec`.
    theirs: [OwnedFd; 3],
    outputs: [(AsyncFd<OwnedFd>, Arc<Log>); 2],
    /// Where each stream stood when this incarnation began.
    start_bytes: [u64; 3],
    forwarder: Forwarder,
    /// Held while bytes are between a pipe and its log.
    taking: Mutex<()>,
}

/// Where a rank's input comes from, and how much of it earlier incarnations have read.
pub(super) struct Input {
    pub(super) spool: Option<PathBuf>,
    pub(super) read_bytes: u64,
    pub(super) gate: Arc<InputGate>,
    /// Hears of it if the rank reads more than was kept.
    pub(super) inbox: Inbox,
}

impl Streams {
    /// The tasks keep the bytes moving until they are dropped.
    pub(super) fn open(
        input: Input,
        logs: [Arc<Log>; 2],
        forwarder: Forwarder,
    ) -> io::Result<(Arc<Self>, JoinSet<()>)> {
        let pipe = || pipe_with(PipeFlags::CLOEXEC);
        let ((stdin, feed), (out, stdout), (err, stderr)) = (pipe()?, pipe()?, pipe()?);
        logs.iter().for_each(|log| forwarder.add(log.clone()));
        let streams = Arc::new(Self {
            page: Page::new()?,
            theirs: [stdin, stdout, stderr],
            start_bytes: [input.read_bytes, logs[0].len_bytes(), logs[1].len_bytes()],
            outputs: [(watch(out)?, logs[0].clone()), (watch(err)?, logs[1].clone())],
            forwarder,
            taking: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(streams.clone().pump(0));
        tasks.spawn(streams.clone().pump(1));
        if let Some(spool) = input.spool {
            tasks.spawn(streams.clone().feed(watch(feed)?, spool, input.gate, input.inbox));
        }
        Ok((streams, tasks))
    }

    pub(super) fn pipes(&self) -> &[OwnedFd; 3] {
        &self.theirs
    }

    /// For a welcome: the counters, then the pipes.
    pub(super) fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        [&self.page.file].into_iter().chain(&self.theirs).map(AsFd::as_fd)
    }

    pub(super) fn logs(&self) -> [Arc<Log>; 2] {
        self.outputs.each_ref().map(|(_, log)| log.clone())
    }

    /// Turns the rank's counts, which start with the incarnation, into places in the whole streams.
    pub(super) fn positions(&self, stream_bytes: [u64; 3]) -> [u64; 3] {
        std::array::from_fn(|stream| self.start_bytes[stream] + stream_bytes[stream])
    }

    /// Takes whatever is in the output pipes now. One read does, as it is as large as a pipe.
    pub(super) fn drain(&self) {
        (0..2).for_each(|output| _ = self.take(output));
    }

    fn take(&self, output: usize) -> io::Result<()> {
        let ((pipe, log), _taking) = (&self.outputs[output], self.taking.lock().unwrap());
        let mut bytes = vec![0; (rustix::io::ioctl_fionread(pipe)? as usize).max(1)];
        let len = self.page.counters().0[output + 1].count(|| rustix::io::read(pipe, &mut bytes))?;
        log.append(&bytes[..len]);
        self.forwarder.wake();
        Ok(())
    }

    async fn pump(self: Arc<Self>, output: usize) {
        let (pipe, log) = &self.outputs[output];
        while pipe.async_io(Interest::READABLE, |_| self.take(output)).await.is_ok() {
            while !log.has_room() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            // A rank that prints without end must not keep this thread to itself.
            tokio::task::yield_now().await;
        }
    }

    async fn feed(
        self: Arc<Self>,
        pipe: AsyncFd<OwnedFd>,
        spool: PathBuf,
        gate: Arc<InputGate>,
        inbox: Inbox,
    ) {
        let mut offset = self.start_bytes[0];
        let end = gate.proved_bytes(&spool).await;
        while offset < end {
            let bytes = &mut output::input::read(&spool, offset).await;
            if bytes.is_empty() {
                return;
            }
            bytes.truncate((end - offset) as usize);
            let writing =
                |pipe: &OwnedFd| Ok(self.page.counters().0[0].count(|| rustix::io::write(pipe, bytes))?);
            let Ok(written) = pipe.async_io(Interest::WRITABLE, writing).await else { return };
            offset += written as u64;
            if output::input::is_cut_off(&spool, offset) {
                let reason = "rank 0 reads more than the 1 GiB of piped standard input that can be kept; write the input \
                              to a file, and give it with `< file`";
                inbox.send(News::RunFailure(RunFailure::Unsupported(reason.into())));
            }
        }
        let write = || Ok(self.page.counters().0[0].count(|| rustix::io::write(&pipe, b"\n"))?);
        inbox.send(News::RunFailure(gate.await_read(pipe.as_fd(), write).await));
    }
}

/// The counters, in memory that the rank maps too.
struct Page {
    file: OwnedFd,
    counters: NonNull<StreamCounters>,
}

// SAFETY: the page holds only atomics.
unsafe impl Send for Page {}
// SAFETY: likewise.
unsafe impl Sync for Page {}

impl Page {
    const BYTES: usize = size_of::<StreamCounters>();

    fn new() -> io::Result<Self> {
        let file = rustix::fs::memfd_create("cutline-streams", rustix::fs::MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, Self::BYTES as u64)?;
        // SAFETY: the kernel picks an address that nothing else uses.
        let start = unsafe {
            rustix::mm::mmap(
                null_mut(),
                Self::BYTES,
                ProtFlags::READ | ProtFlags::WRITE,
                MapFlags::SHARED,
                &file,
                0,
            )?
        };
        Ok(Self { file, counters: NonNull::new(start.cast()).expect("the kernel never picks address zero") })
    }

    fn counters(&self) -> &StreamCounters {
        // SAFETY: mapped until `self` is dropped, and any bytes are valid counters.
        unsafe { self.counters.as_ref() }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: this is the range that `new` mapped, and no borrow of it outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.counters.as_ptr().cast(), Self::BYTES) };
    }
}
