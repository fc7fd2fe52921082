//! A recorder or a rollback that is held up at the worst moment goes on from there.

use cutline_fuzz::SyncCell;
use cutline_protocol::{Block, Epoch, Incarnation, Rank, Secret};
use cutline_undo::identity::Inode;
use cutline_undo::{
    Changing, Journal, Missing, Reach, Recorder, RollbackError, WriteKind, Writer, WriterState, roll_back,
};
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tempfile::TempDir;

/// What may keep a process from writing its notes.
#[derive(Clone, Default)]
struct Troubles {
    is_disk_full: Arc<AtomicBool>,
    has_lease_lapsed: Arc<AtomicBool>,
}

struct Notes {
    file: OwnedFd,
    full: File,
    troubles: Troubles,
}

impl AsFd for Notes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        if self.troubles.is_disk_full.load(SeqCst) { self.full.as_fd() } else { self.file.as_fd() }
    }
}

impl Writer for Troubles {
    fn state(&self) -> WriterState {
        WriterState {
            epoch: Epoch(0),
            previous_epoch: Epoch(0),
            newest_prepared: Epoch(0),
            is_snapshot_open: false,
            may_defer_sync: false,
        }
    }

    fn is_leased(&self) -> bool {
        !self.has_lease_lapsed.load(SeqCst)
    }

    fn keep(&self, file: OwnedFd) -> io::Result<Box<dyn AsFd + Send>> {
        Ok(Box::new(Notes { file, full: File::create("/dev/full")?, troubles: self.clone() }))
    }
}

struct Job {
    journal: Journal,
    work: PathBuf,
    _place: TempDir,
}

impl Job {
    fn new() -> Self {
        let place = tempfile::tempdir().unwrap();
        let top = place.path().canonicalize().unwrap();
        let (journal, work) = (Journal::at(&top.join("journal"), Secret([1; 32])), top.join("work"));
        journal.begin(Incarnation(1)).and_then(|()| fs::create_dir(&work)).unwrap();
        fs::write(work.join("log"), "old\n").unwrap();
        Self { journal, work, _place: place }
    }

    fn recorder(&self, rank: u32, troubles: &Troubles) -> Recorder {
        let place = (Incarnation(1), Rank(rank), Block(0));
        Recorder::new(self.journal.clone(), place, Box::new(troubles.clone())).unwrap()
    }

    fn open_log(&self) -> File {
        File::options().append(true).open(self.work.join("log")).unwrap()
    }

    /// As a rank does it. `trouble` lasts from the write until its note has been tried.
    fn append(&self, recorder: &mut Recorder, line: &str, trouble: Option<&AtomicBool>) {
        let log = self.open_log();
        let (file, len_bytes) = (Inode::new(log.as_fd()).unwrap(), line.len() as u64);
        recorder.record_inode(&file, None).unwrap();
        recorder.begin_change(file.id, file.fd, true).unwrap();
        let to = Changing {
            file: file.id,
            fd: file.fd,
            is_remote: false,
            is_only_thread: true,
            reader: &|| unreachable!(),
        };
        let end = log.metadata().unwrap().len();
        recorder.expect_write(to, end, &[line.as_bytes()], WriteKind::Append).unwrap();
        recorder.expect_append(file.id, len_bytes, false).unwrap();
        (&log).write_all(line.as_bytes()).unwrap();
        trouble.inspect(|it| it.store(true, SeqCst));
        let end = (&log).stream_position().unwrap();
        let noted = recorder.note_append(file.id, (end, len_bytes), line.as_bytes().iter());
        assert_eq!(noted.is_err(), trouble.is_some());
        trouble.inspect(|it| it.store(false, SeqCst));
    }

    fn roll_back(&self, incarnation: u64, may_go_on: impl Fn() -> bool + Sync) -> Result<(), RollbackError> {
        let permit = || if may_go_on() { Ok(()) } else { Err(RollbackError::Superseded) };
        roll_back(
            &self.journal,
            Epoch(0),
            Incarnation(incarnation),
            (Missing::IsAnError, Some(&|_| Ok(Default::default()))),
            &permit,
        )
        .map(drop)
    }

    #[track_caller]
    fn has_only_the_log(&self, text: &str) {
        assert_eq!(fs::read_to_string(self.work.join("log")).unwrap(), text);
        let names = fs::read_dir(&self.work).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(Vec::from_iter(names), ["log"]);
    }
}

#[test]
fn appends_that_could_not_be_noted_at_once_are_rolled_back() {
    let troubles = Troubles::default();
    for trouble in [&troubles.is_disk_full, &troubles.has_lease_lapsed] {
        let job = Job::new();
        let mut ranks = [0, 1].map(|rank| job.recorder(rank, &troubles));
        for step in 0..12 {
            let trouble = (4..8).contains(&step).then_some(&**trouble);
            job.append(&mut ranks[step % 2], &format!("step {step}\n"), trouble);
        }
        job.roll_back(2, || true).unwrap();
        job.has_only_the_log("old\n");
    }
}

/// Two pages of memory. Whoever reads the second waits until the descriptor is closed, and makes that readable.
fn memory_that_stalls() -> Option<(&'static [u8], File)> {
    const UFFDIO_API: libc::Ioctl = 0xc018_aa3f;
    const UFFDIO_REGISTER: libc::Ioctl = 0xc020_aa00;
    // SAFETY: the requests get structures of the size that they name, and the mapping is never removed.
    unsafe {
        let fd = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) as i32;
        let faults = (fd >= 0).then(|| File::from_raw_fd(fd))?;
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let start = libc::mmap(std::ptr::null_mut(), 8192, access, flags, -1, 0).cast::<u8>();
        let is_set_up = libc::ioctl(fd, UFFDIO_API, &mut [0xaa_u64, 0, 0]) == 0
            && libc::ioctl(fd, UFFDIO_REGISTER, &mut [start as u64 + 4096, 4096, 1, 0]) == 0;
        is_set_up.then(|| (std::slice::from_raw_parts(start, 8192), faults))
    }
}

/// No signal but a fatal one ends a write to a local disk, so a long one outlasts the lease of a rank that is frozen.
#[test]
fn a_rollback_waits_for_a_write_that_is_still_under_way() {
    let Some((bytes, mut faults)) = memory_that_stalls() else { return };
    let (job, old) = (Job::new(), "\0".repeat(4096) + &"o".repeat(4096));
    fs::write(job.work.join("log"), &old).unwrap();
    let target = File::options().read(true).write(true).open(job.work.join("log")).unwrap();
    let (file, mut recorder) = (Inode::new(target.as_fd()).unwrap(), job.recorder(0, &Troubles::default()));
    recorder.record_inode(&file, None).unwrap();
    let _ = recorder.save_bytes(file.id, &(0..8192), Reach::Exact, || Ok(file.fd)).unwrap();
    recorder.begin_change(file.id, file.fd, false).unwrap();
    recorder.note_unknown(file.id, &(0..8192)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| (&target).write_all(bytes).unwrap());
        faults.read_exact(&mut [0; 32]).unwrap();
        let (done, is_done) = std::sync::mpsc::channel();
        let job = &job;
        scope.spawn(move || job.roll_back(2, || true).map(|()| done.send(())).unwrap());
        // Only a rollback that does not wait can end by then.
        let _ = is_done.recv_timeout(std::time::Duration::from_secs(1));
        drop(faults);
    });
    assert!(fs::read_to_string(job.work.join("log")).unwrap() == old);
}

#[test]
fn records_that_are_purged_together_with_their_notes_are_missed() {
    let purges = [
        "find epoch.* ! -type d -delete",
        "find epoch.* marker.* ! -type d -delete",
        "rm -r epoch.*/*",
        "rm -r epoch.* marker.*",
    ];
    for purge in purges {
        let job = Job::new();
        job.append(&mut job.recorder(0, &Troubles::default()), "step 1\n", None);
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-c", purge]).current_dir(&job.journal.directory).status().unwrap().success());
        assert!(matches!(job.roll_back(2, || true), Err(RollbackError::Lost(_))), "{purge}");
    }
}

#[test]
fn a_file_whose_creation_could_not_be_noted_at_once_is_rolled_back() {
    let (job, troubles) = (Job::new(), Troubles::default());
    let mut recorder = job.recorder(0, &troubles);
    recorder.record_name(&Inode::open(&job.work).unwrap().unwrap(), Path::new("result")).unwrap();
    let result = File::create(job.work.join("result")).unwrap();
    let file = Inode::new(result.as_fd()).unwrap();
    troubles.is_disk_full.store(true, SeqCst);
    recorder.note_created(file.id, file.fd, false).unwrap_err();
    troubles.is_disk_full.store(false, SeqCst);
    recorder.begin_change(file.id, file.fd, false).unwrap();
    (&result).write_all(b"42").unwrap();
    job.roll_back(2, || true).unwrap();
    job.has_only_the_log("old\n");
}

#[test]
fn so_is_one_that_another_rank_has_written_after_its_creator_died_without_noting_it() {
    for theirs in ["", "somebody's notes"] {
        let job = Job::new();
        let [mut creator, mut writer] = [0, 1].map(|rank| job.recorder(rank, &Troubles::default()));
        creator.record_name(&Inode::open(&job.work).unwrap().unwrap(), Path::new("result")).unwrap();
        fs::write(job.work.join("result"), theirs).unwrap();
        let result = File::options().write(true).open(job.work.join("result")).unwrap();
        let file = Inode::new(result.as_fd()).unwrap();
        writer.record_inode(&file, None).unwrap();
        writer.begin_change(file.id, file.fd, false).unwrap();
        (&result).write_all(b"42").unwrap();
        job.roll_back(2, || true).unwrap();
        assert_eq!(fs::remove_file(job.work.join("result.set-aside-2")).is_ok(), !theirs.is_empty());
        job.has_only_the_log("old\n");
    }
}

#[test]
fn a_rollback_that_is_repeated_just_before_its_end_keeps_another_writers_lines() {
    let job = Job::new();
    job.append(&mut job.recorder(0, &Troubles::default()), "a step of the model\n", None);
    job.open_log().write_all(b"theirs\n").unwrap();
    // The files are pinned again, in the new incarnation, when only the syncs are left.
    job.roll_back(2, || !job.journal.directory.join("epoch.0.2").exists()).unwrap_err();
    job.roll_back(3, || true).unwrap();
    job.has_only_the_log("old\ntheirs\n");
}

#[test]
fn a_line_that_another_writer_adds_between_two_attempts_at_a_rollback_is_not_destroyed() {
    let job = Job::new();
    job.append(&mut job.recorder(0, &Troubles::default()), "a step of the model\n", None);
    job.roll_back(2, || !job.journal.directory.join("epoch.0.2").exists()).unwrap_err();
    job.open_log().write_all(b"theirs\n").unwrap();
    job.roll_back(3, || true).unwrap();
    let kept = fs::read_dir(job.journal.directory.join("doubtful")).unwrap();
    assert_eq!(Vec::from_iter(kept.map(|it| fs::read_to_string(it.unwrap().path()).unwrap())), ["theirs\n"]);
}

/// B1027.
#[test]
fn lines_that_another_writer_adds_during_a_rollback_do_not_stop_the_next() {
    let job = Job::new();
    job.append(&mut job.recorder(0, &Troubles::default()), &"a step of the model\n".repeat(100), None);
    job.roll_back(2, || job.open_log().write_all(b"theirs\n").is_ok()).unwrap();
    let text = fs::read_to_string(job.work.join("log")).unwrap();
    job.roll_back(3, || true).unwrap();
    job.has_only_the_log(&text);
}

/// The job has found the log there or has begun it, and a power cut may have taken the notes that say that it is one.
#[test]
fn lines_that_another_writer_adds_at_every_step_of_a_rollback_are_in_the_log_or_in_a_copy() {
    for (is_new, has_lost_power) in [(false, true), (true, true), (false, false)] {
        let job = Job::new();
        let (log, mut recorder) = (job.work.join("log"), job.recorder(0, &Troubles::default()));
        if is_new {
            fs::remove_file(&log).unwrap();
            let directory = Inode::open(&job.work).unwrap().unwrap();
            recorder.record_name(&directory, "log".as_ref()).unwrap();
            fs::write(&log, "a step of the model\n").unwrap();
        } else if has_lost_power {
            recorder.record_inode(&Inode::open(&log).unwrap().unwrap(), None).unwrap();
            job.open_log().write_all(b"a step of the model\n").unwrap();
        } else {
            job.append(&mut recorder, "a step of the model\n", None);
        }
        if has_lost_power {
            let cache = job.journal.directory.join("incarnation.1/cache");
            fs::remove_file(&cache)
                .and_then(|()| std::os::unix::fs::symlink("an earlier boot", &cache))
                .unwrap();
        }
        let lines = SyncCell::new(0);
        let colleague = || {
            let mut log = File::options().append(true).create(true).open(&log).unwrap();
            writeln!(log, "theirs {}.", lines.replace(lines.get() + 1)).is_ok()
        };
        job.roll_back(2, colleague).unwrap();
        let mut text = fs::read_to_string(&log).unwrap();
        assert!(!text.contains("model"), "{text}");
        for copy in fs::read_dir(job.journal.directory.join("doubtful")).into_iter().flatten() {
            text += &fs::read_to_string(copy.unwrap().path()).unwrap();
        }
        let lost = Vec::from_iter((0..lines.get()).filter(|it| !text.contains(&format!("theirs {it}.\n"))));
        assert!(lost.is_empty(), "{is_new} {has_lost_power}: {lost:?} are not in {text}");
    }
}

/// The colleague comes once the rollback has judged the log.
#[test]
fn what_another_writer_adds_or_overwrites_after_the_verdict_is_copied_before_the_log_is_cut_back() {
    for offset in [4, 24] {
        let job = Job::new();
        job.append(&mut job.recorder(0, &Troubles::default()), "a step of the model\n", None);
        let (kept, has_come) = (job.journal.doubtful_directory(), SyncCell::new(false));
        let colleague = || {
            if job.journal.directory.join("watched").exists() && !has_come.replace(true) {
                let log = File::options().write(true).open(job.work.join("log")).unwrap();
                std::os::unix::fs::FileExt::write_all_at(&log, b"theirs\n", offset).unwrap();
                // In another tick of the clock, and no copy can be made.
                log.set_modified(std::time::SystemTime::now()).and_then(|()| fs::write(&kept, "")).unwrap();
            }
            true
        };
        job.roll_back(2, colleague).unwrap_err();
        assert!(fs::read_to_string(job.work.join("log")).unwrap().contains("theirs"));
        fs::remove_file(&kept).unwrap();
        job.roll_back(3, || true).unwrap();
        let copies = fs::read_dir(&kept).into_iter().flatten().map(|it| it.unwrap().path());
        assert!(
            copies.chain([job.work.join("log")]).any(|it| fs::read_to_string(it).unwrap().contains("theirs"))
        );
    }
}

/// The journal has a pin of the file, or a copy, or a copy that a power cut has emptied. It may be unable to link.
#[test]
fn a_script_may_remove_a_file_at_any_step_of_a_rollback() {
    let mut stops = Vec::new();
    for (is_apart, is_closed, has_lost_copy) in
        [(false, false, false), (false, true, false), (false, true, true), (true, true, false)]
    {
        for step in 0.. {
            let (mut job, apart) = (Job::new(), tempfile::tempdir_in("/dev/shm").unwrap());
            if is_apart {
                job.work = apart.path().canonicalize().unwrap();
                fs::write(job.work.join("log"), "old\n").unwrap();
            }
            let mut recorder = job.recorder(0, &Troubles::default());
            job.append(&mut recorder, "a step of the model\n", None);
            if is_closed {
                let log = job.open_log();
                let file = Inode::new(log.as_fd()).unwrap();
                recorder.end_change(file.id, file.fd).unwrap();
                recorder.release_pins(file.id, file.fd).unwrap();
            }
            if has_lost_copy {
                let mut find = std::process::Command::new("find");
                find.arg(&job.journal.directory)
                    .args(["-name", "*copy", "-exec", "truncate", "-s0", "{}", "+"]);
                assert!(find.status().unwrap().success());
            }
            let steps = SyncCell::new(0);
            let script = || {
                // Without any copy, nothing keeps the file until the rollback has looked at it.
                let has_begun = !has_lost_copy || job.journal.directory.join("watched").exists();
                if has_begun && steps.replace(steps.get() + 1) == step {
                    fs::remove_file(job.work.join("log")).unwrap();
                }
                true
            };
            let first = job.roll_back(2, script).err().filter(RollbackError::needs_attention);
            // A further loss, in the place of the job, which would put the name back too.
            match first.or(job.roll_back(3, || true).err()) {
                Some(error) => {
                    stops.push(format!("{is_apart} {is_closed} {has_lost_copy}, step {step}: {error}"))
                }
                None => job.has_only_the_log("old\n"),
            }
            if steps.get() <= step {
                break;
            }
        }
    }
    assert!(stops.is_empty(), "{stops:#?}");
}

/// B101. The edit leaves the time of modification as it was.
#[test]
fn an_edit_that_comes_at_any_step_of_a_rollback_stays_or_is_kept() {
    use std::os::unix::fs::FileExt;
    let ours = vec![b'x'; 3 << 20];
    for offset in [1, 2 << 20] {
        for step in 1.. {
            let job = Job::new();
            let (mut recorder, path) = (job.recorder(0, &Troubles::default()), job.work.join("log"));
            let data = File::options().read(true).write(true).open(&path).unwrap();
            let file = Inode::new(data.as_fd()).unwrap();
            recorder.record_inode(&file, None).unwrap();
            let _ = recorder.save_bytes(file.id, &(0..4), Reach::Exact, || Ok(&data)).unwrap();
            recorder.begin_change(file.id, file.fd, false).unwrap();
            data.write_all_at(&ours, 0).unwrap();
            drop((recorder, data));

            let (count, is_edited) = (SyncCell::new(0), SyncCell::new(false));
            let edit = || {
                let file = File::options().write(true).open(&path).unwrap();
                let modified = file.metadata().unwrap().modified().unwrap();
                file.write_all_at(b"!", offset).and_then(|()| file.set_modified(modified)).unwrap();
                is_edited.set(true);
            };
            let outcome = job.roll_back(2, || {
                count.set(count.get() + 1);
                (count.get() == step).then(edit);
                true
            });
            if !is_edited.get() {
                outcome.unwrap();
                job.has_only_the_log("old\n");
                break;
            }
            let places = [job.work.clone(), job.journal.directory.join("doubtful")];
            let mut files = places.iter().filter_map(|it| fs::read_dir(it).ok()).flatten();
            let is_kept = files.any(|it| fs::read(it.unwrap().path()).unwrap().contains(&b'!'));
            assert!(is_kept, "at offset {offset} and step {step}: {outcome:?}");
        }
    }
}

/// The first attempt ends at any step, and the script then takes the lost work's file or the one that has been put back.
#[test]
fn a_file_that_is_taken_between_two_attempts_at_a_rollback_stops_the_second() {
    for is_taken in [false, true] {
        for step in 0.. {
            let mut job = Job::new();
            job.journal = job.journal.stopping_if_taken(true);
            job.append(&mut job.recorder(0, &Troubles::default()), "a step of the model\n", None);
            let steps = SyncCell::new(0);
            if job.roll_back(2, || steps.replace(steps.get() + 1) < step).is_ok() {
                break;
            }
            let log = job.work.join("log");
            is_taken.then(|| fs::remove_file(&log).unwrap());
            match job.roll_back(3, || true) {
                Err(RollbackError::Taken(taken)) => assert!(is_taken && taken.0.contains(&log), "{step}"),
                result => assert!(!is_taken && result.is_ok(), "step {step}: {result:?}"),
            }
        }
    }
}

/// Records that the job's `call` puts something at a name.
fn fill<T>(recorder: &mut Recorder, (directory, name): (&Inode, &str), call: impl FnOnce() -> T) -> T {
    let mut turn = recorder.begin_turn((directory, name.as_ref()), cutline_undo::Intent::Fill, None).unwrap();
    let mut lock = recorder.before_filling(directory, &mut turn).unwrap();
    let made = call();
    recorder.after_filling(directory, &mut turn, &mut lock).unwrap();
    recorder.end_turn(directory, &mut turn, true).unwrap();
    made
}

/// B4 and B101. The first attempt ends at any step. An edit has come at the step before, or a script takes the file after.
#[test]
fn an_interrupted_deletion_hides_neither_an_edit_nor_a_taking() {
    use std::os::unix::fs::FileExt;
    for (is_apart, outsider) in
        [false, true].into_iter().flat_map(|it| ["none", "edit", "take"].map(|by| (it, by)))
    {
        for step in 2.. {
            let (mut job, apart) = (Job::new(), tempfile::tempdir_in("/dev/shm").unwrap());
            job.journal = job.journal.stopping_if_taken(true);
            if is_apart {
                job.work = apart.path().canonicalize().unwrap();
                fs::write(job.work.join("log"), "old\n").unwrap();
            }
            let (mut recorder, path) = (job.recorder(0, &Troubles::default()), job.work.join("done"));
            let directory = Inode::open(&job.work).unwrap().unwrap();
            recorder.record_name(&directory, "done".as_ref()).unwrap();
            let done = fill(&mut recorder, (&directory, "done"), || File::create(&path).unwrap());
            let file = Inode::new(done.as_fd()).unwrap();
            recorder.note_created(file.id, file.fd, false).unwrap();
            recorder.begin_change(file.id, file.fd, false).unwrap();
            recorder.note_unknown(file.id, &(0..11)).unwrap();
            (&done).write_all(b"the model's").unwrap();
            drop((recorder, done));

            let (count, is_edited) = (SyncCell::new(0), SyncCell::new(false));
            let first = job.roll_back(2, || {
                count.set(count.get() + 1);
                if outsider == "edit"
                    && count.get() + 1 == step
                    && let Ok(file) = File::options().write(true).open(&path)
                {
                    is_edited.set(file.write_all_at(b"!", 1).is_ok());
                }
                count.get() < step
            });
            if first.is_ok() {
                break;
            }
            let is_taken = outsider == "take" && fs::remove_file(&path).is_ok();
            match job.roll_back(3, || true) {
                Err(RollbackError::Taken(taken)) => assert!(is_taken && taken.0.contains(&path), "{step}"),
                result if is_edited.get() => {
                    let places = [job.work.clone(), job.journal.doubtful_directory()];
                    let mut files = places.iter().filter_map(|it| fs::read_dir(it).ok()).flatten();
                    let is_kept = files.any(|it| fs::read(it.unwrap().path()).unwrap().contains(&b'!'));
                    assert!(is_kept && result.is_ok(), "{is_apart}, step {step}: {result:?}");
                }
                result => {
                    assert!(!is_taken && result.is_ok(), "{is_apart} {outsider}, step {step}: {result:?}");
                    job.has_only_the_log("old\n");
                }
            }
        }
    }
}

/// B4. The script comes at any step at which the file still has its name, and the attempt goes on or ends at the next.
#[test]
fn a_file_that_is_emptied_or_replaced_during_a_rollback_stops_the_run() {
    for (is_replaced, later_steps) in [false, true].into_iter().flat_map(|it| [1, 2, 1000].map(|by| (it, by)))
    {
        for step in 0.. {
            let mut job = Job::new();
            job.journal = job.journal.stopping_if_taken(true);
            let (mut recorder, path) = (job.recorder(0, &Troubles::default()), job.work.join("done"));
            let directory = Inode::open(&job.work).unwrap().unwrap();
            recorder.record_name(&directory, "done".as_ref()).unwrap();
            let done = fill(&mut recorder, (&directory, "done"), || File::create(&path).unwrap());
            let file = Inode::new(done.as_fd()).unwrap();
            recorder.note_created(file.id, file.fd, false).unwrap();
            recorder.begin_change(file.id, file.fd, false).unwrap();
            (&done).write_all(b"the model's").unwrap();
            recorder.end_change(file.id, file.fd).unwrap();
            drop(recorder);

            let (count, is_taken) = (SyncCell::new(0), SyncCell::new(false));
            let first = job.roll_back(2, || {
                if count.replace(count.get() + 1) == step && path.exists() {
                    is_replaced.then(|| fs::remove_file(&path).unwrap());
                    is_taken.set(fs::write(&path, "").is_ok());
                }
                count.get() <= step + later_steps
            });
            if !is_taken.get() {
                assert!(step > 0);
                break;
            }
            assert!(first.is_err(), "{is_replaced}, step {step}");
            let second = job.roll_back(3, || true);
            assert!(
                matches!(second, Err(RollbackError::Taken(_))),
                "{is_replaced} {later_steps} {step}: {second:?}"
            );
        }
    }
}

/// B4. The rollback removes the directory, or moves it out of the way of a file of the snapshot.
#[test]
fn nor_does_the_interrupted_removal_of_a_directory() {
    for (name, has_script) in [("done", false), ("done", true), ("log", false), ("log", true)] {
        for step in 0.. {
            let mut job = Job::new();
            job.journal = job.journal.stopping_if_taken(true);
            let (mut recorder, path) = (job.recorder(0, &Troubles::default()), job.work.join(name));
            let directory = Inode::open(&job.work).unwrap().unwrap();
            recorder.record_name(&directory, name.as_ref()).unwrap();
            (name == "log").then(|| fs::remove_file(&path).unwrap());
            fill(&mut recorder, (&directory, name), || fs::create_dir(&path).unwrap());
            drop(recorder);
            let steps = SyncCell::new(0);
            if job.roll_back(2, || steps.replace(steps.get() + 1) < step).is_ok() {
                break;
            }
            let is_taken = has_script && fs::remove_dir(&path).is_ok();
            match job.roll_back(3, || true) {
                Err(RollbackError::Taken(_)) => assert!(is_taken, "{name}, step {step}"),
                result => {
                    assert!(!is_taken && result.is_ok(), "{name}, step {step}: {result:?}");
                    job.has_only_the_log("old\n");
                }
            }
        }
    }
}
