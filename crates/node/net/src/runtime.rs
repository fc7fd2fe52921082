//! Keeps different builds apart, and lets a machine fetch the runtime that its job uses.
//!
//! The request is frozen, so that any two builds can make it. The caller's hello has version 0. The answer is
//! `version: u16 | standing: u8 | digest: [u8; 32]`, and if the caller then sends a byte, the packed runtime follows. A peer
//! that holds the job's key is trusted with code in any case, since it sends images.

use crate::Connection;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub(crate) const REQUEST_VERSION: u16 = 0;
/// That of the release 4b149fb3, which says no more than this.
const RELEASED_VERSION: u16 = 5;

static OWN: OnceLock<[u8; 32]> = OnceLock::new();
static OFFER: OnceLock<Offer> = OnceLock::new();
static HAS_MET_OTHER: AtomicBool = AtomicBool::new(false);

/// What a node knows of its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Finished = 0,
    NotStarted = 1,
    Unfinished = 2,
}

/// Both may wait for a disk.
pub struct Offer {
    pub standing: Box<dyn Fn() -> Standing + Send + Sync>,
    pub pack: fn() -> io::Result<Vec<u8>>,
}

pub enum Answer {
    Same,
    Released,
    Other(Other),
}

pub struct Other {
    pub standing: Standing,
    pub digest: String,
    connection: Connection,
}

/// From now on this process talks only to nodes whose runtime has this digest.
pub fn set_own(digest: [u8; 32]) {
    OWN.get_or_init(|| digest);
}

pub fn set_offer(offer: Offer) {
    OFFER.get_or_init(|| offer);
}

/// Whether a node of another build has been met since the last call.
pub fn has_met_other() -> bool {
    HAS_MET_OTHER.swap(false, Relaxed)
}

pub(crate) fn note_other() {
    HAS_MET_OTHER.store(true, Relaxed);
}

pub(crate) fn own() -> [u8; 32] {
    OWN.get().copied().unwrap_or_default()
}

pub(crate) async fn ask(mut connection: Connection) -> io::Result<Answer> {
    connection.write_u16(REQUEST_VERSION).await?;
    connection.write_u8(0).await?;
    connection.flush().await?;
    if connection.read_u16().await? == RELEASED_VERSION {
        return Ok(Answer::Released);
    }
    let (code, mut digest) = (connection.read_u8().await?, [0; 32]);
    connection.read_exact(&mut digest).await?;
    if digest == own() {
        return Ok(Answer::Same);
    }
    let standing = [Standing::NotStarted, Standing::Unfinished].into_iter().find(|it| *it as u8 == code);
    let (standing, digest) = (standing.unwrap_or(Standing::Finished), blake3::Hash::from(digest).to_string());
    Ok(Answer::Other(Other { standing, digest, connection }))
}

/// Goes on after the version.
pub(crate) async fn answer(mut connection: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    /// A packed runtime is held in memory, and a whole allocation may ask at once.
    static TURNS: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(2);
    const TURN_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

    let Some(offer) = OFFER.get() else { return Ok(()) };
    connection.write_u8(tokio::task::spawn_blocking(&offer.standing).await? as u8).await?;
    connection.write_all(&own()).await?;
    connection.flush().await?;
    tokio::time::timeout(TURN_TIMEOUT, connection.read_u8()).await??;
    let _turn = TURNS.acquire().await;
    let packed = tokio::task::spawn_blocking(offer.pack).await??;
    let send = async { connection.write_all(&packed).await.and(connection.shutdown().await) };
    tokio::time::timeout(TURN_TIMEOUT, send).await?
}

impl Other {
    /// The packed runtime. The caller checks it against the digest.
    pub async fn fetch(&mut self) -> io::Result<Vec<u8>> {
        const BYTES_MAX: u64 = 1 << 30;
        self.connection.write_u8(1).await?;
        self.connection.flush().await?;
        let mut packed = Vec::new();
        (&mut self.connection).take(BYTES_MAX).read_to_end(&mut packed).await.map(|_| packed)
    }
}
