//! Hands a call of `cutline after-commit` to the agent. That command may be of another build than the job.

use crate::{agent, packet};
use cutline_guest::{CriticalSection, HOST_NAME_VARIABLE, LIBRARY_PATH, identity, unsavable};
use cutline_protocol::after_commit::Call;
use cutline_protocol::rank::FromRank;
use rustix::fd::AsFd;
use rustix::fs::{MemfdFlags, Mode, memfd_create};
use rustix::process::{getcwd, umask};
use std::ffi::{OsString, c_int};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::time::SystemTime;

/// In `words`, a zero byte ends each. Returns 0, or -1 outside a running job, or the number of an error.
///
/// # Safety
/// `len` bytes must be readable there, and the program must have no other thread.
#[unsafe(no_mangle)]
unsafe extern "C" fn cutline_v1_after_commit(words: *const u8, len: usize) -> c_int {
    // No cut comes between reading the epoch and sending, so the agent hears of the call before a cut that holds it.
    let _shield = CriticalSection::raise();
    if matches!(agent::relation(), agent::Relation::Stranger) || cutline_files::has_job_ended() {
        return -1;
    }
    // SAFETY: the caller's promise.
    let words = unsafe { std::slice::from_raw_parts(words, len) };
    send(words).map_or_else(|error| error.raw_os_error().unwrap_or(libc::EIO), |()| 0)
}

fn send(words: &[u8]) -> io::Result<()> {
    let mask = umask(Mode::empty());
    umask(mask);
    let call = Call {
        words: words.split_inclusive(|byte| *byte == 0).map(|word| word[..word.len() - 1].into()).collect(),
        environment: std::env::vars_os().filter_map(for_outside).collect(),
        directory: getcwd(Vec::new())?.into_bytes(),
        umask: mask.bits(),
    };
    let bytes = postcard::to_stdvec(&call).expect("a call is plain data");
    let (file, mut rest) = (memfd_create("cutline-call", MemfdFlags::CLOEXEC)?, &bytes[..]);
    while !rest.is_empty() {
        rest = &rest[rustix::io::write(&file, rest)?..];
    }
    let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let message = FromRank::AfterCommit { after: cutline_files::present_epoch(), unix_us };
    Ok(packet::send(agent::socket(), &message, &[file.as_fd()])?)
}

/// Leaves out what works only inside the group.
fn for_outside((name, value): (OsString, OsString)) -> Option<(Vec<u8>, Vec<u8>)> {
    let is_ours =
        [HOST_NAME_VARIABLE, identity::IDS_VARIABLE, unsavable::VARIABLE].iter().any(|it| name == *it);
    if name == "LD_PRELOAD" {
        let entries = value.as_encoded_bytes().split(|byte| b": ".contains(byte));
        let theirs = Vec::from_iter(entries.filter(|it| !it.is_empty() && *it != LIBRARY_PATH.as_bytes()));
        return (!theirs.is_empty()).then(|| (name.into_vec(), theirs.join(&b':')));
    }
    (!is_ours && !cutline_mpi::steers_mpi(&name)).then(|| (name.into_vec(), value.into_vec()))
}
