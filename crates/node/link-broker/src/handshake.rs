//! How two link brokers prove the secret to each other, and agree on what a connection is for.
//!
//! ```text
//! callee -> caller   nonce
//! caller -> callee   call (version, job, incarnation, both ranks, nonce), proof
//! callee -> caller   answer, proof
//! ```
//!
//! Each proof covers all that came before it. Every size is fixed, and nothing beyond is read: the next
//! byte is the rank's. A call may ask for padding, which then follows both proofs.

use cutline_channel::wiring::VERSION;
use cutline_protocol::{Incarnation, JobId, Rank};
use rustix::rand::{GetRandomFlags, getrandom};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const MAGIC: [u8; 4] = *b"cutl";

const MAGIC_OF_PADDED: [u8; 4] = *b"cutL";
/// More than a jumbo frame. A path that drops only large packets then fails the call, and is reported like any other.
const PADDING_BYTES: usize = 10_000;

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
    is_padded: bool,
) -> io::Result<Option<u64>> {
    let mut transcript = Transcript::new(stream, secret);
    transcript.is_padded = is_padded;
    let magic = if is_padded { MAGIC_OF_PADDED } else { MAGIC };
    let mut challenge = Nonce::default();
    transcript.stream.read_exact(&mut challenge).await?;
    transcript.hasher.update(&challenge);
    let (job, incarnation, from, to, number) =
        (call.job.0, call.incarnation.0, call.from.0, call.to.0, call.number);
    let nonce = nonce()?;
    transcript.say(CallBytes { magic, version: VERSION, job, incarnation, from, to, number, nonce }).await?;
    let number = transcript.hear::<u64>().await?;
    transcript.skip_padding().await?;
    Ok(Some(number).filter(|&number| number != 0))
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
    if ![MAGIC, MAGIC_OF_PADDED].contains(&magic) || version != VERSION {
        return Err(io::Error::other("the caller is another version of cutline"));
    }
    transcript.is_padded = magic == MAGIC_OF_PADDED;
    transcript.skip_padding().await?;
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
    is_padded: bool,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> Transcript<'a, S> {
    fn new(stream: &'a mut S, secret: &[u8; 32]) -> Self {
        Self { stream, hasher: blake3::Hasher::new_keyed(secret), is_padded: false }
    }

    fn padding(&self) -> Vec<u8> {
        vec![0; if self.is_padded { PADDING_BYTES } else { 0 }]
    }

    async fn skip_padding(&mut self) -> io::Result<()> {
        let mut padding = self.padding();
        self.stream.read_exact(&mut padding).await.map(drop)
    }

    async fn say(&mut self, message: impl IntoBytes + Immutable) -> io::Result<()> {
        let proof = self.hasher.update(message.as_bytes()).finalize();
        self.stream.write_all(&[message.as_bytes(), proof.as_bytes(), &self.padding()].concat()).await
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
mod tests {
    use super::*;
    use tokio::io::{duplex, join, split};

    #[test]
    fn a_padded_call_fails_on_a_path_that_carries_no_large_packet_in_either_direction() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let ours = Call { job: JobId(1), incarnation: Incarnation(2), from: Rank(0), to: Rank(1), number: 1 };
        let succeeds = |is_padded, out_bytes, back_bytes| {
            let (near, far) = duplex(1 << 16);
            let ((near_in, near_out), (far_in, far_out)) = (split(near), split(far));
            let (mut near, mut far) =
                (join(near_in.take(back_bytes), near_out), join(far_in.take(out_bytes), far_out));
            let (calling, answering) =
                (call(&mut near, &[7; 32], ours, is_padded), answer(&mut far, &[7; 32], |_| Some(1)));
            runtime.block_on(async { tokio::try_join!(calling, answering) }).is_ok()
        };
        assert!(succeeds(false, 9000, 9000) && succeeds(true, u64::MAX, u64::MAX));
        assert!(!succeeds(true, 9000, u64::MAX) && !succeeds(true, u64::MAX, 9000));
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use crate::group::Group;
    use tokio::io::{duplex, join, sink};

    const SECRET: &[u8; 32] = &[7; 32];

    /// The bytes come first from a stranger, on either side, and then as a call from one who holds the secret.
    #[test]
    fn link_broker_handshake() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (job, incarnation, from, to) = (JobId(1), Incarnation(2), Rank(0), Rank(1));
        let addresses = ["127.0.0.1:1", "127.0.0.1:2"].map(|address| address.parse().unwrap()).into();
        let group =
            std::sync::Arc::new(Group::new(job, incarnation, addresses, *SECRET, runtime.handle().clone()));
        let transport = group.clone().connect(to).unwrap();
        cutline_channel::wiring::Dial { peer: cutline_channel::wiring::NOBODY, newer_than: 0 }
            .send(&transport)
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
                assert!(call(&mut join(bytes, sink()), SECRET, ours, false).await.is_err());
                assert!(
                    answer(&mut join(bytes, sink()), SECRET, |_| panic!("a stranger got in")).await.is_err()
                );

                let Ok((theirs, _)) = CallBytes::read_from_prefix(bytes) else { return false };
                let (mut near, mut far) = duplex(2 * PADDING_BYTES);
                let calling = async {
                    let mut transcript = Transcript::new(&mut far, SECRET);
                    transcript.hasher.update(&transcript.stream.read_u128().await?.to_be_bytes());
                    transcript.is_padded = theirs.magic == MAGIC_OF_PADDED;
                    transcript.say(theirs).await
                };
                let answering = answer(&mut near, SECRET, |call| group.admit(call));
                matches!(tokio::try_join!(answering, calling), Ok((Some(_), ())))
            })
        });
    }
}
