//! How two switchboards prove the secret to each other, and agree on what a connection is for.
//!
//! ```text
//! callee -> caller   nonce
//! caller -> callee   call (version, job, incarnation, both ranks, nonce), proof
//! callee -> caller   answer, proof
//! ```
//!
//! Each proof covers all that came before it. Every size is fixed, and nothing beyond is read: the next
//! byte is the rank's.

use cutline_channel::wiring::VERSION;
use cutline_protocol::{Incarnation, JobId, Rank};
use rustix::rand::{GetRandomFlags, getrandom};
use std::io;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const MAGIC: [u8; 4] = *b"cutl";

type Nonce = [u8; 16];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub job: JobId,
    pub incarnation: Incarnation,
    pub from: Rank,
    pub to: Rank,
    /// Counts only if the caller is the lower rank.
    pub number: u64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct CallBytes {
    magic: [u8; 4],
    version: u32,
    job: u64,
    incarnation: u64,
    from: u32,
    to: u32,
    number: u64,
    nonce: Nonce,
}

/// Returns the connection's number, or `None` if the callee holds the secret but does not serve that rank.
pub(crate) async fn call(stream: &mut TcpStream, secret: &[u8; 32], call: Call) -> io::Result<Option<u64>> {
    let mut transcript = Transcript::new(stream, secret);
    let mut challenge = Nonce::default();
    transcript.stream.read_exact(&mut challenge).await?;
    transcript.hasher.update(&challenge);
    let (job, incarnation, from, to, number) =
        (call.job.0, call.incarnation.0, call.from.0, call.to.0, call.number);
    let nonce = nonce()?;
    transcript
        .say(CallBytes { magic: MAGIC, version: VERSION, job, incarnation, from, to, number, nonce })
        .await?;
    Ok(Some(transcript.hear::<u64>().await?).filter(|&number| number != 0))
}

/// Once the caller has proved itself, `admit` gives the connection its number or turns it away.
pub(crate) async fn answer(
    stream: &mut TcpStream,
    secret: &[u8; 32],
    admit: impl FnOnce(Call) -> Option<u64>,
) -> io::Result<Option<Call>> {
    let mut transcript = Transcript::new(stream, secret);
    let challenge = nonce()?;
    transcript.stream.write_all(&challenge).await?;
    transcript.hasher.update(&challenge);
    let CallBytes { magic, version, job, incarnation, from, to, number, .. } = transcript.hear().await?;
    if (magic, version) != (MAGIC, VERSION) {
        return Err(io::Error::other("the caller is another version of cutline"));
    }
    let call = Call {
        job: JobId(job),
        incarnation: Incarnation(incarnation),
        from: Rank(from),
        to: Rank(to),
        number,
    };
    let number = admit(call);
    transcript.say(number.unwrap_or(0)).await?;
    Ok(number.map(|number| Call { number, ..call }))
}

struct Transcript<'a> {
    stream: &'a mut TcpStream,
    hasher: blake3::Hasher,
}

impl<'a> Transcript<'a> {
    fn new(stream: &'a mut TcpStream, secret: &[u8; 32]) -> Self {
        Self { stream, hasher: blake3::Hasher::new_keyed(secret) }
    }

    async fn say(&mut self, message: impl IntoBytes + Immutable) -> io::Result<()> {
        let proof = self.hasher.update(message.as_bytes()).finalize();
        self.stream.write_all(&[message.as_bytes(), proof.as_bytes()].concat()).await
    }

    async fn hear<T: FromBytes + IntoBytes + Immutable>(&mut self) -> io::Result<T> {
        let (mut message, mut proof) = (T::new_zeroed(), [0; blake3::OUT_LEN]);
        self.stream.read_exact(message.as_mut_bytes()).await?;
        self.stream.read_exact(&mut proof).await?;
        // Hashes compare in constant time.
        if self.hasher.update(message.as_bytes()).finalize() != proof {
            return Err(io::Error::other("the peer does not hold the job's key"));
        }
        Ok(message)
    }
}

fn nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom(&mut nonce, GetRandomFlags::empty())?;
    Ok(nonce)
}
