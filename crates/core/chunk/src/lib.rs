//! A chunk of a snapshot is *sealed* once, by whoever first reads its bytes. The same sealed bytes then lie in the ring, on
//! every disk and on the wire, so nobody between the rank and a restore has to change them.
//!
//! A sealed chunk is its text under AEGIS-128X2, and then a [`Trailer`]. Its [`Name`] is that cipher's MAC of the text, so a
//! chunk that has not changed keeps its name, although its sealed bytes differ each time.
//!
//! Every [`Sealer`] has a key of its own, which follows from the job's secret and a random salt, and it counts its nonces. So
//! no restore and no repeated snapshot can use a nonce twice. A trailer travels only inside a connection's own encryption.
//!
//! What an image's clone calls uses no heap, no `errno` and no thread-local storage. `journal/sealing-once.md` has the reasons.

mod kin;
mod sealer;

pub use kin::Kin;
pub use sealer::{Sealer, Sealing};

use aegis::aegis128x2::{Aegis128X2, Aegis128X2Mac};
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

pub const TRAILER_BYTES: usize = size_of::<Trailer>();
/// The processor has room for few reads at once, so the cipher runs meanwhile only if they are asked for in small steps.
pub const STEP_BYTES: usize = 512;
/// So far ahead, memory arrives before it is needed.
pub const AHEAD_BYTES: usize = 4096;

type Block = [u8; 16];
/// Two texts that were made without the job's secret have one name with a chance of 2^-128.
pub type Name = Block;
/// The salt, the nonce, the cipher's tag, and the *bond*: a MAC that ties those to the chunk's name.
pub type Trailer = [Block; 4];

/// One job's keys.
#[derive(Clone, Copy, Default)]
pub struct Keys {
    macs: Macs,
    root: [u8; 32],
}

#[derive(Clone, Copy, Default)]
struct Macs {
    names: Block,
    bonds: Block,
}

impl Keys {
    pub fn of(job_secret: &[u8; 32]) -> Self {
        let derive = |purpose: &str| blake3::keyed_hash(job_secret, purpose.as_bytes());
        let macs = Macs { names: half(derive("chunk names")), bonds: half(derive("chunk bonds")) };
        Self { macs, root: derive("chunk ciphers").into() }
    }

    pub fn name_of(&self, text: &[u8]) -> Name {
        mac(&self.macs.names, text)
    }

    pub fn kin_of(&self, text: &[u8]) -> Kin {
        Kin::new(&self.macs.names, text.len(), |at| text[at])
    }

    /// Whether `trailer` was made for this name. That says nothing about the bytes before it.
    pub fn is_bound(&self, name: Name, &[salt, nonce, tag, bond]: &Trailer) -> bool {
        u128::from_ne_bytes(self.macs.bond(name, [salt, nonce, tag])) == u128::from_ne_bytes(bond)
    }

    /// Checks a sealed chunk, and in the same pass fills `text`, which is shorter by the trailer. If the chunk is not the one of
    /// this name, nothing of it stays there.
    #[must_use]
    pub fn open(&self, name: Name, sealed: &[u8], text: &mut [u8]) -> bool {
        let Some((body, trailer @ [salt, nonce, tag, _])) = split(sealed) else { return false };
        if body.len() != text.len() || !self.is_bound(name, &trailer) {
            return false;
        }
        let mut decryptor = Aegis128X2::<16>::new(&self.cipher_key(salt), &nonce).decryptor(&[], text);
        let opened = body.chunks(2 * STEP_BYTES).try_for_each(|step| {
            for line in (AHEAD_BYTES..AHEAD_BYTES + 2 * STEP_BYTES).step_by(64) {
                // SAFETY: a prefetch cannot fault.
                unsafe { _mm_prefetch::<_MM_HINT_T0>(step.as_ptr().wrapping_add(line).cast()) };
            }
            decryptor.update(step)
        });
        opened.is_ok() && decryptor.finalize(&tag).is_ok()
    }

    /// Likewise, into a buffer that grows as needed.
    pub fn open_in<'a>(&self, name: Name, sealed: &[u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        let length = sealed.len().checked_sub(TRAILER_BYTES)?;
        buffer.resize(buffer.len().max(length), 0);
        self.open(name, sealed, &mut buffer[..length]).then(|| &buffer[..length])
    }

    fn cipher_key(&self, salt: Block) -> Block {
        half(blake3::keyed_hash(&self.root, &salt))
    }
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Keys(..)")
    }
}

impl Macs {
    fn bond(&self, name: Name, [salt, nonce, tag]: [Block; 3]) -> Block {
        mac(&self.bonds, [name, salt, nonce, tag].as_flattened())
    }
}

/// A sealed chunk's encrypted text, and its trailer.
pub fn split(sealed: &[u8]) -> Option<(&[u8], Trailer)> {
    let (body, trailer) = sealed.split_last_chunk::<TRAILER_BYTES>()?;
    Some((body, *trailer.as_chunks().0.first_chunk()?))
}

fn mac(key: &Block, bytes: &[u8]) -> Block {
    let mut mac = Aegis128X2Mac::<16>::new(key);
    mac.update(bytes);
    mac.finalize()
}

fn half(key: blake3::Hash) -> Block {
    *key.as_bytes().first_chunk().expect("it has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(length: usize) -> Vec<u8> {
        Vec::from_iter((0..length).map(|at| (at % 251) as u8))
    }

    fn sealed(keys: &Keys, sealer: &mut Sealer, text: &[u8]) -> Vec<u8> {
        let mut bytes = [text, &[0; TRAILER_BYTES]].concat();
        sealer.seal_in_place(keys.name_of(text), &mut bytes);
        bytes
    }

    /// Each kind of processor has code of its own for this, and pieces move between them.
    #[test]
    fn a_chunk_has_one_name_on_every_machine_and_another_under_every_secret() {
        let name = mac(&std::array::from_fn(|at| (at == 0).into()), &text(100_003));
        assert_eq!(u128::from_be_bytes(name), 0x7a6a781c6ffb48989f4f79d2fdad5953);
        let [a, b] = [1, 2].map(|byte| Keys::of(&[byte; 32]).name_of(&text(100_003)));
        assert!(a != b);
    }

    #[test]
    fn a_chunk_opens_only_whole_and_under_its_own_name_and_secret() {
        let (keys, text, other) = (Keys::of(&[1; 32]), text(1500), vec![7; 1500]);
        let (name, mut sealer, mut buffer) = (keys.name_of(&text), keys.sealer(), Vec::new());
        let (good, of_other) = (sealed(&keys, &mut sealer, &text), sealed(&keys, &mut sealer, &other));
        assert_eq!(keys.open_in(name, &good, &mut buffer), Some(&text[..]));
        assert_eq!(Keys::of(&[2; 32]).open_in(name, &good, &mut buffer), None);
        let mut bad = vec![of_other.clone(), good[1..].into(), good[..9].into()];
        for at in 0..good.len() {
            bad.push([&good[..at], &[good[at] ^ 1], &good[at + 1..]].concat());
        }
        for at in (1500..good.len()).step_by(16) {
            bad.push([&of_other[..at], &good[at..]].concat());
        }
        assert!(bad.iter().all(|bytes| keys.open_in(name, bytes, &mut buffer).is_none()));
    }

    #[test]
    fn no_two_chunks_share_a_key_and_a_nonce() {
        let (keys, text) = (Keys::of(&[1; 32]), [0; 64]);
        let passed = keys.sealer().into_bytes();
        let sealers =
            [keys.sealer(), keys.sealer(), Sealer::from_bytes(passed, 0), Sealer::from_bytes(passed, 1)];
        let bodies =
            sealers.map(|mut sealer| [(); 3].map(|()| sealed(&keys, &mut sealer, &text)[..16].to_vec()));
        assert_eq!(std::collections::HashSet::<_>::from_iter(bodies.as_flattened()).len(), 12);
    }
}
