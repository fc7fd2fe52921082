//! Packs: plain runs of chunks, padded here and there to whole blocks.
//!
//! They are read and written past the page cache, where the file system allows it. That leaves the model's
//! memory alone, builds no backlog for someone else's `fsync` to wait behind, and means that a chunk which
//! was checked was checked on the disk.

use crate::folder::Folder;
use crate::index::{Chunk, PackId, Place, hash_of};
use crate::{Result, StoreError, lock};
use rustix::fs::{Advice, FallocateFlags, OFlags, StatVfs};
use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(crate) const BLOCK_BYTES: usize = 4096;
/// Small chunks that were written together are mostly read together.
const READ_BYTES_MIN: usize = 128 << 10;
const AHEAD_BYTES_MAX: u64 = 128 << 20;
/// A store leaves a fiftieth of its disk free, up to this much, for the ledger and the job's own files.
const SLACK_BYTES_MAX: u64 = 256 << 20;

/// Memory that starts on a block boundary, as direct I/O demands.
#[derive(Default)]
pub(crate) struct Aligned {
    memory: Vec<u8>,
    start: usize,
}

impl Aligned {
    pub(crate) fn zeroed(bytes: usize) -> Aligned {
        let memory = vec![0; bytes + BLOCK_BYTES];
        Aligned { start: memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES, memory }
    }
}

impl Deref for Aligned {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

/// How much more a store may write to this disk. Some file systems do not say.
pub(crate) fn room_bytes(disk: StatVfs) -> u64 {
    let slack_bytes = (disk.f_blocks * disk.f_frsize / 50).min(SLACK_BYTES_MAX);
    if disk.f_blocks == 0 { u64::MAX } else { (disk.f_bavail * disk.f_frsize).saturating_sub(slack_bytes) }
}

fn bypass_cache(file: &File) -> bool {
    rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

/// The next best thing: drops the file's clean pages, and starts writing its dirty ones.
pub(crate) fn forget_cached(file: &File) {
    let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
}

/// A new pack, which many threads append to at once.
pub(crate) struct PackWriter {
    pub(crate) id: PackId,
    pub(crate) path: PathBuf,
    file: File,
    direct: bool,
    length: AtomicU64,
    allocated_bytes: Mutex<u64>,
}

impl PackWriter {
    pub(crate) fn create(folder: &Folder, id: PackId) -> Result<PackWriter> {
        let path = folder.pack_path(id);
        let file = folder.create(&path)?;
        let direct = bypass_cache(&file);
        Ok(PackWriter { id, path, file, direct, length: 0.into(), allocated_bytes: 0.into() })
    }

    /// Writes whole, aligned blocks, and returns their offset.
    pub(crate) fn append(&self, blocks: &[u8]) -> Result<u64> {
        let offset = self.length.fetch_add(blocks.len() as u64, Relaxed);
        self.allocate(offset + blocks.len() as u64)?;
        self.file.write_all_at(blocks, offset).map_err(|cause| StoreError::writing(&self.path, cause))?;
        if !self.direct {
            forget_cached(&self.file);
        }
        Ok(offset)
    }

    pub(crate) fn length(&self) -> u64 {
        self.length.load(Relaxed)
    }

    /// Makes the pack durable, and checks that its path still leads to it.
    pub(crate) fn finish(&self) -> Result<()> {
        let finish = || {
            self.file.set_len(self.length())?;
            self.file.sync_data()?;
            let (named, written) = (self.path.metadata()?, self.file.metadata()?);
            if (named.dev(), named.ino()) != (written.dev(), written.ino()) {
                return Err(io::Error::other("it was replaced while it was being written"));
            }
            Ok(())
        };
        finish().map_err(|cause| StoreError::writing(&self.path, cause))
    }

    /// Writes that make a file longer take turns; inside it they run side by side. So keep ahead of them.
    fn allocate(&self, end: u64) -> Result<()> {
        let mut allocated_bytes = lock(&self.allocated_bytes);
        let Some(missing @ 1..) = end.checked_sub(*allocated_bytes) else { return Ok(()) };
        let ample = missing + (end / 2).min(AHEAD_BYTES_MAX);
        // Two packs must not fill a small disk with what neither needs.
        let room_bytes = rustix::fs::fstatvfs(&self.file).map_or(u64::MAX, room_bytes);
        let bytes = if room_bytes >= 8 * ample { ample } else { missing };
        if room_bytes < bytes {
            return Err(StoreError::Full { path: self.path.clone() });
        }
        // If this cannot be done, the write will find out whether it matters.
        let _ = rustix::fs::fallocate(&self.file, FallocateFlags::empty(), *allocated_bytes, bytes);
        *allocated_bytes += bytes;
        Ok(())
    }
}

/// Reads chunks from any pack of a folder, with one descriptor and one buffer.
pub(crate) struct PackReader {
    folder: Folder,
    open: Option<(PackId, File)>,
    buffer: Aligned,
    /// The stretch of the open pack that is in the buffer.
    window: Range<u64>,
}

impl PackReader {
    pub(crate) fn new(folder: &Folder) -> PackReader {
        PackReader { folder: folder.clone(), open: None, buffer: Aligned::default(), window: 0..0 }
    }

    pub(crate) fn read(&mut self, chunk: Chunk) -> Result<&[u8]> {
        self.read_if(chunk.place, |bytes| hash_of(bytes) == chunk.hash)
    }

    /// Returns the bytes at `place`, provided that they are right.
    pub(crate) fn read_if(&mut self, place: Place, is_right: impl Fn(&[u8]) -> bool) -> Result<&[u8]> {
        // What was read ahead may have been read before it was written, so only the disk can condemn.
        if !self.buffered(place).is_some_and(&is_right) {
            let path = self.folder.pack_path(place.pack);
            self.fill(place).map_err(|cause| StoreError::reading(&path, cause))?;
            if !self.buffered(place).is_some_and(&is_right) {
                let how = format!("the {} bytes at {} are not what was written", place.length, place.offset);
                return Err(StoreError::damaged(&path, how));
            }
        }
        Ok(self.buffered(place).expect("just checked"))
    }

    /// The bytes at `place`, if they are in the buffer.
    pub(crate) fn buffered(&self, place: Place) -> Option<&[u8]> {
        self.open.as_ref().filter(|(pack, _)| *pack == place.pack)?;
        let start = place.offset.checked_sub(self.window.start)? as usize;
        let filled = &self.buffer[..(self.window.end - self.window.start) as usize];
        filled.get(start..start + place.length as usize)
    }

    fn fill(&mut self, place: Place) -> io::Result<()> {
        self.window = 0..0;
        let file = match self.open.take() {
            Some((pack, file)) if pack == place.pack => file,
            _ => File::open(self.folder.pack_path(place.pack))?,
        };
        if !bypass_cache(&file) {
            forget_cached(&file);
        }
        let lead_bytes = place.offset as usize % BLOCK_BYTES;
        let needed = lead_bytes + place.length as usize;
        let wanted = needed.next_multiple_of(BLOCK_BYTES).max(READ_BYTES_MIN);
        if self.buffer.len() < wanted {
            self.buffer = Aligned::zeroed(wanted);
        }
        let (start, mut filled) = (place.offset - lead_bytes as u64, 0);
        while filled < needed {
            match file.read_at(&mut self.buffer[filled..wanted], start + filled as u64) {
                Ok(0) => return Err(io::Error::other("it is cut short")),
                Ok(count) => filled += count,
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
                Err(cause) => return Err(cause),
            }
        }
        (self.open, self.window) = (Some((place.pack, file)), start..start + filled as u64);
        Ok(())
    }
}
