//! Gives each ssh host the launcher's runtime, whichever build is installed there.
//!
//! The launcher runs `INSTALLED_COMMAND tether DIGEST`. A host that lacks that runtime prints [`REQUEST`], reads the packed
//! runtime from standard input, and hands over. Any two builds must agree on this, so it is frozen.

use super::{exec, origin};
use crate::answer::answer;
use anyhow::{Context, ensure};
use cutline_agent::runtime::{self, storage};
use std::io;
use std::sync::OnceLock;

pub(crate) const REQUEST: &str = "cutline tether needs the runtime";

/// For the host's shell.
pub(crate) fn remote_command() -> io::Result<String> {
    Ok(on_host(&format!("tether {}", runtime::own()?.manifest.digest())))
}

pub(crate) fn on_host(arguments: &str) -> String {
    format!("exec '{}' {arguments}", origin().installed_command.to_string_lossy().replace('\'', r"'\''"))
}

/// One copy serves all hosts, which may ask at once.
pub(crate) fn packed_runtime() -> io::Result<&'static [u8]> {
    static PACKED: OnceLock<Vec<u8>> = OnceLock::new();
    match PACKED.get() {
        Some(packed) => Ok(packed),
        None => runtime::own()?.pack().map(|packed| &PACKED.get_or_init(|| packed)[..]),
    }
}

/// On the host. Returns only if this build is the launcher's.
pub(crate) fn before_tether(digest: &str) -> anyhow::Result<()> {
    if runtime::own().is_ok_and(|own| own.manifest.digest() == digest) {
        return Ok(());
    }
    ensure!(!origin().is_chosen, "the job's version of cutline does not recognise itself on this host");
    let command = storage::find_runnable(digest).map(Ok).unwrap_or_else(|| {
        answer!("{REQUEST}");
        // The launcher sends nothing more until it is greeted, so the buffer takes nothing from the next command.
        storage::unpack(io::stdin().lock(), digest)
    });
    Err(exec(&command.context("cannot take over the job's version of cutline")?, &[], true))
}
