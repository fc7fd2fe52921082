//! An own disk that has files of lost work, and no journal that knows them, counts as a spare's.

use cutline_tests::*;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

const MODEL: &str = "await() { until [ -e $TEST_CUES/$1 ]; do sleep 0.05; done; }
    echo begun; await write; echo 1 >>disk/old/out; echo written; await hurry";

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

/// `disk` has no extended attributes. `early` runs before the job has made its file, and `late` once it has been killed.
fn stops_at_the_file_of_lost_work(commits: bool, early: &str, late: &str) {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let disk = sandbox.make_folder("work/disk");
    mount("none", &disk, "ramfs", MountFlags::empty(), c"mode=1777").unwrap();
    sandbox.make_folder("work/disk/old");
    let plan = Workload::new(1, "bash").arg("-c").arg(MODEL).protected().interval("off");
    let mut job = plan.options("--local disk --exclude ../cues").start_in(sandbox);
    job.prints("begun");
    commits.then(|| job.snapshot_now());
    shell(&job, early);
    job.cue("write");
    job.prints("written");
    job.kill_everything();
    shell(&job, late);
    job.run_again();
    job.finish().exits_with(65).says("disk/old/out, which");
    shell(&job, "rm -r disk/old disk/.cutline-*; mkdir disk/old");
    job.run_again();
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/disk/old/out"), "1\n");
    unmount(&disk, UnmountFlags::DETACH).unwrap();
}

/// B102.
#[test]
fn one_that_has_lost_its_journal_and_every_note_of_its_use_stops_the_run_at_an_old_file() {
    for commits in [true, false] {
        let wipe = "rm -r disk/.cutline-*; find ../state -name 'used.*' -delete; touch -d 2001-01-01 disk/old disk/old/out";
        stops_at_the_file_of_lost_work(commits, "true", wipe);
    }
}

/// B114.
#[test]
fn so_does_a_backup_that_had_copied_the_whole_journal_before_the_file_was_made() {
    stops_at_the_file_of_lost_work(
        true,
        "mkdir ../tmp/backup; cp -a disk/.cutline-* ../tmp/backup",
        "rm -r disk/.cutline-*; cp -a ../tmp/backup/.cutline-* disk",
    );
}
