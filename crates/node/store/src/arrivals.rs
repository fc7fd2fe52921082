//! The text of chunks that ranks are about to load.
//!
//! A spare keeps here what it fetches, and so need not read it back. Any other host reads ahead while the job's files are rolled
//! back. A chunk is given out once, so this shrinks as the ranks grow. Whatever is not here is read from the disk.

use crate::buffer::is_memory_short;
use crate::hash::Hash;
use crate::index::Chunk;
use crate::patch::Item;
use crate::read::READS_AHEAD;
use crate::reader::PackReader;
use crate::{Store, lock};
use cutline_chunk::{Keys, TRAILER_BYTES};
use cutline_protocol::{Digest, PieceName};
use memmap2::{Advice, MmapMut};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const SLAB_BYTES: usize = 8 << 20;
/// A small piece is read back sooner than its ranks are started.
const UNKEPT_BYTES: usize = 64 << 20;
/// The ranks are loaded within a few seconds, unless the node that they were to leave has answered after all.
const PATIENCE: Duration = Duration::from_secs(10);
const READERS_MAX: usize = 4;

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

    /// Reads the images of a piece that is about to be loaded, and keeps up to so much of them. It returns when that `is_wanted`
    /// no more and its thread is unparked, and until then nothing of the piece expires. Any error is left for the loading to find.
    pub fn read_ahead(
        &self,
        (name, digest): (PieceName, Digest),
        (is_image, bytes_max): (fn(&str) -> bool, u64),
        is_wanted: impl Fn() -> bool + Sync,
    ) {
        self.expect_to_load(name, bytes_max);
        let piece = self.piece(name, Some(digest)).ok();
        let is_on_disk =
            |hash: &Hash| !self.arrivals().has(*hash) && self.recalls().place(*hash, false).is_none();
        let parts = piece.iter().flat_map(|piece| {
            let chunks = |items: &Vec<Item>| {
                let hashes = items.iter().filter_map(Item::as_whole).filter(is_on_disk);
                Vec::from_iter(hashes.filter_map(|hash| piece.index.chunk(hash)))
            };
            Vec::from_iter(
                piece.index.contents.parts.iter().filter(|(name, _)| is_image(name)).map(|it| chunks(it.1)),
            )
        });
        let is_large = |chunks: &Vec<Chunk>| {
            chunks.iter().map(|it| it.place.length as usize).sum::<usize>() > UNKEPT_BYTES
        };
        let (parts, is_wanted) = (Vec::from_iter(parts.filter(is_large)), &is_wanted);
        lock(&self.arrivals().0)
            .iter_mut()
            .filter(|_| !parts.is_empty())
            .for_each(|it| it.arrived_bytes = UNKEPT_BYTES);
        thread::scope(|scope| {
            for share in parts.chunks(parts.len().div_ceil(READERS_MAX).max(1)) {
                let read = move || share.iter().try_for_each(|chunks| self.keep_all(name, chunks, is_wanted));
                // Without the thread, they are read later.
                let _ = thread::Builder::new().name("read-ahead".into()).spawn_scoped(scope, read);
            }
            while is_wanted() {
                lock(&self.arrivals().0).iter_mut().for_each(|it| it.used_at = Instant::now());
                thread::park_timeout(Duration::from_secs(1));
            }
        });
    }

    fn keep_all(&self, piece: PieceName, chunks: &[Chunk], is_wanted: impl Fn() -> bool) -> Option<()> {
        let (mut reader, mut slab) = (PackReader::new(self.folder()), OpenSlab::default());
        reader.expect(chunks.iter().map(|it| it.place), READS_AHEAD);
        chunks.iter().try_for_each(|&chunk| {
            let sealed = is_wanted().then(|| reader.read_sealed(chunk).ok())??;
            self.arrivals().open((piece, &self.folder().keys), (chunk.hash, sealed), &mut slab).map(drop)
        })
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
