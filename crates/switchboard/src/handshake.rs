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
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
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
pub(crate) async fn call(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    secret: &[u8; 32],
    call: Call,
) -> io::Result<Option<u64>> {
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
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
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

struct Transcript<'a, S> {
    stream: &'a mut S,
    hasher: blake3::Hasher,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> Transcript<'a, S> {
    fn new(stream: &'a mut S, secret: &[u8; 32]) -> Self {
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

#[cfg(test)]
mod fuzz {
    use super::*;
    use crate::group::Group;
    use tokio::io::{duplex, join, sink};

    const SECRET: &[u8; 32] = &[7; 32];

    /// The bytes come first from a stranger, on either side, and then as a call from one who holds the secret.
    #[test]
    fn switchboard_handshake() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (job, incarnation, from, to) = (JobId(1), Incarnation(2), Rank(0), Rank(1));
        let addresses = ["127.0.0.1:1", "127.0.0.1:2"].map(|address| address.parse().unwrap()).into();
        let group =
            std::sync::Arc::new(Group::new(job, incarnation, addresses, *SECRET, runtime.handle().clone()));
        let plug = group.clone().connect(to).unwrap();
        cutline_channel::wiring::Dial { peer: cutline_channel::wiring::NOBODY, newer_than: 0 }
            .send(&plug)
            .unwrap();
        runtime.block_on(async {
            while group.admit(Call { job, incarnation, from, to, number: 1 }).is_none() {
                tokio::task::yield_now().await;
            }
        });
        let seed = CallBytes {
            magic: MAGIC,
            version: VERSION,
            job: 1,
            incarnation: 2,
            from: 0,
            to: 1,
            number: 1,
            nonce: [0; 16],
        };

        cutline_fuzz::check("switchboard_handshake", &[[seed.as_bytes(), &[0; 32]].concat()], |bytes| {
            runtime.block_on(async {
                let ours = Call { job, incarnation, from, to, number: 1 };
                assert!(call(&mut join(bytes, sink()), SECRET, ours).await.is_err());
                assert!(
                    answer(&mut join(bytes, sink()), SECRET, |_| panic!("a stranger got in")).await.is_err()
                );

                let Ok((theirs, _)) = CallBytes::read_from_prefix(bytes) else { return false };
                let (mut near, mut far) = duplex(1 << 10);
                let calling = async {
                    let mut transcript = Transcript::new(&mut far, SECRET);
                    transcript.hasher.update(&transcript.stream.read_u128().await?.to_be_bytes());
                    transcript.say(theirs).await
                };
                let answering = answer(&mut near, SECRET, |call| group.admit(call));
                matches!(tokio::try_join!(answering, calling), Ok((Some(_), ())))
            })
        });
    }
}
