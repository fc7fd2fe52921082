//! Reads the same small files of `/proc` in every round. Opening one costs several times as much as reading it.

use rustix::process::{Resource, getrlimit};
use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

/// Descriptors are held only beyond so many, which the agent may need for other things, and then only a share of them.
const SPARED: u64 = 8192;
const SHARE: u64 = 8;
const HELD_MAX: u64 = 2048;
const PAGE_BYTES: usize = 4096;

pub(crate) struct ProcFiles {
    /// By path: those that have been read in this round, and in the last one only.
    held: [HashMap<String, File>; 2],
    held_max: usize,
}

impl Default for ProcFiles {
    fn default() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self {
            held: Default::default(),
            held_max: (limit.saturating_sub(SPARED) / SHARE).min(HELD_MAX) as usize,
        }
    }
}

impl ProcFiles {
    /// Empty if the file is not there, as for a thread that has ended.
    pub(crate) fn read(&mut self, path: String) -> String {
        let with_text = |file: File| Some((read_whole(&file)?, file));
        let held = self.held[1].remove(&path).and_then(with_text);
        let Some((text, file)) = held.or_else(|| with_text(File::open(&path).ok()?)) else {
            return String::new();
        };
        if self.held[0].len() + self.held[1].len() < self.held_max {
            self.held[0].insert(path, file);
        }
        text
    }

    /// Closes the files that this round has not read.
    pub(crate) fn end_round(&mut self) {
        self.held.swap(0, 1);
        self.held[0].clear();
    }
}

fn read_whole(file: &File) -> Option<String> {
    let (mut bytes, mut page) = (Vec::new(), [0; PAGE_BYTES]);
    loop {
        let count = file.read_at(&mut page, bytes.len() as u64).ok()?;
        bytes.extend_from_slice(&page[..count]);
        // The kernel fills most of a page if it has more to say.
        if count < PAGE_BYTES / 2 {
            return Some(String::from_utf8_lossy(&bytes).into_owned());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_held_file_is_read_afresh_and_whole_and_is_empty_once_its_process_has_gone() {
        let mut files = ProcFiles { held_max: 8, ..ProcFiles::default() };
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let status = format!("/proc/{}/status", child.id());
        for name in ["one", "two"] {
            rustix::thread::set_name(&std::ffi::CString::new(name).unwrap()).unwrap();
            assert_eq!(files.read("/proc/thread-self/comm".into()).trim(), name);
            assert!(files.read(status.clone()).contains("voluntary_ctxt_switches"));
            assert!(files.read("/proc/self/smaps".into()).contains("[stack]"));
            files.end_round();
        }
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(files.read(status), "");
        files.end_round();
        assert!(files.held.iter().all(HashMap::is_empty));
    }
}
