//! The fixed header around everything small that cutline keeps on a disk.
//!
//! `magic: [u8; 8] | version: u32 | body length: u64 | checksum: u128 | body`, little-endian. The version
//! can be read without understanding the body, so a file of another version is named, not misread.

pub const HEADER_BYTES: usize = 8 + 4 + 8 + 16;

/// One kind of file, at the version that this build reads and writes.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub magic: [u8; 8],
    pub version: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("it is cut short")]
    Truncated,
    #[error("it is not in the format that cutline writes there")]
    Foreign,
    #[error(
        "it has format version {found}, and this cutline reads {readable}; use the cutline that wrote it"
    )]
    OtherVersion { found: u32, readable: u32 },
    #[error(
        "another version of cutline has started that job, and only that version can go on with it; use that one, or \
         start anew with --fresh, and with a new --key if the job is in a site's etcd"
    )]
    OtherBuild,
    #[error("its checksum does not match")]
    Damaged,
    #[error(
        "it is not sealed under this job's key, so somebody else has written it, or an older cutline; \
         with a new --key and --dir the job goes on from its archive, if it has one"
    )]
    Unsealed,
}

impl Format {
    pub fn seal(self, body: &[u8]) -> Vec<u8> {
        let length = (body.len() as u64).to_le_bytes();
        [&self.magic[..], &self.version.to_le_bytes(), &length, &checksum(body), body].concat()
    }

    /// Returns the body, and whatever follows the envelope.
    pub fn open(self, bytes: &[u8]) -> Result<(&[u8], &[u8]), OpenError> {
        let (magic, rest) = bytes.split_first_chunk().ok_or(OpenError::Truncated)?;
        if *magic != self.magic {
            return Err(OpenError::Foreign);
        }
        let (version, rest) = rest.split_first_chunk().ok_or(OpenError::Truncated)?;
        let found = u32::from_le_bytes(*version);
        if found != self.version {
            return Err(OpenError::OtherVersion { found, readable: self.version });
        }
        let (length, rest) = rest.split_first_chunk().ok_or(OpenError::Truncated)?;
        let (expected, rest) = rest.split_first_chunk().ok_or(OpenError::Truncated)?;
        let length = usize::try_from(u64::from_le_bytes(*length)).unwrap_or(usize::MAX);
        let (body, rest) = rest.split_at_checked(length).ok_or(OpenError::Truncated)?;
        if checksum(body) != *expected {
            return Err(OpenError::Damaged);
        }
        Ok((body, rest))
    }
}

fn checksum(body: &[u8]) -> [u8; 16] {
    xxhash_rust::xxh3::xxh3_128(body).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT: Format = Format { magic: *b"cutltest", version: 1 };

    #[test]
    fn no_flipped_bit_and_no_lost_tail_goes_unnoticed() {
        let sealed = FORMAT.seal(b"three weeks of ocean");
        assert_eq!(FORMAT.open(&sealed), Ok((&b"three weeks of ocean"[..], &b""[..])));
        for at in 0..sealed.len() {
            let mut damaged = sealed.clone();
            damaged[at] ^= 0x10;
            assert!(FORMAT.open(&damaged).is_err());
            assert!(FORMAT.open(&sealed[..at]).is_err());
        }
    }

    #[test]
    fn another_version_is_named_without_reading_its_body() {
        let newer = Format { version: 2, ..FORMAT }.seal(b"anything");
        assert_eq!(FORMAT.open(&newer[..12]), Err(OpenError::OtherVersion { found: 2, readable: 1 }));
    }
}
