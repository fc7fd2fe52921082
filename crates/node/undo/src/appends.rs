//! Where an append has landed, and whether another can have overwritten it.

use crate::disk::read_or_zeros;
use crate::gate::Machine;
use crate::identity::FileSystem;
use rustix::fd::BorrowedFd;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Whatever puts appends to a file in order: one mount on one machine, or else the file system itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Client(pub(crate) u32);

impl Client {
    pub(crate) fn of(file_system: FileSystem, device: u64, machine: Option<&Machine>) -> Self {
        match file_system.has_atomic_append() {
            true => Self::default(),
            false => Self(xxh3_64_with_seed(&device.to_le_bytes(), machine.map_or(0, Machine::boot)) as u32),
        }
    }
}

/// Each client appends at the size that it knows, so several overwrite one another, as they do under `mpirun`.
pub(crate) fn may_collide(mut clients: impl Iterator<Item = Client>) -> bool {
    clients.next().is_some_and(|first| clients.any(|it| it != first))
}

/// The first offset at which `file` has all of `line` within `range`.
pub fn find_line(file: BorrowedFd, line: &[u8], range: Range<u64>) -> io::Result<Option<u64>> {
    let (finder, step_bytes) = (memchr::memmem::Finder::new(line), line.len().max(1 << 20));
    for start in range.clone().step_by(step_bytes) {
        let mut bytes = vec![0; (range.end - start).min((step_bytes + line.len()) as u64) as usize];
        read_or_zeros(file, &mut bytes, start)?;
        if let Some(at) = finder.find(&bytes) {
            return Ok(Some(start + at as u64));
        }
    }
    Ok(None)
}
