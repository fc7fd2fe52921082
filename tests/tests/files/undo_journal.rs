//! What the undo journal costs a job, and what it does when the machine is against it.

use cutline_tests::*;
use std::fs;
use std::path::PathBuf;

fn habit(ranks: usize, name: &str) -> Workload {
    Workload::new(ranks, program(&format!("files/{name}"))).arg("200")
}

#[test]
fn ranks_that_write_separate_records_of_one_file_never_cost_a_snapshot() {
    let mut job = habit(8, "records").protected().interval("50ms").start();
    (0..25).for_each(|_| drop(job.fresh_commit()));
    assert_eq!(job.all("snapshot_aborted").len(), 0, "{}", job.stderr());
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn making_renaming_and_deleting_files_waits_for_no_sync_and_nor_does_undoing_each() {
    let workload = Workload::new(1, program("files/temporaries")).arg("3");
    let tracing = "-f --seccomp-bpf -e trace=fsync,fdatasync,syncfs -o ../tmp/syncs";
    let mut job = workload.protected().interval("off").traced(tracing).start();
    job.prints("step 0 ");
    job.snapshot_now();
    let syncs = |job: &Job| job.sandbox.read("tmp/syncs").matches("sync").count();
    let before = syncs(&job);
    job.cue("make");
    job.prints("step 1 ");
    job.kill_rank(0);
    job.next("restore_finished");
    // On a file system that may write names out of order, each record has to be synced.
    let kind = rustix::fs::statfs(job.sandbox.path("work")).unwrap().f_type;
    let is_ordered = [0xef53, 0x5846_5342, 0x794c_7630].contains(&kind);
    assert!(!is_ordered || syncs(&job) < before + 300, "{} syncs", syncs(&job) - before);
    job.cue("end");
    job.ends_as_a_plain_run();
}

#[test]
fn any_umask_works() {
    habit(2, "strict_umask").survives_node_losses(2);
}

fn fails_to_classify(job: &mut Job, call: &str) {
    job.prints("step 3 ");
    job.snapshot_now();
    let opened_in_each_step = job.sandbox.path("work/brief.0");
    let paths = if call == "readlinkat" { vec![] } else { vec![opened_in_each_step] };
    let injection = Injection::start(&[job.pid_of(0)], &format!("{call}:error=EIO"), &paths);
    job.next("restore_finished");
    assert!(injection.has_struck(), "{call}");
    job.ends_as_a_plain_run();
}

#[test]
fn a_write_whose_file_cannot_be_classified_is_not_made_unrecorded() {
    if !as_root() {
        return;
    }
    for call in ["statx", "readlinkat", "name_to_handle_at"] {
        fails_to_classify(&mut habit(2, "append").protected().interval("off").start(), call);
    }
}

/// A rank asks only once about an ext4, XFS or tmpfs that has its journal.
#[test]
fn nor_is_one_whose_file_system_cannot_be_classified() {
    if !as_root() || !in_namespaces() {
        return;
    }
    let workload = habit(2, "append");
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    let [upper, scratch] = ["upper", "scratch"].map(|it| sandbox.make_folder(it));
    let layers =
        format!("lowerdir={},upperdir={},workdir={}", work.display(), upper.display(), scratch.display());
    let layers = std::ffi::CString::new(layers).unwrap();
    rustix::mount::mount("overlay", &work, "overlay", rustix::mount::MountFlags::empty(), &*layers).unwrap();
    let mut job = workload.protected().interval("off").start_in(sandbox);
    fails_to_classify(&mut job, "fstatfs");
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn a_full_disk_holds_up_only_the_stores_to_a_mapped_file_and_says_so() {
    if !in_namespaces() {
        return;
    }
    let workload = habit(2, "mapped_counts");
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=8m").unwrap();
    // With an archive, the journal lies among the files.
    let mut job = workload.protected().interval("off").options("--archive ../archive").start_in(sandbox);
    job.prints("step 3 ");
    fs::write(work.join("hog"), vec![1; 8 << 20]).unwrap_err();
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next_where("warning", |event| event.text("message").contains("waits for room"));
    let lines = job.stdout().lines().count();
    job.wait_until("the main threads to go on", |job| job.stdout().lines().count() >= lines + 3);
    fs::remove_file(work.join("hog")).unwrap();
    asking.wait().unwrap();
    job.ends_as_a_plain_run();
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn a_record_that_the_job_has_not_written_stops_the_rollback() {
    let mut job = habit(2, "in_place").protected().interval("off").options("--archive ../archive").start();
    job.prints("step 3 ");
    job.kill_everything();
    let forge = "record=$(find .cutline-* -name '*.location' | head -n 1); ln -sfn =forged $record";
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", forge])).exits_with(0);
    job.run_again();
    job.wait().exits_with(65).says("damaged or forged");
}

/// The record of where the working directory is: its path, its length, and a copy of it called `name`. The record is in
/// the file's bytes, or in an attribute.
fn location_record(job: &Job, name: &str) -> (PathBuf, usize, PathBuf) {
    let find = "find $PWD/.cutline-* -path '*/epoch.0.1/*.location'";
    let found = job.sandbox.run(job.sandbox.command("sh").args(["-ec", find])).exits_with(0).stdout;
    let [path] = Vec::from_iter(found.lines())[..] else { panic!("{found}") };
    let copy = job.sandbox.path(name);
    job.sandbox.run(job.sandbox.command("cp").args(["-a", path]).arg(&copy)).exits_with(0);
    let attribute = format!("user.{}", path.rsplit('/').next().unwrap());
    let len = rustix::fs::getxattr(&copy, attribute, &mut [0; 4096])
        .unwrap_or_else(|_| fs::read(&copy).unwrap().len());
    (path.into(), len, copy)
}

#[test]
fn a_well_formed_record_of_another_job_stops_the_rollback() {
    let plan = habit(2, "in_place").protected().interval("off").options("--archive ../archive");
    let mut job = plan.start();
    job.prints("step 3 ");
    job.kill_everything();
    let (their_path, their_len, theirs) = location_record(&job, "theirs");

    job.sandbox.run(job.sandbox.command("sh").args(["-ec", "rm -r -- *"])).exits_with(0);
    job.run_instead(&plan.clone().options("--fresh"));
    job.wait_until("the second job's steps", |job| job.stdout().matches("step 3 ").count() == 2);
    job.kill_everything();
    let (path, len, _) = location_record(&job, "ours");
    // It says the same in the same place, so only the key can tell them apart.
    assert_eq!((path.file_name(), len), (their_path.file_name(), their_len));
    fs::rename(theirs, &path).unwrap();
    job.run_instead(&plan);
    job.wait().exits_with(65).says("damaged or forged");
}

#[test]
fn a_job_whose_undo_records_have_been_purged_stops() {
    let mut job = habit(2, "append").protected().interval("off").options("--archive ../archive").start();
    job.prints("step 3 ");
    job.kill_everything();
    let purge = "find .cutline-*/epoch.*/?? -type f ! -name '*.pin' -delete";
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", purge])).exits_with(0);
    job.run_again();
    job.wait().exits_with(65).says("deleted, wholly or in part");
}

#[test]
fn a_power_cut_right_after_the_end_does_not_bring_the_journal_back() {
    let workload = habit(2, "append");
    let sandbox = workload.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = workload.protected().options("--archive ../archive").start_in(sandbox);
    job.fresh_commit();
    let stdout = job.finish().exits_with(0).stdout;
    disk.lose_power();
    workload.assert_as_plain(&stdout, &job.sandbox);
    let names = fs::read_dir(job.sandbox.path("work")).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.filter(|name| name.to_string_lossy().starts_with(".cutline")).count() == 0);
}

#[test]
fn large_appends_of_several_ranks_are_not_mixed() {
    let mut job = Workload::new(4, program("files/large_records")).arg("append").protected().start();
    job.ends_as_a_plain_run();
    assert!(job.stdout().starts_with("24 whole, 0 mixed"));
}

/// Only then does the kernel keep other ranks' writes out of the middle of it.
#[test]
fn a_large_write_to_a_local_disk_is_made_in_one_call() {
    let script = "import os, time
fd, large = os.open('field', os.O_RDWR | os.O_CREAT), bytes(3 << 20)
print('open', flush=True)
while not os.access(os.environ['TEST_CUES'] + '/go', os.F_OK): time.sleep(0.02)
print(os.pwrite(fd, large, 1), os.write(fd, large), os.writev(fd, [large, large]), os.lseek(fd, 0, 1))";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("open");
    // Calls of each kind are counted apart, and two are enough.
    let field = job.sandbox.path("work/field");
    let injection = Injection::start(&[job.pid_of(0)], "pwrite64,pwritev2:error=EPERM:when=3+", &[field]);
    job.cue("go");
    assert_eq!(job.wait().exits_with(0).stdout, "open\n3145728 3145728 6291456 9437184\n");
    assert!(!injection.has_struck());
}

/// Such a disk may keep a line that the program has synced, and lose the record that would take it out again.
#[test]
fn a_power_cut_under_an_ext4_without_a_journal_stops_the_resume_and_a_reboot_after_a_suspension_does_not() {
    let script = "for n in 1 2 3; do echo $n >>out; sync out; echo at $n
        until [ -e $TEST_CUES/$n ]; do sleep 0.02; done; done";
    for is_cut in [true, false] {
        let workload = Workload::new(1, "bash").arg("-c").arg(script);
        let sandbox = workload.sandbox();
        let Some(_disk) = Disk::forgetful(sandbox.path("work")) else { return };
        let top = sandbox.path("");
        let as_root = |script: &str| {
            let shell = std::process::Command::new("sh").args(["-ec", script]).current_dir(&top).output();
            assert!(shell.as_ref().unwrap().status.success(), "{shell:?}");
        };
        as_root("truncate -s 32M first; /sbin/mkfs.ext4 -q -O ^has_journal first; umount work");
        as_root("mount first work; chown --reference=cues work; chmod 755 work");
        let mut job = workload.protected().options("--archive ../archive").interval("off").start_in(sandbox);
        job.prints("at 1");
        job.snapshot_now();
        as_root("sync -f work");
        job.cue("1");
        job.prints("at 2");
        if is_cut {
            job.kill_everything();
            as_root("cp first second; umount -l work");
        } else {
            job.cutline("suspend").exits_with(0);
            job.wait().exits_with(75);
            as_root("sync -f work; cp first second; umount -l work");
        }
        as_root("/sbin/e2fsck -fy second || true; mount second work");
        ["2", "3"].iter().for_each(|cue| job.cue(cue));
        job.run_again();
        if is_cut {
            assert!(job.wait().exits_with(65).stderr.contains("no journal of its own"));
        } else {
            job.wait().exits_with(0);
            assert_eq!(job.sandbox.read("work/out"), "1\n2\n3\n");
        }
    }
}

#[test]
fn large_transfers_of_threads_that_share_a_descriptor_are_not_mixed() {
    let mut job = Workload::new(1, program("files/large_records")).arg("threads").protected().start();
    job.ends_as_a_plain_run();
    assert!(job.stdout().starts_with("24 whole, 0 mixed"));
}

#[test]
fn a_log_of_equal_lines_outlives_a_power_cut_of_a_disk_that_is_not_the_journals() {
    let workload = Workload::new(1, program("files/same_lines"));
    let sandbox = workload.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = workload.protected().interval("off").start_in(sandbox);
    job.prints("done.1");
    job.snapshot_now();
    job.cue("2");
    job.prints("done.2");
    job.kill_everything();
    disk.lose_power();
    job.run_again();
    job.next("restore_finished");
    job.cue("end");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "converged\nconverged\n");
}

#[test]
fn a_file_that_is_renamed_away_and_back_during_a_commit_is_synced() {
    if !as_root() {
        return;
    }
    let workload = Workload::new(1, program("files/scratch_then_result")).arg(".");
    let sandbox = workload.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = workload.protected().interval("off").start_in(sandbox);
    job.cue("write");
    job.prints("written");
    // The agent finds the file, and the name is then missing for one look.
    let (agent, result) = (job.agent_of(&job.node_of(0)), job.sandbox.path("work/result"));
    let injection = Injection::start(&[agent], "openat:error=ENOENT:when=2", &[result]);
    job.snapshot_now();
    drop(injection);
    job.kill_everything();
    disk.lose_power();
    assert_eq!(job.sandbox.read("work/result"), "42\n");
}

#[test]
fn commits_that_come_while_the_journal_is_being_trimmed_do_not_each_take_a_thread() {
    if !as_root() {
        return;
    }
    let mut job = Workload::new(1, program("files/same_lines")).protected().interval("off").start();
    job.prints("done.1");
    job.snapshot_now();
    let agent = job.agent_of(&job.node_of(0));
    let threads = || fs::read_dir(format!("/proc/{agent}/task")).unwrap().count();
    let (before, commits) = (threads(), 16);
    // Only the trimming makes a link, to mark the new floor, and each waits until this is dropped.
    let injection = Injection::start(&[agent], "symlink,symlinkat:delay_enter=600s", &[]);
    (0..commits).for_each(|_| drop(job.snapshot_now()));
    patiently("the snapshots' own threads to end", || (threads() < before + commits / 2).then_some(()));
    drop(injection);
    ["2", "end"].iter().for_each(|cue| job.cue(cue));
    job.ends_as_a_plain_run();
}

#[test]
fn a_plain_run_does_not_meet_another_users_semaphores() {
    if !(as_root() && in_namespaces()) {
        return;
    }
    rustix::mount::mount("tmpfs", "/dev/shm", "tmpfs", rustix::mount::MountFlags::empty(), None).unwrap();
    fs::write("/dev/shm/sem.OMPIO_field", [0; 32]).unwrap();
    Workload::new(2, program("files/mpi_io")).arg("100").plain().0.exits_with(0);
}

#[test]
fn on_a_file_server_a_colleagues_line_after_the_jobs_last_stays_in_the_log() {
    if as_root() && in_namespaces() {
        assert_eq!(log_with_a_colleagues_line(Some(0)), ("model 1\ncolleague\nmodel 2\n".into(), None));
    }
}

#[test]
fn so_it_does_if_the_server_is_slow_to_take_the_jobs_first_line_after_the_snapshot() {
    if as_root() && in_namespaces() {
        let slow = |job: &Job| Injection::start(&[job.pid_of(0)], "fdatasync:delay_enter=200ms", &[]);
        assert_eq!(
            log_beside(Some(0), slow, |job| job.kill_rank(0)),
            ("model 1\ncolleague\nmodel 2\n".into(), None)
        );
    }
}

#[test]
fn so_does_one_in_a_log_to_which_the_job_has_added_nothing_since_the_snapshot() {
    if as_root() && in_namespaces() {
        assert_eq!(log_with_a_colleagues_line(None), ("model 1\ncolleague\nmodel 2\n".into(), None));
    }
}

#[test]
fn after_a_burst_of_the_jobs_lines_it_stays_if_their_machine_lives_on() {
    if as_root() && in_namespaces() {
        let burst = "...\n".repeat(100);
        assert_eq!(
            log_with_a_colleagues_line(Some(100)),
            (format!("model 1\ncolleague\n{burst}model 2\n"), None)
        );
    }
}

#[test]
fn after_a_burst_of_the_jobs_lines_it_is_at_least_kept_and_named() {
    if as_root() && in_namespaces() {
        let burst = "...\n".repeat(100);
        match log_beside(Some(100), |_| (), |job| job.destroy_node(&job.node_of(0))) {
            (log, Some(kept)) => {
                assert_eq!([log, kept], [&*format!("model 1\n{burst}model 2\n"), "colleague\n"])
            }
            // The rank has had time to vouch for its last line.
            (log, None) => assert_eq!(log, format!("model 1\ncolleague\n{burst}model 2\n")),
        }
    }
}

/// The log in the end, and what the rollback has kept of it. With no `burst_lines` the job's second line comes after the loss.
fn log_with_a_colleagues_line(burst_lines: Option<u32>) -> (String, Option<String>) {
    log_beside(burst_lines, |_| (), |job| job.kill_rank(0))
}

/// Likewise, with a `trouble` that lasts while the job writes those lines.
fn log_beside<T>(
    burst_lines: Option<u32>,
    trouble: impl Fn(&Job) -> T,
    lose: fn(&mut Job),
) -> (String, Option<String>) {
    let workload = Workload::new(1, program("files/held_log")).arg(&burst_lines.unwrap_or(0).to_string());
    let sandbox = workload.sandbox();
    // FUSE gets the same care as a file server. With an archive, the journal lies there too.
    let (served, work) = (sandbox.make_folder("served"), sandbox.path("work"));
    assert!(std::process::Command::new("bindfs").args([&served, &work]).status().unwrap().success());
    let mut job = workload.protected().interval("off").options("--archive ../archive").start_in(sandbox);
    job.prints("step 1");
    job.snapshot_now();
    if burst_lines.is_some() {
        let _trouble = trouble(&job);
        job.cue("2");
        job.prints("step 2");
    }
    job.sandbox.run(job.sandbox.command("sh").args(["-c", "echo colleague >> shared.log"])).exits_with(0);
    lose(&mut job);
    job.next("restore_finished");
    job.cue("2");
    job.cue("end");
    let stderr = job.finish().exits_with(0).stderr;
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
    let kept =
        stderr.split_whitespace().find(|it| it.contains("/kept-files/") && it.contains("/shared.log."));
    (job.sandbox.read("served/shared.log"), kept.map(|it| fs::read_to_string(it).unwrap()))
}

#[test]
fn an_input_that_the_job_removes_before_a_cut_and_links_again_after_it_does_not_stop_a_resume() {
    if !as_root() {
        return;
    }
    let workload =
        Workload::new(1, program("files/relinked_input")).input("input", "given").link("input", "twin");
    let mut job = workload.protected().interval("off").start();
    job.prints("removed");
    // Its first look at the name comes after the cut, and waits until this is dropped.
    let (agent, input) = (job.agent_of(&job.node_of(0)), job.sandbox.path("work/input"));
    let injection = Injection::start(&[agent], "%%stat,openat:delay_enter=600s", &[input]);
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    patiently("the agent to look", || injection.has_seen_a_call().then_some(()));
    job.cue("link");
    job.prints("linked");
    drop(injection);
    assert!(asking.wait().unwrap().success());
    job.kill_everything();
    job.run_again();
    job.next("restore_finished");
    job.cue("end");
    job.finish().exits_with(0);
}

/// B101. Root plays the other user.
#[test]
fn another_users_log_that_cannot_be_read_is_not_cut() {
    use std::os::unix::fs::PermissionsExt;
    if !as_root() {
        return;
    }
    let workload = Workload::new(1, program("files/held_log")).arg("0");
    let sandbox = workload.sandbox();
    let log = sandbox.path("work/shared.log");
    let set_mode = |mode| fs::set_permissions(&log, fs::Permissions::from_mode(mode)).unwrap();
    fs::write(&log, "").unwrap();
    set_mode(0o622);
    let mut job = workload.protected().interval("off").start_in(sandbox);
    job.prints("step 1");
    job.snapshot_now();
    job.cue("2");
    job.prints("step 2");
    fs::write(&log, "model 1\nmodel 2\ncolleague\n").unwrap();
    job.kill_rank(0);
    job.wait().exits_with(65).says("shared.log cannot be read").says("have its owner let you read it");
    assert_eq!(job.sandbox.read("work/shared.log"), "model 1\nmodel 2\ncolleague\n");
    set_mode(0o666);
    job.run_again();
    job.cue("end");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/shared.log"), "model 1\ncolleague\nmodel 2\n");
}
