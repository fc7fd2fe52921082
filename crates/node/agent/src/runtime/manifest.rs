//! `runtime.json`, which lists the files of a runtime. The format is frozen: keys may be added, and none may change.

use serde::{Deserialize, Serialize};
use std::io::{self, Write};

pub(super) const NAME: &str = "runtime.json";
const FORMAT: u32 = 1;

#[derive(Clone, Debug)]
pub struct Manifest {
    /// One line of JSON. It is passed on as it is, so that keys of later builds stay.
    pub(super) text: Vec<u8>,
    pub(super) contents: Contents,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Contents {
    format: u32,
    /// As `cutline --version` prints it.
    pub(super) version: String,
    pub(super) files: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) name: String,
    pub(super) bytes: u64,
    blake3: String,
}

impl Manifest {
    pub(super) fn new(version: &str, files: Vec<Entry>) -> Self {
        let contents = Contents { format: FORMAT, version: version.into(), files };
        let mut text = serde_json::to_vec(&contents).expect("it is plain data");
        text.push(b'\n');
        Self { text, contents }
    }

    pub(super) fn parse(text: Vec<u8>) -> io::Result<Self> {
        let contents: Contents = serde_json::from_slice(&text)?;
        let is_plain = |it: &Entry| !it.name.contains('/') && !it.name.starts_with('.');
        if contents.format != FORMAT || !contents.files.iter().all(is_plain) {
            return Err(io::Error::other(format!("{NAME} is of a version that this cutline does not know")));
        }
        Ok(Self { text, contents })
    }

    pub(super) fn hash(&self) -> blake3::Hash {
        blake3::hash(&self.text)
    }

    /// The runtime's name. It covers every byte of its files.
    pub fn digest(&self) -> String {
        self.hash().to_string()
    }

    pub fn version(&self) -> &str {
        &self.contents.version
    }

    pub(super) fn bytes(&self) -> u64 {
        self.contents.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add)
    }
}

/// Makes the entry for what is written through it.
pub(super) struct Hashing<W>(blake3::Hasher, W);

impl<W: Write> Hashing<W> {
    pub(super) fn new(to: W) -> Self {
        Self(blake3::Hasher::new(), to)
    }

    pub(super) fn finish(self, name: &str) -> Entry {
        Entry { name: name.into(), bytes: self.0.count(), blake3: self.0.finalize().to_string() }
    }
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.write(bytes).inspect(|&count| _ = self.0.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Jobs on users' disks have this format. If this fails, mend the code and not the file.
    #[test]
    fn the_format_is_frozen() {
        let golden = include_bytes!("golden/runtime.json");
        let mut file = Hashing::new(io::sink());
        file.write_all(b"abc").unwrap();
        assert_eq!(Manifest::new("0.1.0 (01234567)", vec![file.finish("cutline")]).text, golden);
        assert_eq!(
            Manifest::parse(golden.into()).unwrap().digest(),
            "ba34548b98e38b25e783ff0161148e6920071c0bba8d6d4e4f0c3563ae66ded5"
        );
    }

    #[test]
    fn a_file_outside_the_directory_is_refused() {
        let text = include_str!("golden/runtime.json").replace("\"cutline\"", "\"../cutline\"");
        assert!(Manifest::parse(text.into()).is_err());
    }
}
