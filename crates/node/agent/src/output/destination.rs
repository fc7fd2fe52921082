//! The files that the command's output goes to, and how a command tells the tasks that it starts of them.

use super::pipeline;
use super::sink::{self, InitialSizes};
use super::text::Stream;
use serde::{Deserialize, Serialize};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutputFile {
    /// Without symbolic links.
    pub(crate) path: PathBuf,
    /// A file server's clients agree on this number, though not on the device's.
    pub(crate) inode: u64,
    /// That device, with the boot of the machine on which the command runs.
    device: (u64, String),
    /// Whether it gets standard output, and standard error.
    pub(crate) streams: [bool; 2],
    /// What stood in it before the job's lines.
    pub(crate) heading_bytes: u64,
}

impl OutputFile {
    /// Its device and number on this machine, if it is here. While its command keeps it open, that machine needs no path to it.
    pub(crate) fn find_here(&self, is_open: bool) -> Option<(u64, u64)> {
        let named = self.path.metadata().ok().filter(|it| it.ino() == self.inode).map(|it| it.dev());
        let device = named.or((is_open && self.device.1 == boot()).then_some(self.device.0));
        device.map(|device| (device, self.inode))
    }
}

fn boot() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

#[derive(Default, Serialize, Deserialize)]
pub struct Destination {
    pub files: Vec<OutputFile>,
    /// Without the files that are appended to.
    pub sizes: InitialSizes,
}

impl Destination {
    /// Has the destination of the command that has started this one, which sees only a pipe itself.
    pub const VARIABLE: &str = "CUTLINE_OUTPUT_GOES_TO";

    /// This process's own, as it is now.
    pub fn find() -> Self {
        let mut files = Vec::<OutputFile>::new();
        for stream in Stream::BOTH {
            let own = PathBuf::from(format!("/proc/self/fd/{}", sink::descriptor(stream).as_raw_fd()));
            for link in pipeline::copies_behind(sink::descriptor(stream)).into_iter().chain([own]) {
                let Some(status) = link.metadata().ok().filter(|it| it.is_file() && it.nlink() > 0) else {
                    continue;
                };
                // A name that is not text cannot be passed on, and such a file is taken for an outsider's.
                let Some(path) = link.read_link().ok().filter(|it| it.to_str().is_some()) else { continue };
                let index = files.iter().position(|it| it.path == path).unwrap_or_else(|| {
                    let (inode, heading_bytes) = (status.ino(), status.len());
                    files.push(OutputFile {
                        path,
                        inode,
                        device: (status.dev(), boot()),
                        streams: [false; 2],
                        heading_bytes,
                    });
                    files.len() - 1
                });
                files[index].streams[stream as usize] = true;
            }
        }
        Self { files, sizes: InitialSizes::measure().unless_appending() }
    }

    /// The value of [`Self::VARIABLE`].
    pub fn for_tasks(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    pub fn inherited() -> Option<Self> {
        serde_json::from_str(&std::env::var(Self::VARIABLE).ok()?).ok()
    }
}
