//! Writes and reads a little, past the page cache, and counts all that the device moves meanwhile.
//!
//! So a healthy disk that is busy with a snapshot shows its full rate, however long the probe has to queue.

use super::{ROUND, Readings, Shared, identify, lock, numbers, read};
use cutline_protocol::Rate;
use rustix::fs::{Mode, OFlags};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Weak;
use std::time::{Duration, Instant};

/// That makes 3.8 GB a day, or 0.4% of what a small SSD is rated for.
const PROBE_BYTES: usize = 128 << 10;
const BLOCK_BYTES: usize = 4096;
const SECTOR_BYTES: u64 = 512;
/// A probe that takes longer has met the limit of the disk, and not just its latency: a few seeks take far less.
const SATURATED_AFTER: Duration = Duration::from_millis(100);
/// Healthy disks differ a thousandfold in how long they take to flush, so that counts only from here on.
const SLOW_FLUSH: Duration = Duration::from_secs(1);
/// A disk that completes no write for so long is not slow but hung, which is for the watchdog to say.
const HUNG_AFTER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct State {
    readings: Readings,
    probe: Option<Probe>,
}

/// One that is under way.
#[derive(Clone, Copy)]
struct Probe {
    device: u64,
    began: Instant,
    before: Traffic,
    /// How much had been written when that was last seen to grow, and when that was.
    written: Option<(u64, Instant)>,
}

#[derive(Clone, Copy)]
struct Traffic {
    all_bytes: u64,
    written_bytes: u64,
}

impl Traffic {
    /// Zero for a file system that lies on no one block device.
    fn of(device: u64) -> Self {
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let fields = numbers(&read(&format!("/sys/dev/block/{major}:{minor}/stat")));
        let [read_bytes, written_bytes] = [2, 6].map(|index| fields.get(index).unwrap_or(&0) * SECTOR_BYTES);
        Self { all_bytes: read_bytes + written_bytes, written_bytes }
    }
}

impl Probe {
    /// How much the disk has moved since it began, and how long ago that was.
    fn progress(&self) -> (u64, Duration) {
        let bytes = Traffic::of(self.device).all_bytes.saturating_sub(self.before.all_bytes);
        (bytes.max(2 * PROBE_BYTES as u64), self.began.elapsed())
    }

    fn note(&self, (bytes, time): (u64, Duration), readings: &mut Readings) {
        readings.add(identify(self.device), bytes, time, time > SATURATED_AFTER);
    }
}

impl State {
    /// A probe may queue for minutes, and the disk is measured meanwhile by what else it completes.
    pub(super) fn read(&mut self) -> Option<Rate> {
        if let Some(probe) = self.probe.as_mut().filter(|it| it.began.elapsed() > ROUND) {
            let now = Traffic::of(probe.device);
            let (written_bytes, at) = *probe.written.get_or_insert((now.written_bytes, Instant::now()));
            if now.written_bytes > written_bytes {
                probe.written = Some((now.written_bytes, Instant::now()));
                probe.note(probe.progress(), &mut self.readings);
            } else if at.elapsed() > HUNG_AFTER {
                return None;
            }
        }
        self.readings.rate()
    }
}

pub(super) fn probe_for_ever(shared: &Weak<Shared>, folder: &Path) {
    let mut memory = vec![0; PROBE_BYTES + BLOCK_BYTES];
    let start = memory.as_ptr().align_offset(BLOCK_BYTES);
    let bytes = &mut memory[start..][..PROBE_BYTES];
    // Some disks compress.
    blake3::Hasher::new().finalize_xof().fill(bytes);
    let (mut file, mut rest) = (None, ROUND);
    loop {
        std::thread::sleep(rest);
        let Some(shared) = shared.upgrade() else { return };
        if lock(&shared.peers).is_none() {
            continue;
        }
        let opened = file.take().map_or_else(|| open(folder), Ok);
        match opened.and_then(|it| probe(&shared, &it, bytes).map(|()| it)) {
            Ok(it) => file = Some(it),
            // A disk that is full or failing is reported by those who need it.
            Err(error) => {
                tracing::debug!("the disk cannot be measured: {error}");
                *lock(&shared.disk) = State::default();
            }
        }
        rest = lock(&shared.disk).readings.rest();
    }
}

/// It has no name, and its blocks are used again and again, so the file system's journal is not troubled.
fn open(folder: &Path) -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let open = |flags| rustix::fs::open(folder, flags, Mode::RUSR | Mode::WUSR);
    Ok(open(flags | OFlags::DIRECT).or_else(|_| open(flags))?.into())
}

fn probe(shared: &Shared, file: &File, bytes: &mut [u8]) -> io::Result<()> {
    let device = file.metadata()?.dev();
    let probe = Probe { device, before: Traffic::of(device), began: Instant::now(), written: None };
    lock(&shared.disk).probe = Some(probe);
    file.write_all_at(bytes, 0)?;
    file.read_exact_at(bytes, 0)?;
    let unflushed = probe.progress();
    file.sync_data()?;
    let flushed = probe.progress();
    let mut state = lock(&shared.disk);
    probe.note(if flushed.1 - unflushed.1 > SLOW_FLUSH { flushed } else { unflushed }, &mut state.readings);
    state.probe = None;
    Ok(())
}
