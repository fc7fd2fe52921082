//! The name of a chunk, which is also its checksum.
//!
//! Every byte is hashed on each of its holders, by cores that the model could use. So this is AEGIS-128X2's MAC,
//! which is six times as fast as BLAKE3, under the job's random number. Two chunks that were not made by someone
//! who knew that number have one name with a chance of 2^-128. It is no defence against someone who does.

use aegis::aegis128x2::Aegis128X2Mac;
use cutline_protocol::JobId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Hash(pub(crate) [u8; 16]);

pub(crate) fn hash_of(job: JobId, chunk: &[u8]) -> Hash {
    let mut mac = Aegis128X2Mac::<16>::new(&u128::from(job.0).to_le_bytes());
    mac.update(chunk);
    Hash(mac.finalize())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each kind of processor has code of its own for this, and pieces move between them.
    #[test]
    fn a_chunk_has_one_name_on_every_machine_and_another_in_every_job() {
        let chunk = Vec::from_iter((0..100_003u32).map(|at| (at % 251) as u8));
        assert_eq!(u128::from_be_bytes(hash_of(JobId(1), &chunk).0), 0x7a6a781c6ffb48989f4f79d2fdad5953);
        assert!(hash_of(JobId(1), &chunk) != hash_of(JobId(2), &chunk));
    }
}
