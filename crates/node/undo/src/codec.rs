//! Turns a record into bytes that only this job can have written, and back.
//!
//! A rollback writes wherever the records say, so each carries a message authentication code under the job's key.
//! The code also covers where the record is stored, so that none can be replayed in another epoch.

use cutline_protocol::Secret;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;

const CODE_BYTES: usize = 12;

pub(crate) fn encode(key: &Secret, place: &str, value: &impl Serialize) -> Vec<u8> {
    sign(key, place, postcard::to_stdvec(value).expect("records are plain data"))
}

pub(crate) fn sign(key: &Secret, place: &str, mut body: Vec<u8>) -> Vec<u8> {
    body.extend(code(key, place, &body));
    body
}

pub(crate) fn decode<T: DeserializeOwned>(key: &Secret, place: &str, bytes: &[u8]) -> io::Result<T> {
    authentic(key, place, bytes).and_then(|it| postcard::from_bytes(it).ok()).ok_or_else(|| damaged(place))
}

/// The record's body, if its code is right.
pub(crate) fn authentic<'a>(key: &Secret, place: &str, bytes: &'a [u8]) -> Option<&'a [u8]> {
    bytes.split_last_chunk().filter(|(body, given)| code(key, place, body) == **given).map(|(body, _)| body)
}

pub(crate) fn damaged(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{what} is not as this job wrote it"))
}

fn code(key: &Secret, place: &str, body: &[u8]) -> [u8; CODE_BYTES] {
    let hash =
        blake3::Hasher::new_keyed(&key.0).update(place.as_bytes()).update(&[0]).update(body).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer than the code")
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use crate::identity::FileId;
    use crate::notes::Note;
    use crate::record::{Entry, Name, Record};

    #[test]
    fn undo_records() {
        let (key, name) = (Secret([7; 32]), Name { directory: FileId(1), name: "a".into() });
        let seed = postcard::to_stdvec(&Record::Name(name, Entry::File(FileId(2)))).unwrap();
        cutline_fuzz::check("undo_records", &[seed], |body| {
            let signed = [body, &code(&key, "here", body)].concat();
            assert!(decode::<Record>(&key, "there", &signed).is_err());
            assert!(decode::<Record>(&Secret([8; 32]), "here", &signed).is_err());
            decode::<Record>(&key, "here", &signed).is_ok() | decode::<Note>(&key, "here", &signed).is_ok()
        });
    }
}
