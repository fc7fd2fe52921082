//! File servers that are not at hand. Memory passes for each kind, and the job's calls are held against what that kind needs.

use cutline_tests::*;
use rustix::mount::{MountFlags, mount};
use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

const LUSTRE: &str = "0bd00bd0";
/// The same type, with each directory spread over two metadata servers.
const STRIPED_LUSTRE: &str = "0x0bd00bd0";
const GPFS: &str = "47504653";
const NFS: &str = "6969";
const FUSE: &str = "65735546";
const UNHEARD_OF: &str = "12345678";

/// A job whose working directory, journal and archive lie on a file system of this `kind`.
fn start_on(kind: &str, files: usize) -> Option<Job> {
    start_with(kind, files, "")
}

fn start_with(kind: &str, files: usize, options: &str) -> Option<Job> {
    (as_root() && mounts::go_private()).then_some(())?;
    let workload = Workload::new(1, program("files/for_a_server")).arg("5").env("FILES", &files.to_string());
    let sandbox = workload.sandbox();
    mount("tmpfs", sandbox.path("work"), "tmpfs", MountFlags::empty(), c"mode=755").unwrap();
    sandbox.make_folder("work");
    sandbox.write("work/in", "old ");
    sandbox.write(
        "work/defer",
        "#!/bin/sh\n../bin/cutline after-commit -- sh -c 'mkdir packed; cat in >packed/in'\necho deferred\n",
    );
    std::fs::set_permissions(sandbox.path("work/defer"), PermissionsExt::from_mode(0o755)).unwrap();
    let watcher = sandbox.install(&program("files/other_kind"));
    let plan =
        workload.protected().interval("off").options(&format!("--shared . --archive archive {options}"));
    let striping = if kind == STRIPED_LUSTRE { "env STRIPED=1 " } else { "" };
    let mut job =
        plan.launched_by(&format!("{striping}{} {kind} . ../tmp/calls", watcher.display())).start_in(sandbox);
    job.prints("step 0");
    Some(job)
}

/// Follows the calls so far, and tells `after_call` of each, with the files and names that a power cut could still take.
fn replay(job: &Job, kind: &str, mut after_call: impl FnMut(&str, &Path, &Unsynced)) -> Unsynced {
    let (mut unsynced, work) = (Unsynced::default(), job.sandbox.path("work"));
    for line in job.sandbox.read("tmp/calls").split_terminator('\n') {
        let Some((call, Ok(path))) =
            line.split_once(' ').map(|it| (it.0, Path::new(it.1).strip_prefix(&work)))
        else {
            continue;
        };
        match call {
            "write" => _ = unsynced.files.insert(path.into()),
            "name" => _ = unsynced.names.insert(path.into()),
            _ => {
                unsynced.files.remove(path);
                // Lustre ignores the sync of a directory, as FUSE may, and commits it with a new file.
                let is_nameless = line.contains(":VOLATILE:");
                let directory = if kind.ends_with(LUSTRE) || kind == FUSE {
                    path.parent().filter(|_| is_nameless)
                } else {
                    Some(path)
                };
                // A file that names no server goes to the one that its name's hash picks.
                let server = usize::from(line.contains(":VOLATILE:0x1a:"));
                let is_elsewhere =
                    |name: &Path| kind == STRIPED_LUSTRE && name.as_os_str().len() % 2 != server;
                unsynced.names.retain(|it| it.parent() != directory || is_elsewhere(it));
            }
        }
        after_call(call, path, &unsynced);
    }
    unsynced
}

#[derive(Default)]
struct Unsynced {
    files: BTreeSet<PathBuf>,
    names: BTreeSet<PathBuf>,
}

fn matching<'a>(paths: &'a BTreeSet<PathBuf>, words: &[&str]) -> Vec<&'a PathBuf> {
    paths.iter().filter(|path| words.iter().any(|it| path.to_string_lossy().contains(it))).collect()
}

fn finish(mut job: Job) -> Job {
    ["1", "2", "3", "4"].into_iter().for_each(|it| job.cue(it));
    job.finish().exits_with(0);
    job
}

fn unmount(job: &Job) {
    rustix::mount::unmount(job.sandbox.path("work"), rustix::mount::UnmountFlags::DETACH).unwrap();
}

/// B2204.
#[test]
fn a_record_is_synced_before_its_change_on_every_server_but_nfs() {
    for kind in [LUSTRE, GPFS, UNHEARD_OF, NFS] {
        let Some(job) = start_on(kind, 2) else { return };
        job.snapshot_now();
        let (job, mut exposed, mut changes) = (finish(job), BTreeSet::new(), 0);
        // A record's text is written to a file that has no name yet.
        let (is_text, mut texts) = (|path: &Path| path.to_str().unwrap().contains("/#"), 0);
        let left = replay(&job, kind, |call, path, unsynced| {
            texts += usize::from(call == "write" && is_text(path));
            if call != "sync" && (path.starts_with("out") || path == "seen") {
                changes += 1;
                exposed.extend(
                    matching(&unsynced.names, &[".inode", ".name", ".location"]).into_iter().cloned(),
                );
            }
        });
        assert!(
            changes >= 9 && exposed.is_empty() != (kind == NFS),
            "{kind}, {changes} changes: {exposed:?}"
        );
        assert!(texts > 0 && !left.files.iter().any(|it| is_text(it)), "{kind}: {:?}", left.files);
        unmount(&job);
    }
}

/// B2205. A commit syncs a whole disk if it has over 512 files to sync, but nothing here takes that for a sync.
#[test]
fn outputs_and_the_archive_are_synced_one_by_one_before_they_count_as_saved() {
    for (kind, files) in [(LUSTRE, 520), (STRIPED_LUSTRE, 12), (UNHEARD_OF, 2)] {
        let Some(mut job) = start_on(kind, files) else { return };
        job.cue("1");
        job.prints("step 1");
        job.snapshot_now();
        job.next("snapshot_archived");
        let (mut seen, mut is_first_synced) = (BTreeSet::new(), false);
        let Unsynced { files: mut bytes, names } = replay(&job, kind, |call, path, _| {
            is_first_synced |= call == "sync" && path == "out/first";
            seen.insert(path.into());
        });
        // It was synced under its new name, and under its old one only if it had come to rest by then.
        bytes.remove(Path::new("out/0"));
        assert!(is_first_synced && seen.contains(Path::new("out/0")), "{kind}");
        assert!(matching(&seen, &["out/"]).len() > files && !matching(&seen, &[".piece"]).is_empty());
        assert_eq!(matching(&bytes, &["out/", "seen"]), [""; 0], "{kind}");
        assert_eq!(matching(&names, &["out/", ".piece"]), [""; 0], "{kind}");
        assert!(!names.contains(Path::new("out")), "{kind}");
        unmount(&finish(job));
    }
}

/// B3365 and B3361. Neither server honours the sync of a directory, or of the whole file system.
#[test]
fn a_commits_mark_and_a_deferred_commands_output_are_synced_by_themselves() {
    for kind in [FUSE, LUSTRE] {
        let Some(mut job) = start_with(kind, 2, "--beside ./defer") else { return };
        job.wait_until("the call", |job| job.stdout().contains("deferred"));
        let syncs_of_marks =
            |job: &Job| job.sandbox.read("tmp/calls").matches("/disk/.\x0c\x13\x14\x12:VOLATILE").count();
        let before = syncs_of_marks(&job);
        job.snapshot_now();
        assert!(syncs_of_marks(&job) > before, "{kind}");
        let job = finish(job);
        assert_eq!(job.sandbox.read("work/packed/in"), "old ");
        assert_eq!(matching(&replay(&job, kind, |_, _, _| ()).files, &["packed/"]), [""; 0], "{kind}");
        unmount(&job);
    }
}

/// B2207. A store to a mapping of memory moves no time of the file, as a write need not on GPFS.
#[test]
fn an_edit_that_moves_no_time_is_read_again_by_redone_work_where_times_may_lag() {
    let Some(mut job) = start_on(GPFS, 1) else { return };
    let input = std::fs::File::options().read(true).write(true).open(job.sandbox.path("work/in")).unwrap();
    let (both, shared) =
        (rustix::mm::ProtFlags::READ | rustix::mm::ProtFlags::WRITE, rustix::mm::MapFlags::SHARED);
    // SAFETY: a new mapping disturbs nothing.
    let mapped = unsafe { rustix::mm::mmap(std::ptr::null_mut(), 4, both, shared, &input, 0) }.unwrap();
    // SAFETY: the mapping stays, and has room for these bytes.
    let store = |bytes: &[u8; 3]| unsafe { mapped.cast::<[u8; 3]>().write_volatile(*bytes) };
    store(b"old");
    job.snapshot_now();
    ["1", "2"].into_iter().for_each(|it| job.cue(it));
    job.prints("step 2");
    store(b"new");
    job.cue("3");
    job.prints("step 3");
    job.kill_rank(0);
    job.next("restore_finished");
    let job = finish(job);
    assert_eq!(job.sandbox.read("work/seen"), "old old old new new ");
    unmount(&job);
}
