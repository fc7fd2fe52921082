//! What an etcd supervisor keeps on its disk.

use super::membership::{Membership, Seat};
use crate::embedded::sync_folder;
use cutline_protocol::envelope::{Format, OpenError};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

const FORMAT: Format = Format { magic: *b"cutltend", version: 1 };
const FILE: &str = "tender";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Memory {
    pub seat: Option<Seat>,
    /// Only an open membership is remembered.
    pub membership: Option<Membership>,
    pub progress: u64,
    pub addresses: BTreeSet<String>,
}

impl Memory {
    /// A damaged memory is as good as a wiped disk, which the group survives.
    pub(super) fn load(folder: &Path) -> io::Result<Self> {
        make_private_folder(folder)?;
        let sealed = match cutline_private::read_file(&folder.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            read => read?,
        };
        match FORMAT.open(&sealed) {
            Ok((body, _)) => postcard::from_bytes(body).map_err(io::Error::other),
            Err(why @ OpenError::OtherVersion { .. }) => Err(io::Error::other(why)),
            Err(why) => {
                tracing::warn!("ignoring {}, because {why}", folder.join(FILE).display());
                Ok(Self::default())
            }
        }
    }

    pub(super) fn save(&self, folder: &Path) -> io::Result<()> {
        let draft = folder.join(FILE).with_extension("draft");
        let mut file = cutline_private::create_file(&draft)?;
        file.write_all(&FORMAT.seal(&postcard::to_stdvec(self).map_err(io::Error::other)?))?;
        file.sync_all()?;
        fs::rename(draft, folder.join(FILE))?;
        sync_folder(folder)
    }
}

/// Durably: a folder whose own name is lost in a power cut takes everything in it along.
pub(super) fn make_private_folder(folder: &Path) -> io::Result<()> {
    cutline_private::directory(folder, cutline_private::Missing::Create).map(drop)
}
