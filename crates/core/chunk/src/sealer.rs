//! Turns texts into sealed chunks.

use crate::{Block, Keys, Kin, Macs, Name, TRAILER_BYTES, Trailer};
use aegis::aegis128x2::{Aegis128X2, Aegis128X2Mac, Encryptor};
use rustix::io::retry_on_intr;
use rustix::rand::{GetRandomFlags, getrandom};

/// It cannot be copied, since the copy would use the same nonces.
pub struct Sealer {
    macs: Macs,
    salt: Block,
    key: Block,
    next_nonce: u128,
}

/// A chunk that is named and encrypted in one pass.
pub struct Sealing<'a> {
    sealer: &'a Sealer,
    nonce: Block,
    namer: Aegis128X2Mac<16>,
    encryptor: Encryptor<16>,
}

impl Keys {
    pub fn sealer(&self) -> Sealer {
        let mut salt = [0; 16];
        let filled = retry_on_intr(|| getrandom(&mut salt, GetRandomFlags::empty()));
        assert_eq!(filled, Ok(16), "the kernel supplies random bytes");
        Sealer { macs: self.macs, salt, key: self.cipher_key(salt), next_nonce: 0 }
    }
}

impl Sealer {
    /// For another process. It must not have sealed anything.
    pub fn into_bytes(self) -> [[u8; 16]; 4] {
        assert_eq!(self.next_nonce, 0);
        [self.macs.names, self.macs.bonds, self.salt, self.key]
    }

    /// Each that is made from the same bytes needs a `number` of its own.
    pub fn from_bytes([names, bonds, salt, key]: [[u8; 16]; 4], number: u64) -> Self {
        Self { macs: Macs { names, bonds }, salt, key, next_nonce: u128::from(number) << 64 }
    }

    /// `chunk` is the text of this name, and then room for the trailer.
    pub fn seal_in_place(&mut self, name: Name, chunk: &mut [u8]) {
        let (nonce, (text, trailer)) = (self.take_nonce(), chunk.split_at_mut(chunk.len() - TRAILER_BYTES));
        let tag = Aegis128X2::<16>::new(&self.key, &nonce).encrypt_in_place(text, &[]);
        trailer.copy_from_slice(self.trailer(name, nonce, tag).as_flattened());
    }

    pub fn begin(&mut self) -> Sealing<'_> {
        let nonce = self.take_nonce();
        let encryptor = Aegis128X2::new(&self.key, &nonce).encryptor(&[]);
        Sealing { namer: Aegis128X2Mac::new(&self.macs.names), sealer: self, nonce, encryptor }
    }

    /// As [`Keys::kin_of`], for a text that does not lie in one place.
    pub fn kin_of(&self, length: usize, byte_at: impl Fn(usize) -> u8) -> Kin {
        Kin::new(&self.macs.names, length, byte_at)
    }

    fn take_nonce(&mut self) -> Block {
        self.next_nonce += 1;
        self.next_nonce.to_le_bytes()
    }

    fn trailer(&self, name: Name, nonce: Block, tag: Block) -> Trailer {
        [self.salt, nonce, tag, self.macs.bond(name, [self.salt, nonce, tag])]
    }
}

impl Sealing<'_> {
    /// It is quickest with multiples of 64 bytes.
    pub fn update(&mut self, text: &[u8], encrypted: &mut [u8]) {
        self.namer.update(text);
        self.encryptor.update(text, encrypted);
    }

    pub fn finish(self) -> (Name, Trailer) {
        let name = self.namer.finalize();
        (name, self.sealer.trailer(name, self.nonce, self.encryptor.finalize()))
    }
}
