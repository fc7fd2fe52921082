//! Encrypts and authenticates what is kept where others can read and write it.

use crate::Key;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

#[derive(Clone)]
pub struct Seal(LessSafeKey);

impl Seal {
    pub fn new(key: &Key, purpose: &str) -> Self {
        Self(LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, &key.derive(purpose)).expect("it has 32 bytes"),
        ))
    }

    /// The result opens only with the same `context`, which is not stored.
    pub fn close(&self, context: &[u8], mut body: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = *Key::generate().derive("nonce").first_chunk().expect("it has 32 bytes");
        self.0
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut body)
            .expect("it is far below the cipher's limit");
        [&nonce[..], &body].concat()
    }

    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) = sealed.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(*nonce), body.to_vec());
        let length = self.0.open_in_place(nonce, Aad::from(context), &mut body).ok()?.len();
        body.truncate(length);
        Some(body)
    }
}
