//! Two local disks whose roots have the same inode number, generation and time of birth (B2541).

use cutline_tests::*;
use std::process::Command;

/// Appends to a file on each of two disks, of which `make_second` makes the image `b.img`.
fn start(make_second: &str) -> Option<Job> {
    (as_root() && mounts::go_private()).then_some(())?;
    let workload = Workload::new(1, program("files/obedient"))
        .args("await=saved open=../a/one add=1 open=../b/two add=2 await=lost");
    let sandbox = workload.sandbox();
    let script = format!(
        "make() {{ E2FSPROGS_FAKE_TIME=1790000000 /sbin/mkfs.ext4 -q $1 16M; }}; make a.img; {make_second}
        for it in a b; do mkdir $it; mount -o loop $it.img $it; chmod 755 $it; chown --reference=work $it; done"
    );
    assert!(
        Command::new("bash").args(["-ec", &script]).current_dir(sandbox.path("")).status().unwrap().success()
    );
    let mut job = workload.protected().interval("off").start_in(sandbox);
    job.prints("awaits saved");
    job.snapshot_now();
    job.cue("saved");
    Some(job)
}

fn unmount(job: &Job) {
    for disk in ["a", "b"] {
        rustix::mount::unmount(job.sandbox.path(disk), rustix::mount::UnmountFlags::DETACH).unwrap();
    }
}

#[test]
fn two_disks_that_were_made_in_one_second_are_both_rolled_back() {
    let Some(mut job) = start("make b.img") else { return };
    job.prints("awaits lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.wait().exits_with(0);
    assert_eq!([job.sandbox.read("a/one"), job.sandbox.read("b/two")], ["1", "2"]);
    unmount(&job);
}

#[test]
fn a_copy_of_a_disk_is_refused_before_the_job_changes_it() {
    let Some(mut job) = start("cp a.img b.img") else { return };
    job.cue("lost");
    job.wait().exits_with(2).says("are copies of one disk");
    assert!(!job.sandbox.path("b/two").exists());
    unmount(&job);
}
