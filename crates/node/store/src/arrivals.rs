//! The text of fetched chunks that ranks are about to load, so that a spare need not read back what it has just written.
//!
//! A fetch has to open each chunk to check it, and here it opens it into memory that lasts. A chunk is given out once, so this
//! shrinks as the ranks grow. Whatever is not here is read from the disk.

use crate::buffer::is_memory_short;
use crate::hash::Hash;
use crate::{Store, lock};
use cutline_chunk::{Keys, TRAILER_BYTES};
use cutline_protocol::PieceName;
use memmap2::{Advice, MmapMut};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const SLAB_BYTES: usize = 8 << 20;
/// A small piece is read back sooner than its ranks are started.
const UNKEPT_BYTES: usize = 64 << 20;
/// The ranks are loaded within a few seconds, unless the node that they were to leave has answered after all.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Arrivals(Mutex<Option<Kept>>);

struct Kept {
    piece: PieceName,
    bytes_max: usize,
    arrived_bytes: usize,
    texts: HashMap<Hash, (Arc<Slab>, Range<usize>)>,
    /// Each slab has a clone.
    slabs: Arc<()>,
    used_at: Instant,
}

struct Slab {
    memory: Mutex<MmapMut>,
    _counted: Arc<()>,
}

/// The slab that one lane is filling, and how much of it is used.
#[derive(Default)]
pub(crate) struct OpenSlab(Option<(Arc<Slab>, usize)>);

impl Store {
    /// Says that this piece is fetched in order to be loaded here, and that so much memory may be used to speed that up.
    pub fn expect_to_load(&self, piece: PieceName, bytes_max: u64) {
        let (mut kept, used_at) = (lock(&self.arrivals().0), Instant::now());
        if kept.as_ref().is_none_or(|it| it.piece != piece) {
            let (texts, slabs, bytes_max) = (HashMap::new(), Arc::new(()), bytes_max as usize);
            *kept = Some(Kept { piece, bytes_max, arrived_bytes: 0, texts, slabs, used_at });
        }
    }

    /// For when the ranks have been loaded.
    pub fn drop_arrivals(&self) {
        drop(lock(&self.arrivals().0).take());
    }
}

impl Arrivals {
    /// Checks a chunk of `piece` that has just come, and keeps its text. `None` if that is not wanted, and nothing is checked.
    pub(crate) fn open(
        &self,
        (piece, keys): (PieceName, &Keys),
        (hash, sealed): (Hash, &[u8]),
        OpenSlab(open): &mut OpenSlab,
    ) -> Option<bool> {
        let length = sealed.len() - TRAILER_BYTES;
        let usable = open.take().filter(|(_, used_bytes)| used_bytes + length <= SLAB_BYTES);
        let (slab, used_bytes) = {
            let mut all = lock(&self.0);
            let kept = all.as_mut().filter(|it| it.piece == piece)?;
            kept.arrived_bytes += length;
            let has_room = Arc::strong_count(&kept.slabs) * SLAB_BYTES <= kept.bytes_max;
            let new = || (has_room && kept.arrived_bytes > UNKEPT_BYTES).then(|| Slab::new(&kept.slabs))?;
            open.insert(usable.or_else(|| Some((new()?, 0)))?)
        };
        let range = *used_bytes..*used_bytes + length;
        if !keys.open(hash.0, sealed, &mut lock(&slab.memory)[range.clone()]) {
            return Some(false);
        }
        *used_bytes = range.end;
        if let Some(kept) = &mut *lock(&self.0) {
            kept.texts.insert(hash, (slab.clone(), range));
            kept.used_at = Instant::now();
        }
        Some(true)
    }

    pub(crate) fn has(&self, hash: Hash) -> bool {
        lock(&self.0).as_ref().is_some_and(|it| it.texts.contains_key(&hash))
    }

    /// False if it is not here.
    pub(crate) fn take(&self, hash: Hash, into: &mut Vec<u8>) -> bool {
        let found = lock(&self.0)
            .as_mut()
            .and_then(|kept| kept.texts.remove(&hash).inspect(|_| kept.used_at = Instant::now()));
        let Some((slab, range)) = found else { return false };
        into.clear();
        into.extend_from_slice(&lock(&slab.memory)[range]);
        true
    }

    /// Due now and then.
    pub(crate) fn expire(&self) {
        let dropped = lock(&self.0).take_if(|it| it.used_at.elapsed() > PATIENCE || is_memory_short());
        drop(dropped);
    }
}

impl Slab {
    fn new(slabs: &Arc<()>) -> Option<Arc<Self>> {
        let memory = MmapMut::map_anon(SLAB_BYTES).ok().filter(|_| !is_memory_short())?;
        // The agent forks for each rank that it starts.
        [Advice::HugePage, Advice::DontFork].into_iter().for_each(|it| _ = memory.advise(it));
        Some(Arc::new(Self { memory: memory.into(), _counted: slabs.clone() }))
    }
}
