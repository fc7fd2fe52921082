//! `--store archive`: the archive has the only copy of each commit, so it must outlive every machine of the job.

use crate::arguments::{Run, Store};
use crate::mounts::Mount;
use crate::refusal::Refusal;
use cutline_private::kinds::{Home, Kind};
use cutline_protocol::Record;
use std::net::{ToSocketAddrs, UdpSocket};
use std::path::Path;

impl Run {
    pub(super) fn stores_in_archive(&self) -> bool {
        self.store == Store::Archive
    }

    pub(super) fn may_have_dir_in_memory(&self) -> bool {
        self.allow_memory_store || self.stores_in_archive()
    }
}

/// Each machine judges the archive as it sees it, so one that serves it to the others finds itself out.
pub(super) fn check(run: &Run) -> Result<(), Refusal> {
    if !run.stores_in_archive() {
        return Ok(());
    }
    let Some(archive) = &run.archive else {
        return Err(Refusal::usage(
            "--store archive needs an archive",
            "name a directory on shared storage with --archive",
        ));
    };
    if run.replicas > 2 {
        return Err(Refusal::usage(
            "with --store archive the file system makes the copies, and cutline cannot ask it for more",
            "leave --replicas out",
        ));
    }
    let archive = std::path::absolute(archive).unwrap_or(archive.clone());
    // The command that starts its hosts by ssh need not be on one of them.
    let is_in_cluster = !run.cluster.join.is_empty();
    let flaw = match () {
        () if run.trust_archive => None,
        () if cutline_agent::is_in_memory(&archive) => Some("is in memory".into()),
        () => is_in_cluster.then(|| find_dependence(&archive)).flatten(),
    };
    flaw.map_or(Ok(()), |flaw| {
        Err(Refusal::usage(
            format!("the archive {} {flaw}, so with --store archive one machine's loss would take every commit", archive.display()),
            "choose an --archive that other machines serve, or add --trust-archive if this one does outlive the job's machines",
        ))
    })
}

/// How `directory`, which need not exist yet, depends on this machine.
fn find_dependence(directory: &Path) -> Option<String> {
    let nearest = directory.ancestors().find_map(|it| it.canonicalize().ok())?;
    if Kind::of(rustix::fs::statfs(&nearest).ok()?.f_type as u32).home == Home::ThisMachine {
        return Some("is on this machine's own disk".into());
    }
    let server = Mount::of(&nearest)?.servers().into_iter().find(|server| is_this_machine(server))?;
    Some(format!("is served by this machine, as {server}"))
}

/// Only an address of its own can be bound. Nothing is sent.
fn is_this_machine(host: &str) -> bool {
    (host, 0).to_socket_addrs().into_iter().flatten().any(|address| UdpSocket::bind(address).is_ok())
}

/// For a job that has run with `--store nodes`. Refuses a command that could not find the newest commit of the job in `--dir`.
pub(super) fn check_resume(run: &Run, here: Option<&Record>, note: Option<&Record>) -> Result<(), Refusal> {
    let current = here.filter(|here| note.is_none_or(|note| note.position() <= here.position()));
    let Some((record, commit)) = current.and_then(|it| Some((it, it.commit.as_ref()?))) else {
        return Ok(());
    };
    let snapshot = commit.snapshot;
    if run.stores_in_archive() && !record.is_archived() && run.from.is_none() {
        return Err(Refusal::usage(
            format!("snapshot {snapshot} is only on the nodes' disks, where --store archive does not look"),
            "resume the job with --store nodes and this --archive, and suspend it, which archives its newest commit",
        ));
    }
    Ok(())
}

#[test]
fn only_an_address_of_this_machine_counts_as_its_own() {
    assert!(is_this_machine("127.0.0.1") && !is_this_machine("192.0.2.1"));
}
