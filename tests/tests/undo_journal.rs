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

#[test]
fn a_write_whose_file_cannot_be_classified_is_not_made_unrecorded() {
    if !as_root() {
        return;
    }
    for call in ["fstatfs", "statx", "readlinkat", "name_to_handle_at"] {
        let mut job = habit(2, "append").protected().interval("off").start();
        job.prints("step 3 ");
        job.snapshot_now();
        let opened_in_each_step = job.sandbox.path("work/brief.0");
        let paths = if call == "readlinkat" { vec![] } else { vec![opened_in_each_step] };
        let injection = Injection::start(&[job.pid_of(0)], &format!("{call}:error=EIO"), &paths);
        job.next("restore_finished");
        assert!(injection.has_struck(), "{call}");
        job.ends_as_a_plain_run();
    }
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

/// The record of where the working directory is: its path, and its bytes.
fn location_record(job: &Job) -> (PathBuf, PathBuf) {
    let find = "find $PWD/.cutline-* -path '*/epoch.0.1/*.location'";
    let found = job.sandbox.run(job.sandbox.command("sh").args(["-ec", find])).exits_with(0).stdout;
    let [path] = Vec::from_iter(found.lines())[..] else { panic!("{found}") };
    (path.into(), fs::read_link(path).unwrap())
}

#[test]
fn a_well_formed_record_of_another_job_stops_the_rollback() {
    let plan = habit(2, "in_place").protected().interval("off").options("--archive ../archive");
    let mut job = plan.start();
    job.prints("step 3 ");
    job.kill_everything();
    let (their_path, theirs) = location_record(&job);

    job.sandbox.run(job.sandbox.command("sh").args(["-ec", "rm -r -- *"])).exits_with(0);
    job.run_instead(&plan.clone().options("--fresh"));
    job.wait_until("the second job's steps", |job| job.stdout().matches("step 3 ").count() == 2);
    job.kill_everything();
    let (path, ours) = location_record(&job);
    // It says the same in the same place, so only the key can tell them apart.
    assert_eq!(path.file_name(), their_path.file_name());
    assert_eq!(ours.as_os_str().len(), theirs.as_os_str().len());
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(theirs, &path)).unwrap();
    job.run_instead(&plan);
    job.wait().exits_with(65).says("damaged or forged");
}

#[test]
fn a_job_whose_undo_records_have_been_purged_stops() {
    let mut job = habit(2, "append").protected().interval("off").options("--archive ../archive").start();
    job.prints("step 3 ");
    job.kill_everything();
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", "find .cutline-* -type l -delete"])).exits_with(0);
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
