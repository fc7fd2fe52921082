//! Deleted files stay in the journal until the next commit, and may fill the disk (B81, B668).

use cutline_tests::*;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use std::fs;

/// Runs `script` on a disk of 40 MiB, which has a file `old` of 30 MiB.
fn on_a_small_disk(script: &str, options: &str, check: impl FnOnce(&mut Job)) {
    let workload = Workload::new(1, "python3").arg("-c").arg(&format!("import os\n{script}"));
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    mount("tmpfs", &work, "tmpfs", MountFlags::empty(), c"size=40m").unwrap();
    sandbox.write("work/old", vec![1; 30 << 20]);
    check(&mut workload.protected().interval("off").options(options).start_in(sandbox));
    unmount(&work, UnmountFlags::DETACH).unwrap();
}

#[test]
fn a_rank_that_has_run_out_of_room_gets_the_commit_that_frees_its_deleted_files() {
    if !in_namespaces() {
        return;
    }
    for mode in ["wb", "ab"] {
        on_a_small_disk(
            &format!("os.remove('old'); open('new', '{mode}').write(b'2' * (30 << 20))"),
            "",
            |job| {
                job.wait().exits_with(0);
                assert!(fs::read(job.sandbox.path("work/new")).unwrap() == vec![b'2'; 30 << 20]);
            },
        );
    }
}

#[test]
fn without_snapshots_a_wait_for_room_ends_the_run_which_goes_on_once_there_is_room() {
    if !in_namespaces() {
        return;
    }
    on_a_small_disk("open('new', 'wb').write(b'2' * (30 << 20))", "--rank-timeout 2s", |job| {
        job.wait().exits_with(2).says("make room on that disk");
        fs::remove_file(job.sandbox.path("work/old")).unwrap();
        job.run_again();
        job.wait().exits_with(0);
        assert_eq!(job.sandbox.path("work/new").metadata().unwrap().len(), 30 << 20);
    });
}
