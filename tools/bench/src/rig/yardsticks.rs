//! What this machine can do with nothing in the way, in bytes a second.

use anyhow::{Context, Result};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use std::fs::File;
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Barrier;
use std::thread;
use std::time::Instant;

const BLOCK_BYTES: usize = 4 << 20;
const DISK_STREAMS: usize = 8;
/// More would only take longer to give the same speeds.
const LINK_BYTES_MAX: u64 = 1 << 30;
const COPY_BYTES_MAX: u64 = 512 << 20;

/// Each thread's speed while all of them copy, into memory that is already there. The best of three rounds.
pub(crate) fn memcpy(threads: usize, bytes_each: u64) -> Result<f64> {
    let bytes = bytes_each.min(COPY_BYTES_MAX) as usize;
    let mut buffers = vec![(vec![1u8; bytes], vec![2u8; bytes]); threads];
    let copy = |(from, to): &mut (Vec<u8>, Vec<u8>)| {
        black_box(to).copy_from_slice(from);
        Ok(())
    };
    (0..3).try_fold(0.0, |best, _| Ok(f64::max(best, bytes as f64 / seconds_together(&mut buffers, copy)?)))
}

pub(crate) struct Disk {
    /// Until synced.
    pub(crate) write: f64,
    pub(crate) read: f64,
}

/// Large blocks in several streams, past the page cache if the file system allows. All of a snapshot's bytes are
/// written, since many disks take their first gigabytes several times as fast as the rest. One copy is read back.
pub(crate) fn disk(folder: &Path, state_bytes: u64) -> Result<Disk> {
    let blocks = (2 * state_bytes as usize).div_ceil(DISK_STREAMS * BLOCK_BYTES);
    let open = |_| {
        let file = tempfile::tempfile_in(folder)?;
        _ = fcntl_setfl(&file, OFlags::DIRECT);
        _ = fallocate(&file, FallocateFlags::empty(), 0, (blocks * BLOCK_BYTES) as u64);
        io::Result::Ok((file, Block::random()))
    };
    let mut streams: Vec<(File, Block)> = (0..DISK_STREAMS).map(open).collect::<Result<_, _>>()?;
    let offsets = || (0..blocks).map(|index| (index * BLOCK_BYTES) as u64);
    let writing = seconds_together(&mut streams, |(file, block)| {
        offsets().try_for_each(|at| file.write_all_at(block.bytes(), at)).and_then(|()| file.sync_all())
    });
    let writing = writing.context("cannot time the disk")?;
    let reading = seconds_together(&mut streams, |(file, block)| {
        offsets().skip(blocks / 2).try_for_each(|at| file.read_exact_at(block.bytes(), at))
    })?;
    let bytes = |blocks| (DISK_STREAMS * blocks * BLOCK_BYTES) as f64;
    Ok(Disk { write: bytes(blocks) / writing, read: bytes(blocks - blocks / 2) / reading })
}

/// Each stream's speed while all of them send, in plain TCP over the loopback.
pub(crate) fn link(streams: usize, bytes_each: u64) -> Result<f64> {
    let blocks = (bytes_each.min(LINK_BYTES_MAX) as usize).div_ceil(BLOCK_BYTES);
    let (listener, mut ends) = (TcpListener::bind("127.0.0.1:0")?, vec![]);
    for _ in 0..streams {
        ends.push((TcpStream::connect(listener.local_addr()?)?, Block::random(), true));
        ends.push((listener.accept()?.0, Block::random(), false));
    }
    let seconds = seconds_together(&mut ends, |(end, block, is_sender)| {
        (0..blocks).try_for_each(|_| match is_sender {
            true => end.write_all(block.bytes()),
            false => end.read_exact(block.bytes()),
        })
    })?;
    Ok((blocks * BLOCK_BYTES) as f64 / seconds)
}

/// Gives each a thread, and returns the time that the slowest took.
fn seconds_together<T: Send>(each: &mut [T], work: impl Fn(&mut T) -> io::Result<()> + Sync) -> Result<f64> {
    let start = Barrier::new(each.len());
    let timed = |one: &mut T| {
        start.wait();
        let began = Instant::now();
        work(one).map(|()| began.elapsed().as_secs_f64())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = each.iter_mut().map(|one| scope.spawn(|| timed(one))).collect();
        let mut times = threads.into_iter().map(|thread| thread.join().expect("a panic ends the process"));
        times.try_fold(0.0, |slowest, seconds| Ok(f64::max(slowest, seconds?)))
    })
}

/// Incompressible, and aligned for direct I/O.
struct Block(Vec<u8>);

impl Block {
    const ALIGNMENT: usize = 4096;

    fn random() -> Self {
        let mut bytes = vec![0; BLOCK_BYTES + Self::ALIGNMENT];
        fastrand::fill(&mut bytes);
        Self(bytes)
    }

    fn bytes(&mut self) -> &mut [u8] {
        let start = self.0.as_ptr().align_offset(Self::ALIGNMENT);
        &mut self.0[start..][..BLOCK_BYTES]
    }
}
